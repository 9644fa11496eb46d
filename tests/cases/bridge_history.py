"""Stories of what a bridge vouches for, and of the history that it leaves. They are played on the site of edges.py.

    unshare -nm sh -c 'ip link set lo up; python3 bridge_history.py BIN_DIR [CASE...]'

A case named *_control tells the same story without its trigger.
"""

import json
import shutil
import socket
import sys
import threading
import time
from datetime import UTC, datetime

import edges
from bridges import cut, field, follow_wind, heal, metric, send_metrics
from connectors_cases import MAP, passes_for_good, shown
from edges import until, within
from field_gateways import Link, Tower

CASES = {}
SHARED = ("--map", "scada/shared/=fleet/", *MAP)


def cases(find, story, **variants):
    """Each variant is a case: its name, and what the story is given."""
    for name, given in variants.items():

        def case(site, given=given):
            return story(site, **given)

        case.__name__, case.__doc__ = name, f"recall-{find}. {story.__doc__}"
        CASES[name] = case


def say(site, topic, payload, *flags):
    site.publish(topic, json.dumps(payload).encode(), "-q", "1", *flags)


def level(site, plant="scada", node="p001"):
    """Returns once the bridge has saved all that was said so far, and vouches for what comes next."""
    word = f"at {time.monotonic()}"

    def is_shown():
        say(site, f"{plant}/level", word)
        values = site.get(f"/v1/observed?key={node}/level&stale=true", node)["values"]
        return any(it["value"] == word and passes_for_good(it) for it in values)

    until("the bridge to be level", is_shown)


def settled(site, key, node="p001"):
    """How a key is shown at a moment when every bridge is heard."""

    def look():
        values = {it["key"]: it for it in site.get("/v1/observed", node)["values"]}
        if all(passes_for_good(it) for name, it in values.items() if name.endswith("/level")):
            return {name: values[key][name] for name in ("value", "quality", "stale") if name in values[key]}

    return until("the bridges to be heard", look)


def await_value(site, key, value, node="p001"):
    until(f"{value} in {key} at {node}", lambda: shown(site, key, node).get("value") == value)


def stamp(seconds=None):
    return datetime.fromtimestamp(seconds or time.time(), UTC).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"


def two_plants_story(site, first_raises):
    """Two plants each have an alarm in one `fleet/` set. The first says that its own part is empty."""
    site.found(2)
    site.start_broker()
    site.start_bridge(*SHARED)
    token = site.must("token", "issue", "bridge", "--role", "telemetry", "--dir", "fleet/p002").split()[0]
    env = site.bridge_env() | {"TIDEWATCH_URL": f"http://{site.nodes['p002']['api']}", "TIDEWATCH_TOKEN": token}
    site.spawn("second", [*site.bridge_command[:4], "--map", "other/shared/=fleet/,other/=p002/"], env)
    level(site)
    level(site, "other", "p002")
    say(site, "other/shared/alarms", {"elements": ["GAS"]})
    await_value(site, "fleet/alarms", ["GAS"])
    say(site, "scada/shared/alarms", {"elements": [first_raises]})
    say(site, "scada/shared/alarms", {"elements": []})
    level(site)
    it = settled(site, "fleet/alarms")
    return "GAS" in it["value"] or not passes_for_good(it), f"the second plant still has GAS, and the set is {it}"


cases(
    1,
    two_plants_story,
    whole_part_clears_another_plants_alarm={"first_raises": "GAS"},
    whole_part_clears_another_plants_alarm_control={"first_raises": "OIL"},
)


def lose_the_machine(site, keeps_notes):
    """Node, bridge and broker ran on one disk."""
    level(site)
    for name in "bridge", "broker", "p001":
        site.end(name)
    shutil.rmtree(site.dir / "fleet/p001/data")
    if not keeps_notes:
        shutil.rmtree(site.dir / "tidewatch/mqtt")


def new_disk_story(site, keeps_notes):
    """A platform loses its disk, and GAS is raised meanwhile. It starts again in a cut, and FIRE is raised."""
    site.found(4)
    site.start_broker()
    site.start_bridge(*MAP)
    level(site)
    say(site, "scada/alarms", {"insert": "OIL"})
    await_value(site, "p001/alarms", ["OIL"], "p002")
    lose_the_machine(site, keeps_notes)
    site.start_broker()
    say(site, "scada/alarms", {"insert": "GAS"})
    cut(site)
    site.start("p001")
    site.start_bridge(*MAP)
    level(site)
    say(site, "scada/alarms", {"insert": "FIRE"})
    level(site)
    heal()
    await_value(site, "p001/alarms", ["FIRE", "OIL"], "p002")
    it = settled(site, "p001/alarms", "p002")
    return not passes_for_good(it), f"the plant has FIRE, GAS and OIL, and p002 shows {it}"


cases(
    2,
    new_disk_story,
    set_on_a_new_disk_lacks_an_alarm={"keeps_notes": False},
    set_on_a_new_disk_lacks_an_alarm_control={"keeps_notes": True},
)


