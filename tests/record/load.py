"""Loads a fleet with sites and a register, breaks it, and writes down every call. check.py judges that.

unshare -nmpf --kill-child --mount-proc sh -c \\
    'ip link set lo up; PYTHON load.py BIN_DIR FOLDER SEED SECONDS [NODES [FAULT...]]'

In the environment, GEO=1 adds satellite links and weather, THIN=64 narrows three of them to so many kbit/s,
CLOCKS=1 sets clocks wrong, and SMALL=400m gives each node a disk of that size, which faults then fill.
SPARED=p001,v002 names nodes that are only paused and cut off, as are their bridges, so that they run throughout.
"""

import collections
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from datetime import UTC, datetime
from pathlib import Path

import paho.mqtt.client as mqtt
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

BIN, DIR, SEED, SECONDS = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4])
COUNT, ONLY = int((sys.argv[5:] or [7])[0]), sys.argv[6:]
DIR.mkdir(parents=True)
os.chdir(DIR)
os.environ["PATH"] += ":/usr/sbin:/sbin"
OUT, LOCK, T0, DONE, TAGS = (
    open("record.jsonl", "w"),
    threading.Lock(),
    time.monotonic(),
    threading.Event(),
    itertools.count(),
)
SITES, HAND = ["p001", "p002", "p003"], ["p004"]
TURBINES = {f"T{p[-1]}{k}": (p, k != 3) for p in SITES + HAND for k in (1, 2, 3)}
CHURNED = {f"W{k}": ("", False) for k in range(1, 5)}
CREWS = [f"C{k}" for k in range(1, 21)]
TECHS, BOSSES, CONTROLLERS = [f"tech{k}" for k in "abcdef"], ["sam", "sue", "sid"], ["cat", "cy", "col"]
CREW_OF = {name: CREWS[k] for k, name in enumerate(TECHS)}
NODES, RUNNING, KEYS, ROOTS, STATE = {}, {}, {}, collections.deque(maxlen=300), {}
GEO, CLOCKS, THIN, SMALL = (os.environ.get(it) for it in ("GEO", "CLOCKS", "THIN", "SMALL"))
SPARED = os.environ.get("SPARED", "").split(",")
LINKS = None
now = lambda: round(time.monotonic() - T0, 3)


def note(what, **fields):
    with LOCK:
        OUT.write(json.dumps({"what": what, "at": now(), **fields}) + "\n")
        OUT.flush()


def call(node, method, path, body=None, headers=None, timeout=35, keep=True):
    sent, status, answer = now(), None, None
    connection = http.client.HTTPConnection(NODES[node]["api"], timeout=timeout)
    try:
        connection.request(
            method,
            path,
            body and json.dumps(body),
            {"Authorization": "Bearer " + NODES[node]["token"], **(headers or {})},
        )
        response = connection.getresponse()
        text = response.read()
        status, answer = response.status, {"unreadable": text[:200].decode(errors="replace")}
        answer = json.loads(text)
        answer.pop("svg", None)
        for field in "paths", "link", "month":
            answer.pop(field, None)
    except (OSError, http.client.HTTPException, ValueError) as why:
        answer = answer or {"error": type(why).__name__}
    finally:
        connection.close()
    if keep:
        note(
            "call",
            node=node,
            method=method,
            path=path,
            body=body,
            headers=headers,
            sent=sent,
            status=status,
            answer=answer,
        )
    return status, answer


def get(node, path, **how):
    status, answer = call(node, "GET", path, **how)
    return answer if status == 200 else {}


def command(*words, at=None):
    env = dict(
        os.environ,
        **({"TIDEWATCH_URL": "http://" + NODES[at]["api"], "TIDEWATCH_TOKEN": NODES[at]["token"]} if at else {}),
    )
    sent, done = now(), subprocess.run([BIN / "tidewatch", *map(str, words)], env=env, capture_output=True, text=True)
    note(
        "command",
        words=list(map(str, words)),
        node=at,
        sent=sent,
        code=done.returncode,
        said=(done.stdout + done.stderr)[-500:],
    )
    return done


def spawn(name, words, **env):
    with open(f"{name}.log", "a") as log:
        print(f"--- started at {now()}", file=log, flush=True)
        note("start", who=name)
        RUNNING[name] = subprocess.Popen(
            list(map(str, words)),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env=dict(os.environ, NO_COLOR="1", **env),
        )


def start(name):
    kind, _, site = name.partition("-")
    if kind == "broker":
        spawn(name, ["mosquitto", "-c", f"{name}.conf"])
    elif kind == "bridge":
        spawn(
            name,
            [
                BIN / "tidewatch",
                "mqtt",
                "--broker",
                f"127.5.0.{site[-1]}:1883",
                "--isolation",
                "isolated/",
                "--state",
                "state/",
                "--map",
                f"scada/={site}/m/",
                "--publish",
                "final",
                "--bookmark",
                f"{name}.json",
                "--notes",
                f"{name}.notes",
            ],
            TIDEWATCH_URL="http://" + NODES[site]["api"],
            TIDEWATCH_TOKEN=NODES[site]["bridge"],
        )
    else:
        spawn(name, [BIN / "tidewatch", "run", "--dir", f"fleet/{name}"], **faked(name))


def set_clock(name, ahead):
    (
        Path(f"{name}.draft").write_text(f"{ahead:+}"),
        Path(f"{name}.draft").replace(f"{name}.clock"),
        note("clock", node=name, ahead=ahead),
    )


