"""A story of readings behind hosts with interests. It is played on the sea of networks.py."""

import sys

import edges
from edges import until, within
from message_reach import INTERESTS, leave_a_chain
from unused_paths import afloat, restart

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def chain_story(site, hosts):
    sea = afloat(site, 6, last=dict.fromkeys(hosts, INTERESTS))
    saved = []

    def write():
        update = {"key": "p001/gas", "set": len(saved), "quality": "good"}
        if site.call("POST", "/v1/observed", {"updates": [update]})[0] == 200:
            saved.append(update)

    def shown():
        return site.get("/v1/observed?key=p001/gas", "p006")["values"][0]

    def is_current():
        write()
        return shown()["value"] >= len(saved) - 20

    def is_good():
        return shown()["quality"] == "good"

    until("a reading", is_current)
    leave_a_chain(sea)
    restart(sea, "p006")
    until("current readings", lambda: is_current() and len(saved) > 40)
    if within(60, lambda: is_current() and is_good()):
        return True, f"p006 shows {shown()}"
    seen = shown()
    rest = "is" if within(20, is_good) else "is still not"
    return False, f"p006 keeps up, and has had no good reading for a minute: {seen}. With no more writes it {rest} good"


@case
def current_readings_are_good_behind_three_hosts_with_interests(site):
    """plumb-6. In a chain of six, the first writes without a pause, and the three before the last have interests."""
    return chain_story(site, ["p003", "p004", "p005"])


@case
def current_readings_are_good_behind_three_hosts_without_interests(site):
    """plumb-6. Nobody has interests."""
    return chain_story(site, [])


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
