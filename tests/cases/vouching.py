"""Stories of what a bridge can't know, and must not vouch for. They are played on the site of edges.py.

unshare -nm sh -c 'ip link set lo up; python3 vouching.py BIN_DIR [CASE...]'
"""

import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import edges
from bridge_history import SHARED, await_value, connect, level, say, stamp
from bridges import Meddler, follow_wind, metric, send_metrics
from connectors_cases import MAP, passes_for_good, shown
from edges import field, until, within
from field_gateways import Tower

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def gaps(site, key, node="p001"):
    return site.get(f"/v1/observed/history?key={key}", node)["gaps"]


def follow_scada(site, *flags):
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP, *flags)
    level(site)


@case
def alarm_from_before_a_bridges_first_start(site):
    site.found(1)
    site.start_broker()
    say(site, "scada/alarms", {"insert": "GAS"})
    site.start_bridge(*MAP)
    level(site)
    say(site, "scada/alarms", {"insert": "FIRE"})
    level(site)
    if passes_for_good(it := shown(site, "p001/alarms")):
        return False, f"GAS and FIRE stand, and the node shows {it}"
    say(site, "scada/alarms", {"elements": ["FIRE", "GAS"]})
    level(site)
    return passes_for_good(it := shown(site, "p001/alarms")), f"it was said whole, and the node shows {it}"


@case
def retained_copy_in_mqtt_3(site):
    """A sensor behind a second broker retains its first reading once the bridge has subscribed, and dies."""
    follow_scada(site, "--mqtt-version", "3.1.1", "--stale-after", "10")
    tower, is_good = Tower(site), lambda: passes_for_good(shown(site, "p001/gas"))
    tower.publish("scada/gas", b"0", "-r")
    until("the reading", is_good)
    time.sleep(17)
    tower.cut()
    tower.mend()
    if within(8, is_good):
        return False, f"its sensor has been dead for longer than its age limit: {shown(site, 'p001/gas')}"
    tower.publish("scada/gas", b"1", "-r")
    return bool(within(30, is_good)), f"the sensor lives again, and the node shows {shown(site, 'p001/gas')}"


@case
def retained_copy_over_a_link_that_flaps_evenly_stays_stale(site):
    """A sensor behind a second broker retains one reading, and dies."""
    follow_scada(site, "--stale-after", "5")
    tower, is_good = Tower(site), lambda: passes_for_good(shown(site, "p001/gas"))
    tower.publish("scada/gas", b"0", "-r")
    until("the reading", is_good)
    time.sleep(12)
    for flap in range(5):
        tower.cut()
        tower.mend()
        if within(8, is_good):
            return False, f"after flap {flap} its dead sensor's reading is {shown(site, 'p001/gas')}"
    tower.publish("scada/gas", b"1", "-r")
    return bool(within(30, is_good)), f"the sensor lives again, and the node shows {shown(site, 'p001/gas')}"


def second_broker_story(site, payload):
    """A sensor speaks once in a cut between the brokers, and dies. Gives what the node shows when that arrives."""
    follow_scada(site, "--stale-after", "20")
    tower = Tower(site)
    tower.cut()
    time.sleep(1)
    tower.publish("scada/gas", payload())
    time.sleep(45)
    tower.mend()
    return until("the reading", lambda: site.get("/v1/observed?key=p001/gas")["values"])[0]


@case
def untimed_reading_that_waited_in_a_second_broker_has_an_unknown_age(site):
    it = second_broker_story(site, lambda: b'{"value": 0}')
    listed = site.must("observed", "list", "p001/gas", node="p001")
    return it.get("age_unknown") and "age unknown" in listed, f"the node shows {it}, and lists {listed!r}"


@case
def timed_reading_that_waited_in_a_second_broker_is_stale(site):
    it = second_broker_story(site, lambda: b'{"value": 0, "timestamp": %d}' % time.time())
    return it["stale"] and "age_unknown" not in it, f"the node shows {it}"


def has_an_open_gap(site, key, lose_source):
    if healthy := gaps(site, key):
        return False, f"nothing was lost, and the gaps are {healthy}"
    lost = stamp()
    lose_source()
    until("it to be stale", lambda: not passes_for_good(shown(site, key)))
    listed = gaps(site, key), site.get("/v1/observed/export?prefix=p001/")["gaps"]
    holds = all(any(it["from"] <= lost and it.get("open") for it in some) for some in listed)
    return holds, f"its source was lost at {lost}. History and an export have the gaps {listed}"


