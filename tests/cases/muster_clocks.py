"""A vessel reboots in a cut with a wrong clock, and people sign there. It needs libfaketime.

python3 tests/cases muster_clocks

Ada's vessel is v001. The fleet's other nodes keep the right time.
"""

import sys
import time
from datetime import datetime
from pathlib import Path

import bridges
import edges
import streams
from alarm_monitoring import aboard_and_safe, found
from alarm_pages import raised
from clocks import pretend_a_reboot
from edges import until, within
from people import keys
from restores import set_clocks, start_with_clock

CASES = {}
VESSEL, SHORE = "v001", "p003"
HOURS_5 = 5 * 3600


def case(story):
    CASES[story.__name__] = story
    return story


def reboot_in_a_cut(site, ahead, down_s=0, meanwhile=lambda: None):
    bridges.cut(site, VESSEL)
    site.end(VESSEL)
    pretend_a_reboot(site)
    set_clocks(site, [VESSEL], ahead)
    time.sleep(down_s)
    meanwhile()
    start_with_clock(site, VESSEL)
    until("the vessel to answer", lambda: ada(site, VESSEL))


def muster(site, node):
    return site.get("/v1/muster?stale=true", node)


def ada(site, node=SHORE):
    return next(it for it in muster(site, node)["people"] if it["person"] == "ada")


def see_ada(site, place, node):
    site.must("transfer", "ada", "--to", place, *keys("sam"), node=node)


def heal(site):
    bridges.heal()
    for name in site.nodes:
        site.await_live(name)


@case
def sighting_by_a_fast_clock_never_outranks_a_later_one(site):
    found(site)
    reboot_in_a_cut(site, ahead=55)
    see_ada(site, VESSEL, VESSEL)
    time.sleep(15)
    see_ada(site, "ashore", SHORE)
    heal(site)
    until(
        "the vessel's sighting to reach the shore",
        lambda: site.get("/v1/observed?prefix=v001/$alarms/sightings/", SHORE)["values"],
    )
    row = ada(site)
    is_in_doubt = [(it["place"]["name"], it["may_be_later"]) for it in row["disagrees"]] == [(VESSEL, True)]
    return is_in_doubt and row["place"]["kind"] == "ashore", f"ada went ashore last, and the muster has {row}"


def sighting_replaces_what_its_node_held(site, ahead):
    found(site)
    see_ada(site, "ashore", SHORE)
    until("the vessel to have it", lambda: ada(site, VESSEL)["source"])
    reboot_in_a_cut(site, ahead)
    see_ada(site, VESSEL, VESSEL)
    signed_by = time.time()
    site.end(VESSEL)
    start_with_clock(site, VESSEL)
    heal(site)
    is_aboard = lambda row: row["place"]["name"] == VESSEL and not row["disagrees"]
    is_shown = within(60, lambda: is_aboard(ada(site)) and is_aboard(ada(site, VESSEL)))
    source = ada(site)["source"]
    is_labelled = source["may_be_later"] and datetime.fromisoformat(source["time"]).timestamp() < signed_by + 5
    see_ada(site, "ashore", SHORE)
    row = ada(site)
    is_replaced = row["place"]["kind"] == "ashore" and not row["disagrees"]
    return is_shown and is_labelled and is_replaced, f"the vessel's sighting was shown as {source}, and then {row}"


@case
def sighting_by_a_slow_clock_follows_what_its_node_held_and_precedes_the_next(site):
    return sighting_replaces_what_its_node_held(site, -HOURS_5)


@case
def sighting_by_a_fast_clock_follows_what_its_node_held_and_precedes_the_next(site):
    return sighting_replaces_what_its_node_held(site, HOURS_5)


@case
def sighting_that_outlasts_a_second_reboot_is_shown_as_perhaps_later(site):
    found(site)
    reboot_in_a_cut(site, ahead=-HOURS_5, down_s=45, meanwhile=lambda: see_ada(site, "ashore", SHORE))
    see_ada(site, VESSEL, VESSEL)
    reboot_in_a_cut(site, ahead=HOURS_5)
    heal(site)
    is_shown = within(60, lambda: "sam at v001 says v001, perhaps later" in site.must("muster", node=SHORE))
    return is_shown, f"the muster has {ada(site)}"


@case
def acknowledgement_by_a_fast_clock_counts_at_its_node_and_is_never_dated_ahead(site):
    aboard_and_safe(site)
    reboot_in_a_cut(site, ahead=HOURS_5)
    site.command("isolated", "T042", "--no-longer", "--wait", 0, node=VESSEL)
    [alarm] = until(
        "the alarm",
        lambda: [it for it in raised(site, VESSEL) if it["kind"] == "not_isolated" and not it["ended_at"]],
        120,
    )
    site.must("acknowledge", alarm["id"], *keys("ada"), node=VESSEL)
    signed = until(
        "it to count", lambda: next(it["acknowledged"] for it in raised(site, VESSEL) if it["id"] == alarm["id"])
    )
    lead_s = datetime.fromisoformat(signed["at"]).timestamp() - time.time()
    return lead_s < 5, f"it is dated {lead_s:.0f} s ahead"


if __name__ == "__main__":
    edges.CASES, streams.BIN = CASES, Path(*sys.argv[1:2]).resolve()
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
