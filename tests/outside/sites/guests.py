"""Vessels on 64 kbit/s by satellite, with no setting to say so, whose hosts die, freeze and are cut off."""

import time

from boarding import get_a_permit, send_crew
from checks.currency import FOLLOW_S, REJOIN_S
from client import until
from episodes import LONG_S
from faults import cut, kill, pause, stopped
from geo import GeoFleet
from load import Load

from .common import comes_to

THIN_KBIT = 64
# The documents say "about five seconds".
LEAVES_HOST_WITHIN_S = 15


class ThinFleet(GeoFleet):
    def rates(self, node):
        return {"up_kbit": THIN_KBIT, "down_kbit": THIN_KBIT} if node.is_vessel else super().rates(node)


class ThinLoad(Load):
    """About the whole fleet's 200 decisions a minute, which is no rush."""

    decisions_a_second, batches_a_second = 4, 4
    plain_read_gap_s = 1


def host_of(vessel):
    return vessel.get("/v1/status").get("host")


def work(trial, vessel, when):
    probe = trial.record.probe
    probe(
        "guest",
        f"a lockout at {vessel.name} {when}",
        vessel.outcome(vessel.lock_out_unused_turbine(), FOLLOW_S),
        "final",
    )
    turbine, lockout, _ = send_crew(trial, vessel)
    get_a_permit(trial, vessel, turbine, lockout, FOLLOW_S)


def lose_host(trial, vessel, fault):
    name = until(lambda: host_of(vessel), FOLLOW_S)
    trial.record.probe("host", f"{vessel.name} has one", bool(name), True)
    trial.say(fault.__name__, name)
    with fault(trial, [node for node in trial.fleet.members if node.name == name]):
        what = f"{vessel.name} has another after a {fault.__name__} of {name}"
        comes_to(trial, "host", what, lambda: host_of(vessel) not in (None, name), True, LEAVES_HOST_WITHIN_S)
        work(trial, vessel, f"after a {fault.__name__} of its host")
    trial.recover()


def guests(trial):
    fleet, chance = trial.fleet, trial.chance
    vessels = [node for node in fleet.members if node.is_vessel]
    for node in vessels:
        comes_to(trial, "guest", f"{node.name} is lean", lambda: node.get("/v1/status").get("lean"), True, REJOIN_S)
        work(trial, node, "in the calm")
    for fault in kill, pause, cut:
        lose_host(trial, chance.choice(vessels), fault)
    trial.say("no vote to spare")
    with stopped(chance.sample(fleet.others(vessels), fleet.spare())):
        work(trial, chance.choice(vessels), "while its vote is needed")
    trial.recover()
    for fault in cut, kill:
        vessel = chance.choice(vessels)
        trial.say(fault.__name__, vessel.name)
        with fault(trial, [vessel]):
            time.sleep(LONG_S)
        trial.recover()
        work(trial, vessel, f"after a {fault.__name__}")
