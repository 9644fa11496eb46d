"""Holds a record of load.py against the promises, by rules 8.

check.py FOLDER [EXAMPLES]
"""

import bisect
import collections
import copy
import functools
import json
import math
import sys
from datetime import datetime

N = collections.defaultdict(list)
for number, line in enumerate(open(sys.argv[1] + "/record.jsonl")):
    if line.endswith("\n"):
        N[(it := json.loads(line))["what"]].append(it | {"line": number})
FLEET, LOOKED, BROKEN = N["fleet"][0], collections.Counter(), collections.defaultdict(list)
TURBINES, CALLS, END = FLEET["turbines"], N["call"], N["call"][-1]["at"]
OK = [it for it in CALLS if it["status"] == 200 and it["method"] == "GET" and "unreadable" not in it["answer"]]
clock = lambda text: datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() - FLEET["wall"]
reads = functools.cache(lambda path: [it for it in OK if it["path"].split("?")[0] == path])


def check(name, holds, *seen):
    LOOKED[name] += 1
    if not holds:
        BROKEN[name].append(seen)


def spans(who):
    """In which a process was dead or paused."""
    found, since = [], None
    for it in sorted(
        (it for kind in ("start", "end", "pause", "resume") for it in N[kind] if it["who"] == who),
        key=lambda it: it["line"],
    ):
        if it["what"] in ("end", "pause"):
            since = it["at"]
        elif since:
            found, since = found + [(since, it["at"])], None
    return found


NAMES = sorted({it["node"] for it in CALLS})
DOWN = {it: spans(it) for it in {it["who"] for it in N["start"]}}
HEALS = {it["name"]: it["at"] for it in N["heal"]}
CUTS = [(it["at"], HEALS.get(it["name"], math.inf), it["senders"], it["receivers"], it["both"]) for it in N["cut"]]
MUTE = {node: [(a, b) for a, b, s, r, both in CUTS if node in s and len(s) <= len(NAMES) / 2] for node in NAMES}
ALONE = {
    node: [(a, b) for a, b, s, r, both in CUTS if node in s and (len(s) == 1 or all(x[0] == "v" for x in s))]
    for node in NAMES
}
DEAF = {
    node: [(a, b) for a, b, s, r, both in CUTS if r == [node] or both and node in s and len(s) <= len(NAMES) / 2]
    for node in NAMES
}
LIARS = {it["node"] for it in N["liar"]}
BAD = {
    node: list(
        zip(*([it["at"] for it in N[kind] if it["node"] == node] + [math.inf] for kind in ("bad_disk", "sound_disk")))
    )
    for node in NAMES
}
is_bad = lambda it: any(a < it["at"] and it["sent"] < b + 30 for a, b in BAD[it["node"]])
covers = lambda all, a, b: any(x <= a and b <= y for x, y in all)
spoilt = lambda node, a, b=math.inf: [it for it in N["spoil"] if it["node"] == node and a <= it["at"] <= b]


def leads(node, a, b):
    """By how much its clock was ahead in that span."""
    steps = [{"at": -math.inf, "ahead": 0}] + [it for it in N["clock"] if it["node"] == node and it["at"] <= b]
    return [it["ahead"] for it in steps[sum(it["at"] <= a for it in steps) - 1 :]]


# The order

ENTRIES, SEEN = {}, []


def sight(entry, call):
    if entry.get("position"):
        entry = {k: v for k, v in entry.items() if k != "renewal"}
        check(
            "one order",
            ENTRIES.setdefault(entry["position"], entry) == entry,
            call["node"],
            call["at"],
            entry,
            ENTRIES[entry["position"]],
        )
        SEEN.append((call["at"], entry["position"]))


for it in N["last"]:
    check(
        "whole order at the end",
        it["order"] and [e["position"] for e in it["order"]] == list(range(1, it["status"]["position"] + 1)),
        it["node"],
    )
    [sight(entry, it) for entry in it["order"] or []]
HASHES = {}
for it in CALLS:
    if it["status"] in (200, 202) and it["path"].startswith("/v1/decisions"):
        sight(it["answer"], it)
    check(
        "no 500, and typed errors",
        it["status"] is None or it["status"] != 500 and (it["status"] < 400 or "code" in it["answer"]),
        it,
    )
for it in reads("/v1/order"):
    after, page = int(it["path"].split("=")[1]), it["answer"]["entries"]
    check(
        "pages have no gaps",
        [e["position"] for e in page] == list(range(after + 1, after + 1 + len(page))),
        it["node"],
        it["at"],
    )
    [sight(entry, it) for entry in page]
for it in reads("/v1/status"):
    s = it["answer"]
    check("order_hash", HASHES.setdefault(s["position"], s["order_hash"]) == s["order_hash"], it["node"], it["at"])
    SEEN.append((it["at"], s["position"]))
SEEN.sort()
TIMES, TOPS = [it[0] for it in SEEN], [0]
for _, position in SEEN:
    TOPS.append(max(TOPS[-1], position))
