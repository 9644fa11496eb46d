"""Stories of the bridges, the commands and the examples. They are played on the site of edges.py.

    unshare -nm sh -c 'ip link set lo up; python3 connectors_cases.py BIN_DIR [CASE...]'

A case named *_control tells the same story without its trigger.
"""

import json
import queue
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import edges
from bridges import PLANT, ask_for_a_birth, cut, follow_wind, heal, metric, metric_shown, reading, send_metrics, tell
from edges import ADA, SAM, WORDS, Unplayable, start_opcua, trust_the_refused, until, within

CASES = {}
MAP = ("--map", "scada/=p001/")
CAT = ("--key", "fleet/people/cat.key")
FALSE = b'{"isolated":false}'


def cases(find, story, **variants):
    """Each variant is a case: its name, and what the story is given."""
    for name, given in variants.items():

        def case(site, given=given):
            return story(site, **given)

        case.__name__, case.__doc__ = name, f"connectors-{find}. {story.__doc__}"
        CASES[name] = case


def true_for(lockout, after=None):
    return json.dumps({"lockout": lockout, "after": after, "isolated": True})


def lines(site, topic, payloads):
    site.mosquitto("mosquitto_pub", topic, "-q", "1", "-l", payload="".join(f"{it}\n" for it in payloads).encode())


def shown(site, key, node="p001"):
    it = reading(site, key, node)
    return {name: it[name] for name in ("value", "quality", "stale") if name in it}


def passes_for_good(it):
    return bool(it) and it.get("quality", "good") == "good" and not it.get("stale")


def prove_dead(site, turbine="T042"):
    after = site.get(f"/v1/lockouts/{turbine}", "p002")["lockout"]["retraction"]
    site.must("prove-dead", turbine, "--for", 240, *(["--after", after] if after else []), *SAM, *CAT, node="p002")


def retractions(site, turbine="T042", node="p002"):
    entries = site.get(f"/v1/order?turbine={turbine}", node)["entries"]
    return [it["position"] for it in entries if it.get("isolated") is False and it["status"] == "final"]


class Relay:
    """A TCP link that takes `delay_s` each way. It loses nothing, but breaks once when it is given `breaks_at`."""

    def __init__(self, at, to, delay_s, breaks_at=None):
        self.to, self.delay_s, self.breaks_at, self.listener = to, delay_s, breaks_at, socket.create_server(at)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(self.to)
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.Queue()
                threading.Thread(target=self.take, args=(source, line), daemon=True).start()
                threading.Thread(target=self.give, args=(sink, line), daemon=True).start()

    def take(self, source, line):
        data = True
        while data:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            if self.breaks_at and self.breaks_at in data:
                data, self.breaks_at = b"", None
            line.put((time.monotonic() + self.delay_s, data))

    def give(self, sink, line):
        try:
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.monotonic()))
                if not data:
                    return sink.shutdown(socket.SHUT_WR)
                sink.sendall(data)
        except OSError:
            pass


