#!/usr/bin/env python3
"""Stories of the bridges beside a node that is old, cut off or full. They are played on the site of edges.py.

    unshare -nm sh -c 'ip link set lo up; python3 bridges.py BIN_DIR [CASE...]'
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import edges
import streams
from edges import ADA, SAM, WORDS, field, start_opcua, trust_the_refused, until, within

CASES = {}
PLANT = str(Path(__file__).resolve().parents[2] / "examples/plant")
MAP = ("--map", "scada/shared/=fleet/,scada/=p001/")
CONTROLLERS = ("--key", "fleet/people/cat.key", "--key", "fleet/people/cy.key")


def case(story):
    CASES[story.__name__] = story
    return story


def cut(site, node="p001"):
    host = site.address(node)[0]
    for way in "-s", "-d":
        subprocess.run(["iptables", "-A", "INPUT", "-p", "udp", way, host, "-j", "DROP"], check=True)


def heal():
    subprocess.run(["iptables", "-F", "INPUT"], check=True)


def reading(site, key, node="p001"):
    values = site.get(f"/v1/observed?key={key}", node)["values"]
    return values[0] if values else {}


def back_up(site):
    site.must("backup", "--dir", "fleet/p001", "backup")


def restore(site):
    shutil.rmtree(site.dir / "fleet/p001")
    (site.dir / "backup").rename(site.dir / "fleet/p001")


# The bridge takes its turbines from a register that is not current


def register_story(site, disk, link_is_down, bridge_first=True, named=()):
    site.found(4, register=True)
    site.start_broker()
    site.bridge_env()
    back_up(site)
    if disk == "kept":
        site.end("p001", signal.SIGTERM)
    (site.dir / "more").mkdir()
    (site.dir / "more/turbines.csv").write_text(f"name,latitude,longitude,platform,needs_isolation\nT050,54.3,6.5,p001,{str(disk != 'kept').lower()}\n")
    site.must("register", "change", "--register", "more", *CONTROLLERS, node="p002")
    site.must("lockout", "T050", *SAM, node="p002")
    site.must("dispatch", "T050", "C3", *SAM, node="p002")
    lockout = site.get("/v1/lockouts/T050", "p002")["lockout"]["id"]
    if disk != "kept":
        site.get("/v1/lockouts")
        site.start_bridge(*WORDS)
        site.say("T050", lockout, True)
        until("the plant's word", lambda: site.is_safe("T050", "p002"))
        site.end("bridge")
        site.end("p001")
        restore(site) if disk == "restored" else shutil.rmtree(site.dir / "fleet/p001/data")
    if link_is_down:
        cut(site)
    # As at a boot: the node, and then the bridge.
    site.start("p001")
    if not bridge_first:
        site.await_live("p001")
    site.start_bridge(*WORDS, *named)
    heal()
    site.await_live("p001")
    time.sleep(3)
    site.say("T050", lockout, False)
    if within(20, lambda: not site.is_safe("T050", "p002") and site.plants_retractions("T050")):
        return True, "the plant's NOT isolated was ordered"
    permit, _ = site.call("GET", "/v1/lockouts/T050/permit", node="p002")
    why = [line for line in site.log("bridge").splitlines() if "dropped" in line][-1:]
    return False, f"20 s after the plant said NOT isolated, live p001 and p002 say safe_to_board={site.is_safe('T050')}, {site.is_safe('T050', 'p002')}; the permit is {permit}. Bridge: {why}"


@case
def retraction_after_a_restore(site):
    return register_story(site, "restored", False)


@case
def retraction_after_a_restore_in_a_cut(site):
    return register_story(site, "restored", True)


@case
def retraction_after_an_empty_disk(site):
    return register_story(site, "empty", False)


@case
def retraction_after_a_plain_outage(site):
    return register_story(site, "kept", False)


@case
def retraction_after_a_plain_outage_and_a_slow_link(site):
    return register_story(site, "kept", True)


@case
def retraction_of_a_named_turbine_that_an_old_register_lacks(site):
    return register_story(site, "restored", True, named=("--turbine", "T042,T050"))


@case
def control_bridge_starts_once_the_node_is_live(site):
    return register_story(site, "restored", False, False)


# Marking a source stale writes back what a node that is not current holds


def start_turbine(site, name="T042"):
    host = f"{site.block}.202"
    site.spawn("turbine", [sys.executable, PLANT + "/turbine.py", ".", host, 4841, f"--name={name}"])
    until("the turbine", lambda: "listening" in site.log("turbine"))
    return f"[[source]]\nname = '{name}'\nurl = 'opc.tcp://{host}:4841/'\n"


def tell(site, who, line):
    site.running[who].stdin.write(line.encode() + b"\n")
    site.running[who].stdin.flush()


def old_disk_story(site, protocol, restores, link_is_late=True):
    site.found(4)
    if protocol == "opcua":
        key = "p001/T042/WROT/RotSpd"
        settings = start_turbine(site) + "nodes = ['nsu=urn:example:wind;s=WROT']"
        start = lambda: start_opcua(site, settings)
        start()
        trust_the_refused(site)
    else:
        key = "p001/wind/gateway/T042/RotSpd"
        site.start_broker()
        start = lambda: site.start_bridge("--sparkplug", "wind")
        start()
        site.spawn("turbine", [sys.executable, PLANT + "/edge_node.py", *site.broker_at])
    until("a reading", lambda: reading(site, key).get("value"))
    tell(site, "turbine", "RotSpd 0.0" if protocol == "opcua" else "0.0")
    until("0", lambda: reading(site, key).get("value") == 0)
    back_up(site)
    tell(site, "turbine", "RotSpd 14.5" if protocol == "opcua" else "14.5")
    until("14.5 everywhere", lambda: all(reading(site, key, it).get("value") == 14.5 for it in site.nodes))
    time.sleep(4)
    for name in ["opcua" if protocol == "opcua" else "bridge", "p001", "turbine"]:
        site.end(name)
    if restores:
        restore(site)
    if link_is_late:
        cut(site)
    site.start("p001")
    start()
    time.sleep(4)
    heal()
    site.await_live("p001")
    time.sleep(15)
    shown = {it: (lambda r: (r.get("value"), r.get("quality")))(reading(site, key, it)) for it in site.nodes}
    return all(value == 14.5 for value, _ in shown.values()), f"the last saved reading was 14.5, and the nodes show {shown}"


@case
def opcua_writes_back_a_backups_reading(site):
    return old_disk_story(site, "opcua", True)


@case
def sparkplug_writes_back_a_backups_reading(site):
    return old_disk_story(site, "sparkplug", True)


@case
def control_opcua_plain_restart(site):
    return old_disk_story(site, "opcua", False)


@case
def control_sparkplug_plain_restart(site):
    return old_disk_story(site, "sparkplug", False)


def empty_disk_story(site, empties, edge_lives):
    site.found(4)
    key = "p001/wind/gateway/T042/RotSpd"
    site.start_broker()
    work = ("--sparkplug", "wind", "--stale-after", "0")
    site.start_bridge(*work)
    site.spawn("turbine", [sys.executable, PLANT + "/edge_node.py", *site.broker_at])
    until("a reading", lambda: reading(site, key).get("value"))
    tell(site, "turbine", "0.0")
    until("0", lambda: all(reading(site, key, it).get("value") == 0 for it in site.nodes))
    time.sleep(4)
    site.end("bridge")
    site.end("p001")
    tell(site, "turbine", "14.5") if edge_lives else site.end("turbine")
    time.sleep(1)
    if empties:
        shutil.rmtree(site.dir / "fleet/p001/data")
    cut(site)
    site.start("p001")
    site.start_bridge(*work)
    time.sleep(4)
    heal()
    site.await_live("p001")
    time.sleep(20)
    it = reading(site, key, "p002")
    return it["quality"] == "stale" or it["value"] == 14.5, f"the edge node {'is at 14.5' if edge_lives else 'is dead'}, and p002 shows {it}"


@case
def sparkplug_dead_edge_stays_good(site):
    return empty_disk_story(site, True, False)


@case
def sparkplug_no_rebirth_is_asked(site):
    return empty_disk_story(site, True, True)


@case
def control_sparkplug_dead_edge_same_disk(site):
    return empty_disk_story(site, False, False)


@case
def control_sparkplug_rebirth_same_disk(site):
    return empty_disk_story(site, False, True)


# ... and what other writers have under its prefix


def neighbour_story(site, source):
    """The two examples of docs/how-to/mqtt.md and docs/how-to/opcua.md, side by side. The OPC UA server is off."""
    site.found(1)
    start_opcua(site, f"[[source]]\nname = '{source}'\nurl = 'opc.tcp://{site.block}.202:4841/'\nnodes = ['nsu=urn:example:wind;s=WROT']")
    keys = [f"p001/T042/meter{n}" for n in range(50)]
    lost, marked, n, end = [], 0, 0, time.monotonic() + 30
    while time.monotonic() < end:
        n += 1
        status, _ = site.call("POST", "/v1/observed", {"updates": [{"key": key, "set": n, "quality": "good"} for key in keys]})
        assert status == 200
        time.sleep(0.03)
        it = reading(site, keys[0])
        marked += it["quality"] == "stale"
        if it["value"] != n:
            lost.append((n, it["value"], it["quality"]))
    return not lost and not marked, f"of {n} saved writes, {marked} were read back as stale, and {len(lost)} with an older value (saved, read): {lost[:4]}"


@case
def opcua_overwrites_another_writer(site):
    return neighbour_story(site, "T042")


@case
def control_opcua_source_of_another_name(site):
    return neighbour_story(site, "T043")


# What an OPC UA server says beside a value

POWER = """
import asyncio, sys
from datetime import datetime, timezone
sys.path.insert(0, sys.argv[1])
from asyncua import Server, ua
from certificate import key_and_certificate
async def main(host, *flags):
    server = Server()
    await server.init()
    server.set_endpoint(f"opc.tcp://{host}:4841/")
    await server.set_application_uri("urn:example:turbine")
    key, certificate = await key_and_certificate(".", "turbine", host)
    await server.load_certificate(certificate)
    await server.load_private_key(key)
    server.set_security_policy([ua.SecurityPolicyType.Basic256Sha256_SignAndEncrypt])
    space = await server.register_namespace("urn:example:wind")
    named = ua.NodeId("Power", space), ua.QualifiedName("Power", space)
    power = await server.nodes.objects.add_variable_with_id(*named, ua.Variant(0.0, ua.VariantType.Double))
    unit = lambda it: ua.EUInformation(DisplayName=ua.LocalizedText(it))
    units = None if "no_unit" in flags else await power.add_property(0, "EngineeringUnits", unit("kW"))
    async def give(value, status=0):
        time = datetime(1601, 1, 1, tzinfo=timezone.utc) if "no_clock" in flags else datetime.now(timezone.utc)
        kind = ua.VariantType.Null if value is None else ua.VariantType.Double
        await server.write_attribute_value(power.nodeid, ua.DataValue(ua.Variant(value, kind), ua.StatusCode(status), SourceTimestamp=time))
    await (give(None, ua.StatusCodes.BadSensorFailure) if "bad" in flags else give(0.8 if "no_unit" in flags else 5000.0))
    async with server:
        print("listening", flush=True)
        await asyncio.to_thread(sys.stdin.readline)
        await units.write_value(unit("MW"))
        await give(5.0, 0x4000)  # SemanticsChanged
        await asyncio.sleep(200)
asyncio.run(main(*sys.argv[2:]))
"""
POWER_KEY = "p001/T042/Power"


def start_power(site, *flags):
    (site.dir / "turbine.log").unlink(missing_ok=True)
    site.spawn("turbine", [sys.executable, "-c", POWER, PLANT, f"{site.block}.202", *flags])
    until("the turbine", lambda: "listening" in site.log("turbine"))


def follow_power(site, *flags, settings=""):
    site.found(1)
    start_power(site, *flags)
    start_opcua(site, f"{settings}\n[[source]]\nname = 'T042'\nurl = 'opc.tcp://{site.block}.202:4841/'\nnodes = ['nsu=urn:example:wind;s=Power']")
    trust_the_refused(site)
    until("a reading", lambda: site.value(POWER_KEY) == 5000)


@case
def opcua_source_with_no_clock(site):
    follow_power(site, "no_clock", settings="stale_after_s = 5")
    site.end("opcua")
    is_stale = bool(within(25, lambda: reading(site, POWER_KEY)["stale"]))
    return is_stale, f"the bridge is dead, and the node shows {reading(site, POWER_KEY)}"


@case
def opcua_source_with_no_clock_and_the_usual_age(site):
    follow_power(site, "no_clock")
    return "stale_at" in reading(site, POWER_KEY), f"the node shows {reading(site, POWER_KEY)}"


@case
def opcua_unit_changes_in_a_session(site):
    follow_power(site)
    tell(site, "turbine", "MW")
    until("5", lambda: site.value(POWER_KEY) == 5)
    return reading(site, POWER_KEY)["unit"] == "MW", f"the source says 5 MW, and the node {reading(site, POWER_KEY)}"


MANY = POWER.split("    named =")[0] + """
    count, per_folder = int(flags[0]), int(flags[1])
    named = lambda it: (ua.NodeId(it, space), ua.QualifiedName(it, space))
    top = await server.nodes.objects.add_object_with_id(*named("F"))
    for at in range(count):
        if at % per_folder == 0:
            folder = await top.add_object_with_id(*named(f"G{at}"))
        variable = await folder.add_variable_with_id(*named(f"V{at}"), ua.Variant(1.0, ua.VariantType.Double))
        if "bad" in flags:
            bad = ua.DataValue(ua.Variant(None, ua.VariantType.Null), ua.StatusCode(ua.StatusCodes.BadSensorFailure))
            await server.write_attribute_value(variable.nodeid, bad)
    clock = await top.add_variable_with_id(*named("Clock"), ua.Variant(0.0, ua.VariantType.Double))
    async with server:
        print("listening", flush=True)
        while True:
            await clock.write_value(datetime.now().timestamp())
            await asyncio.sleep(1)
asyncio.run(main(*sys.argv[2:]))
"""
CLOCK_KEY = "p001/T042/F/Clock"


def serve_many(site, *flags):
    (site.dir / "turbine.log").unlink(missing_ok=True)
    site.spawn("turbine", [sys.executable, "-c", MANY, PLANT, f"{site.block}.202", *flags])
    until("the turbine", lambda: "listening" in site.log("turbine"))


def follows_many(site, *flags):
    site.found(1)
    serve_many(site, *flags)
    start_opcua(site, f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{site.block}.202:4841/'\nnodes = ['nsu=urn:example:wind;s=F']")
    trust_the_refused(site)
    return bool(within(60, lambda: site.value(CLOCK_KEY)))


@case
def opcua_folder_of_1010(site):
    return follows_many(site, 1010, 2000), f"the bridge's last words: {site.log('opcua').splitlines()[-1][-120:]}"


def follows_long_names(site, per_folder):
    site.found(1)
    server = MANY.replace('f"V{at}"', 'f"WindFarm.Turbine042.Nacelle.Gearbox.Bearing.Temperature{at}"')
    site.spawn("turbine", [sys.executable, "-c", server, PLANT, f"{site.block}.202", 2500, per_folder])
    until("the turbine", lambda: "listening" in site.log("turbine"), 200)
    start_opcua(site, f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{site.block}.202:4841/'\nnodes = ['nsu=urn:example:wind;s=F']")
    trust_the_refused(site)
    return bool(within(90, lambda: site.value(CLOCK_KEY))), f"the bridge's last words: {site.log('opcua').splitlines()[-1][-120:]}"


@case
def opcua_folder_of_2500_long_names(site):
    return follows_long_names(site, 5000)


@case
def control_opcua_five_folders_of_500_long_names(site):
    return follows_long_names(site, 500)


@case
def opcua_3000_bad_variables(site):
    assert follows_many(site, 3000, 500)
    site.end("turbine")
    serve_many(site, 3000, 500, "bad")
    time.sleep(20)
    fresh = 0
    for _ in range(60):
        time.sleep(1)
        fresh += time.time() - site.value(CLOCK_KEY) < 5
    return fresh > 50, f"the one good variable was fresh in {fresh} of 60 looks"


def next_session_story(site, flag, wanted):
    follow_power(site)
    site.end("turbine")
    start_power(site, flag)
    until("a session", lambda: site.log("opcua").count("subscribed") > 1)
    time.sleep(20)
    now = tuple(map(reading(site, POWER_KEY).get, ("value", "unit", "quality")))
    return now == wanted, f"the source came back with {flag}, and the node shows {now}"


@case
def opcua_unit_is_gone_in_the_next_session(site):
    return next_session_story(site, "no_unit", (0.8, None, "good"))


@case
def opcua_bad_at_the_start_of_a_session(site):
    return next_session_story(site, "bad", (5000, "kW", "bad"))


# Two variables of one browse name

TWO = """
import asyncio, sys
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
    for part, value in [("Gearbox", 140.0), ("Nacelle", 21.0)]:
        folder = await server.nodes.objects.add_object_with_id(ua.NodeId(part, space), ua.QualifiedName(part, space))
        await folder.add_variable_with_id(ua.NodeId(part + ".Temp", space), ua.QualifiedName("Temp", space), ua.Variant(value, ua.VariantType.Double))
    async with server:
        print("listening", flush=True)
        await asyncio.sleep(200)
