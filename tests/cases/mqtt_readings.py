"""Stories of what the MQTT bridge saves of a plant's readings and alarms. They are played on the site of edges.py.

unshare -nm sh -c 'ip link set lo up; python3 mqtt_readings.py BIN_DIR [CASE...]'
"""

import contextlib
import http.client
import json
import shutil
import signal
import socket
import sys
import threading
import time
from collections.abc import Iterator

import edges
from bridge_history import await_value, connect, level, say, settled, stamp
from bridges import MAP, ask_for_a_birth, cut, follow_wind, heal, mark, metric, reading, send_metrics
from connectors_cases import passes_for_good, shown
from edges import Site, until, within
from field_gateways import Link

CASES = {}
Verdict = tuple[bool, str]


def case(story):
    CASES[story.__name__] = story
    return story


def now_ms() -> int:
    return int(time.time() * 1000)


def bridged(site: Site, *work: str, nodes: int = 1, settings: str = "") -> None:
    site.found(nodes)
    site.start_broker(settings=settings)
    site.start_bridge(*work or MAP)
    level(site)


def stop_bridge(site: Site) -> None:
    """Once it has noted all that came so far as saved, which it does before it takes more."""
    level(site)
    level(site)
    site.end("bridge", signal.SIGTERM)


class Sensors:
    """Publish numbered, retained readings at QoS 1, in turn at so many topics."""

    def __init__(self, site: Site, topics: int) -> None:
        self.client, self.topics, self.sent = connect(site), topics, 0

    def say(self, count: int) -> None:
        """Returns once the broker has accepted them."""
        for number in range(self.sent, self.sent + count):
            topic, payload = b"scada/s/%d" % (number % self.topics), {"value": number, "timestamp": now_ms()}
            body = len(topic).to_bytes(2) + topic + (number + 1).to_bytes(2) + json.dumps(payload).encode()
            self.client.sendall(bytes([0x33, len(body)]) + body)
        self.client.recv(4 * count, socket.MSG_WAITALL)
        self.sent += count

    def are_saved_once(self, site: Site) -> Verdict:
        mark(site, self.sent)
        saved, after = [], ""
        while after is not None:
            page = site.get("/v1/observed/export?prefix=p001/s/" + (after and f"&after={after}"))
            saved += [it["update"]["set"] for it in page["updates"] if "set" in it["update"]]
            after = page["next"]
        return sorted(saved) == list(range(self.sent)), (
            f"of {self.sent} readings, history has {len(set(saved))} in {len(saved)} updates"
        )


# Retained readings


def held_subscription_story(site: Site, answers: int, fails: bool) -> Verdict:
    """The broker gets only so many of a restarted bridge's SUBSCRIBE packets while the plant publishes."""
    bridged(site)
    sensors = Sensors(site, 10)
    sensors.say(10)
    stop_bridge(site)
    is_held, goes_on, seen = threading.Event(), threading.Event(), []

    def hold(packet: bytes) -> bytes:
        if len(seen) == answers and not goes_on.is_set():
            is_held.set()
            goes_on.wait()
        seen.extend([packet] * (packet[0] >> 4 == 8))
        return packet

    link = Link(site, alter_up=hold)
    site.spawn("bridge", [*site.bridge_command[:3], "{}:{}".format(*link.at), *MAP], site.bridge_env())
    until("the subscription", is_held.is_set)
    time.sleep(1)
    if fails:
        link.cut()
    sensors.say(200)
    goes_on.set()
    if fails:
        link.mend()
    return sensors.are_saved_once(site)


@case
def retained_readings_are_saved_after_a_link_fails_amid_the_subscriptions(site: Site) -> Verdict:
    return held_subscription_story(site, 2, fails=True)


@case
def retained_readings_are_saved_after_a_link_fails_at_the_first_subscription(site: Site) -> Verdict:
    return held_subscription_story(site, 1, fails=True)


@case
def retained_readings_that_come_amid_the_subscriptions_are_saved_once(site: Site) -> Verdict:
    return held_subscription_story(site, 2, fails=False)


@case
def retained_readings_are_saved_after_a_change_to_mqtt_3(site: Site) -> Verdict:
    bridged(site)
    sensors = Sensors(site, 10)
    for _ in range(2):
        sensors.say(20)
        stop_bridge(site)
        sensors.say(20)
        site.start_bridge(*MAP, "--mqtt-version", "3.1.1")
    sensors.say(20)
    return sensors.are_saved_once(site)


