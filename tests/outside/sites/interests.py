"""A vessel takes one platform's readings live and the rest on a period, while it and they are killed and cut off."""

import itertools
import time

from checks.history import seconds
from client import until
from faults import FINAL_WITHIN_S, cut, kill, repeated, stopped

from .common import comes_to, save, value

PERIOD_S, LIVE_WITHIN_S = 60, 15
# An author's clock may be read that much before its write is answered.
CLOCK_SLACK_S = 1


def try_ages(trial, vessel, delayed, since):
    """Each of their values that the vessel has shown says that it is delayed, and lacks nothing up to `as_of`."""
    calls = [call for call in trial.record.of("call") if (call.path, call.status) == ("/v1/observed", 200)]
    saved = [(call.at, call.body["updates"][0]) for call in calls if call.method == "POST"]
    reads = (call for call in calls if (call.node, call.method) == (vessel.name, "GET") and call.sent > since)
    keys, wall = {f"{node.name}/speed" for node in delayed}, trial.record.of("run")[0].wall
    for read, one in ((read, one) for read in reads for one in read.answer["values"] if one["key"] in keys):
        is_delayed = "delayed" in one
        whole_until = (
            seconds(one["delayed"]["as_of"]) - wall - CLOCK_SLACK_S if is_delayed else read.sent - LIVE_WITHIN_S
        )
        due = max((it["set"] for at, it in saved if it["key"] == one["key"] and at < whole_until), default=0)
        trial.record.probe("delayed", f"at {read.at:.0f} s it has {due} or later in {one}", one["value"] >= due, True)
        trial.record.probe("delayed", f"it calls {one} good", is_delayed and one["quality"] == "good", False)


def interests(trial):
    (wanted, *delayed, vessel), numbers = trial.fleet.members, itertools.count()

    def write(node):
        number = next(numbers)
        keys = f"{node.name}/speed", f"{node.name}/alarm", f"fleet/by-{node.name}"
        return save(node, *({"key": key, "set": number, "quality": "good"} for key in keys)).status == 200 and number

    def write_and_read():
        for node in wanted, *delayed:
            write(node)
        if vessel not in trial.away:
            vessel.get("/v1/observed", prefix="p")

    def expect(promise, key, number, within_s):
        def has_it():
            return value(vessel, key).get("value", 0) >= number

        comes_to(trial, promise, f"{key} has reached {number}", has_it, True, within_s)

    def expect_live(author):
        number = next(numbers)
        for key in f"{wanted.name}/speed", f"{author.name}/alarm", f"fleet/by-{author.name}":
            expect("urgent", key, number, LIVE_WITHIN_S)

    with stopped([vessel]), open(vessel.folder / "config.toml", "a") as config:
        config.write(f'\n[interests]\nprefixes = ["{wanted.name}/"]\nperiod_s = {PERIOD_S}\n')
    trial.recover()
    since = trial.record.now()
    with repeated(trial, write_and_read, 1):

        def has_stepped_down():
            return any("delayed" in value(vessel, f"{node.name}/speed") for node in delayed)

        comes_to(trial, "delayed", "some value is", has_stepped_down, True, 2 * PERIOD_S)
        for fault, is_at_vessel in itertools.product([kill, cut], [False, True]):
            author = trial.chance.choice(delayed)
            trial.away = [vessel if is_at_vessel else author]
            trial.say(fault.__name__, trial.away[0].name)
            with fault(trial, trial.away):
                time.sleep(10)
            until(lambda: trial.away[0].get("/v1/status").get("state") == "live", FINAL_WITHIN_S)
            expect_live(author)
            trial.away = []
            trial.recover()
        number = next(numbers)
        due = trial.record.now() + PERIOD_S + LIVE_WITHIN_S
        for node in delayed:
            expect("delayed", f"{node.name}/speed", number, due - trial.record.now())
    try_ages(trial, vessel, delayed, since)
