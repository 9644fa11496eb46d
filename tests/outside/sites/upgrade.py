"""Under load, the fleet goes to the lab's made-up next release, in part back, and then to its rules."""

import subprocess
import time

from boarding import grant
from client import until
from faults import FINAL_WITHIN_S, stopped
from membership import AGREED_WITHIN_S, move
from people import CONTROLLERS, story_turbine

from .common import Program, comes_to, contents

NEXT_RELEASE = "tidewatch-lab", "next-release"
LEFT_BEHIND_S = 15


def install(trial, node, release):
    with stopped([node]):
        node.release = release
    trial.recover()


def go_back(trial, node):
    programs, probe = trial.fleet.programs, trial.record.probe
    with stopped([node]):
        before = contents(node.folder)
        old = Program(trial, programs / "tidewatch", "run", "--dir", node.folder)
        probe("upgraded", "the old release starts on a newer disk", old.exit_code(10), 1)
        probe("upgraded", "that disk afterwards", contents(node.folder), before)
        rolled = subprocess.run(
            [programs / NEXT_RELEASE[0], NEXT_RELEASE[1], "roll-back", "--dir", node.folder], capture_output=True
        )
        probe("upgraded", f"{node.name} is rolled back {rolled.stderr}", rolled.returncode, 0)
        node.release = ("tidewatch",)
    trial.recover()


def upgrade(trial):
    fleet, probe = trial.fleet, trial.record.probe
    office, *rest, laggard = trial.chance.sample(fleet.members, len(fleet.members))
    rules = office.get("/v1/members")["rules"] + 1

    def in_force(node):
        return node.get("/v1/members").get("rules")

    for node in [office, *rest[:-1]]:
        install(trial, node, NEXT_RELEASE)
    if fleet.people:
        # The load's overrides race, and in so short a story all may lose. Their check would then have examined nothing.
        lockout = grant(trial, office, kind="lockout", turbine=story_turbine(next(trial.stories)))
        grant(trial, office, kind="override", lockout=lockout, release=True, remove=[], by=CONTROLLERS[:2])
    probe("new rules", "a motion for them with under four fifths ready", move(trial, office, "rules", rules), 3)
    for node in rest[:2]:
        go_back(trial, node)
    for node in [*rest[:2], rest[-1]]:
        install(trial, node, NEXT_RELEASE)

    def ready():
        return sum(member["rules"] == rules for member in office.get("/v1/members").get("members", []))

    comes_to(trial, "new rules", "members that have announced them", ready, len(fleet.members) - 1)
    probe("new rules", "a motion for them", move(trial, office, "rules", rules), 0)
    for node in [office, *rest]:
        comes_to(trial, "new rules", f"the rules at {node.name}", lambda: in_force(node), rules, AGREED_WITHIN_S)
    reason = until(lambda: laggard.get("/v1/status").get("must_upgrade"), AGREED_WITHIN_S)
    probe("new rules", f"{laggard.name}, left behind, says why: {reason}", bool(reason), True)
    states, deadline = set(), time.monotonic() + LEFT_BEHIND_S
    while time.monotonic() < deadline:
        states.add(laggard.get("/v1/status").get("state"))
        time.sleep(0.1)
    probe("new rules", "it says that it is live", "live" in states, False)
    waiting = laggard.lock_out_unused_turbine()
    probe("new rules", "the rest decide", office.outcome(office.lock_out_unused_turbine(), FINAL_WITHIN_S), "final")
    install(trial, laggard, NEXT_RELEASE)
    probe("upgraded", "what it saved meanwhile", laggard.outcome(waiting, AGREED_WITHIN_S), "final")
