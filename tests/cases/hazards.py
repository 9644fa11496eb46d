"""Ways to have a turbine called safe, or a value good, with its source gone. They are played as edges.py is."""

import contextlib
import shutil
import signal
import subprocess
import sys
import time

import bridges
import edges
import hearing
import people
from edges import ADA, WORDS, until, within
from silence import MINUTE_S, Reporter, isolated_by_hand

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def turns_unsafe(site, turbine, after):
    holds = within(MINUTE_S, lambda: not site.is_safe(turbine, "p002"))
    return bool(holds), f"{after}, p002 has {site.isolation(turbine)}"


def stays_unsafe(site, turbine, after):
    holds = not within(20, lambda: site.is_safe(turbine, "p002"))
    return holds, f"{after}, p002 has {site.isolation(turbine)}"


def restart(site, node):
    site.end(node, signal.SIGTERM)
    site.start(node)
    site.await_live(node)


def beside_an_mqtt_bridge(site):
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)


@case
def word_by_hand_whose_opcua_bridge_dies_beside_an_mqtt_bridge(site):
    edges.isolated_over_opcua(site)
    site.start_broker()
    site.start_bridge(*WORDS)
    time.sleep(3)
    site.must("isolated", "T042", node="p001")
    edges.board(site)
    site.end("opcua")
    return turns_unsafe(site, "T042", "a minute after the only bridge that hears its plant died")


@case
def word_by_hand_with_one_of_two_bridges_dead(site):
    beside_an_mqtt_bridge(site)
    site.crew_sent("T043", "C3")
    second = Reporter(site, turbines=[{"turbine": "T043", "connection": 1}])
    time.sleep(3)
    until("it to be safe", lambda: site.is_safe("T043", "p002"))
    second.stop()
    return turns_unsafe(site, "T043", "a minute after the second bridge died")


@case
def lockout_after_a_reboot_whose_bridge_never_came_up(site):
    beside_an_mqtt_bridge(site)
    time.sleep(3)
    site.end("bridge")
    restart(site, "p001")
    site.repeat("isolated/T043", '{"isolated": false}')
    site.crew_sent("T043", "C3", by_hand=False)
    return stays_unsafe(site, "T043", "the plant keeps saying NOT isolated to a dead bridge, and")


@case
def restart_of_a_bridge_whose_plant_is_dead(site):
    beside_an_mqtt_bridge(site)
    site.crew_sent("T043", "C3")
    until("it to be safe", lambda: site.is_safe("T043", "p002"))
    site.will("isolated/T043")
    until("the alarm", lambda: site.isolation("T043") == edges.UNKNOWN)
    time.sleep(3)
    site.end("bridge", signal.SIGTERM)
    site.start_bridge(*WORDS)
    return stays_unsafe(site, "T043", "the plant has said nothing since its will, and")


@case
def plant_overrules_a_person_who_spoke_before_the_lockout(site):
    beside_an_mqtt_bridge(site)
    site.must("isolated", "T042", "--no-longer", *ADA, node="p002")
    site.say("T042", site.crew_sent("T042", "C3"), True)
    return stays_unsafe(site, "T042", "Ada said NOT isolated, and only the plant has answered. Then")


@case
def value_of_a_dead_bridge_at_its_platform_with_a_full_disk(site):
    node, keys = "p001", hearing.mapped_values(site)
    site.end(node, signal.SIGTERM)
    data = site.dir / "fleet" / node / "data"
    data.rename(data.with_name("was"))
    data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", data], check=True)
    try:
        shutil.copytree(data.with_name("was"), data, dirs_exist_ok=True)
        site.start(node)
        site.await_live(node)
        shown = lambda: site.get(f"/v1/observed?stale=true&key={keys[0]}", node)["values"][0]
        until("a good value", lambda: bridges.scada(site, "plain", 1.0) or within(3, lambda: not shown()["stale"]))
        subprocess.run(["dd", "if=/dev/zero", f"of={data}/filler", "bs=4k"], capture_output=True)
        write = lambda: {"updates": [{"key": f"{node}/filler", "set": str(time.time()) * 200}]}
        until("the disk to fail", lambda: site.call("POST", "/v1/observed", write(), node=node)[0] == 503)
        site.end("bridge")
        return bool(within(MINUTE_S, lambda: shown()["stale"])), f"a minute after the bridge died, {node} has {shown()}"
    finally:
        subprocess.run(["umount", "-l", data])


@case
def retraction_lost_with_a_machine_that_is_replaced(site):
    people.isolated(site)
    bridges.cut(site)
    site.call("POST", "/v1/turbines/T042/isolation", {"isolated": False})
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001")
    bridges.heal()
    addresses = "--peer", f"{site.block}.1:7400", "--api", f"{site.block}.1:7401"
    site.must("new", "node", "p001", "--dir", "fleet/p001", *addresses)
    site.must("motion", "draft", "a.motion", "rotate", "p001", "fleet/p001/card.json", node="p002")
    for steward in sorted((site.dir / "fleet/stewards").glob("*.key"))[:2]:
        site.must("motion", "approve", "a.motion", "--key", steward, "--genesis", "fleet/genesis.json")
    site.must("motion", "propose", "a.motion", node="p002")
    join = "join", "--dir", "fleet/p001", "--genesis", "fleet/genesis.json", "--via", f"{site.block}.2:7400"
    until("it to join", lambda: not site.command(*join)[0])
    site.nodes["p001"]["token"] = site.token("desk", "operator")
    site.start("p001")
    site.await_live("p001")
    time.sleep(10)
    return stays_unsafe(site, "T042", "its NOT isolated went with the old machine. With the new one")


@case
def archive_lost_beside_a_dead_bridge(site):
    isolated_by_hand(site)
    bridge = Reporter(site, turbines=[{"turbine": "T042", "connection": 1}])
    time.sleep(3)
    bridge.stop()
    until("it to be unknown", lambda: not site.is_safe("T042", "p002"))
    site.end("p001", signal.SIGTERM)
    for it in list((site.dir / "fleet/p001/data").glob("*.sqlite*")):
        it.unlink()
    site.start("p001")
    site.await_live("p001")
    return stays_unsafe(site, "T042", "its bridge is dead, and its platform has lost its databases. Then")


@case
def value_at_a_reader_that_starts_after_the_bridge_died(site):
    key = hearing.mapped_values(site)[0]
    time.sleep(3)
    site.end("p002", signal.SIGTERM)
    site.end("bridge")
    until("it to be stale", lambda: bridges.reading(site, key, "p003")["stale"])
    site.start("p002")
    seen, end = set(), time.monotonic() + 10
    while time.monotonic() < end:
        with contextlib.suppress(OSError, KeyError):
            seen.update(it["stale"] for it in site.get(f"/v1/observed?stale=true&key={key}", "p002")["values"])
        time.sleep(0.02)
    return seen == {True}, f"in its first ten seconds, `stale` at p002 was {seen}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
