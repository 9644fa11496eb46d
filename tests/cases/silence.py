#!/usr/bin/env python3
"""Silence is unknown: no turbine is safe, and no value good, while its source is not heard.

python3 tests/cases --programs target/debug silence
"""

import json
import os
import shutil
import signal
import sys
import threading
import time

import bridges
import edges
from edges import ADA, SAM, until, within

CASES = {}
MINUTE_S = 60


def case(story):
    CASES[story.__name__] = story
    return story


def seen_at(site, node="p002", turbine="T042"):
    """Whether it is safe, whether it has a permit, its alarms, and why its isolation is unknown."""
    situation = site.get(f"/v1/lockouts/{turbine}", node)
    permit = site.call("GET", f"/v1/lockouts/{turbine}/permit", node=node)[0] == 200
    alarms = [alarm["kind"] for alarm in site.get("/v1/alarms?stale=true", node)["alarms"]]
    return situation["safe_to_board"], permit, alarms, situation["isolation_state"]["why"]


def retractions(site):
    return [it for it in site.get("/v1/order", "p002")["entries"] if it.get("isolated") is False]


def isolated_by_hand(site):
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    site.must("lock-on", "T042", *ADA, node="p002")
    until("it to be safe", lambda: site.is_safe("T042", "p002"))


class Reporter:
    """A bridge that follows the API's description, and reports whatever `report` has."""

    def __init__(self, site, **report):
        self.site, self.report, self.token = site, report, site.token("reporter", "telemetry")
        self.stopped = threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def run(self):
        ticket = None
        while not self.stopped.wait(0.5):
            body = {"bridge": "b", "ticket": ticket, **(self.report if ticket else {})}
            try:
                ticket = json.loads(self.site.call("POST", "/v1/listening", body, token=self.token)[1]).get("ticket")
            except OSError:
                ticket = None

    def stop(self):
        self.stopped.set()
        self.thread.join()


@case
def dark_platform(site):
    lockout = edges.isolated_over_mqtt(site)
    site.must("lock-on", "T042", *ADA, node="p002")
    bridges.cut(site)
    time.sleep(20)
    site.say("T042", lockout, False)
    time.sleep(40)
    seen = seen_at(site)
    printed = site.command("lockouts", "T042", node="p002")[1]
    holds = seen == (False, False, ["isolation_unknown"], "platform_silent") and "UNKNOWN since" in printed
    return holds, f"a minute into a cut in which the plant said NOT isolated: {seen}, and {printed!r}"


@case
def whoever_follows_decisions_over_mqtt_is_told_of_a_dark_platform(site):
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    site.start_broker()
    work = "--broker", "{}:{}".format(*site.broker_at), "--publish", "final", "--bookmark", "bookmark"
    site.spawn(
        "publisher",
        [edges.BIN / "tidewatch", "mqtt", *work],
        {"TIDEWATCH_URL": "http://" + site.nodes["p002"]["api"], "TIDEWATCH_TOKEN": site.nodes["p002"]["token"]},
    )

    def told():
        said = json.loads(site.mosquitto("mosquitto_sub", "final-isolation", "-C", "1", "-W", "2") or "{}")
        return said.get("current"), said.get("isolation"), said.get("safe_to_board")

    for ended, wanted in (
        ([], (True, {"T042": "isolated"}, ["T042"])),
        (["p001"], (True, {"T042": "unknown"}, [])),
        (["publisher"], (False, {}, [])),
    ):
        for name in ended:
            site.end(name)
        if not within(MINUTE_S, lambda wanted=wanted: told() == wanted):
            return False, f"a minute after the end of {ended}: {told()}"
    return True, "isolated, then unknown, and nothing once the bridge is dead"