def first_start_story(site, is_raised_first):
    """A bridge is first started beside a plant that has an alarm already, and has retained that."""
    site.found(1)
    site.start_broker()
    if is_raised_first:
        say(site, "scada/alarms", {"elements": ["GAS"]}, "-r")
    site.start_bridge(*MAP)
    level(site)
    if not is_raised_first:
        say(site, "scada/alarms", {"elements": ["GAS"]}, "-r")
    say(site, "scada/alarms", {"insert": "OIL"})
    level(site)
    it = settled(site, "p001/alarms")
    return "GAS" in it["value"] or not passes_for_good(it), f"the plant has GAS and OIL, and the node shows {it}"


cases(
    2,
    first_start_story,
    set_of_a_new_bridge_lacks_an_alarm={"is_raised_first": True},
    set_of_a_new_bridge_lacks_an_alarm_control={"is_raised_first": False},
)


def outage_story(site, ends_in_it):
    """The broker is down, so readings are lost. Once all is well again, a span that takes in the outage is read."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    level(site)
    began = stamp()
    say(site, "scada/gas", 1)
    await_value(site, "p001/gas", 1)
    site.end("broker")
    until("a stale value", lambda: not passes_for_good(shown(site, "p001/gas")))
    time.sleep(2)
    in_it = stamp()
    site.start_broker()
    level(site)
    say(site, "scada/gas", 3)
    await_value(site, "p001/gas", 3)
    span = f"from={began}&to={in_it if ends_in_it else stamp(time.time() + 1)}"
    gaps = [site.get(f"/v1/observed/{it}=p001/gas&{span}")["gaps"] for it in ("history?key", "export?prefix")]
    return all(gaps), f"the source was lost within the span, and history and export list the gaps {gaps}"


cases(
    3,
    outage_story,
    span_that_ends_in_an_outage_has_no_gap={"ends_in_it": True},
    span_that_ends_in_an_outage_has_no_gap_control={"ends_in_it": False},
)


def failed_sensor_story(site, last):
    """A sensor says that it has failed. A backlog then brings a reading from before that."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    level(site)
    now = time.time()
    say(site, "scada/gas", {"value": 1, "timestamp": now - 120})
    say(site, "scada/gas", {**last, "timestamp": now})
    say(site, "scada/gas", {"value": 0, "timestamp": now - 60})
    level(site)
    it = settled(site, "p001/gas")
    return not passes_for_good(it), f"the sensor has failed, and a reading from a minute before shows as {it}"


cases(
    4,
    failed_sensor_story,
    backlog_behind_a_null_is_good={"last": {"value": None, "quality": "bad"}},
    backlog_behind_a_null_is_good_control={"last": {"value": 0, "quality": "bad"}},
)


def dead_sensor_story(site, is_timed):
    """A sensor retains a reading at a second broker, and its will there is a null. That broker's link then flaps."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    level(site)
    tower = Tower(site)
    updates = lambda: len(site.get("/v1/observed/history?key=p001/gas")["updates"])
    tower.publish("scada/gas", json.dumps({"value": 0, "timestamp": time.time()} if is_timed else 0).encode(), "-r")
    await_value(site, "p001/gas", 0)
    tower.publish("scada/gas", b"null")
    until("the mark", lambda: shown(site, "p001/gas").get("quality") == "bad")
    before = updates()
    tower.cut()
    tower.mend()
    until("the copy", lambda: updates() > before and shown(site, "p001/gas").get("quality") != "bad")
    level(site)
    it = settled(site, "p001/gas")
    return not passes_for_good(it), f"the sensor is dead, and its last reading shows as {it}"


cases(
    4,
    dead_sensor_story,
    timed_copy_behind_a_null_is_good={"is_timed": True},
    timed_copy_behind_a_null_is_good_control={"is_timed": False},
)


def lost_notes_story(site, keeps_notes):
    """A plant has an alarm in a `fleet/` set, and its platform loses its disk. It then says that it has none."""
    site.found(4)
    site.start_broker()
    site.start_bridge(*SHARED)
    level(site)
    say(site, "scada/shared/alarms", {"elements": ["GAS"]})
    await_value(site, "fleet/alarms", ["GAS"], "p002")
    lose_the_machine(site, keeps_notes)
    site.start("p001")
    await_value(site, "fleet/alarms", ["GAS"])
    site.start_broker()
    site.start_bridge(*SHARED)
    level(site)
    say(site, "scada/shared/alarms", {"elements": []})
    level(site)
    it = settled(site, "fleet/alarms")
    return not (it["value"] and passes_for_good(it)), f"the plant has said that it has no alarm, and the set is {it}"


cases(
    5,
    lost_notes_story,
    cleared_shared_alarm_stays_after_a_lost_disk={"keeps_notes": False},
    cleared_shared_alarm_stays_after_a_lost_disk_control={"keeps_notes": True},
)


def fetched_twice_story(site, drops_again):
    """An empty set was retained long ago, and GAS is raised. The bridge's link to its broker drops and returns."""
    site.found(1)
    site.start_broker()
    say(site, "scada/alarms", {"elements": []}, "-r")
    is_weak, is_dead = threading.Event(), threading.Event()

    def carry(packet):
        if is_weak.is_set() and b'{"elements": []}' in packet:
            is_dead.set()
        return b"" if is_dead.is_set() else packet

    link = Link(site, carry)
    link.start_bridge(site, *MAP)
    level(site)
    say(site, "scada/alarms", {"elements": ["GAS"]})
    level(site)
    link.cut()
    if drops_again:
        is_weak.set()
        link.mend()
        until("the subscription to bring what is retained", is_dead.is_set)
        link.cut()
        is_weak.clear()
        is_dead.clear()
    link.mend()
    say(site, "scada/last", 1)
    await_value(site, "p001/last", 1)
    it = shown(site, "p001/alarms")
    return it["value"] == ["GAS"], f"the plant's last word was GAS, and the node shows {it}"