top = lambda at: TOPS[bisect.bisect_left(TIMES, at)]
first_seen = lambda position: TIMES[min(len(TIMES), bisect.bisect_left(TOPS, position)) - 1]
ORDER = [ENTRIES[k] for k in range(1, len(ENTRIES) + 1)]
BY_ID, BY_REASON = {}, collections.defaultdict(list)
for e in ORDER:
    check("judged once", BY_ID.setdefault(e["id"], e) is e, e)
    BY_REASON[e["reason"]].append(e)
for kind, by in ("streamed", "node"), ("published", "site"):
    last = collections.Counter()
    for it in N[kind]:
        if e := ENTRIES.get(it["position"]):
            before = (
                it["position"] - 1
                if kind == "streamed"
                else max(
                    (
                        x["position"]
                        for x in ORDER[max(0, it["position"] - 500) : it["position"] - 1]
                        if x["status"] == "final"
                    ),
                    default=0,
                )
            )
            in_turn = (
                last[it[by]] == before
                if kind == "streamed"
                else (it["previous"] or 0) == before and it["status"] == "final"
            )
            check(kind + " in order", (e["id"], e["status"]) == (it["id"], it["status"]) and in_turn, it, last[it[by]])
            last[it[by]] = it["position"]

# The rules, replayed

LIVE, REPORTED, OUT, STATES, time = {}, {}, set(), [{}], -math.inf
rank = lambda person: ["technician", "supervisor", "controller"].index(FLEET["roles"][person])
for e in ORDER:
    kind, by, at = e["kind"], e["signed_by"], clock(e["agreed_time"])
    check("agreed time", time <= at <= first_seen(e["position"]) + 6, e, time)
    time = at
    grant = e.get("lockout") or e.get("dispatch") or e.get("lock") or e.get("grant")
    it = next((it for it in LIVE.values() if grant in [it["id"], (it["dispatch"] or [0])[0], *it["locks"]]), None)
    free = lambda crew: (
        not any(
            (x["dispatch"] or [0, 0])[1] == crew
            or x is not it
            and crew in map(FLEET["crew_of"].get, x["locks"].values())
            for x in LIVE.values()
        )
    )
    turbine = e.get("turbine")
    may = {
        "lockout": lambda: turbine not in LIVE and by and rank(by[0]) > 0,
        "dispatch": lambda: it and not it["dispatch"] and free(e["crew"]) and by and rank(by[0]) > 0,
        "relieve": lambda: it and free(e["crew"]) and by == [it["dispatch"][2]],
        "clear": lambda: it and not it["locks"] and by == [it["dispatch"][2]],
        "release": lambda: it and not it["locks"] and not it["dispatch"] and by == [it["holder"]],
        "lock_on": lambda: it and e["person"] not in it["locks"].values() and by == [e["person"]],
        "lock_off": lambda: it and by == [it["locks"][grant]],
        "handover": lambda: (
            it
            and sorted(by) == sorted({it["holder"] if grant == it["id"] else it["dispatch"][2], e["to"]})
            and len(by) == 2
        ),
        "override": lambda: (
            it
            and len(set(by)) == 2
            and min(map(rank, by)) == 2
            and (not e["release"] or set(e.get("remove", [])) == set(it["locks"].values()))
        ),
        "prove_dead": lambda: (
            it and e.get("after") == it["retraction"] and len(set(by)) == 2 and max(map(rank, by)) == 2
        ),
        "isolation": lambda: (
            (by or TURBINES[turbine][0] == e["author"])
            if not e["isolated"]
            else it
            and TURBINES[turbine][0] == e["author"]
            and it["retraction"] in (None, e.get("after"))
            and (max(map(rank, by)) > 0 if by else turbine not in REPORTED)
        ),
        "withdraw": lambda: (
            BY_ID.get(e["decision"], {}).get("position") == e["position"] + 1
            and BY_ID[e["decision"]]["code"] == "withdrawn"
        ),
    }.get(kind, lambda: True)() and e["author"] not in OUT
    late = e["expires_at"] and at > clock(e["expires_at"])
    if e["status"] != "final":
        withdrew = lambda: any(
            w["kind"] == "withdraw"
            and w["status"] == "final"
            and w.get("of") == kind
            and w["position"] < e["position"]
            and w.get("turbine") == turbine
            for w in ORDER
        )
        excused = (
            e["code"] in ("withdrawn", "repeated", "key_replaced")
            or e["code"] == "not_as_signed"
            and kind == "override"
            or e["code"] == "taken_back"
            and withdrew()
        )
        check(
            "refused for a true reason",
            (not may or late or excused)
            and (e["code"] != "expired" or late or kind == "prove_dead")
            and e["code"] != "signature_used",
            e,
        )
        continue
    check("granted by the rules", may, e, copy.deepcopy(it))
    check("not granted after expiry", not late, e)
    if kind == "lockout":
        LIVE[turbine] = dict(
            id=e["id"],
            holder=by[0],
            dispatch=None,
            locks={},
            word=None,
            retraction=e["position"] if turbine in REPORTED else None,
            reported=REPORTED.get(turbine),
            proved=None,
            since=e["position"],
        )
    elif kind in ("dispatch", "relieve"):
        it["dispatch"] = [e["id"], e["crew"], by[0]]
    elif kind == "clear":
        it["dispatch"] = None
    elif kind == "release" or e.get("release"):
        del LIVE[turbine]
    elif kind == "lock_on":
        it["locks"][e["id"]] = e["person"]
    elif kind == "lock_off":
        del it["locks"][grant]
    elif kind in ("handover", "override"):
        it["locks"] = {id: who for id, who in it["locks"].items() if who not in e.get("remove", [])}
        if it["dispatch"] and (kind == "override" or grant != it["id"]):
            it["dispatch"][2] = e["to"]
        if grant == it["id"]:
            it["holder"] = e["to"]
    elif kind == "prove_dead":
        it["proved"] = clock(e["until"])
        if it["word"] and not it["word"]["isolated"]:
            it["word"] = None
    elif kind == "isolation":
        speakers = by or [f"{e['operator']} at {e['author']}"] * e.get("by_hand", False)
        REPORTED.pop(turbine, None) if e["isolated"] else REPORTED.update({turbine: who for who in speakers})
        if it := LIVE.get(turbine):
            it["reported"] = REPORTED.get(turbine)
            it["word"] = {k: e[k] for k in ("isolated", "position", "operator")}
            if not e["isolated"]:
                it["retraction"], it["proved"] = e["position"], None
    elif "remove" in e.get("act", {}) or kind == "expel":
        OUT.add(e["member"])
        for name in (name for name, (platform, _) in TURBINES.items() if platform == e["member"]):
            if it := LIVE.get(name):
                it.update(
                    word=it["word"] if it["word"] and not it["word"]["isolated"] else None,
                    proved=None,
                    retraction=e["position"],
                )
    elif "readmit" in e.get("act", {}):
        OUT.discard(e["member"])
    check("no honest member is expelled", kind != "expel" or e["member"] in LIARS, e)
    STATES += [STATES[-1]] * (e["position"] - len(STATES)) + [copy.deepcopy(LIVE)]
