"""Every fault of a run, with its victims and its times, drawn from the seed.

No machine tells another what to do, so nothing here can wait for a recovery. Instead each fault
holds its victims for long enough to get over it, and no more are held at once than the fleet can
spare. Only two *outages*, a split and a restart, take everyone, amid whatever else is going on.
The timetable then says what is owed: who must be back by when, and where decisions must go on.
"""

import random
from dataclasses import dataclass, field

from checks.currency import REJOIN_S

LOAD_FROM = 45
FAULTS_FROM = 75
OUTAGES_AT = 290, 570
FAULTS_UNTIL = 780
LOAD_UNTIL = FAULTS_UNTIL + REJOIN_S + 5
# After its fault has ended, a member still counts as missing for this long.
RECOVERY_S = 60
LONG_CUT_S = 60
# Whoever runs the check cuts a fragile machine's power, and starts it again, within this time.
POWER_WINDOW_S = 75
FOREVER = 10**6

CUTS = "cut", "deaf", "mute", "flap"
DISKS = "lose", "put_back", "put_back_in_place", "damage"
PLAIN = "kill", "crash_loop", "pause", "skew", "full_disk", "failing_flush", *CUTS, *DISKS
FORKERS = "fork", "fork-bomb", "fork-stream", "fork-proposal", "fork-attestation"
FLOODERS = "proposal-flood", "payload-flood", "update-flood"
LIARS = *FORKERS, *FLOODERS, "twin", "silence", "withhold", "delay", "forge", "censor", "straddle"
LIARS += "false-clock", "bluff", "request-flood", "connection-flood", "garbage", "heckle", "mislead"
LIARS += "scatter", "usurp"
TROUBLES = {"burst_loss": 0.03}, {"jitter_ms": 100, "reorder": 0.02}, {"buffer_ms": 2000}, {"handovers": True}, {}


@dataclass
class Fault:
    kind: str
    nodes: list
    start: float
    end: float
    how: dict = field(default_factory=dict)

    def __str__(self):
        who = " ".join(self.nodes) if len(self.nodes) < 4 else f"{len(self.nodes)} nodes"
        how = {key: value for key, value in self.how.items() if key != "sides"}
        return f"{self.start:4.0f} to {self.end:4.0f} s  {self.kind} {who} {how or ''}"