def faked(name):
    if not CLOCKS:
        return {}
    Path(f"{name}.clock").exists() or set_clock(name, 0)
    return dict(
        LD_PRELOAD=str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        FAKETIME_TIMESTAMP_FILE=f"{DIR}/{name}.clock",
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
    )


OFFSETS = [-20 * 365 * 86400, -40 * 86400, -86400, -3600, -100, -30, 30, 100, 3600, 86400, 40 * 86400, 365 * 86400]
WRONG = set()


def clocks(chance, number):
    """Two clocks are wrong at a time, most often those of nodes under another fault."""
    node = chance.choice(
        [it for it in BUSY if it != "n099" and it not in WRONG] or [it for it in NODES if it not in WRONG]
    )
    (
        WRONG.add(node),
        set_clock(node, chance.choice(OFFSETS)),
        DONE.wait(chance.choice([5, 20, 45, 90])),
        set_clock(node, 0),
        WRONG.discard(node),
    )


def weather(chance, number):
    node = chance.randrange(COUNT)
    to = dict(
        kbit=[100, 600],
        burst_loss=chance.choice([0, 0.02, 0.05]),
        jitter_ms=chance.choice([0, 80]),
        reorder=chance.choice([0, 0.05]),
        buffer_ms=chance.choice([600, 2000]),
        handovers=chance.random() < 0.3,
    )
    for it in to, {}:
        (
            print(json.dumps({"nodes": [node], "to": it}), file=LINKS.stdin, flush=True),
            note("weather", node=node, to=it),
            DONE.wait(chance.uniform(15, 60) if it else 3),
        )


def end(name, how=signal.SIGKILL):
    process = RUNNING.pop(name)
    if process.poll() is not None:
        note("died", who=name, code=process.returncode)
    process.send_signal(how)
    process.wait()
    note("end", who=name, how=how.name)


def worker(work, *args):
    def run():
        chance = random.Random(f"{SEED}{work.__name__}{args}")
        while not DONE.is_set():
            try:
                work(chance, *args)
            except Exception:
                traceback.print_exc()
                time.sleep(1)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def some_node(chance):
    names = [it for it in NODES if NODES[it].get("token")]
    return chance.choices(names, [1 / (1 + (k + int(now() / 60)) % len(names)) for k in range(len(names))])[0]


def rest(chance, mean):
    DONE.wait(chance.expovariate(1 / mean) * (0.2 if now() % 50 < 8 else 1))


def propose(node, request, by, key=None):
    request = {"reason": f"r{next(TAGS)}", **request}
    key, sent = key or request["reason"], now()
    if by is None:
        status, answer = call(node, "POST", "/v1/decisions", request, {"Idempotency-Key": key})
        id = answer.get("id") if status == 202 else None
    else:
        status, answer = call(node, "POST", "/v1/drafts", request, {"Idempotency-Key": key})
        for person in by:
            if status in (200, 201) and not answer["decision"]:
                signature = KEYS[person].sign(b"tidewatch\7" + bytes.fromhex(answer["fleet"] + answer["id"])).hex()
                status, answer = call(
                    node, "POST", f"/v1/drafts/{answer['id']}/signatures", {"person": person, "signature": signature}
                )
        id = answer.get("decision") if status in (200, 201) else None
    note(
        "proposal",
        node=node,
        request=request,
        by=by,
        key=key,
        sent=sent,
        status=status,
        id=id,
        renewal=answer.get("renewal"),
        code=answer.get("code"),
        conflicts_with=answer.get("conflicts_with"),
    )
    if id or status is None:
        ROOTS.append((node, request, by, key, id))
    return id


def crews(chance, number):
    rest(chance, 0.8)
    node = some_node(chance)
    live = {
        it["turbine"]: it for it in get(node, "/v1/lockouts?stale=true", keep=chance.random() < 0.3).get("lockouts", [])
    }
    turbine = chance.choice(list(CHURNED if number % 2 else TURBINES))
    boss, tech, two, it = chance.choice(BOSSES), chance.choice(TECHS), chance.sample(CONTROLLERS, 2), live.get(turbine)
    choices = [({"kind": "lockout", "turbine": chance.choice([turbine, turbine.lower()])}, [boss])]
    if it:
        if turbine in TURBINES and it["dispatch"] and chance.random() < 0.85:
            return
        id, sent, aboard = it["id"], it["dispatch"], [lock["person"] for lock in it["locks"]]
        choices += [({"kind": "lock_on", "lockout": id, "person": tech}, [tech])] * 2
        choices += [({"kind": "lock_off", "lock": lock["id"]}, [lock["person"]]) for lock in it["locks"]] * 3
        choices += [({"kind": "handover", "grant": id, "to": boss}, [it["holder"], boss])]
        choices += [
            (
                {
                    "kind": "override",
                    "lockout": id,
                    **chance.choice([{"release": True, "remove": aboard}, {"to": boss, "remove": aboard[:1]}]),
                },
                two,
            )
        ]
        if sent:
            choices += [({"kind": "clear", "dispatch": sent["id"]}, [sent["dispatcher"]])] * 2
            choices += [
                ({"kind": "relieve", "dispatch": sent["id"], "crew": chance.choice(CREWS)}, [sent["dispatcher"]])
            ]
            choices += [({"kind": "handover", "grant": sent["id"], "to": boss}, [sent["dispatcher"], boss])]
        else:
            choices += [({"kind": "dispatch", "lockout": id, "crew": chance.choice(CREWS)}, [boss])] * (
                20 if turbine in TURBINES else 3
            )
            choices += [({"kind": "release", "lockout": id}, [it["holder"]])] * 3
    request, by = chance.choice(choices)
    if chance.random() < 0.05:
        by = by[:-1] + [chance.choice(list(KEYS))]
    if chance.random() < 0.1 and request["kind"] not in ("lockout", "lock_on"):
        request = {**request, "expires_in_s": chance.choice([5, 20])}
    if (id := propose(node, request, by)) and chance.random() < 0.1:
        propose(chance.choice([node, node, some_node(chance)]), {"kind": "withdraw", "decision": id}, by[:1])


