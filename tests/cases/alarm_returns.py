"""Whoever is on a turbine that is NOT isolated is paged for, and an old signature covers no new danger.

python3 tests/cases alarm_returns

The fleet is that of first_week.py. The control room's node is p003. EARLIER names a folder with `released/tidewatch`.
"""

import os
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

import bridges
import edges
import first_week
from alarm_incidents import Story, Verdict, cut_off, quiet, waiting
from alarm_pages import ROOM, acknowledge, raised
from edges import Site, until, within
from first_week import sheets
from names_in_a_cut import cut_off_the_vessel
from stop_work import HEADER, attempt, do, found, restart

CASES: dict[str, Story] = {}


def pair(story: Callable[[Site, bool], Verdict]) -> None:
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)


def sign_for_the_page(site: Site) -> None:
    alarm = until("the page", lambda: not quiet(site) and waiting(site))[0]["id"]
    acknowledge(site, alarm)
    until("the pages to stop", lambda: len(quiet(site)) == len(site.nodes))


def await_the_end(site: Site) -> None:
    until("the alarm to end", lambda: all(it["ended_at"] for node in site.nodes for it in raised(site, node)))


def shown(site: Site, node: str = ROOM) -> list[tuple[object, ...]]:
    return [(it["summary"], it["ended_at"], it["acknowledged"]) for it in raised(site, node)]


@pair
def person_who_is_seen_back_on_a_live_turbine_pages_again(site: Site, trigger: bool) -> Verdict:
    """Ada goes back. In the control it is Bo who goes."""
    first_week.found(site)
    do(site, "lockout T042 @sam", "transfer ada --to T042 @sam", "isolated T042 --no-longer")
    sign_for_the_page(site)
    do(site, "transfer ada --to v001 @sam")
    await_the_end(site)
    do(site, f"transfer {'ada' if trigger else 'bo'} --to T042 @sam")
    return bool(within(30, lambda: not quiet(site))), f"back on a live turbine, {quiet(site)} are quiet: {shown(site)}"


@pair
def old_close_does_not_sign_for_a_later_visit_with_no_lock(site: Site, trigger: bool) -> Verdict:
    """After the close, Ada is seen on T042 and leaves again. In the control it is Dag."""
    first_week.found(site)
    do(site, "lockout T042 @sam", "isolated T042", "lock-on T042 @ada", "isolated T042 --no-longer")
    sign_for_the_page(site)
    do(site, "lock-off T042 @ada")
    await_the_end(site)
    person = "ada" if trigger else "dag"
    do(site, f"transfer {person} --to T042 @sam")
    until("the second page", lambda: not quiet(site))
    do(site, f"transfer {person} --to v001 @sam")
    await_the_end(site)
    return not quiet(site), f"nobody signed for the second visit, and {quiet(site)} are quiet: {shown(site)}"


@pair
def not_isolated_in_a_cut_pages_the_control_room_though_its_people_have_left(site: Site, trigger: bool) -> Verdict:
    """Ada leaves before the platform's link is back. In the control she leaves just after."""
    first_week.found(site)
    do(site, "lockout T042 @sam", "isolated T042", "lock-on T042 @ada")
    cut_off(site, "p001")
    attempt(site, "isolated T042 --no-longer --wait 0")
    until("the platform's own page", lambda: waiting(site, "p001"))
    if trigger:
        do(site, "lock-off T042 @ada", node="v001")
    bridges.heal()
    until("the report", lambda: site.get("/v1/lockouts/T042", ROOM)["lockout"]["retraction"])
    if not trigger:
        do(site, "lock-off T042 @ada", node="v001")
    return bool(within(30, lambda: not quiet(site))), f"after the cut, {quiet(site)} have no page for Ada"


@pair
def person_seen_on_a_live_turbine_pages_though_their_crew_was_sent_elsewhere(site: Site, trigger: bool) -> Verdict:
    """C3 is sent to T043, and then Ada is seen on T042, at a vessel that has not heard of that."""
    first_week.found(site)
    do(site, "lockout T042 @sam")
    heal = cut_off_the_vessel(site)
    do(site, f"lockout T043 --crew {'C3' if trigger else 'C4'} @sam")
    time.sleep(5)
    do(site, "transfer ada --to T042 @sam", node="v001")
    heal()
    until("the sighting", lambda: site.get("/v1/observed?prefix=v001/$alarms/sightings/", ROOM)["values"])
    site.await_live("v001")
    do(site, "isolated T042 --no-longer")
    is_paged = within(30, lambda: not quiet(site))
    ada = site.must("muster", "ada", node=ROOM)
    return bool(is_paged), f"Ada was last seen on T042, and {quiet(site)} page nobody. The muster says: {ada}"


