"""A deletion takes what its node had seen and no more, and an old disk does not bring it back."""

from client import until
from faults import apart, blocked, put_back, spoil, stopped
from limits import SPREAD_WITHIN_S, write


def all_show(trial, promise, when, prefix, wanted, skips_empty=False):
    """Waits until every member shows just these values under the prefix."""

    def differences(node):
        if not (page := node.get("/v1/observed", prefix=prefix)):
            return "no answer"
        shown = {value["key"].removeprefix(prefix): value["value"] for value in page["values"]}
        shown = {key: value for key, value in shown.items() if value != [] or not skips_empty}
        return {key: [shown.get(key), wanted.get(key)] for key in shown | wanted if shown.get(key) != wanted.get(key)}

    def first_wrong():
        return next(([node.name, found] for node in trial.fleet.members if (found := differences(node))), None)

    until(lambda: not first_wrong(), SPREAD_WITHIN_S)
    trial.record.probe(promise, f"{when}, a node and what it shows and should show of {prefix}", first_wrong(), None)


def deletions(trial):
    fleet, probe = trial.fleet, trial.record.probe
    deleter, writer, other = trial.chance.sample(fleet.members, 3)
    prefix = f"fleet/doomed{next(deleter.tags)}/"

    def save(node, key, **update):
        probe("deleted", f"{node.name} saves {update} at {key}", write(node, prefix + key, **update), 200)

    def expect(when, wanted):
        all_show(trial, "deleted", when, prefix, wanted)

    for node, amount in (writer, 1), (other, 10):
        save(node, "register", set="old")
        save(node, "counter", add=amount)
        save(node, "set", insert=f"seen {amount}")
    expect("before", {"register": "old", "counter": 11, "set": ["seen 1", "seen 10"]})
    trial.copy_disk(other)
    with blocked(trial, "unseen", *apart([writer], fleet.others([writer]))):
        save(writer, "counter", add=100)
        save(writer, "set", insert="unseen")
        for key in "register", "counter", "set":
            save(deleter, key, delete=True)
    left = {"counter": 101, "set": ["unseen"]}
    expect("after the deletions", left)
    # Once the writer has dropped its writes, the deleter may drop its tombstones.
    for node in other, deleter:
        for key in "register", "counter", "set":
            save(node, key, **{"register": {"delete": True}, "counter": {"add": 0}, "set": {"remove": "none"}}[key])
    expect("after each key is touched again", left)
    with stopped([other]):
        spoil(trial, other, put_back)
    until(lambda: other.get("/v1/status"), SPREAD_WITHIN_S)
    save(other, "sign", set="back")
    expect("after an old disk has written", left | {"sign": "back"})
