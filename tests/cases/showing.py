"""What a second node has shown of observed state, in the first seconds of a cut and beside the last release.

python3 tests/cases showing
"""

import sys
import time

import interests
from edges import until, within
from outside import Fleet
from suspected_losses import islands, reaches, save, shown

Verdict = tuple[bool, str]


def vessel_behind_a_relay(fleet: Fleet) -> list:
    """The last three nodes are a relay, an author, and a vessel with interests that has only that relay."""
    reader, *others, relay, author, vessel = fleet.found(10, vessels=1, clocks=False)
    key, speed = f"{author.name}/alarm", f"{author.name}/speed"
    save(author, {"key": key, "set": False}, {"key": speed, "set": 1})
    reaches(fleet.nodes, key, False)
    fleet.block("apart", [([author], [vessel]), ([vessel], [author, reader, *others]), ([reader, *others], [vessel])])
    interests.configure(vessel, tables='[interests]\nprefixes = ["p001/"]\nperiod_s = 36000\n')
    until("its period to begin", lambda: "delayed" in shown(vessel, speed) and "delayed" not in shown(vessel, key))
    return fleet.nodes


def alarm_after_a_cut(fleet: Fleet, seconds: float) -> Verdict:
    """A vessel with interests shows an alarm so long after its farm was cut off, and all three are killed at once."""
    reader, *others, relay, author, vessel = vessel_behind_a_relay(fleet)
    key, speed = f"{author.name}/alarm", f"{author.name}/speed"
    islands(fleet, [reader, *others], [relay, author, vessel])
    time.sleep(seconds)
    save(author, {"key": key, "set": True}, {"key": speed, "set": 2})
    reaches([vessel], key, True)
    for node in author, relay, vessel:
        node.kill()
    islands(fleet)
    fleet.block("apart", [])
    vessel.start()
    has_come = within(60, lambda: shown(reader, key)["value"])
    if not shown(vessel, key)["value"]:
        return False, "the vessel has forgotten the alarm that it showed"
    return has_come, f"the vessel still shows the alarm, and p001 has {shown(reader, key)}"


def an_alarm_shown_ten_seconds_into_a_cut_reaches_the_fleet(fleet: Fleet) -> Verdict:
    """The vessel is still live, but its routes have gone."""
    return alarm_after_a_cut(fleet, 10)


def an_alarm_shown_as_a_cut_begins_reaches_the_fleet(fleet: Fleet) -> Verdict:
    """leads-13. Nothing has yet told the vessel of the cut, so it has only the excerpt."""
    return alarm_after_a_cut(fleet, 0)


def an_alarm_whose_batch_can_not_be_fetched_is_in_doubt_until_it_comes(fleet: Fleet) -> Verdict:
    """Nobody reads the second alarm until the vessel is cut off, so the vessel has only its excerpt."""
    *fleet_side, author, vessel = vessel_behind_a_relay(fleet)
    key = f"{author.name}/alarm"
    save(author, {"key": key, "set": "first"})
    reaches([vessel], key, "first")
    if not within(30, lambda: not shown(vessel, key).get("in_doubt")):
        return False, f"on a sound link the vessel shows {shown(vessel, key)}"
    save(author, {"key": key, "set": "second"})
    reaches(fleet_side, key, "second")
    time.sleep(10)
    islands(fleet, [*fleet_side, author], [vessel])
    alone = shown(vessel, key)
    if (alone["value"], alone.get("in_doubt"), alone.get("quality")) != ("second", True, "uncertain"):
        return False, f"the first read in the cut shows {alone}"
    islands(fleet)
    return within(90, lambda: not shown(vessel, key).get("in_doubt")), f"after the cut it shows {shown(vessel, key)}"


STORIES = (
    an_alarm_shown_ten_seconds_into_a_cut_reaches_the_fleet,
    an_alarm_shown_as_a_cut_begins_reaches_the_fleet,
    an_alarm_whose_batch_can_not_be_fetched_is_in_doubt_until_it_comes,
)
CASES = {it.__name__: it for it in STORIES}

if __name__ == "__main__":
    sys.exit(int(not interests.main(*sys.argv[1:], cases=CASES)) if len(sys.argv) == 3 else __doc__)
