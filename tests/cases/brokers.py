"""Stories of what a broker may do within the standard, and of what it forgets. Played on the site of edges.py.

unshare -nm sh -c 'ip link set lo up; python3 brokers.py BIN_DIR [CASE...]'
"""

import json
import signal
import sys
import time

import edges
from bridges import follow_wind, metric, send_metrics
from connectors_cases import FALSE, MAP, lines, passes_for_good, prove_dead, retractions, shown, true_for
from edges import WORDS, until, within
from field_gateways import Link

CASES = {}
CONNACK, PUBLISH, SUBACK = 2, 3, 9


def cases(story, **variants):
    for name, given in variants.items():
        CASES[name] = lambda site, given=given: story(site, **given)


def welcoming_with(added):
    """Adds a property to a broker's CONNACK in MQTT 5."""

    def alter(packet):
        if packet[0] >> 4 != CONNACK:
            return packet
        return bytes([packet[0], packet[1] + len(added), *packet[2:4], packet[4] + len(added)]) + packet[5:] + added

    return alter


def late_queue_story(site, welcome):
    """The broker grants a subscription before it sends its queue. In that is a retained NOT isolated, which the plant
    has cleared since."""
    held, alter = [], welcoming_with(welcome)

    def grant_first(packet):
        if packet[0] >> 4 == PUBLISH and FALSE in packet:
            held.append(packet)
            return b""
        return alter(packet) + (held.pop() if held and packet[0] >> 4 == SUBACK else b"")

    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS[:2])
    word = true_for(site.crew_sent("T042", "C3"))
    site.repeat("isolated/T042", word)
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    prove_dead(site)
    site.end("bridge", signal.SIGTERM)
    site.publish("isolated/T042", FALSE, "-q", "1", "-r")
    time.sleep(2)
    site.mosquitto("mosquitto_pub", "isolated/T042", "-r", "-n")
    site.repeat("isolated/T042", word)
    Link(site, grant_first).start_bridge(site, *WORDS[:2])
    ordered = within(60, lambda: retractions(site))
    return bool(ordered), f"the false from the queue led to the retractions {ordered}"


cases(
    late_queue_story,
    queued_false_comes_after_the_grant={"welcome": b""},
    queued_false_of_a_broker_with_no_subscription_ids={"welcome": b"\x29\0"},
)


def unqueued_story(site):
    """While the bridge is away the plant retains a NOT isolated, which the broker does not queue, and goes back to its
    earlier word."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    word = true_for(site.crew_sent("T042", "C3"))
    site.repeat("isolated/T042", word)
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    site.end("bridge", signal.SIGTERM)
    site.publish("isolated/T042", FALSE, "-r")
    site.repeat("isolated/T042", word)
    site.start_bridge(*WORDS)
    return bool(within(60, lambda: retractions(site))), f"the retractions are {retractions(site)}"


cases(unqueued_story, retained_false_that_was_not_queued={})


def forgotten_story(site):
    """T044 gets no word. Its plant speaks and dies, and its bridge is restarted."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.will("isolated/T044")
    until("the bridge to hear it", lambda: site.value("p001/mqtt/malformed"))
    within(10, lambda: list(site.dir.rglob("*.plants")))
    site.end("bridge", signal.SIGTERM)
    site.start_bridge(*WORDS)
    time.sleep(35)
    site.crew_sent("T044", "C3", by_hand=False)
    time.sleep(10)
    is_unknown = within(30, lambda: site.isolation("T044")[0] == "unknown")
    return bool(is_unknown), f"its plant is dead, and p002 has {site.isolation('T044')}"


cases(forgotten_story, plant_that_an_earlier_start_heard={})


def keep_alive_story(site, seconds):
    """The broker sets a keep-alive of its own, and later hangs."""
    site.found(1)
    site.start_broker()
    Link(site, welcoming_with(b"\x13" + seconds.to_bytes(2))).start_bridge(site, *MAP)
    is_good = lambda: passes_for_good(shown(site, "p001/gas"))
    if not within(90, lambda: site.publish("scada/gas", b"0", "-q", "1") or is_good()):
        return False, "no reading is ever good"
    site.running["broker"].send_signal(signal.SIGSTOP)
    return bool(within(60, lambda: not is_good())), f"the broker hangs, and the node shows {shown(site, 'p001/gas')}"