# A plain asyncua server. Each line that it is told is an expression, which it awaits.
SERVER = """
import asyncio, sys
from datetime import datetime, timezone
sys.path.insert(0, sys.argv[1])
from asyncua import Server, ua
from certificate import key_and_certificate

async def main(host):
    server = Server()
    await server.init()
    server.set_endpoint(f"opc.tcp://{host}:4841/")
    await server.set_application_uri("urn:example:turbine")
    key, certificate = await key_and_certificate(".", "turbine", host)
    await server.load_certificate(certificate)
    await server.load_private_key(key)
    server.set_security_policy([ua.SecurityPolicyType.Basic256Sha256_SignAndEncrypt])
    space = await server.register_namespace("urn:example:wind")
    named = lambda name: (ua.NodeId(name, space), ua.QualifiedName(name, space))
    objects, T = server.nodes.objects, ua.VariantType
    plant = await objects.add_object_with_id(*named("Plant"))
    for parent, name, value, kind in [(objects, "Isolated", True, T.Boolean), (objects, "Elsewhere", 777, T.Int32),
            (objects, "Name", "T042", T.String), (plant, "Gas", 0, T.Int32),
                                      (plant, "Small", 0, T.Int16), (plant, "Fault", "none", T.String)]:
        await parent.add_variable_with_id(*named(name), ua.Variant(value, kind))

    async def put(name, value, kind, status="Good"):
        data = ua.DataValue(ua.Variant(value, T[kind]), ua.StatusCode(getattr(ua.StatusCodes, status)),
            SourceTimestamp=datetime.now(timezone.utc))
        await server.write_attribute_value(ua.NodeId(name, space), data)

    async def state(name):
        await server.get_node(ua.NodeId(ua.ObjectIds.Server_ServerStatus_State)).write_value(
            ua.ServerState[name], T.Int32)

    async def refer(name, target, server_index):
        server.iserver.aspace[plant.nodeid].references.append(ua.ReferenceDescription(
            ReferenceTypeId=ua.NodeId(ua.ObjectIds.Organizes), IsForward=True,
            NodeId=ua.ExpandedNodeId(target, space, ServerIndex=server_index),
            BrowseName=ua.QualifiedName(name, space), DisplayName=ua.LocalizedText(name),
            NodeClass=ua.NodeClass.Variable))

    async with server:
        print("listening", flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            await eval(line, globals() | locals())
            print("did", line.strip(), flush=True)

asyncio.run(main(sys.argv[2]))
"""


def start_server(site):
    site.spawn("turbine", [sys.executable, "-c", SERVER, PLANT, f"{site.block}.202"])
    until("the turbine", lambda: "listening" in site.log("turbine"))


def have(site, deed):
    before = site.log("turbine").count(f"did {deed}")
    tell(site, "turbine", deed)
    until(deed, lambda: site.log("turbine").count(f"did {deed}") > before)