@case
def a_dark_platform_that_returns_needs_no_new_word(site):
    isolated_by_hand(site)
    site.end("p001")
    alarm = within(MINUTE_S, lambda: site.get("/v1/alarms", "p002")["alarms"])
    dark = seen_at(site)
    site.start("p001")
    within(MINUTE_S, lambda: site.is_safe("T042", "p002"))
    back = seen_at(site)
    holds = alarm and dark[:2] == (False, False) and back == (True, True, [], None) and not retractions(site)
    return bool(holds), f"with the platform dead {dark}, and once it is back {back}"


@case
def a_reader_that_restarts_waits_for_a_sign_and_raises_no_alarm(site):
    isolated_by_hand(site)
    site.end("p003")
    site.start("p003")
    site.await_live("p003")
    seen = seen_at(site, "p003")
    return seen == (True, True, [], None), f"as soon as it is live: {seen}"


@case
def a_retraction_that_is_lost_with_its_disk(site):
    isolated_by_hand(site)
    bridges.cut(site)
    status, _ = site.call("POST", "/v1/turbines/T042/isolation", {"isolated": False})
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001/data")
    bridges.heal()
    for _ in range(2):
        site.start("p001")
        site.await_live("p001")
        time.sleep(5)
        site.end("p001")
    site.start("p001")
    site.await_live("p001")
    time.sleep(15)
    lost = seen_at(site)
    site.must("isolated", "T042", node="p001")
    again = within(10, lambda: site.is_safe("T042", "p002"))
    holds = status == 202 and lost == (False, False, ["isolation_unknown"], "disk_lost") and again
    return bool(holds), f"after a lost disk and two restarts {lost}, and after a new word safe={again}"


@case
def a_dark_turbine_that_is_proved_dead(site):
    isolated_by_hand(site)
    site.end("p001")
    until("the alarm", lambda: site.get("/v1/alarms", "p002")["alarms"])
    lockout = site.get("/v1/lockouts/T042", "p002")["lockout"]["id"]
    request = {"kind": "prove_dead", "lockout": lockout, "person": "sam", "lasts_s": 60, "after": None}
    draft = json.loads(site.call("POST", "/v1/drafts", request, node="p002")[1])["id"]
    site.command("sign", draft, *SAM, "--yes", "--wait", 0, node="p002")
    site.must("sign", draft, "--key", "fleet/people/cat.key", "--yes", node="p002")
    proved = seen_at(site, "p003")
    until("it to lapse", lambda: not site.is_safe("T042", "p003"))
    time.sleep(1)
    lapsed = seen_at(site, "p003")
    holds = proved == (True, True, [], None) and lapsed[:3] == (False, False, ["isolation_unknown"])
    return holds, f"proved dead {proved}, and once that has lapsed {lapsed}"


@case
def a_lock_of_someone_who_was_not_sent(site):
    site.found(4, register=True)
    site.crew_sent("T043", "C4")
    site.must("lock-on", "T043", *ADA, node="p002")
    alarms = [(it["kind"], it["people"]) for it in site.get("/v1/alarms", "p002")["alarms"]]
    return alarms == [("stray_lock", ["ada"])], f"with Ada of C3 on C4's turbine, the alarms are {alarms}"


@case
def word_of_an_ended_connection(site):
    site.found(4, register=True)
    token = site.token("bridge", "telemetry")
    site.crew_sent("T042", "C3")

    def listen(connection, seconds):
        for _ in range(seconds):
            report = {"bridge": "b", "turbines": [{"turbine": "T042", "connection": connection}]}
            site.call("POST", "/v1/listening", report, token=token)
            time.sleep(1)

    def say(connection):
        lockout = site.get("/v1/lockouts/T042")["lockout"]
        word = {"isolated": True, "lockout": lockout["id"], "after": lockout["retraction"], "connection": connection}
        listen(8, 1)
        status, _ = site.call("POST", "/v1/turbines/T042/isolation", word, token=token)
        listen(8, 8)
        return status, site.is_safe("T042", "p002")

    listen(7, 3)
    listen(8, 6)
    ended, current = say(7), say(8)
    holds = (ended, current) == ((409, False), (202, True))
    return holds, f"a word from an ended connection got {ended}, and one from the current {current}"


