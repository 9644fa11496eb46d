"""Stories of a NOT isolated on its way from a plant to the fleet. They are played on the site of edges.py.

    unshare -nm sh -c 'ip link set lo up; python3 not_isolated_in_transit.py BIN_DIR [CASE...]'

A case named *_control tells the same story without its trigger.
"""

import os
import signal
import sys
import threading
import time
from pathlib import Path

import edges
from bridges import cut, heal
from connectors_cases import FALSE, ITS_WORD, follow_server, have, prove_dead, retractions, start_server, true_for
from edges import ADA, WORDS, until, within

CASES = {}


def cases(find, story, **variants):
    """Each variant is a case: its name, and what the story is given."""
    for name, given in variants.items():

        def case(site, given=given):
            return story(site, **given)

        case.__name__, case.__doc__ = name, f"owed-{find}. {story.__doc__}"
        CASES[name] = case


def queued_false_story(site, flags):
    """While the bridge is away the plant says NOT isolated at QoS 1. It then clears its topic, and goes back to its
    earlier word."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    word = true_for(site.crew_sent("T042", "C3"))
    site.repeat("isolated/T042", word)
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    prove_dead(site)
    site.end("bridge", signal.SIGTERM)
    site.publish("isolated/T042", FALSE, "-q", "1", *flags)
    time.sleep(2)
    site.mosquitto("mosquitto_pub", "isolated/T042", "-r", "-n")
    site.repeat("isolated/T042", word)
    site.start_bridge(*WORDS)
    if within(45, lambda: retractions(site)):
        return True, "the false from the queue is retracted"
    return False, f"the false from the broker's queue retracted nothing, and p002 has {site.isolation('T042')}"


cases(
    1,
    queued_false_story,
    queued_false_with_the_retain_flag={"flags": ["-r"]},
    queued_false_with_the_retain_flag_control={"flags": []},
)


def encoding_story(site, payloads):
    """A turbine is proved dead, and its plant then says NOT isolated in a form of its own."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.crew_sent("T042", "C3")
    prove_dead(site)
    until("the proving", lambda: site.is_safe("T042", "p002"))
    for payload in payloads:
        site.publish("isolated/T042", payload, "-q", "1")
    if within(30, lambda: retractions(site)):
        return True, "the plant's false is retracted"
    return False, f"nothing is retracted by any of {payloads}, and p002 has {site.isolation('T042')}"


# MessagePack and CBOR of {"isolated": 0}, {"value": false} and false.
PACKED = [
    b"\x81\xa8isolated\x00",
    b"\xa1\x68isolated\x00",
    b"\x81\xa5value\xc2",
    b"\xa1\x65value\xf4",
    b"\xc2",
    b"\xf4",
]
TEXTS = [
    b"T042,0",
    b'{"T042":0}',
    b'{"isolation_status":"off"}',
    b'<isolated type="boolean">0</isolated>',
    b"turbine,name=T042 isolated=0i",
    b"%7B%22isolated%22%3Afalse%7D",
]

cases(
    2,
    encoding_story,
    packed_false_with_no_control_byte={"payloads": PACKED},
    packed_false_with_no_control_byte_control={"payloads": [b"\x81\xa8isolated\xc2"]},
    false_that_does_not_follow_its_name={"payloads": TEXTS},
    false_that_does_not_follow_its_name_control={"payloads": [b"<isolated>0</isolated>"]},
)
cases(
    3,
    encoding_story,
    false_with_a_quality_of_1={"payloads": [b'{"isolated":false,"quality":1}']},
    false_with_a_quality_of_1_control={"payloads": [b'{"isolated":false,"quality":true}']},
)