STATES += [STATES[-1]] * (len(ORDER) + 1 - len(STATES))

# Proposals

TRIES = collections.defaultdict(list)
for it in N["proposal"]:
    TRIES[it["node"], it["key"]].append(it)
    if it["conflicts_with"] in BY_ID and it["code"] == "turbine_locked":
        check("a 409 names its rival", BY_ID[it["conflicts_with"]]["turbine"] == it["request"]["turbine"].upper(), it)
for (node, key), tries in TRIES.items():
    entries, told = BY_REASON[key], [it for it in tries if it["id"]]
    retracts = tries[0]["request"].get("isolated") is False
    renewals = {it["renewal"] for it in tries}
    unheard = retracts and tries[0]["by"] and any(it["status"] in (None, 503) for it in tries)
    check(
        "a key is judged once",
        len([e for e in entries if e["code"] != "repeated" and e["id"] not in renewals]) <= 1
        or unheard
        or retracts
        and spoilt(node, tries[0]["sent"]),
        tries,
        entries,
    )
    if all(it["status"] in (404, 409, 422, 429) or it["code"] == "not_current" for it in tries):
        check(
            "what was refused at once is never ordered",
            not entries or any(it["status"] == 404 for it in tries),
            tries,
            entries,
        )
    for it in tries:
        if retracts:
            check(
                "NOT isolated is taken",
                it["id"]
                or it["status"] in (None, 404)
                or it["code"] in ("stopping", "not_a_member", "unauthorized", "sent_unsaved")
                or it["code"] == "disk_failed"
                and is_bad(it),
                it,
            )
        if it["id"] and N["last"]:
            check(
                "a 202 is ordered",
                it["id"] in BY_ID
                or any(
                    s["at"] < it["at"] + 3 or covers([(a - 3, b + 10) for a, b in ALONE[node]], it["at"], s["at"])
                    for s in spoilt(node, it["sent"])
                ),
                it,
                spoilt(node, it["sent"])[:1],
            )
        if (
            told
            and it["sent"] > told[0]["at"]
            and it["status"] not in (None, 401, 503)
            and (
                BY_ID.get(told[0]["id"], {}).get("position", math.inf) <= top(it["sent"])
                or not spoilt(node, told[0]["sent"], it["at"])
            )
        ):
            check(
                "a repeat gives the same decision",
                it["id"] == told[0]["id"] or "repeated" in [e["code"] for e in entries],
                it,
                told[0],
                spoilt(node, told[0]["sent"], it["at"]),
            )
for it in CALLS:
    if (
        it["path"].startswith("/v1/decisions/")
        and it["status"] in (200, 404)
        and (e := BY_ID.get(it["path"].split("/")[3]))
    ):
        known = (
            max(
                (
                    s["answer"]["position"]
                    for s in reads("/v1/status")
                    if s["node"] == it["node"] and s["at"] < it["sent"]
                ),
                default=0,
            )
            if not it["answer"].get("position")
            else 0
        )
        check("no decision is denied", known < e["position"], it, e["position"])

# Being current, and boarding

MIDS = collections.defaultdict(dict)
for it in N["acked"]:
    MIDS[it["site"]][it["mid"]] = it["at"]