def words(chance):
    rest(chance, 2.5)
    turbine = chance.choice(list(TURBINES))
    platform, draw = TURBINES[turbine][0], chance.random()
    if draw < 0.12:
        whose = chance.choice([{}, {"bridge": "script"}])
        return propose(platform, {"kind": "isolation", "isolated": False, "turbine": turbine, **whose}, None)
    if draw < 0.18:
        return propose(
            some_node(chance),
            {"kind": "isolation", "isolated": False, "turbine": turbine, "signed": True},
            [chance.choice(TECHS)],
        )
    node = some_node(chance) if draw < 0.23 else platform
    if not (seen := get(node, f"/v1/lockouts/{turbine}?stale=true")):
        return
    it, boss = seen["lockout"], chance.choice(BOSSES)
    if draw < 0.23:
        return propose(
            node,
            {"kind": "prove_dead", "lockout": it["id"], "person": boss, "lasts_s": 60, "after": it["retraction"]},
            [boss, chance.choice(CONTROLLERS)],
        )
    if seen["isolation_state"]["state"] in ("unknown", "not_isolated") and (
        platform in HAND or it.get("reported_by") or chance.random() < 0.3
    ):
        by = [boss] if it.get("reported_by") else None
        id = propose(node, {"kind": "isolation", "isolated": True, "lockout": it["id"], "after": it["retraction"]}, by)
        if id and chance.random() < 0.25:
            propose(node, {"kind": "withdraw", "decision": id}, by)


def repeats(chance):
    rest(chance, 1.5)
    if ROOTS:
        node, request, by, key, id = chance.choice(list(ROOTS)[-chance.choice([3, 30, 300]) :])
        if chance.random() < 0.5:
            propose(node, request, by, key)
        elif id:
            get(node, f"/v1/decisions?key={key}")
            get(some_node(chance), f"/v1/decisions/{id}")


def plain_reader(chance, node):
    rest(chance, 2 * max(1, COUNT / 10))
    turbine, draw = chance.choice(list(TURBINES)), chance.random()
    if draw < 0.75:
        get(node, "/v1/lockouts" + ("?proof_wait=20" if draw < 0.15 else ""))
    elif (permit := get(node, f"/v1/lockouts/{turbine}/permit")) and chance.random() < 0.1:
        Path(f"permit-{node}").write_text(permit["code"])
        command("permit", "verify", f"permit-{node}", "--genesis", "fleet/genesis.json")
        if proof := get(node, f"/v1/decisions/{permit['id']}/proof", keep=False):
            Path(f"proof-{node}").write_text(json.dumps(proof))
            command("proof", "verify", f"proof-{node}", "--genesis", "fleet/genesis.json")


def quick_reader(chance, node):
    DONE.wait(chance.uniform(0.2, 1.2) * max(1, COUNT / 10))
    if status := get(node, "/v1/status"):
        STATE[node] = status
        draw = chance.random()
        if draw < 0.2:
            get(node, f"/v1/order?after={max(0, status['position'] - chance.randrange(12))}")
        elif draw < 0.4:
            get(node, "/v1/lockouts?stale=true")
            get(node, "/v1/alarms")
        elif draw < 0.45:
            get(node, "/v1/members")


def value_reader(chance, node):
    if get(node, "/v1/observed?prefix="):
        DONE.wait(chance.uniform(0.5, 3) * max(1, COUNT / 10) ** 2)
    DONE.wait(0.1)


def writer(chance, node):
    """One batch at a time, each repeated with its key and ticket until it is answered."""
    ticket = None
    for n in itertools.count(1):
        while not ticket and not DONE.wait(0.3):
            ticket = get(node, "/v1/status").get("observed_ticket")
        if DONE.is_set():
            return
        updates = [{"key": f"{node}/a", "set": n}, {"key": f"{node}/count", "add": 1}, {"key": "fleet/count", "add": 1}]
        updates += [{"key": f"{node}/set", chance.choice(["insert", "remove"]): f"e{chance.randrange(12)}"}]
        updates += [{"key": "fleet/set", chance.choice(["insert", "remove"]): f"{node}e{chance.randrange(6)}"}]
        if chance.random() < 0.15:
            key = f"{node}/r{chance.randrange(8)}"
            updates += [
                chance.choice(
                    [
                        {"key": key, "set": n},
                        {"key": key, "set": n},
                        {"key": key, "set": n, "unit": f"u{n}"},
                        {"key": key, "delete": True},
                    ]
                )
            ]
        updates += [{"key": f"{node}/z", "set": n}]
        headers, sent, tries = {"Idempotency-Key": f"b{n}", "Idempotency-Ticket": ticket}, now(), []
        while True:
            status, answer = call(node, "POST", "/v1/observed", {"updates": updates}, headers)
            tries.append(status or answer["error"])
            if status in (200, 409) or DONE.wait(0.3):
                break
        ticket = answer.get("ticket")
        note(
            "batch",
            node=node,
            n=n,
            updates=updates,
            sent=sent,
            status=status,
            code=answer.get("code"),
            repeat=answer.get("repeat"),
            tries=sorted(set(map(str, tries))),
        )
        if status == 200 and chance.random() < 0.03:
            status, answer = call(node, "POST", "/v1/observed", {"updates": updates}, headers)
            note("again", node=node, n=n, status=status, repeat=answer.get("repeat"))
        rest(chance, 0.15 * (1 + int(node[1:]) % 4 * 2))


