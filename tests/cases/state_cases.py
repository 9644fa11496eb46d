"""Stories of observed state, its history and its streams. It takes BIN_DIR and CASE."""

import contextlib
import http.client
import json
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from urllib.parse import urlencode

import interests
from interests import OWN_FARM, configure
from outside import sh, until

CASES = {}


def pair(story):
    """Makes a case of `story(fleet, True)`, and its control of `story(fleet, False)`."""
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda fleet, trigger=trigger: story(fleet, trigger)
        CASES[name].__doc__ = story.__doc__
    return story


def get(node, path="", **query):
    answer = until(lambda: node.call("GET", "/v1/observed" + path, query, raw=True), 60, 0.3)
    assert answer, f"{node.name} does not answer {path} {query}"
    return answer


def save(node, *updates, key=None, **more):
    def attempt():
        call = node.call("POST", "/v1/observed", body={"updates": list(updates), **more}, key=key)
        assert call.status in (200, 429), f"{node.name} answers a write with {call.status} {call.answer}"
        return call.status == 200 and call.answer

    assert (answer := until(attempt, 30, 0.2))
    return answer


def shown(node, key, **query):
    return next(iter(get(node, key=key, **query)["values"]), {})


def reaches(nodes, key, value, seconds=40):
    for node in nodes:
        assert until(lambda: shown(node, key).get("value") == value, seconds), (
            f"{node.name} has {shown(node, key)}, and not {value}"
        )


def past(node, path="/history", **query):
    """Every page of a history or an export, as one."""
    whole = {field: [] for field in ("updates", "gaps", "absent", "unordered", "incomplete")}
    while True:
        page = get(node, path, **query)
        for field, found in whole.items():
            found += page.get(field, [])
        if not page["next"]:
            return whole
        query["after"] = page["next"]


def warnings(whole):
    return {field: found for field, found in whole.items() if field != "updates" and found}