asyncio.run(main(sys.argv[2]))
"""


def namesake_story(site, *nodes):
    site.found(1)
    host = f"{site.block}.202"
    site.spawn("turbine", [sys.executable, "-c", TWO, PLANT, host])
    until("the turbine", lambda: "listening" in site.log("turbine"), 30)
    start_opcua(site, f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{host}:4841/'\nnodes = {['nsu=urn:example:wind;s=' + it for it in nodes]}")
    trust_the_refused(site)
    until("the bridge", lambda: "subscribed" in site.log("opcua"))
    time.sleep(4)
    shown = {it["key"]: (it["value"], it.get("quality")) for it in site.get("/v1/observed?prefix=p001/")["values"]}
    return {140, 21} <= {value for value, _ in shown.values()}, f"the gearbox is at 140 and the nacelle at 21. The node has {shown}"


@case
def opcua_two_variables_share_a_key(site):
    return namesake_story(site, "Gearbox.Temp", "Nacelle.Temp")


@case
def control_opcua_their_folders(site):
    return namesake_story(site, "Gearbox", "Nacelle")


# A removal counts as a retraction


def motion(site, name, *act):
    site.must("motion", "draft", name, *act, "--via", "p002", node="p002")
    for n in 1, 2:
        site.must("motion", "approve", name, "--key", f"fleet/stewards/steward{n}.key", "--genesis", "fleet/genesis.json")
    site.must("motion", "propose", name, node="p002")


@case
def opcua_retraction_beside_a_turbine_that_the_register_lacks(site):
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    until("the word", lambda: site.is_safe("T042", "p002"))
    source = start_turbine(site) + edges.OPCUA_WORD
    serve = f"[serve]\nhost = '{site.block}.201'\nport = 4840\nturbines = ['T050']\n"
    start_opcua(site, serve + source + source.replace("T042", "T050"))
    trust_the_refused(site)
    is_ordered = bool(within(30, lambda: not site.is_safe("T042", "p002") and site.plants_retractions("T042")))
    return is_ordered, f"T042's word was {'' if is_ordered else 'not '}taken back. {site.log('opcua')[-300:]}"


def readmission_story(site, saw_false):
    site.found(5, register=True)
    settings = start_turbine(site) + edges.OPCUA_WORD
    if not saw_false:
        tell(site, "turbine", "Isolated true")
    start_opcua(site, settings)
    trust_the_refused(site)
    time.sleep(5)
    site.crew_sent("T042", "C3")
    tell(site, "turbine", "Isolated true")
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    motion(site, "out.json", "remove", "p001")
    retraction = site.get("/v1/lockouts/T042", "p002")["lockout"]["retraction"]
    assert retraction and not site.is_safe("T042", "p002")
    time.sleep(8)
    site.must("new", "key", "--dir", "fleet/p001")
    motion(site, "in.json", "readmit", "p001", "fleet/p001/next.key.pub")
    time.sleep(3)
    site.await_live("p001")
    if within(15, lambda: site.is_safe("T042", "p002")):
        return False, f"the removal was retraction {retraction}. The boolean never changed, and nobody spoke, yet T042 is safe to board again"
    return True, "T042 stays unsafe after the readmission"


@case
def opcua_answers_a_removal(site):
    return readmission_story(site, True)


@case
def control_opcua_that_never_read_false(site):
    return readmission_story(site, False)


# An OPC UA session that has been held up, and a server that is not running

ROTOR_KEY = "p001/T042/WROT/RotSpd"


# It keeps a session for longer than it is asked to, and a subscription for so many publishing intervals at most.
PATIENT = POWER.split("        await asyncio.to_thread")[0] + """
        server.iserver.min_session_timeout_ms, server.iserver.max_lifetime_count = 600_000, int(flags[0])
        print("patient", flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            await give(float(line))
asyncio.run(main(*sys.argv[2:]))
"""


def held_up_story(site, seconds, lifetime):
    site.found(1)
    site.spawn("turbine", [sys.executable, "-c", PATIENT, PLANT, f"{site.block}.202", lifetime])
    until("the turbine", lambda: "patient" in site.log("turbine"))
    start_opcua(site, f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{site.block}.202:4841/'\nnodes = ['nsu=urn:example:wind;s=Power']")
    trust_the_refused(site)
    until("a reading", lambda: site.value(POWER_KEY))
    site.end("p001")
    tell(site, "turbine", "1")
    until("the bridge to wait", lambda: "saving is held up" in site.log("opcua"))
    tell(site, "turbine", "2")
    time.sleep(seconds)
    site.start("p001")
    for power in 2, 3:
        if not within(30, lambda: [reading(site, POWER_KEY).get(it) for it in ("value", "quality")] == [power, "good"]):
            return False, f"the node was away for {seconds} s. The turbine says {power}, and the node {reading(site, POWER_KEY)}"
        tell(site, "turbine", "3")
    return True, "the node shows the change from while it was away, and the next"


@case
def opcua_node_is_away_for_70_s(site):
    return held_up_story(site, 70, 1000)


@case
def control_opcua_source_ends_a_short_subscription(site):
    return held_up_story(site, 20, 12)


@case
def opcua_server_says_that_it_has_failed(site):
    site.found(4, register=True)
    start_opcua(site, start_turbine(site) + "nodes = ['nsu=urn:example:wind;s=WROT']\n" + edges.OPCUA_WORD)
    trust_the_refused(site)
    until("its first false", lambda: site.plants_retractions("T042"))
    site.crew_sent("T042", "C3")
    tell(site, "turbine", "Isolated true")
    shown = lambda: (site.is_safe("T042", "p002"), reading(site, ROTOR_KEY).get("quality"))
    until("its word and its reading", lambda: shown() == (True, "good"))
    tell(site, "turbine", "State Failed")
    if not within(30, lambda: shown() == (False, "stale")):
        return False, f"its server's state is Failed. Whether T042 is safe to board, and its reading's quality: {shown()}"
    tell(site, "turbine", "State Running")
    until("its reading again", lambda: shown()[1] == "good")
    return bool(within(30, lambda: shown() == (True, "good"))), f"its server runs again, and is read afresh: {shown()}"


# A retraction from before the lockout


def stuck_story(site, saw_false=True, earlier_lockout=False, retracts=True):
    site.found(4, register=True)
    settings = start_turbine(site) + edges.OPCUA_WORD
    if not saw_false:
        tell(site, "turbine", "Isolated true")
    start_opcua(site, settings)
    trust_the_refused(site)
    if saw_false:
        until("its first false", lambda: site.plants_retractions("T042"))
        tell(site, "turbine", "Isolated true")
    time.sleep(5)
    if earlier_lockout:
        site.must("lockout", "T042", *SAM, node="p001")
        until("the plant's word", lambda: site.get("/v1/lockouts/T042")["lockout"]["isolation"])
    if retracts:
        # The ledger itself would keep the plant from answering a person's.
        token = site.token("script", "telemetry")
        said = json.loads(site.call("POST", "/v1/turbines/T042/isolation", {"isolated": False}, token=token)[1])
        until("its verdict", lambda: site.get(f"/v1/decisions/{said['id']}")["status"] == "final")
    if earlier_lockout:
        site.must("release", "T042", *SAM, node="p001")
    site.crew_sent("T042", "C3")
    if retracts:
        holds, words = edges.stays_unsafe(site, "a script said NOT isolated before the lockout, and the boolean has not changed. Then")
        if not holds:
            return holds, words
        before = len(site.plants_retractions("T042"))
        tell(site, "turbine", "Isolated false")
        until("its false", lambda: len(site.plants_retractions("T042")) > before)
        tell(site, "turbine", "Isolated true")
    is_safe = bool(within(60, lambda: site.is_safe("T042", "p002")))
    return is_safe, f"the boolean has turned true since the last retraction, and T042 is {'' if is_safe else 'not '}safe to board"


@case
def opcua_stuck_true_and_a_retraction_before_the_lockout(site):
    return stuck_story(site)


@case
def opcua_true_from_the_start_and_a_retraction_before_the_lockout(site):
    return stuck_story(site, saw_false=False)


@case
def opcua_stuck_true_and_a_retraction_under_the_last_lockout(site):
    return stuck_story(site, earlier_lockout=True)


@case
def control_opcua_turns_true_before_two_lockouts(site):
    return stuck_story(site, earlier_lockout=True, retracts=False)


# NOT isolated at a node whose disk is full


def full_disk_story(site, fills):
    site.found(4, register=True)
    site.end("p001", signal.SIGTERM)
    data = site.dir / "fleet/p001/data"
    data.rename(data.with_name("was"))
    data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", data], check=True)
    try:
        shutil.copytree(data.with_name("was"), data, dirs_exist_ok=True)
        site.start("p001")
        site.await_live("p001")
        site.start_broker()
        site.start_bridge(*WORDS)
        lockout = site.crew_sent("T042", "C3")
        site.say("T042", lockout, True)
        until("the plant's word", lambda: site.is_safe("T042"))
        if fills:
            subprocess.run(["dd", "if=/dev/zero", f"of={data}/filler", "bs=4k"], capture_output=True)
            until("the disk to fail", lambda: site.call("POST", "/v1/turbines/T044/isolation", {"isolated": False})[0] == 503
                  or site.get("/v1/status").get("disk_failure"))
        site.say("T042", lockout, False)
        time.sleep(5)
        said = site.command("isolated", "T042", "--no-longer", node="p001")
        status, state = site.get("/v1/status"), site.state("T042")
        here = site.get("/v1/lockouts/T042").get("safe_to_board")
        permit = site.call("GET", "/v1/lockouts/T042/permit")[0]
        return not state["safe_to_board"], (
            f"5 s after the plant said NOT isolated p001 is {status['state']}, safe_to_board is {here} there and {site.is_safe('T042', 'p002')} at p002, "
            f"its permit is {permit}, and the bridge's own topic says {state['safe_to_board']}. The operator's command: {said[0]} {said[1].splitlines()[-1:]}")
    finally:
        subprocess.run(["umount", "-l", data])


@case
def bridge_says_safe_while_it_owes_a_retraction(site):
    return full_disk_story(site, True)


@case
def control_retraction_that_is_saved(site):
    return full_disk_story(site, False)


# A new message is taken for a replay


def replay_story(site, broker_ends, pauses):
    site.found(1)
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/")
    say = lambda word: site.publish("scada/brake", word.encode(), "-q", "1")
    site.running["broker"].send_signal(signal.SIGUSR1)
    until("the broker to save", (site.dir / "mosquitto.db").exists)
    for word in "released", "applied":
        say(word)
        until(word, lambda: site.value("p001/brake") == word)
    time.sleep(1)
    site.end("broker", broker_ends)
    site.start_broker()
    until("the bridge", lambda: site.log("bridge").count("subscribed") == 2)
    time.sleep(1)
    if pauses:
        # The bridge's own connection, and no other, loses its packets for a while.
        rows = [line.split() for line in open("/proc/net/tcp")][1:]
        [port] = [str(int(it[1].split(":")[1], 16)) for it in rows if it[2].endswith(":075B") and it[3] == "01"]
        for way in "--sport", "--dport":
            subprocess.run(["iptables", "-A", "INPUT", "-p", "tcp", way, port, "-j", "DROP"], check=True)
    say("released")
    if pauses:
        until("the bridge", lambda: site.log("bridge").count("subscribed") == 3)
    within(10, lambda: site.value("p001/brake") == "released")
    return site.value("p001/brake") == "released", f"the plant's last word was 'released', and the node has {site.value('p001/brake')!r}; malformed: {site.value('p001/mqtt/malformed')}"


@case
def new_message_taken_for_a_replay(site):
    return replay_story(site, signal.SIGKILL, True)


@case
def control_replay_no_broken_connection(site):
    return replay_story(site, signal.SIGKILL, False)


@case
def control_replay_no_broker_crash(site):
    return replay_story(site, signal.SIGTERM, True)


# A NOT isolated that the bridge may miss


def is_retracted(site, turbine, after, is_lost=False):
    is_ordered = bool(within(30, lambda: not site.is_safe(turbine, "p002") and (is_lost or site.plants_retractions(turbine))))
    return is_ordered, f"{after}, the plant's NOT isolated was {'' if is_ordered else 'not '}ordered. {edges.last_words(site)}"


def autosave(site):
    site.running["broker"].send_signal(signal.SIGUSR1)
    until("the broker to save", (site.dir / "mosquitto.db").exists)


@case
def bridge_restarts_on_a_full_disk(site):
    site.found(4, register=True)
    (disk := site.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk], check=True)
    try:
        site.start_broker()
        site.start_bridge(*WORDS, *MAP, "--notes", disk)
        until("both jobs", lambda: site.log("bridge").count("subscribed") == 2)
        site.crew_sent("T043", "C3")
        site.end("bridge", signal.SIGTERM)
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
        site.say("T043", None, False)
        scada(site, "rpm", 11.4)
        site.spawn("bridge", site.bridge_command, site.bridge_env())
        holds, said = is_retracted(site, "T043", "with the disk of the notes full")
        rpm = within(20, lambda: site.value("p001/rpm"))
        return holds and rpm == 11.4, f"{said}. The reading is {rpm}"
    finally:
        subprocess.run(["umount", "-l", disk])


def power_cut_story(site, true_is_ordered):
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T042", "C3")
    if not true_is_ordered:
        site.end("bridge")
    site.say("T042", lockout, True)
    if true_is_ordered:
        until("the word", lambda: site.is_safe("T042", "p002"))
        site.end("bridge")
    autosave(site)
    site.say("T042", lockout, False)
    site.end("broker")
    site.start_broker()
    site.start_bridge(*WORDS)
    until("the old word to fall", lambda: not site.is_safe("T042", "p002"), 30)
    if not (said := edges.stays_unsafe(site, "the broker lost the plant's NOT isolated. Then"))[0]:
        return said
    site.say("T042", lockout, True)
    is_safe = bool(within(30, lambda: site.is_safe("T042")))
    return is_safe, f"the old word counted for nothing. After the plant's next, safe_to_board is {is_safe}"


@case
def false_lost_when_broker_and_bridge_crash(site):
    return power_cut_story(site, True)


@case
def false_lost_behind_a_true_that_no_bridge_had_heard(site):
    return power_cut_story(site, False)


@case
def first_false_lost_when_broker_and_bridge_crash(site):
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.crew_sent("T043", "C3")
    site.end("bridge")
    autosave(site)
    site.say("T043", None, False)
    site.end("broker")
    site.start_broker()
    site.start_bridge(*WORDS)
    return is_retracted(site, "T043", "for a turbine that needs no isolation", is_lost=True)


def lost_first_false_story(site, is_repeated):
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.crew_sent("T044", "C4")
    autosave(site)
    site.running["bridge"].send_signal(signal.SIGSTOP)
    site.end("broker")
    # It comes back for a moment, in which the bridge does not.
    site.start_broker()
    site.say("T043", None, False)
    if is_repeated:
        site.repeat("isolated/T043", '{"isolated": false}')
    site.end("broker")
    site.start_broker()
    site.running["bridge"].send_signal(signal.SIGCONT)
    until("the bridge", lambda: site.log("bridge").count("subscribed") == 2)
    time.sleep(5)
    site.crew_sent("T043", "C3", by_hand=is_repeated)
    is_safe = site.is_safe("T043", "p002")
    return not is_safe, f"the broker lost the plant's first NOT isolated. Under the next lockout, safe_to_board is {is_safe}"


@case
def first_false_lost_before_the_lockout(site):
    return lost_first_false_story(site, is_repeated=False)


@case
def control_first_false_lost_before_the_lockout_and_repeated(site):
    return lost_first_false_story(site, is_repeated=True)


def dead_bridge_story(site, harm, word_by="plant"):
    """A power cut takes node and bridge, and only the node comes back."""
    site.found(4, register=True)
    back_up(site)
    site.start_broker()
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T042", "C3")
    site.say("T042", lockout, True) if word_by == "plant" else site.must("isolated", "T042", node="p001")
    until("the word", lambda: site.is_safe("T042", "p002"))
    site.end("p001")
    site.end("bridge")
    harm()
    site.start("p001")
    site.say("T042", lockout, False)
    site.await_live("p001")
    return is_retracted(site, "T042", "with the bridge dead", is_lost=True)


@case
def bridge_stays_dead_and_the_disk_is_lost(site):
    return dead_bridge_story(site, lambda: shutil.rmtree(site.dir / "fleet/p001/data"), "operator")


def damage_databases(site, *names):
    for name in names:
        for file in (site.dir / "fleet/p001/data").glob(f"{name}.sqlite*"):
            file.write_bytes(b"[" * file.stat().st_size)


@case
def bridge_stays_dead_and_the_archive_is_damaged(site):
    return dead_bridge_story(site, lambda: damage_databases(site, "archive"), "operator")


@case
def bridge_stays_dead_and_both_databases_are_damaged(site):
    return dead_bridge_story(site, lambda: damage_databases(site, "archive", "spare"), "operator")


@case
def bridge_stays_dead_and_the_backup_is_from_before_it(site):
    return dead_bridge_story(site, lambda: restore(site))


def turns_unsafe(site, turbine, after, seconds=40):
    is_unsafe = bool(within(seconds, lambda: not site.is_safe(turbine, "p002")))
    return is_unsafe, f"{after}, {turbine} is {'not' if is_unsafe else 'still'} safe to board"


def misses_the_dead_bridge(site, turbine):
    """A second bridge brings a plant's word. That must not answer for the bridge that is dead."""
    token, lockout = site.token("second", "telemetry"), site.get(f"/v1/lockouts/{turbine}")["lockout"]
    post = lambda path, body: json.loads(site.call("POST", path, body, token=token)[1])
    ticket = post("/v1/listening", {"bridge": "second"})["ticket"]
    line = {"turbine": turbine, "connection": 7, "isolated": lockout["id"], "quiet_s": 0}
    word = {"isolated": True, "connection": 7, "lockout": lockout["id"], "after": lockout["retraction"]}
    seen = []
    for second in range(20):
        ticket = post("/v1/listening", {"bridge": "second", "ticket": ticket, "turbines": [line]})["ticket"]
        if second == 10:
            post(f"/v1/turbines/{turbine}/isolation", word)
        time.sleep(1)
        state = site.get(f"/v1/lockouts/{turbine}", "p002")["isolation_state"]
        seen.append(state["why"] or state["state"])
    return "isolated" not in seen and seen[-1] == "bridge_silent", f"with its first bridge dead, p002 had {turbine} as {seen}"


def give_the_word(site, turbine):
    retraction = site.get(f"/v1/lockouts/{turbine}")["lockout"]["retraction"]
    site.must("isolated", turbine, *(("--after", retraction) if retraction else ()), node="p001")
    until("the operator's word", lambda: site.is_safe(turbine, "p002"))


def listened_to(site, turbine, is_backed_up=False):
    """A crew is sent to a turbine whose bridge has been there for a while."""
    site.found(4, register=True)
    if is_backed_up:
        back_up(site)
    site.start_broker()
    site.start_bridge(*WORDS)
    until("p001 to catch up", lambda: site.get("/v1/status")["observed_caught_up"])
    lockout = site.crew_sent(turbine, "C3")
    time.sleep(5)
    return lockout


@case
def bridge_is_stuck_on_its_log(site):
    site.found(4, register=True)
    site.start_broker()
    command = [edges.BIN / "tidewatch", "mqtt", "--broker", "%s:%d" % site.broker_at, "--isolation", "isolated/", "--turbine", "T042"]
    bridge = subprocess.Popen(command, env=site.bridge_env(), stderr=subprocess.PIPE)
    site.started.append(bridge)
    while b"subscribed" not in bridge.stderr.readline():
        pass
    lockout = site.crew_sent("T042", "C3")
    site.say("T042", lockout, True)
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    # Each is logged, and nobody reads that any more.
    site.mosquitto("mosquitto_pub", "isolated/" + "x" * 250, "-l", "-q", "1", payload=b"null\n" * 600)
    time.sleep(3)
    site.say("T042", lockout, False)
    return turns_unsafe(site, "T042", "the bridge is stuck, and its plant has said NOT isolated. Then")


@case
def bridge_dies_again_and_again(site):
    edges.isolated_over_mqtt(site)
    until("the word at p002", lambda: site.is_safe("T042", "p002"))
    site.hush()
    site.end("bridge")
    for _ in range(15):
        site.start_bridge(*WORDS)
        time.sleep(0.2)
        site.end("bridge")
        time.sleep(1)
    return turns_unsafe(site, "T042", "after 15 starts of its bridge, each cut short", 2)


@case
def next_lockout_with_the_bridge_still_dead(site):
    listened_to(site, "T043")
    site.end("bridge")
    until("it to be unknown", lambda: not site.is_safe("T043", "p002"))
    site.must("clear", "C3", *SAM, node="p001")
    site.must("release", "T043", *SAM, node="p001")
    site.crew_sent("T043", "C3", by_hand=False)
    return turns_unsafe(site, "T043", "with no word under this lockout, and a dead bridge", 20)


@case
def turbine_is_registered_while_the_bridge_is_dead(site):
    listened_to(site, "T042")
    site.end("bridge")
    add_turbines(site, "T050,54.3,6.5,p001,false")
    until("p001 to have it", lambda: "T050" in json.dumps(site.get("/v1/register")))
    site.crew_sent("T050", "C4")
    site.say("T050", None, False)
    return misses_the_dead_bridge(site, "T050")


def named_story(site, protocol):
    site.found(4, register=True)
    if protocol == "opcua":
        start_opcua(site, start_turbine(site, "T050") + edges.OPCUA_WORD)
        trust_the_refused(site)
    else:
        site.start_broker()
        site.start_bridge(*WORDS, "--turbine", "T042,T050")
    time.sleep(10)
    site.end(protocol)
    time.sleep(15)
    add_turbines(site, "T050,54.3,6.5,p001,false")
    until("p001 to have it", lambda: "T050" in json.dumps(site.get("/v1/register")))
    site.crew_sent("T050", "C4")
    return misses_the_dead_bridge(site, "T050")


@case
def named_turbine_is_registered_while_the_bridge_is_dead(site):
    return named_story(site, "bridge")


@case
def named_turbine_is_registered_while_the_opcua_bridge_is_dead(site):
    return named_story(site, "opcua")


@case
def node_dies_again_and_again(site):
    edges.isolated_over_mqtt(site)
    time.sleep(3)
    site.end("bridge")
    for _ in range(6):
        site.end("p001")
        site.start("p001")
        time.sleep(8)
    return turns_unsafe(site, "T042", "its bridge is dead, and its node has started six times since. Then", 1)


@case
def bridge_dies_in_a_cut_and_the_disk_is_lost(site):
    listened_to(site, "T042")
    give_the_word(site, "T042")
    cut(site)
    site.end("bridge")
    time.sleep(15)
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001/data")
    heal()
    site.start("p001")
    site.await_live("p001")
    return turns_unsafe(site, "T042", "its bridge is dead, and the node has lost all memory of it. Then")


def early_backup_story(site, turbine):
    listened_to(site, turbine, is_backed_up=True)
    if turbine == "T042":
        give_the_word(site, turbine)
    site.end("p001")
    site.end("bridge")
    restore(site)
    site.start("p001")
    site.await_live("p001")
    return turns_unsafe(site, turbine, "its bridge is dead, and the backup is from before that. Then")


@case
def operators_word_and_a_backup_from_before_the_dead_bridge(site):
    return early_backup_story(site, "T042")


@case
def no_word_needed_and_a_backup_from_before_the_dead_bridge(site):
    return early_backup_story(site, "T043")


@case
def second_opcua_bridge_hides_the_death_of_the_first(site):
    edges.isolated_over_opcua(site)
    until("the word at p002", lambda: site.is_safe("T042", "p002"))
    # It has the turbine's former address.
    (site.dir / "second.toml").write_text(f"pki = 'second'\n[[source]]\nname = 'T042'\nurl = 'opc.tcp://{site.block}.209:4840/'\n"
                                          + edges.OPCUA_WORD)
    site.spawn("second", [edges.BIN / "tidewatch-opcua", "second.toml"], site.bridge_env())
    time.sleep(5)
    site.must("isolated", "T042", node="p001")
    if not (said := edges.stays_unsafe(site, "the operator gave the word beside a bridge with no server. Then"))[0]:
        return said
    site.end("opcua")
    return turns_unsafe(site, "T042", "the only bridge that heard its plant is dead. Then")


class Meddler(edges.Between):
    """Between a bridge and p001. It holds back the requests that `holds` picks."""

    def __init__(self, site, holds):
        self.site, self.holds = site, holds
        super().__init__(self, lambda _, answer: answer)
        self.server.handle_error = lambda *_: None  # The node ends before it does.

    block = property(lambda self: self.site.block)

    def call(self, method, path, body, headers):
        while self.holds(path):
            time.sleep(0.1)
        return self.site.call(method, path, body, token=self.site.bridge_env()["TIDEWATCH_TOKEN"], headers=headers)


@case
def word_before_the_node_has_heard_of_its_bridge(site):
    site.found(4, register=True)
    site.start_broker()
    env = site.bridge_env()
    env["TIDEWATCH_URL"] = Meddler(site, lambda path: path == "/v1/listening").url
    site.spawn("bridge", [edges.BIN / "tidewatch", "mqtt", "--broker", "%s:%d" % site.broker_at, *WORDS], env)
    until("the bridge", lambda: "subscribed" in site.log("bridge"))
    site.say("T042", site.crew_sent("T042", "C3"), True)
    within(10, lambda: site.is_safe("T042", "p002"))
    site.end("bridge")
    return turns_unsafe(site, "T042", "its bridge has died, and had never said that it listens. Then", 30)


@case
def true_at_the_end_of_a_long_queue(site):
    """The queue takes over 10 s to read. The broker may have lost a false behind it."""
    site.found(4, register=True)
    site.start_broker(settings="max_inflight_messages 1\n")
    site.start_bridge(*WORDS, *V3)
    lockout = site.crew_sent("T042", "C3")
    site.end("bridge")
    said = lambda it: json.dumps({"lockout": lockout, "isolated": it}).encode()
    for isolated in [True, False] * 50:
        site.publish("isolated/T043", said(isolated), "-q", "1")
    site.publish("isolated/T042", said(True), "-q", "1")
    slowly = Meddler(site, lambda path: path == "/v1/turbines/T043/isolation" and time.sleep(0.3))
    site.spawn("bridge", site.bridge_command, {**site.bridge_env(), "TIDEWATCH_URL": slowly.url})
    until("the queue", lambda: site.log("bridge").count("isolated=false") == 50 or site.is_safe("T042"), 120)
    if within(10, lambda: site.get("/v1/lockouts/T042")["lockout"]["isolation"]):
        return False, "a true that had waited in the broker was passed on"
    site.say("T042", lockout, True)
    is_heard = bool(within(30, lambda: site.is_safe("T042")))
    return is_heard, f"the plant said it afresh, and that was {'' if is_heard else 'not '}passed on"


@case
def opcua_retraction_while_the_archive_is_slow(site):
    site.found(4, register=True)
    settings = start_turbine(site) + edges.OPCUA_WORD
    site.bridge_env()
    asked, meddler = [], Meddler(site, lambda path: False)
    start_opcua(site, settings, {"TIDEWATCH_URL": meddler.url})
    trust_the_refused(site)
    until("its first false", lambda: site.plants_retractions("T042"))
    site.crew_sent("T042", "C3")
    tell(site, "turbine", "Isolated true")
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    meddler.holds = lambda path: path.startswith("/v1/order") and not asked.append(path)
    site.must("isolated", "T042", "--no-longer", node="p001")
    until("the bridge to ask whose that was", lambda: asked)
    before = len(site.plants_retractions("T042"))
    tell(site, "turbine", "Isolated false")
    is_heard = bool(within(10, lambda: len(site.plants_retractions("T042")) > before))
    return is_heard, f"while the order could not be read, the plant's NOT isolated was {'' if is_heard else 'not '}heard in 10 s"


@case
def bridges_that_have_gone_leave_no_room(site):
    site.found(1, register=True)
    listen = lambda bridge, names: site.call("POST", "/v1/listening", {"bridge": bridge, "turbines": [{"turbine": it, "connection": 1} for it in names]})[0]
    for at in range(4):
        assert listen(f"trial{at}", [f"X{n}" for n in range(1, 1001)]) == 200
    has_room = bool(within(40, lambda: listen("real", ["T042"]) == 200))
    return has_room, f"after 4,000 listeners that said no more, a real one is {'taken' if has_room else 'turned away'}"


@case
def control_an_operators_word_retires_a_dead_bridge(site):
    listened_to(site, "T043")
    site.end("bridge")
    until("it to be unknown", lambda: not site.is_safe("T043", "p002"))
    give_the_word(site, "T043")
    site.must("clear", "C3", *SAM, node="p001")
    site.must("release", "T043", *SAM, node="p001")
    site.crew_sent("T043", "C3")
    stands = not within(15, lambda: not site.is_safe("T043", "p002"))
    return stands, f"under its next lockout, the word by hand {'stands' if stands else 'does not count'}"


@case
def no_while_the_bridge_is_away_and_no_word_stands(site):
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.crew_sent("T043", "C3")
    site.end("bridge")
    site.publish("isolated/T043", b'{"isolated": false}', "-q", "1")
    site.start_bridge(*WORDS)
    return is_retracted(site, "T043", "from the broker's queue")


@case
def disk_hangs(site):
    lockout = edges.isolated_over_mqtt(site)
    site.crew_sent("T043", "C4")
    is_safe = lambda: [(site.is_safe(it, "p002"), site.state(it)["safe_to_board"]) for it in ("T042", "T043")]
    until("both to be safe", lambda: is_safe() == [(True, True)] * 2)
    hang = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=300s"]
    site.spawn("strace", ["strace", "-f", "-o", "/dev/null", *hang, "-p", site.running["p001"].pid])
    until("strace", lambda: "attached" in site.log("strace"))
    for turbine in "T042", "T043":
        site.publish("isolated/T044", b"rubbish", "-q", "1")
        site.say(turbine, lockout, False)
        time.sleep(1)
    holds = within(15, lambda: is_safe() == [(False, False)] * 2)
    said = f"p001's flushes hang, and its plant said NOT isolated twice. Safe at p002 and on the bridge's topic: {is_safe()}"
    site.end("strace")
    return bool(holds), said


@case
def archive_hangs(site):
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T042", "C3")
    threads = Path(f"/proc/{site.running['p001'].pid}/task").iterdir()
    archive = next(it.name for it in threads if (it / "comm").read_text() == "archive\n")
    site.spawn("strace", ["strace", "-o", "/dev/null", "-e", "inject=all:delay_enter=300s", "-p", archive])
    until("strace", lambda: "attached" in site.log("strace"))
    site.say("T042", lockout, True)
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    site.say("T042", lockout, False)
    is_heard = bool(within(10, lambda: not site.is_safe("T042")))
    site.end("strace")
    return is_heard, f"p001's archive hangs, and its plant's NOT isolated was {'' if is_heard else 'not '}heard in 10 s"


def stranger_story(site, node_knows_of_the_cut):
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    cut(site)
    (site.dir / "more").mkdir()
    (site.dir / "more/turbines.csv").write_text("name,latitude,longitude,platform,needs_isolation\nT050,54.3,6.5,p001,false\n")
    site.must("register", "change", "--register", "more", *CONTROLLERS, node="p002")
    site.must("lockout", "T050", *SAM, node="p002")
    site.must("dispatch", "T050", "C3", *SAM, node="p002")
    site.say("T050", None, False)
    if node_knows_of_the_cut:
        until("p001 to know of the cut", lambda: site.get("/v1/status")["state"] != "live")
    time.sleep(5 if node_knows_of_the_cut else 1)
    site.end("bridge")
    heal()
    site.await_live("p001")
    return is_retracted(site, "T050", "for a turbine that was added in a cut")


@case
def stranger_in_a_cut_and_the_bridge_ends(site):
    return stranger_story(site, True)


@case
def stranger_early_in_a_cut_and_the_bridge_ends(site):
    return stranger_story(site, False)


@case
def retraction_at_a_node_restarted_on_a_full_disk(site):
    return retraction_after_a_start_on_a_full_disk(site, "true")


@case
def retraction_at_a_node_restored_to_a_full_disk(site):
    return retraction_after_a_start_on_a_full_disk(site, "rm *-shm *-wal")


@case
def retraction_at_a_node_whose_new_disk_is_full(site):
    return retraction_after_a_start_on_a_full_disk(site, "rm -r *")


def retraction_after_a_start_on_a_full_disk(site, harm):
    site.found(4, register=True)
    site.end("p001", signal.SIGTERM)
    data = site.dir / "fleet/p001/data"
    data.rename(data.with_name("was"))
    data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "tmpfs", data], check=True)
    try:
        shutil.copytree(data.with_name("was"), data, dirs_exist_ok=True)
        site.start("p001")
        site.await_live("p001")
        site.start_broker()
        site.start_bridge(*WORDS)
        lockout = site.crew_sent("T042", "C3")
        site.say("T042", lockout, True)
        until("the plant's word", lambda: site.is_safe("T042", "p002"))
        site.end("p001", signal.SIGTERM)
        subprocess.run(harm, shell=True, cwd=data, check=True)
        subprocess.run(["dd", "if=/dev/zero", f"of={data}/filler", "bs=4k"], capture_output=True)
        site.start("p001")
        site.say("T042", lockout, False)
        is_heard = bool(within(45, lambda: not site.is_safe("T042", "p002")))
        if not is_heard:
            return False, f"the plant's NOT isolated was not ordered. {site.log('p001')[-300:]}"
        (data / "filler").unlink()
        saves = lambda: site.call("POST", "/v1/observed", {"updates": [{"key": "p001/r", "set": 1}]})[0] == 200
        return bool(within(60, saves)), f"the retraction was ordered, and then room was made. {site.log('p001')[-300:]}"
    finally:
        subprocess.run(["umount", "-l", data])


