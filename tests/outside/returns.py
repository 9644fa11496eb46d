"""Stories in which a node comes back without what it had, and is written to or asked before it has caught up."""

import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from boarding import alone, grant
from checks import batches
from client import until
from deletions import all_show
from faults import FINAL_WITHIN_S, can_suffer, lose, put_back, skew_by, spoil, stopped
from limits import SPREAD_WITHIN_S
from people import story_crew, story_turbine
from retirement import rotate

# For each type, what may be written before a disk is copied, after that, and after it is lost or put back.
MOVES = {
    "register": ([None, {"set": 1}], [None, {"set": 2}, {"delete": True}], [{"set": 3}, {"delete": True}]),
    "set": (
        [None, {"insert": "A"}],
        [None, {"insert": "A"}, {"remove": "A"}, {"delete": True}],
        [{"insert": "A"}, {"insert": "B"}, {"remove": "A"}, {"delete": True}],
    ),
    "counter": ([None, {"add": 100}], [None, {"add": 10}, {"delete": True}], [{"add": 1}, {"delete": True}]),
}


def applied(value, move):
    """A key's value after one more write of its only writer. None is a key that is absent, or an empty set."""
    match move:
        case {"set": new}:
            return new
        case {"add": amount}:
            return (value or 0) + amount
        case {"insert": element}:
            return sorted({*(value or []), element})
        case {"remove": element}:
            return sorted({*(value or [])} - {element}) or None
        case {"delete": _}:
            return None
    return value


