"""The time source that all nodes share fails while they run."""

import time

from boarding import grant
from checks.history import seconds
from faults import CLOCK_TAKES_S, stopped
from people import story_turbine

from .common import comes_to

STEPS_S = 365 * 86400, -86400, 0
# Agreed time trails the clocks by some rounds, and may be 5 s past them.
TRUE_WITHIN_S = 30


def clocks(trial):
    members = trial.fleet.members
    with stopped(members):
        for node in members:
            node.set_clock(0)
    trial.recover()
    for step in STEPS_S:
        for node in members:
            node.set_clock(step)
        time.sleep(CLOCK_TAKES_S)
        for node in members:

            def is_raised():
                return bool(node.get("/v1/status")["clock_alarm"])

            comes_to(trial, "clocks", f"{step:+} s, the alarm at {node.name}", is_raised, step != 0)
        node, asked = trial.chance.choice(members), time.time()
        lockout = grant(trial, node, kind="lockout", turbine=story_turbine(next(trial.stories)))
        agreed = seconds(node.get(f"/v1/decisions/{lockout}")["agreed_time"])
        is_true = asked - TRUE_WITHIN_S < agreed < time.time() + TRUE_WITHIN_S
        trial.record.probe("clocks", f"{step:+} s, agreed time is true ({agreed - asked:+.0f} s)", is_true, True)
        grant(trial, node, kind="release", lockout=lockout)