def killed_broker_story(site: Site, settings: str) -> tuple[list[int], list[dict], str]:
    """The broker accepts the readings 1 to 8 while the bridge is away, and is killed some seconds later."""
    bridged(site, settings=settings)
    say(site, "scada/gas", 0)
    level(site)
    site.end("bridge", signal.SIGTERM)
    began = stamp()
    for number in range(1, 9):
        say(site, "scada/gas", number)
    time.sleep(5)
    site.end("broker")
    site.start_broker(settings=settings)
    site.start_bridge(*MAP)
    level(site)
    say(site, "scada/gas", 9)
    level(site)
    page = site.get("/v1/observed/history?key=p001/gas")
    return [it["update"].get("set") for it in page["updates"]], page["gaps"], began


@case
def readings_that_a_killed_broker_had_not_written_down_leave_a_gap(site: Site) -> Verdict:
    saved, gaps, began = killed_broker_story(site, "")
    return any(it["from"] <= began <= it["to"] for it in gaps), f"history has {saved} and the gaps {gaps}"


@case
def readings_outlast_a_killed_broker_that_is_set_up_by_the_guide(site: Site) -> Verdict:
    saved, _, _ = killed_broker_story(site, "autosave_interval 1\n")
    return set(range(10)) <= set(saved), f"history has {saved}"


# Alarms


@case
def alarms_with_a_timestamp_are_saved_and_good(site: Site) -> Verdict:
    bridged(site)
    for change in {"elements": ["GAS", "OIL"]}, {"insert": "FIRE"}, {"remove": "OIL"}:
        say(site, "scada/alarms", {**change, "timestamp": now_ms(), "quality": "good", "by": "plc"})
    level(site)
    it = settled(site, "p001/alarms")
    return it["value"] == ["FIRE", "GAS"] and passes_for_good(it), f"the plant has FIRE and GAS, and the set is {it}"


@case
def old_or_bad_alarm_message_clears_nothing_and_marks_its_set(site: Site) -> Verdict:
    bridged(site)
    flaws = {"old": {"timestamp": now_ms() - 60_000}, "bad": {"quality": "bad"}, "garbled": {"timestamp": "noon"}}
    for name, flaw in flaws.items():
        say(site, f"scada/{name}", {"elements": ["GAS"], "timestamp": now_ms()})
        say(site, f"scada/{name}", {"elements": ["OIL"], **flaw})
        say(site, f"scada/{name}", {"remove": "GAS", **flaw})
    say(site, "scada/late", {"elements": ["GAS", "OIL"], "timestamp": now_ms() - 3_000_000})
    level(site)
    sets = {name: settled(site, f"p001/{name}") for name in [*flaws, "late"]}
    return all(it["value"] == ["GAS", "OIL"] and not passes_for_good(it) for it in sets.values()), f"{sets}"


@case
def alarm_that_the_plant_repeats_outlasts_an_unseen_removal(site: Site) -> Verdict:
    bridged(site, nodes=4)
    say(site, "scada/shared/alarms", {"elements": ["GAS"]})
    await_value(site, "fleet/alarms", ["GAS"], "p002")
    cut(site, "p002")
    site.must("observed", "remove", "fleet/alarms", "GAS", node="p002")
    site.must("observed", "set", "p002/removed", "1", node="p002")
    say(site, "scada/shared/alarms", {"elements": ["GAS"]})
    level(site)
    heal()
    await_value(site, "p002/removed", 1)
    it = shown(site, "fleet/alarms")
    return it["value"] == ["GAS"], f"the plant said GAS after the removal, and the set is {it}"


@case
def shared_set_of_a_dead_bridge_turns_stale_after_a_removal_elsewhere(site: Site) -> Verdict:
    bridged(site, nodes=4)
    say(site, "scada/shared/alarms", {"elements": ["OIL"]})
    await_value(site, "fleet/alarms", ["OIL"], "p002")
    site.must("observed", "remove", "fleet/alarms", "OIL", node="p002")
    await_value(site, "fleet/alarms", [], "p003")
    until("a good set", lambda: passes_for_good(shown(site, "fleet/alarms", "p003")))
    site.end("bridge")
    is_stale = within(75, lambda: reading(site, "fleet/alarms", "p003").get("stale"))
    return bool(is_stale), f"its bridge is dead, and p003 shows {shown(site, 'fleet/alarms', 'p003')}"


