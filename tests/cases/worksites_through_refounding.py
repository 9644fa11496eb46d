"""What protects a worksite outlasts a refounding with a dark survivor, and a setting of the time.

python3 tests/cases worksites_through_refounding

Crew C1 is sent to T9, which has no platform. p3 is the dark survivor.
"""

import sys
import time
from pathlib import Path

import rosters
from kept_through_refounding import clocks_off_by
from rosters import by, holds, poll, shown, until
from tools_cases import adopt_late, get, is_overdue, refound_without_p3, start

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def put_into(fleet, node, group, *turbines):
    (folder := fleet.dir / f"rows-{time.monotonic_ns()}").mkdir()
    rows = "".join(f"{it},54.3,6.2,,false,{group}\n" for it in turbines)
    (folder / "turbines.csv").write_text("name,latitude,longitude,platform,needs_isolation,groups\n" + rows)
    by(fleet, "cat", "cy")(node, "register", "change", "--register", folder)


def attempt(fleet, node, line):
    """A word `@name` is that person's key."""
    return shown(fleet, *(f"--key={it[1:]}" if it[0] == "@" else it for it in line.split()), *node.flags())


def dark_survivor_returns(fleet, p1, p3):
    said = adopt_late(fleet, p3)
    assert said.returncode == 0, said.stderr
    start(p3)
    until(
        "all that p3 brings",
        lambda: not get(p3, "/v1/status")["pending"] and not get(p3, "/v1/pending")["pending"],
        120,
    )
    get(p1, "/v1/lockouts")


def t9_is_stopped(fleet, p1):
    """And it stays unsafe, though it is proved dead."""
    is_stopped = poll(lambda: get(p1, "/v1/lockouts").get("obstacles", {}).get("T9", {}).get("stop"), 60)
    after = get(p1, "/v1/lockouts/T9")["lockout"]["retraction"]
    attempt(fleet, p1, f"prove-dead T9 --for 60 --after {after} @sam @cat")
    return is_stopped and "T9" not in get(p1, "/v1/lockouts")["safe_to_board"]


@case
def stop_comes_back_from_a_dark_survivor_that_has_no_entry_for_it_until_a_controller_resumes(fleet):
    def work():
        _, p2, p3, *_ = fleet.nodes
        by(fleet, "sam")(p2, "stop-work", "--all", "--reason", "lightning")
        for number in range(1, 4):
            by(fleet, "sam")(p2, "lockout", f"T{number}")
            p2.await_certificate()
        p3.lose_disk()
        start(p3)

    p1, p3 = refound_without_p3(fleet, work)
    for file in (p3.dir / "data").glob("archive*"):
        file.unlink()
    dark_survivor_returns(fleet, p1, p3)
    holds(t9_is_stopped(fleet, p1), "the new fleet has no stop over T9")
    by(fleet, "cat")(p1, "resume", *(it["id"] for it in get(p1, "/v1/lockouts")["stops"]))
    holds(poll(lambda: "T9" in get(p1, "/v1/lockouts")["safe_to_board"], 30), "T9 is not safe after the resume")


@case
def stop_of_a_group_covers_a_turbine_that_only_a_dark_survivor_saw_join_it(fleet):
    def work():
        put_into(fleet, fleet.nodes[1], "north", "T9")
        by(fleet, "sam")(fleet.nodes[1], "stop-work", "--group", "north")

    p1, p3 = refound_without_p3(fleet, work, lambda: put_into(fleet, fleet.nodes[0], "north", "T20"))
    dark_survivor_returns(fleet, p1, p3)
    holds(t9_is_stopped(fleet, p1), "the stop covered T9, and does not in the new fleet")


@case
def string_that_only_a_dark_survivor_saw_grow_takes_no_crew_until_its_rows_are_written_again(fleet):
    work = lambda: put_into(fleet, fleet.nodes[1], "S1", "T22")
    p1, p3 = refound_without_p3(fleet, work, lambda: put_into(fleet, fleet.nodes[0], "S1", "T20", "T21"))
    dark_survivor_returns(fleet, p1, p3)
    attempt(fleet, p1, "lockout --group S1 @sam")
    _, said = attempt(fleet, p1, "dispatch T20 C2 @sam")
    holds("in_doubt" in said, f"a crew was sent to two thirds of a string: {said}")
    put_into(fleet, p1, "S1", "T20", "T21", "T22")
    by(fleet, "sam")(p1, "dispatch", "T20", "C2")


@case
def string_that_comes_back_as_separate_lockouts_is_not_released_beside_a_lock(fleet):
    def before():
        put_into(fleet, fleet.nodes[0], "S1", "T20", "T21")
        by(fleet, "sam")(fleet.nodes[0], "lockout", "T20")

    def work():
        for line in "release T20 @sam", "lockout --group S1 @sam", "lock-on T21 @ann":
            assert (said := attempt(fleet, fleet.nodes[1], line))[0] == 0, said

    p1, p3 = refound_without_p3(fleet, work, before)
    dark_survivor_returns(fleet, p1, p3)
    for hold in get(p1, "/v1/lockouts/T20")["lockout"].get("holds", []):
        attempt(fleet, p1, f"end-hold {hold['id']} @sam")
    code, said = attempt(fleet, p1, "release T20 @sam")
    holds(code != 0, f"Ann's lock is on T21, and T20 of that string is free: {said}")


def set_the_time(fleet, p1):
    clocks_off_by(fleet, 0)
    until("the clocks' alarm", lambda: p1.status().get("clock_alarm"), 120)
    fleet.motion(p1, "set-time")()


@case
def crew_that_was_extended_on_the_wrong_time_falls_overdue_once_the_time_is_set(fleet):
    p1, *_ = nodes = rosters.found_with_a_register(fleet)
    by(fleet, "sam")(p1, "lockout", "T9", "--crew", "C1")
    for node in nodes:
        node.stop()
    with clocks_off_by(fleet, 365 * 86400):
        start(*nodes)
        until("`overdue`", lambda: is_overdue(p1))
        by(fleet, "sam")(p1, "extend", "C1", "--due-in", 1)
    set_the_time(fleet, p1)
    holds(poll(lambda: time.sleep(1) or is_overdue(p1), 120), "C1 was given a minute, and is not overdue")


@case
def crew_that_holds_its_turbine_falls_overdue_once_the_time_is_set(fleet):
    with clocks_off_by(fleet, 3600):
        work = lambda: by(fleet, "sam")(fleet.nodes[1], "lockout", "T8", "--crew", "C2", "--due-in", 1)
        p1, p3 = refound_without_p3(fleet, work)
        dark_survivor_returns(fleet, p1, p3)
    set_the_time(fleet, p1)
    holds(poll(lambda: time.sleep(1) or is_overdue(p1), 120), "C2 was given a minute, and is not overdue")


if __name__ == "__main__":
    rosters.CASES = CASES
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