@case
def a_gap_is_unknown_until_the_plant_says_it_afresh(site):
    isolated_by_hand(site)
    lockout = site.get("/v1/lockouts/T042")["lockout"]["id"]
    bridge, whys = Reporter(site), []
    for heard in {"connection": 1}, {"connection": 2}, {"connection": 2, "isolated": lockout}:
        bridge.report = {"turbines": [{"turbine": "T042", **heard}]}
        time.sleep(5)
        whys.append(site.get("/v1/lockouts/T042", "p002")["isolation_state"]["why"])
    bridge.stop()
    time.sleep(25)
    dead = seen_at(site)
    holds = whys == [None, "plant_silent", None] and dead == (False, False, ["isolation_unknown"], "bridge_silent")
    return holds and not retractions(site), f"before, in and after a gap {whys}, and with the bridge dead {dead}"


@case
def sessions_are_listed_while_their_bridge_reports_them(site):
    site.found(4)
    listed = lambda: bridges.reading(site, "p001/$sessions", "p002").get("value")
    bridge = Reporter(site, sessions=[9, 5])
    both = within(20, lambda: listed() == "5 9")
    bridge.stop()
    none = within(20, lambda: listed() == "")
    return bool(both and none), f"listed while reported: {both}, and no longer once the bridge is dead: {none}"


@case
def opcua_bridge_restart(site):
    settings = edges.isolated_over_opcua(site)
    site.must("lock-on", "T042", *ADA, node="p002")
    time.sleep(12)
    site.end("opcua", signal.SIGTERM)
    edges.start_opcua(site, settings)
    time.sleep(60)
    seen = seen_at(site)
    holds = seen == (True, True, [], None) and not retractions(site)
    return holds, f"60 s after a restart, with the plant still isolated: {seen}"


@case
def value_of_a_dead_bridge(site):
    site.found(4)
    site.start_broker()
    site.start_bridge(*bridges.MAP)
    until("the node to catch up", lambda: site.get("/v1/status")["observed_caught_up"])
    site.publish("scada/plain", b"0.0", "-q", "1")
    until("the value", lambda: site.value("p001/plain") is not None)
    site.end("bridge")
    site.publish("scada/plain", b"14.5", "-q", "1")
    time.sleep(MINUTE_S)
    shown = bridges.reading(site, "p001/plain", "p002")
    return bool(shown.get("stale")), f"a minute after the bridge died: {shown}"


@case
def value_of_a_bridge_that_died_in_a_cut(site):
    site.found(4)
    site.start_broker()
    site.start_bridge(*bridges.MAP)
    shown = lambda node: site.get("/v1/observed?stale=true&key=p001/plain", node)["values"]
    good_at = lambda: [node for node in ("p002", "p003", "p004") if any(not it["stale"] for it in shown(node))]
    until("the node to catch up", lambda: site.get("/v1/status")["observed_caught_up"])
    site.publish("scada/plain", b"0.0", "-q", "1")
    until("a good value", lambda: len(good_at()) == 3)
    bridges.cut(site)
    site.end("bridge")
    # So that the platform is heard again well before all that it wrote has come.
    for batch in range(20):
        updates = [{"key": f"p001/backlog/{batch}/{n}", "set": os.urandom(100).hex()} for n in range(200)]
        site.call("POST", "/v1/observed", {"updates": updates})
    time.sleep(MINUTE_S)
    bridges.heal()
    wrong, deadline = set(), time.monotonic() + 20
    while time.monotonic() < deadline:
        wrong.update(good_at())
    site.await_live("p001")
    site.start_bridge(*bridges.MAP)
    site.publish("scada/plain", b"1.0", "-q", "1")
    until("a good value again", lambda: len(good_at()) == 3)
    return not wrong, f"a minute after its bridge died, the value was good at {sorted(wrong)}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
