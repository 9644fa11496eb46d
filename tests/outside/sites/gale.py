"""Crews work on strings of turbines by satellite while supervisors stop and resume work, and nodes fail.

The load asks for lockouts of groups, lockouts with a crew, boardings, extensions, stops and resumes. It also signs
acknowledgements and sightings. checks/gale.py judges the record.
"""

import json
import random
import time
from types import SimpleNamespace

import episodes
from checks.gale import AREA, GROUPS, STRINGS, TURBINES
from client import as_fields, until
from faults import FINAL_WITHIN_S
from geo import GeoFleet
from load import Load
from people import CONTROLLERS, SUPERVISORS, TECHNICIANS

from .common import comes_to

FAULTS = "kill pause cut deaf mute lost_disk old_disk crash_loop failing_flush split restart_all".split()
CREWS = [f"C{number}" for number in range(7)]
# These are mean gaps for the whole fleet. Work is then stopped somewhere for about half of the time.
STEP_GAP_S, STOP_GAP_S, RESUME_GAP_S, RETRACTION_GAP_S, SIGHTING_GAP_S = 0.25, 20, 10, 15, 30
# The status in the record of a lock that a boarding request carried, since the answer is about the permit.
CARRIED = 102


class StringsFleet(GeoFleet):
    groups = GROUPS


def declare(node, path: str, person: str, **asked) -> None:
    """Drafts, signs and sends a declaration. The record also gets what it was about."""
    draft = node.call("POST", path, body=asked)
    if draft.status in (200, 201):
        signing = {"person": person, "signature": node.people.sign(person, draft.answer)}
        sent = node.call(
            "POST", "/v1/declarations", body={"declaration": draft.answer["declaration"], "signing": signing}
        )
        # The last of a sighting's answers opens with the position that it follows.
        answers = draft.answer["declaration"]["says"].get("sighting", {}).get("answers") or ["0"]
        fields = {"path": path, "body": asked, "status": sent.status, "follows": int(answers[-1][:16], 16)}
        node.record.note("declared", node=node.name, sent=draft.sent, **fields)


def board(node, lockout: dict, person: str) -> None:
    """Sends one boarding request, and sends it again if it gave no permit."""
    request = {"kind": "lock_on", "lockout": lockout["id"], "person": person}
    request["reason"] = f"boarding {next(node.tags)} at {node.name}"
    draft = node.call("POST", "/v1/drafts", body=request, headers={"Idempotency-Key": request["reason"]})
    if draft.status != 201:
        return
    lock = {
        "draft": draft.answer["id"],
        "signing": {"person": person, "signature": node.people.sign(person, draft.answer)},
    }
    path, calls = f"/v1/lockouts/{lockout['turbine']}/boarding", []
    while len(calls) < 2 and not (calls and calls[-1].status == 200):
        read = lambda response: json.load(response) | {"svg": None}
        calls.append(node.call("POST", path, {"proof_wait": 15}, {"locks": [lock]}, read=read))
    carried = {
        "path": "/v1/decisions",
        "query": {},
        "body": request | {"by": [person]},
        "status": CARRIED,
        "answer": {},
    }
    node.record.note_as_proposal(calls[-1], **as_fields(calls[0]) | carried)


def word(lockout: dict) -> dict:
    named = {"lockout": lockout["id"], "turbine": lockout["turbine"], "after": lockout["retraction"]}
    return {"kind": "isolation", "isolated": True, "signed": True} | named