cases(
    6,
    fetched_twice_story,
    old_retained_set_clears_an_alarm={"drops_again": True},
    old_retained_set_clears_an_alarm_control={"drops_again": False},
)


def connect(site, will=()):
    """A plant's own connection, in MQTT 3.1.1 and with no keep-alive. A will is a topic and a payload."""
    client = socket.create_connection(site.broker_at)
    texts = b"".join(len(it).to_bytes(2) + it for it in (b"plant", *will))
    body = b"\0\4MQTT\4" + (b"\x0e" if will else b"\2") + b"\0\0" + texts
    client.sendall(bytes([0x10, len(body)]) + body)
    client.recv(4)
    return client


def cue_story(site, queue_max):
    """A plant says its 20,000 tags again at each cue, at QoS 1, as docs/how-to/mqtt.md asks."""
    site.found(1)
    site.start_broker(queue_max)
    site.spawn("cues", ["mosquitto_sub", "-h", site.broker_at[0], "-t", "tidewatch-probe/+", "-t", "ready", "-F", "%t"])
    until("the plant to listen", lambda: say(site, "ready", 1) or "ready" in site.log("cues"))
    plant, heard, answers = connect(site), 0, 0
    tags = [b"\x32\x11\0\x0cscada/t%05d" % n + n.to_bytes(2) + b"1" for n in range(1, 20_001)]
    site.start_bridge(*MAP)
    cues = lambda: site.log("cues").count("tidewatch-probe/")
    while answers < 20 and within(20, lambda heard=heard: cues() > heard):
        heard, answers = cues(), answers + 1
        plant.sendall(b"".join(tags))
        plant.recv(4 * len(tags), socket.MSG_WAITALL)
    return answers < 20, f"with no fault, the plant had to say everything {answers} times"


cases(
    7,
    cue_story,
    answer_to_a_cue_brings_the_next={"queue_max": 1000},
    answer_to_a_cue_brings_the_next_control={"queue_max": 0},
)


def backlog_trend_story(site, has_backlog):
    """A plant follows a backlog with its present reading, as docs/how-to/mqtt.md asks."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    level(site)
    now = int(time.time())
    present, backlog = {"value": 90, "timestamp": now}, [{"value": 0, "timestamp": now - 9}] * has_backlog
    for it in present, *backlog, present:
        say(site, "scada/gas", it)
        level(site)
    trend = site.get(f"/v1/observed/trend?key=p001/gas&from={stamp(now - 60)}&to={stamp(now + 60)}&bucket_s=120")
    count = sum(it["count"] for it in trend["buckets"])
    return count == 1 + len(backlog), f"{1 + len(backlog)} were measured, and the trend counts {count}"


cases(
    8,
    backlog_trend_story,
    present_reading_counts_twice={"has_backlog": True},
    present_reading_counts_twice_control={"has_backlog": False},
)


def late_will_story(site, is_silent):
    """An edge node loses its link for a while. If nothing tells the broker, its will is sent only as it returns."""
    follow_wind(site)
    key, will = "p001/wind/gw/Gas", (b"spBv1.0/wind/NDEATH/gw", field(1, 1))
    with connect(site, will) as first:
        send_metrics(site, "NBIRTH", 0, metric(b"Gas", 1, 1))
        await_value(site, key, 1)
        if not is_silent:
            first.close()
            until("the mark", lambda: site.get(f"/v1/observed/history?key={key}")["updates"][1:])
        time.sleep(3)
        midway = stamp()
        time.sleep(3)
        with connect(site, will):
            send_metrics(site, "NBIRTH", 0, metric(b"Gas", 1, 3))
            await_value(site, key, 3)
            gaps = site.get(f"/v1/observed/history?key={key}")["gaps"]
    return any(it["from"] <= midway <= it["to"] for it in gaps), f"it had no link at {midway}, and the gaps are {gaps}"


cases(
    9,
    late_will_story,
    gap_of_an_edge_node_begins_at_its_will={"is_silent": True},
    gap_of_an_edge_node_begins_at_its_will_control={"is_silent": False},
)


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
