"""What a node that has lost its past can't know: whether a batch is a repeat, and which of two writes came last."""

import time

from boarding import alone
from client import until
from faults import FINAL_WITHIN_S, lose, spoil, stopped
from retirement import FLUSHED_S

from .common import comes_to, save, value


def start_again(trial, node, how=None):
    with stopped([node]):
        if how:
            spoil(trial, node, how)
    until(lambda: node.get("/v1/status"), FINAL_WITHIN_S)


def all_read(trial, promise, when, key, wanted):
    """The key's value, whether it is in doubt, and its rivals."""
    for node in trial.fleet.others(trial.away):

        def read():
            shown = value(node, key)
            return [shown.get("value"), shown.get("in_doubt", False), shown.get("others", [])]

        comes_to(trial, promise, f"{when}, {key} at {node.name}", read, wanted)


def tickets(trial, node):
    key, probe = f"{node.name}/ticketed", trial.record.probe
    headers = {"Idempotency-Key": key, "Idempotency-Ticket": node.get("/v1/status")["observed_ticket"]}

    def send(when, *wanted):
        call = node.call("POST", "/v1/observed", body={"updates": [{"key": key, "add": 5}]}, headers=headers)
        answer = call.answer or {}
        probe("tickets", when, [call.status, answer.get("code", answer.get("repeat"))], *wanted)

    send("the first try", [200, False])
    send("a repeat", [200, True])
    start_again(trial, node)
    send("a repeat after a crash", [200, True])
    trial.recover()
    all_read(trial, "tickets", "before the disk is lost", key, [5, False, []])
    time.sleep(FLUSHED_S)
    with alone(trial, [node]):
        start_again(trial, node, lose)
        send("a repeat on an empty disk, in a cut", [409, "outcome_unknown"])
    trial.recover()
    all_read(trial, "tickets", "once it has caught up", key, [5, False, []])
    send("a repeat once it has caught up", [200, True], [409, "outcome_unknown"])
    all_read(trial, "tickets", "in the end", key, [5, False, []])


def write(trial, node, key, number):
    trial.record.probe("doubt", f"{node.name} saves {number}", save(node, {"key": key, "set": number}).status, 200)


def one_lost_disk(trial, node):
    """That alone leaves no doubt."""
    key = f"{node.name}/rewritten"
    write(trial, node, key, 1)
    all_read(trial, "doubt", "on the first disk", key, [1, False, []])
    time.sleep(FLUSHED_S)
    with alone(trial, [node]):
        start_again(trial, node, lose)
        write(trial, node, key, 2)
    trial.recover()
    all_read(trial, "doubt", "after a lost disk", key, [2, False, []])


def lose_with_starts(trial, node):
    lose(trial, node)
    (node.folder / "starts.json").unlink()


def two_strangers(trial, node):
    """Two machines of one member never hear of each other. Each reaches one peer, and is gone for good."""
    key, rest = f"{node.name}/contested", trial.fleet.others([node])
    peers = trial.chance.sample([peer for peer in rest if not peer.is_vessel], 2)
    for number, peer in enumerate(peers, 1):
        with alone(trial, [node, peer]):
            start_again(trial, node, lose_with_starts)
            write(trial, node, key, number)
            comes_to(trial, "doubt", f"{peer.name} has", lambda: value(peer, key, stale="true").get("value"), number)
            time.sleep(FLUSHED_S)
            node.kill()
            peer.kill()
    for peer in peers:
        peer.start()
    trial.away = [node]
    trial.recover()
    all_read(trial, "doubt", "when both are heard of", key, [2, True, [1]])


def amnesia(trial):
    for story in tickets, one_lost_disk, two_strangers:
        trial.say(story.__name__)
        story(trial, trial.chance.choice([node for node in trial.fleet.members if not node.is_vessel]))
