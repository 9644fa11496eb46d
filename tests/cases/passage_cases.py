#!/usr/bin/env python3
"""Members that are still on 0.2.0 when rules 7 come in, on real processes.

    python3 passage_cases.py BIN_DIR CASE

Run it in a network namespace of its own. It needs `iptables`, and EARLIER to name a folder with `released/tidewatch`.
"""

import os
import sys
from pathlib import Path

import rosters
from operator_cases import install
from rosters import cut, heal, holds, until, verdict
from tools_cases import get
from yard_cases import plant_makes_safe

CASES = {}


def with_control(story):
    CASES[story.__name__] = lambda fleet: story(fleet, True)
    CASES[f"{story.__name__}_control"] = lambda fleet: story(fleet, False)
    return story


def begin_on_0_2_0(fleet):
    """Gives the folder of this release."""
    new, fleet.bin = fleet.bin, Path(os.environ["EARLIER"], "released")
    return new


def rules_shown(node):
    return {it["name"]: it["rules"] for it in get(node, "/v1/members")["members"]}


def bring_in_rules_8(fleet, nodes):
    until("all to be ready", lambda: all(rules_shown(nodes[0])[it.name] == 8 for it in nodes))
    fleet.motion(nodes[0], "rules", 8)()
    until("rules 8", lambda: all(get(it, "/v1/members")["rules"] == 8 for it in nodes))


@with_control
def operators_retraction_that_0_2_0_holds_through_rules_7(fleet, is_dark):
    """passage-1. The fleet has no register."""
    new = begin_on_0_2_0(fleet)
    p1, *_, p5 = nodes = fleet.found(5)
    p1.grant(kind="dispatch", lockout=p1.grant(kind="lockout", turbine="T1"), crew="C1")
    get(p5, "/v1/lockouts")
    if is_dark:
        cut(p5)
    retraction = p5.call("/v1/turbines/T1/isolation", {"isolated": False})[1]["id"]
    assert is_dark or verdict(p5, retraction) == "final"
    install(new, nodes[:4])
    bring_in_rules_8(fleet, nodes[:4])
    p1.grant(kind="lockout", turbine="T2")
    heal(), install(new, [p5])
    assert verdict(p5, retraction) == "final"
    holds(not plant_makes_safe(fleet, p1, "T1"), "under rules 8 the plant alone has lifted an operator's NOT isolated")
    p1.grant(kind="isolation", isolated=True, **word_for(p1, "T1"))
    holds(get(p1, "/v1/lockouts/T1")["lockout"]["isolation"]["isolated"], "a word by hand has not lifted it")


def word_for(node, turbine):
    lockout = get(node, f"/v1/lockouts/{turbine}")["lockout"]
    return {"lockout": lockout["id"], "after": lockout["retraction"]}


@with_control
def member_on_0_2_0_is_listed_with_rules_7(fleet, are_in):
    """passage-2"""
    new = begin_on_0_2_0(fleet)
    p1, *_ = nodes = fleet.found(5)
    install(new, nodes[:4])
    until("p4 to be ready", lambda: rules_shown(p1)["p4"] == 8)
    if are_in:
        bring_in_rules_8(fleet, nodes[:4])
    holds(rules_shown(p1)["p5"] == 6, f"p5 has never run more than rules 6, and the members are {rules_shown(p1)}")


if __name__ == "__main__":
    rosters.CASES = CASES
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
