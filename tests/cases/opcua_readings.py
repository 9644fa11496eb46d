"""Readings of an OPC UA server that disowns its data, or grants short queues.

A case named *_control tells the same story without its trigger.
"""

import signal
import sys
import time
from datetime import datetime
from itertools import pairwise

import edges
from edges import until, within
from field_gateways import passes_for_good, shown
from opcua_rig import GAS, READINGS, add_cases, follow, have, source, start_server

CASES = {}
LAST = 20


def follow_gas(site, **server):
    site.found(1)
    start_server(site, **server)
    follow(site, source(site, READINGS))
    until("a reading", lambda: passes_for_good(shown(site, GAS)))


def service_level_story(site, level, quality):
    follow_gas(site)
    have(site, f"service_level({level})")
    time.sleep(10)
    if not within(20, lambda: shown(site, GAS)["quality"] == quality):
        return False, f"at service level {level}, the node shows {shown(site, GAS)}"
    have(site, "service_level(255)")
    return within(30, lambda: passes_for_good(shown(site, GAS))), f"afterwards the node shows {shown(site, GAS)}"


add_cases(
    CASES,
    service_level_story,
    reading_of_a_server_in_maintenance_is_stale={"level": 0, "quality": "stale"},
    reading_of_a_server_with_no_data_is_stale={"level": 1, "quality": "stale"},
    reading_of_a_degraded_server_is_uncertain={"level": 199, "quality": "uncertain"},
    reading_of_a_healthy_server_is_good_control={"level": 200, "quality": "good"},
)


def short_queue_story(site, stops_node=True, every_s=1, may_lose=True, **server):
    """A reading counts to 20. Wherever history skips a value, a gap must span the saved values on either side."""
    follow_gas(site, **server)
    if stops_node:
        site.end("p001", signal.SIGTERM)
    have(site, f"count_gas({LAST}, {every_s})")
    if stops_node:
        site.start("p001")
        site.await_live("p001")
    until("the last value", lambda: site.value(GAS) == LAST and passes_for_good(shown(site, GAS)))
    time.sleep(8)
    history, at = site.get(f"/v1/observed/history?key={GAS}"), datetime.fromisoformat
    saved = [(it["update"]["set"], at(it["time"])) for it in history["updates"] if "set" in it["update"]]
    gaps = [(at(it["from"]), at(it["to"])) for it in history["gaps"] if not it.get("open")]
    skips = [(one, other) for one, other in pairwise(saved) if other[0] > one[0] + 1]
    silent = [
        (one[0], other[0]) for one, other in skips if not any(it[0] <= one[1] and other[1] <= it[1] for it in gaps)
    ]
    holds = saved[0][0] == 0 and not silent and bool(skips) == may_lose
    return holds, f"history has {[it[0] for it in saved]}, no gap between {silent}, and the gaps {history['gaps']}"


add_cases(
    CASES,
    short_queue_story,
    history_behind_a_queue_of_one_has_a_gap_over_each_lost_value={"queue_max": 1},
    history_behind_a_queue_of_five_has_a_gap_over_each_lost_value={"queue_max": 5},
    history_behind_a_long_queue_loses_nothing_control={"queue_max": 300, "may_lose": False},
    history_of_a_slow_publisher_has_a_gap_over_each_lost_value={
        "queue_max": 1,
        "publish_ms": 1000,
        "stops_node": False,
        "every_s": 0.3,
    },
)

if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