SAID = collections.defaultdict(list)
for it in N["plant"]:
    SAID[it["turbine"]].append((it["at"], MIDS[it["site"]].get(it["mid"], math.inf), it["word"]["isolated"]))
RETRACTIONS = collections.defaultdict(list)
for it in N["proposal"]:
    if it["id"] and it["request"].get("isolated") is False:
        RETRACTIONS[it["request"]["turbine"]].append(it)


def boarding(turbine, node, sent, at, position, how):
    it, platform = STATES[position].get(turbine), TURBINES[turbine][0]
    where = turbine, node, sent, at, position, how
    proved = it and it["proved"] and sent <= it["proved"] + 6
    check(
        "safe only by the order",
        it and it["dispatch"] and (proved or it["word"] and it["word"]["isolated"]),
        *where,
        it,
    )
    if it and it["proved"] and not proved:
        check(
            "a proving that has lapsed takes a later word",
            it["word"] and clock(ENTRIES[it["word"]["position"]]["agreed_time"]) > it["proved"],
            *where,
            it,
        )
    check("no plant overrules a person", not it or proved or not it["reported"], *where, it)
    for r in RETRACTIONS[turbine]:
        ordered = BY_ID.get(r["renewal"] or r["id"], {})
        if (
            r["at"] < sent
            and ordered.get("position", math.inf) > position
            and (ordered or not spoilt(r["node"], r["at"], at))
        ):
            here = r["node"] == node and not spoilt(node, r["at"], at)
            check(
                "not safe after a pending NOT isolated",
                not here and (r["node"] != platform or proved or sent < r["at"] + 60),
                *where,
                r,
            )
    if proved or not platform or not it:
        return
    check(
        "not safe on a silent platform",
        not covers(DOWN[platform] + (MUTE[platform] if node != platform else []), sent - 60, at),
        *where,
    )
    word = it["word"] and ENTRIES[it["word"]["position"]]
    by_hand = word and word["operator"] != "bridge"
    since = first_seen((word or ENTRIES[it["since"]])["position"])
    for s in spoilt(platform, since, sent - 60):
        check(
            "not safe after a lost disk, with no fresh word",
            any(isolated and acked > s["at"] - 30 and said < at for said, acked, isolated in SAID[turbine]),
            *where,
            s,
            it["word"],
        )
    for s in spoilt(platform, first_seen(it["since"]), sent - 60):
        if s["how"] not in ("damage", "liar"):
            words = (e for e in ORDER[top(s["at"]) : position] if e.get("turbine") == turbine and e.get("isolated"))
            check(
                "no plant answers for a disk that was lost under its lockout",
                any(e["status"] == "final" and e["operator"] != "bridge" for e in words),
                *where,
                s,
            )
    if platform in FLEET["sites"]:
        recent = [isolated for said, acked, isolated in SAID[turbine] if acked > sent - 60 and said < at]
        deaf = covers(DOWN["bridge-" + platform] + DOWN["broker-" + platform], sent - 60, at)
        if (
            word
            and not by_hand
            or not word
            and since < sent - 60
            and SAID[turbine]
            and any(since < said < sent - 60 for said, _, _ in SAID[turbine])
        ):
            check("not safe on a silent plant or bridge", any(recent) and not deaf, *where, it["word"])
        trouble = any(a < at and b > sent - 70 for a, b in DOWN["bridge-" + platform] + DOWN["broker-" + platform])
        if len(recent) > 15 and not trouble and since < sent - 60:
            check("not safe while the plant says false", any(recent), *where, it["word"])


for it in reads("/v1/status") + reads("/v1/lockouts"):
    a, node, sent = it["answer"], it["node"], it["sent"]
    if a.get("current") or a.get("state") == "live":
        check(
            "live only on fresh news",
            a["position"] >= top(sent - 30) and not covers(DEAF[node], sent - 30, it["at"]),
            node,
            sent,
            it["path"],
            a["position"],
            top(sent - 30),
        )
        started = max(s["at"] for s in N["start"] if s["who"] == node and s["at"] < it["at"])
        if started < sent:
            check("catches up before it answers", a["position"] >= top(started), node, sent, it["path"])
    if a.get("voting") and (s := spoilt(node, 0, sent)):
        check("catches up before it votes", a["position"] >= top(s[-1]["at"]), node, sent)
    if "lockouts" not in a or a["position"] >= len(STATES):
        continue
    if "stale" not in it["path"]:
        check(
            "a plain read has all that was final",
            a["position"] >= top(sent),
            node,
            sent,
            it["path"],
            a["position"],
            top(sent),
        )
    shown = {
        x["turbine"]: [
            x["id"],
            x["holder"],
            x["dispatch"] and [x["dispatch"][k] for k in ("id", "crew", "dispatcher")],
            {k["id"]: k["person"] for k in x["locks"]},
            x["isolation"] and x["isolation"]["isolated"],
            x["retraction"],
            x.get("reported_by"),
        ]
        for x in a["lockouts"]
    }
    wanted = {
        name: [
            x["id"],
            x["holder"],
            x["dispatch"],
            x["locks"],
            x["word"] and x["word"]["isolated"],
            x["retraction"],
            x["reported"],
        ]
        for name, x in STATES[a["position"]].items()
    }
    check(
        "lockouts are what the order makes them",
        shown == wanted,
        node,
        sent,
        a["position"],
        [(k, shown.get(k), wanted.get(k)) for k in shown | wanted if shown.get(k) != wanted.get(k)],
    )
    check("safe only if current", a["current"] or not a["safe_to_board"], node, sent)
    for turbine in a["safe_to_board"]:
        boarding(turbine, node, sent, it["at"], a["position"], it["path"])
    for turbine, state in a["isolation_states"].items():
        platform = TURBINES[turbine][0]
        if (
            a["current"]
            and platform in FLEET["sites"]
            and (word := STATES[a["position"]][turbine]["word"])
            and word["isolated"]
        ):
            trouble = (
                DOWN[platform]
                + DOWN[node]
                + BAD[platform]
                + BAD[node]
                + DOWN["bridge-" + platform]
                + DOWN["broker-" + platform]
                + [c[:2] for c in CUTS]
                + [(x["at"], x["at"] + 30) for x in N["rekey"]]
            )
            recent = [isolated for said, acked, isolated in SAID[turbine] if sent - 30 < said and acked < sent]
            if (
                len(recent) > 8
                and all(recent)
                and not any(x < it["at"] and y > sent - 45 for x, y in trouble)
                and state["why"] not in ("retracting", "lapsed")
                and not (state["why"] == "disk_lost" and (spoilt(platform, 0, sent) or BAD[platform][0][0] < sent))
            ):
                check(
                    "safe again once heard",
                    state["state"] != "unknown"
                    or any(not i for s, _, i in SAID[turbine] if sent - 1 < s < it["at"] + 0.1),
                    turbine,
                    node,
                    sent,
                    state,
                )