cases(
    keep_alive_story,
    broker_with_a_keep_alive_of_an_hour={"seconds": 3600},
    broker_with_no_keep_alive={"seconds": 0},
)


def overflow_story(site):
    """The node is paused while far more comes than the bridge keeps. The broker drops the rest, and a quiet edge node's
    last message with it. No later number shows that."""
    follow_wind(site, queue_max=5)
    gas = lambda: shown(site, "p001/wind/gw/Gas")
    until("the birth", lambda: send_metrics(site, "NBIRTH", 0, metric(b"Gas", 1, 0)) or passes_for_good(gas()))
    site.running["p001"].send_signal(signal.SIGSTOP)
    for _ in range(70):
        site.publish("spBv1.0/wind/NBIRTH/busy", metric(b"Wind", 1, 7) + edges.field(5, bytes(1_000_000)))
    send_metrics(site, "NDATA", 1, metric(alias=1, value=90))
    site.running["p001"].send_signal(signal.SIGCONT)
    marker = lambda: site.publish("spBv1.0/wind/NBIRTH/marker", metric(b"Up", 1, 1))
    until("a later birth", lambda: marker() or passes_for_good(shown(site, "p001/wind/marker/Up")))
    is_right = within(60, lambda: (it := gas())["value"] == 90 or not passes_for_good(it))
    return bool(is_right), f"gas rose to 90, and the node shows {gas()}"


cases(overflow_story, sparkplug_overflow_that_no_number_shows={})


def parts_story(site, together):
    """A dead plant's old words come as a second broker sends them over a slow link: so many, and then a pause."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    word = true_for(site.crew_sent("T042", "C3"))
    old = edges.stamped(word)
    time.sleep(31)
    for _ in range(8):
        lines(site, "isolated/T042", [old] * together)
        if within(4, lambda: site.is_safe("T042", "p002")):
            return False, f"a backlog in parts of {together} makes T042 safe to board"
    site.repeat("isolated/T042", word)
    return bool(within(90, lambda: site.is_safe("T042", "p002"))), "only a living plant must make it safe"


cases(
    parts_story,
    trues_of_a_second_broker_in_parts={"together": 20},
    trues_of_a_second_broker_one_by_one={"together": 1},
)


def own_pace_story(site):
    """Undated words come at a living plant's pace, as a second broker may deliver a dead plant's. A proving and a
    NOT isolated count all the same, and so do dated words."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T042", "C3")
    is_safe = lambda: site.is_safe("T042", "p002")
    site.repeat("isolated/T042", true_for(lockout), stamps=False)
    until("the first word", lambda: is_safe() or "needs a `timestamp`" in site.log("bridge"))
    if within(15, is_safe):
        return False, "words that may be a dead plant's make T042 safe to board"

    def say_dated():
        word = {"lockout": lockout, "isolated": True, "timestamp": int(time.time())}
        site.publish("isolated/T042", json.dumps(word).encode(), "-q", "1")
        return within(3, is_safe)

    if not within(90, say_dated):
        return False, "a living plant's dated words do not count"
    site.repeat("isolated/T042", true_for(lockout), stamps=False)
    if not within(60, lambda: site.isolation("T042")[0] == "unknown"):
        return False, "undated words keep T042 safe to board after the last dated one"
    site.must("isolated", "T042", node="p001")
    if within(15, is_safe):
        return False, "a word by hand stands in for a plant that may be dead"
    prove_dead(site)
    if not within(60, is_safe):
        return False, "a proving does not count beside undated words"
    site.publish("isolated/T042", FALSE, "-q", "1")
    return bool(within(60, lambda: retractions(site) and not is_safe())), "an undated NOT isolated must retract"


cases(own_pace_story, trues_of_a_second_broker_at_their_plants_own_pace={})


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