def lose_a_life(trial, ahead, how):
    node = trial.chance.choice([node for node in trial.fleet.members if can_suffer("skew", node)])
    prefix = trial.chance.choice([node.name, "fleet"]) + f"/life{next(node.tags)}/"
    stories = {
        f"{kind}{number}": moves
        for kind, stages in MOVES.items()
        for number, moves in enumerate(itertools.product(*stages))
    }
    values = dict.fromkeys(stories)

    def save(stage):
        updates = [{"key": prefix + key, **moves[stage]} for key, moves in stories.items() if moves[stage]]
        status = node.call("POST", "/v1/observed", body={"updates": updates}).status
        trial.record.probe("returned", f"{node.name} saves batch {stage} of {prefix}", status, 200)
        values.update({key: applied(values[key], moves[stage]) for key, moves in stories.items()})
        return {key: value for key, value in values.items() if value is not None}

    with skew_by(node, ahead):
        save(0)
        trial.copy_disk(node)
        all_show(trial, "returned", "before the disk is lost", prefix, save(1), skips_empty=True)
    pages = {number // batches.PER_PAGE for number in range(*trial.load.last_batches(node, 40))}
    with alone(trial, [node]):
        with stopped([node]):
            spoil(trial, node, how)
        until(lambda: node.get("/v1/status"), FINAL_WITHIN_S)
        wanted = save(2)
    trial.recover()
    all_show(trial, "returned", f"after {how.__name__}, {ahead} s fast before", prefix, wanted, skips_empty=True)
    for reader, page in itertools.product([node, trial.fleet.others([node])[0]], pages):
        trial.load.review_page(reader, node.name, page)


def lost_life(trial):
    """With a fast clock and a right one, on an old disk and an empty one: every story of three writes to a key."""
    lose_a_life(trial, 600, put_back)
    lose_a_life(trial, 0, lose)


def lost_together(trial):
    """As many as can be spared come back on empty disks, meet each other first, and are asked for what they had."""
    fleet = trial.fleet
    victims = trial.chance.sample([node for node in fleet.members if not node.is_vessel], fleet.spare())
    authors = victims[0], fleet.others(victims)[0]
    prefixes = [batches.prefix(author.name, trial.load.last_batches(author, 40)[0]) for author in authors]
    for node, prefix in itertools.product(fleet.members, prefixes):
        until(lambda: node.get("/v1/observed", prefix=prefix).get("values"), SPREAD_WITHIN_S)

    def ask(node, prefix):
        deadline = time.monotonic() + SPREAD_WITHIN_S
        while not node.get("/v1/observed", prefix=prefix).get("values") and time.monotonic() < deadline:
            time.sleep(0.05)

    with ThreadPoolExecutor(len(victims) * len(prefixes)) as aside, alone(trial, victims):
        with stopped(victims):
            for node in victims:
                spoil(trial, node, lose)
        asking = [aside.submit(ask, node, prefix) for node in victims for prefix in prefixes]
        time.sleep(5)
    for asked in asking:
        asked.result()


def repeats(trial):
    """An add and a dispatch that every node holds are repeated with their keys, after their node has lost its disk."""
    node, number = trial.chance.choice(trial.fleet.members), next(trial.stories)
    prefix = f"{node.name}/repeat{number}/"

    def add():
        body = {"updates": [{"key": prefix + "count", "add": 5}]}
        status = node.call("POST", "/v1/observed", body=body, headers={"Idempotency-Key": prefix}).status
        trial.record.probe("repeated", f"{node.name} saves an add", status, 200)

    # After an earlier story's lost disk, the node takes no new idempotency key until it has the whole order again.
    until(lambda: node.get("/v1/status").get("behind", {}).get("history_entries") == 0, FINAL_WITHIN_S)
    add()
    lockout = grant(trial, node, kind="lockout", turbine=story_turbine(number))
    dispatch = {"kind": "dispatch", "lockout": lockout, "crew": story_crew(number), "reason": f"story {number}"}
    grant(trial, node, kind="clear", dispatch=grant(trial, node, **dispatch))
    all_show(trial, "repeated", "before the disk is lost", prefix, {"count": 5})
    with stopped([node]):
        spoil(trial, node, lose)
    trial.recover()
    all_show(trial, "repeated", "once it has caught up", prefix, {"count": 5})
    add()
    node.outcome(node.propose(**dispatch), FINAL_WITHIN_S)
    shown = [value["value"] for value in node.get("/v1/observed", prefix=prefix).get("values", [])]
    trial.record.probe("repeated", f"after the repeat of an add of 5, {node.name} shows", shown, [5])


def replaced_value(trial):
    """A value from a clock a day fast is replaced by one who read it. A third, back from a cut, deletes or sets."""
    first = trial.chance.choice([node for node in trial.fleet.members if can_suffer("skew", node)])
    second, third = trial.chance.sample(trial.fleet.others([first]), 2)
    prefix = f"fleet/replaced{next(first.tags)}/"

    def save(node, after, **moves):
        def has_seen():
            values = node.get("/v1/observed", prefix=prefix + "kept", stale="true").get("values", [])
            return [value["value"] for value in values] == after

        updates = [{"key": prefix + key, **move} for key, move in moves.items()]
        is_saved = until(has_seen, SPREAD_WITHIN_S) and node.call("POST", "/v1/observed", body={"updates": updates})
        trial.record.probe("replaced", f"{node.name} saves {moves} after {after}", is_saved and is_saved.status, 200)

    keys = "kept", "deleted", "set"
    with alone(trial, [third]), skew_by(first, 86400):
        save(first, [], **dict.fromkeys(keys, {"set": "first"}))
        save(second, ["first"], **dict.fromkeys(keys, {"set": "second"}))
    save(third, ["second"], deleted={"delete": True}, set={"set": "third"})
    all_show(trial, "replaced", "in the end", prefix, {"kept": "second", "set": "third"})


def backup(trial):
    """A backup is taken of a busy node, and put back a little later."""
    node = trial.chance.choice(trial.fleet.members)
    copy = trial.folder / f"backup{next(node.tags)}"
    taken = trial.fleet.command("backup", "--dir", node.folder, copy)
    trial.record.probe("backup", f"{node.name} is backed up as it runs {taken.stderr}", taken.returncode, 0)

    def restore(trial, node):
        shutil.rmtree(node.data)
        shutil.copytree(copy, node.folder, dirs_exist_ok=True)

    time.sleep(5)
    page = trial.load.last_batches(node, 40)[0] // batches.PER_PAGE
    with stopped([node]):
        spoil(trial, node, restore)
    trial.record.probe("backup", f"{node.name} votes again from it", trial.recover(), True)
    trial.load.review_page(node, node.name, page)


def killed_amid_new_key(trial):
    """A node is killed just as it has saved the roster that has its new key."""
    node, at = trial.chance.sample(trial.fleet.members, 2)
    rosters = node.folder / "successions.json"

    def saved_at():
        return rosters.exists() and rosters.stat().st_mtime_ns

    before, deadline = saved_at(), time.monotonic() + FINAL_WITHIN_S
    with ThreadPoolExecutor() as aside:
        rotation = aside.submit(rotate, trial, node, at)
        while saved_at() == before and time.monotonic() < deadline:
            time.sleep(0.001)
        with stopped([node]):
            rotation.result()


STORIES = [lost_life, lost_together, repeats, replaced_value, backup, killed_amid_new_key]
