"""The whole fleet's load, of which each machine's clients send the share of their own nodes."""

import time

from checks import batches
from load import Load, Reporter

UPDATES_A_SECOND = 5000
STATUS_GAP_S = 2


def full_batch(author, number):
    return batches.updates(author, number) + batches.gauges(author, number)


UPDATES_A_BATCH = len(full_batch("", 0))


class FullLoad(Load):
    # Many requests are rivals or repeats, and over 200 a minute must be left.
    decisions_a_second = 9
    plain_read_gap_s = recall_gap_s = 30

    def __init__(self, fleet, seed, timetable):
        super().__init__(fleet, seed)
        self.timetable, self.founders = timetable, len(fleet.members)

    def size(self):
        return len(self.timetable.everyone)

    def writing_nodes(self):
        """The nodes that run make up for those that don't."""
        running = sum(node.process is not None for node in self.fleet.members)
        return self.size() * max(running / self.founders, 0.5)

    def report(self, node, chance):
        due, reporter = time.monotonic(), Reporter(node, full_batch)
        while True:
            due += chance.uniform(0, 2) * UPDATES_A_BATCH * self.writing_nodes() / UPDATES_A_SECOND
            if self.writes_end.wait(max(0, due - time.monotonic())):
                return
            due = max(due, time.monotonic() - 1)
            if node in self.fleet.members:
                reporter.send()

    def witness(self, node, author):
        """Has the record show which of the latest batches of the author, by name, this node holds."""
        for last in node.get("/v1/observed", prefix=f"{author}/last", stale="true").get("values", []):
            node.get("/v1/observed", prefix=batches.prefix(author, last["value"]), stale="true")

    def watch(self, node, chance):
        position = 0
        stale = {"stale": "true"} if node.name in self.timetable.followers else {}
        for _ in self.turns(node, chance, self.reads_end, STATUS_GAP_S):
            node.get("/v1/status")
            if chance.random() < 0.3:
                entries = node.get("/v1/order", after=position, **stale).get("entries")
                position = entries[-1]["position"] if entries else position
            if chance.random() < 0.15:
                view = node.get("/v1/lockouts") or node.get("/v1/lockouts", stale="true")
                # Clients compete for the lockouts of the honest, which a flood would otherwise drown.
                honest = (one for one in view.get("lockouts", []) if one["holder"] not in self.timetable.gone)
                self.lockouts[node.name] = list(honest)
            if chance.random() < 0.2:
                self.witness(node, chance.choice(self.timetable.everyone))
            if chance.random() < 0.01:
                node.get("/v1/pending", stale="true")
                node.get("/v1/equivocations")

    def review(self, node, chance):
        """A trend would read millions of updates here, so none is asked for."""

    def follow(self, node, chance):
        if chance.random() < 0.1:
            super().follow(node, chance)