def follower(chance, node, last=collections.Counter()):
    connection = http.client.HTTPConnection(NODES[node]["api"], timeout=10)
    try:
        connection.request(
            "GET",
            "/v1/order/stream?after=0",
            None,
            {
                "Authorization": "Bearer " + NODES[node]["token"],
                **({"Last-Event-ID": last[node]} if last[node] else {}),
            },
        )
        response, event = connection.getresponse(), {}
        while response.status == 200 and (line := response.readline()).endswith(b"\n"):
            name, _, text = line.decode().strip().partition(":")
            event[name] = text.strip()
            if not line.strip():
                if "data" in event and "position" in (entry := json.loads(event["data"])):
                    note("streamed", node=node, position=entry["position"], id=entry["id"], status=entry["status"])
                last[node], event = event.get("id", last[node]), {}
    except (OSError, http.client.HTTPException):
        pass
    connection.close()
    time.sleep(1)


MIRRORS = {}


def values_at(node):
    page = get(node, "/v1/observed?prefix=", keep=False)
    return {it["key"]: it["value"] for it in page["values"]} if page else None


def subscriber(node):
    """Keeps a copy of the node's values by its stream, and reads them afresh only when it is told to."""
    last = None
    while not time.sleep(1):
        connection = http.client.HTTPConnection(NODES[node]["api"], timeout=40)
        headers = {"Authorization": "Bearer " + NODES[node]["token"], **({"Last-Event-ID": last} if last else {})}
        try:
            connection.request("GET", "/v1/observed/stream", None, headers)
            response, event = connection.getresponse(), {}
            while response.status == 200 and (line := response.readline()).endswith(b"\n"):
                name, _, text = line.decode().strip().partition(":")
                event[name] = text.strip()
                if line.strip():
                    continue
                if event.get("event") in ("begun", "lagged"):
                    if (values := values_at(node)) is None:
                        break
                    MIRRORS[node] = values
                elif event.get("event") == "deleted":
                    MIRRORS[node].pop(json.loads(event["data"])["key"], None)
                elif "data" in event:
                    value = json.loads(event["data"])
                    MIRRORS[node][value["key"]] = value["value"]
                last, event = event.get("id", last), {}
        except (OSError, http.client.HTTPException):
            pass
        connection.close()


def historian(chance, number):
    """Reads a value, and then the last minute of its history, most often at a node that is under a fault."""
    rest(chance, 1)
    node = chance.choice([some_node(chance), *(it for it in BUSY.copy() if it != "n099")])
    key, since = f"{some_node(chance)}/a", now() - 60
    span = time.strftime("from=%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 61))
    if values := get(node, f"/v1/observed?key={key}", keep=False).get("values"):
        page = get(node, f"/v1/observed/history?key={key}&{span}", keep=False)
        if page and page["next"] is None:
            updates = [it["update"].get("set") for it in page["updates"]]
            excuses = {it: page.get(it) for it in ("gaps", "absent", "incomplete")}
            note("recent", node=node, key=key, since=since, shown=values[0]["value"], updates=updates, **excuses)


def plant(chance, site):
    """Its turbines are isolated, live or silent for a while each. It counts up on scada/n."""
    client, seen, waiting = mqtt.Client(f"plant-{site}", clean_session=False), {}, {}

    def heard(_, __, message):
        said = json.loads(message.payload or "{}")
        if message.topic == "final":
            note("published", site=site, **{it: said.get(it) for it in ("position", "previous", "id", "status")})
        else:
            seen[message.topic[6:]] = said
            note("state", site=site, said=said, retained=bool(message.retain), wall=time.time())

    client.on_connect = lambda *_: client.subscribe([("state/#", 0), ("final", 1)])
    client.on_message, client.on_publish = heard, lambda _, __, mid: note("acked", site=site, mid=mid)
    client.reconnect_delay_set(1, 1)
    client.connect_async(f"127.5.0.{site[-1]}", 1883, 5)
    client.loop_start()
    moods = {it: ["true", chance.uniform(20, 200), None] for it in TURBINES if TURBINES[it][0] == site}
    for n in itertools.count(1):
        if DONE.wait(1):
            return
        waiting = {mid: it for mid, it in waiting.items() if not it._published}
        if not client.is_connected() or not client.socket() or waiting:
            continue
        sent = client.publish("scada/n", str(n), 1)
        waiting[sent.mid] = sent
        note("reading", site=site, n=n, mid=sent.mid)
        for turbine, mood in moods.items():
            if now() > mood[1]:
                kind = chance.choice(["false", "false", "silent"]) if mood[0] == "true" else "true"
                mood[:] = (
                    kind,
                    now()
                    + {"true": chance.uniform(60, 250), "false": chance.choice([3, 3, 20, 80]), "silent": 85}[kind],
                    None,
                )
            state = seen.get(turbine, {})
            if state.get("lockout") and mood[0] == "true":
                mood[2] = {"lockout": state["lockout"], "after": state["retraction"], "isolated": True}
            if n % 3 == 0 and (word := {"true": mood[2], "false": {"isolated": False}, "silent": None}[mood[0]]):
                dated = {"timestamp": datetime.now(UTC).isoformat()} if word["isolated"] else {}
                sent = client.publish(f"isolated/{turbine}", json.dumps(word | dated), 1)
                note("plant", site=site, turbine=turbine, word=word, mid=sent.mid)


# Faults

BUSY, CUTS, MOTION = set(), itertools.count(), threading.Lock()


def cut(senders, receivers, both=True):
    name, ips = (
        f"cut{next(CUTS)}",
        lambda nodes: "{" + ",".join(NODES[it]["peer"].split(":")[bool(GEO)] for it in nodes) + "}",
    )
    rules = "".join(
        (f"udp sport {ips(a)} udp dport {ips(b)} drop\n" if GEO else f"ip saddr {ips(a)} ip daddr {ips(b)} drop\n")
        for a, b in [(senders, receivers), (receivers, senders)][: 1 + both]
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip {name} {{\nchain c {{ type filter hook input priority 0\n{rules}}}\n}}\n",
        text=True,
        check=True,
    )
    note("cut", name=name, senders=senders, receivers=receivers, both=both)
    return lambda: (note("heal", name=name), subprocess.run(["nft", "delete", "table", "ip", name], check=True))


others = lambda *nodes: [it for it in NODES if it not in nodes]
span = lambda chance: DONE.wait(chance.choice([0.2, 2, 6, 12, 25, 40, 75]))


def await_voting(*nodes):
    for node in nodes:
        began = now()
        while (
            not ((it := get(node, "/v1/status", timeout=5)).get("state") == "live" and it["voting"])
            and now() < began + 200
        ):
            time.sleep(0.5)
        note("back", node=node, began=began, ok=now() < began + 200)


def move(chance, node, *act):
    for _ in range(20):
        via, file = (
            chance.choice([it for it in others(node) if it not in BUSY and it in RUNNING]),
            f"motion{next(TAGS)}.json",
        )
        if not command("motion", "draft", file, *act, "--via", via, at=via).returncode:
            for steward in 1, 2:
                command(
                    "motion",
                    "approve",
                    file,
                    "--key",
                    f"fleet/stewards/steward{steward}.key",
                    "--genesis",
                    "fleet/genesis.json",
                )
            for _ in range(60):
                if (code := command("motion", "propose", file, "--wait", 60, at=via).returncode) in (0, 3):
                    return code
                time.sleep(2)
        time.sleep(2)


def new_key(chance, node, act):
    command("new", "key", "--dir", f"fleet/{node}")
    note("rekey", node=node)
    move(chance, node, act, node, f"fleet/{node}/next.key.pub")


def await_key(node):
    began = now()
    while Path(f"fleet/{node}/next.key").exists() and now() < began + 200:
        time.sleep(0.5)
    note("switched", node=node, began=began, ok=now() < began + 200)
    time.sleep(2)


def kill(chance, node):
    end(node, chance.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])), span(chance), start(node)


