"""Some members ask for far more than their share, while the usual load goes on."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from checks import bursts
from client import until
from faults import FINAL_WITHIN_S, LOCAL, names
from membership import platform

BURST_S = 40
BURST_GAP_S = 0.03
SPREAD_WITHIN_S = 120
FLOOD = 300


def write_burst(author, prefix):
    """How many batches were saved, and whether one more may have been."""
    deadline = time.monotonic() + BURST_S
    for number in itertools.count():
        if time.monotonic() > deadline:
            return [number]
        if author.call("POST", "/v1/observed", body={"updates": bursts.updates(prefix, number)}).status != 200:
            return [number, number + 1]
        time.sleep(BURST_GAP_S)


def burst(trial):
    """A vessel and two platforms write more than they can send, and those who might relay it fail."""
    fleet, chance = trial.fleet, trial.chance
    platforms = [node for node in fleet.members if not node.is_vessel]
    authors = [chance.choice(fleet.others(platforms)), *chance.sample(platforms, 2)]
    fault = chance.choice(["crash_loop", "flap", "pause", "mute", "old_disk"])
    victims = chance.sample([node for node in platforms if node not in authors], fleet.spare())
    trial.say("by", *names(authors), "with", fault, *names(victims))
    prefixes = [f"{author.name}/burst{next(author.tags)}/" for author in authors]

    def count_at(node, prefix):
        values = node.get("/v1/observed", prefix=prefix, stale="true").get("values", [])
        return bursts.shown(prefix, values).get("count")

    def watch(nodes, seconds):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            count_at(trial.side_chance.choice(nodes), trial.side_chance.choice(prefixes))
            time.sleep(0.05)

    with ThreadPoolExecutor(len(authors)) as aside:
        counts = aside.map(write_burst, authors, prefixes)
        watch(fleet.members, BURST_S / 4)
        with LOCAL[fault](trial, victims):
            watch(fleet.others(victims), BURST_S / 2)
        watch(fleet.members, BURST_S / 4)
    for prefix, saved in zip(prefixes, counts):

        def lacking():
            return [node.name for node in fleet.members if count_at(node, prefix) not in saved]

        until(lambda: not lacking(), SPREAD_WITHIN_S)
        trial.record.probe("burst", f"these lack some of the {saved[0]} batches of {prefix}", lacking(), [])


def flood(trial):
    """One member proposes as fast as it can. It must hold up nobody else, and lose nothing."""
    flooder = trial.chance.choice(trial.fleet.members)
    other = platform(trial, trial.fleet.others([flooder]))
    trial.say("the member is", flooder.name)
    with ThreadPoolExecutor(8) as aside:
        proposals = list(aside.map(lambda _: flooder.lock_out_unused_turbine(), range(FLOOD)))
    outcome = other.outcome(other.lock_out_unused_turbine(), FINAL_WITHIN_S)
    trial.record.probe("flood", f"a lockout at {other.name} during a flood", outcome, "final")
    for proposal in proposals:
        if proposal.status == 202:
            outcome = flooder.outcome(proposal, FINAL_WITHIN_S)
            trial.record.probe("flood", f"a lockout of {flooder.name}'s flood", outcome, "final")
            if outcome != "final":
                break
            # Left in force, they would swell every later read of the lockouts.
            flooder.propose(kind="release", lockout=proposal.answer["id"])