for it in OK:
    if it["path"].endswith("/permit") and top(it["at"] + 5) < len(STATES):
        a = it["answer"]
        position = max(a["position"], top(it["sent"]))
        boarding(a["turbine"], it["node"], it["sent"], it["at"], position, "permit")
        live = STATES[a["position"]][a["turbine"]]
        check(
            "a permit lists its crew",
            a["crew"] == live["dispatch"][1]
            and sorted(a["people"])
            == sorted(p for p in live["locks"].values() if FLEET["crew_of"].get(p) == a["crew"]),
            it["node"],
            it["at"],
            a["people"],
            live,
        )
BEFORE = {}
for it in OK:
    if it["path"] == "/v1/lockouts?stale=true":
        BEFORE[it["node"]] = it
    elif (
        it["path"] == "/v1/alarms"
        and it["answer"]["current"]
        and (b := BEFORE.get(it["node"]))
        and b["at"] > it["sent"] - 0.1
        and top(it["at"] + 3) < len(STATES)
    ):
        raised = {(x["kind"], x["turbine"]) for x in it["answer"]["alarms"]}
        for name, x in STATES[b["answer"]["position"]].items():
            if all(s.get(name) == x for s in STATES[b["answer"]["position"] : top(it["at"] + 3) + 1]) and x["dispatch"]:
                if x["word"] and not x["word"]["isolated"]:
                    check("alarms", ("not_isolated", name) in raised, "not_isolated", name, it["node"], it["at"])
                vessel = f"v00{2 - int(x['dispatch'][1][1:]) % 2}"
                if vessel != it["node"] and covers(DOWN[vessel] + ALONE[vessel], it["sent"] - 35, it["at"]):
                    check("alarms", ("vessel_dark", name) in raised, "vessel_dark", name, it["node"], it["at"])
                if (
                    (platform := TURBINES[name][0])
                    and not x["proved"]
                    and x["word"]
                    and covers(DOWN[platform], it["sent"] - 70, it["at"])
                ):
                    check(
                        "alarms",
                        {("not_isolated", name), ("isolation_unknown", name)} & raised,
                        "isolation_unknown",
                        name,
                        it["node"],
                        it["at"],
                    )
for it in N["state"]:
    s = it["said"]
    if any(x["node"] == it["site"] and x["began"] < it["at"] < x["at"] + 4.5 for x in N["expelled"]):
        continue  # A liar answers in its node's place.
    if s.get("state") in ("free", "locked") and clock(s["valid_until"]) > it["at"]:
        made = clock(s["valid_until"]) - 10
        could = [x.get(s["turbine"]) for x in STATES[top(made - 30) : top(it["at"] + 5) + 1]]
        is_so = lambda x: (
            (x or {}).get("id") == s.get("lockout")
            and (not s["safe_to_board"] or x["dispatch"] and (x["word"] or {}).get("isolated") is not False)
        )
        check(
            "a bridge's state",
            any(map(is_so, could))
            and not covers(DOWN[it["site"]], made - 4.5, it["at"])
            and not covers(DEAF[it["site"]], made - 31, it["at"]),
            it,
        )

# Answers about one key, turbine or alarm

