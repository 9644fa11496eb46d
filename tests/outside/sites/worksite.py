"""People's word on isolation while a platform is dead or a plant says `false`, and a lock where none should be."""

import time

from boarding import grant, send_crew, their_platform
from faults import FINAL_WITHIN_S, repeated, stopped
from people import CONTROLLERS, SUPERVISORS, TECHNICIANS

from .common import comes_to, is_safe, verdict

PROVED_FOR_S = 20
REPORT_SPREADS_S = 10
BOTH = [SUPERVISORS[0], CONTROLLERS[0]]


def all_say(trial, promise, when, nodes, turbine, safe):
    """That it is not safe must show in the very next plain read."""
    for node in nodes:
        what = f"{when}, safe to board at {node.name}"
        comes_to(trial, promise, what, lambda: is_safe(node, turbine), safe, 10 if safe else 0)


def dead_platform(trial):
    giver, probe = their_platform(trial), trial.record.probe
    rest = trial.fleet.others([giver])
    here, there = trial.chance.sample(rest, 2)
    turbine, lockout, _ = send_crew(trial, here)

    def retraction():
        return here.get(f"/v1/lockouts/{turbine}")["lockout"]["retraction"]

    def prove(by=BOTH, lasts_s=600, **after):
        request = {"kind": "prove_dead", "lockout": lockout, "person": by[0], "lasts_s": lasts_s}
        return verdict(here, here.propose(**request, **after, by=by))

    with stopped([giver]):
        probe("proved dead", "by a supervisor alone", prove(BOTH[:1]), "unsigned")
        probe("proved dead", "with a second supervisor", prove(SUPERVISORS[:2]), "not_controller")
        probe("proved dead", "by a technician", prove([TECHNICIANS[0], BOTH[1]]), "not_supervisor")
        all_say(trial, "proved dead", "before it is proved", rest, turbine, False)
        probe("proved dead", "by a supervisor and a controller", prove(), "final")
        all_say(trial, "proved dead", "once it is proved", rest, turbine, True)

        report = there.propose(kind="isolation", isolated=False, turbine=turbine, signed=True, by=TECHNICIANS[:1])
        probe("person's word", f"NOT isolated at {there.name}", verdict(there, report), "final")
        all_say(trial, "person's word", "after NOT isolated", rest, turbine, False)
        probe("proved dead", "without naming that", prove(), "superseded")
    trial.recover()
    word = giver.say(turbine, lockout, isolated=True, after=retraction())
    probe("person's word", "the plant overrules it", verdict(giver, word), "reported_live")
    all_say(trial, "person's word", "after the plant's word", trial.fleet.members, turbine, False)

    probe("proved dead", "for a short time, naming it", prove(lasts_s=PROVED_FOR_S, after=retraction()), "final")
    lapsed_by = trial.record.now() + PROVED_FOR_S
    all_say(trial, "proved dead", "while that lasts", rest, turbine, True)
    time.sleep(max(0, lapsed_by - trial.record.now()))
    all_say(trial, "proved dead", "once it has lapsed", rest, turbine, False)
    probe("proved dead", "a permit then", here.call("GET", f"/v1/lockouts/{turbine}/permit").status, 409)


def stray_lock(trial):
    here, person = trial.chance.choice(trial.fleet.members), TECHNICIANS[1]
    turbines, lockouts, _ = zip(*(send_crew(trial, here) for _ in range(2)))

    def expect(when, is_raised):
        for node in trial.fleet.members:

            def raised():
                listed = node.get("/v1/alarms").get("alarms")
                return listed and sorted(one["turbine"] for one in listed if one["kind"] == "stray_lock")

            comes_to(trial, "stray locks", f"{when}, at {node.name}", raised, sorted(turbines) if is_raised else [], 30)

    grant(trial, here, kind="lock_on", lockout=lockouts[0], person=person, by=[person])
    expect("with one lock", False)
    second = grant(trial, here, kind="lock_on", lockout=lockouts[1], person=person, by=[person])
    expect("with one person's locks on two turbines", True)
    grant(trial, here, kind="lock_off", lock=second, by=[person])
    expect("once one is off", False)


def plant_says_false(trial) -> None:
    """A bridge reports its plant's `false`, and its retraction never arrives. People then vouch for the turbine."""
    giver, members = their_platform(trial), trial.fleet.members
    turbine, lockout, _ = send_crew(trial, giver)
    report = {"bridge": "plant", "sessions": [], "turbines": []}

    def send_report() -> None:
        report["ticket"] = giver.call("POST", "/v1/listening", body=report).answer["ticket"]
        report["turbines"] = [{"turbine": turbine, "connection": 1, "quiet_s": 0, "not_isolated_s": 0}]

    giver.outcome(giver.say(turbine, lockout, isolated=True), FINAL_WITHIN_S)
    all_say(trial, "plant's false", "on a word by hand", members, turbine, True)
    with repeated(trial, send_report, 1):
        time.sleep(REPORT_SPREADS_S)
        all_say(trial, "plant's false", "once the plant says false", members, turbine, False)
        verdict(giver, giver.say(turbine, lockout, isolated=True))
        all_say(trial, "plant's false", "after another word by hand", members, turbine, False)
        proving = giver.propose(kind="prove_dead", lockout=lockout, person=BOTH[0], lasts_s=600, by=BOTH)
        verdict(giver, proving)
        all_say(trial, "plant's false", "after a proving", members, turbine, False)


def worksite(trial):
    for story in dead_platform, stray_lock, plant_says_false:
        trial.say(story.__name__)
        story(trial)
