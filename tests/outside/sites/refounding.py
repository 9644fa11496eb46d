"""A third of the fleet is lost for good, and the rest found it again."""

import json
import time

from boarding import SILENT_S, grant, send_crew, their_platform
from client import until
from faults import FINAL_WITHIN_S, stopped
from people import TECHNICIANS, story_turbine

from .common import comes_to, is_safe, lockouts, order, verdict


def refounding(trial):
    fleet, giver, draft = trial.fleet, their_platform(trial), trial.folder / "refounding.json"
    lost = trial.chance.sample(fleet.others([giver]), fleet.spare() + 1)
    survivors = fleet.others(lost)
    office = survivors[1]

    def probe(what, got, *wanted):
        trial.record.probe("refounded", what, got, *wanted)

    def write_draft(gone):
        words = "refound", "draft", draft, "--genesis", fleet.genesis, "--lost", *(node.name for node in gone)
        return fleet.command(*words, at=giver).returncode

    crewed, lockout, _ = send_crew(trial, lost[0])
    idle_turbine, late_turbine = (story_turbine(next(trial.stories)) for _ in range(2))
    idle = grant(trial, office, kind="lockout", turbine=idle_turbine)
    grant(trial, office, kind="release", lockout=grant(trial, office, kind="lockout", turbine=late_turbine))
    giver.outcome(giver.say(crewed, lockout, isolated=True), FINAL_WITHIN_S)
    if fleet.people:
        grant(trial, lost[1], kind="lock_on", lockout=lockout, person=TECHNICIANS[0], by=TECHNICIANS[:1])
    probe("before it, the crewed turbine is safe to board", is_safe(giver, crewed), bool(fleet.people))
    old_lockouts, old_order = lockouts(giver), order(giver)
    until(lambda: giver.get("/v1/status")["certified_position"] == len(old_order), FINAL_WITHIN_S)
    probe("a draft while the rest could still decide", write_draft(lost[:1]), 1)

    for node in lost:
        node.kill()
        fleet.members.remove(node)
    time.sleep(SILENT_S)
    late = office.propose(kind="lockout", turbine=late_turbine)
    release = office.propose(kind="release", lockout=idle)
    probe("a lockout and a release are saved in the stall", [late.status, release.status], [202, 202])
    probe("a draft", write_draft(lost), 0)
    with stopped(survivors):
        for steward in 1, 2:
            too_few = fleet.command("refound", "adopt", draft, "--dir", office.folder)
            probe(f"it is adopted with {steward - 1} approvals", too_few.returncode, 1)
            key = fleet.folder / f"stewards/steward{steward}.key"
            approval = "refound", "approve", draft, "--key", key, "--genesis", fleet.genesis, "--accept-risk"
            fleet.command(*approval).check_returncode()
        for node in survivors:
            adopted = fleet.command("refound", "adopt", draft, "--dir", node.folder)
            probe(f"{node.name} adopts it {adopted.stderr}", adopted.returncode, 0)
            if node is office:
                said = adopted.stdout + adopted.stderr
                probe(f"it lists the release that it drops: {said}", release.answer["id"][:8] in said, True)
    trial.recover()

    for node in survivors:
        comes_to(
            trial,
            "refounded",
            f"the pending lockout at {node.name}",
            lambda: late_turbine in (lockouts(node) or {}),
            True,
            150,
        )
        kept = {turbine: one for turbine, one in (lockouts(node) or {}).items() if turbine != late_turbine}
        probe(f"the old lockouts, crews and locks at {node.name}", kept, old_lockouts)
        probe(f"the old order at {node.name}", order(node)[: len(old_order)], old_order)
        probe(f"with no new word, {node.name} calls the crewed turbine safe", is_safe(node, crewed), False)
    probe(
        "a rival of a lost member's lockout",
        verdict(office, office.propose(kind="lockout", turbine=crewed)),
        "turbine_locked",
    )
    probe("the old word again", verdict(giver, giver.say(crewed, lockout, isolated=True)), "superseded")
    probe("a new release", verdict(office, office.propose(kind="release", lockout=idle)), "final")
    proof = trial.folder / "proof.json"
    proof.write_text(json.dumps(until(lambda: office.get(f"/v1/decisions/{lockout}/proof"), FINAL_WITHIN_S)))
    verified = fleet.command("proof", "verify", proof, "--genesis", office.folder / "genesis.json")
    probe("the proof of an old grant, by the new genesis", verified.returncode, 0)