TOLD = {(it["node"], it["key"]): it for it in reversed(N["proposal"]) if it["id"]}
# No client may see a position until some seconds after its node has.
states_in = lambda a, b: STATES[top(a) : top(b + 8) + 1]
crew_aboard = lambda x: sorted(p for p in x["locks"].values() if FLEET["crew_of"][p] == x["dispatch"][1])
for it in CALLS:
    path, a, node, sent = it["path"], it["answer"], it["node"], it["sent"]
    if path.startswith("/v1/decisions?key=") and it["status"] in (200, 404):
        told = TOLD[node, path.split("=")[1]]
        e = BY_ID.get(told["id"], {})
        if not spoilt(node, told["sent"], it["at"]) or e.get("position", math.inf) <= top(sent - 30):
            check("a key finds its decision", a.get("id") == told["id"] or e.get("code") == "repeated", it, told)
    elif path.startswith("/v1/lockouts/") and it["status"] in (200, 404):
        turbine = path.split("/")[3].split("?")[0]
        could = [x.get(turbine) for x in states_in(sent - 30 * ("stale" in path), it["at"])]
        crewed = [x for x in could if x and x["dispatch"]]
        if it["status"] == 404:
            check("a turbine is called free only if it is", None in could, it)
        elif a.get("safe_to_board"):
            check("one turbine is safe", a["current"] and a["lockout"]["id"] in [x["id"] for x in crewed], it)
        elif path.endswith("/permit"):
            lists = [(x["dispatch"][1], crew_aboard(x)) for x in crewed]
            check("a permit is of the latest change", (a["crew"], sorted(a["people"])) in lists, it)
    elif path == "/v1/status" and a.get("state") == "live":
        if len(steady := set(leads(node, sent - 45, it["at"]))) == 1 and abs(ahead := steady.pop()) != 30:
            check("a wrong clock is reported, and no other", bool(a["clock_alarm"]) == bool(ahead), it, ahead)
    elif path == "/v1/alarms" and a.get("current"):
        raised, could = {(x["kind"], x["turbine"]) for x in a["alarms"]}, states_in(sent - 30, it["at"])
        check("nothing is overdue or held", not {"overdue", "held"} & {kind for kind, _ in raised}, it)
        for name, x in could[0].items():
            if x["locks"] and all(s.get(name) == x for s in could):
                if x["word"] and not x["word"]["isolated"]:
                    check("alarms", ("not_isolated", name) in raised, "not_isolated", name, node, sent)
                is_first_crew = x["dispatch"] and BY_ID[x["dispatch"][0]]["kind"] == "dispatch"
                if is_first_crew and len(crew_aboard(x)) < len(x["locks"]):
                    check("alarms", ("stray_lock", name) in raised, "stray_lock", name, node, sent)
for turbine, said in SAID.items():
    words = [e for e in ORDER if e["kind"] == "isolation" and e["status"] == "final" and e["turbine"] == turbine]
    for (_, _, was), (at, acked, isolated) in zip(said, said[1:]):
        if was and not isolated and acked < END - 150:
            standing = [e for e in words if e["position"] <= top(at)][-1:]
            standing += [e for e in words if top(at) < e["position"] <= top(acked + 150)]
            check("a plant's false retracts", not all(e["isolated"] for e in standing), turbine, at, acked)

# Observed state

BATCHES = {node: [it for it in N["batch"] if it["node"] == node] for node in NAMES}
# The only other holder of what a lost disk had is then cut off.
HOLDER_DARK = [
    (s["at"], b)
    for s in N["spoil"]
    for a, b, senders, *_ in CUTS
    if s["at"] < a < s["at"] + 1 and senders != [s["node"]]
]
SHOWN, MOST = collections.defaultdict(list), {}
for it in reads("/v1/observed"):
    values = it["values"] = {x["key"]: x for x in it["answer"]["values"]}
    for author in NAMES:
        if author != it["node"] and (n := values.get(author + "/a", {}).get("value", 0)):
            SHOWN[author].append((it["at"], it["node"], n))


def may_be_lost(batch):
    """No other node that kept its disk is known to have shown it before its author lost the disk."""
    for s in spoilt(batch["node"], batch["sent"])[:1]:
        return not any(
            batch["n"] <= n and at < s["at"] and not spoilt(node, at, s["at"] + 100)
            for at, node, n in SHOWN[batch["node"]]
        )


for batches in BATCHES.values():
    sure = 0
    for it in batches:
        it["sure"] = it["status"] == 200 and not may_be_lost(it)
        it["sure so far"] = sure = sure + it["sure"]
        if it["status"] == 409:
            check(
                "outcome_unknown only after a lost disk",
                spoilt(it["node"], batches[max(0, it["n"] - 2)]["sent"] - 1, it["at"]),
                it,
            )
        check("repeat is true only of a repeat", not it["repeat"] or len(it["tries"]) > 1, it)
for it in N["again"]:
    check("a batch applies once", it["status"] != 200 or it["repeat"], it)
for it in CALLS:
    if it["path"] in ("/v1/observed", "/v1/status") and not any(
        a < it["at"] and it["sent"] < b for a, b in DOWN[it["node"]]
    ):
        check("status and writes are answered", it["at"] - it["sent"] < 10 or is_bad(it) and it["body"], it)