@case
def outage_of_a_broker_that_has_yet_to_end(site):
    follow_scada(site)
    say(site, "scada/gas", 1)
    await_value(site, "p001/gas", 1)
    return has_an_open_gap(site, "p001/gas", lambda: site.end("broker"))


@case
def outage_of_an_edge_node_that_has_yet_to_end(site):
    follow_wind(site)
    send_metrics(site, "NBIRTH", 0, metric(b"Gas", 1, 1))
    until("its birth", lambda: passes_for_good(shown(site, "p001/wind/gw/Gas")))
    return has_an_open_gap(site, "p001/wind/gw/Gas", lambda: send_metrics(site, "NDEATH", 0))


def births_story(site, numbers):
    """Gives the gaps of an edge node's metric and of its device's. The second birth lacks one of the device's."""
    follow_wind(site)
    keys = "p001/wind/gw/Gas", "p001/wind/gw/T1/Gas"
    for value, number in enumerate(numbers):
        send_metrics(site, "NBIRTH", 0, metric(b"bdSeq", value=number), metric(b"Gas", 1, value))
        oil = b"" if value else metric(b"Oil", 3, 5)
        site.publish("spBv1.0/wind/DBIRTH/gw/T1", metric(b"Gas", 2, value) + oil + field(3, 1))
        await_value(site, keys[1], value)
    until("the metric that was left out to be stale", lambda: not passes_for_good(shown(site, "p001/wind/gw/T1/Oil")))
    until("the others to be good", lambda: all(passes_for_good(shown(site, key)) for key in keys))
    return [gaps(site, key) for key in keys]


@case
def healthy_rebirth_leaves_no_gap(site):
    return not any(listed := births_story(site, (7, 7))), f"the gaps are {listed}"


@case
def birth_on_a_new_connection_leaves_a_gap_with_no_will(site):
    return all(listed := births_story(site, (7, 8))), f"the gaps are {listed}"


@case
def lost_birth_behind_one_that_moved_aliases(site):
    """An edge node that answers is configured twice. The second birth gives the alias 1 to Gas, and is lost."""
    follow_wind(site)
    site.spawn("asked", ["mosquitto_sub", "-h", site.broker_at[0], "-t", "spBv1.0/wind/NCMD/gw", "-F", "%t"])
    key, asked = "p001/wind/gw/RotSpd", lambda: site.log("asked").count("NCMD")
    until("a request", lambda: send_metrics(site, "NDATA", 9, metric(alias=1, value=0)) or within(2, asked))
    send_metrics(site, "NBIRTH", 0, metric(b"RotSpd", 2, 14))
    send_metrics(site, "NBIRTH", 0, metric(b"RotSpd", 1, 15))
    until("its birth", lambda: (it := shown(site, key)).get("value") == 15 and passes_for_good(it))
    before = asked()
    send_metrics(site, "NDATA", 1, metric(alias=1, value=0))
    if it := within(4, lambda: (it := shown(site, key))["value"] != 15 and passes_for_good(it) and it):
        return False, f"the rotor turns at 15, and the node shows {it}"
    until("a request to confirm the aliases", lambda: asked() > before, 30)
    send_metrics(site, "NBIRTH", 0, metric(b"Gas", 1, 0), metric(b"RotSpd", 2, 15))
    send_metrics(site, "NDATA", 1, metric(alias=2, value=16))
    await_value(site, key, 16)
    return passes_for_good(it := shown(site, key)), f"its aliases are confirmed, and the node shows {it}"