class GaleLoad(Load):
    batches_a_second = 20
    plain_read_gap_s = 0.5

    def __init__(self, fleet, seed: int) -> None:
        super().__init__(fleet, seed)
        self.is_calm = False

    def clients(self) -> tuple[list, list]:
        writers, readers = super().clients()
        return writers + [self.stop, self.resume, self.retract, self.embark, self.answer], readers + [self.watch_people]

    def now_and_then(self, node, chance: random.Random, gap_s: float):
        turns = self.turns(node, chance, self.writes_end, gap_s * self.size())
        return (None for _ in turns if not self.is_calm)

    def decide(self, node, chance: random.Random) -> None:
        """Takes some turbine a step further, from a view that may be old. Many steps break a rule, or are repeats."""
        asked = []
        for _ in self.now_and_then(node, chance, STEP_GAP_S):
            turbine, boss, crew = chance.choice(TURBINES), chance.choice(SUPERVISORS), chance.choice(CREWS)
            strings = [name for name in STRINGS if turbine in GROUPS[name]]
            lockout = next((one for one in self.lockouts.get(node.name, []) if one["turbine"] == turbine), None)
            if not lockout and strings and chance.random() < 0.97:
                steps = [{"kind": "lockout_group", "group": chance.choice(strings), "by": [boss]}]
            elif not lockout:
                steps = [{"kind": "lockout_and_dispatch", "turbine": turbine, "crew": crew, "by": [boss]}]
            else:
                steps = self.steps(lockout, boss, crew) + [None] * 4
            if (step := chance.choice(steps)) and (call := node.propose(**step)).status == 202:
                self.decisions.append(call.answer["id"])
                asked.append(call.body)
            if asked and chance.random() < 0.1:
                node.propose(**chance.choice(asked))

    def steps(self, lockout: dict, boss: str, crew: str) -> list[dict]:
        steps = [{"kind": "lock_off", "lock": lock["id"], "by": [lock["person"]]} for lock in lockout["locks"]] * 3
        if not (dispatch := lockout["dispatch"]):
            sending = {"kind": "dispatch", "lockout": lockout["id"], "crew": crew, "by": [boss]}
            return steps + [sending, {"kind": "release", "lockout": lockout["id"], "by": [lockout["holder"]]}]
        about = {"dispatch": dispatch["id"], "by": [dispatch["dispatcher"]]}
        extension = {"kind": "extend", "grant": dispatch["id"], "due_in_s": 7200, "by": [boss]}
        return steps + [{"kind": "clear"} | about] * 2 + [{"kind": "relieve", "crew": crew} | about, extension]

    def give_words(self, node, chance: random.Random) -> None:
        for _ in self.turns(node, chance, self.writes_end, 2):
            listed = node.get("/v1/lockouts", stale="true")
            for lockout in listed.get("lockouts", []):
                state = listed["isolation_states"].get(lockout["turbine"], {}).get("state")
                if node.people.platforms.get(lockout["turbine"]) == node.name and state != "isolated":
                    node.propose(**word(lockout), by=[chance.choice(SUPERVISORS)])

    def stop(self, node, chance: random.Random) -> None:
        for _ in self.now_and_then(node, chance, STOP_GAP_S):
            stop_work(node, chance.choice([None, AREA, AREA, *STRINGS]))

    def resume(self, node, chance: random.Random) -> None:
        for _ in self.now_and_then(node, chance, RESUME_GAP_S):
            for stop in node.get("/v1/lockouts", stale="true").get("stops", []):
                node.propose(kind="resume", stop=stop["id"], by=[chance.choice(CONTROLLERS * 3 + SUPERVISORS[:1])])

    def retract(self, node, chance: random.Random) -> None:
        for _ in self.now_and_then(node, chance, RETRACTION_GAP_S):
            node.propose(
                kind="isolation", isolated=False, turbine=chance.choice(TURBINES), signed=True, by=TECHNICIANS[:1]
            )

    def embark(self, node, chance: random.Random) -> None:
        for _ in self.now_and_then(node, chance, 2):
            if crewed := [one for one in self.lockouts.get(node.name, []) if one["dispatch"]]:
                board(node, chance.choice(crewed), chance.choice(TECHNICIANS))

    def answer(self, node, chance: random.Random) -> None:
        """Acknowledges an alarm, and signs for one person."""
        for _ in self.now_and_then(node, chance, SIGHTING_GAP_S):
            raised = node.get("/v1/alarms", stale="true").get("raised", [])
            if paging := [alarm["id"] for alarm in raised if alarm["needs_acknowledgement"]]:
                declare(node, f"/v1/alarms/{chance.choice(paging)}/acknowledgement", CONTROLLERS[0])
            declare(
                node, "/v1/transfers", SUPERVISORS[0], people=[chance.choice(TECHNICIANS + CONTROLLERS)], to="ashore"
            )

    def watch_people(self, node, chance: random.Random) -> None:
        for _ in self.turns(node, chance, self.reads_end, 2):
            node.get("/v1/alarms", stale="true")
            node.get("/v1/muster", stale="true")


def stop_work(node, group: str | None) -> SimpleNamespace:
    return node.propose(kind="stop_work", **({"group": group} if group else {}))


def stop_in_a_cut(trial) -> None:
    """A node is cut off with a view in which turbines are safe. It stops work at once, and later restarts."""
    node = trial.chance.choice(trial.fleet.members)
    until(lambda: node.get("/v1/lockouts", stale="true").get("safe_to_board"), FINAL_WITHIN_S)
    with episodes.LOCAL["cut"](trial, [node]):
        trial.record.probe("stopped", f"{node.name} takes a stop in a cut", stop_work(node, None).status, 202)
        time.sleep(10)
        with episodes.stopped([node]):
            pass
        until(lambda: node.get("/v1/lockouts", stale="true"), FINAL_WITHIN_S)


def calm(trial) -> None:
    """Once every stop is resumed, each whole lockout with a crew is safe at every node."""
    trial.load.is_calm, office = True, trial.fleet.members[0]

    def wrongly_held(node) -> list | None:
        listed = node.get("/v1/lockouts")
        for stop in listed.get("stops", []):
            office.outcome(office.propose(kind="resume", stop=stop["id"], by=CONTROLLERS[:1]), FINAL_WITHIN_S)
        broken = [group["parts"] for group in listed.get("groups", []) if any(it["released"] for it in group["parts"])]
        crewed = {one["turbine"] for one in listed.get("lockouts", []) if one["dispatch"]}
        crewed -= {part["turbine"] for parts in broken for part in parts}
        return sorted(crewed - set(listed["safe_to_board"])) + listed.get("stops", []) if listed else None

    for node in trial.fleet.members:
        comes_to(trial, "resumed", f"turbines that {node.name} holds back", lambda: wrongly_held(node), [])


def gale(trial) -> None:
    plays = [(name, episodes.ALL[name]) for name in FAULTS] + [("stop_in_a_cut", stop_in_a_cut)]
    for number, (name, play) in enumerate(trial.chance.sample(plays, len(plays))):
        trial.copy_disks()
        time.sleep(10)
        if number == len(plays) // 2:
            declare(trial.chance.choice(trial.fleet.members), "/v1/roll-calls", SUPERVISORS[0], reason="a gale")
        trial.say(name.upper())
        trial.record.note("episode", name=name)
        play(trial)
        if not trial.recover():
            break
    calm(trial)
