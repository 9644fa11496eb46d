"""One run: start the fleet, load it, play faults with a recovery after each, and read everything."""

import itertools
import random
import shutil
import threading
import time

import episodes
import faults
import intruders
import proofs
from checks.currency import REJOIN_S
from client import until
from fleet import Fleet
from load import Load

SETTLED_WITHIN_S = 300
STALL_S = 1
DIGEST_LAGS_S = 10


class Trial:
    title = ""
    # Members that `recover` does not wait for, since they are cut off.
    away = ()

    def __init__(self, chosen, folder, record, kind_of_fleet=Fleet):
        self.record, self.folder = record, folder
        self.chance = random.Random(chosen.seed)
        # For draws whose number depends on timing, so that they don't disturb the seed's story.
        self.side_chance = random.Random(f"side {chosen.seed}")
        self.fleet = kind_of_fleet(chosen.programs, folder, record, chosen.nodes, chosen.register)
        self.load = Load(self.fleet, chosen.seed)
        self.stories = itertools.count()

    def say(self, *words):
        print(f"{self.record.now():6.0f} s {self.title}", *words)

    def old_disk(self, node):
        return self.folder / "old" / node.name

    def copy_disks(self):
        """Each node has an old copy, from some seconds or many faults ago."""
        for node in self.fleet.members:
            if self.chance.random() < 0.5 or not self.old_disk(node).exists():
                self.copy_disk(node)

    def copy_disk(self, node):
        shutil.rmtree(self.old_disk(node), ignore_errors=True)
        node.pause()
        until(node.is_paused, 30)
        shutil.copytree(node.data, self.old_disk(node))
        node.resume()

    def statuses(self):
        return [node.get("/v1/status") for node in self.fleet.members]

    def recover(self):
        """Waits until every member votes again, since only then can the fleet spare others."""
        waiting = self.fleet.others(self.away)
        began = self.record.note("healed", nodes=faults.names(waiting)).at
        position = max(status.get("position", 0) for status in self.statuses())

        def is_back(node):
            status = node.get("/v1/status")
            return status.get("state") == "live" and status["position"] >= position and status["voting"]

        def all_back():
            waiting[:] = [node for node in waiting if not is_back(node)]
            return not waiting

        recovered = until(all_back, REJOIN_S + 30)
        self.record.probe("rejoined", "these do not vote again", faults.names(waiting), [])
        self.say(f"  recovered in {self.record.now() - began:.0f} s" if recovered else "  DID NOT RECOVER")
        return recovered

    def settle(self):
        def is_settled():
            fields = "state", "position", "pending", "observed_digest"
            seen = {tuple(status.get(field) for field in fields) for status in self.statuses()}
            is_one = len(seen) == 1 and all(state == "live" and not pending for state, _, pending, _ in seen)
            # A status counts only the node's own. What a replaced key left with others takes minutes to be judged.
            return is_one and all(node.get("/v1/pending").get("pending") == [] for node in self.fleet.members)

        self.load.stop_writing()
        began = self.record.now()
        self.record.probe("settled", "all agree, with nothing pending", until(is_settled, SETTLED_WITHIN_S), True)
        self.say(f"settling took {self.record.now() - began:.0f} s")
        self.load.stop_reading()
        self.record.note("ended", nodes=faults.names(self.fleet.members), followers=[])
        for node in self.fleet.members:
            node.get("/v1/lockouts")
            node.get("/v1/equivocations")
            until(lambda: node.get_all("/v1/order", "entries", after=0) is not None, 30)
            node.get_all("/v1/observed", "values", prefix="")
        # A node may write a hidden record of its own at any time, and that changes every digest. So the digests are
        # read together, and again while such a write spreads.
        until(lambda: len({status.get("observed_digest") for status in self.statuses()}) == 1, DIGEST_LAGS_S)


def note_stalls(record):
    while True:
        before = record.now()
        time.sleep(0.1)
        if (seconds := record.now() - before) > STALL_S:
            record.note("stall", seconds=seconds)


def story(chosen, chance, record):
    """Every fault once, shuffled. Given a time, more such rounds until it is up."""
    for _ in itertools.count() if chosen.seconds else range(1):
        shuffled = [fault for fault in chosen.faults if fault in episodes.SHUFFLED]
        in_turn = [fault for fault in chosen.faults if fault in episodes.IN_TURN]
        for fault in chance.sample(shuffled, len(shuffled)) + in_turn:
            if chosen.seconds and record.now() > chosen.seconds:
                return
            yield fault


def run(chosen, folder, record):
    record.begin()
    if set(chosen.faults) >= set(episodes.ALL) and not chosen.seconds:
        record.note("whole")
    threading.Thread(target=note_stalls, args=[record], daemon=True).start()
    trial = Trial(chosen, folder, record)
    try:
        for node in trial.fleet.members:
            node.start()
            trial.load.add(node)
        if trial.recover():
            intruders.try_tokens(trial, *trial.chance.sample(trial.fleet.members, 2))
            intruders.try_outsider(trial, trial.fleet.members)
            for fault in story(chosen, trial.chance, record):
                trial.copy_disks()
                time.sleep(trial.chance.uniform(1, 5))
                trial.say(fault.upper())
                record.note("episode", name=fault)
                episodes.ALL[fault](trial)
                if not trial.recover():
                    break
        trial.settle()
        proofs.try_finality(trial, trial.chance.choice(trial.fleet.members))
    finally:
        trial.fleet.stop()