# A crashed broker's queue, with numbers that skip or come round


def scada(site, topic, *payloads, flags=()):
    lines = "".join(json.dumps(it) + "\n" for it in payloads)
    site.mosquitto("mosquitto_pub", f"scada/{topic}", "-q", "1", "-l", *flags, payload=lines.encode())


def mark(site, number):
    """Waits for the bridge to have saved all that came before. A full queue may drop a mark."""
    until("a mark", lambda: scada(site, "mark", number) or within(5, lambda: site.value("p001/mark") == number), 200)


def timed(value):
    return {"value": value, "timestamp": int(time.time() * 1000), "quality": "good"}


def winds(site, count):
    for at in range(0, count, 5000):
        scada(site, "wind", *map(timed, range(at, min(at + 5000, count))))


def await_winds(site, count):
    """A mark that waits behind them is said again, and would take one more number."""
    until("the winds", lambda: site.value("p001/wind") == count - 1, 200)


def old_queue_story(site, before=0, behind=lambda: None, later=0, queue_max=0, is_counted=False):
    site.found(1)
    site.start_broker(queue_max)
    site.start_bridge(*MAP)
    mark(site, 0.5)
    site.end("bridge")
    time.sleep(1)
    winds(site, before)
    scada(site, "rpm", timed(0))
    scada(site, "alarms", {"remove": "GAS"})
    behind()
    autosave(site)
    time.sleep(3)
    site.start_bridge(*MAP)
    winds(site, later)
    if is_counted:
        await_winds(site, later)
    mark(site, 1)
    scada(site, "rpm", timed(11.4))
    scada(site, "alarms", {"insert": "GAS"})
    mark(site, 2)
    site.end("broker")
    site.start_broker(queue_max)
    mark(site, 3)
    now = site.value("p001/rpm"), site.value("p001/alarms")
    return now == (11.4, ["GAS"]), f"11.4 rpm and the alarm GAS were saved last. After the broker's crash the node shows {now}"