def replayed_alarm_story(site: Site, is_timed: bool) -> Verdict:
    """A broker writes down a queue with an unsent insert. The alarm clears, and the broker crashes."""
    bridged(site)
    tell = lambda change: say(site, "scada/alarms", change | ({"timestamp": now_ms()} if is_timed else {}))
    site.end("bridge", signal.SIGTERM)
    tell({"insert": "GAS"})
    site.end("broker", signal.SIGTERM)
    site.start_broker()
    site.start_bridge(*MAP)
    tell({"remove": "GAS"})
    stop_bridge(site)
    site.end("broker")
    site.start_broker()
    site.start_bridge(*MAP)
    level(site)
    it = settled(site, "p001/alarms")
    return it["value"] == [], f"the alarm has cleared, and the set is {it}"


@case
def dated_alarm_stays_cleared_when_a_crashed_broker_replays_it(site: Site) -> Verdict:
    return replayed_alarm_story(site, is_timed=True)


@case
def undated_alarm_stays_cleared_when_a_crashed_broker_replays_it(site: Site) -> Verdict:
    return replayed_alarm_story(site, is_timed=False)


# Payloads

FIELDS = "scada/wtg/=p001/;field=/gas;field=/kw"


@case
def change_of_a_field_that_is_not_picked_leaves_the_others_good(site: Site) -> Verdict:
    bridged(site, "--map", f"{FIELDS};absent=unchanged,scada/=p001/")
    say(site, "scada/wtg/T042", {"gas": 3, "kw": 900, "oil": 60})
    say(site, "scada/wtg/T042", {"oil": 61})
    level(site)
    return passes_for_good(it := settled(site, "p001/T042/gas")), f"gas has not changed, and is shown as {it}"


@case
def fields_turn_stale_after_a_plain_offline(site: Site) -> Verdict:
    bridged(site, "--map", f"{FIELDS},scada/=p001/")
    say(site, "scada/wtg/T042", {"gas": 3, "kw": 900})
    site.publish("scada/wtg/T042", b"offline", "-q", "1")
    level(site)
    is_marked = within(60, lambda: not passes_for_good(settled(site, "p001/T042/gas")))
    return bool(is_marked), f"after its device's will, gas is shown as {shown(site, 'p001/T042/gas')}"


@case
def old_or_bad_reading_is_marked_under_other_names_for_its_fields(site: Site) -> Verdict:
    bridged(site)
    old = now_ms() - 86_400_000
    shapes = {"a": {"ts": old}, "b": {"Timestamp": old}, "c": {"status": "bad"}, "d": {"ts": now_ms(), "status": "ok"}}
    for name, fields in shapes.items():
        say(site, f"scada/{name}", {"value": 11.4, **fields})
    level(site)
    seen = [settled(site, f"p001/{name}") for name in shapes]
    return [passes_for_good(it) for it in seen] == [False, False, False, True], f"only the last is sound: {seen}"


@case
def empty_text_marks_a_number_as_bad_and_replaces_a_text(site: Site) -> Verdict:
    bridged(site)
    for name, value in ("gas", 90), ("fault", "Grid fault"):
        say(site, f"scada/{name}", {"value": value})
        level(site)
        for _ in range(2):
            say(site, f"scada/{name}", {"value": ""})
    level(site)
    gas, fault = settled(site, "p001/gas"), settled(site, "p001/fault")
    holds = (gas["value"], gas.get("quality"), fault["value"]) == (90, "bad", "") and passes_for_good(fault)
    return holds, f"the node shows {gas} and {fault}"


@case
def sparkplug_backlog_behind_a_birth_is_not_good(site: Site) -> Verdict:
    follow_wind(site)
    key = "p001/wind/gw/Gas"
    send_metrics(site, "NBIRTH", 0, metric(b"Gas", value=90, at=now_ms()))
    until("the birth", lambda: passes_for_good(shown(site, key)) and shown(site, key).get("value") == 90)
    send_metrics(site, "NDATA", 1, metric(b"Gas", value=2, at=now_ms() - 300_000))
    await_value(site, key, 2)
    return not passes_for_good(it := shown(site, key)), f"the latest reading is 90, and the node shows {it}"