def follow_server(site, what):
    start_opcua(site, f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{site.block}.202:4841/'\n{what}")
    trust_the_refused(site)


ITS_WORD, ITS_READINGS = edges.OPCUA_WORD, "nodes = ['nsu=urn:example:wind;s=Plant']"
GAS = "p001/T042/Plant/Gas"


def proving_story(site, said_before, is_cut=True):
    """A dark platform's turbine is proved dead. Its plant then comes alive, says NOT isolated for a while, and falls
    silent."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.crew_sent("T042", "C3")
    if said_before:
        site.publish("isolated/T042", FALSE, "-q", "1")
        until("the first retraction", lambda: retractions(site))
    time.sleep(3)
    cut(site) if is_cut else site.end("p001")
    # The plant is switched off for longer than a word lives.
    time.sleep(35)
    prove_dead(site)
    until("the proving", lambda: site.is_safe("T042", "p002"))
    before = retractions(site)
    for _ in range(4):
        site.publish("isolated/T042", FALSE, "-q", "1")
        time.sleep(3)
    time.sleep(32)
    heal() if is_cut else site.start("p001")
    site.await_live("p001")
    holds = within(40, lambda: not site.is_safe("T042", "p002"))
    return holds, (
        "the plant said NOT isolated 4 times after the proving. Once the platform is back, p002 has "
        f"{site.isolation('T042')} "
        f"and p001 {site.isolation('T042', 'p001')}. Retractions before {before}, and now {retractions(site)}"
    )


cases(
    1,
    proving_story,
    false_after_a_proving_in_a_cut={"said_before": True},
    false_after_a_proving_while_the_node_is_off={"said_before": True, "is_cut": False},
    false_after_a_proving_in_a_cut_control={"said_before": False},
)


def refused_word_story(site, says):
    """The bridge is dead. In a cut the operator says `isolated`, and that is refused as expired."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.crew_sent("T043", "C3")
    time.sleep(3)
    site.end("bridge")
    until("unknown", lambda: not site.is_safe("T043", "p002"))
    lockout = site.get("/v1/lockouts/T043")["lockout"]["id"]
    cut(site)
    if says:
        code, printed = site.command("isolated", lockout, "--expires-in", 10, "--wait", 0, "--json", node="p001")
        word = json.loads(printed.splitlines()[0])["id"]
    time.sleep(25)
    site.publish("isolated/T043", FALSE, "-q", "1")
    heal()
    site.await_live("p001")
    verdict = says and site.command("wait", word, node="p001")
    if says and verdict[0] != 3:
        raise Unplayable(f"the word was not refused: {verdict}")
    time.sleep(30)
    return not site.is_safe("T043", "p002"), (
        f"the bridge is dead, and the plant's NOT isolated waits at the broker. The operator's word: "
        f"{verdict and verdict[1].splitlines()[0]}. p002 has {site.isolation('T043')}"
    )


cases(
    2, refused_word_story, refused_word_ends_unknown={"says": True}, refused_word_ends_unknown_control={"says": False}
)


def dead_plant_story(site, says):
    """The plant gave its word and died, and the bridge has restarted. In a cut the operator says `isolated`, and that
    is refused as expired."""
    lockout = edges.isolated_over_mqtt(site)
    site.hush()
    site.end("bridge", signal.SIGTERM)
    site.start_bridge(*WORDS)
    until("unknown", lambda: not site.is_safe("T042", "p002"))
    cut(site)
    if says:
        word = json.loads(
            site.command("isolated", lockout, "--expires-in", 10, "--wait", 0, "--json", node="p001")[1].splitlines()[0]
        )["id"]
    time.sleep(25)
    heal()
    site.await_live("p001")
    if says and site.command("wait", word, node="p001")[0] != 3:
        raise Unplayable("the word was not refused")
    time.sleep(45)
    return not site.is_safe(
        "T042", "p002"
    ), f"the plant has been dead for over 70 s, and no other word is final. p002 has {site.isolation('T042')}"


cases(
    2,
    dead_plant_story,
    refused_word_revives_a_dead_plants={"says": True},
    refused_word_revives_a_dead_plants_control={"says": False},
)


def doubtful_false_story(site, state="Running", status="Good", is_proved=True):
    """The OPC UA bridge reads `false` from a server that is under test, or with an uncertain status."""
    site.found(4, register=True)
    start_server(site)
    follow_server(site, ITS_WORD)
    site.crew_sent("T042", "C3")
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    if is_proved:
        prove_dead(site)
    have(site, f"state({state!r})")
    time.sleep(1.5)
    have(site, f"put('Isolated', False, 'Boolean', {status!r})")
    within(70 if is_proved else 15, lambda: retractions(site))
    if not is_proved:
        have(site, "put('Isolated', True, 'Boolean')")
        have(site, "state('Running')")
        time.sleep(10)
    return bool(retractions(site)), (
        f"the server, in the state {state}, gave false as {status}{'' if is_proved else ', and then true'}. "
        f"p002 has {site.isolation('T042')}, and the retractions {retractions(site)}"
    )


cases(
    3,
    doubtful_false_story,
    opcua_false_of_a_server_under_test={"state": "Test"},
    opcua_false_that_is_uncertain={"status": "UncertainSensorNotAccurate"},
    opcua_false_of_a_server_under_test_and_then_true={"state": "Test", "is_proved": False},
    opcua_false_of_a_server_under_test_control={},
)


def slow_broker_story(site, delay_s, version="5"):
    """The plant's trues queue while the bridge is away, and the plant dies. The bridge returns over a slow link."""
    site.found(4, register=True)
    site.start_broker()
    Relay((f"{site.block}.203", 1883), site.broker_at, delay_s)
    start = lambda: site.spawn(
        "bridge",
        [edges.BIN / "tidewatch", "mqtt", "--broker", f"{site.block}.203:1883", "--mqtt-version", version, *WORDS],
        site.bridge_env(),
    )
    start()
    until("the bridge", lambda: "subscribed" in site.log("bridge"))
    lockout = site.crew_sent("T042", "C3")
    site.end("bridge")
    lines(site, "isolated/T042", [edges.stamped(true_for(lockout))] * 600)
    time.sleep(62)
    if site.is_safe("T042", "p002"):
        raise Unplayable("it is safe with no word")
    start()
    was_safe = within(30, lambda: site.is_safe("T042", "p002") and site.isolation("T042"))
    return (
        not was_safe,
        "the plant has been dead for over a minute, and no bridge ever heard it alive. p002 had "
        f"{was_safe or site.isolation('T042')}",
    )


cases(
    4,
    slow_broker_story,
    queued_trues_over_a_slow_link={"delay_s": 0.35},
    queued_trues_over_a_slow_link_in_mqtt_3={"delay_s": 0.35, "version": "3.1.1"},
    queued_trues_over_a_slow_link_control={"delay_s": 0.02},
)


def unheard_story(site, speaks_once):
    """A turbine that gets no word by hand is in the bridge's --turbine, and its plant says nothing."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS, "--turbine", "T043")
    lockout = site.crew_sent("T043", "C3", by_hand=False)
    time.sleep(2)
    if speaks_once:
        site.publish("isolated/T043", true_for(lockout).encode(), "-q", "1")
    time.sleep(90)
    return not site.is_safe(
        "T043", "p002"
    ), f"after 90 s with nothing from its plant, p002 has {site.isolation('T043')}"


cases(
    5,
    unheard_story,
    plant_that_was_never_heard={"speaks_once": False},
    plant_that_was_never_heard_control={"speaks_once": True},
)


def token_story(site, revokes_first):
    """The bridge's token is changed. The plant says NOT isolated meanwhile, and later `true` with no new `after`."""
    lockout = edges.isolated_over_mqtt(site)
    revoke = lambda: site.must("token", "revoke", "bridge", "--dir", "fleet/p001")
    site.hush()
    if not revokes_first:
        site.end("bridge", signal.SIGTERM)
    revoke()
    site.publish("isolated/T042", FALSE, "-q", "1")
    time.sleep(8)
    if revokes_first:
        site.end("bridge", signal.SIGTERM)
    site.bridge_token = site.token("bridge2", "telemetry")
    site.start_bridge(*WORDS)
    site.repeat("isolated/T042", true_for(lockout))
    time.sleep(20)
    return (
        bool(retractions(site)),
        f"the plant said NOT isolated at QoS 1. p002 has the retractions {retractions(site)}, and "
        f"{site.isolation('T042')}",
    )


cases(
    6,
    token_story,
    false_while_the_token_is_changed={"revokes_first": True},
    false_while_the_token_is_changed_control={"revokes_first": False},
)


def owed_story(site, restarts):
    """The OPC UA bridge reads a good `false` for 5 s while its node is down, and then `true`."""
    site.found(4, register=True)
    start_server(site)
    follow_server(site, ITS_WORD)
    site.crew_sent("T042", "C3")
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    site.end("p001", signal.SIGTERM)
    have(site, "put('Isolated', False, 'Boolean')")
    time.sleep(5)
    have(site, "put('Isolated', True, 'Boolean')")
    if restarts:
        site.end("opcua", signal.SIGTERM)
        site.spawn("opcua", [edges.BIN / "tidewatch-opcua", "opcua.toml"], site.bridge_env())
    site.start("p001")
    site.await_live("p001")
    within(30, lambda: retractions(site))
    return bool(
        retractions(site)
    ), f"the bridge had read NOT isolated. p002 has the retractions {retractions(site)}, and {site.isolation('T042')}"


cases(
    7,
    owed_story,
    opcua_false_is_lost_in_a_restart={"restarts": True},
    opcua_false_is_lost_in_a_restart_control={"restarts": False},
)


def no_longer_story(site, loses_tokens, person=()):
    """Ada says NOT isolated with her key, at another node than the platform, whose tokens.json is gone."""
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    if loses_tokens:
        (site.dir / "fleet/p003/tokens.json").unlink()
    time.sleep(2)
    code, printed = site.command("isolated", "T042", "--no-longer", *ADA, *person, "--wait", 10, node="p003")
    time.sleep(10)
    ordered = retractions(site)
    return (
        bool(ordered) and code != 3,
        f"it gave exit code {code} and {printed.splitlines()[0]!r}. p002 has the retractions {ordered}, and "
        f"{site.isolation('T042')}",
    )


cases(
    8,
    no_longer_story,
    no_longer_is_dropped={"loses_tokens": True},
    no_longer_is_final_and_called_refused={"loses_tokens": True, "person": ("--person", "ada")},
    no_longer_is_dropped_control={"loses_tokens": False},
)


def full_disk_story(site, fills):
    """Ada says NOT isolated with her key, at another node than the platform, whose disk is full."""
    site.found(4, register=True)
    site.end("p003", signal.SIGTERM)
    data = site.dir / "fleet/p003/data"
    data.rename(data.with_name("was"))
    data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", data], check=True)
    try:
        shutil.copytree(data.with_name("was"), data, dirs_exist_ok=True)
        site.start("p003")
        site.await_live("p003")
        site.crew_sent("T042", "C3")
        site.must("isolated", "T042", node="p001")
        if fills:
            subprocess.run(["dd", "if=/dev/zero", f"of={data}/filler", "bs=4k"], capture_output=True)
            until("the disk to fail", lambda: site.get("/v1/status", "p003").get("disk_failure"))
        code, printed = site.command("isolated", "T042", "--no-longer", *ADA, node="p003")
        time.sleep(10)
        ordered = retractions(site)
        return bool(
            ordered
        ) and code != 3, f"it gave exit code {code} and {printed.splitlines()[0]!r}. p002 has the retractions {ordered}"
    finally:
        subprocess.run(["umount", "-l", data])


cases(
    8,
    full_disk_story,
    no_longer_on_a_full_disk_is_called_refused={"fills": True},
    no_longer_on_a_full_disk_is_called_refused_control={"fills": False},
)


def crashed_queue_story(site, how):
    """While the bridge is away the broker writes its queue down, takes a later reading, and is stopped."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    time.sleep(2)
    site.end("bridge", signal.SIGTERM)
    gas = lambda value: site.publish(
        "scada/gas", json.dumps({"value": value, "timestamp": time.time(), "quality": "good"}).encode(), "-q", "1"
    )
    gas(0)
    # What Mosquitto does by itself every half hour.
    site.running["broker"].send_signal(signal.SIGUSR1)
    until("the broker to save", (site.dir / "mosquitto.db").exists)
    gas(90)
    site.end("broker", how)
    site.start_broker()
    site.start_bridge(*MAP)
    until("the queue", lambda: reading(site, "p001/gas"))
    time.sleep(15)
    it = shown(site, "p001/gas")
    return it["value"] == 90 or not passes_for_good(
        it
    ), f"gas was 0 and then 90, and has not been said since. After {how.name} of the broker the node shows {it}"


cases(
    9,
    crashed_queue_story,
    queue_of_a_crashed_broker={"how": signal.SIGKILL},
    queue_of_a_crashed_broker_control={"how": signal.SIGTERM},
)


def overflow_story(site, count):
    """The broker's queue of 1,000 overflows while the bridge is away, and the last reading of gas is dropped."""
    site.found(1)
    site.start_broker(queue_max=1000)
    site.start_bridge(*MAP)
    time.sleep(2)
    site.end("bridge")
    site.publish("scada/gas", json.dumps({"value": 0, "timestamp": time.time(), "quality": "good"}).encode(), "-q", "1")
    for first in range(0, count, 5000):
        lines(site, "scada/wind", range(first, first + 5000))
    site.publish(
        "scada/gas", json.dumps({"value": 90, "timestamp": time.time(), "quality": "good"}).encode(), "-q", "1"
    )
    site.start_bridge(*MAP)
    until("the queue", lambda: site.value("p001/wind"))
    for _ in range(10):
        time.sleep(2)
        site.publish("scada/wind", b"7", "-q", "1")
    it = shown(site, "p001/gas")
    return it["value"] == 90 or not passes_for_good(
        it
    ), f"the broker dropped some {count - 1000} messages, and gas 90 among them. The node shows {it}"


cases(10, overflow_story, many_dropped_messages={"count": 40_000}, many_dropped_messages_control={"count": 20_000})


def old_queue_story(site, away):
    """A plain reading is the sensor's last. It waits for twice --stale-after, while the bridge or the node is away."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP, "--stale-after", "20")
    site.publish("scada/gas", b"0", "-q", "1")
    until("the first", lambda: site.value("p001/gas") == 0)
    if away:
        site.end(away, signal.SIGTERM)
    site.publish("scada/gas", b"3", "-q", "1")
    time.sleep(40)
    if away == "bridge":
        site.start_bridge(*MAP, "--stale-after", "20")
    elif away:
        site.start(away)
    until("the reading", lambda: site.value("p001/gas") == 3)
    time.sleep(8)
    it = shown(site, "p001/gas")
    return not passes_for_good(it), f"48 s after the sensor's last reading, with --stale-after 20, the node shows {it}"


cases(
    11,
    old_queue_story,
    old_reading_from_the_queue={"away": "bridge"},
    old_reading_after_the_node_was_down={"away": "p001"},
    old_reading_from_the_queue_control={"away": None},
)


def quiet_edge_story(site, pauses):
    """The node is paused for seconds while one edge node is busy. The broker drops messages, and a quiet edge node's
    last is among them."""
    import paho.mqtt.client as mqtt

    follow_wind(site, queue_max=1000)
    busy = mqtt.Client()
    busy.connect(*site.broker_at)
    busy.loop_start()
    # The body is padding, so that few messages fill the sockets.
    say = lambda kind, n, padding: busy.publish(
        f"spBv1.0/wind/{kind}/busy", metric(b"Wind", value=n) + edges.field(3, n % 256) + edges.field(5, bytes(padding))
    )
    say("NBIRTH", 0, 0)
    send_metrics(site, "NBIRTH", 0, metric(b"Gas", 1, value=0))
    until("0", lambda: metric_shown(site, "Gas").get("value") == 0)
    if pauses:
        site.running["p001"].send_signal(signal.SIGSTOP)
    for n in range(1, 8001):
        sent = say("NDATA", n, 2000)
        if n % 100 == 0:
            sent.wait_for_publish()
            time.sleep(0.01 if pauses else 0.05)
    send_metrics(site, "NDATA", 1, metric(alias=1, value=90))
    site.running["p001"].send_signal(signal.SIGCONT)
    time.sleep(5)
    say("NDATA", 8001, 0)
    time.sleep(60)
    it, knew = shown(site, "p001/wind/gw/Gas"), "never came" in site.log("bridge")
    return (
        it["value"] == 90 or not passes_for_good(it),
        f"gas rose to 90 a minute ago, and the node shows {it}. The bridge logged {'a' if knew else 'no'} gap of "
        "the busy one",
    )


cases(
    12,
    quiet_edge_story,
    quiet_edge_beside_dropped_messages={"pauses": True},
    quiet_edge_beside_dropped_messages_control={"pauses": False},
)


def alarm_story(site, payload):
    """An alarm is raised by a message that the bridge drops."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    site.publish("scada/alarms", b'{"elements":["A20"]}', "-q", "1")
    until("the set", lambda: passes_for_good(shown(site, "p001/alarms")))
    site.publish("scada/alarms", payload, "-q", "1")
    time.sleep(5)
    it = shown(site, "p001/alarms")
    return len(it["value"]) > 1 or not passes_for_good(
        it
    ), f"after {payload.decode()} the node shows {it}, and counts {site.value('p001/mqtt/malformed')} as malformed"


cases(
    13,
    alarm_story,
    dropped_alarm_leaves_its_set_current={"payload": b'{"insert":"GAS","timestamp":1799078400000}'},
    null_leaves_a_set_current={"payload": b"null"},
    dropped_alarm_leaves_its_set_current_control={"payload": b'{"insert":"GAS"}'},
)


def ageing_story(site, payload):
    """The controller dies behind a living broker."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP, "--stale-after", "5")
    site.publish("scada/alarms", payload, "-q", "1")
    time.sleep(30)
    it = shown(site, "p001/alarms")
    return bool(it) and not passes_for_good(
        it
    ), f"30 s after the plant's last message, with --stale-after 5, the node shows {it}"


cases(
    14,
    ageing_story,
    set_of_a_dead_plant={"payload": b'{"elements":["A20"]}'},
    set_of_a_dead_plant_control={"payload": b"A20"},
)


def dead_subscription_story(site, small):
    """The server fails to encode one value, and from then on publishes nothing, not even keep-alives. It still
    answers reads."""
    site.found(1)
    start_server(site)
    follow_server(site, ITS_READINGS)
    until("a reading", lambda: site.value(GAS) == 0)
    time.sleep(3)
    have(site, f"put('Small', {small}, 'Int16')")
    time.sleep(2)
    have(site, "put('Small', 1, 'Int16')")
    have(site, "put('Gas', 90, 'Int32')")
    began = time.monotonic()
    is_right = lambda: (it := shown(site, GAS))["value"] == 90 or not passes_for_good(it)
    within(120, is_right)
    took = time.monotonic() - began
    return took < 15, f"gas rose to 90, and the node showed 0 as good for {took:.0f} s. Then it has {shown(site, GAS)}"


cases(
    15,
    dead_subscription_story,
    opcua_subscription_falls_silent={"small": 70_000},
    opcua_subscription_falls_silent_control={"small": 7},
)


def backfill_story(site, count):
    """An edge node flushes the last ten minutes as historical values, in one message."""
    follow_wind(site)
    ask_for_a_birth(site)
    send_metrics(site, "NBIRTH", 0, metric(b"Gas", 1, value=90))
    until("90", lambda: metric_shown(site, "Gas").get("value") == 90)
    seen, ended = [], threading.Event()

    def look():
        while not ended.is_set():
            seen.append(shown(site, "p001/wind/gw/Gas"))

    reader = threading.Thread(target=look)
    reader.start()
    for seq in range(1, 6):
        began = int(time.time() * 1000) - 600_000
        send_metrics(
            site, "NDATA", seq, *(metric(alias=1, value=1, at=began + n * 100, historical=True) for n in range(count))
        )
        time.sleep(1)
    ended.set()
    reader.join()
    wrong = [it for it in seen if it["value"] != 90 and passes_for_good(it)]
    return not wrong, f"the live value was 90 throughout. {len(wrong)} of {len(seen)} reads gave {wrong[:1]}"


cases(
    16,
    backfill_story,
    historical_value_is_read_as_the_present={"count": 5000},
    historical_value_is_read_as_the_present_control={"count": 900},
)


def trend_story(site, historical):
    """An edge node gives 90 once, and 0 twenty times."""
    follow_wind(site)
    now = int(time.time() * 1000)
    ask_for_a_birth(site)
    send_metrics(site, "NBIRTH", 0, metric(b"Gas", 1, value=90, at=now))
    for seq in range(1, 21):
        send_metrics(
            site,
            "NDATA",
            seq,
            metric(alias=1, value=0, at=now - 1000 + seq if historical else now + seq, historical=historical),
        )
    time.sleep(8)
    rows = [it.split(",") for it in site.must("observed", "trend", "p001/wind/gw/Gas", node="p001").splitlines()[1:]]
    count, total = sum(int(it[1]) for it in rows), sum(int(it[1]) * float(it[3] or 0) for it in rows)
    return (
        count == 21,
        f"21 readings with a mean of 4.3 were made. The trend has {count}, with a mean of {total / count:.1f}",
    )


cases(
    17,
    trend_story,
    backfill_spoils_the_trend={"historical": True},
    backfill_spoils_the_trend_control={"historical": False},
)


def null_text_story(site, kind, status="Good"):
    """A text variable turns null."""
    site.found(1)
    start_server(site)
    follow_server(site, ITS_READINGS)
    until("a reading", lambda: site.value("p001/T042/Plant/Fault") == "none")
    have(site, "put('Fault', 'Gas alarm', 'String')")
    time.sleep(1)
    have(site, f"put('Fault', None, {kind!r}, {status!r})")
    time.sleep(4)
    it = shown(site, "p001/T042/Plant/Fault")
    return not passes_for_good(it), f"'Gas alarm' was followed by a null, and the node shows {it}"


cases(
    18,
    null_text_story,
    opcua_null_text={"kind": "String"},
    opcua_null_text_control={"kind": "Null", "status": "BadSensorFailure"},
)


def remote_story(site, server_index):
    """A folder refers to a variable of another server, and this server has another variable of the same id."""
    site.found(1)
    start_server(site)
    have(site, f"refer('Remote', 'Elsewhere', {server_index})")
    follow_server(site, ITS_READINGS)
    until("a reading", lambda: site.value(GAS) == 0)
    time.sleep(2)
    it = shown(site, "p001/T042/Plant/Remote")
    return passes_for_good(it) == (
        server_index == 0
    ), f"Remote is on server {server_index}, and server 0 has 777 under that id. The node shows {it}"


cases(
    19,
    remote_story,
    opcua_variable_of_another_server={"server_index": 1},
    opcua_variable_of_another_server_control={"server_index": 0},
)


def example_story(site, restarts):
    """examples/plant/edge_node.py is told a speed, and then its broker restarts."""
    follow_wind(site)
    site.spawn("edge", [sys.executable, PLANT + "/edge_node.py", *site.broker_at])
    key = "p001/wind/gateway/T042/RotSpd"
    until("its birth", lambda: site.value(key) == 11.4)
    tell(site, "edge", "3")
    until("3", lambda: site.value(key) == 3)
    if restarts:
        site.end("broker", signal.SIGTERM)
        time.sleep(4)
        site.start_broker()
    time.sleep(20)
    it = shown(site, key)
    return it["value"] == 3 or not passes_for_good(it), f"the speed is 3, and the node shows {it}"


cases(
    20,
    example_story,
    example_edge_node_goes_back={"restarts": True},
    example_edge_node_goes_back_control={"restarts": False},
)


def broken_start_story(site, breaks, is_proved):
    """The bridge's first connection breaks as it subscribes. Another turbine's plant is never quiet for half a
    second."""
    site.found(4, register=True)
    site.start_broker()
    Relay((f"{site.block}.203", 1883), site.broker_at, 0, b"isolated/#" if breaks else None)
    lockout = site.crew_sent("T042", "C3")
    site.repeat("isolated/T044", true_for(lockout), 0.05)
    site.spawn(
        "bridge", [edges.BIN / "tidewatch", "mqtt", "--broker", f"{site.block}.203:1883", *WORDS], site.bridge_env()
    )
    until("the bridge", lambda: "subscribed" in site.log("bridge"))
    if not is_proved:
        site.repeat("isolated/T042", true_for(lockout))
        return within(
            45, lambda: site.is_safe("T042", "p002")
        ), f"the plant says true every 3 s, and p002 has {site.isolation('T042')}"
    site.publish("isolated/T042", FALSE, "-q", "1")
    before = until("the first retraction", lambda: retractions(site))
    time.sleep(35)
    prove_dead(site)
    until("the proving", lambda: site.is_safe("T042"))
    for _ in range(15):
        site.publish("isolated/T042", FALSE, "-q", "1")
        time.sleep(3)
    return not site.is_safe("T042", "p002"), (
        f"every node is live, and the plant has said NOT isolated for 45 s since the proving. "
        f"p002 has {site.isolation('T042')}. Retractions before {before}, and now {retractions(site)}"
    )


cases(
    21,
    broken_start_story,
    false_after_a_proving_with_no_probes={"breaks": True, "is_proved": True},
    false_after_a_proving_with_no_probes_control={"breaks": False, "is_proved": True},
    true_with_no_probes={"breaks": True, "is_proved": False},
    true_with_no_probes_control={"breaks": False, "is_proved": False},
)


def main(folder, *names):
    edges.BIN, worst = Path(folder).resolve(), 0
    for name in names or CASES:
        site = edges.Site()
        try:
            holds, detail = CASES[name](site)
            verdict, code = ("held", 0) if holds else ("BROKEN", 1)
        except Unplayable as why:
            verdict, code, detail = "unplayed", 2, why
        finally:
            site.close()
        print(f"{verdict} {name}: {detail}", flush=True)
        worst = code if worst != 1 and code else worst
    return worst


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