class Timetable:
    def __init__(self, seed, listed):
        """`listed` is every node, as in nodes.json."""
        self.chance = chance = random.Random(seed)
        self.everyone = [node["name"] for node in listed]
        self.followers = [node["name"] for node in listed if node["follows"]]
        self.newcomers = [node["name"] for node in listed if not node["token"]]
        # One platform on each machine suffers only the outages, and proposes that machine's motions.
        platforms = [node for node in listed if node["token"] and not node["vessel"] and not node["fragile"]]
        self.clerks = list({node["peer"].split(":")[0]: node["name"] for node in platforms}.values())
        self.fragile = {node["name"]: node["peer"].split(":")[0] for node in listed if node["fragile"]}
        self.free = [name for name in self.everyone if name not in self.followers + self.newcomers + self.clerks]
        self.spare = (len(self.everyone) - len(self.newcomers) - 1) // 3 - len(self.followers + self.newcomers)
        self.faults, self.gone = [], []

        split_at, restart_at = chance.sample([at + chance.uniform(-20, 20) for at in OUTAGES_AT], 2)
        shuffled = chance.sample(self.everyone, len(self.everyone))
        edge = round(len(shuffled) * chance.uniform(0.4, 0.6))
        sides = [shuffled[:edge], shuffled[edge:]]
        self.split = Fault("split", self.everyone, split_at, split_at + LONG_CUT_S, {"sides": sides})
        self.restart = Fault("restart_all", self.everyone, restart_at, restart_at + 20)
        self.outages = [self.split, self.restart]

        self.draw_power_cuts()
        self.draw_liars()
        self.draw_rosters()
        for disk in DISKS:
            # They stop a little sooner, so that what others showed of theirs has been flushed.
            self.add(disk, self.spare // 16, restart_at - 5, restart_at + chance.uniform(5, 20))
        start = self.time_between_outages(RECOVERY_S, LONG_CUT_S + REJOIN_S)
        self.add("cut", self.spare * 2 // 3, start, start + LONG_CUT_S, island=True)
        for kind in (kind for _ in range(5) for kind in chance.sample(PLAIN, len(PLAIN))):
            self.draw_plain(kind)
        self.faults.sort(key=lambda fault: fault.start)
        # When each clerk is tried with bad tokens, and by an outsider.
        self.intrusions = {clerk: self.time_between_outages(RECOVERY_S, 60) for clerk in self.clerks}
        self.fades = list(self.draw_fades())

    def draw_fades(self):
        """One after another, each on up to a third of the links. A faded node is still owed every deadline."""
        voters, start = [name for name in self.everyone if name not in self.followers], FAULTS_FROM
        while (end := (start := start + self.chance.uniform(5, 40)) + self.chance.uniform(30, 70)) < FAULTS_UNTIL:
            nodes = self.chance.sample(voters, self.chance.randint(1, len(voters) // 3))
            yield Fault("fade", nodes, start, end, {"kbit": [400, 1500]} | self.chance.choice(TROUBLES))
            start = end

    def draw_power_cuts(self):
        """The first fragile machine loses its power during the split, and a second while decisions go on."""
        starts = self.split.start, self.time_between_outages(POWER_WINDOW_S, POWER_WINDOW_S + RECOVERY_S)
        for machine, start in zip(sorted(set(self.fragile.values())), starts):
            nodes = [name for name, host in self.fragile.items() if host == machine]
            self.faults.append(Fault("power_cut", nodes, start, start + POWER_WINDOW_S, {"of": machine}))

    def draw_liars(self):
        """A liar never comes back, so a small fleet meets only some."""
        for character in self.chance.sample(LIARS, min(len(LIARS), self.spare // 4)):
            seconds = 30 if character in FLOODERS else self.chance.uniform(150, 300)
            start = self.chance.uniform(FAULTS_FROM, FAULTS_UNTIL - seconds)
            # It turns while it runs, or else by a restart, after which it rests for a while.
            how = {"as": character, "on_cue": self.chance.random() < 0.5}
            self.gone += self.add("liar", 1, start, start + seconds, **how)

    def draw_rosters(self):
        for newcomer in self.newcomers:
            start = self.time_between_outages(90, 45)
            self.faults.append(Fault("admit", [newcomer], start, start + 60))
        for kind, seconds, how in [("remove", 90, {}), ("rotate", 30, {}), ("rotate", 30, {"stolen": True})]:
            start = self.time_between_outages(90, seconds)
            for name in self.add(kind, 1, start, start + seconds, **how):
                self.free.remove(name)

    def draw_plain(self, kind):
        seconds = self.chance.uniform(35, 60) if kind in CUTS else self.chance.uniform(5, 50)
        start = self.chance.uniform(FAULTS_FROM, FAULTS_UNTIL - seconds)
        # A tracer would not outlive the restart, and its probes would find a healthy disk.
        if kind != "failing_flush" or not self.overlaps(self.restart, start - 30, start + 30):
            how = {"alone": self.chance.random() < 0.5} if kind in DISKS else {}
            self.add(kind, self.chance.randint(1, max(1, self.spare // 8)), start, start + seconds, **how)

    def time_between_outages(self, after, before):
        while True:
            start = self.chance.uniform(FAULTS_FROM, FAULTS_UNTIL - min(before, 90))
            if self.is_undisturbed([], start - after, start + before):
                return start

    def add(self, kind, count, start, end, **how):
        fault = Fault(kind, [], start, end, how)
        until = self.held_until(fault)
        instants = [start] + [other.start for other in self.faults if start < other.start < until]
        room = self.spare - max(map(self.missing_at, instants))
        near = [
            other for other in self.faults if other.start - REJOIN_S < until and start < self.held_until(other) + 60
        ]
        busy = {name for other in near for name in other.nodes}
        able = [name for name in self.free if name not in busy and (kind in CUTS or name not in self.fragile)]
        fault.nodes = self.chance.sample(able, max(0, min(count, room, len(able))))
        if fault.nodes:
            self.faults.append(fault)
        return fault.nodes

    def held_until(self, fault):
        if fault.kind == "liar":
            return FOREVER
        waits = [outage.end for outage in self.outages if self.overlaps(outage, fault.end, fault.end + RECOVERY_S)]
        return max([fault.end, *waits]) + RECOVERY_S

    def missing_at(self, at):
        return sum(len(fault.nodes) for fault in self.faults if fault.start <= at < self.held_until(fault))

    @staticmethod
    def overlaps(fault, since, until):
        return fault.start < until and since < (FOREVER if fault.kind == "liar" else fault.end)

    def is_undisturbed(self, names, since, until, but=None):
        """No outage, and no fault of these nodes, falls in that time."""
        theirs = [fault for fault in self.faults if any(name in fault.nodes for name in names)]
        return not any(self.overlaps(fault, since, until) for fault in theirs + self.outages if fault is not but)

    def returns(self):
        """Each end of a fault, with the nodes that it leaves two minutes of peace."""
        for fault in self.faults + self.outages:
            voters = [name for name in fault.nodes if name not in self.followers]
            if fault in self.outages:
                voters = [name for name in voters if name not in self.newcomers]
            peace = fault.end, fault.end + REJOIN_S
            # A fragile machine says itself when its power came back.
            if fault.kind != "power_cut" and (nodes := [one for one in voters if self.is_undisturbed([one], *peace)]):
                yield fault.end, nodes

    def calms(self):
        """The times at which a supermajority has been there for two minutes."""
        first, second = sorted(self.outages, key=lambda outage: outage.start)
        return [(FAULTS_FROM, first.start), (first.end + REJOIN_S, second.start), (second.end + REJOIN_S, LOAD_UNTIL)]