def crash_loop(chance, node):
    for _ in range(5):
        end(node), start(node), time.sleep(chance.uniform(0, 3))


def pause(chance, name):
    (
        RUNNING[name].send_signal(signal.SIGSTOP),
        note("pause", who=name),
        span(chance),
        note("resume", who=name),
        RUNNING[name].send_signal(signal.SIGCONT),
    )


def cut_off(chance, node):
    heal = chance.choice(
        [lambda: cut([node], others(node))] * 3
        + [lambda: cut([node], others(node), False), lambda: cut(others(node), [node], False)]
    )()
    span(chance)
    if chance.random() < 0.3 and node not in SPARED:
        kill(chance, node), time.sleep(5)
    heal()


def spoil(chance, node, how):
    end(node)
    olds = sorted(Path("backups").glob(f"{node}-*"))
    old = chance.choice(olds) if olds and how == "old" else None
    note("spoil", node=node, how="old" if old else "lost", since=int(old.name.split("-")[1]) if old else 0)
    shutil.rmtree(f"fleet/{node}/data")
    if old:
        shutil.copytree(old / "data", f"fleet/{node}/data")
    start(node)


def disk(chance, node, how):
    heal = cut([node], others(node)) if chance.random() < 0.4 else None
    if heal and chance.random() < 0.5:
        time.sleep(10)
    spoil(chance, node, how)
    if chance.random() < 0.3:
        time.sleep(chance.uniform(0, 3)), end(node), start(node)
    if heal:
        time.sleep(chance.uniform(2, 20)), heal()


def lost_disk(chance, node):
    disk(chance, node, "lost")


def old_disk(chance, node):
    disk(chance, node, "old")


def rotate(chance, node):
    with MOTION:
        draw = chance.random()
        heal = cut([node], others(node)) if draw < 0.4 else None
        time.sleep(8 if heal else 0)
        new_key(chance, node, "rotate")
        if 0.3 < draw < 0.5:
            spoil(chance, node, chance.choice(["old", "lost"]))
        heal and heal()
        await_key(node)


def readmit(chance, node):
    with MOTION:
        note("removing", node=node)
        (
            move(chance, node, "remove", node),
            time.sleep(chance.uniform(1, 15)),
            new_key(chance, node, "readmit"),
            await_key(node),
        )
        note("readmitted", node=node)


def reweigh(chance, node):
    with MOTION:
        move(chance, node, "weight", node, 0), time.sleep(chance.uniform(1, 15)), move(chance, node, "weight", node, 1)