def instant(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat()


class Bridge:
    """Reports its `sessions` each second, as docs/reference/api.md says that a bridge of one's own does."""

    def __init__(self, node, *sessions):
        self.node, self.sessions, self.over = node, list(sessions), threading.Event()
        threading.Thread(target=self.report, daemon=True).start()

    def report(self):
        body = {"bridge": f"own.{self.node.name}", "turbines": []}
        while not self.over.wait(0.5):
            answer = self.node.call(
                "POST", "/v1/listening", body=body | {"sessions": self.sessions}, raw=True, patience=3
            )
            body |= {"ticket": answer["ticket"]} if answer else {}


def events(node, seconds, **query):
    """What a stream gives in so long, as (id, name, data)."""
    connection, found, event = http.client.HTTPConnection(node.api, timeout=seconds), [], {}
    connection.request(
        "GET", "/v1/observed/stream?" + urlencode(query), headers={"Authorization": f"Bearer {node.token}"}
    )
    response, end = connection.getresponse(), time.monotonic() + seconds
    assert response.status == 200
    with contextlib.suppress(TimeoutError), contextlib.closing(connection):
        while time.monotonic() < end and (line := response.readline().decode()):
            field, _, text = line.strip().partition(":")
            event[field] = text.strip()
            if not line.strip():
                found += [(event["id"], event.get("event"), json.loads(event["data"]))] if "data" in event else []
                event = {}
    return found


@pair
def a_node_that_starts_behind_one_with_interests_calls_no_old_value_good(fleet, trigger):
    """state-1. A vessel starts, linked only to a host that has interests and a 1 Mbit/s downlink. The control's host
    has no interests."""
    author, *others, host, vessel = fleet.found(7, vessels=1, clocks=False)
    report = lambda gas: [
        {"key": "p001/gas", "set": gas, "quality": "good"},
        {"key": "p001/alarm", "set": gas > 0, "quality": "good"},
    ]
    save(author, *report(0))
    reaches(fleet.nodes, "p001/gas", 0)
    time.sleep(2)
    vessel.kill()
    far = [author, *others]
    fleet.block("no uplink", [([vessel], far), (far, [vessel])])
    if trigger:
        with open(host.folder / "config.toml", "a") as config:
            config.write('\n[interests]\nprefixes = ["p005/"]\nperiod_s = 36000\n')
        host.restart()
        assert until(lambda: "delayed" in shown(host, "p001/gas") and "delayed" not in shown(host, "p001/alarm"), 60)
    time.sleep(10)
    # These stand for what a whole fleet changes in a period.
    for part in range(4):
        save(author, *({"key": f"p001/log/{part}/{line}", "set": os.urandom(2000).hex()} for line in range(100)))
    save(author, *report(90))
    reaches([*others, host], "p001/alarm", True, 90)
    time.sleep(20)
    sh("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    sh("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", "1mbit")
    sh(
        "tc",
        "filter",
        "add",
        "dev",
        "lo",
        "parent",
        "1:",
        "u32",
        "match",
        "ip",
        "dst",
        host.peer.split(":")[0],
        "match",
        "ip",
        "protocol",
        17,
        "0xff",
        "flowid",
        "1:1",
    )
    vessel.start()
    wrong = []

    def has_come():
        page = vessel.call("GET", "/v1/observed", {"key": "p001/alarm"}, raw=True) or {"values": []}
        for it in page["values"]:
            if not (it["value"] or "delayed" in it or page.get("incomplete")):
                wrong.append((time.monotonic(), page, shown(vessel, "p001/gas"), shown(host, "p001/gas")))
            return it["value"]

    assert until(has_come, 300, 0.3)
    if not wrong:
        return True, "no read had the old alarm"
    since, page, gas, hosts = wrong[0]
    return (
        False,
        f"for {wrong[-1][0] - since:.0f} s its plain reads had {page} and {gas}. The host had the alarm true, and "
        f"{hosts}",
    )


@pair
def an_alarm_that_is_deleted_with_many_keys_goes_at_a_vessel_with_interests(fleet, trigger):
    """state-2. One batch deletes an alarm and 5,100 old keys. The control's deletes the alarm and 4,000."""
    *platforms, vessel = fleet.found(7, vessels=1, clocks=False)
    author, key = platforms[2], "p003/alarms"
    old = [f"p003/job/{number}" for number in range(10_100)]
    save(author, {"key": key, "insert": "GAS"}, {"key": "p003/speed", "set": 1})
    for part in old[:5000], old[5000:]:
        save(author, *({"key": it, "set": 1} for it in part))
    save(author, *({"key": it, "delete": True} for it in old[:5000]), {"key": "p003/speed", "set": 2})
    reaches(fleet.nodes, "p003/speed", 2)
    configure(vessel, tables=OWN_FARM)
    assert until(lambda: "delayed" in shown(vessel, "p003/speed") and "delayed" not in shown(vessel, key), 60)
    time.sleep(10)
    save(
        author,
        {"key": key, "delete": True},
        *({"key": it, "delete": True} for it in old[5000 : None if trigger else 9000]),
    )
    reaches(platforms, key, None)
    has_gone = until(lambda: not (it := shown(vessel, key)) or "delayed" in it, 60, 1)
    return has_gone, f"up to a minute after every platform showed it deleted, the vessel has {shown(vessel, key)}"


@pair
def an_add_counts_once_when_it_is_repeated_after_its_key_was_forgotten(fleet, trigger):
    """state-3. 16,400 keyed batches that add nothing come between an add and its repeat. In the control 16,000 do."""
    author, reader, *_ = fleet.found(4, clocks=False)
    add = {"key": "fleet/transfers", "add": 7}

    def report(numbers):
        for number in numbers:
            save(author, {"key": "p001/speed", "set": number}, key=f"reading-{number}")

    report(range(-100, 0))
    save(author, add, key="transfer-17")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(report, (range(first, 16_400 if trigger else 16_000, 8) for first in range(8))))
    call = author.call("POST", "/v1/observed", body={"updates": [add]}, key="transfer-17")
    save(author, {"key": "p001/done", "set": True})
    reaches([reader], "p001/done", True, 120)
    holds = until(lambda: all(shown(node, add["key"])["value"] == 7 for node in (author, reader)), 30, 1)
    return (
        holds,
        f"7 was added once. Its repeat got {call.status} {call.answer}, and p002 has {shown(reader, add['key'])}",
    )


@pair
def an_export_gives_a_shared_reading_the_unit_that_its_key_had(fleet, trigger):
    """state-4. p002 changes a fleet/ key's unit, and p001 then writes a bare number. In the control p001 changes it."""
    first, second, reader, _ = fleet.found(4, clocks=False)
    key, began = "fleet/power", time.time()
    steps = (
        (first, {"set": 5000, "unit": "kW"}),
        (second if trigger else first, {"set": 5, "unit": "MW"}),
        (first, {"set": 6}),
    )
    for node, update in steps:
        save(node, {"key": key} | update)
        reaches(fleet.nodes, key, update["set"])
        time.sleep(1.5)
    unit = lambda whole: [it["update"].get("unit") for it in whole["updates"] if it["update"]["set"] == 6]
    trend = get(reader, "/trend", key=key, author="p001", bucket_s=3600, **{"from": instant(began)})
    got = {
        "read": [shown(reader, key)["unit"]],
        "history": unit(past(reader, key=key)),
        "history of p001": unit(past(reader, key=key, author="p001")),
        "export": unit(past(reader, "/export", prefix="fleet/")),
    }
    holds = all(it == ["MW"] for it in got.values()) and "MW" in trend["units"]
    return holds, f"the unit of the 6 is {got}, and p001's trend has {trend['units']} for {trend['buckets'][0]}"


@pair
def history_that_is_fetched_after_a_cut_has_the_unit_that_its_key_had(fleet, trigger):
    """state-4. The reader is away while p002 changes the unit and p001 writes many bare numbers. In the control p001
    changes it."""
    first, second, reader, _ = fleet.found(4, clocks=False)
    key = "fleet/power"
    save(first, {"key": key, "set": 5000, "unit": "kW"})
    reaches(fleet.nodes, key, 5000)
    with fleet.cut([reader]):
        time.sleep(10)
        save(second if trigger else first, {"key": key, "set": 5, "unit": "MW"})
        reaches([first], key, 5)
        save(first, {"key": key, "set": 6}, *({"key": "p001/speed", "set": number / 7} for number in range(9000)))
    reaches([reader], key, 6, 90)
    assert (found := until(lambda: [it for it in past(reader, key=key)["updates"] if it["update"]["set"] == 6], 30, 1))
    return found[0]["update"].get("unit") == "MW", f"a read has 6 {shown(reader, key)['unit']}, and history has {found}"


@pair
def history_lists_a_gap_for_what_a_dark_vessel_carries_of_a_lost_disk(fleet, trigger):
    """state-5. A cut-off platform's readings reach only a vessel, and its disk is replaced. In the control it keeps
    its disk."""
    reader, author, *_, vessel = fleet.found(7, vessels=1, clocks=False)
    key, began = "p002/gas", time.time()
    save(author, {"key": key, "set": 1})
    reaches(fleet.nodes, key, 1)
    with fleet.cut([author, vessel]):
        for value in 90, 91, 92:
            save(author, {"key": key, "set": value})
        reaches([vessel], key, 92, 90)
        time.sleep(2)
        author.kill()
        rest = fleet.others(vessel)
        fleet.block("dark", [([vessel], rest), (rest, [vessel])])
    author.restart("empty" if trigger else "same")
    assert until(author.is_back, 90)
    shown(author, key)
    save(author, {"key": key, "set": 2})
    reaches([reader], key, 2)
    time.sleep(20)
    values = lambda whole: [it["update"]["set"] for it in whole["updates"]]
    before, export = past(reader, key=key), past(reader, "/export", prefix="p002/")
    (bucket,) = get(reader, "/trend", key=key, bucket_s=3600, **{"from": instant(began)})["buckets"]
    fleet.block("dark", [])
    until(lambda: (it := past(reader, key=key))["gaps"] or 92 in values(it), 60, 1)
    after = past(reader, key=key)
    holds = all(92 in values(it) or warnings(it) for it in (before, export)) and (bucket["max"] == 92 or bucket["gap"])
    return holds, (
        f"history has {values(before)} and {warnings(before)}, the export {values(export)} and {warnings(export)}, "
        "and the trend "
        f"max {bucket['max']} and gap {bucket['gap']}. Once the vessel is back, history has {values(after)} and "
        f"{warnings(after)}"
    )


@pair
def a_shared_set_is_stale_when_one_of_its_bridges_dies(fleet, trigger):
    """state-6. Two bridges write one set, and the one that wrote first dies. In the control it is the one that wrote
    last."""
    first, second, reader, _ = fleet.found(4, clocks=False)
    key, bridges = "fleet/alarms", {first: Bridge(first, 91823), second: Bridge(second, 40711)}
    for node, bridge in bridges.items():
        save(
            node,
            {"key": key, "insert": f"{node.name} GAS"},
            {"key": f"{node.name}/gas", "set": 1},
            session=bridge.sessions[0],
        )
        assert until(lambda: shown(reader, f"{node.name}/gas").get("stale") is False, 60)
        time.sleep(0.1)
    dead = first if trigger else second
    bridges[dead].over.set()
    assert until(lambda: shown(reader, f"{dead.name}/gas")["stale"], 60)
    says_so = lambda it: it.get("stale") or it.get("in_doubt") or it.get("quality", "good") != "good"
    return bool(
        until(lambda: says_so(shown(reader, key)), 35, 1)
    ), f"{dead.name}'s bridge is dead, and the set is {shown(reader, key)}"


@pair
def a_bridges_set_turns_stale_though_an_operator_has_removed_an_element(fleet, trigger):
    """state-6. An operator removes one alarm from a bridge's set, and then the bridge dies. In the control the bridge
    removes it."""
    author, reader, *_ = fleet.found(4, clocks=False)
    key, bridge = "p001/alarms", Bridge(author, 91823)
    save(
        author,
        {"key": key, "insert": "GAS"},
        {"key": key, "insert": "DOOR"},
        {"key": "p001/gas", "set": 1},
        session=91823,
    )
    assert until(lambda: shown(reader, key).get("stale") is False, 60)
    save(author, {"key": key, "remove": "DOOR"}, **{} if trigger else {"session": 91823})
    bridge.over.set()
    assert until(lambda: shown(reader, "p001/gas")["stale"], 60)
    return bool(
        until(lambda: shown(reader, key).get("stale"), 35, 1)
    ), f"the bridge is dead, and its set is {shown(reader, key)}"


@pair
def a_trend_counts_a_repeated_add_once(fleet, trigger):
    """state-7. An add is sent again under its key, to a new disk in a cut. In the control the disk is the same."""
    reader, author, *_ = fleet.found(4, clocks=False)
    key, began = "p002/transfers", time.time()
    save(author, {"key": key, "add": 7}, key="transfer-17")
    reaches(fleet.nodes, key, 7)
    time.sleep(2)
    with fleet.cut([author]):
        author.restart("empty" if trigger else "same")
        save(author, {"key": key, "add": 7}, key="transfer-17")
        save(author, {"key": "p002/done", "set": True})
    fleet.recover()
    reaches(fleet.nodes, "p002/done", True)
    time.sleep(10)
    counter, history, export = shown(reader, key), past(reader, key=key), past(reader, "/export", prefix=key)
    (bucket,) = get(reader, "/trend", key=key, bucket_s=3600, **{"from": instant(began)})["buckets"]
    assert counter["value"] == 7, counter
    # One that has any field more is taken to say that it is a repeat.
    plain = lambda whole: [it["update"]["add"] for it in whole["updates"] if set(it) == {"update", "author", "time"}]
    return plain(history) == plain(export) == [7] and bucket["count"] == 1, (
        f"the counter is 7. History has the adds {plain(history)} and {warnings(history)}, the export "
        f"{plain(export)}, and the trend {bucket}"
    )


@pair
def history_keeps_the_gap_of_a_removed_member_whose_clock_was_ahead(fleet, trigger):
    """state-8. A dark member whose clock is ten minutes fast is removed, and the reader restarts. The control's clock
    is right."""
    reader, *_, author = fleet.found(5)
    key = "p005/gas"
    author.set_clock(600 if trigger else 0)
    save(author, {"key": key, "set": 1})
    reaches(fleet.nodes, key, 1)
    with fleet.cut([author]):
        save(author, {"key": key, "set": 90})
        time.sleep(20)
        assert fleet.motion(reader, "remove", author.name) == 0
        time.sleep(5)
        since = past(reader, key=key, **{"from": shown(reader, key)["time"]})
        reader.restart()
        whole = past(reader, key=key)
    told = [([it["update"]["set"] for it in answer["updates"]], warnings(answer)) for answer in (since, whole)]
    return (
        all(it[1] for it in told),
        f"90 was saved in the cut. From its last known write on, history has {told[0]}. After a restart all of it "
        f"is {told[1]}",
    )


@pair
def a_reading_turns_stale_though_its_nodes_clock_was_ahead(fleet, trigger):
    """state-9. A reading that may get 5 s old is written by a clock an hour fast, which is then put right. The
    control's is right."""
    reader, author, *_ = fleet.found(4)
    key = "p002/gas"
    author.set_clock(3600 if trigger else 0)
    save(author, {"key": key, "set": 0, "quality": "good", "stale_after_s": 5})
    reaches([reader], key, 0)
    author.set_clock(0)
    save(author, {"key": "p002/other", "set": 1})
    holds = until(lambda: (it := shown(reader, key))["stale"] or it["quality"] != "good", 60, 1)
    return holds, f"up to a minute after it came, p001 has {shown(reader, key)}"


@pair
def history_of_a_shared_set_answers_though_its_updates_came_last_in_large_batches(fleet, trigger):
    """state-10. 100 batches of 2,000 readings each end with an insertion into a fleet/ set of 5,000. In the control
    they begin with it."""
    author, *_ = fleet.found(4, clocks=False)
    key = "fleet/work-orders"
    save(author, *({"key": key, "insert": f"order {number}"} for number in range(5000)))
    time.sleep(0.1)
    began = instant(time.time())
    for number in range(100):
        readings = [{"key": f"p001/tag/{tag}", "set": number} for tag in range(2000)]
        readings.insert(len(readings) if trigger else 0, {"key": key, "insert": f"new order {number}"})
        save(author, *readings)

    def timed(key):
        sent = time.monotonic()
        is_answered = author.call("GET", "/v1/observed/history", {"key": key, "from": began}, raw=True, patience=200)
        return round(time.monotonic() - sent, 1) if is_answered else 200

    with ThreadPoolExecutor() as pool:
        of_set = pool.submit(timed, key)
        time.sleep(1)
        of_reading, of_set = timed("p001/tag/0"), of_set.result()
    return max(
        of_reading, of_set
    ) < 10, f"the set's 100 updates took {of_set} s, and a reading's, asked for a second later, {of_reading} s"


@pair
def a_repeated_add_does_not_come_back_after_it_was_read_and_deleted(fleet, trigger):
    """state-11. A counter is deleted, and its add is repeated on a new disk whose clock is a minute slow. The
    control's clock is right."""
    reader, author, *_ = fleet.found(4)
    key = "fleet/transfers"
    save(author, {"key": key, "add": 7}, key="transfer-17")
    reaches(fleet.nodes, key, 7)
    time.sleep(2)
    with fleet.cut([author]):
        save(reader, {"key": key, "delete": True})
        author.restart("empty", clock=-60 if trigger else 0)
        save(author, {"key": key, "add": 7}, key="transfer-17")
        save(author, {"key": "p002/done", "set": True})
    fleet.recover()
    reaches(fleet.nodes, "p002/done", True)
    holds = until(lambda: not (it := shown(reader, key)).get("value") or it.get("in_doubt"), 30, 1)
    return bool(holds), f"the one add of 7 was read and deleted, and the counter is now {shown(reader, key)}"


@pair
def an_export_says_when_an_authors_order_is_unknown(fleet, trigger):
    """state-12. A new machine with a slow clock writes in a cut, and restarts there. In the control it has its
    starts.json."""
    reader, author, *_ = fleet.found(4)
    key = "p002/valve"
    save(author, {"key": key, "set": "first"})
    reaches(fleet.nodes, key, "first")
    time.sleep(2)
    with fleet.cut([author]):
        author.kill()
        if trigger:
            (author.folder / "starts.json").unlink()
        author.restart("empty", clock=-60)
        save(author, {"key": key, "set": "second"}, {"key": "p002/done", "set": True})
        author.restart(clock=0)
    fleet.recover()
    reaches(fleet.nodes, "p002/done", True)
    time.sleep(10)
    history, export = past(reader, key=key), past(reader, "/export", prefix="p002/")
    values = lambda whole: [it["update"]["set"] for it in whole["updates"] if it["update"]["key"] == key]
    holds = export["unordered"] or not history["unordered"] and values(export) == ["first", "second"]
    return bool(
        holds
    ), f"history has {values(history)} and {warnings(history)}, and the export {values(export)} and {warnings(export)}"


@pair
def a_set_that_is_marked_stale_says_so(fleet, trigger):
    """state-13. A set of alarms is marked stale. In the control a register is."""
    author, reader, *_ = fleet.found(4, clocks=False)
    key = "p001/alarms"
    save(author, {"key": key, "insert" if trigger else "set": "GAS"})
    call = author.call("POST", "/v1/observed", body={"updates": [{"key": key, "mark": "stale"}]})
    save(author, {"key": "p001/done", "set": True})
    reaches([reader], "p001/done", True)
    it = shown(reader, key)
    return call.status in (400, 409) or bool(it.get("stale")), f"the mark got {call.status}, and a read has {it}"


@pair
def a_resumed_stream_is_told_that_a_bridge_has_died(fleet, trigger):
    """state-14. A bridge that numbers its sessions from 0 dies while a subscriber reconnects. The control's numbers
    them from 1."""
    author, reader, *_ = fleet.found(4, clocks=False)
    key, session = "p001/gas", 0 if trigger else 1
    bridge = Bridge(author, session)
    save(author, {"key": key, "set": 1, "quality": "good"}, session=session)
    assert until(lambda: shown(reader, key).get("stale") is False, 60)
    threading.Timer(1, lambda: save(author, {"key": key, "set": 2, "quality": "good"}, session=session)).start()
    last, _, value = events(reader, 6, prefix=key)[-1]
    assert (value["value"], value["stale"]) == (2, False), value
    bridge.over.set()
    assert until(lambda: shown(reader, key)["stale"], 60)
    told = events(reader, 20, prefix=key, after=last)
    holds = any(name == "lagged" or data.get("stale") for _, name, data in told)
    return (
        holds,
        f"a read has the quality {shown(reader, key)['quality']}. The stream had said good, and once resumed it "
        f"gave {told}",
    )


@pair
def a_stream_is_told_when_a_shared_key_is_no_longer_delayed(fleet, trigger):
    """state-15. A vessel with interests restarts while one platform is down. In the control none is."""
    author, down, *_, vessel = fleet.found(7, vessels=1, clocks=False)
    key = "fleet/swell"
    save(down, {"key": "p002/speed", "set": 1})
    reaches(fleet.nodes, "p002/speed", 1)
    configure(vessel, tables=OWN_FARM)
    assert until(lambda: "delayed" in shown(vessel, "p002/speed"), 60)
    time.sleep(3)
    if trigger:
        down.kill()
        time.sleep(20)
    vessel.restart()
    shown(vessel, key)
    threading.Timer(2, lambda: save(author, {"key": key, "set": 2, "quality": "good"})).start()
    *_, (_, name, last) = events(vessel, 140 if trigger else 10, prefix=key)
    return name == "lagged" or last == shown(
        vessel, key
    ), f"the stream last gave {last}, and a read has {shown(vessel, key)}"


@pair
def a_next_of_another_key_lists_nothing_under_this_one(fleet, trigger):
    """state-16. A client gives the `next` of one key's history to another's. In the control it does so with exports."""
    reader, author, *_ = fleet.found(4, clocks=False)
    with fleet.cut([reader]):
        for _ in range(6):
            save(author, *[{"key": "p002/pulses", "add": 1}] * 10_000)
    save(author, {"key": "p002/starts", "add": 5})
    reaches([reader], "p002/starts", 5, 90)
    time.sleep(5)
    path, field = ("/history", "key") if trigger else ("/export", "prefix")
    after = get(reader, path, **{field: "p002/pulses"})["next"]
    call = reader.call("GET", "/v1/observed" + path, {field: "p002/starts", "after": after})
    wrong = [it["update"] for it in call.answer.get("updates", []) if it["update"]["add"] != 5]
    return not wrong, f"the answer was {call.status}, with {len(wrong)} updates that were never written: {wrong[:1]}"


@pair
def a_deleted_key_takes_another_type_after_a_mark_in_the_same_batch(fleet, trigger):
    """state-17. A node that once lost its disk marks and sets a register that was its set. In the control that takes
    two batches."""
    other, author, *_ = fleet.found(4, clocks=False)
    key = "fleet/state"
    author.restart("empty")
    fleet.recover()
    save(author, {"key": key, "insert": "a"})
    reaches(fleet.nodes, key, ["a"])
    save(other, {"key": key, "delete": True}, {"key": key, "set": 1})
    reaches(fleet.nodes, key, 1)
    updates = [{"key": key, "mark": "bad"}, {"key": key, "set": 2}]
    if not trigger:
        save(author, updates.pop(0))
    call = author.call("POST", "/v1/observed", body={"updates": updates})
    return call.status == 200, f"the key is a register at every node, and the batch got {call.status} {call.answer}"


if __name__ == "__main__":
    sys.exit(0 if interests.main(*sys.argv[1:], cases=CASES) else 1)
