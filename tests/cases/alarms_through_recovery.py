"""What pages, and what an acknowledgement covers, through a setting of the time, a refounding and the move to rules 9.

python3 tests/cases alarms_through_recovery

Ann is on T1, whose platform is p4.
"""

import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import rosters
from clocks import pretend_a_reboot
from kept_through_refounding import clocks_off_by, put_the_clocks_right
from rosters import Fleet, Node, by, holds, poll, until
from tools_cases import get, start

Story = Callable[[Fleet], None]
CASES: dict[str, Story] = {}


def case(story: Story) -> Story:
    CASES[story.__name__] = story
    return story


def waiting(node: Node) -> list[dict[str, Any]]:
    listed = node.call("/v1/alarms?stale=true")[1].get("raised", [])
    return [it for it in listed if it["needs_acknowledgement"] and it["kind"] == "not_isolated"]


def paging(nodes: list[Node]) -> list[str]:
    return [node.name for node in nodes if waiting(node)]


def aboard(fleet: Fleet, rules: int | None = None) -> list[Node]:
    start(*(nodes := rosters.join_with_a_register(fleet, 4, rules=rules)))
    by(fleet, "sam")(nodes[3], "lockout", "T1", "--crew", "C1")
    by(fleet)(nodes[3], "isolated", "T1")
    by(fleet, "ann")(nodes[3], "lock-on", "T1")
    return nodes


def report(fleet: Fleet) -> None:
    by(fleet)(fleet.nodes[3], "isolated", "T1", "--no-longer")


def answer(fleet: Fleet) -> None:
    after = get(fleet.nodes[3], "/v1/lockouts/T1")["lockout"]["retraction"]
    by(fleet, "sam")(fleet.nodes[3], "isolated", "T1", "--after", after)


def acknowledge(fleet: Fleet, node: Node, nodes: list[Node]) -> None:
    """One signature at `node` must stop all of `nodes`."""
    until("all to page", lambda: len(paging(nodes)) == len(nodes))
    by(fleet, "cat")(node, "acknowledge", waiting(node)[0]["id"])
    holds(poll(lambda: not paging(nodes), 30), f"Cat has signed at {node.name}, and {paging(nodes)} page on")


@case
def acknowledgement_from_before_the_time_was_set_back_covers_no_later_not_isolated(fleet: Fleet) -> None:
    with clocks_off_by(fleet, 90):
        nodes = aboard(fleet)
        report(fleet)
        acknowledge(fleet, nodes[1], nodes)
        signed = time.monotonic()
        answer(fleet)
    put_the_clocks_right(fleet)
    time.sleep(max(0, signed + 40 - time.monotonic()))
    fleet.motion(nodes[0], "set-time")()
    time.sleep(3)
    report(fleet)
    time.sleep(10)
    holds(len(paging(nodes)) == 4, f"nobody has signed for the second report, and only {paging(nodes)} page")


@case
def acknowledgement_after_the_time_was_set_back_stops_every_node(fleet: Fleet) -> None:
    with clocks_off_by(fleet, 3600):
        nodes = aboard(fleet)
    report(fleet)
    put_the_clocks_right(fleet)
    fleet.motion(nodes[0], "set-time")()
    time.sleep(5)
    acknowledge(fleet, nodes[1], nodes)


@case
def crew_that_is_out_while_the_whole_fleet_reboots_pages_as_perhaps_overdue_until_someone_signs(fleet: Fleet) -> None:
    nodes = aboard(fleet)
    for node in nodes:
        node.stop()
    pretend_a_reboot(fleet)
    start(*nodes)

    def doubts(node: Node) -> list[dict[str, Any]]:
        listed = get(node, "/v1/alarms")["raised"]
        return [it for it in listed if it["needs_acknowledgement"] and "T1 may be OVERDUE" in it["summary"]]

    holds(poll(lambda: all(map(doubts, nodes)), 30), "no clock has counted the outage, and some node pages nobody")
    time.sleep(5)
    by(fleet, "cat")(nodes[1], "acknowledge", doubts(nodes[1])[0]["id"])
    holds(poll(lambda: not any(map(doubts, nodes)), 30), "Cat has signed, and some node pages on")


def refounding_story(fleet: Fleet, rules: int | None) -> None:
    p1, p2, p3, p4 = nodes = aboard(fleet, rules)
    report(fleet)
    by(fleet, "ann")(p4, "lock-off", "T1")
    by(fleet, "sam")(p4, "clear", "C1")
    until("its end", lambda: all(it["ended_at"] for node in nodes for it in waiting(node) or [{"ended_at": None}]))
    p1.await_certificate()
    p3.end()
    p4.end()
    fleet.draft_refounding(p1, [p3, p4])
    rosters.adopt_and_start(fleet, [p1, p2])
    holds(poll(lambda: len(paging([p1, p2])) == 2, 30), f"nobody has signed, and only {paging([p1, p2])} page")
    acknowledge(fleet, p2, [p1, p2])


@case
def not_isolated_that_has_ended_pages_on_after_a_refounding(fleet: Fleet) -> None:
    refounding_story(fleet, None)


@case
def not_isolated_that_has_ended_under_rules_8_pages_on_after_a_refounding(fleet: Fleet) -> None:
    refounding_story(fleet, 8)


@case
def not_isolated_under_rules_8_pages_at_a_node_that_jumped_over_it(fleet: Fleet) -> None:
    p1, p2, _, p4 = nodes = aboard(fleet, 8)
    get(p1, "/v1/lockouts")
    p1.end(signal.SIGTERM)
    report(fleet)
    by(fleet, "ann")(p4, "lock-off", "T1")
    answer(fleet)
    time.sleep(60)
    p1.start()
    listed = until("current alarms", lambda: (it := p1.call("/v1/alarms?stale=true")[1]).get("current") and it, 120)
    assert "caught up to a certified checkpoint" in p1.log.read_text(), "p1 has skipped nothing"
    people = [it["people"] for it in listed["raised"] if it["needs_acknowledgement"]]
    holds(people == [["ann"]], f"p1 calls its alarms current, and has {listed['raised']}")
    acknowledge(fleet, p2, nodes)


@case
def acknowledged_not_isolated_stays_quiet_through_the_move_to_rules_9_and_a_further_one_pages(fleet: Fleet) -> None:
    nodes = aboard(fleet, 8)
    report(fleet)
    acknowledge(fleet, nodes[1], nodes)
    until("all to be ready", lambda: all(it["rules"] >= 9 for it in get(nodes[0], "/v1/members")["members"]))
    fleet.motion(nodes[0], "rules", 9)()
    until("rules 9", lambda: all(get(it, "/v1/members")["rules"] == 9 for it in nodes))
    time.sleep(5)
    holds(not paging(nodes), f"{paging(nodes)} page again after the move")
    report(fleet)
    acknowledge(fleet, nodes[2], nodes)


if __name__ == "__main__":
    rosters.CASES = CASES
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