def admit(chance, node):
    with MOTION:
        if not NODES["n099"].get("token"):
            command(
                "new",
                "node",
                "n099",
                "--dir",
                "fleet/n099",
                "--peer",
                NODES["n099"]["peer"],
                "--api",
                NODES["n099"]["api"],
            )
            move(chance, "n099", "admit", "fleet/n099/card.json")
            while command(
                "join",
                "--dir",
                "fleet/n099",
                "--genesis",
                "fleet/genesis.json",
                "--via",
                NODES[chance.choice(SITES)]["peer"],
            ).returncode:
                time.sleep(1)
            NODES["n099"]["token"] = command(
                "token", "issue", "trial", "--role", "operator", "--dir", "fleet/n099"
            ).stdout.split()[0]
            start("n099"), clients("n099"), await_voting("n099"), BUSY.discard("n099")


def power_cut(chance, node):
    if node not in SITES:
        return kill(chance, node)
    with SITE_LOCKS[node]:
        parts = [node, f"bridge-{node}", f"broker-{node}"]
        [end(it) for it in parts]
        for part in chance.sample(parts, 3):
            DONE.wait(chance.choice([0, 3, 20])), start(part)


def backup(chance, node):
    key = Path(f"fleet/{node}/node.key").read_text()
    if olds := [it for it in Path("backups").glob(f"{node}-*") if (it / "node.key").read_text() == key]:
        old = chance.choice(olds)
        end(node), note("spoil", node=node, how="backup", since=int(old.name.split("-")[1]))
        shutil.rmtree(f"fleet/{node}"), shutil.copytree(old, f"fleet/{node}"), start(node)


def new_machine(chance, node):
    with MOTION:
        end(node), note("spoil", node=node, how="machine", since=0), note("rekey", node=node)
        tokens, folder = Path(f"fleet/{node}/tokens.json").rename(f"tokens-{node}"), f"fleet/{node}"
        shutil.rmtree(folder)
        command(
            "new",
            "node",
            node,
            "--dir",
            folder,
            "--peer",
            NODES[node]["peer"],
            "--api",
            NODES[node]["api"],
            *["--vessel"] * node.startswith("v"),
        )
        move(chance, node, "rotate", node, f"{folder}/card.json")
        while command(
            "join",
            "--dir",
            folder,
            "--genesis",
            "fleet/genesis.json",
            "--via",
            NODES[chance.choice([it for it in SITES + HAND if it != node])]["peer"],
        ).returncode:
            time.sleep(1)
        tokens.rename(f"{folder}/tokens.json"), start(node)


def damage(chance, node):
    end(node), note("spoil", node=node, how="damage", since=0)
    for path in Path(f"fleet/{node}/data").rglob("*"):
        if path.is_file() and (size := path.stat().st_size) > 100 and chance.random() < 0.6:
            with open(path, "r+b") as file:
                file.seek(chance.randrange(size)), file.write(chance.randbytes(8))
    start(node)


def bad_disk(chance, node):
    how = chance.choice(
        [
            "fsync,fdatasync:delay_enter=2s",
            "pread64:delay_enter=300ms",
            "fsync,fdatasync:error=EIO",
            "pwrite64,fsync,fdatasync:error=ENOSPC",
        ]
    )
    note("bad_disk", node=node, how=how)
    tracer = subprocess.Popen(
        [
            "strace",
            "-qqf",
            "-o",
            "/dev/null",
            "-e",
            "trace=" + how.split(":")[0],
            "-e",
            "inject=" + how,
            "-p",
            str(RUNNING[node].pid),
        ]
    )
    span(chance), tracer.terminate(), tracer.wait(), note("sound_disk", node=node)


def full_disk(chance, node):
    """Fills it to the last byte. The node may crash meanwhile, and start with no room."""
    if not os.path.ismount(f"fleet/{node}"):
        return
    note("bad_disk", node=node, how="full")
    filler = Path(f"fleet/{node}/filler")
    subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1M"], capture_output=True)
    span(chance)
    if chance.random() < 0.5:
        end(node), start(node), span(chance)
    filler.unlink(), note("sound_disk", node=node)


def ailing(chance, node):
    """A disk fails in a cut, which may end first. A crash may follow."""
    heal = threading.Timer(chance.choice([5, 15, 30, 60]), cut([node], others(node)))
    heal.start(), time.sleep(chance.uniform(0, 8))
    chance.choice([bad_disk, *[full_disk] * bool(SMALL)])(chance, node)
    if chance.random() < 0.5:
        time.sleep(chance.uniform(0, 6)), end(node), start(node)
    heal.join()