@case
def replay_after_a_message_expired(site):
    expiry = "-V", "5", "-D", "publish", "message-expiry-interval", "2"
    return old_queue_story(site, behind=lambda: scada(site, "heartbeat", 1, flags=expiry))


@case
def replay_after_the_queue_overflowed(site):
    return old_queue_story(site, behind=lambda: winds(site, 1400), queue_max=1000)


@case
def replay_after_the_numbers_came_round(site):
    return old_queue_story(site, before=2000, later=64500)


@case
def replay_that_begins_with_the_next_number(site):
    """Seven messages of the story are no winds, so the last to be saved is a lap after the first mark."""
    return old_queue_story(site, later=65535 - 7, is_counted=True)


@case
def control_a_lap_later_the_same_words_are_news(site):
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    scada(site, "brake", "released")
    mark(site, 1)
    winds(site, 65535 - 4)
    await_winds(site, 65535 - 4)
    scada(site, "brake", "applied")
    mark(site, 2)
    time.sleep(1)
    site.end("bridge")
    scada(site, "brake", "released")
    site.start_bridge(*MAP)
    mark(site, 3)
    return shown(site, "p001/brake") == ("released", "stale"), f"the plant said 'released' last, and the node shows {shown(site, 'p001/brake')}"


@case
def doubt_writes_back_over_another_node(site):
    site.found(4)
    site.start_broker()
    site.start_bridge(*MAP)
    site.end("bridge")
    time.sleep(1)
    scada(site, "shared/limit", 100)
    autosave(site)
    site.start_bridge(*MAP)
    scada(site, "shared/limit", 80)
    until("80", lambda: reading(site, "fleet/limit", "p002")["value"] == 80)
    cut(site)
    assert site.call("POST", "/v1/observed", {"updates": [{"key": "fleet/limit", "set": 0}]}, node="p002")[0] == 200
    time.sleep(3)
    site.end("broker")
    site.start_broker()
    mark(site, 1)
    heal()
    until("the cut to end", lambda: reading(site, "p001/mark", "p002")["value"] == 1)
    limit = reading(site, "fleet/limit", "p002")["value"]
    return limit == 0, f"p002 wrote 0 last, and shows {limit}"


# Sparkplug


def birth(site, levels, seq, name, value, is_timed=False):
    now = field(1, int(time.time() * 1000)) if is_timed else b""
    site.publish(f"spBv1.0/wind/{levels}", now + field(2, field(1, name) + field(4, 3) + field(10, value)) + field(3, seq))


@case
def death_after_the_node_restarted_in_a_cut(site):
    site.found(4)
    site.start_broker()
    site.start_bridge("--sparkplug", "wind")
    shown = lambda: [(it["value"], it["quality"]) for it in site.get("/v1/observed?stale=true&prefix=p001/wind/")["values"]]
    until("p001 to catch up", lambda: site.get("/v1/status")["observed_caught_up"])
    time.sleep(3)
    birth(site, "NBIRTH/gw", 0, b"rpm", 7)
    until("the reading", shown)
    cut(site)
    site.end("p001")
    site.start("p001")
    site.publish("spBv1.0/wind/NDEATH/gw", field(3, 1))
    return bool(within(30, lambda: shown() == [(7, "stale")])), f"the edge node died, and p001 shows {shown()}"


def holder_story(site, is_timed):
    site.found(7)
    key, far = "p001/wind/gateway/T042/RotSpd", list(site.nodes)[2:]
    site.start_broker()
    site.start_bridge("--sparkplug", "wind")
    say = lambda value: birth(site, "NBIRTH/gateway", 0, b"T042/RotSpd", value, is_timed)
    say(11)
    until("a reading", lambda: all(reading(site, key, it)["value"] == 11 for it in site.nodes))
    back_up(site)
    for name in far:
        cut(site, name)
    say(14)
    until("14", lambda: reading(site, key, "p002")["value"] == 14)
    time.sleep(3)
    for name in "bridge", "p001":
        site.end(name)
    site.end("p002", signal.SIGTERM)
    restore(site)
    heal()
    site.start("p001")
    site.start_bridge("--sparkplug", "wind")
    until("the mark", lambda: reading(site, key, "p003")["quality"] == "stale", 120)
    site.start("p002")
    site.await_live("p002")
    shown = lambda: {(it["value"], it["quality"]) for it in (reading(site, key, name) for name in site.nodes)}
    return bool(within(40, lambda: shown() == {(14, "stale")})), f"14 was the last reading, and only p002 held it. The nodes show {shown()}"


@case
def backup_written_back_while_the_holder_is_away(site):
    return holder_story(site, True)


@case
def backup_with_no_source_time_written_back(site):
    return holder_story(site, False)


def folder_story(site, metric):
    site.found(1)
    site.start_broker()
    site.start_bridge("--sparkplug", "wind")
    shown = lambda: sorted((it["value"], it["quality"]) for it in site.get("/v1/observed?prefix=p001/wind/")["values"])
    birth(site, "NBIRTH/gw", 0, b"Gearbox/Temp", 140)
    birth(site, "DBIRTH/gw/Gearbox", 1, metric, 21)
    until("the device", lambda: (21, "good") in shown())
    born = shown()
    site.publish("spBv1.0/wind/DDEATH/gw/Gearbox", field(3, 2))
    until("its death", lambda: (21, "stale") in shown())
    return (140, "good") in born and (140, "good") in shown(), f"the edge node is at 140. With its device the node has {born}, and then {shown()}"


@case
def sparkplug_metrics_share_a_key(site):
    return folder_story(site, b"Temp")


@case
def sparkplug_device_marks_its_edges_metric(site):
    return folder_story(site, b"Oil")


# Others


@case
def retraction_behind_a_bookmark_that_is_of_no_use(site):
    site.found(4, register=True)
    site.start_broker()
    (site.dir / "bookmark").write_text('{"fleet": "%s", "position": 3}' % ("0" * 64))
    site.crew_sent("T043", "C3")
    site.say("T043", None, False)
    work = ("--publish", "final", "--bookmark", "bookmark", "--map", "scada/=p001/", "--notes", "bookmark/notes")
    site.spawn("bridge", [edges.BIN / "tidewatch", "mqtt", "--broker", "%s:%d" % site.broker_at, *WORDS, *work], site.bridge_env())
    is_heard = bool(within(20, lambda: not site.is_safe("T043", "p002")))
    return is_heard, f"the plant's NOT isolated was {'' if is_heard else 'not '}ordered. {edges.last_words(site)}"


@case
def null_of_bad_quality(site):
    site.found(1)
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/")
    for payload in b'{"value": 3, "quality": "good"}', b'{"value": null, "quality": "bad"}':
        site.publish("scada/gas", payload, "-q", "1")
    within(10, lambda: reading(site, "p001/gas")["quality"] == "bad")
    shown = reading(site, "p001/gas")
    return (shown["value"], shown["quality"]) == (3, "bad"), f"the sensor is down, and the node shows {shown}"


NULL = {"value": None, "quality": "bad"}


def shown(site, key, node="p001"):
    return tuple(map(reading(site, key, node).get, ("value", "quality")))


def waiting_null_story(site, bridge_restarts):
    site.found(4)
    site.start_broker()
    site.start_bridge(*MAP)
    cut(site)
    site.end("p001")
    site.start("p001")
    scada(site, "gas", timed(0), NULL)
    scada(site, "oil", timed(0), NULL, timed(1))
    for number in range(3):
        scada(site, "mark", number)
        until("a mark", lambda: [it["value"] for it in site.get("/v1/observed?stale=true&key=p001/mark")["values"]] == [number])
    if bridge_restarts:
        site.end("bridge")
        site.start_bridge(*MAP)
    heal()
    until("the heal", lambda: reading(site, "p001/mark", "p002")["value"] == 2 and site.get("/v1/status")["observed_caught_up"])
    both = lambda: [shown(site, key, "p002") for key in ("p001/gas", "p001/oil")]
    return bool(within(30, lambda: both() == [(0, "bad"), (1, "stale" if bridge_restarts else "good")])), f"gas is down and oil is back, and p002 shows {both()}"


@case
def null_while_the_node_catches_up(site):
    return waiting_null_story(site, False)


@case
def null_while_the_node_catches_up_and_the_bridge_restarts(site):
    return waiting_null_story(site, True)


def unread(site, key):
    """What p001 shows, though it has not caught up."""
    return [(it["value"], it.get("quality")) for it in site.get(f"/v1/observed?stale=true&key={key}")["values"]]


def restart_in_a_cut(site):
    cut(site)
    site.end("p001")
    site.start("p001")
    until("p001", lambda: site.get("/v1/status"))


def await_the_bridge(site):
    """The second is saved only once all that came before the first is dealt with."""
    for number in range(2):
        scada(site, "mark", number)
        until("a mark", lambda: unread(site, "p001/mark") == [(number, None)])


def later_reading_story(site, key, writer):
    site.found(4)
    site.start_broker()
    site.start_bridge(*MAP)
    until("p001 to catch up", lambda: site.get("/v1/status")["observed_caught_up"])
    scada(site, key.replace("fleet/", "shared/").removeprefix("p001/"), NULL)
    await_the_bridge(site)
    site.call("POST", "/v1/observed", {"updates": [{"key": key, "set": 7, "quality": "good"}]}, node=writer)
    within(25, lambda: shown(site, key) == (7, "bad"))
    return shown(site, key) == (7, "good"), f"7 was written as good after the null, and the node shows {shown(site, key)}"


@case
def waiting_null_marks_another_nodes_later_reading(site):
    return later_reading_story(site, "fleet/limit", "p002")


@case
def waiting_null_marks_another_clients_later_reading(site):
    return later_reading_story(site, "p001/gas", "p001")


@case
def waiting_null_marks_a_dark_members_later_reading(site):
    key = "fleet/limit"
    write = lambda it: site.call("POST", "/v1/observed", {"updates": [{"key": key, "set": it, "quality": "good"}]}, node="p003")
    site.found(4)
    site.start_broker()
    site.start_bridge(*MAP)
    write(1)
    until("every node to have it", lambda: all(shown(site, key, it) == (1, "good") for it in site.nodes))
    time.sleep(3)
    restart_in_a_cut(site)
    cut(site, "p003")
    scada(site, "shared/limit", NULL)
    await_the_bridge(site)
    time.sleep(1)
    write(7)
    for _ in range(2):  # p001's two rules, which are the first
        subprocess.run(["iptables", "-D", "INPUT", "1"], check=True)
    until("p001 to catch up", lambda: site.get("/v1/status")["observed_caught_up"], 120)
    await_the_bridge(site)
    until("the mark", lambda: shown(site, key, "p002") == (1, "bad"))
    time.sleep(3)
    heal()
    until("p003's reading", lambda: shown(site, key, "p002")[0] == 7, 120)
    within(5, lambda: shown(site, key, "p002") == (7, "bad"))
    return shown(site, key, "p002") == (7, "good"), f"7 was written as good after the null, and p002 shows {shown(site, key, 'p002')}"


@case
def refused_reading_cancels_a_waiting_null(site):
    site.found(4)
    site.start_broker()
    site.start_bridge(*MAP)
    restart_in_a_cut(site)
    scada(site, "gas", timed(0), NULL, timed("x" * 5000), {"insert": "A20"})
    await_the_bridge(site)
    heal()
    is_marked = within(60, lambda: shown(site, "p001/gas", "p002") == (0, "bad"))
    return bool(is_marked), f"the sensor is down, and what it said since was refused. p002 shows {shown(site, 'p001/gas', 'p002')}"


