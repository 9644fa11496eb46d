#!/usr/bin/env python3
"""Stories of what a bridge hears, and what the fleet makes of its silence. They are played on the site of edges.py."""

import http.client
import json
import signal
import sys
import time

import edges
from bridges import MAP, PLANT, ROTOR_KEY, SCADA, birth, cut, heal, reading, scada, start_turbine, tell
from edges import ISOLATED, UNKNOWN, WORDS, board, comes_to, start_opcua, stays_unsafe, trust_the_refused, until, within

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def all_hold(*steps):
    """Each is played only if those before it have held."""
    for step in steps:
        if not (said := step())[0]:
            break
    return said


# Isolation


@case
def retained_false_that_replaced_an_older_one(site):
    """It is said at QoS 0 while the bridge is away, so the broker is just as it was."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.publish("isolated/T042", b'{"isolated": false}', "-q", "1", "-r")
    until("its retraction", lambda: site.plants_retractions("T042"))
    word = {"lockout": site.crew_sent("T042", "C3"), "isolated": True}
    site.repeat("isolated/T042", json.dumps(word))
    until("the plant's word", lambda: site.is_safe("T042"))
    board(site)
    site.end("bridge", signal.SIGTERM)
    site.publish("isolated/T042", b'{"isolated": false}', "-r")
    site.repeat("isolated/T042", json.dumps(word))
    site.start_bridge(*WORDS)
    time.sleep(20)
    if (seen := site.isolation("T042"))[:3] != ("not_isolated", False, False):
        return False, f"the plant has said false, and only repeats its earlier true. p002 has {seen}"
    site.say("T042", word["lockout"], True, after=site.state("T042")["retraction"])
    is_answered = within(30, lambda: site.isolation("T042") == ISOLATED)
    return bool(is_answered), f"the plant has made sure again, and p002 has {site.isolation('T042')}"


def running_plant_story(site, *flags):
    """For longer than a repeat waits for its proof, with no lockout and an idle fleet."""
    site.found(4, register=True)
    site.start_broker(settings="max_inflight_messages 1\n")
    site.start_bridge(*WORDS, *flags)
    for _ in range(18):
        site.publish("isolated/T042", b'{"isolated": false}', "-q", "1")
        time.sleep(3)
    lockout = site.crew_sent("T042", "C3")
    site.publish("isolated/T042", b'{"isolated": false}', "-q", "1")
    began = time.monotonic()
    site.say("T042", lockout, True)
    # The bridge holds a `true` for 15 s after a `false`.
    is_safe = within(15 + 15, lambda: site.is_safe("T042", "p002"))
    took, ordered = time.monotonic() - began, len(site.plants_retractions("T042"))
    holds = is_safe and took > 14 and ordered == 1
    return holds, f"{ordered} retractions were ordered, and safe is {is_safe} after {took:.1f} s"


@case
def running_plant_orders_one_retraction(site):
    return running_plant_story(site)


@case
def running_plant_orders_one_retraction_though_no_note_can_be_written(site):
    return running_plant_story(site, "--notes", "broker.conf/notes")


@case
def retained_false_that_the_plant_does_not_answer(site):
    edges.isolated_over_mqtt(site)
    board(site)
    site.end("bridge", signal.SIGTERM)
    site.publish("isolated/T042", b'{"isolated": false}', "-r")
    site.start_bridge(*WORDS)
    until("its word to fall", lambda: not site.is_safe("T042", "p002"), 10)
    within(30, lambda: site.isolation("T042")[0] == "not_isolated" and site.plants_retractions("T042"))
    return bool(site.plants_retractions("T042")), f"p002 has {site.isolation('T042')}"


@case
def controller_dies_behind_a_living_broker(site):
    lockout = edges.isolated_over_mqtt(site)
    board(site)
    site.hush()
    is_unsafe = bool(within(60, lambda: not site.is_safe("T042", "p002")))
    told = lambda: tuple(map(site.state("T042").get, ("state", "isolation", "isolation_why", "safe_to_board")))
    return all_hold(
        lambda: (is_unsafe, "a minute after the plant's last word, T042 is safe to board"),
        lambda: comes_to(site, UNKNOWN, "the plant is silent. Then"),
        lambda: (told() == ("locked", "unknown", "plant_silent", False), f"its topic has {told()}"),
        lambda: site.say("T042", lockout, True) or comes_to(site, ISOLATED, "the plant is back. Then"),
    )


@case
def controller_that_dies_after_one_word_is_believed_when_it_is_back(site):
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T042", "C3")
    site.publish("isolated/T042", json.dumps({"lockout": lockout, "isolated": True}).encode(), "-q", "1")
    until("the plant's only word", lambda: site.is_safe("T042"))
    board(site)
    return all_hold(
        lambda: comes_to(site, UNKNOWN, "the plant is silent. Then", 60),
        lambda: site.say("T042", lockout, True) or comes_to(site, ISOLATED, "the plant is back. Then"),
    )


@case
def word_that_can_not_be_read(site):
    lockout = edges.isolated_over_mqtt(site)
    board(site)
    site.will("isolated/T042", "-r")
    is_unsafe = bool(within(10, lambda: not site.is_safe("T042", "p002")))
    return all_hold(
        lambda: (is_unsafe, "10 s after the plant's will, T042 is safe to board"),
        lambda: comes_to(site, UNKNOWN, "after the plant's will"),
        lambda: site.say("T042", lockout, True) or comes_to(site, ISOLATED, "the plant is back. Then"),
    )


@case
def trues_that_queued_beside_a_plant_that_is_never_quiet(site):
    """T042's controller dies while the bridge is away. Another turbine's speaks ten times a second."""
    lockout = edges.isolated_over_mqtt(site)
    board(site)
    site.end("bridge")
    word = json.dumps({"lockout": lockout, "isolated": True})
    site.repeat("isolated/T044", word, 0.1)
    for _ in range(50):
        site.publish("isolated/T042", word.encode(), "-q", "1")
    until("its word to fall", lambda: not site.is_safe("T042", "p002"), 30)
    site.start_bridge(*WORDS)
    return all_hold(
        lambda: stays_unsafe(site, "its trues have waited in the broker. Then"),
        lambda: site.say("T042", lockout, True) or comes_to(site, ISOLATED, "the plant is back. Then"),
    )


@case
def opcua_subscriber_is_told_that_isolation_is_unknown(site):
    site.found(1, register=True)
    host = f"{site.block}.201"
    site.spawn("turbine", [sys.executable, PLANT + "/turbine.py", ".", host, 4841])
    source = f"name = 'T042'\nurl = 'opc.tcp://{host}:4841/'\n{edges.OPCUA_WORD}"
    start_opcua(site, f"[serve]\nhost = '{host}'\nport = 4840\nturbines = ['T042']\n[[source]]\n{source}")
    trust_the_refused(site)
    until("its first false", lambda: site.plants_retractions("T042"))
    site.crew_sent("T042", "C3")
    script = SCADA.replace('"Lockout"', '"Isolation"')
    command = [sys.executable, "-c", script, PLANT, f"opc.tcp://{host}:4840/", 0, 100, "T042"]
    site.spawn("refused", command).wait()
    trust_the_refused(site)
    site.spawn("scada", command)

    def told():
        last = json.loads(["{}", *(it for it in site.log("scada").splitlines() if it.endswith("}"))][-1])
        return [last.get(f"T042.{it}") for it in ("Isolation", "SafeToBoard")]

    tell(site, "turbine", "Isolated true")
    until("SCADA to be told", lambda: told() == [["isolated", "Good"], [True, "Good"]])
    site.end("turbine")
    holds = within(30, lambda: told() == [["unknown", "Good"], [False, "Good"]])
    return bool(holds), f"the turbine's server is dead, and SCADA has {told()}"


# Values


def turn(site, is_stale, keys, after, seconds=60):
    stale = lambda: {key: reading(site, key, "p002").get("stale") for key in keys}
    return bool(within(seconds, lambda: set(stale().values()) == {is_stale})), f"{after}, stale at p002 are {stale()}"


def mapped_values(site, **broker):
    site.found(4)
    site.start_broker(**broker)
    site.start_bridge(*MAP, "--sparkplug", "wind", "--stale-after", "0")
    until("both jobs", lambda: site.log("bridge").count("subscribed") == 2)
    scada(site, "plain", 0.0)
    scada(site, "shared/limit", 80)
    scada(site, "alarms", {"elements": []}, {"remove": "OIL"}, {"insert": "GAS"})
    birth(site, "NBIRTH/gw", 0, b"rpm", 7)
    keys = "p001/plain", "fleet/limit", "p001/alarms", "p001/wind/gw/rpm"
    until("the values", lambda: turn(site, False, keys, "")[0])
    return keys


@case
def values_of_a_bridge_that_dies_and_starts_again(site):
    keys = mapped_values(site)
    site.end("bridge")
    site.publish("scada/plain", b"14.5", "-q", "1")
    has_queue = lambda: reading(site, "p001/plain", "p002")["value"] == 14.5
    return all_hold(
        lambda: turn(site, True, keys, "after the bridge died"),
        lambda: site.start_bridge(*MAP) or (bool(within(60, has_queue)), "the reading from the queue must be saved"),
        lambda: turn(site, True, keys[:1], "one has come from the broker's queue. Then", 1),
        lambda: scada(site, "plain", 14.5) or turn(site, False, keys[:1], "the plant has said one again. Then"),
        lambda: turn(site, True, keys[1:], "it has not said the others. Then", 1),
    )


@case
def values_behind_a_dead_broker(site):
    keys = mapped_values(site)
    site.running["broker"].send_signal(signal.SIGSTOP)
    return turn(site, True, keys, "the broker hangs. Then")


@case
def values_of_a_platform_that_is_cut_off(site):
    keys = mapped_values(site)
    cut(site)
    return all_hold(
        lambda: turn(site, True, keys, "in the cut"),
        lambda: heal() or turn(site, False, keys, "after the cut, with nothing said again"),
    )


@case
def stream_tells_of_values_that_turn_stale(site):
    keys = mapped_values(site)

    def follow(after=""):
        connection = http.client.HTTPConnection(*site.address("p002"), timeout=60)
        authorization = {"Authorization": f"Bearer {site.nodes['p002']['token']}"}
        connection.request("GET", f"/v1/observed/stream?prefix={after and '&after=' + after}", None, authorization)
        return (line.decode().strip().partition(": ")[::2] for line in connection.getresponse())

    lines, stale, began = follow(), set(), time.monotonic()
    first_id = next(text for name, text in lines if name == "id")
    site.end("bridge")
    for name, text in lines:
        if name == "data" and json.loads(text).get("stale"):
            stale.add(json.loads(text)["key"])
        if stale == set(keys) or time.monotonic() - began > 60:
            break
    resumed = next(text for name, text in follow(first_id) if name in ("event", "data"))
    return (stale, resumed) == (set(keys), "lagged"), f"it sent {stale} as stale, and to one who resumed, {resumed}"


@case
def value_that_a_full_queue_has_lost(site):
    mapped_values(site, queue_max=50)
    site.end("bridge")
    scada(site, "gas", 0)
    scada(site, "wind", *range(200))
    scada(site, "gas", 90)
    site.start_bridge(*MAP)
    until("the queue", lambda: reading(site, "p001/wind", "p002"))
    time.sleep(5)
    return turn(site, True, ["p001/gas"], "gas rose to 90, which the broker dropped. Then", 20)


@case
def value_of_a_dead_opcua_bridge(site):
    site.found(4)
    settings = "stale_after_s = 0\n" + start_turbine(site) + "nodes = ['nsu=urn:example:wind;s=WROT']"
    start_opcua(site, settings)
    trust_the_refused(site)
    until("the value", lambda: turn(site, False, [ROTOR_KEY], "")[0])
    site.end("opcua")
    return all_hold(
        lambda: turn(site, True, [ROTOR_KEY], "after the bridge died"),
        lambda: start_opcua(site, settings) and turn(site, False, [ROTOR_KEY], "the bridge is back. Then"),
    )


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
