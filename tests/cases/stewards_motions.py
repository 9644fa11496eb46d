"""What the stewards' motions leave working: a replaced machine, a setting of the time, and a large panel.

unshare -nm sh -c 'ip link set lo up; python3 stewards_motions.py BIN_DIR CASE'
"""

import sys
from pathlib import Path

import rosters
from kept_through_refounding import clocks_off_by, put_the_clocks_right
from rosters import holds, shown, until
from tools_cases import get

CASES = {}
DAY, PENDING = 86400, 4


def with_control(story):
    CASES[story.__name__] = lambda fleet: story(fleet, True)
    CASES[f"{story.__name__}_control"] = lambda fleet: story(fleet, False)


def refusal_of(propose):
    try:
        propose()
    except AssertionError as said:
        return " ".join(str(said).split())[-300:]


@with_control
def machine_that_knows_that_it_was_replaced_takes_no_not_isolated(fleet, is_replaced):
    """operator8-6. The stewards give p4's name to a new machine. In the control they remove p4."""
    p1, _, _, p4 = rosters.found_with_a_register(fleet)
    fleet.run("new", "node", "p4", "--dir", "spare", "--peer", "127.1.0.9:7400")
    fleet.motion(p1, *(["rotate", "p4", "spare/card.json"] if is_replaced else ["remove", "p4"]))()
    write = lambda: p4.call("/v1/observed", {"updates": [{"key": "p4/a", "set": 1}]})[1]
    until("p4 to know", lambda: write().get("code") == "not_a_member" and not p4.is_live())
    code, said = shown(fleet, "isolated", "T9", "--no-longer", "--wait", 1, *p4.flags())
    holds(code != PENDING, f"p4 has taken a report that nobody will hear: {said}")


@with_control
def fresh_motion_is_granted_after_another_lapsed_on_the_wrong_time(fleet, has_lapsed):
    """operator8-8. The fleet is a year fast. A motion that is good for 30 days is refused, so the time is set."""
    with clocks_off_by(fleet, 365 * DAY):
        p1, *_ = fleet.found(4)
    put_the_clocks_right(fleet)
    if has_lapsed:
        assert "motion_lapsed" in refusal_of(fleet.motion(p1, "--lapses-in", 720, "weight", "p4", 0))
    fleet.motion(p1, "set-time")()
    until("the time to be set", lambda: not p1.status().get("clock_alarm"))
    refusal = refusal_of(fleet.motion(p1, "remove", "p4"))
    holds(not refusal, f"a motion that was drafted a moment ago is refused: {refusal}")


@with_control
def supervisor_who_was_busy_on_the_wrong_time_can_lock_out_once_it_is_set(fleet, was_busy):
    """operator8-4. The fleet is a year fast, and Sam signs 256 times, or 16 in the control."""
    turbines = [f"T{number}" for number in range(1, 9)]
    sign = lambda kind: shown(fleet, kind, *turbines, "--key=sam", *p1.flags())
    with clocks_off_by(fleet, 365 * DAY):
        p1, *_ = rosters.found_with_a_register(fleet)
        for kind in ["lockout", "release"] * (16 if was_busy else 1):
            assert sign(kind)[0] == 0
    put_the_clocks_right(fleet)
    fleet.motion(p1, "set-time")()
    until("the time to be set", lambda: not p1.status().get("clock_alarm"))
    for kind in ["lockout", "release"] * 8:
        code, said = sign(kind)
        holds(code == 0, f"a fresh {kind} is refused: {said}")
    holds(not get(p1, "/v1/lockouts")["lockouts"], "a turbine is still locked out")


@with_control
def panel_of_stewards_that_the_fleet_accepts_can_replace_a_key(fleet, needs_many):
    """operator8-11. The new panel has 21 stewards, and needs 18 of them. In the control it needs 3."""
    p1, _, _, p4 = fleet.found(4)
    panel, needed = [f"board{number}" for number in range(21)], 18 if needs_many else 3
    if not refusal_of(lambda: fleet.motion(p1, "stewards", *fleet.new_stewards(panel)[:-1], needed)()):
        fleet.stewards = panel[:needed]
    fleet.run("new", "key", "--dir", p4.dir)
    refusal = refusal_of(lambda: fleet.motion(p1, "rotate", "p4", p4.dir / "next.key.pub")())
    holds(not refusal, f"the new key is refused: {refusal}")


if __name__ == "__main__":
    rosters.CASES = CASES
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
