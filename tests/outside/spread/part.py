"""One machine's part of a run: its nodes, their clients, and all that the timetable does to them."""

import random
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import intruders
import membership
import proofs
from checks.currency import FOLLOW_S, REJOIN_S
from client import until
from faults import FINAL_WITHIN_S, names
from record import Record
from trial import SETTLED_WITHIN_S, note_stalls

from . import acts
from .clients import FullLoad
from .machine import Machine
from .timetable import FAULTS_FROM, FORKERS, LOAD_FROM, LOAD_UNTIL, Timetable

# Another machine may see the fleet settle this much later, and needs it live for its last reads.
LINGER_S = 60


class Part:
    def __init__(self, chosen, record):
        self.record = record
        self.fleet = Machine(chosen.programs, chosen.fleet, record, chosen.machine)
        self.timetable = Timetable(chosen.seed, self.fleet.listed)
        self.chance = self.side_chance = random.Random(f"{chosen.seed} {chosen.machine}")
        self.load = FullLoad(self.fleet, chosen.seed, self.timetable)
        self.clerk = next(iter(self.fleet.here(self.timetable.clerks)), None)
        self.threads, self.began, self.notes_shown = [], record.now(), 0

    def say(self, *words):
        print(f"{self.record.now():6.0f} s ", *words)

    def old_disk(self, node):
        return self.fleet.folder / "old" / node.name

    def sleep_until(self, at):
        time.sleep(max(0, at - self.record.now()))

    def aside(self, act, *arguments):
        def carry_out():
            try:
                act(*arguments)
            except Exception:
                self.record.probe("timetable", f"{act.__name__} is played", traceback.format_exc(), None)
                traceback.print_exc()

        thread = threading.Thread(target=carry_out, daemon=True)
        thread.start()
        self.threads.append(thread)

    def prepare(self):
        def victims(kind):
            return self.fleet.here({name for f in self.timetable.faults if f.kind == kind for name in f.nodes})

        for node in victims("full_disk"):
            node.move_to_own_disk()
        for node in victims("skew"):
            node.set_clock(0)
        for fault in self.timetable.faults:
            if fault.how.get("on_cue"):
                for node in self.fleet.here(fault.nodes):
                    node.character, node.awaits_cue = fault.how["as"], True

    def play(self):
        self.sleep_until(0)
        self.record.probe("timetable", "the machine is ready in time", self.record.now() < acts.SLACK_S, True)
        for node in self.fleet.members:
            node.start()
        self.sleep_until(LOAD_FROM)
        for node in self.fleet.members:
            self.load.add(node)
        local = [node for node in self.fleet.everyone if node in self.fleet.members]
        self.aside(intruders.try_tokens, self, *self.chance.sample(local, 2))
        self.aside(acts.play_weather, self)
        self.aside(self.intrude, self.timetable.intrusions[self.clerk.name])
        for number, fault in enumerate(self.timetable.faults + self.timetable.outages):
            self.aside(acts.play, self, fault, f"{fault.kind}_{number}")
        served = sorted(set(names(self.fleet.everyone + self.fleet.members)))
        for at, nodes in self.timetable.returns():
            self.aside(self.note_later, at, "healed", {"nodes": [name for name in served if name in nodes]})
        for since, at in self.timetable.calms():
            self.aside(self.note_later, at, "following", {"nodes": self.timetable.followers, "since": since})
            for when in range(round(since), round(at) - FINAL_WITHIN_S, 10):
                self.aside(self.try_progress, when)
                for follower in self.fleet.here(self.timetable.followers):
                    self.aside(self.try_following, when, follower)
        for at in range(FAULTS_FROM, LOAD_UNTIL, 20):
            self.sleep_until(at)
            self.show_progress()
        self.sleep_until(LOAD_UNTIL)
        self.load.stop_writing()
        for thread in self.threads:
            thread.join()

    def note_later(self, at, kind, fields):
        self.sleep_until(at)
        self.record.note(kind, **fields)

    def intrude(self, at):
        self.sleep_until(at)
        intruders.try_tokens(self, self.clerk, self.fleet.others([self.clerk])[0])
        intruders.try_outsider(self, [self.clerk])

    def try_progress(self, at):
        self.sleep_until(at)
        voters = [node for node in self.fleet.members if node.name not in self.timetable.followers]
        peace = at - REJOIN_S, at + FINAL_WITHIN_S
        if well := [node for node in voters if self.timetable.is_undisturbed([node.name], *peace)]:
            node = self.side_chance.choice(well)
            outcome = node.outcome(node.lock_out_unused_turbine(), FINAL_WITHIN_S)
            self.record.probe("progress", f"a lockout at {node.name}", outcome, "final")

    def try_following(self, at, node):
        self.sleep_until(at)
        outcome = node.outcome(node.lock_out_unused_turbine(), FOLLOW_S, stale="true")
        self.record.probe("progress", f"a lockout at the follower {node.name}", outcome, "final")

    def show_progress(self):
        status = self.clerk.get("/v1/status")
        self.say(self.clerk.name, *(status.get(field) for field in ("state", "position", "epoch", "pending", "weight")))
        notes = self.record.notes[self.notes_shown :]
        self.notes_shown += len(notes)
        for note in notes:
            if note.kind == "probe" and note.got not in note.wanted:
                self.say(f"BROKEN at {note.at:.0f} s, {note.what}: {note.got}, not {note.wanted}")

    def is_settled(self, pool):
        """Asks every founder on every machine, off the record. A follower's view of others may be old."""
        stayed = [one for one in self.fleet.clients(Record()) if one.name not in self.timetable.gone]
        statuses = dict(zip(names(stayed), pool.map(lambda one: one.get("/v1/status"), stayed)))
        for one in stayed:
            if one.name in self.timetable.followers:
                last = [at.get("/v1/observed", prefix=f"{one.name}/last", stale="true") for at in (one, stayed[0])]
                if statuses.pop(one.name).get("pending") or last[0] != last[1]:
                    return False
        fields = "state", "position", "pending", "observed_digest"
        seen = {tuple(status.get(field) for field in fields) for status in statuses.values()}
        return len(seen) == 1 and all(state == "live" and not pending for state, _, pending, _ in seen)

    def settle(self):
        # By then, every machine's clients have had their last answer or given up.
        self.sleep_until(LOAD_UNTIL + 15)
        with ThreadPoolExecutor(8) as pool:
            while not (settled := self.is_settled(pool)) and self.record.now() < LOAD_UNTIL + SETTLED_WITHIN_S:
                time.sleep(2)
        self.record.probe("settled", "all agree, with nothing pending", settled, True)
        self.say("settled" if settled else "DID NOT SETTLE")
        self.load.stop_reading()
        followers = self.fleet.here(self.timetable.followers)
        nodes = self.fleet.others(followers)
        ended = self.record.note("ended", nodes=names(nodes), followers=names(followers))
        for node in nodes:
            self.record.probe("rejoined", f"{node.name} votes in the end", node.get("/v1/status").get("voting"), True)
            node.get("/v1/lockouts")
            self.try_roster(node)
        proofs.try_finality(self, self.side_chance.choice(nodes))
        self.read_everything(nodes[0])
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self.read_everything, nodes[1:]))
        self.sleep_until(ended.at + LINGER_S)

    def read_everything(self, node):
        until(lambda: node.get_all("/v1/order", "entries", after=0) is not None, 30)
        node.get_all("/v1/observed", "values", prefix="")

    def try_roster(self, node):
        probe = self.record.probe
        weights = {member["name"]: member["weight"] for member in node.get("/v1/members").get("members", [])}
        robbed = [name for name in self.timetable.everyone if name not in self.timetable.gone and not weights.get(name)]
        probe("membership", f"{node.name} gives these honest members no weight", robbed, [])
        caught = {one["member"]: one["proof"] for one in membership.equivocations_at(node)}
        for fault in self.timetable.faults:
            if fault.how.get("as") in FORKERS:
                [forker] = fault.nodes
                verdict = [weights.get(forker), forker in caught]
                probe("expelled", f"{node.name} has convicted {forker} ({fault.how['as']})", verdict, [0, True])
                if forker in caught and node is self.clerk:
                    proofs.try_proof(self, "expelled", caught[forker])


def run(chosen, record):
    record.note("run", wall=chosen.at)
    record.note_deaths()
    threading.Thread(target=note_stalls, args=[record], daemon=True).start()
    part = Part(chosen, record)
    with part.fleet.links():
        try:
            part.prepare()
            part.play()
            part.settle()
        finally:
            part.fleet.stop()
