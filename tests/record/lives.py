#!/usr/bin/env python3
"""Draws the lives of two members' folders on real processes, and holds each read against what clients were told.

unshare -nmpf --kill-child --mount-proc sh -c 'ip link set lo up; PYTHON lives.py BIN_DIR SEED STEPS [MOVE...]'

The moves to add are machines, interests, new_disk, rotate, clock, wait and repeat. One client writes at a time, so the
true order is known. A write must stand unless a later one may have taken it, and must be gone, or in doubt, if a later
one surely did. Adds are powers of four, so a sum says which count.
"""

import itertools
import random
import sys
import time
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cases"))
import restores
import streams
from restores import set_clocks, start_with_clock
from streams import until, within

AUTHORS, WITNESS, READER = ["p004", "p005"], "p006", "p002"
KEYS = [f"{owner}/{kind}{n:02}" for owner in (*AUTHORS, "fleet") for kind in "rsc" for n in range(40)]
CLOCKS = [0, 0, 0, -3600, 3600, -20 * 365 * 86400, 40 * 86400]
ISLANDS = [[], [], [["p004"]], [["p005"]], [["p004", WITNESS]], [[WITNESS]], [AUTHORS], [["p004"], [WITNESS]]]
ISLANDS += [[["p004"], ["p005"]], [["p005", WITNESS]]]


@dataclass
class Write:
    batch: int
    first_try: int
    by: str
    update: dict
    saw: frozenset
    may_have_seen: frozenset


@dataclass
class Disk:
    path: Path
    is_whole: bool
    holds: set


def takes(later, earlier, seen):
    a, b = later.update, earlier.update
    if later.by != earlier.by and earlier.batch not in seen:
        return False
    if "insert" in b:
        return "delete" in a or b["insert"] in (a.get("remove"), later.by == earlier.by and a.get("insert"))
    return "delete" in a or "set" in a


def complaint(key, writes, shown):
    content = [(n, it) for n, it in enumerate(writes) if {"set", "insert", "add"} & it.update.keys()]
    must = [it for n, it in content if not any(takes(later, it, later.may_have_seen) for later in writes[n + 1 :])]
    may = [it for n, it in content if not any(takes(later, it, later.saw) for later in writes[n + 1 :])]
    if not shown:
        return must and "it is absent"
    kind, value, in_doubt = key.split("/")[1][0], shown["value"], shown.get("in_doubt")
    if kind == "r":
        values = [value, *(shown.get("others") or [])]
        if (must or not in_doubt) and not any(it.update["set"] in values for it in may):
            return "it has a wrong value"
        if not key.startswith("fleet") and not in_doubt:
            units = [it.update.get("unit") for it in writes if {"unit", "delete"} & it.update.keys()]
            if shown.get("unit") != [None, *units][-1]:
                return "it has a wrong unit"
            return (
                "delayed" not in shown
                and shown.get("quality") != writes[-1].update.get("mark")
                and "it has a wrong quality"
            )
    elif kind == "s":
        if {it.update["insert"] for it in must} - set(value):
            return "it lacks an element"
        surplus = set(value) - set(shown.get("elements_in_doubt") or []) - {it.update["insert"] for it in may}
        return surplus and "it has an element that was taken"
    elif not in_doubt:
        count = lambda it: value // it.update["add"] % 4
        if any(count(it) == 0 for it in must):
            return "it lacks an add"
        if any(count(it) > 1 for _, it in content):
            return "an add counts twice"
        for n, it in content:
            later = [own for own in writes[n + 1 :] if own.by == it.by]
            may_stand = (
                it in may or any(own in may for own in later) and not any("delete" in own.update for own in later)
            )
            if count(it) and not may_stand:
                return "a deleted add counts"


def histories(writes):
    """Of a batch that was applied twice, either try may be the one that counts. So may both, but for adds."""
    tries = {}
    for it in writes:
        tries.setdefault(it.first_try, set()).add(it.batch)
    adds = any("add" in it.update for it in writes)
    choices = [[{one} for one in it] + [it] * (len(it) > 1 and not adds) for it in tries.values()]
    for choice in itertools.product(*choices):
        yield [it for it in writes if it.batch in set().union(*choice)]


def essence(shown):
    return [shown.get(it) for it in ("value", "in_doubt", "others", "elements_in_doubt", "quality", "unit")]