@case
def many_fields_fall_due_beside_a_living_sensor(site):
    """Each of 40,000 fields drops out of its message at once, and is marked 30 s later."""
    fields = "".join(f";field=/f{it}" for it in range(100))
    follow_scada(site, "--map", f"many/=p001/many/;field=/kept{fields}")
    for message in {f"f{it}": 1 for it in range(100)}, {"kept": 1}:
        with connect(site, (b"will", b"")) as plant:
            for number in range(400):
                body = b"\0\x08many/%03d" % number + json.dumps(message).ljust(128).encode()
                plant.sendall(bytes([0x30, len(body) % 128 + 128, len(body) // 128]) + body)
            await_value(site, f"p001/many/399/{max(message)}", 1)
    has_lapsed = lambda: not passes_for_good(shown(site, "p001/level"))
    ended = until("the marks", lambda: has_lapsed() and "lapsed" or shown(site, "p001/many/399/f99").get("quality"))
    return ended != "lapsed" and not within(3, has_lapsed), f"as they fell due, the wait ended on {ended!r}"


@case
def many_fields_that_fall_due_are_not_read_one_by_one(site):
    """It counts the requests for which the case above must have time, so it holds on a starved machine too."""
    site.found(1)
    site.start_broker()
    asked, fields = [], {f"f{it:04}": 1 for it in range(4000)}
    settings = site.bridge_env() | {"TIDEWATCH_URL": Meddler(site, asked.append).url}
    mapping = "many/=p001/many/;field=/kept" + "".join(f";field=/{it}" for it in fields)
    broker = "{}:{}".format(*site.broker_at)
    site.spawn("bridge", [edges.BIN / "tidewatch", "mqtt", "--broker", broker, *MAP, "--map", mapping], settings)
    level(site)
    say(site, "many/all", fields)
    await_value(site, "p001/many/all/f3999", 1)
    say(site, "many/all", {"kept": 1})
    is_marked = lambda: passes_for_good(shown(site, "p001/level")) and shown(site, "p001/many/all/f3999").get("quality")
    until("the marks", lambda: is_marked() and is_marked(), 180)
    reads = sum("key=p001%2Fmany" in path for path in asked)
    return reads <= len(fields) / 2, f"{reads} of {len(fields)} keys were read by themselves, in {len(asked)} requests"


@case
def lost_disk_whose_successor_has_written_nothing(site):
    site.found(4)
    others = [it for it in site.nodes if it != "p001"]
    site.call("POST", "/v1/observed", {"updates": [{"key": "p001/gas", "set": 1}]})
    for node in others:
        await_value(site, "p001/gas", 1, node)
    for node in others:
        site.end(node, signal.SIGTERM)
    site.call("POST", "/v1/observed", {"updates": [{"key": "p001/gas", "set": 90}]})
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001/data")
    for node in site.nodes:
        site.start(node)
    for node in site.nodes:
        await_value(site, "p001/gas", 1, node)
    until("p001 to be in reach", lambda: "absent" not in site.get("/v1/observed/history?key=p001/gas", "p002"))
    listed = [gaps(site, "p001/gas", node) for node in ("p001", "p002")]
    return all(listed), f"90 was lost with its disk, and the gaps at p001 and p002 are {listed}"


def found_on_0_2_0(site, nodes):
    """Gives the upgrade, of all its nodes at once."""
    new, edges.BIN = edges.BIN, Path(os.environ["EARLIER"], "released")
    site.found(nodes)

    def upgrade():
        edges.BIN = new
        for node in site.nodes:
            site.end(node, signal.SIGTERM)
            site.start(node)
        for node in site.nodes:
            site.await_live(node)

    return upgrade


@case
def shared_alarm_of_0_2_0_is_cleared_by_an_empty_part(site):
    upgrade = found_on_0_2_0(site, 1)
    site.start_broker()
    site.start_bridge(*SHARED)
    say(site, "scada/shared/alarms", {"insert": "GAS"})
    await_value(site, "fleet/alarms", ["GAS"])
    site.end("bridge", signal.SIGTERM)
    upgrade()
    site.start_bridge(*SHARED)
    level(site)
    say(site, "scada/shared/alarms", {"elements": []})
    level(site)
    return passes_for_good(it := shown(site, "fleet/alarms")) and not it["value"], f"the node shows {it}"


@case
def unit_of_a_shared_reading_of_0_2_0(site):
    upgrade = found_on_0_2_0(site, 2)
    for node, update in ("p001", {"set": 5000, "unit": "kW"}), ("p002", {"set": 5, "unit": "MW"}), ("p001", {"set": 6}):
        site.call("POST", "/v1/observed", {"updates": [{"key": "fleet/power"} | update]}, node)
        for reader in site.nodes:
            await_value(site, "fleet/power", update["set"], reader)
    upgrade()
    updates = until("the export", lambda: site.get("/v1/observed/export?prefix=fleet/")["updates"])
    units = {it["update"]["set"]: it["update"].get("unit") for it in updates}
    return units[5000] == "kW" and units[6] != "kW", f"6 MW is exported with the unit {units[6]}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