def may_seem_out(member, reader, at):
    """From a member's removal until two minutes after its readmission, in which the reader was sound and linked."""
    removals = [it["at"] for it in N["removing"] + N["liar"] if it["node"] == member and it["at"] < at]
    if not removals:
        return False
    back = min((it["at"] for it in N["readmitted"] if it["node"] == member and it["at"] > max(removals)), default=END)
    cuts = [(a, b) for a, b, senders, receivers, _ in CUTS if reader in senders + receivers]
    for began, ended in sorted([*DOWN[reader], *BAD[reader], *cuts]):
        back = max(back, ended) if began < back + 120 else back
    return at < back + 120 or bool(spoilt(reader, back, at))


for it in reads("/v1/observed"):
    values, node = it["values"], it["node"]
    check("values are sorted", list(values) == sorted(values), node, it["at"])
    value = lambda key, none=0: values.get(key, {}).get("value", none)
    for x in values.values():
        check(
            "no doubt without a cause",
            not x.get("in_doubt")
            or may_seem_out(x["key"].split("/")[0], node, it["at"])
            or any(
                s["how"] in ("machine", "backup")
                for s in spoilt(x["elements_in_doubt"][0][:4] if x["key"] == "fleet/set" else x["author"], 0, it["at"])
            ),
            node,
            it["at"],
            x,
        )
    check(
        "a batch is whole",
        value("fleet/count") == sum(value(a + "/count") for a in NAMES)
        and all(value(a + "/a") == value(a + "/z") for a in NAMES),
        node,
        it["at"],
    )
    for author, batches in BATCHES.items():
        n, excused = value(author + "/a"), author in (it["answer"].get("incomplete") or [])
        if any(a < it["at"] and it["sent"] < b + 20 for a, b in HOLDER_DARK):
            continue
        before = MOST.get((node, author), (0, 0))
        if before[0] <= len(batches):
            wanted = (
                max((b["n"] for b in batches[max(0, before[0] - 300) : before[0]] if b["sure"]), default=0)
                if n < before[0]
                else 0
            )
            check("no read goes back", n >= wanted or excused, node, it["sent"], it["at"], author, n, before)
        MOST[node, author] = max(before, (n, it["at"]))
        if 0 < n <= len(batches):
            check(
                "a counter is the sum of its adds",
                value(author + "/count") <= n
                and (
                    value(author + "/count") >= batches[n - 1]["sure so far"]
                    or spoilt(author, 0, it["at"])
                    and node != author
                ),
                node,
                it["at"],
                author,
                n,
                value(author + "/count"),
                batches[n - 1]["sure so far"],
            )
        if author == node:
            check(
                "a node shows its own saved writes",
                not any(b["sure"] and b["at"] < it["sent"] for b in batches[n : n + 300]),
                node,
                it["sent"],
                n,
            )
    for site in FLEET["sites"]:
        if x := values.get(site + "/m/n"):
            silent = covers(
                DOWN[site] + DOWN["bridge-" + site] + DOWN["broker-" + site] + (ALONE[site] if node != site else []),
                it["sent"] - 60,
                it["at"],
            )
            if silent:
                check("a silent bridge's value is stale", x["stale"], node, it["sent"], x)
for last in N["last"]:
    first, values = N["last"][0], {x["key"]: x for x in (last["values"] or {"values": []})["values"]}
    plain = lambda it: [
        {k: v for k, v in x.items() if k not in ("stale", "quality")}
        for x in (it["values"] or {"values": []})["values"]
    ]
    check(
        "one observed state",
        plain(last) == plain(first) and last["status"]["observed_digest"] == first["status"]["observed_digest"],
        last["node"],
        [x for x in plain(last) if x not in plain(first)][:3],
    )
    check("nothing stays pending", not last["pending"], last["node"], last["pending"])
    for author, batches in BATCHES.items():
        could = collections.defaultdict(lambda: {None})
        for b in batches:
            for u in b["updates"]:
                changes = (
                    {(u["key"], "in", u.get("insert") or u.get("remove")): True if "insert" in u else None}
                    if "insert" in u or "remove" in u
                    else {}
                )
                changes |= {(u["key"], "value", None): u.get("set")} if "set" in u or "delete" in u else {}
                changes |= {(u["key"], "unit", None): u.get("unit")} if "unit" in u or "delete" in u else {}
                for place, to in changes.items():
                    could[place] = {to} if b["sure"] else could[place] | {to}
        for (key, field, element), allowed in could.items():
            got = (
                (element in values.get(key, {}).get("value", []) or None) if element else values.get(key, {}).get(field)
            )
            check(
                "the last state is what was saved",
                got in allowed or values.get(key, {}).get("in_doubt"),
                last["node"],
                key,
                field,
                element,
                got,
                allowed,
            )
        if batches:
            count = values.get(author + "/count", {}).get("value", 0)
            check(
                "the last state is what was saved",
                batches[-1]["sure so far"] <= count <= len(batches),
                last["node"],
                author,
                count,
                batches[-1]["sure so far"],
            )