@case
def death_writes_back_a_deleted_key(site):
    site.found(4)
    site.start_broker()
    site.start_bridge("--sparkplug", "wind")
    until("p001 to catch up", lambda: site.get("/v1/status")["observed_caught_up"])
    time.sleep(3)
    for edge in "gw", "other":
        birth(site, f"NBIRTH/{edge}", 0, b"rpm", 7)
        until("the reading", lambda: unread(site, f"p001/wind/{edge}/rpm"))
    site.call("POST", "/v1/observed", {"updates": [{"key": "p001/wind/gw/rpm", "delete": True}]})
    restart_in_a_cut(site)
    for edge in "gw", "other":
        site.publish(f"spBv1.0/wind/NDEATH/{edge}", field(3, 1))
    until("the deaths", lambda: unread(site, "p001/wind/other/rpm") == [(7, "stale")])
    return not unread(site, "p001/wind/gw/rpm"), f"the key was deleted, and p001 shows {unread(site, 'p001/wind/gw/rpm')}"


def lost_write_story(site, key, writer, updates, wanted):
    """The sensor goes down at a node that does not know of `updates`: it is cut off, or has lost its own."""
    site.found(7)
    site.start_broker()
    site.start_bridge(*MAP)
    topic = key.replace("fleet/", "shared/").removeprefix("p001/")
    now = lambda: {tuple(map(reading(site, key, it).get, ("value", "unit", "quality"))) for it in site.nodes}
    scada(site, topic, {"value": 5, "unit": "bar"})
    until("5", lambda: now() == {(5, "bar", None)})
    back_up(site)
    for name in list(site.nodes)[2:] if writer == "p001" else ["p001"]:
        cut(site, name)
    site.call("POST", "/v1/observed", {"updates": [{"key": key, **it} for it in updates]}, node=writer)
    until("p002 to have that", lambda: shown(site, key, "p002")[0] != 5)
    if writer == "p001":
        time.sleep(5)
        site.end("p001")
        site.end("p002", signal.SIGTERM)
        restore(site)
        heal()
        site.start("p001")
        until("p001 to catch up", lambda: site.get("/v1/status")["observed_caught_up"], 120)
    scada(site, topic, NULL)
    until("the mark", lambda: unread(site, key) == [(5, "bad")])
    site.start("p002") if writer == "p001" else heal()
    site.await_live("p002")
    return bool(within(60, lambda: now() == {wanted})), f"after {updates} and a null, the nodes show {now()}"


DELETED, UNITLESS = (None, None, None), [{"delete": True}, {"set": 9}]


@case
def mark_brings_back_a_key_that_a_lost_disk_deleted(site):
    return lost_write_story(site, "p001/oil", "p001", [{"delete": True}], DELETED)


@case
def mark_brings_back_a_key_that_was_deleted_across_a_cut(site):
    return lost_write_story(site, "fleet/oil", "p002", [{"delete": True}], DELETED)


@case
def mark_gives_its_unit_to_a_lost_disks_reading(site):
    return lost_write_story(site, "p001/oil", "p001", UNITLESS, (9, None, "bad"))


@case
def mark_gives_its_unit_to_a_reading_from_across_a_cut(site):
    return lost_write_story(site, "fleet/oil", "p002", UNITLESS, (9, None, "bad"))


@case
def broker_that_retains_nothing(site):
    site.found(1)
    site.start_broker(settings="retain_available false\n")
    site.start_bridge(*MAP)
    for number in range(12):
        scada(site, "rpm", number)
        time.sleep(1)
    within(10, lambda: shown(site, "p001/rpm") == (11, None))
    connections = site.log("broker").count("-in (")
    return connections <= 2 and shown(site, "p001/rpm") == (11, None), f"the bridge connected {connections} times, and the node shows {shown(site, 'p001/rpm')}"


@case
def broker_that_retains_nothing_in_mqtt_3(site):
    os.environ["TIDEWATCH_MQTT_VERSION"] = "3.1.1"
    try:
        return broker_that_retains_nothing(site)
    finally:
        del os.environ["TIDEWATCH_MQTT_VERSION"]


def shared_null_story(site, node_knows_of_the_cut):
    site.found(4)
    site.start_broker()
    site.start_bridge(*MAP)
    scada(site, "shared/limit", 80)
    until("80", lambda: reading(site, "fleet/limit", "p002")["value"] == 80)
    cut(site)
    site.call("POST", "/v1/observed", {"updates": [{"key": "fleet/limit", "set": 0}]}, node="p002")
    if node_knows_of_the_cut:
        until("p001 to know of the cut", lambda: site.get("/v1/status")["state"] != "live")
    scada(site, "shared/limit", NULL)
    mark(site, 1)
    heal()
    now = lambda: {shown(site, "fleet/limit", it) for it in site.nodes}
    within(120, lambda: now() in ({(0, "bad")}, {(80, "bad")}))
    return now() == {(0, "bad")}, f"0 was the last value that anyone gave. The nodes show {now()}"


@case
def null_of_a_shared_key_in_a_cut(site):
    return shared_null_story(site, True)


@case
def null_of_a_shared_key_early_in_a_cut(site):
    return shared_null_story(site, False)


@case
def null_after_a_restore_while_the_holder_is_away(site):
    site.found(7)
    site.start_broker()
    site.start_bridge(*MAP)
    scada(site, "rpm", timed(14.5))
    until("14.5", lambda: all(shown(site, "p001/rpm", it)[0] == 14.5 for it in site.nodes))
    back_up(site)
    for number in range(3, 8):
        cut(site, f"p00{number}")
    scada(site, "rpm", timed(3))
    until("3", lambda: shown(site, "p001/rpm", "p002")[0] == 3)
    time.sleep(5)
    site.end("bridge")
    site.end("p001")
    site.end("p002", signal.SIGTERM)
    restore(site)
    heal()
    site.start("p001")
    site.start_bridge(*MAP)
    until("p001 to catch up", lambda: site.get("/v1/status")["observed_caught_up"], 120)
    scada(site, "rpm", NULL)
    until("the null", lambda: shown(site, "p001/rpm")[1] == "bad")
    site.start("p002")
    site.await_live("p002")
    now = lambda: {shown(site, "p001/rpm", it) for it in site.nodes}
    return bool(within(90, lambda: now() == {(3, "bad")})), f"3 was the last reading. The nodes show {now()}"


@case
def bad_reading_on_a_new_disk_keeps_its_value(site):
    site.found(4)
    write = lambda **update: site.call("POST", "/v1/observed", {"updates": [{"key": "p001/gas", **update}]})[0]
    write(set=0, quality="good", source_time="2026-05-01T12:00:00Z")
    until("0", lambda: all(shown(site, "p001/gas", it) == (0, "good") for it in site.nodes))
    time.sleep(2)  # A holder flushes within a second.
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001/data")
    cut(site)
    site.start("p001")
    # The controller's clock was reset too.
    until("a write", lambda: write(set=90, quality="bad", source_time="2000-01-01T00:00:05Z") == 200)
    heal()
    now = lambda: {shown(site, "p001/gas", it) for it in site.nodes}
    within(60, lambda: site.get("/v1/status")["observed_caught_up"] and now() in ({(0, "bad")}, {(90, "bad")}))
    return now() == {(90, "bad")}, f"90 was saved last. The nodes show {now()}"


@case
def old_null_in_a_crashed_brokers_queue(site):
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    mark(site, 0.5)
    site.end("bridge")
    time.sleep(1)
    scada(site, "rpm", timed(0) | NULL, timed(0) | NULL)
    autosave(site)
    site.start_bridge(*MAP)
    mark(site, 1)
    scada(site, "rpm", timed(11.4))
    mark(site, 2)
    site.end("broker")
    site.start_broker()
    mark(site, 3)
    return shown(site, "p001/rpm") == (11.4, "stale"), f"11.4 was said last, before the broker's crash, and the node shows {shown(site, 'p001/rpm')}"


def half_signed_story(site, keys):
    site.found(4, register=True)
    site.crew_sent("T043", "C3")
    site.must("lock-on", "T043", *ADA, node="p001")
    keys = [word for it in keys for word in ("--key", f"fleet/people/{it}.key")]
    code, _ = site.command("override", "T043", "--remove", "ada", "--release", "--reason", "ashore", *keys, node="p001")
    drafts = site.get("/v1/drafts")["drafts"]
    return code == (4 if drafts else 3), f"the override exits {code}, and {len(drafts)} drafts wait"


@case
def refused_override_stays_open(site):
    return half_signed_story(site, ["cat", "sam"])


@case
def control_refused_at_the_first_key(site):
    return half_signed_story(site, ["sam", "cat"])


def add_turbines(site, *rows):
    (site.dir / "more").mkdir(exist_ok=True)
    (site.dir / "more/turbines.csv").write_text("name,latitude,longitude,platform,needs_isolation\n" + "".join(it + "\n" for it in rows))
    site.must("register", "change", "--register", "more", *CONTROLLERS, node="p002")


def strangers_story(site, count, named=()):
    """The broker is the wind farm's, and has the retained `false` of other platforms' running turbines."""
    site.found(4, register=True)
    others = [f"W{n}" for n in range(100, 100 + count)]
    for at in range(0, count, 20):
        add_turbines(site, *(f"{it},54.3,6.5,p002,true" for it in others[at:at + 20]))
    site.start_broker()
    for it in others:
        site.say(it, None, False)
    site.start_bridge(*WORDS, *named)
    time.sleep(3)
    site.crew_sent("T043", "C3")
    until("its state", lambda: site.state("T043")["safe_to_board"])
    site.say("T043", None, False)
    began = time.monotonic()
    quick = lambda: site.get("/v1/lockouts/T043?stale=true")
    is_heard = within(200, lambda: quick()["current"] and not quick()["safe_to_board"])
    took = time.monotonic() - began
    return took < 5, f"with {count} turbines of others on the broker, live p001 called T043 safe to board for {took:.1f} s after its plant said NOT isolated"


@case
def strangers_60(site):
    return strangers_story(site, 60)


@case
def control_no_strangers(site):
    return strangers_story(site, 0)


@case
def control_strangers_named(site):
    return strangers_story(site, 60, ("--turbine", "T042,T043"))


def name_story(site, name):
    lockout = edges.isolated_over_mqtt(site)
    add_turbines(site, f"{name},54.3,6.5,p001,true")
    time.sleep(7)
    assert site.running["bridge"].poll() is None
    site.end("bridge", signal.SIGTERM)
    for _ in range(3):  # As systemd would.
        bridge = site.spawn("bridge", site.bridge_command, site.bridge_env())
        if not within(3, lambda: bridge.poll() is not None):
            break
    site.say("T042", lockout, False)
    is_heard = bool(within(20, lambda: not site.is_safe("T042", "p002") and site.plants_retractions("T042")))
    permit = site.call("GET", "/v1/lockouts/T042/permit", node="p002")[0]
    return is_heard and bridge.poll() is None, f"T042's NOT isolated was {'' if is_heard else 'not '}ordered; permit {permit}. The bridge's exit code: {bridge.poll()}. {site.log('bridge').splitlines()[-1][-120:]}"


@case
def turbine_with_a_hash_in_its_name(site):
    return name_story(site, "WTG#12")


@case
def control_turbine_with_a_hyphen(site):
    return name_story(site, "WTG-12")


def skipped_mark_story(site, backup_has, protocol="map"):
    site.found(7)
    site.start_broker()
    if protocol == "map":
        key, work, wanted = "p001/gas", MAP, "bad"
        say, fail = lambda value: scada(site, "gas", timed(value)), lambda: scada(site, "gas", NULL)
    else:
        key, work, wanted = "p001/wind/gw/gas", ("--sparkplug", "wind", "--stale-after", "0"), "stale"
        say = lambda value: birth(site, "NBIRTH/gw", 0, b"gas", value, True)
        fail = lambda: site.publish("spBv1.0/wind/NDEATH/gw", field(3, 1))
    site.start_bridge(*work)
    until("all to catch up", lambda: all(site.get("/v1/status", it)["observed_caught_up"] for it in site.nodes))
    if backup_has != "nothing":
        say(5)
        until("5", lambda: shown(site, key) == (5, "good"))
        if backup_has == "a mark":
            fail()
        until("all", lambda: all(shown(site, key, it) == (5, wanted if backup_has == "a mark" else "good") for it in site.nodes))
    back_up(site)
    for number in range(3, 8):
        cut(site, f"p00{number}")
    say(0)
    until("0", lambda: shown(site, key, "p002") == (0, "good"))
    time.sleep(5)
    site.end("bridge")
    site.end("p001")
    site.end("p002", signal.SIGTERM)
    restore(site)
    heal()
    site.start("p001")
    site.start_bridge(*work)
    until("p001 to catch up", lambda: site.get("/v1/status")["observed_caught_up"], 120)
    fail()
    time.sleep(5)
    site.start("p002")
    site.await_live("p002")
    now = lambda: {(*shown(site, key, it), reading(site, key, it).get("stale")) for it in site.nodes}
    holds = within(50, lambda: {it[:2] for it in now()} == {(0, wanted)})
    return bool(holds), f"the source's last word is that it is down. The nodes show (value, quality, stale) {now()}; dropped: {site.value('p001/mqtt/malformed')}"


@case
def null_is_skipped_for_a_backups_mark(site):
    return skipped_mark_story(site, "a mark")


@case
def death_is_skipped_for_a_backups_mark(site):
    return skipped_mark_story(site, "a mark", "sparkplug")


@case
def null_of_a_key_that_the_backup_lacks(site):
    return skipped_mark_story(site, "nothing")


@case
def death_of_a_key_that_the_backup_lacks(site):
    return skipped_mark_story(site, "nothing", "sparkplug")


@case
def control_null_with_a_good_backup(site):
    return skipped_mark_story(site, "good")


@case
def control_death_with_a_good_backup(site):
    return skipped_mark_story(site, "good", "sparkplug")


def repeat_story(site, loses_disk):
    site.found(4, register=True)
    site.crew_sent("T043", "C3")
    site.must("lock-on", "T043", *ADA, node="p001")
    lock = site.get("/v1/lockouts/T043")["lockout"]["locks"][0]["id"]
    back_up(site)
    words = ("lock-off", lock, *ADA, "--idempotency-key", "job-17")
    site.must(*words, node="p001")
    time.sleep(2)
    site.end("p001")
    if loses_disk:
        restore(site)
    cut(site)
    site.start("p001")
    until("p001", lambda: site.get("/v1/status"))
    threading.Timer(3, heal).start()
    code, said = site.command(*words, node="p001")
    time.sleep(4)
    return code == 0, f"the lock is off, and the repeat exits {code}: {said[-400:]!r}"


@case
def repeat_of_a_lock_off_is_refused(site):
    return repeat_story(site, True)


@case
def control_repeat_on_the_same_disk(site):
    return repeat_story(site, False)


@case
def example_edge_dies_after_a_broker_restart(site):
    site.found(1)
    site.start_broker()
    site.start_bridge("--sparkplug", "wind")
    site.spawn("turbine", [sys.executable, PLANT + "/edge_node.py", *site.broker_at])
    key = "p001/wind/gateway/T042/RotSpd"
    until("a reading", lambda: shown(site, key)[1] == "good")
    site.end("bridge")
    site.end("broker", signal.SIGTERM)
    site.start_broker()
    time.sleep(5)
    site.start_bridge("--sparkplug", "wind")
    time.sleep(4)
    until("the rebirth", lambda: shown(site, key)[1] == "good")
    site.end("turbine")
    return bool(within(10, lambda: shown(site, key)[1] == "stale")), f"the edge node is dead, and the node shows {shown(site, key)}"


# A broker that sends few messages ahead of their acknowledgements


V3 = ("--mqtt-version", "3.1.1")


