"""A backlog behind a link that has flapped, and an edge node that loses power. They are played on the site of edges.py.

unshare -nm sh -c 'ip link set lo up; python3 plant_backlogs.py BIN_DIR [CASE...]'
"""

import json
import signal
import sys
import time

import edges
from bridge_history import await_value, stamp
from bridges import PLANT, follow_wind, tell
from connectors_cases import lines, passes_for_good, shown
from edges import WORDS, until, within
from vouching import gaps

CASES = {}
TOPIC = "isolated/T042"


def pair(story):
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)


@pair
def backlog_trickles_in_after_its_link_flapped(site, trigger):
    """annex-2. A plant speaks every 3 s behind a second broker, whose link stalls for 14 s, but not in the control.
    Then it fails, and the plant says six more words and dies. Over a minute later those come, one a second."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    word = json.dumps({"lockout": site.crew_sent("T042", "C3"), "isolated": True})
    is_safe = lambda: site.is_safe("T042", "p002")
    site.repeat(TOPIC, word)
    until("the plant's word", is_safe)
    time.sleep(15)
    site.hush()
    if trigger:
        time.sleep(14)
        lines(site, TOPIC, [edges.stamped(word)] * 5)
    backlog = [time.sleep(3) or edges.stamped(word) for _ in range(6)]
    time.sleep(65)
    assert not is_safe()
    for old in backlog:
        lines(site, TOPIC, [old])
        time.sleep(1)
    if within(10, is_safe):
        return False, f"its plant has been dead for over a minute, and p002 has {site.isolation('T042')}"
    time.sleep(12)
    site.repeat(TOPIC, word)
    return bool(within(90, is_safe)), "only a living plant must make it safe"


@pair
def edge_node_that_loses_power_leaves_no_gap(site, trigger):
    """annex-3. The example's edge node is back after 20 s, before its broker has missed it, and counts `bdSeq` from 0
    again. In the control its connection is closed, so the broker sends its will."""
    follow_wind(site)
    key, program = "p001/wind/gateway/T042/RotSpd", [sys.executable, PLANT + "/edge_node.py", *site.broker_at]

    def live(name, speed):
        site.spawn(name, program)
        tell(site, name, str(speed))
        await_value(site, key, speed)

    live("first", 3.0)
    site.running["first"].send_signal(signal.SIGSTOP if trigger else signal.SIGKILL)
    time.sleep(10)
    dark = stamp()
    time.sleep(10)
    live("second", 4.0)
    until("a good value", lambda: passes_for_good(shown(site, key)))
    listed = gaps(site, key)
    return any(it["from"] <= dark for it in listed), f"it had no power at {dark}, and the gaps are {listed}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
