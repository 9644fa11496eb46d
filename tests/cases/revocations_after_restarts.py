#!/usr/bin/env python3
"""What the annex of rules 7 keeps, on real processes.

    python3 revocations_after_restarts.py BIN_DIR CASE

Run it in a network namespace of its own. It needs `iptables`.
"""

import sys
import time
from pathlib import Path

import rosters
from kept_through_refounding import PENDING, leave_pending
from rosters import by, cut, heal, holds, shown, until, verdict
from tools_cases import get

CASES = {}


def with_control(story):
    CASES[story.__name__] = lambda fleet: story(fleet, True)
    CASES[f"{story.__name__}_control"] = lambda fleet: story(fleet, False)
    return story


@with_control
def revocation_after_a_restart_in_a_cut_spares_a_stolen_key(fleet, restarts):
    """annex-1. While p4 has no power, Ann enrols a new key and loses it. p4 starts with no link, and a controller
    revokes her key there, and is sent to a live node. In the control p4 is cut off but keeps running."""
    p1, p2, _, p4 = rosters.found_with_a_register(fleet)
    by(fleet, "sam")(p1, "lockout", "T1"), by(fleet, "sam")(p1, "dispatch", "T1", "C1")
    get(p4, "/v1/lockouts"), cut(p4)
    if restarts:
        p4.end()
    time.sleep(20)
    fleet.run("new", "person", "fresh")
    fleet.run("register", "offer", "ann", "fresh.pub", *p2.flags())
    get(p1, "/v1/lockouts")
    by(fleet, "fresh", "cat", "cy")(p1, "register", "enrol", "ann", "fresh.pub")
    by(fleet, "fresh")(p1, "lock-on", "T1")
    time.sleep(30)
    if restarts:
        p4.start()
    until("p4 to answer", lambda: p4.status().get("name"))
    if restarts:
        code, said = shown(fleet, "register", "revoke", "ann", "--key", "cat", "--wait", 1, *p4.flags())
        holds(code not in (0, PENDING) and "at a live node" in said, f"the revocation gave {code}: {said}")
        holds(p4.status()["pending"] == 0, "the revocation was refused, and yet is pending")
        outcome = by(fleet, "cat")(p1, "register", "revoke", "ann")
        heal()
    else:
        revocation = leave_pending(fleet, p4, "cat", "register", "revoke", "ann")
        heal()
        outcome = verdict(p4, revocation)
    get(p1, "/v1/lockouts")
    code, _ = shown(fleet, "lock-off", "T1", "--key", "fresh", *p1.flags())
    holds(code != 0, f"the revocation came after the enrolment, and is {outcome}. The lost key has taken her lock off")
    by(fleet)(p4, "isolated", "T1")
    until("a permit", lambda: p1.call("/v1/lockouts/T1/permit")[0] == 200)


if __name__ == "__main__":
    rosters.CASES, rosters.CASE_SECONDS_MAX = CASES, 800
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