for it in N["history"]:
    author = it["key"].split("/")[0]
    # A wrong clock can make a gap take in the whole run. An author that has kept its disk needs none.
    gaps = it.get("gaps", []) if spoilt(author, 0) or BAD[author][0][0] < END else []
    check("history answers", it["updates"] is not None, it["node"], it["key"])
    got = [n for n, _ in it["updates"] or [] if n is not None]
    in_gap = lambda a, b: any(
        clock(g["from"]) - 0.1 <= b + ahead and (not g.get("to") or g.get("open") or a + ahead <= clock(g["to"]) + 0.1)
        for g in gaps
        for ahead in leads(author, a - 2, b)
    )
    have = set(got)
    if it["key"].endswith("/a"):
        check(
            "history is in order, once",
            got == sorted(have) or it["unordered"],
            it["node"],
            it["key"],
            [(a, b) for a, b in zip(got, got[1:]) if b <= a][:5],
        )
        missing = [
            (b["n"], b["at"])
            for b in BATCHES[author]
            if b["sure"] and b["n"] not in have and not in_gap(b["sent"], b["at"])
        ]
        check(
            "history has all, or a gap",
            not missing,
            it["node"],
            it["key"],
            len(missing),
            missing[:2],
            missing[-1:],
            gaps,
        )
    else:
        crashed = lambda at: any(
            x["who"] == "broker-" + author and x["how"] == "SIGKILL" and at - 1 < x["at"] < at + 31 for x in N["end"]
        )
        missing = [
            (r["n"], r["at"])
            for r in N["reading"]
            if r["site"] == author
            and r["mid"] in MIDS[author]
            and r["n"] not in have
            and not in_gap(r["at"], r["at"] + 100)
            and not crashed(r["at"])
            and not spoilt(author, r["at"], r["at"] + 130)
        ]
        check("a bridge loses no message", not missing, it["node"], it["key"], len(missing), missing[:3])
for it in N["recent"]:
    author, have = it["key"].split("/")[0], set(it["updates"])
    if not (it["gaps"] or it["absent"] or it["incomplete"] or N["clock"]):
        due = (b for b in BATCHES[author] if b["sure"] and it["since"] < b["sent"] and b["n"] <= it["shown"])
        missing = [b["n"] for b in due if b["n"] not in have]
        check("history has what its node shows, or a gap", not missing, {**it, "updates": len(have)}, missing)
for it in N["mirror"]:
    check("a subscriber ends with its node's values", it["streamed"] == it["read"], it)
for it in N["back"] + N["switched"]:
    trouble = max([b for a, b, s, r, _ in CUTS if a < it["at"] and b < it["at"]] + [it["began"]])
    check(
        "back within two minutes" if it["what"] == "back" else "a key is switched",
        it["ok"] and it["at"] - trouble < 120,
        it,
    )
for it in N["command"]:
    if it["words"][0] in ("permit", "proof", "backup"):
        check(it["words"][0] + " command", it["code"] == 0 or "Give --rosters" in it["said"], it)
for it in reads("/v1/equivocations"):
    check("no honest member is expelled", all(x["member"] in LIARS for x in it["answer"]["equivocations"]), it["node"])
for it in N["expelled"]:
    check("a forker is expelled", it["ok"], it)
for it in N["filtered"]:
    check(
        "the order's filter",
        {e["position"] for e in ORDER if e.get("turbine") == it["name"]} <= set(it["positions"]),
        it["node"],
        it["name"],
    )
for it in N["proposal"]:
    if (e := BY_ID.get(it["id"])) and TRIES[it["node"], it["key"]][0] is it:
        for a, b in MUTE[it["node"]]:
            if a < it["sent"] and it["at"] < b:
                check("nothing is final in a minority", first_seen(e["position"]) > b, it)
for it in reads("/v1/status"):
    if (a := it["answer"])["state"] == "live":
        dead = [
            n
            for n in NAMES
            if covers(DOWN[n], it["sent"] - 15, it["at"])
            and not any(f["kind"] == "reweigh" and f["victims"] == [n] for f in N["fault"])
        ]
        if dead:
            check(
                "the margin",
                a["weight"]["reachable"] <= a["weight"]["total"] - len(dead),
                it["node"],
                it["at"],
                a["weight"],
                dead,
            )
check("no process dies", not N["died"], N["died"])

faults = collections.Counter(it["kind"] for it in N["fault"])
print(
    f"seed {FLEET['seed']}: {END:.0f} s, {len(NAMES)} nodes, {len(CALLS)} calls, {len(ORDER)} entries, "
    f"{sum(faults.values())} faults {dict(faults)}"
)
print("slowest returns", sorted((round(it["at"] - it["began"]), it["node"], it["began"]) for it in N["back"])[-3:])
for name, seen in BROKEN.items():
    print(f"BROKEN {name}: {len(seen)} of {LOOKED[name]}")
    for it in seen[:: max(1, len(seen) // int((sys.argv[2:] or [2])[0]))][: int((sys.argv[2:] or [2])[0])]:
        print("    ", str(it)[:1100])
json.dump(
    {
        "looked": LOOKED,
        "broken": {k: len(v) for k, v in BROKEN.items()},
        "faults": faults,
        "calls": len(CALLS),
        "entries": len(ORDER),
        "seconds": END,
        "nodes": len(NAMES),
    },
    open(sys.argv[1] + ".json", "w"),
)
sys.exit(bool(BROKEN))
