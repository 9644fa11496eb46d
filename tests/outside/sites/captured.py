"""What those who hold keys can't do: use them in another fleet, surround a node, flood the order, or frame a member."""

import json
import time

from checks.currency import REJOIN_S
from client import until
from deletions import all_show
from faults import FINAL_WITHIN_S, apart, blocked, lose, names, spoil, stopped
from membership import all_give_no_weight, approve, equivocations_at, give_new_key, move, readmit

from .common import comes_to, order, save, verdict

SURROUNDERS = "mislead", "bluff", "dribble", "pose", "replay"
SURROUNDED_S, FLOOD_S = 15, 20
# docs/design/threat-model.md: what one liar can add to the order in a round,
# and the least that a signed proposal can take.
ROUND_BYTES_MAX, PROPOSAL_BYTES_MIN = 8000, 64


def turn(trial, node, character):
    node.kill()
    trial.record.note("liar", node=node.name)
    node.start(liar=character)


def members_at(node):
    return {one["name"]: one["weight"] for one in node.get("/v1/members").get("members", [])}


def one_fleet(trial, office, pair):
    fleet, probe = trial.fleet, trial.record.probe
    before = members_at(office)

    def is_taken(motion):
        return fleet.command("motion", "propose", motion, "--wait", FINAL_WITHIN_S, at=office).returncode not in (1, 3)

    # The same stewards and members, founded at another time.
    genesis = json.loads(fleet.genesis.read_text())
    twin = fleet.folder / "twin.json"
    twin.write_text(json.dumps(genesis | {"founded": genesis["founded"] - 1}))
    lockout = office.lock_out_unused_turbine()
    proof = fleet.folder / "finality.json"
    proof.write_text(json.dumps(until(lambda: office.get(f"/v1/decisions/{lockout.answer['id']}/proof"), REJOIN_S)))
    codes = [fleet.command("proof", "verify", proof, "--genesis", one).returncode for one in (fleet.genesis, twin)]
    probe("one fleet", "a proof, here and in a fleet with the same keys", codes, [0, 1])

    approved, other = (json.loads(approve(trial, office, "weight", office.name, to).read_text()) for to in (2, 3))
    moved = fleet.folder / "moved.json"
    moved.write_text(json.dumps(approved | {"approvals": other["approvals"]}))
    probe("one fleet", "a motion is taken with the approvals of another", is_taken(moved), False)

    newcomer, stranger = fleet.new_node(), fleet.new_node()
    card, theirs = (json.loads((node.folder / "card.json").read_text()) for node in (newcomer, stranger))
    for field in "sum_key", "key", "possession":
        path = fleet.folder / "unproven.json"
        path.write_text(json.dumps(card | {field: theirs[field]}))
        drafted = fleet.command("motion", "draft", fleet.folder / f"{field}.motion", "admit", path, at=office)
        is_admitted = drafted.returncode == 0 and move(trial, office, "admit", path) == 0
        probe("one fleet", f"a card with another's {field} is admitted: {drafted.stderr}", is_admitted, False)
    probe("one fleet", "the members after all that", members_at(office), before)


def surrounded(trial, office, pair):
    """An empty disk hears only liars at first."""
    fleet = trial.fleet
    for character in trial.chance.sample(SURROUNDERS, 3):
        node = trial.chance.choice([one for one in fleet.others([office]) if not one.is_vessel])
        trial.say(character, "around", node.name)
        for liar in pair:
            turn(trial, liar, character)
        with blocked(trial, "surrounded", *apart([node], fleet.others([node]))):
            with stopped([node]):
                spoil(trial, node, lose)
            time.sleep(SURROUNDED_S)
        comes_to(
            trial, "surrounded", f"it is out, after {character}", lambda: order(node) == order(office), True, REJOIN_S
        )
        trial.recover()


def flooded(trial, office, pair):
    probe = trial.record.probe
    for character in "payload-flood", "update-flood", "word-flood":
        trial.say(character)
        for liar in pair:
            turn(trial, liar, character)
        before = office.get("/v1/status")
        time.sleep(FLOOD_S)
        for node in trial.fleet.members:
            outcome = verdict(node, node.lock_out_unused_turbine())
            probe("flooded", f"a lockout at {node.name} despite {character}", outcome, "final")
        save(office, {"key": f"fleet/despite/{character}", "set": True})
        all_show(trial, "flooded", f"despite {character}", f"fleet/despite/{character}", {"": True})
        after = office.get("/v1/status")
        entries, rounds = (after[field] - before[field] for field in ("position", "round"))
        trial.say(entries, "entries in", rounds, "rounds")
        most = rounds * len(pair) * ROUND_BYTES_MAX // PROPOSAL_BYTES_MIN
        probe("flooded", f"{character} left {entries} entries in {rounds} rounds", entries <= most, True)


def old_keys(trial, office, pair):
    """The proof against a forker is still on every disk when it is readmitted, and its old key goes on forking."""
    fleet, probe, forker = trial.fleet, trial.record.probe, pair[0]
    for liar in pair:
        liar.kill()
    turn(trial, forker, "fork")
    probe("old keys", "a forker loses its vote", all_give_no_weight(fleet.members, forker), True)
    forker.kill()
    thief = fleet.copy_of(forker)
    forker.start()
    readmit(trial, forker, office)
    trial.recover()
    robbed = trial.chance.choice([node for node in fleet.others([office, forker]) if not node.is_vessel])
    thieves = thief, fleet.copy_of(robbed)
    probe("old keys", "a key is replaced as stolen", give_new_key(trial, "rotate", robbed, office, stolen=True), 0)
    trial.recover()
    for node in thieves:
        turn(trial, node, "fork")
    with stopped(fleet.members):
        pass
    trial.recover()
    time.sleep(FLOOD_S)
    probe(
        "old keys",
        "the old proof is still served",
        forker.name in [one["member"] for one in equivocations_at(office)],
        True,
    )
    weights = members_at(office)
    probe("old keys", "those with no vote", [name for name in names([forker, robbed]) if not weights[name]], [])


def captured(trial):
    fleet = trial.fleet
    office, *pair = trial.chance.sample([node for node in fleet.members if not node.is_vessel], 3)
    one_fleet(trial, office, pair)
    for story in surrounded, old_keys, flooded:
        fleet.members[:] = fleet.others(pair)
        trial.say(story.__name__)
        story(trial, office, pair)