@pair
def person_seen_on_a_live_turbine_pages_though_their_crew_is_then_sent_elsewhere(site: Site, trigger: bool) -> Verdict:
    """Nothing shows that Ada has left T042. In the control it is another crew that is sent."""
    first_week.found(site)
    do(site, "lockout T042 @sam", "transfer ada --to T042 @sam")
    do(site, f"lockout T043 --crew {'C3' if trigger else 'C4'} @sam", "isolated T042 --no-longer")
    return bool(within(30, lambda: not quiet(site))), f"Ada was last seen on T042, and {quiet(site)} page nobody"


def aboard_a_string_that_t044_joins(site: Site) -> None:
    found(site)
    do(site, "lockout --group S1 @sam", "isolated --group S1", "lock-on T041 @ada")
    sheets(site, "longer", {"turbines.csv": HEADER + "T044,54.3,6.3,p001,S1\n"})
    do(site, "register change --register longer @cat @cy")
    until("the page for its want of a lockout", lambda: not quiet(site))


def answer_the_report(site: Site) -> None:
    """On each part that it has barred."""
    for lockout in site.get("/v1/lockouts")["lockouts"]:
        if lockout["retraction"]:
            do(site, f"isolated {lockout['turbine']} --after {lockout['retraction']} @sam")


@pair
def not_isolated_on_a_turbine_that_joined_a_string_pages_though_it_has_no_lockout(site: Site, trigger: bool) -> Verdict:
    """Cat has signed for T044's want of a lockout. In the control it gets one before the report."""
    aboard_a_string_that_t044_joins(site)
    sign_for_the_page(site)
    if not trigger:
        do(site, "lockout T044 @sam")
    do(site, "isolated T044 --no-longer @bo")
    return bool(
        within(30, lambda: not quiet(site))
    ), f"T044 is reported live, and {quiet(site)} are quiet: {shown(site)}"


@pair
def second_not_isolated_on_a_joined_turbine_pages_in_a_cut(site: Site, trigger: bool) -> Verdict:
    """The first report is signed for and answered. In the control the second names T040."""
    aboard_a_string_that_t044_joins(site)
    do(site, "lockout T044 @sam", "isolated T044")
    await_the_end(site)
    do(site, "isolated T044 --no-longer")
    sign_for_the_page(site)
    answer_the_report(site)
    await_the_end(site)
    cut_off_the_vessel(site)
    attempt(site, f"isolated {'T044' if trigger else 'T040'} --no-longer --wait 0 @ada", "v001")
    return bool(within(30, lambda: waiting(site, "v001"))), f"in the cut, the vessel has {shown(site, 'v001')}"


@pair
def lock_on_a_live_string_pages_after_a_joined_turbine_is_released(site: Site, trigger: bool) -> Verdict:
    """T041 is NOT isolated throughout. In the control T044 keeps its lockout."""
    aboard_a_string_that_t044_joins(site)
    do(site, "lockout T044 @sam", "isolated T044")
    await_the_end(site)
    do(site, "isolated T041 --no-longer", "lockout T043 @sam", "isolated T044 --no-longer")
    until("both reports", lambda: any("T044" in it["summary"] for it in waiting(site, "p002")))
    sign_for_the_page(site)
    do(site, "lock-off T041 @ada")
    await_the_end(site)
    if trigger:
        do(site, "release T044 @sam")
    do(site, "lock-on T041 @bo")
    return bool(
        within(30, lambda: not quiet(site))
    ), f"Bo is on a live string, and {quiet(site)} are quiet: {shown(site)}"


@pair
def rules_8_node_that_was_away_stays_quiet_about_what_has_been_signed_for(site: Site, trigger: bool) -> Verdict:
    """Bo takes Ada's place between two signatures. In the control he joins her."""
    new, edges.BIN = edges.BIN, Path(os.environ["EARLIER"], "released")
    first_week.found(site)
    edges.BIN = new
    for node in site.nodes:
        restart(site, node)
        site.await_live(node)
    do(site, "lockout T042 @sam", "isolated T042", "lock-on T042 @ada")
    site.get("/v1/lockouts", ROOM)
    site.end(ROOM, signal.SIGTERM)
    for lines in ["isolated T042 --no-longer"], ["lock-off T042 @ada"] * trigger + ["lock-on T042 @bo"]:
        do(site, *lines)
        acknowledge(site, until("the page", lambda: waiting(site, "p002"))[0]["id"])
        until("the page to stop", lambda: not waiting(site, "p002"))
    site.start(ROOM)
    until(
        "Bo", lambda: (it := site.get("/v1/alarms", ROOM))["current"] and any("bo" in a["people"] for a in it["raised"])
    )
    return bool(
        within(30, lambda: not waiting(site))
    ), f"all is signed for, and the node that was away has {shown(site)}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