class Story:
    def __init__(self, site, seed):
        self.site, self.chance, self.began = site, random.Random(seed), time.monotonic()
        self.writes, self.batches, self.complaints = {it: [] for it in KEYS}, 0, {}
        self.shelves, self.shelved, self.islands, self.unticketed, self.moves = (
            {it: [] for it in AUTHORS},
            0,
            [],
            [],
            [],
        )

    def say(self, *words):
        print(f"{time.monotonic() - self.began:5.0f} s ", *words, flush=True)

    def complain(self, key, what, *seen):
        if key not in self.complaints:
            self.complaints[key] = what
            self.say("WRONG", key, what, *seen)

    def group(self, node):
        mainland = [it for it in self.site.nodes if not any(it in island for island in self.islands)]
        return next((it for it in self.islands if node in it), mainland)

    def draw(self, key):
        kind, chance = key.split("/")[1][0], self.chance
        if chance.random() < 0.22:
            return {"delete": True}
        if kind == "r" and not key.startswith("fleet") and chance.random() < 0.2:
            return {"mark": "bad"}
        if kind == "r":
            return {"set": self.batches} | ({"unit": f"u{self.batches % 3}"} if chance.random() < 0.3 else {})
        if kind == "s":
            return {chance.choice(["insert", "remove"]): chance.choice("ab")}
        return {"add": 4 ** len({it.update["add"] for it in self.writes[key] if "add" in it.update})}

    def send(self, by, first_try, updates, has_ticket=False):
        headers = {"Idempotency-Key": f"b{first_try}"}
        if has_ticket:
            headers["Idempotency-Ticket"] = until("a ticket", lambda: self.site.status(by)["observed_ticket"])
        post = lambda: self.site.call("POST", "/v1/observed", {"updates": updates}, by, headers=headers)
        answer = until("a batch to be saved", lambda: (it := post())[0] == 200 and it[1], 40)
        if answer["repeat"] and first_try != self.batches:
            return self.say(f"batch {first_try} is known as a repeat")
        saw = frozenset(self.holds[by])
        may_have_seen = saw.union(*(self.holds[it] for it in self.group(by)))
        for it in updates:
            self.writes[it["key"]].append(Write(self.batches, first_try, by, it, saw, may_have_seen))
        self.holds[by] = self.holds[by] | {self.batches}
        self.say(f"batch {self.batches} at {by}", *[f"repeats {first_try}"] * (first_try != self.batches))

    def write(self, by):
        self.batches += 1
        keys = [it for it in KEYS if it.startswith((by, "fleet")) and self.chance.random() < 0.25]
        updates, has_ticket = [{"key": it} | self.draw(it) for it in keys], "repeat" not in self.moves
        self.send(by, self.batches, updates, has_ticket)
        self.unticketed.append((by, self.batches, updates))

    def repeat(self, by):
        if mine := [it for it in self.unticketed if it[0] == by and it[1] not in self.holds[by]]:
            self.batches += 1
            self.unticketed.remove(batch := self.chance.choice(mine))
            self.send(*batch)

    def start(self, node):
        start_with_clock(self.site, node)
        until("an answer", lambda: self.site.status(node)["observed_ticket"])
        if "repeat" in self.moves and self.chance.random() < 0.5:
            self.repeat(node)
        if self.chance.random() < 0.6:
            self.write(node)

    def values(self, node):
        return {it["key"]: it for page in self.site.pages("/v1/observed?stale=true", node) for it in page["values"]}

    def level(self, group):
        def state():
            statuses = [self.site.status(it) for it in group]
            values = [{key: essence(it)[:4] for key, it in self.values(node).items()} for node in group]
            is_ready = len(group) < 6 or all(it["observed_caught_up"] for it in statuses)
            is_one = len({it["observed_digest"] for it in statuses}) == 1 and all(it == values[0] for it in values)
            time.sleep(0.5)
            return is_ready and is_one and statuses[0]["observed_digest"]

        holds = set().union(*(self.holds[it] for it in group))
        if any(self.holds[it] != holds for it in group):
            until(f"one state at {group}", lambda: (first := state()) and not time.sleep(1.5) and first == state(), 150)
        self.holds |= dict.fromkeys(group, holds)

    def check(self):
        for group in [self.group(READER), *self.islands]:
            self.level(group)
            node = READER if READER in group else group[0]
            shown = self.values(node)
            for key, writes in self.writes.items():
                writes = [it for it in writes if it.batch in self.holds[node]]
                if all(found := [complaint(key, it, shown.get(key)) for it in histories(writes)]):
                    told = [(it.batch, it.first_try, it.by, *list(it.update.items())[1:]) for it in writes]
                    self.complain(key, found[0], "at", node, shown.get(key), told)
            self.say(f"{node} has {sum(bool(it.get('in_doubt')) for it in shown.values())} in doubt")
        if not within(15, lambda: self.mirror.values == self.mirror.read()):
            read = self.mirror.read()
            stale = {
                it: (self.mirror.values.get(it), read.get(it))
                for it in KEYS
                if self.mirror.values.get(it) != read.get(it)
            }
            self.complain("stream", "a subscriber differs from its node", len(stale), list(stale.items())[:3])

    def check_history(self):
        for author in AUTHORS:
            pages = list(self.site.pages(f"/v1/observed/export?prefix={author}/r&from=1990-01-01T00:00:00Z", READER))
            gaps, unordered = ([it for page in pages for it in page.get(name) or []] for name in ("gaps", "unordered"))
            listed = [it["update"] for page in pages for it in page["updates"] if "set" in it["update"]]
            listed = [(it["key"], it["set"]) for it in listed]
            own = [it for key in KEYS if key.startswith(f"{author}/r") for it in self.writes[key] if "set" in it.update]
            saved = [(it.batch, it.update["key"], it.update["set"]) for it in own]
            saved = [it[1:] for it in sorted(saved)]
            rest = iter(saved)
            if any(listed.count(it) > saved.count(it) for it in listed):
                self.complain(author, "history has an update too often", listed)
            elif not unordered and not all(it in rest for it in listed):
                self.complain(author, "history is out of order", listed, gaps)
            elif not gaps and set(saved) - set(listed):
                self.complain(
                    author, "history lacks an update, with no gap", {it[1] for it in set(saved) - set(listed)}
                )

    def cut(self, _, islands=None):
        self.islands = self.chance.choice(ISLANDS) if islands is None else islands
        self.site.cut(*self.islands)
        self.say("the islands are", self.islands)

    def restart(self, node):
        self.site.end(node), self.start(node)

    def clock(self, node):
        set_clocks(self.site, [node], ahead := self.chance.choice(CLOCKS))
        self.say("its clock is ahead by", ahead), time.sleep(1.2)

    def wait(self, _):
        time.sleep(20)

    def place(self):
        self.shelved += 1
        return self.site.dir / f"shelf{self.shelved}"

    def put_away(self, node, is_whole):
        self.site.end(node)
        path = (self.site.folder(node) / ("" if is_whole else "data")).rename(self.place())
        self.shelves[node].append(Disk(path, is_whole, self.holds[node]))
        self.say(f"{node}'s", "folder" if is_whole else "data", "is put away as", path.name)

    def bring_back(self, node, disk):
        self.put_away(node, disk.is_whole)
        self.shelves[node].remove(disk)
        disk.path.rename(self.site.folder(node) / ("" if disk.is_whole else "data"))
        self.holds[node] = disk.holds
        self.say(disk.path.name, "is back"), self.start(node)

    def back_up(self, node):
        self.site.must("backup", "--dir", self.site.folder(node), path := self.place())
        is_whole = "machines" in self.moves and self.chance.random() < 0.6
        path = path if is_whole else (path / "data").rename(self.place())
        self.shelves[node].append(Disk(path, is_whole, self.holds[node]))
        self.say("a backup of", "the folder" if is_whole else "data", "is", path.name)

    def new_disk(self, node):
        self.put_away(node, False)
        self.holds[node] = set()
        self.start(node)

    def swap(self, node):
        if self.shelves[node]:
            self.bring_back(node, self.chance.choice(self.shelves[node]))

    def rotate(self, _):
        if restores.AUTHOR in self.group(READER) and len(self.group(READER)) > 5:
            (self.site.dir / "rotate.json").unlink(missing_ok=True)
            self.site.make_key(), self.site.rotate(), self.site.await_switch()

    def check_that_writes_end_doubt(self):
        anew = {"r": [{"set": 0, "unit": "u"}], "s": [{"remove": "a"}, {"insert": "b"}], "c": [{"delete": True}]}
        doubted = lambda: [key for key, it in self.values(READER).items() if it.get("in_doubt")]
        for key in doubted():
            owner, name = key.split("/")
            self.site.write(*({"key": key} | it for it in anew[name[0]]), node=owner.replace("fleet", AUTHORS[0]))
        if not within(30, lambda: not doubted()):
            self.complain("doubt", "it outlasts a write", doubted())

    def play(self, steps, moves):
        site = self.site
        site.write_fleet(7), set_clocks(site, site.nodes, 0)
        for node in [*AUTHORS, WITNESS, READER] * ("interests" in moves):
            with open(site.folder(node) / "config.toml", "a") as config:
                config.write('\n[interests]\nprefixes = ["p001/"]\nperiod_s = 5\n')
        start_with_clock(site, *site.nodes), site.level()
        self.holds, self.mirror = {it: set() for it in site.nodes}, Mirror(site, READER, "", part=essence)
        self.moves = moves
        moves = (
            ["write"] * 5
            + ["cut", "swap"] * 3
            + ["back_up"] * 2
            + ["restart", *(it for it in moves if it not in ("machines", "interests"))]
        )
        for move in self.chance.choices(moves, k=steps):
            self.say(move, node := self.chance.choices(AUTHORS, [2, 1])[0])
            getattr(self, move)(node), self.check()
        self.cut(None, []), self.check()
        for node, shelf in self.shelves.items():
            for disk in self.chance.sample(shelf, len(shelf)):
                if disk.holds - self.holds[READER]:
                    self.bring_back(node, disk), self.check()
        site.level(), self.check_history(), self.check_that_writes_end_doubt()
        liars = site.get("/v1/equivocations")["equivocations"]
        return not self.complaints and not liars, f"{self.batches} batches, {self.complaints}, {len(liars)} convicted"


class Mirror(streams.Mirror):
    def run(self):
        while True:
            super().run()


if __name__ == "__main__":
    programs, seed, steps, *moves = sys.argv[1:]
    story = lambda site: Story(site, seed).play(int(steps), moves)
    sys.exit(streams.main(programs, cases={seed: story}, new_site=restores.Site))
