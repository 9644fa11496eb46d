"""An alarm and a roll call, while the nodes that hold them are killed, cut off, and started on an empty disk."""

import time

from boarding import SILENT_S, alone, grant, send_crew, their_platform
from client import until
from faults import FINAL_WITHIN_S, lose, spoil, stopped
from people import SUPERVISORS, TECHNICIANS

from .common import comes_to, is_safe, verdict

# Longer than a node takes to call an alarm ended, if it were to.
WATCHED_FOR_S = 12


def sign(node, path, person, **asked):
    """Gives a declaration that is signed, and not yet sent."""
    draft = node.call("POST", path, body=asked).answer
    signing = {"person": person, "signature": node.people.sign(person, draft)}
    return {"declaration": draft["declaration"], "signing": signing}


def send(node, signed):
    return node.call("POST", "/v1/declarations", body=signed).status


def crew_aboard(trial, node, person):
    """Gives a turbine that is safe to board, and its lockout, with that person's lock on."""
    giver, (turbine, lockout, _) = their_platform(trial), send_crew(trial, node)
    giver.outcome(giver.say(turbine, lockout, isolated=True), FINAL_WITHIN_S)
    grant(trial, node, kind="lock_on", lockout=lockout, person=person, by=[person])
    return turbine, lockout


def alarm(trial):
    giver, probe = their_platform(trial), trial.record.probe
    here, dark, bare = trial.chance.sample(trial.fleet.others([giver]), 3)
    turbine, lockout = crew_aboard(trial, here, TECHNICIANS[0])

    def raised(node):
        listed = node.get("/v1/alarms", stale="true").get("raised", [])
        return next((it for it in listed if (it["kind"], it["turbine"]) == ("not_isolated", turbine)), None)

    def state(node):
        it = raised(node)
        return it and {"ended": bool(it["ended_at"]), "pages": it["needs_acknowledgement"]}

    def expect(when, nodes=trial.fleet.members, **wanted):
        for node in nodes:
            comes_to(trial, "paged", f"{when}, at {node.name}", lambda: state(node), wanted)

    def say(isolated, **more):
        call = giver.propose(kind="isolation", isolated=isolated, turbine=turbine, signed=True, **more)
        probe("paged", f"a word of {isolated}", verdict(giver, call), "final")

    def acknowledge(node):
        signed = sign(node, f"/v1/alarms/{raised(node)['id']}/acknowledgement", SUPERVISORS[0])
        probe("paged", f"an acknowledgement at {node.name}", send(node, signed), 200)

    say(False)
    expect("after NOT isolated", ended=False, pages=True)
    # A signature for a report that is still pending at its node covers that report only until it is ordered.
    dark.get("/v1/alarms")
    with alone(trial, [dark]):
        with stopped([dark]):
            pass
        until(lambda: state(dark), FINAL_WITHIN_S)
        has_changed = until(lambda: state(dark) != {"ended": False, "pages": True}, WATCHED_FOR_S)
        probe("paged", f"it changes at {dark.name}, which has restarted in a cut", has_changed, False)
        first = sign(dark, f"/v1/alarms/{raised(dark)['id']}/acknowledgement", SUPERVISORS[0])
        probe("paged", "an acknowledgement in the cut", send(dark, first), 200)
        with stopped([dark]):
            pass
    trial.recover()
    expect("once it is acknowledged", ended=False, pages=False)
    probe("paged", "safe to board on an acknowledgement", is_safe(here, turbine), False)

    say(True, lockout=lockout, after=giver.get(f"/v1/lockouts/{turbine}")["lockout"]["retraction"])
    expect("after a supervisor's word", ended=True, pages=False)
    say(False)
    send(dark, first)
    with stopped([bare]):
        spoil(trial, bare, lose)
    trial.recover()
    expect("after a second NOT isolated and a copy of the first acknowledgement", ended=False, pages=True)

    acknowledge(here)
    expect("once the second is acknowledged", ended=False, pages=False)
    with alone(trial, [dark]):
        third = dark.propose(kind="isolation", isolated=False, turbine=turbine, signed=True)
        expect("after a NOT isolated in a cut", [dark], ended=False, pages=True)
        acknowledge(dark)
        expect("once the pending report is acknowledged", [dark], ended=False, pages=False)
    trial.recover()
    probe("paged", "the report from the cut", verdict(dark, third), "final")
    expect("once the report that was acknowledged while pending is final", ended=False, pages=True)
    acknowledge(dark)
    expect("once the final report is acknowledged", ended=False, pages=False)


def roll_call(trial):
    probe, (here, dark, bare) = trial.record.probe, trial.chance.sample(trial.fleet.members[1:], 3)
    early, seen, forged = TECHNICIANS[1:4]
    turbine, _ = crew_aboard(trial, here, seen)

    def accounted(node):
        people = node.get("/v1/muster", stale="true").get("people", [])
        return people and {it["person"]: it["accounted"] for it in people if it["person"] in (early, seen, forged)}

    def expect(when, *people):
        wanted = {person: person in people for person in (early, seen, forged)}
        for node in trial.fleet.members:
            comes_to(trial, "mustered", f"{when}, at {node.name}", lambda: accounted(node), wanted)

    held_back = sign(dark, "/v1/transfers", early, people=[early], to="ashore")
    probe("mustered", "a roll call", send(here, sign(here, "/v1/roll-calls", early, reason="a drill")), 200)
    expect("as the roll call begins")
    with alone(trial, [dark]):
        time.sleep(SILENT_S)
        sighting = sign(dark, "/v1/transfers", seen, people=[seen], to="ashore")
        probe("mustered", "sightings in a cut", [send(dark, held_back), send(dark, sighting)], [200, 200])
        other = sign(dark, "/v1/transfers", seen, people=[forged], to="ashore") | {"signing": sighting["signing"]}
        probe("mustered", "another sighting under that signature", send(dark, other), 409)
        probe("mustered", "that sighting at another node", send(here, sighting), 400)
        with stopped([dark, bare]):
            spoil(trial, bare, lose)
    trial.recover()
    expect("after the cut, the crash and the lost disk", seen)
    locks = here.get(f"/v1/lockouts/{turbine}")["lockout"]["locks"]
    probe("mustered", "the locks of those who were seen ashore", [it["person"] for it in locks], [seen])

    probe("mustered", "a new roll call", send(here, sign(here, "/v1/roll-calls", early, again=True)), 200)
    send(dark, sighting)
    expect("after a new roll call and a copy of the sighting")


def control_room(trial):
    for story in alarm, roll_call:
        trial.say(story.__name__)
        story(trial)
