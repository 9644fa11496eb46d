"""Two members lie in one way after another under load, and in the end fork together."""

import time

from deletions import all_show
from faults import FINAL_WITHIN_S, lose, names, spoil, stopped
from membership import AGREED_WITHIN_S, all_give_no_weight

from .common import comes_to, lockouts, save

# Those that sign nothing twice, and so keep their votes for the next turn.
CHARACTERS = (
    "silence withhold delay forge censor straddle garbage heckle scatter request-flood connection-flood".split()
)
MISLEADERS = "bluff", "mislead"
FORKERS = "fork", "fork-stream", "fork-proposal", "fork-attestation"
TURN_S = 8


def liars(trial):
    fleet, probe = trial.fleet, trial.record.probe
    pair = trial.chance.sample([node for node in fleet.members if not node.is_vessel], 2)
    held = [node.lock_out_unused_turbine() for node in pair]
    probe(
        "liars",
        "their lockouts while honest",
        [node.outcome(one, FINAL_WITHIN_S) for node, one in zip(pair, held)],
        ["final"] * 2,
    )
    for node in pair:
        fleet.members.remove(node)
        node.kill()
        trial.record.note("liar", node=node.name)
        trial.record.note("forget", node=node.name, how="turned liar")
    office = fleet.members[0]

    def turn_to(character):
        trial.say(character, *names(pair))
        for node in pair:
            node.kill()
            node.start(liar=character)
        time.sleep(TURN_S)
        probe("liars", f"the exit codes of {character}", [node.process.poll() for node in pair], [None, None])

    def voters():
        members = office.get("/v1/members").get("members", [])
        return sorted(one["name"] for one in members if one["weight"] and one["name"] in names(pair))

    for character in trial.chance.sample(CHARACTERS, len(CHARACTERS)):
        turn_to(character)
        node, kind = trial.chance.choice(fleet.members), "forgers" if character in ("forge", "garbage") else "liars"
        probe(
            kind,
            f"a lockout at {node.name} despite {character}",
            node.outcome(node.lock_out_unused_turbine(), FINAL_WITHIN_S),
            "final",
        )
        save(node, {"key": f"fleet/despite/{character}", "set": True})
        all_show(trial, "relays", f"despite {character}", f"fleet/despite/{character}", {"": True})
    for character in MISLEADERS:
        turn_to(character)
        node = trial.chance.choice(fleet.others([office]))
        with stopped([node]):
            spoil(trial, node, lose)
        probe("misled", f"{node.name} is back from an empty disk despite {character}", trial.recover(), True)
    comes_to(trial, "liars", "those that could still vote, as this story needs", voters, sorted(names(pair)))

    turn_to(trial.chance.choice(FORKERS))
    for node in pair:
        probe("forkers", f"every node gives {node.name} no weight", all_give_no_weight(fleet.members, node), True)
        node.kill()
    entries = office.get_all("/v1/order", "entries") or []
    expelled = [name.strip() for one in entries if one["kind"] == "expel" for name in one["member"].split(",")]
    probe("forkers", "the members that the order expels", sorted(expelled), sorted(names(pair)))

    def in_force():
        return [(lockouts(office) or {}).get(one.body["turbine"], [None])[0] for one in held]

    comes_to(trial, "forkers", "their lockouts", in_force, [one.answer["id"] for one in held], AGREED_WITHIN_S)
    trial.recover()
