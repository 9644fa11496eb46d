"""Stories of plants, gateways, brokers and spreadsheets as they are in the field. They are played on the site of
edges.py.

    unshare -nm sh -c 'ip link set lo up; python3 field_gateways.py BIN_DIR [CASE...]'

A case named *_control tells the same story without its trigger.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import edges
from bridges import CONTROLLERS, PLANT, ask_for_a_birth, follow_wind, metric, reading, send_metrics, tell
from edges import SAM, WORDS, Unplayable, start_opcua, trust_the_refused, until, within

CASES = {}
MAP = ("--map", "scada/=p001/")
CAT = ("--key", "fleet/people/cat.key")
FALSE = b'{"isolated":false}'
COLUMNS = "name,latitude,longitude,platform,needs_isolation\n"


def cases(find, story, into=CASES, **variants):
    """Each variant is a case: its name, and what the story is given."""
    for name, given in variants.items():

        def case(site, given=given):
            return story(site, **given)

        case.__name__, case.__doc__ = name, f"field-{find}. {story.__doc__}"
        into[name] = case


def true_for(lockout, **more):
    return json.dumps({"lockout": lockout, "after": None, "isolated": True, **more})


def shown(site, key):
    it = reading(site, key)
    return {name: it[name] for name in ("value", "quality", "stale") if name in it}


def passes_for_good(it):
    return bool(it) and it.get("quality", "good") == "good" and not it.get("stale")


def retractions(site, turbine="T042"):
    entries = site.get(f"/v1/order?turbine={turbine}", "p002")["entries"]
    return [it["position"] for it in entries if it.get("isolated") is False and it["status"] == "final"]


def is_safe(site, turbine="T042"):
    return site.is_safe(turbine, "p002")


def prove_dead(site):
    site.must("prove-dead", "T042", "--for", 240, *SAM, *CAT, node="p002")
    until("the proving", lambda: is_safe(site))


class Link:
    """A TCP link to the broker that can be cut. `alter` is given each packet from the broker, and `alter_up` to it."""

    def __init__(self, site, alter=lambda packet: packet, alter_up=lambda packet: packet):
        self.alter_up = alter_up
        self.at, self.to, self.alter = (f"{site.block}.203", 1883), site.broker_at, alter
        self.is_up, self.ends, self.listener = True, [], socket.create_server(self.at)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            if not self.is_up:
                near.close()
                continue
            far = socket.create_connection(self.to)
            self.ends += near, far
            threading.Thread(target=self.carry, args=(near, far, self.alter_up), daemon=True).start()
            threading.Thread(target=self.carry, args=(far, near, self.alter), daemon=True).start()

    @staticmethod
    def carry(source, sink, alter):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream = source.makefile("rb")
        try:
            while head := stream.read(2):
                while head[-1] & 128 and len(head) < 5:
                    head += stream.read(1) or b"\0"
                sink.sendall(alter(head + stream.read(sum((it & 127) << 7 * at for at, it in enumerate(head[1:])))))
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def cut(self):
        self.is_up = False
        while self.ends:
            try:
                self.ends.pop().shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def mend(self):
        self.is_up = True
        until("the link to be used again", lambda: self.ends)

    def start_bridge(self, site, *work):
        before = site.log("bridge").count("subscribed") if (site.dir / "bridge.log").exists() else 0
        site.spawn(
            "bridge", [edges.BIN / "tidewatch", "mqtt", "--broker", "{}:{}".format(*self.at), *work], site.bridge_env()
        )
        until("the bridge", lambda: site.log("bridge").count("subscribed") > before)


class Tower(Link):
    """A second Mosquitto in the turbine, which forwards its plant's topics to the platform's at QoS 1."""

    def __init__(self, site):
        super().__init__(site)
        self.host = f"{site.block}.204"
        (site.dir / "tower.conf").write_text(
            f"user root\nallow_anonymous true\nlistener 1883 {self.host}\nconnection platform\naddress "
            f"{self.at[0]}:1883\nrestart_timeout 2\n"
            "topic isolated/# out 1\ntopic scada/# out 1\ntopic spBv1.0/# out 1\n"
        )
        site.spawn("tower", [shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin"), "-c", "tower.conf"])
        until("the tower's broker", lambda: self.ends)
        time.sleep(1)

    def publish(self, topic, payload, *flags):
        subprocess.run(
            ["mosquitto_pub", "-h", self.host, "-q", "1", "-t", topic, "-s", *flags],
            input=payload,
            check=True,
            timeout=30,
        )


# A plain asyncua server, with a namespace for each turbine.
# Each line that it is told is an expression, which it awaits.
SERVER = """
import asyncio, sys
from datetime import datetime, timezone
sys.path.insert(0, sys.argv[1])
from asyncua import Server, ua
from certificate import key_and_certificate

