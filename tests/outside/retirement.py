"""Keys are retired while somebody can't know it. What they had signed must stay, and no more get in."""

import time

import intruders
from checks import batches
from client import until
from faults import apart, blocked, lose, names, spoil, stopped
from membership import AGREED_WITHIN_S, all_give_no_weight, give_new_key, move, platform, readmit

# Long enough for a neighbour to have flushed what it shows.
FLUSHED_S = 15
PUSHED_S = 2


def rotate(trial, member, at, stolen=False):
    code = give_new_key(trial, "rotate", member, at, stolen)
    trial.record.probe("new key", f"{member.name} gets a new key", code, 0)


def all_know_of(trial, at, nodes):
    """Waits until they all vote in the roster that `at` has."""
    epoch = until(lambda: at.get("/v1/status"), AGREED_WITHIN_S)["epoch"]

    def knows(node):
        status = node.get("/v1/status")
        return status.get("epoch", -1) >= epoch and status["voting"]

    known = until(lambda: all(map(knows, nodes)), AGREED_WITHIN_S)
    trial.record.probe("membership", f"{names(nodes)} vote in epoch {epoch}", known, True)


def dark_rotation(trial):
    """A member's key is replaced while it is cut off, and it goes on saving writes under the old one."""
    island = trial.chance.sample(trial.fleet.members, trial.chance.randint(1, trial.fleet.spare()))
    rest = trial.fleet.others(island)
    trial.say("the member is", island[0].name, "among", *names(island))
    with blocked(trial, "dark", *apart(island, rest)):
        time.sleep(5)
        rotate(trial, island[0], platform(trial, rest))
        time.sleep(FLUSHED_S)


def dark_witness(trial):
    """A member is removed and destroyed, and only one that was cut off with it holds its last updates."""
    fleet = trial.fleet
    author = platform(trial, fleet.members)
    witness = trial.chance.choice([node for node in fleet.members if node.is_vessel])
    rest = fleet.others([author, witness])
    at = platform(trial, rest)
    trial.say("the member is", author.name, "and the witness", witness.name)
    with blocked(trial, "dark", *apart([author, witness], rest)):
        time.sleep(FLUSHED_S)
        # The author goes on writing, and its latest batch may open a page that the witness has yet to be sent.
        page = batches.prefix(author.name, trial.load.last_batch[author.name])

        def shown(node):
            return node.get("/v1/observed", prefix=page, stale="true").get("values")

        held = until(lambda: shown(witness), PUSHED_S)
        trial.record.probe("saved", "only the witness holds them", bool(held) and shown(at) not in (None, held), True)
        trial.record.probe("membership", f"{author.name} is removed", move(trial, at, "remove", author.name), 0)
        trial.record.probe("membership", "every node gives it no weight", all_give_no_weight(rest, author), True)
        fleet.members.remove(author)
        author.kill()
        spoil(trial, author, lose)

    def has_spread():
        held, last = shown(witness), trial.load.witness(witness, author)
        has_both = (shown(node) == held and trial.load.witness(node, author) == last for node in rest)
        return bool(held and last) and all(has_both)

    spread = until(has_spread, AGREED_WITHIN_S)
    trial.record.probe(
        "retired key", f"what {witness.name} held of the removed {author.name} reaches all", spread, True
    )
    author.start()
    readmit(trial, author, at)


def stolen_key(trial):
    """A copy of a member's key runs on another machine, after that key was replaced."""
    fleet = trial.fleet
    member, at = trial.chance.sample(fleet.members, 2)
    trial.say("the member is", member.name)
    thief = fleet.copy_of(member)
    trial.record.note("liar", node=thief.name)
    trial.record.note("thief", node=thief.name)
    # A member's key on an empty disk is a lost disk, for all that the node can tell.
    trial.record.note("forget", node=thief.name, how="lose")
    rotate(trial, member, at, stolen=True)
    all_know_of(trial, at, fleet.members)
    thief.start()
    trial.record.probe("access", "the thief runs", bool(until(lambda: thief.get("/v1/status"), 60)), True)
    intruders.try_node(trial, thief, "the thief of a retired key", fleet.members)
    thief.kill()


def all_new_keys(trial):
    """A vessel comes back with an empty disk, and every platform that it knew has another key."""
    vessel = trial.chance.choice([node for node in trial.fleet.members if node.is_vessel])
    rest = trial.fleet.others([vessel])
    with stopped([vessel]):
        spoil(trial, vessel, lose)
        for member in rest:
            if not member.is_vessel:
                at = platform(trial, trial.fleet.others([vessel, member]))
                rotate(trial, member, at)
                all_know_of(trial, at, rest)


STORIES = [dark_rotation, dark_witness, stolen_key, all_new_keys]