def window_story(site, window, owed, version=V3, chatter=0):
    """T042 is safe by its plant's word. The bridge owes the node another retraction, and then T042's plant says NOT isolated."""
    site.found(4, register=True)
    if owed == "stranger":
        add_turbines(site, *(f"W{n},54.3,6.5,p002,true" for n in range(1, 4)))
    site.start_broker(settings=f"max_inflight_messages {window}\n" if window else "")
    site.start_bridge(*WORDS, *version)
    lockout = site.crew_sent("T042", "C3")
    site.say("T042", lockout, True)
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    if owed == "moved":
        add_turbines(site, "T044,54.3,6.4,p002,false")
        time.sleep(6)
    others = {"moved": ["T044"] * (window if 1 < window < 16 else 1), "stranger": ["W1", "W2", "W3"], None: ["T044"]}[owed]
    for turbine in others:
        site.say(turbine, None, False)
    for _ in range(chatter):
        site.say("T044", None, False)
    time.sleep(2)
    site.say("T042", lockout, False)
    began = time.monotonic()
    is_heard = within(150, lambda: not site.is_safe("T042", "p002"))
    took = time.monotonic() - began
    permit, _ = site.call("GET", "/v1/lockouts/T042/permit", node="p002")
    return took < 15, (f"p002 called T042 safe to board for {took:.0f} s{'' if is_heard else ', and still does,'} after its plant said NOT isolated. "
                       f"The permit is {permit}, the alarms are {site.get('/v1/alarms')['alarms']!r:.60}, and the state has safe_to_board={site.state('T042').get('safe_to_board')}")


@case
def deaf_behind_a_moved_turbine_with_a_window_of_1(site):
    return window_story(site, 1, "moved")


@case
def deaf_behind_a_moved_turbine_with_a_window_of_10(site):
    return window_story(site, 10, "moved")


@case
def deaf_behind_three_strangers_with_a_window_of_1(site):
    return window_story(site, 1, "stranger")


@case
def deaf_behind_a_moved_turbine_that_keeps_talking(site):
    return window_story(site, 1, "moved", chatter=200)


@case
def deaf_behind_a_full_disk_with_a_window_of_1(site):
    site.found(4, register=True)
    site.end("p001", signal.SIGTERM)
    data = site.dir / "fleet/p001/data"
    data.rename(data.with_name("was"))
    data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", data], check=True)
    try:
        shutil.copytree(data.with_name("was"), data, dirs_exist_ok=True)
        site.start("p001")
        site.await_live("p001")
        site.start_broker(settings="max_inflight_messages 1\n")
        site.start_bridge(*WORDS, *V3)
        lockout = site.crew_sent("T042", "C3")
        site.say("T042", lockout, True)
        until("the plant's word", lambda: site.is_safe("T042", "p002"))
        subprocess.run(["dd", "if=/dev/zero", f"of={data}/filler", "bs=4k"], capture_output=True)
        until("the disk to fail", lambda: site.call("POST", "/v1/turbines/T044/isolation", {"isolated": False})[0] == 503)
        site.say("T044", None, False)
        site.say("T042", lockout, False)
        is_heard = bool(within(45, lambda: not site.is_safe("T042", "p002")))
        return is_heard, f"the plant said NOT isolated to a node that can save nothing, and p002 has safe_to_board={not is_heard}"
    finally:
        subprocess.run(["umount", "-l", data])


@case
def window_of_1_in_mqtt_5(site):
    return window_story(site, 1, "moved", ())


@case
def control_window_of_1_and_nothing_owed(site):
    return window_story(site, 1, None)


@case
def control_moved_turbine_and_the_usual_window(site):
    return window_story(site, 0, "moved")


# A bridge's word that comes late


def late_story(site, delay):
    """The bridge's "isolated" is held up on its way to the node, and the bridge dies meanwhile."""
    site.found(4, register=True)
    site.start_broker()
    door, held = socket.create_server((f"{site.block}.203", 7401)), threading.Event()

    def carry(source, sink):
        try:
            while data := source.recv(65536):
                if b'"after"' in data and b'"connection"' in data and not held.is_set():
                    held.set()
                    time.sleep(delay)
                    sink.sendall(data)
                    time.sleep(3)
                else:
                    sink.sendall(data)
        except OSError:
            pass

    def serve():
        while True:
            near, far = door.accept()[0], socket.create_connection(site.address())
            for way in (near, far), (far, near):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    site.spawn("bridge", [edges.BIN / "tidewatch", "mqtt", "--broker", "%s:%d" % site.broker_at, *WORDS],
               {**site.bridge_env(), "TIDEWATCH_URL": f"http://{site.block}.203:7401"})
    lockout = site.crew_sent("T042", "C3")
    time.sleep(5)
    site.say("T042", lockout, True)
    until("the word to leave", held.is_set)
    site.end("bridge")
    site.say("T042", lockout, False)
    time.sleep(delay + 40)
    words = [(it["isolated"], it["operator"], it["status"]) for it in site.get("/v1/order")["entries"] if "isolated" in it]
    safe = site.is_safe("T042", "p002")
    return not safe, f"the bridge has been dead for {delay + 40} s, and the plant says NOT isolated. safe_to_board={safe}, by {words}"


@case
def word_that_arrives_after_its_bridge_was_given_up(site):
    return late_story(site, 14)


@case
def control_word_that_arrives_before(site):
    return late_story(site, 5)


# A subscriber that takes few changes at a time


SCADA = """
import asyncio, json, sys
sys.path.insert(0, sys.argv[1])
from asyncua import Client, ua
from certificate import key_and_certificate
last = {}
class Keeper:
    def datachange_notification(self, node, value, data):
        last[node.nodeid.Identifier] = [value, data.monitored_item.Value.StatusCode.name]
async def main(url, per_publish, sampling, *turbines):
    client = Client(url)
    client.application_uri = "urn:example:scada"
    key, certificate = await key_and_certificate(".", "scada", "scada")
    await client.set_security_string(f"Basic256Sha256,SignAndEncrypt,{certificate},{key}")
    async with client:
        space = await client.get_namespace_index("urn:tidewatch:lockouts")
        wanted = ua.CreateSubscriptionParameters(RequestedPublishingInterval=500, RequestedLifetimeCount=600, RequestedMaxKeepAliveCount=10,
                                                 MaxNotificationsPerPublish=int(per_publish), PublishingEnabled=True)
        subscription = await client.create_subscription_with_params(wanted, Keeper())
        for it in turbines:
            nodes = [client.get_node(ua.NodeId(f"{it}.{name}", space)) for name in ("State", "Free", "SafeToBoard", "Lockout", "Crew")]
            await subscription.subscribe_data_change_many(nodes, sampling_interval=float(sampling))
            while len(last) < 5 * (turbines.index(it) + 1):
                await asyncio.sleep(0.05)
        while True:
            await asyncio.sleep(1)
            await client.check_connection()
            print(json.dumps(last), flush=True)
asyncio.run(main(*sys.argv[2:]))
"""


def subscriber_story(site, count, per_publish, sampling=100):
    """SCADA follows free turbines. The node dies, so every variable must turn BadNoCommunication."""
    site.found(1)
    host, turbines = f"{site.block}.201", [f"T{n}" for n in range(1, count + 1)]
    start_opcua(site, f"[serve]\nhost = '{host}'\nport = 4840\nturbines = {turbines}")
    until("the server", lambda: "serving" in site.log("opcua"))
    command = [sys.executable, "-c", SCADA, PLANT, f"opc.tcp://{host}:4840/", per_publish, sampling, *turbines]
    refused = site.spawn("refused", command)
    trust_the_refused(site)
    refused.wait()
    site.spawn("scada", command)
    views = lambda: [json.loads(it) for it in site.log("scada").splitlines() if it.startswith("{") and it.endswith("}")]
    free = lambda: sorted(it for it, said in (views() or [{}])[-1].items() if said in ([True, "Good"], ["free", "Good"]))
    if not within(120, lambda: len(free()) == 2 * count):
        raise edges.Unplayable(site.log("scada")[-600:])
    site.end("p001")
    time.sleep(30)
    assert site.running["scada"].poll() is None, site.log("scada")[-600:]
    return not free(), f"30 s after the node died, a connected subscriber that takes {per_publish} changes at a time has these as free and Good: {free()}"


@case
def opcua_subscriber_that_takes_10_at_a_time(site):
    return subscriber_story(site, 60, 10)


@case
def opcua_subscriber_that_takes_1_at_a_time(site):
    return subscriber_story(site, 8, 1)


@case
def control_opcua_subscriber_with_no_limit(site):
    return subscriber_story(site, 60, 0)


@case
def control_opcua_subscriber_of_30_turbines(site):
    return subscriber_story(site, 30, 10, -1)


# A subscriber that alters its monitored items

ALTERING_SCADA = SCADA.split("        wanted =")[0].replace("per_publish, sampling, *turbines", "sampling") + """
        subscription = await client.create_subscription(200, Keeper())
        free = client.get_node(ua.NodeId("T042.Free", space))
        item = await subscription.subscribe_data_change(free, queuesize=5, sampling_interval=float(sampling))
        async def tell():
            while True:
                await asyncio.sleep(0.2)
                print("has", *last.get("T042.Free", []), flush=True)
        telling = asyncio.create_task(tell())
        while order := (await asyncio.to_thread(sys.stdin.readline)).strip():
            if order == "shrink":
                await subscription.modify_monitored_item(item, float(sampling), 1)
            elif order in ("on", "off"):
                await subscription.set_publishing_mode(order == "on")
            else:
                await subscription.set_monitoring_mode(ua.MonitoringMode[order])
            print("did", order, flush=True)
asyncio.run(main(*sys.argv[2:]))
"""


def altering_story(site, before, after, sampling=100):
    """T042 is locked out while SCADA's item does not report."""
    site.found(1)
    host, _ = edges.serve_opcua(site)
    command = [sys.executable, "-c", ALTERING_SCADA, PLANT, f"opc.tcp://{host}:4840/", sampling]
    refused = site.spawn("refused", command)
    trust_the_refused(site)
    refused.wait()
    site.spawn("scada", command)
    has = lambda: ["", *(it for it in site.log("scada").splitlines() if it.startswith("has "))][-1]

    def alter(*orders):
        for order in orders:
            tell(site, "scada", order)
            until(order, lambda: f"did {order}" in site.log("scada"))

    until("SCADA to be told", lambda: has() == "has True Good")
    if "shrink" in after:
        site.must("lockout", "T042", node="p001")
        until("SCADA to be told again", lambda: has() == "has False Good")
    alter(before)
    for act in ["release", "lockout"] if "shrink" in after else ["lockout"]:
        site.must(act, "T042", node="p001")
        time.sleep(3)
    alter(*after)
    time.sleep(3)
    return bool(within(20, lambda: has() == "has False Good")), f"T042 is locked out. After {before}, and {' and '.join(after)}, SCADA {has()} for Free"


@case
def opcua_item_goes_from_sampling_to_reporting(site):
    return altering_story(site, "Sampling", ["Reporting"])


@case
def opcua_slow_item_goes_from_disabled_to_reporting(site):
    return altering_story(site, "Disabled", ["Reporting"], 600_000)


@case
def opcua_items_queue_is_made_shorter(site):
    return altering_story(site, "off", ["shrink", "on"])


# A turbine that is renamed


def rename_story(site, renames):
    """The turbine is given another name in the register, and then locked out."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    until("its state", lambda: site.state("T044")["state"] == "free")
    name = "WTG44" if renames else "T044"
    if renames:
        (site.dir / "more").mkdir()
        (site.dir / "more/turbines.csv").write_text("name,latitude,longitude,platform,needs_isolation\nWTG44,54.3,6.4,p001,false\n")
        site.must("register", "change", "--register", "more", "--remove-turbine", "T044", *CONTROLLERS, node="p002")
    site.get("/v1/lockouts")  # A plain read waits until p001 has the change.
    site.crew_sent(name, "C3")
    time.sleep(30)
    state, api = site.state("T044"), site.get("/v1/lockouts/T044")
    return state["state"] != "free", f"crew C3 is on {name}. Of T044 the node says {api.get('code', 'locked')}, and the bridge {state}"


@case
def turbine_that_left_the_register_stays_free(site):
    return rename_story(site, True)


@case
def control_turbine_keeps_its_name(site):
    return rename_story(site, False)


# What Sparkplug's births and templates say


def metric(name=None, alias=None, value=None, at=None, historical=False, members=None, unit=None, quality=None, null=False):
    """An Int32, or with `members` a template."""
    keys = [(b"engUnit", field(1, 12) + field(8, unit))] if unit else []
    keys += [(b"Quality", field(1, 3) + field(3, quality))] if quality is not None else []
    properties = b"".join(field(1, key) for key, _ in keys) + b"".join(field(2, it) for _, it in keys)
    parts = [name and field(1, name), alias and field(2, alias), at and field(3, at), field(4, 19 if members else 3), historical and field(5, 1),
             null and field(7, 1), properties and field(9, properties), value is not None and field(10, value),
             members and field(18, b"".join(members) + field(4, b"Type") + field(5, 0))]
    return field(2, b"".join(it for it in parts if it))


def send_metrics(site, kind, seq, *metrics):
    site.publish(f"spBv1.0/wind/{kind}/gw", field(1, int(time.time() * 1000)) + b"".join(metrics) + field(3, seq))


def ask_for_a_birth(site, edge="gw"):
    """As another host. The birth that follows confirms the edge node's aliases."""
    site.publish(f"spBv1.0/wind/NCMD/{edge}", field(2, field(1, b"Node Control/Rebirth") + field(4, 11) + field(14, 1)), "-q", "1")


def metric_shown(site, name):
    it = reading(site, f"p001/wind/gw/{name}")
    return {key: it[key] for key in ("value", "quality", "unit", "stale", "source_time") if key in it}


def follow_wind(site, **broker):
    site.found(1)
    site.start_broker(**broker)
    site.start_bridge("--sparkplug", "wind")
    time.sleep(1)


def alias_story(site, second_birth):
    """The edge node is born again with a metric more, so its aliases move. Alias 1 is then Gas, and no longer RotSpd."""
    follow_wind(site)
    ask_for_a_birth(site)
    send_metrics(site, "NBIRTH", 0, metric(b"RotSpd", 1, 14))
    send_metrics(site, "NDATA", 1, metric(alias=1, value=15))
    until("15", lambda: metric_shown(site, "RotSpd").get("value") == 15)
    birth = metric(b"Gas", 1, 3) + metric(b"RotSpd", 2, 15)
    if second_birth == "large":
        birth += b"".join(metric(b"Nacelle/Gearbox/Bearing/Temperature/Sensor%05d" % n, 10 + n, 1, unit=b"degC") for n in range(14000))
    if second_birth != "lost":
        send_metrics(site, "NBIRTH", 0, birth)
    for seq, gas in (1, 2), (2, 0):
        send_metrics(site, "NDATA", seq, metric(alias=1, value=gas))
    time.sleep(4)
    it = metric_shown(site, "RotSpd")
    return it["value"] == 15, f"the rotor turns at 15 and Gas is 0, after a birth of {len(birth)} bytes that was {second_birth}. The node shows RotSpd {it}"


@case
def sparkplug_old_aliases_after_a_lost_birth(site):
    return alias_story(site, "lost")


@case
def sparkplug_old_aliases_after_a_large_birth(site):
    return alias_story(site, "large")


@case
def sparkplug_data_behind_a_lost_birth_that_leaves_no_gap_is_not_good(site):
    follow_wind(site)
    send_metrics(site, "NBIRTH", 0, metric(b"RotSpd", 1, 15))
    until("15", lambda: metric_shown(site, "RotSpd").get("value") == 15)
    # A second birth gives the alias 1 to Gas, and is lost.
    send_metrics(site, "NDATA", 1, metric(alias=1, value=0))
    time.sleep(4)
    it = metric_shown(site, "RotSpd")
    return it["value"] == 15 or it["quality"] == "uncertain", f"the rotor turns at 15 and Gas is 0. The node shows RotSpd {it}"


@case
def control_sparkplug_birth_arrives(site):
    return alias_story(site, "small")