def all_ail(chance, nodes):
    """Most disks fail at once, as when one log fills them all."""
    fault = chance.choice([bad_disk, *[full_disk] * 2 * bool(SMALL)])
    threads = [
        threading.Thread(target=fault, args=(random.Random(chance.random()), it))
        for it in chance.sample(nodes, chance.randint(len(nodes) // 2, len(nodes)))
    ]
    [it.start() for it in threads], [it.join() for it in threads]


def forker(chance, node):
    with MOTION:
        end(node), note("liar", node=node), note("spoil", node=node, how="liar", since=0)
        token, NODES[node]["token"], began = NODES[node]["token"], "none", now()
        liar = subprocess.Popen(
            [BIN / "tidewatch-lab", "liar", "--dir", f"fleet/{node}", "--as", "fork"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        is_out = lambda: any(
            it["name"] == node and it["status"] != "active"
            for it in get(chance.choice(others(node, "n099")), "/v1/members", timeout=3).get("members", [])
        )
        while not (out := is_out()) and now() < began + 120:
            time.sleep(1)
        liar.kill(), liar.wait(), note("expelled", node=node, ok=out, began=began)
        for it in get(chance.choice(others(node, "n099")), "/v1/equivocations", keep=False).get("equivocations", []):
            (
                Path("fork.json").write_text(json.dumps(it["proof"])),
                command("proof", "verify", "fork.json", "--genesis", "fleet/genesis.json"),
            )
        NODES[node]["token"] = token
        start(node)
        if out:
            new_key(chance, node, "readmit"), await_key(node), note("readmitted", node=node)


def cold_start(chance, nodes):
    [end(it) for it in nodes]
    for node in chance.sample(nodes, len(nodes)):
        time.sleep(chance.uniform(0, 3)), start(node)


def split(chance, nodes):
    half = chance.sample(nodes, len(nodes) // 2)
    heal = cut(half, others(*half))
    span(chance), heal()


def island(chance, nodes):
    pair = chance.sample(nodes, 2)
    heal = cut(pair, others(*pair))
    time.sleep(15)
    spoil(chance, pair[0], chance.choice(["old", "lost"]))
    again = cut(pair[1:], others(pair[1]))
    heal(), span(chance), again()


SITE_LOCKS = {it: threading.Lock() for it in SITES}
LOCAL = [
    kill,
    crash_loop,
    pause,
    cut_off,
    cut_off,
    lost_disk,
    old_disk,
    old_disk,
    rotate,
    readmit,
    reweigh,
    admit,
    power_cut,
    backup,
    new_machine,
    damage,
    bad_disk,
    bad_disk,
    ailing,
    ailing,
    forker,
]
if SMALL:  # A folder that is a mount point can't be removed.
    LOCAL = [it for it in LOCAL if it not in (backup, new_machine)] + [full_disk]
WHOLE = [cold_start, split, island, island, all_ail]
LOCAL, WHOLE = ([it for it in kinds if not ONLY or it.__name__ in ONLY] for kinds in (LOCAL, WHOLE))
SLOTS, PICK = threading.Semaphore((COUNT - 1) // 3), threading.Lock()


def faults(chance, number):
    if DONE.wait(chance.uniform(1, 8)):
        return
    whole = number == 0 and WHOLE and chance.random() < 0.25
    slots = (COUNT - 1) // 3 if whole else 1
    [SLOTS.acquire() for _ in range(slots)]
    with PICK:
        free = [it for it in NODES if it not in BUSY]
        victims = free if whole else [chance.choice(free)]
        BUSY.update(victims)
    try:
        if not DONE.is_set():
            fault = chance.choice(WHOLE if whole else [pause, cut_off] if victims[0] in SPARED else LOCAL)
            note("fault", kind=fault.__name__, victims=victims)
            fault(chance, [it for it in victims if fault is split or it not in SPARED] if whole else victims[0])
            await_voting(*victims)
            if not whole:
                command("backup", "--dir", f"fleet/{victims[0]}", f"backups/{victims[0]}-{int(now()):05}")
    finally:
        BUSY.difference_update(victims)
        [SLOTS.release() for _ in range(slots)]


def site_faults(chance, site):
    if DONE.wait(chance.uniform(20, 100)):
        return
    with SITE_LOCKS[site]:
        fault, name = chance.choice([kill, pause]), chance.choice(["bridge", "broker"]) + "-" + site
        if site in SPARED and name.startswith("bridge"):
            fault = pause
        note("fault", kind=f"{fault.__name__}_{name[:6]}", victims=[name])
        fault(chance, name)


def gauge(chance):
    """Notes what each node and bridge takes of memory, files and disk."""
    for name, process in RUNNING.copy().items():
        try:
            lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
            sizes = {it.split(":")[0]: int(it.split()[1]) for it in lines if it.startswith(("RssAnon", "Threads"))}
            disk = sum(it.stat().st_blocks // 2 for it in Path(f"fleet/{name}").rglob("*"))
            note("size", who=name, files=len(os.listdir(f"/proc/{process.pid}/fd")), disk_kb=disk, **sizes)
        except OSError:  # A fault has just ended it, or taken its folder.
            pass
    DONE.wait(30)


THREADS = []


def clients(node):
    THREADS.extend(worker(work, node) for work in (plain_reader, quick_reader, value_reader, writer))


def pages(node, path, field):
    found, more, after = [], {}, ""
    for _ in range(400):
        if not (page := get(node, path + after, keep=False, timeout=90)):
            time.sleep(0.3)
            continue
        found += page[field]
        for name in "gaps", "absent", "unordered", "incomplete":
            more.setdefault(name, []).extend(page.get(name) or [])
        if page["next"] is None:
            return {field: found, **more}
        after = f"&after={page['next']}"


def main():
    Path("register").mkdir(), Path("backups").mkdir()
    Path("register/turbines.csv").write_text(
        "name,latitude,longitude,platform,needs_isolation\n"
        + "".join(f"{it},54.3,6.2,{p},{str(needs).lower()}\n" for it, (p, needs) in (TURBINES | CHURNED).items())
    )
    Path("register/crews.csv").write_text(
        "name,vessel\n" + "".join(f"{it},v00{1 + k % 2}\n" for k, it in enumerate(CREWS))
    )
    roles = {
        **dict.fromkeys(TECHS, "technician"),
        **dict.fromkeys(BOSSES, "supervisor"),
        **dict.fromkeys(CONTROLLERS, "controller"),
    }
    Path("register/people.csv").write_text(
        "name,full_name,role,crew,key\n"
        + "".join(f"{it},{it},{role},{CREW_OF.get(it, '')},\n" for it, role in roles.items())
    )
    global LINKS
    if GEO:
        subprocess.run("ip address add 10.9.0.1/32 dev lo", shell=True, check=True)
        at = [{"peer": f"10.9.0.1:{7400 + n}", "api": f"127.0.0.1:{9400 + n}"} for n in range(COUNT + 1)]
        Path("at.json").write_text(json.dumps(at[:-1]))
        thin = [1, COUNT - 1, COUNT - 2] if THIN else []
        Path("links.json").write_text(
            json.dumps(
                [
                    dict(
                        peer=it["peer"],
                        vessel=COUNT - 2 <= n < COUNT,
                        up_kbit=int(THIN) if n in thin else 2000,
                        down_kbit=int(THIN) if n in thin else 2000,
                    )
                    for n, it in enumerate(at)
                ]
            )
        )
        LINKS = subprocess.Popen(
            [BIN / "tidewatch-lab", "links", "links.json", "--machine", "10.9.0.1"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert LINKS.stdout.readline()
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input="table ip knocks {\nchain knocks {\ntype filter hook prerouting priority -200\n"
            "udp sport > 9400 udp dport 7400-9400 meta mark set 0\n}\n}\n",
        )
    command(
        "fleet",
        "init",
        "fleet",
        *["--addresses", "at.json"] * bool(GEO),
        "--nodes",
        COUNT,
        "--vessels",
        2,
        "--register",
        "register",
        "--domain",
        "localhost",
    ).check_returncode()
    note(
        "fleet",
        turbines=TURBINES | CHURNED,
        roles=roles,
        crew_of=CREW_OF,
        sites=SITES,
        wall=time.time() - now(),
        seed=SEED,
    )
    NODES.update({it["name"]: it for it in json.loads(Path("fleet/fleet.json").read_text())["nodes"]})
    KEYS.update(
        {
            it.stem: Ed25519PrivateKey.from_private_bytes(bytes.fromhex(it.read_text()))
            for it in Path("fleet/people").glob("*.key")
        }
    )
    founders = list(NODES)
    for it in founders * bool(SMALL):
        subprocess.run(
            f"mv {it} was && mkdir {it} && mount -t tmpfs -o size={SMALL} tmpfs {it} && cp -a was/. {it} && rm -r was",
            shell=True,
            check=True,
            cwd="fleet",
        )
    [start(it) for it in founders], await_voting(*founders)
    NODES["n099"] = at[-1] if GEO else {"peer": "127.3.0.99:7400", "api": "127.4.0.99:7401"}
    BUSY.add("n099")
    for site in SITES:
        NODES[site]["bridge"] = command(
            "token", "issue", "bridge", "--role", "telemetry", "--dir", f"fleet/{site}"
        ).stdout.split()[0]
        Path(f"broker-{site}").mkdir()
        Path(f"broker-{site}.conf").write_text(
            "user root\nallow_anonymous true\npersistence true\npersistence_location "
            f"{DIR}/broker-{site}/\nautosave_interval 30\nmax_queued_messages 0\nlistener 1883 127.5.0.{site[-1]}\n"
        )
        start(f"broker-{site}"), time.sleep(0.3), start(f"bridge-{site}")
    time.sleep(2)
    [clients(it) for it in founders]
    THREADS.extend(
        [*(worker(crews, k) for k in range(4)), worker(words), worker(repeats), *(worker(plant, it) for it in SITES)]
    )
    worker(gauge)
    [worker(follower, it) for it in ("p001", "v001")]
    THREADS.extend(worker(historian, k) for k in range(2))
    [threading.Thread(target=subscriber, args=(it,), daemon=True).start() for it in ("p002", "p004", "v002")]
    time.sleep(20)
    [command("backup", "--dir", f"fleet/{it}", f"backups/{it}-{int(now()):05}") for it in founders]
    THREADS.extend([*(worker(faults, k) for k in range((COUNT - 1) // 3)), *(worker(site_faults, it) for it in SITES)])
    THREADS.extend(
        [worker(clocks, k) for k in range(2 * bool(CLOCKS))] + [worker(weather, k) for k in range(bool(GEO))]
    )
    time.sleep(SECONDS)
    DONE.set()
    [it.join(300) for it in THREADS]
    members = [it for it in NODES if NODES[it].get("token")]
    note("calm")
    await_voting(*members)
    began = now()
    while now() < began + 150:
        time.sleep(3)
        last = [get(it, "/v1/status") for it in members]
        if (
            now() > began + 15
            and len({(it.get("order_hash"), it.get("observed_digest")) for it in last}) == 1
            and not any(it.get("pending") for it in last)
        ):
            break
    for node in members:
        order = pages(node, "/v1/order?", "entries")
        note(
            "last",
            node=node,
            status=get(node, "/v1/status"),
            order=order and order["entries"],
            values=pages(node, "/v1/observed?prefix=", "values"),
            pending=get(node, "/v1/pending").get("pending"),
        )
    for node, streamed in MIRRORS.copy().items():
        note("mirror", node=node, streamed=streamed, read=values_at(node))
    for node in random.Random(SEED).sample(members, 3):
        for key in [f"{it}/a" for it in members] + [f"{it}/m/n" for it in SITES]:
            found = pages(node, f"/v1/observed/history?key={key}&from=1990-01-01T00:00:00Z", "updates") or {
                "updates": None
            }
            note(
                "history",
                node=node,
                key=key,
                **{
                    **found,
                    "updates": found["updates"] and [[it["update"].get("set"), it["time"]] for it in found["updates"]],
                },
            )
        get(node, "/v1/equivocations")
        for field, name in ("turbine", "T11"), ("turbine", "W1"):
            note(
                "filtered",
                node=node,
                field=field,
                name=name,
                positions=[it["position"] for it in pages(node, f"/v1/order?{field}={name}", "entries")["entries"]],
            )
    [end(it) for it in list(RUNNING)]
    note("over")


main()
