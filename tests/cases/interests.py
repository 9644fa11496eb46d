#!/usr/bin/env python3
"""A vessel takes most members on a period, while it and they fail. It takes BIN_DIR and CASE."""

import contextlib
import functools
import itertools
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

from outside import Fleet

CASES = {}
OWN_FARM = '[interests]\nfarms = ["north"]\nperiod_s = 3600\n[farms]\nnorth = ["p001"]\n'
# What is taken live arrives in about a second.
LIVE_WITHIN_S = 15


def case(story):
    CASES[story.__name__] = story
    return story


def configure(node, top="", tables=""):
    path = node.folder / "config.toml"
    path.write_text(f"{top}\n{path.read_text()}\n{tables}")
    node.restart()
    node.fleet.recover()


def read(node, prefix):
    page = node.call("GET", "/v1/observed", {"prefix": prefix}, raw=True, patience=2) or {"values": []}
    return {it["key"]: it for it in page["values"]}


class Watch:
    """Every platform counts up a reading and an alarm. All that the vessel shows of them is kept, and judged."""

    def __init__(self, fleet, top="", tables=OWN_FARM):
        *self.platforms, self.vessel = fleet.found(7, vessels=1, clocks=False)
        configure(self.vessel, top, tables)
        self.fleet, self.numbers = fleet, itertools.count()
        self.saved, self.witnessed, self.shown, self.absences = [], [], [], []

    def write(self, node):
        number = next(self.numbers)
        updates = [{"key": f"{node.name}/{name}", "set": number, "quality": "good"} for name in ("speed", "alarm")]
        if node.call("POST", "/v1/observed", body={"updates": updates}, raw=True, patience=2):
            self.saved.append((time.time(), f"{node.name}/speed", number))

    @contextlib.contextmanager
    def running(self):
        def look(node, kept):
            kept.append((time.time(), read(node, "p")))

        acts = [functools.partial(self.write, node) for node in self.platforms]
        acts += [lambda: look(self.vessel, self.shown), lambda: look(self.platforms[0], self.witnessed)]
        with self.fleet.polling(*acts, gap=0.3):
            time.sleep(LIVE_WITHIN_S + 15)
            yield

    @contextlib.contextmanager
    def away(self):
        """Meanwhile, and for a little longer, the vessel owes only what it would have had live by the start."""
        since = time.time()
        yield
        self.absences.append((since, time.time() + LIVE_WITHIN_S))

    def faults(self):
        for at, values in self.shown:
            owed_at = min([at] + [since for since, end in self.absences if since <= at <= end]) - LIVE_WITHIN_S
            owed = next((seen for when, seen in reversed(self.witnessed) if when < owed_at and seen), {})
            for key, it in values.items():
                if "delayed" not in it:
                    if key in owed and it["value"] < owed[key]["value"]:
                        yield at, f"an old value passes for live: {it}, though p001 had long shown {owed[key]['value']}"
                elif it["quality"] == "good":
                    yield at, f"a delayed value is good: {it}"
                elif key.endswith("alarm"):
                    yield at, f"an alarm is delayed: {it}"
                else:
                    as_of = datetime.fromisoformat(it["delayed"]["as_of"]).timestamp()
                    if any(when < as_of and name == key and number > it["value"] for when, name, number in self.saved):
                        yield at, f"it lacks what was saved before as_of: {it}"

    def verdict(self):
        delayed = sum("delayed" in it for _, values in self.shown for it in values.values())
        if faults := list(self.faults()):
            since, end = (fault[0] - self.shown[0][0] for fault in (faults[0], faults[-1]))
            kinds = sorted({words.split(":")[0] for _, words in faults})
            return False, f"{kinds}, {len(faults)} times from {since:.1f} to {end:.1f} s. First, {faults[0][1]}"
        return delayed > 0, f"{len(self.shown)} reads had {delayed} delayed values"


def ask_for_history(node):
    node.call("GET", "/v1/observed/history", {"prefix": "p"}, raw=True, patience=3)


@case
def history_is_asked_for_as_a_cut_begins(fleet):
    watch = Watch(fleet)
    with watch.running(), watch.away():
        with fleet.cut([watch.vessel]):
            ask_for_history(watch.vessel)
            time.sleep(35)
        fleet.recover()
        time.sleep(10)
    return watch.verdict()


@case
def the_reader_restarts(fleet):
    watch = Watch(fleet)
    with watch.running(), watch.away():
        watch.vessel.restart()
        fleet.recover()
        time.sleep(10)
    return watch.verdict()


@case
def the_reader_is_paused_and_then_deaf(fleet):
    watch = Watch(fleet, tables=OWN_FARM.replace("3600", "20"))
    with watch.running():
        with watch.away():
            watch.vessel.pause()
            time.sleep(15)
            with fleet.cut([watch.vessel], "deaf"):
                watch.vessel.resume()
                time.sleep(15)
            fleet.recover()
        time.sleep(2 * LIVE_WITHIN_S)
    return watch.verdict()


@case
def authors_are_removed_or_given_new_keys(fleet):
    watch = Watch(fleet)
    office, removed, rotated = watch.platforms[:3]
    with watch.running():
        removed.kill()
        assert fleet.motion(office, "remove", removed.name) == 0
        assert fleet.new_key("rotate", rotated, office) == 0
        time.sleep(3 * LIVE_WITHIN_S)
    return watch.verdict()


@case
def authors_come_back_on_any_disk(fleet):
    watch = Watch(fleet)
    watch.platforms[2].copy_disk()
    with watch.running():
        for node, disk in zip(watch.platforms[1:], ["same", "old", "empty"]):
            node.restart(disk)
            fleet.recover()
        time.sleep(2 * LIVE_WITHIN_S)
    return watch.verdict()


@case
def a_spent_budget_keeps_alarms_live_from_authors_that_only_others_reach(fleet):
    watch = Watch(fleet, top="monthly_gb = 0.00001", tables="")
    with watch.running():
        far, vessel = watch.platforms[1:3], [watch.vessel]
        with watch.away():
            fleet.block("far", [(far, vessel), (vessel, far)])
        time.sleep(3 * LIVE_WITHIN_S)
    return watch.verdict()


def main(programs, name, cases=CASES):
    with tempfile.TemporaryDirectory() as folder:
        fleet = Fleet(Path(programs).resolve(), Path(folder), seed=0)
        try:
            held, words = cases[name](fleet)
        finally:
            for node in fleet.nodes:
                node.kill()
    print("held  " if held else "BROKEN", name, words)
    return held


if __name__ == "__main__":
    sys.exit(0 if main(*sys.argv[1:]) else 1)