def template_story(site, outer={}, inner={}):
    follow_wind(site)
    send_metrics(site, "NBIRTH", 0, metric(b"T042", members=[metric(b"RotSpd", value=14)]))
    until("14", lambda: metric_shown(site, "T042/RotSpd").get("value") == 14)
    members = None if outer.get("null") else [metric(b"RotSpd", value=0, **inner)]
    send_metrics(site, "NDATA", 1, metric(b"T042", members=members, **outer))
    time.sleep(3)
    return metric_shown(site, "T042/RotSpd")


def yesterday():
    return {"historical": True, "at": int(time.time() * 1000) - 86_400_000}


@case
def sparkplug_historical_template(site):
    it = template_story(site, outer=yesterday())
    return it["value"] == 14, f"the rotor turns at 14, and stood yesterday. The node shows {it}"


@case
def sparkplug_template_of_bad_quality(site):
    it = template_story(site, outer={"quality": 0})
    return it["quality"] != "good", f"the edge node calls the template bad, and the node shows {it}"


@case
def sparkplug_null_template(site):
    it = template_story(site, outer={"null": True})
    return it["quality"] != "good", f"the template is null, and the node shows {it}"


@case
def control_sparkplug_historical_member(site):
    it = template_story(site, inner=yesterday())
    return it["value"] == 14, f"the node shows {it}"


def unit_story(site, unit):
    follow_wind(site)
    send_metrics(site, "NBIRTH", 0, metric(b"Power", value=5000, unit=b"kW"))
    until("5000", lambda: metric_shown(site, "Power").get("value") == 5000)
    send_metrics(site, "NBIRTH", 0, metric(b"Power", value=1, unit=unit))
    until("1", lambda: metric_shown(site, "Power").get("value") == 1)
    it = metric_shown(site, "Power")
    return it.get("unit") == (unit and unit.decode()), f"the new birth gives the unit {unit}, and the node shows {it}"


@case
def sparkplug_unit_is_gone_in_the_next_birth(site):
    return unit_story(site, None)


@case
def control_sparkplug_unit_changes(site):
    return unit_story(site, b"MW")


@case
def sparkplug_unit_of_a_metric_that_is_null_at_birth(site):
    """The sensor is swapped for one in MW, and is still down when the edge node is born again."""
    follow_wind(site)
    send_metrics(site, "NBIRTH", 0, metric(b"Power", value=5000, unit=b"kW"))
    until("5000", lambda: metric_shown(site, "Power").get("value") == 5000)
    send_metrics(site, "NBIRTH", 0, metric(b"Power", null=True, unit=b"MW"))
    time.sleep(2)
    down = metric_shown(site, "Power")
    send_metrics(site, "NDATA", 1, metric(b"Power", value=5))
    until("5", lambda: metric_shown(site, "Power").get("value") == 5)
    it = metric_shown(site, "Power")
    return it.get("unit") == "MW", f"the edge node says 5 MW, and the node shows {it}. While it was null: {down['quality']}"


@case
def sparkplug_first_unit_of_a_metric_that_is_null_at_birth(site):
    follow_wind(site)
    send_metrics(site, "NBIRTH", 0, metric(b"Power", null=True, unit=b"MW"))
    send_metrics(site, "NDATA", 1, metric(b"Power", value=5))
    until("5", lambda: metric_shown(site, "Power").get("value") == 5)
    it = metric_shown(site, "Power")
    return it.get("unit") == "MW", f"the edge node says 5 MW, and the node shows {it}"


# An OPC UA variable that no node can take


ODD = POWER.split("    named =")[0] + """
    named = lambda it: (ua.NodeId(it, space), ua.QualifiedName(it, space))
    top = await server.nodes.objects.add_object_with_id(*named("F"))
    kind, size = flags[0], int(flags[1])
    kinds = {"bytes": (lambda n: b"x" * n, ua.VariantType.ByteString), "text": (lambda n: "x" * n, ua.VariantType.String),
             "array": (lambda n: [0.5] * n, ua.VariantType.Float)}
    kinds["declared"] = kinds["array"]
    if kind in kinds:
        make, variant = kinds[kind]
        odd = await top.add_variable_with_id(*named("Odd"), ua.Variant(make(1), variant))
        await odd.write_value_rank(1 if kind == "declared" else -2)
    elif kind == "path":
        await top.add_variable_with_id(*named("x" * size), ua.Variant(1.0, ua.VariantType.Double))
    elif kind == "remote":
        await top.add_object_with_id(*named("Gone"))
        del server.iserver.aspace._nodes[ua.NodeId("Gone", space)]
    clock = await top.add_variable_with_id(*named("Clock"), ua.Variant(0.0, ua.VariantType.Double))
    async def grow():
        await asyncio.to_thread(sys.stdin.readline)
        if kind in kinds:
            await server.write_attribute_value(odd.nodeid, ua.DataValue(ua.Variant(make(size), variant), SourceTimestamp=datetime.now(timezone.utc)))
            print("grown", flush=True)
    async with server:
        print("listening", flush=True)
        growing = asyncio.create_task(grow())
        while True:
            await clock.write_value(datetime.now().timestamp())
            await asyncio.sleep(0.5)
asyncio.run(main(*sys.argv[2:]))
"""
CLOCK = "p001/T042/F/Clock"