def paid_note_story(site, ran):
    """The OPC UA bridge is stopped beside a running turbine, whose retraction has long been final. The turbine is then
    isolated, locked out, proved dead, and boarded. The bridge starts again."""
    site.found(4, register=True)
    start_server(site)
    have(site, "put('Isolated', False, 'Boolean')")
    follow_server(site, ITS_WORD)
    until("the retraction", lambda: retractions(site))
    if not ran:
        have(site, "put('Isolated', True, 'Boolean')")
    time.sleep(30)
    site.end("opcua", signal.SIGTERM)
    have(site, "put('Isolated', True, 'Boolean')")
    site.crew_sent("T042", "C3")
    time.sleep(32)
    prove_dead(site)
    until("the proving", lambda: site.is_safe("T042", "p002"))
    site.must("lock-on", "T042", *ADA, node="p002")
    before = retractions(site)
    site.spawn("opcua", [edges.BIN / "tidewatch-opcua", "opcua.toml"], site.bridge_env())
    time.sleep(20)
    return retractions(site) == before and site.is_safe("T042", "p002"), (
        f"the variable has been true since before the lockout. The retractions were {before} and are "
        f"{retractions(site)}, and p002 has {site.isolation('T042')}"
    )


cases(
    4,
    paid_note_story,
    opcua_bridge_retracts_what_was_paid={"ran": True},
    opcua_bridge_retracts_what_was_paid_control={"ran": False},
)


def mixed_story(site, old):
    """A bridge is upgraded before its node. Its plant says NOT isolated once."""
    new = edges.BIN
    nodes = edges.BIN = Path(os.environ["EARLIER"], "0.3.0") if old else new
    site.found(4, register=True)
    site.start_broker()
    site.bridge_env()
    edges.BIN = new
    site.start_bridge(*WORDS)
    edges.BIN = nodes
    site.publish("isolated/T042", FALSE, "-q", "1")
    until("the retraction", lambda: retractions(site))
    time.sleep(40)
    count = len(retractions(site))
    return count <= 2, f"one false ordered {count} retractions in 40 s"


cases(
    5,
    mixed_story,
    bridge_is_upgraded_before_its_node={"old": True},
    bridge_is_upgraded_before_its_node_control={"old": False},
)


def fast_story(site, every_s):
    """A plant says its word in every cycle of its controller, and the bridge is restarted."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    word = true_for(site.crew_sent("T042", "C3"))
    plant = site.spawn("plant", ["mosquitto_pub", "-h", site.broker_at[0], "-t", "isolated/T042", "-q", 1, "-l"])

    def speak():
        while plant.poll() is None:
            os.write(plant.stdin.fileno(), f"{edges.stamped(word)}\n".encode())
            time.sleep(every_s)

    threading.Thread(target=speak, daemon=True).start()
    until("the plant's word", lambda: site.is_safe("T042", "p002"))
    began = time.monotonic()
    if within(70, lambda: not site.is_safe("T042", "p002")):
        return False, (
            f"the plant has never paused, and after {time.monotonic() - began:.0f} s p002 has {site.isolation('T042')}"
        )
    return True, "it stays safe to board"


cases(
    6,
    fast_story,
    plant_that_speaks_in_every_cycle={"every_s": 0.04},
    plant_that_speaks_in_every_cycle_control={"every_s": 1},
)


def longer_topic_story(site, topic):
    """A running plant repeats its false while its platform is cut off."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    cut(site)
    until("the cut", lambda: site.get("/v1/status")["state"] != "live")
    site.repeat(topic, FALSE.decode())
    time.sleep(10)
    heal()
    site.await_live("p001")
    until("the retraction", lambda: retractions(site))
    unheeded = lambda: [it["detail"] for it in site.get("/v1/alarms", "p002")["alarms"] if it["kind"] == "unheeded"]
    if alarms := within(20, unheeded):
        return False, f"T042 is retracted, and yet p002 calls that unheeded: {alarms[0]}"
    return True, "T042 is retracted, with no alarm"


cases(
    7,
    longer_topic_story,
    heeded_false_is_called_unheeded={"topic": "isolated/T042/state"},
    heeded_false_is_called_unheeded_control={"topic": "isolated/T042"},
)


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