@case
def sparkplug_data_behind_a_lost_birth_that_follows_a_confirmed_one_is_not_good(site: Site) -> Verdict:
    """A second birth gives the alias 1 to Gas, and is lost."""
    follow_wind(site)
    key = "p001/wind/gw/RotSpd"

    def is_confirmed() -> bool:
        ask_for_a_birth(site)
        send_metrics(site, "NBIRTH", 0, metric(b"RotSpd", 1, 14))
        send_metrics(site, "NDATA", 1, metric(alias=1, value=15))
        return within(2, lambda: (it := shown(site, key)).get("value") == 15 and passes_for_good(it))

    until("the aliases to be confirmed", is_confirmed)
    send_metrics(site, "NBIRTH", 0, metric(b"RotSpd", 1, 14))
    await_value(site, key, 14)
    send_metrics(site, "NDATA", 1, metric(alias=1, value=0))
    is_wrong = within(20, lambda: (it := shown(site, key))["value"] == 0 and passes_for_good(it))
    return not is_wrong, f"the rotor turns, and the node shows {shown(site, key)}"


# What readers are told


def events(site: Site, last: str | None = None, patience: int = 90) -> Iterator[dict[str, str]]:
    """The events of p001's gas readings at p003, until the stream has been quiet for `patience`."""
    connection = http.client.HTTPConnection(*site.address("p003"), timeout=patience)
    headers = {"Authorization": f"Bearer {site.nodes['p003']['token']}"} | ({"Last-Event-ID": last} if last else {})
    connection.request("GET", "/v1/observed/stream?prefix=p001/gas/", headers=headers)
    fields = {}
    with contextlib.suppress(TimeoutError), contextlib.closing(connection):
        for line in connection.getresponse():
            name, _, text = line.decode().strip().partition(": ")
            if name:
                fields[name] = text
            elif "data" in fields:
                yield fields
                fields = {}


@case
def stream_that_resumes_from_amid_values_that_turned_fresh_has_lagged(site: Site) -> Verdict:
    """p001 returns from a cut, and is cut off again. The subscriber has had only the first of two events."""
    bridged(site, nodes=4)
    for name in "ab":
        say(site, f"scada/gas/{name}", {"value": 0, "timestamp": now_ms(), "quality": "good"})
    gas = lambda: reading(site, "p001/gas/b", "p003")
    until("the readings", lambda: gas().get("quality") == "good")
    cut(site)
    until("them to turn stale", lambda: gas()["stale"], 120)
    stream = events(site)
    next(stream)
    heal()
    last = next(stream)
    stream.close()
    cut(site)
    until("them to turn stale again", lambda: gas()["stale"], 120)
    first = next(events(site, last["id"], patience=20), {})
    return first.get("event") == "lagged", f"the subscriber has {last['data']}, and the resumed stream gives {first}"


@case
def gap_after_a_restore_begins_at_the_lost_disks_last_reading(site: Site) -> Verdict:
    bridged(site, nodes=4)
    say(site, "scada/gas", 1)
    level(site)
    site.must("backup", "--dir", "fleet/p001", "backup")
    before_the_last = stamp()
    time.sleep(1)
    say(site, "scada/gas", 2)
    await_value(site, "p001/gas", 2, "p002")
    time.sleep(15)
    say(site, "scada/later", 1)
    await_value(site, "p001/later", 1, "p002")
    for name in "bridge", "p001":
        site.end(name)
    in_the_outage = stamp()
    shutil.rmtree(site.dir / "fleet/p001")
    (site.dir / "backup").rename(site.dir / "fleet/p001")
    site.start("p001")
    await_value(site, "p001/gas", 2)
    site.start_bridge(*MAP)
    level(site)
    say(site, "scada/gas", 3)
    await_value(site, "p001/gas", 3, "p002")
    gaps = [(it["from"], it["to"]) for it in site.get("/v1/observed/history?key=p001/gas", "p002")["gaps"]]
    holds = any(a <= in_the_outage <= b for a, b in gaps) and all(a > before_the_last for a, _ in gaps)
    return holds, f"the key was written after {before_the_last}, and the gaps are {gaps}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