def odd_story(site, kind, size):
    """Beside a clock, the source has one variable that no node can take."""
    site.found(1)
    site.spawn("turbine", [sys.executable, "-c", ODD, PLANT, f"{site.block}.202", kind, size])
    until("the turbine", lambda: "listening" in site.log("turbine"))
    start_opcua(site, f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{site.block}.202:4841/'\nnodes = ['nsu=urn:example:wind;s=F']")
    trust_the_refused(site)
    within(25, lambda: site.value(CLOCK))
    tell(site, "turbine", "grow")
    assert kind in ("path", "remote") or within(10, lambda: "grown" in site.log("turbine"))
    time.sleep(3)
    since = time.time()
    goes_on = bool(within(40, lambda: (site.value(CLOCK) or 0) > since))
    said = [it[-150:] for it in site.log("opcua").splitlines() if "held up" in it or "dropped" in it][-1:]
    return goes_on, f"with a {kind} of {size}, the clock beside it is {'' if goes_on else 'NOT '}saved: {reading(site, CLOCK).get('quality')}. Bridge: {said}"


@case
def opcua_waveform_of_65536_samples(site):
    return odd_story(site, "array", 65536)


@case
def opcua_declared_waveform_of_300000_samples(site):
    return odd_story(site, "declared", 300_000)


@case
def opcua_undeclared_waveform_of_300000_samples(site):
    return odd_story(site, "array", 300_000)


@case
def opcua_70_kb_of_bytes(site):
    return odd_story(site, "bytes", 70_000)


@case
def opcua_70_kb_of_text(site):
    return odd_story(site, "text", 70_000)


@case
def opcua_text_that_has_grown_too_long_is_not_good(site):
    odd_story(site, "text", 5000)
    it = reading(site, "p001/T042/F/Odd")
    return it["quality"] == "bad", f"the source's text has changed, and the node shows {it}"


@case
def sparkplug_text_that_has_grown_too_long_is_not_good(site):
    follow_wind(site)
    state = lambda text, *more: field(2, b"".join([field(1, b"State"), field(4, 12), *more, field(15, text)]))
    send_metrics(site, "NBIRTH", 0, state(b"running"), metric(b"Count", value=0))
    send_metrics(site, "NDATA", 1, state(b"x" * 5000, field(5, 1)), metric(b"Count", value=1))
    until("1", lambda: metric_shown(site, "Count").get("value") == 1)
    assert metric_shown(site, "State")["quality"] == "good", "a historical value has marked the live one"
    send_metrics(site, "NDATA", 2, state(b"x" * 5000), metric(b"Count", value=2))
    until("2", lambda: metric_shown(site, "Count").get("value") == 2)
    it = metric_shown(site, "State")
    return it["quality"] == "bad", f"the edge node's text has changed, and the node shows {it}"


@case
def opcua_one_long_path(site):
    return odd_story(site, "path", 260)


@case
def opcua_one_node_that_will_not_browse(site):
    return odd_story(site, "remote", 0)


@case
def control_opcua_waveform_of_32768_samples(site):
    return odd_story(site, "array", 32768)


@case
def control_opcua_60_kb_of_bytes(site):
    return odd_story(site, "bytes", 60_000)


@case
def control_opcua_path_that_only_the_node_refuses(site):
    return odd_story(site, "path", 250)


# Spellings, ages and nulls


def spelling_story(site, is_queued):
    """The register has T042, and the plant and --turbine say T42."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS, "--turbine", "T42")
    lockout = site.crew_sent("T042", "C3")
    site.end("bridge")
    if is_queued:
        site.say("T42", lockout, False)
    site.start_bridge(*WORDS, "--turbine", "T42")
    time.sleep(20)
    for _ in range(3):
        word = {"lockout": lockout, "after": site.get("/v1/lockouts/T042")["lockout"]["retraction"], "isolated": True}
        site.publish("isolated/T42", json.dumps(word).encode(), "-q", "1", "-r")
        if within(15, lambda: site.is_safe("T042")):
            return True, "the plant's word is final"
    site.must("isolated", "T042", "--after", word["after"], node="p001")
    time.sleep(15)
    return False, f"the plant's word is never proposed. 15 s after an operator's, safe_to_board={site.is_safe('T042')}"


@case
def plants_word_under_another_spelling_after_a_restart(site):
    return spelling_story(site, True)


@case
def control_nothing_was_queued(site):
    return spelling_story(site, False)


def age_story(site, first):
    site.found(1)
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/", *first)
    scada(site, "gas", {"value": 1, "timestamp": time.time()})
    until("1", lambda: site.value("p001/gas") == 1)
    site.end("bridge")
    site.start_bridge("--map", "scada/=p001/")
    scada(site, "gas", {"value": 2, "timestamp": time.time() - 3600})
    until("2", lambda: site.value("p001/gas") == 2)
    return bool(reading(site, "p001/gas").get("stale")), f"with no --stale-after, a reading of an hour ago shows as {reading(site, 'p001/gas')}"


@case
def stale_after_outlives_its_setting(site):
    return age_story(site, ("--stale-after", "0"))


@case
def control_it_was_never_set(site):
    return age_story(site, ())


def uncounted_story(site, rpm):
    site.found(1)
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/;field=/rpm;field=/kw")
    scada(site, "T1", {"rpm": 1, "kw": 1}, {"rpm": rpm, "kw": 2, "quality": "uncertain", "timestamp": "2027-01-06 13:00"})
    is_told = within(5, lambda: site.value("p001/mqtt/malformed") or site.value("p001/T1/kw") == 2)
    return bool(is_told), f"kw is {site.value('p001/T1/kw')}, and malformed {site.value('p001/mqtt/malformed')}"


@case
def malformed_message_with_a_null_is_dropped_in_silence(site):
    return uncounted_story(site, None)


@case
def control_it_has_no_null(site):
    return uncounted_story(site, 2)


def row_story(site, where):
    site.found(4, register=True)
    row = {"name": "T9", "latitude": 54, "longitude": 6}
    changes = {"turbines": [row | {"platfrom": "p001"}]} if where == "row" else {"turbines": [row], "platfrom": "p001"}
    status, body = site.call("POST", "/v1/drafts", {"kind": "register", "changes": changes})
    return status == 400, f"{status}: {json.loads(body).get('words')}"


@case
def misspelt_platform_in_a_row(site):
    return row_story(site, "row")


@case
def control_misspelt_field_beside_the_rows(site):
    return row_story(site, "changes")


# An alarm in a cut


@case
def cut_off_platform_tells_the_monitoring_of_a_retraction(site):
    site.found(4, register=True)
    site.crew_sent("T044", "C3")
    site.get("/v1/lockouts")
    cut(site)
    count = lambda: [it for it in site.call("GET", "/metrics")[1].decode().splitlines() if it.startswith("tidewatch_alarms_unordered ")]
    before = count()
    site.call("POST", "/v1/turbines/T044/isolation", {"isolated": False})
    after = count()
    return [float(it.split()[1]) for it in before + after] == [0, 1], f"before the retraction {before}, and after it {after}"


# A gap in every birth, a node that is away while a retraction is owed, and odd texts


def gateway_story(site, acl=None, camera=1):
    """A gateway keeps to the standard, and answers every rebirth. Gas rises once a second, and another device comes beside it."""
    import paho.mqtt.client as mqtt

    site.found(1)
    if acl:
        (site.dir / "acl").write_text(acl)
    site.start_broker(settings=f"acl_file {site.dir}/acl\n" if acl else "")
    site.start_bridge("--sparkplug", "wind")
    time.sleep(1)
    client, state, lock = mqtt.Client(), {"seq": 0, "gas": 0, "births": 0}, threading.Lock()
    client.username_pw_set("gw")

    def send(kind, device, body):
        state["seq"] = 0 if kind == "NBIRTH" else (state["seq"] + 1) % 256
        client.publish(f"spBv1.0/wind/{kind}/gw{device}", field(1, int(time.time() * 1000)) + body + field(3, state["seq"]))

    def born(*_):
        with lock:
            state["births"] += 1
            send("NBIRTH", "", metric(b"Air", 1, 4))
            send("DBIRTH", "/Camera", b"".join(metric(b"Zone%05d" % n, 10 + n, 1) for n in range(camera)))
            send("DBIRTH", "/T042", metric(b"Gas", 2, state["gas"]))

    client.on_message = born
    client.connect(*site.broker_at), client.subscribe("spBv1.0/wind/NCMD/gw"), client.loop_start()
    born()
    for _ in range(25):
        time.sleep(1)
        with lock:
            state["gas"] += 1
            send("DDATA", "/T042", metric(alias=2, value=state["gas"]))
    is_saved = bool(within(3, lambda: reading(site, "p001/wind/gw/T042/Gas").get("value") == 25))
    it = reading(site, "p001/wind/gw/T042/Gas")
    client.loop_stop()
    return is_saved, f"Gas is 25, after {state['births']} births. The node shows {it.get('value')}, {it.get('quality')}"


@case
def sparkplug_device_that_the_bridge_may_not_read(site):
    return gateway_story(site, acl="topic deny spBv1.0/wind/+/gw/Camera\ntopic readwrite #\nuser gw\ntopic readwrite #\n")


@case
def control_sparkplug_every_birth_arrives(site):
    return gateway_story(site, camera=5000)


def away_story(site, owed):
    """The node is down when T042's plant says NOT isolated, at QoS 1 and not retained. The bridge is restarted before the node is back."""
    site.found(4, register=True)
    add_turbines(site, "W1,54.3,6.5,p002,true")
    site.start_broker()
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T042", "C3")
    site.say("T042", lockout, True)
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    if owed:
        site.say("W1", None, False)
    time.sleep(6)
    site.end("p001")
    time.sleep(2)
    site.publish("isolated/T042", b'{"isolated": false}', "-q", "1")
    time.sleep(3)
    site.end("bridge")
    site.start("p001"), site.await_live("p001")
    site.spawn("bridge", site.bridge_command, site.bridge_env())
    is_saved = bool(within(25, lambda: site.plants_retractions("T042")))
    words = [(it["isolated"], it.get("reason")) for it in site.get("/v1/order")["entries"] if it.get("turbine") == "T042" and "isolated" in it]
    return is_saved, f"the plant's false is {'' if is_saved else 'NOT '}in the order: {words}. safe={site.is_safe('T042')}"


@case
def false_is_acknowledged_while_the_node_is_away(site):
    return away_story(site, True)


@case
def control_nothing_else_is_owed(site):
    return away_story(site, False)


ODD_TEXT = POWER.split("    named =")[0] + """
    from asyncua.ua.ua_binary import Primitives
    import struct
    named = lambda it: (ua.NodeId(it, space), ua.QualifiedName(it, space))
    top = await server.nodes.objects.add_object_with_id(*named("F"))
    kind = flags[0]
    latin = lambda it: it.encode("latin-1").decode("utf-8", "surrogateescape")
    odd = await top.add_variable_with_id(*named("Odd"), ua.Variant("fine", ua.VariantType.String))
    if kind.startswith("unit"):
        await odd.add_property(0, "EngineeringUnits", ua.EUInformation(DisplayName=ua.LocalizedText(latin("\\xb0C") if kind == "unit" else "\\xb0C")))
    clock = await top.add_variable_with_id(*named("Clock"), ua.Variant(0.0, ua.VariantType.Double))
    async def give(value, status=0):
        await server.write_attribute_value(odd.nodeid, ua.DataValue(ua.Variant(value, ua.VariantType.String if value else ua.VariantType.Null), ua.StatusCode(status), SourceTimestamp=datetime.now(timezone.utc)))
    async def grow():
        await asyncio.to_thread(sys.stdin.readline)
        if kind == "text":
            await give(latin("St\\xf6rung"))
        if kind == "long":
            await give("x" * 70000)
            await asyncio.sleep(2)
            await give(None, ua.StatusCodes.BadSensorFailure)
        print("grown", flush=True)
    async with server:
        print("listening", flush=True)
        growing = asyncio.create_task(grow())
        while True:
            await clock.write_value(datetime.now().timestamp())
            await asyncio.sleep(0.5)
asyncio.run(main(*sys.argv[2:]))
"""


def odd_text_story(site, kind):
    site.found(1)
    site.spawn("turbine", [sys.executable, "-c", ODD_TEXT, PLANT, f"{site.block}.202", kind])
    until("the turbine", lambda: "listening" in site.log("turbine"))
    start_opcua(site, f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{site.block}.202:4841/'\nnodes = ['nsu=urn:example:wind;s=F']")
    trust_the_refused(site)
    within(15, lambda: site.value(CLOCK))
    tell(site, "turbine", "grow")
    until("it", lambda: "grown" in site.log("turbine"), 10)
    time.sleep(3)
    since = time.time()
    goes_on = bool(within(25, lambda: (site.value(CLOCK) or 0) > since))
    said = [it[-200:] for it in site.log("opcua").splitlines() if "held up" in it or "dropped" in it][-1:]
    odd = reading(site, "p001/T042/F/Odd")
    odd = odd.get("value"), odd.get("quality"), odd.get("stale")
    return goes_on and (kind != "long" or odd[1] != "good"), f"the clock is {'' if goes_on else 'NOT '}saved. Odd is {odd}. Bridge: {said}"


@case
def opcua_unit_in_latin_1(site):
    return odd_text_story(site, "unit")


@case
def control_opcua_unit_in_utf_8(site):
    return odd_text_story(site, "unit8")


@case
def control_opcua_text_in_latin_1(site):
    return odd_text_story(site, "text")


@case
def opcua_bad_after_a_long_text(site):
    return odd_text_story(site, "long")


# A name that could mean two turbines

TWO_ROWS = ("A0102", "C3"), ("A1002", "C4")


def two_rows(site):
    site.found(4, register=True)
    add_turbines(site, *(f"{turbine},54.3,6.5,p001,false" for turbine, _ in TWO_ROWS))
    until("the rows", lambda: len(site.get("/v1/register")["turbines"]) == 5)


def both_turn_unsafe(site, after):
    safe = lambda: [turbine for turbine, _ in TWO_ROWS if site.is_safe(turbine, "p002")]
    return bool(within(30, lambda: not safe())), f"{after}, and safe to board are {safe()}"


def two_rows_story(site, *named):
    two_rows(site)
    site.start_broker()
    site.start_bridge(*WORDS, *named)
    for turbine, crew in TWO_ROWS:
        site.crew_sent(turbine, crew, by_hand=True)
    until("both to be safe", lambda: all(site.is_safe(turbine, "p002") for turbine, _ in TWO_ROWS))
    site.say("A01-02", None, False)
    return both_turn_unsafe(site, "the plant has said that A01-02 is NOT isolated")


@case
def false_for_a_name_of_two_rows(site):
    return two_rows_story(site)


@case
def false_for_a_name_of_two_rows_that_the_bridge_was_given(site):
    return two_rows_story(site, "--turbine", "A01-02")


@case
def false_for_a_name_of_two_rows_of_which_the_bridge_has_one(site):
    return two_rows_story(site, "--turbine", "A0102")


@case
def opcua_false_for_a_name_of_two_rows(site):
    """The source goes on saying false, and an operator says true of one."""
    two_rows(site)
    for turbine, crew in TWO_ROWS:
        site.crew_sent(turbine, crew, by_hand=True)
    start_opcua(site, start_turbine(site, "A01-02") + edges.OPCUA_WORD)
    trust_the_refused(site)
    until("the plant's word", lambda: not site.is_safe("A0102"))
    time.sleep(3)
    site.command("isolated", "A0102", "--after", site.get("/v1/lockouts/A0102")["lockout"]["retraction"], node="p001")
    return both_turn_unsafe(site, "the plant still says that A01-02 is NOT isolated")


@case
def no_longer_for_a_name_of_two_rows_before_their_lockouts(site):
    two_rows(site)
    code, _ = site.command("isolated", "A01-02", "--no-longer", node="p001")
    for turbine, crew in TWO_ROWS:
        site.crew_sent(turbine, crew, by_hand=True)
    return both_turn_unsafe(site, f"`isolated A01-02 --no-longer` gave {code}")


@case
def control_no_longer_for_an_id_in_upper_case(site):
    site.found(1)
    for turbine, digits in ("T1", 8), ("T2", 64):
        site.must("lockout", turbine, node="p001")
        site.must("dispatch", turbine, "C" + turbine, node="p001")
        given = site.get(f"/v1/lockouts/{turbine}")["lockout"]["id"][:digits].upper()
        site.must("isolated", given, "--no-longer", node="p001")
    return site.states() == {"T1": "not_isolated", "T2": "not_isolated"}, f"the states are {site.states()}"


# What leaves an old value good


def large_data_story(site, kind, device):
    follow_wind(site)
    send = lambda kind, device, seq, body: site.publish(f"spBv1.0/wind/{kind}/gw{device}", body + field(3, seq))
    site.spawn("commands", ["mosquitto_sub", "-h", site.broker_at[0], "-t", "spBv1.0/wind/NCMD/gw", "-F", "%t"])
    time.sleep(1)
    send("NBIRTH", "", 0, metric(b"Gas", 1, 0))
    send("DBIRTH", "/T042", 1, metric(b"Gas", 2, 0))
    key = f"p001/wind/gw{device}/Gas"
    until("the births", lambda: shown(site, "p001/wind/gw/T042/Gas") == (0, "good"))
    send(kind, device, 2, metric(alias=2 if device else 1, value=90) * 150_000)
    is_asked = lambda: "NCMD" in site.log("commands")
    holds = within(20, lambda: shown(site, key) == (0, "stale") and is_asked())
    return bool(holds), f"Gas rose to 90 in over 1 MiB of {kind}. The node shows {shown(site, key)}, and a rebirth was {'' if is_asked() else 'NOT '}asked for"


@case
def sparkplug_data_over_1_mib(site):
    return large_data_story(site, "NDATA", "")


@case
def sparkplug_device_data_over_1_mib(site):
    return large_data_story(site, "DDATA", "/T042")


@case
def null_above_a_picked_field(site):
    site.found(1)
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/;field=/rotor/rpm;field=/kw")
    scada(site, "T1", {"rotor": {"rpm": 11}, "kw": 900, "quality": "good"}, {"rotor": None, "quality": "bad"})
    both = lambda: [shown(site, f"p001/T1/{it}") for it in ("rotor/rpm", "kw")]
    return bool(within(20, lambda: both() == [(11, "bad"), (900, "good")])), f"the rotor's sensor is down, and the node shows {both()}"


def hear_probes(site):
    """Gives whether the plant has been asked, from now on, to say everything again."""
    site.spawn("probes", ["mosquitto_sub", "-h", site.broker_at[0], "-t", "tidewatch-probe/+", "-t", "ready", "-F", "%t"])
    until("a subscriber", lambda: site.publish("ready", b"1") or "ready" in site.log("probes"))
    return lambda: "tidewatch-probe/" in site.log("probes")


def outliving_story(site, protocol, harm):
    """The rotor starts during a cut. The node comes back without that, and the bridge and the plant go on."""
    site.found(4)
    if protocol == "opcua":
        key, say = "p001/T042/WROT/RotSpd", lambda it: tell(site, "turbine", f"RotSpd {it}")
        start_opcua(site, start_turbine(site) + "nodes = ['nsu=urn:example:wind;s=WROT']")
        trust_the_refused(site)
    elif protocol == "sparkplug":
        key, say = "p001/wind/gateway/T042/RotSpd", lambda it: tell(site, "turbine", str(it))
        site.start_broker()
        site.start_bridge("--sparkplug", "wind")
        site.spawn("turbine", [sys.executable, PLANT + "/edge_node.py", *site.broker_at])
    else:
        key, say = "p001/RotSpd", lambda it: scada(site, "RotSpd", timed(it))
        site.start_broker()
        site.start_bridge(*MAP)
        say(11.4)
    until("a reading", lambda: site.value(key))
    say(0.0)
    until("0 everywhere", lambda: all(shown(site, key, it) == (0, "good") for it in site.nodes))
    back_up(site)
    cut(site)
    say(14.5)
    until("14.5", lambda: site.value(key) == 14.5)
    if protocol == "map":
        scada(site, "alarms", {"insert": "GAS"})
        until("the alarm", lambda: site.value("p001/alarms"))
    is_asked = hear_probes(site) if protocol == "map" else None
    site.end("p001")
    restore(site) if harm == "restored" else shutil.rmtree(site.dir / "fleet/p001/data")
    heal()
    site.start("p001")
    site.await_live("p001")
    if protocol == "map":
        if not within(60, lambda: is_asked() and shown(site, key, "p002") == (0, "stale")) or within(10, lambda: shown(site, key, "p002")[1] == "good"):
            return False, f"the rotor turns at 14.5, and p002 shows {shown(site, key, 'p002')}. The plant was {'' if is_asked() else 'NOT '}asked again"
        say(14.5)
        scada(site, "alarms", {"insert": "GAS"})
    seen = lambda: (shown(site, key, "p002"), reading(site, "p001/alarms", "p002").get("value"))
    holds = within(60, lambda: seen() == ((14.5, "good"), ["GAS"] if protocol == "map" else None))
    return bool(holds), f"the rotor turns at 14.5. Of that and the alarms, p002 shows {seen()}"


@case
def bridge_outlives_a_restore(site):
    return outliving_story(site, "map", "restored")


@case
def sparkplug_outlives_its_nodes_disk(site):
    return outliving_story(site, "sparkplug", "empty")


@case
def opcua_outlives_a_restore(site):
    return outliving_story(site, "opcua", "restored")


@case
def opcua_outlives_its_nodes_disk(site):
    return outliving_story(site, "opcua", "empty")


@case
def alarm_raised_at_a_slow_member(site):
    site.found(4), site.end("p002")
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    site.spawn("p002", [edges.BIN / "tidewatch", "run", "--dir", "fleet/p002"],
               {"LD_PRELOAD": str(library), "FAKETIME": "-20", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
    site.await_live("p002")
    site.start_broker(), site.start_bridge("--map", "scada/=fleet/")
    at = lambda node="p003": reading(site, "fleet/alarms", node).get("value")
    scada(site, "alarms", {"insert": "GAS"}), until("GAS", lambda: at("p002") == ["GAS"])
    scada(site, "alarms", {"remove": "GAS"}), until("none", lambda: at("p002") == []), time.sleep(1)
    site.must("observed", "insert", "fleet/alarms", "GAS", node="p002")
    until("the alarm", lambda: at() == ["GAS"] == at("p001"))
    site.end("p001"), site.start("p001"), site.await_live("p001")
    time.sleep(5)
    return at() == ["GAS"], f"p002 raised GAS, p001 restarted, and p003 shows {at()}"


@case
def control_a_restart_brings_back_nothing_that_others_have_changed(site):
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    for topic, payload in ("alarms", {"insert": "GAS"}), ("kept", 1), ("changed", 1), ("deleted", 1):
        scada(site, topic, payload)
    until("them", lambda: site.value("p001/deleted"))
    time.sleep(5)
    changes = [{"key": "p001/alarms", "remove": "GAS"}, {"key": "p001/changed", "set": 2}, {"key": "p001/deleted", "delete": True}]
    assert site.call("POST", "/v1/observed", {"updates": changes})[0] == 200
    all_values = lambda: [it for it in site.get("/v1/observed?prefix=p001/")["values"] if it["key"] != "p001/$sessions"]
    before = all_values()
    site.end("p001")
    site.start("p001")
    site.await_live("p001")
    time.sleep(5)
    mark(site, 1)
    after = [it for it in all_values() if it["key"] != "p001/mark"]
    return after == before, f"before the restart it had {before}, and after it {after}"


TEXTS = POWER.split("    named =")[0] + """
    named = ua.NodeId("State", space), ua.QualifiedName("State", space)
    text = lambda it: ua.DataValue(ua.Variant(it, ua.VariantType.String), SourceTimestamp=datetime.now(timezone.utc))
    state = await server.nodes.objects.add_variable_with_id(*named, ua.Variant("Stopped", ua.VariantType.String))
    async with server:
        while line := await asyncio.to_thread(sys.stdin.readline):
            await server.write_attribute_value(state.nodeid, text(line.strip()))
asyncio.run(main(*sys.argv[2:]))
"""


def waiting_text_story(site, protocol):
    site.found(1)
    site.start_broker()
    if protocol == "sparkplug":
        site.start_bridge("--sparkplug", "wind")
        key, kinds = "p001/wind/gw/State", enumerate(["NBIRTH", "NDATA"])
        text = lambda it: field(2, field(1, b"State") + field(4, 12) + field(15, it.encode()))
        say = lambda it: send_metrics(site, *reversed(next(kinds)), text(it))
    elif protocol == "opcua":
        site.spawn("turbine", [sys.executable, "-c", TEXTS, PLANT, f"{site.block}.202"])
        start_opcua(site, f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{site.block}.202:4841/'\nnodes = ['nsu=urn:example:wind;s=State']")
        trust_the_refused(site)
        key, say = "p001/T042/State", lambda it: tell(site, "turbine", it)
    else:
        site.start_bridge(*MAP)
        key, say = "p001/State", lambda it: scada(site, "State", timed(it))
    say("Stopped")
    until("its state", lambda: site.value(key))
    made = streams.fill_the_bridges_share(site)
    running = "Running " + os.urandom(1000).hex()
    say(running)
    within(20, lambda: shown(site, key) != ("Stopped", "good"))
    waiting = shown(site, key)
    site.call("POST", "/v1/observed", {"updates": [{"key": f"p001/{it}", "delete": True} for it in range(made)]})
    is_saved = bool(within(30, lambda: shown(site, key) == (running, "good")))
    return waiting == ("Stopped", "stale") and is_saved, f"while a later text waited, the node showed {waiting}. With room, it was {'' if is_saved else 'NOT '}saved"


@case
def text_that_waits_for_room(site):
    return waiting_text_story(site, "map")


@case
def sparkplug_text_that_waits_for_room(site):
    return waiting_text_story(site, "sparkplug")


@case
def opcua_text_that_waits_for_room(site):
    return waiting_text_story(site, "opcua")


@case
def reading_behind_a_text_that_waits_for_room(site):
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    scada(site, "gas", timed(0))
    until("0", lambda: site.value("p001/gas") == 0)
    streams.fill_the_bridges_share(site)
    scada(site, "State", os.urandom(1000).hex())
    scada(site, "gas", timed(90))
    holds = within(10, lambda: shown(site, "p001/gas") != (0, "good"))
    return bool(holds), f"gas is 90, and the node shows {shown(site, 'p001/gas')}"


@case
def first_alarm_is_all_that_a_lost_disk_had(site):
    site.found(4)
    site.start_broker()
    site.start_bridge(*MAP)
    until("p001 to catch up", lambda: site.get("/v1/status")["observed_caught_up"])
    back_up(site)
    cut(site)
    scada(site, "alarms", {"insert": "GAS"})
    until("the alarm", lambda: site.value("p001/alarms"))
    is_asked = hear_probes(site)
    site.end("p001")
    restore(site)
    heal()
    site.start("p001")
    site.await_live("p001")
    if within(30, is_asked):
        scada(site, "alarms", {"insert": "GAS"})
    return bool(within(10, lambda: site.value("p001/alarms"))), f"the alarms are {site.value('p001/alarms')}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