async def main(host, *turbines):
    server = Server()
    await server.init()
    server.set_endpoint(f"opc.tcp://{host}:4841/")
    await server.set_application_uri("urn:example:turbine")
    key, certificate = await key_and_certificate(".", "turbine", host)
    await server.load_certificate(certificate)
    await server.load_private_key(key)
    server.set_security_policy([ua.SecurityPolicyType.Basic256Sha256_SignAndEncrypt])
    objects, T, spaces = server.nodes.objects, ua.VariantType, {}
    named = lambda name, of="T042": (ua.NodeId(name, spaces[of]), ua.QualifiedName(name, spaces[of]))
    for turbine, isolated, gas in (it.split(":") for it in turbines):
        spaces[turbine] = await server.register_namespace(f"urn:example:{turbine}")
        await objects.add_variable_with_id(*named("Isolated", turbine), ua.Variant(isolated == "true", T.Boolean))
        await objects.add_variable_with_id(*named("Name", turbine), ua.Variant(turbine, T.String))
        plant = await objects.add_object_with_id(*named("Plant", turbine))
        await plant.add_variable_with_id(*named("Gas", turbine), ua.Variant(int(gas), T.Int32))

    async def put(name, value, kind, status=0):
        data = ua.DataValue(ua.Variant(value, T[kind]), ua.StatusCode(status),
            SourceTimestamp=datetime.now(timezone.utc))
        await server.write_attribute_value(named(name)[0], data)

    async def add(name, value):
        await server.get_node(named("Plant")[0]).add_variable_with_id(*named(name), ua.Variant(value, T.Int32))

    async def reload(name):
        # What was monitored is the old instance of the node, and nobody writes to that any more.
        server.iserver.aspace[named(name)[0]].attributes[ua.AttributeIds.Value].datachange_callbacks.clear()

    async with server:
        print("listening", flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            await eval(line, globals() | locals())
            print("did", line.strip(), flush=True)

asyncio.run(main(*sys.argv[2:]))
"""
ITS_WORD = "isolated = 'nsu=urn:example:T042;s=Isolated'\nturbine = 'nsu=urn:example:T042;s=Name'\n"
ITS_READINGS = "nodes = ['nsu=urn:example:T042;s=Plant']\n"
GAS = "p001/T042/Plant/Gas"


def start_server(site, *turbines):
    before = site.log("turbine").count("listening") if (site.dir / "turbine.log").exists() else 0
    site.spawn("turbine", [sys.executable, "-c", SERVER, PLANT, f"{site.block}.202", *(turbines or ["T042:true:0"])])
    until("the turbine", lambda: site.log("turbine").count("listening") > before)


def have(site, deed):
    before = site.log("turbine").count(f"did {deed}")
    tell(site, "turbine", deed)
    until(deed, lambda: site.log("turbine").count(f"did {deed}") > before)


def follow_server(site, what):
    """False if the bridge refuses these settings."""
    bridge = start_opcua(site, f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{site.block}.202:4841/'\n{what}")
    until("the bridge", lambda: bridge.poll() or list((site.dir / "pki/rejected").iterdir()))
    return not bridge.poll() and trust_the_refused(site) is None


# Spreadsheets


def change_story(site, sheet):
    """Two controllers correct T042's position from a sheet. Later a crew is sent, while its plant says NOT isolated."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    (site.dir / "survey").mkdir()
    (site.dir / "survey/turbines.csv").write_text(sheet)
    code, printed = site.command("register", "change", "--register", "survey", *CONTROLLERS, node="p002")
    site.crew_sent("T042", "C3")
    for _ in range(5):
        site.publish("isolated/T042", FALSE, "-q", "1")
        time.sleep(3)
    return not is_safe(site), (
        f"the change gave exit code {code} and {printed!r}. The plant has said only NOT isolated, "
        f"and p002 has {site.isolation('T042')} and the retractions {retractions(site)}"
    )


cases(
    1,
    change_story,
    sheet_of_positions_alone={"sheet": "name,latitude,longitude\nT042,54.3001,6.2002\n"},
    sheet_of_positions_alone_control={"sheet": COLUMNS + "T042,54.3001,6.2002,p001,true\n"},
)


def founding_story(site, sheet):
    """The fleet is founded on a sheet that means p001 to speak for every turbine. A crew is sent to T042, whose plant
    says NOT isolated."""
    edges.REGISTER = edges.REGISTER | {"turbines.csv": sheet}
    try:
        site.found(4, register=True)
    except Unplayable as why:
        if "'init'" not in str(why):
            raise
        return True, f"the sheet is refused: {why}"
    finally:
        edges.REGISTER = REGISTER
    site.start_broker()
    site.start_bridge(*WORDS)
    site.crew_sent("T042", "C3")
    for _ in range(5):
        site.publish("isolated/T042", FALSE, "-q", "1")
        time.sleep(3)
    return (
        not is_safe(site),
        f"the plant has said only NOT isolated, and p002 has {site.isolation('T042')} and the retractions "
        f"{retractions(site)}",
    )


REGISTER = edges.REGISTER
cases(
    2,
    founding_story,
    merged_cells={"sheet": COLUMNS + "T040,54.3,6.0,p001,TRUE\nT041,54.3,6.1,,\nT042,54.3,6.2,,\n"},
    merged_cells_control={
        "sheet": COLUMNS + "T040,54.3,6.0,p001,TRUE\nT041,54.3,6.1,p001,TRUE\nT042,54.3,6.2,p001,TRUE\n"
    },
)


# The plant's word over MQTT


def spelling_story(site, payload, is_proved=True):
    """The plant's `true` is exact. Its `false` has something in it that strict JSON in UTF-8 does not allow."""
    lockout = edges.isolated_over_mqtt(site)
    if is_proved:
        prove_dead(site)
    for _ in range(24 if is_proved else 3):
        site.publish("isolated/T042", payload, "-q", "1")
        if within(3, lambda: retractions(site)):
            break
    if not is_proved:
        site.repeat("isolated/T042", true_for(lockout))
        time.sleep(12)
    return not is_safe(site), (
        f"the plant said {payload[:60]!r} "
        f"{'again and again after a proving' if is_proved else 'and then its old true'}. "
        f"p002 has {site.isolation('T042')}, and the retractions {retractions(site)}"
    )


WITH_A_REASON = '{"isolated":false,"reason":"Erdungsschalter geöffnet"}'
cases(
    3,
    spelling_story,
    false_with_a_reason_in_latin_1={"payload": WITH_A_REASON.encode("latin-1")},
    false_beside_a_nan={"payload": json.dumps({"isolated": False, "kv": float("nan")}).encode()},
    false_without_its_quotes={"payload": b"{isolated:false}"},
    false_beside_a_nan_and_then_the_old_true={"payload": b'{"isolated": false, "kv": NaN}', "is_proved": False},
    false_with_a_reason_in_latin_1_control={"payload": WITH_A_REASON.encode()},
    false_beside_a_nan_and_then_the_old_true_control={"payload": b'{"isolated": false, "kv": 33}', "is_proved": False},
)


def index_story(site, space):
    """One server has a namespace for each turbine. It restarts, and they come in another order. Only T043 is isolated
    then."""
    site.found(4, register=True)
    start_server(site, "T042:true:0", "T043:true:0")
    follow_server(site, f"isolated = '{space};s=Isolated'\nturbine = '{space};s=Name'\nnodes = ['{space};s=Plant']")
    site.crew_sent("T042", "C3")
    if "namespace's number" in site.log("opcua"):
        has_counted = within(20, lambda: is_safe(site) or shown(site, GAS))
        return not has_counted, f"the bridge refuses that address, and p002 has {site.isolation('T042')}"
    until("the plant's word", lambda: is_safe(site))
    site.end("turbine")
    until("unknown", lambda: not is_safe(site))
    start_server(site, "T043:true:0", "T042:false:90")
    within(40, lambda: retractions(site))
    return not is_safe(site), (
        f"T042's own variables say NOT isolated and gas 90. p002 has {site.isolation('T042')}, "
        f"and its gas is {shown(site, GAS)}"
    )


cases(
    4,
    index_story,
    namespaces_in_another_order={"space": "ns=2"},
    namespaces_in_another_order_control={"space": "nsu=urn:example:T042"},
)


def held_value_story(site, marks):
    """A gateway loses its controller. It goes on publishing the last value, and says in the message that this is no
    present reading."""
    lockout = edges.isolated_over_mqtt(site)
    site.hush()
    if marks:
        site.repeat("isolated/T042", true_for(lockout, **marks))
    holds = within(70, lambda: not is_safe(site))
    return (
        holds,
        f"for 70 s each true came with {marks}. p002 has {site.isolation('T042')}"
        if marks
        else f"after silence p002 has {site.isolation('T042')}",
    )


cases(
    5, held_value_story, true_of_bad_quality={"marks": {"quality": "bad"}}, true_of_bad_quality_control={"marks": None}
)


def status_story(site, status):
    """An OPC UA server keeps its last values, and gives them a status that says that they are not the plant's."""
    site.found(4, register=True)
    start_server(site)
    follow_server(site, ITS_WORD + ITS_READINGS)
    site.crew_sent("T042", "C3")
    until("the plant's word", lambda: is_safe(site))
    have(site, f"put('Isolated', True, 'Boolean', {status})")
    have(site, f"put('Gas', 1, 'Int32', {status})")
    holds = within(70, lambda: not is_safe(site))
    return holds, f"under the status {status:#010x}, p002 has {site.isolation('T042')}, and gas is {shown(site, GAS)}"


cases(
    6,
    status_story,
    classic_comm_failure_as_a_status={"status": 0x18},
    true_that_is_forced={"status": 0x00960000},
    classic_comm_failure_as_a_status_control={"status": 0x80310000},
)


def tower_story(site, left):
    """The turbine has a broker of its own, whose link to the platform's drops. The plant dies, and over a minute
    later the link returns."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    tower, word = Tower(site), true_for(site.crew_sent("T042", "C3")).encode()
    say = lambda: tower.publish("isolated/T042", edges.stamped(word), *["-r"] * (left == "retained"))
    until("the plant's word", lambda: say() or time.sleep(1) or is_safe(site))
    time.sleep(1)
    tower.cut()
    if left == "queued":
        time.sleep(3)
        say()
    time.sleep(65)
    if is_safe(site):
        raise Unplayable("it is safe on silence")
    tower.mend()
    seen = within(15, lambda: is_safe(site) and site.isolation("T042"))
    began = time.monotonic()
    within(60, lambda: not is_safe(site))
    return (
        not seen,
        f"the plant has been dead for over a minute, and left a true {left}. p002 had "
        f"{seen or site.isolation('T042')} for {time.monotonic() - began:.0f} s",
    )


cases(
    7,
    tower_story,
    true_queued_in_a_second_broker={"left": "queued"},
    true_retained_in_a_second_broker={"left": "retained"},
    true_queued_in_a_second_broker_control={"left": "nowhere"},
)


def flag_story(site, keeps_flag):
    """The plant retains its `false`, and the broker leaves that flag on a message that it passes on live."""
    site.found(4, register=True)
    site.start_broker()
    is_it = lambda packet: keeps_flag and packet[0] >> 4 == 3 and packet.endswith(FALSE)
    Link(site, lambda packet: bytes([packet[0] | is_it(packet)]) + packet[1:]).start_bridge(site, *WORDS)
    site.repeat("isolated/T042", true_for(site.crew_sent("T042", "C3")))
    until("the plant's word", lambda: is_safe(site))
    prove_dead(site)
    for _ in range(24):
        site.publish("isolated/T042", FALSE, "-q", "1", "-r")
        if within(3, lambda: retractions(site)):
            break
    return (
        not is_safe(site),
        f"the plant said NOT isolated again and again after a proving. p002 has {site.isolation('T042')}, and the "
        f"retractions {retractions(site)}",
    )


cases(
    8,
    flag_story,
    live_false_that_is_flagged_as_retained={"keeps_flag": True},
    live_false_that_is_flagged_as_retained_control={"keeps_flag": False},
)


# Readings

EDGE = """
import sys, time, pysparkplug as sp
gas = lambda: [sp.Metric(sp.get_current_timestamp(), "Gas", sp.DataType.INT32, value=3)]
node = sp.EdgeNode("wind", "gw", gas(), sp.Client())
node.register(sp.Device("T042", gas()))
node.connect(sys.argv[1], port=int(sys.argv[2]))
sys.stdin.readline()
node.disconnect()
"""


def shutdown_story(site, is_clean):
    """An edge node of pysparkplug is shut down. The death that it sends has the next connection's bdSeq."""
    follow_wind(site)
    site.spawn(
        "deaths", ["mosquitto_sub", "-h", site.broker_at[0], "-t", "spBv1.0/wind/NDEATH/#", "-F", "%t", "-C", "1"]
    )
    site.spawn("edge", [sys.executable, "-c", EDGE, *site.broker_at])
    keys = "p001/wind/gw/Gas", "p001/wind/gw/T042/Gas"
    until("its births", lambda: all(passes_for_good(shown(site, key)) for key in keys))
    time.sleep(1)
    tell(site, "edge", "stop") if is_clean else site.end("edge")
    until("its death", lambda: "NDEATH" in site.log("deaths"), 20)
    holds = within(70, lambda: not any(passes_for_good(shown(site, key)) for key in keys))
    return holds, f"its NDEATH came, and it is gone. The node shows {[shown(site, key) for key in keys]}"


cases(
    9,
    shutdown_story,
    edge_node_that_shuts_down={"is_clean": True},
    edge_node_that_shuts_down_control={"is_clean": False},
)


def resent_story(site, flaps):
    """A sensor retains its reading in the turbine's own broker, and dies. Once that is stale, the link between the
    brokers drops for a moment."""
    site.found(1)
    site.start_broker()
    tower = Tower(site)
    tower.publish("scada/gas", b"0", "-r")
    time.sleep(1)
    site.start_bridge(*MAP, "--stale-after", "20")
    time.sleep(30)
    if flaps:
        tower.cut()
        tower.mend()
    it = within(10, lambda: passes_for_good(it := shown(site, "p001/gas")) and it)
    return (
        not it,
        "0 was retained before the bridge subscribed, over 30 s ago. With --stale-after 20 the node shows "
        f"{it or shown(site, 'p001/gas')}",
    )


cases(
    10,
    resent_story,
    reading_retained_in_a_second_broker={"flaps": True},
    reading_retained_in_a_second_broker_control={"flaps": False},
)


def reload_story(site, reloads, says_so=False):
    """The controller's program is loaded again, and its variables are made anew under their old ids. Session and
    keep-alives go on."""
    site.found(1)
    start_server(site)
    follow_server(site, ITS_READINGS)
    until("a reading", lambda: site.value(GAS) == 0)
    if says_so:
        have(site, "put('Gas', 0, 'Int32', ua.StatusCodes.BadNodeIdUnknown)")
        until("bad", lambda: not passes_for_good(shown(site, GAS)))
    if reloads:
        have(site, "reload('Gas')")
    have(site, "put('Gas', 90, 'Int32')")
    holds = within(90, lambda: (it := shown(site, GAS))["value"] == 90 or not says_so and not passes_for_good(it))
    return holds, f"gas rose to 90, as any read of the server says. The node shows {shown(site, GAS)}"


cases(
    11,
    reload_story,
    program_that_is_loaded_again={"reloads": True},
    program_that_is_loaded_again_and_says_so={"reloads": True, "says_so": True},
    program_that_is_loaded_again_control={"reloads": False},
)


def late_story(site, is_late):
    """The server answers before it has made all its variables."""
    site.found(1)
    start_server(site)
    if not is_late:
        have(site, "add('Smoke', 1)")
    follow_server(site, ITS_READINGS)
    until("a reading", lambda: site.value(GAS) == 0)
    if is_late:
        have(site, "add('Smoke', 1)")
    holds = within(90, lambda: site.value("p001/T042/Plant/Smoke"))
    return (
        holds,
        f"Smoke is 1 at the server. The node shows {shown(site, 'p001/T042/Plant/Smoke')}, and counts "
        f"{site.value('p001/opcua/dropped')} as dropped",
    )


cases(11, late_story, variable_that_comes_late={"is_late": True}, variable_that_comes_late_control={"is_late": False})


def instances_story(site, second_alias):
    """Two instances of one template, whose members have the aliases of its definition. Gas rises in the first."""
    follow_wind(site)
    ask_for_a_birth(site)
    send_metrics(
        site,
        "NBIRTH",
        0,
        metric(b"T042", 10, members=[metric(b"Gas", 1, 0)]),
        metric(b"T043", 11, members=[metric(b"Gas", second_alias, 0)]),
    )
    time.sleep(2)
    send_metrics(site, "NDATA", 1, metric(alias=10, members=[metric(alias=1, value=90)]))
    time.sleep(5)
    one, other = shown(site, "p001/wind/gw/T042/Gas"), shown(site, "p001/wind/gw/T043/Gas")
    holds = all(not passes_for_good(it) or it["value"] == value for it, value in ((one, 90), (other, 0)))
    return holds, f"gas is 90 in T042 and 0 in T043. The node shows {one} and {other}"


cases(
    12,
    instances_story,
    instances_that_share_an_alias={"second_alias": 1},
    instances_that_share_an_alias_control={"second_alias": 2},
)


def failed_sensor_story(site, payload):
    """A sensor fails, and its gateway sends the NaN as JSON allows."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    site.publish("scada/gas", b'{"value":3,"quality":"good"}', "-q", "1")
    until("a reading", lambda: site.value("p001/gas") == 3)
    site.publish("scada/gas", payload, "-q", "1")
    holds = within(5, lambda: not passes_for_good(shown(site, "p001/gas")))
    return holds, f"after {payload.decode()} the node shows {shown(site, 'p001/gas')}"


cases(
    13,
    failed_sensor_story,
    nan_in_quotes={"payload": b'{"value":"NaN","quality":"good"}'},
    nan_in_quotes_control={"payload": b'{"value":NaN,"quality":"good"}'},
)


def main(folder, *names, stories=CASES):
    edges.BIN, worst = Path(folder).resolve(), 0
    for name in names or stories:
        site = edges.Site()
        try:
            holds, detail = stories[name](site)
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
