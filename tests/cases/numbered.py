"""An oracle for the bridges' values, with a real broker and a real OPC UA server. Played on the site of edges.py.

    unshare -nm sh -c 'ip link set lo up; SEED=7 python3 numbered.py BIN_DIR drawn_faults'

Every source counts: each value that it gives is its key's next number. In each *episode* the sources go on counting
through a fault, and then fall silent, so that what is wrong stays wrong, and no check depends on a race.

- Once a later message has come by each way, a value that is good at any node is its source's latest.
- That holds after one more change of each set too.
- Once the sources have said everything again, all are good.
- p003 and p004 have interests. p004 takes the plant's readings on a period, and must have the latest as `delayed`.
- At the end, each number is in history or lies in a gap, and a trend counts each once.
"""

import json
import os
import random
import signal
import sys
import time

import edges
from bridges import ask_for_a_birth, metric, reading
from connectors_cases import GAS, ITS_READINGS, follow_server, have, lines, passes_for_good, start_server
from edges import field, until, within

AGE_S, QUEUE_MAX, PERIOD_S = 20, 100, 5
WORK = "--map", "scada/shared/=fleet/,scada/=p001/;field=/gas;field=/kw", "--sparkplug", "wind", "--stale-after", "0"
AGEING = "--name", "ageing", "--map", "ageing/=p001/ageing/", "--stale-after", str(AGE_S)


class Breach(Exception):
    pass


class Source:
    """One key's. Its numbers begin at 1."""

    def __init__(self, site, key, topic=None):
        self.site, self.key, self.topic, self.number = site, key, topic, 0

    def truth(self):
        return self.number

    def send(self, payload, *flags):
        self.site.publish(self.topic, json.dumps(payload).encode(), "-q", "1", *flags)

    def count(self):
        self.number += 1
        self.say()

    def say(self):
        self.send(self.number)

    def say_all(self):
        self.count()


class Timed(Source):
    def say(self):
        self.send({"value": self.number, "timestamp": time.time()})


class Field(Source):
    def say(self):
        self.send({"gas": self.number, "kw": 5})


class Retained(Source):
    def say(self):
        self.send(self.number, "-r")


class Alarms(Source):
    """Its set has its last two numbers."""

    def truth(self):
        return sorted(str(it) for it in (self.number - 1, self.number) if it > 0)

    def say(self):
        self.send({"insert": str(self.number)})
        self.send({"remove": str(self.number - 2)})

    def say_all(self):
        self.send({"elements": self.truth()})


class Edge(Source):
    def __init__(self, site, name):
        super().__init__(site, f"p001/wind/{name}/Gas")
        self.name, self.seq = name, 0

    def send(self, kind, *metrics):
        self.seq = 0 if kind == "NBIRTH" else (self.seq + 1) % 256
        payload = field(1, int(time.time() * 1000)) + b"".join(metrics) + field(3, self.seq)
        self.site.publish(f"spBv1.0/wind/{kind}/{self.name}", payload, "-q", "1")

    def say(self):
        self.send("NDATA", metric(alias=1, value=self.number))

    def say_all(self):
        self.number += 1
        ask_for_a_birth(self.site, self.name)
        self.send("NBIRTH", metric(b"Gas", 1, self.number))

    def lose(self, count):
        self.number, self.seq = self.number + count, self.seq + count


class Variable(Source):
    def say(self):
        have(self.site, f"put('Gas', {self.number}, 'Int32')")


class Plant:
    def __init__(self, site, chance):
        self.site, self.chance, self.losses = site, chance, 0
        self.timed = Timed(site, "p001/timed", "scada/timed")
        self.field = Field(site, "p001/t1/gas", "scada/t1")
        self.retained = Retained(site, "p001/retained", "scada/retained")
        self.sets = [Alarms(site, "p001/alarms", "scada/alarms"), Alarms(site, "fleet/alarms", "scada/shared/alarms")]
        self.quiet, self.busy = Edge(site, "quiet"), Edge(site, "busy")
        plain = Source(site, "p001/plain", "scada/plain")
        self.registers = [plain, self.timed, self.field, self.retained, self.quiet, self.busy, Variable(site, GAS)]
        self.sources = self.registers + self.sets
        self.markers = [Source(site, "p001/marker", "scada/marker"), Edge(site, "marker")]
        site.found(4)
        for node, interest in ("p003", "p001/"), ("p004", "p002/"):
            site.end(node, signal.SIGTERM)
            with (site.dir / f"fleet/{node}/config.toml").open("a") as config:
                config.write(f'\n[interests]\nprefixes = ["{interest}"]\nperiod_s = {PERIOD_S}\n')
            site.start(node)
            site.await_live(node)
        site.start_broker(QUEUE_MAX)
        site.start_bridge(*AGEING)
        site.running["ageing"] = site.running["bridge"]
        site.start_bridge(*WORK)
        start_server(site)
        follow_server(site, ITS_READINGS)

    def count(self):
        for source in self.chance.sample(self.sources, len(self.sources)):
            source.count()

    def good(self, sources):
        """Each source, node and value that passes for good."""
        shown = ((source, node, reading(self.site, source.key, node)) for source in sources for node in self.site.nodes)
        return [(source, node, it["value"]) for source, node, it in shown if passes_for_good(it)]

    def heal(self, sources):
        left = list(sources)

        def is_right(source):
            shown = ((node, reading(self.site, source.key, node)) for node in self.site.nodes)
            is_delayed = lambda node, it: node == "p004" and "delayed" in it and not it.get("stale")
            return all(
                (passes_for_good(it) or is_delayed(node, it)) and it["value"] == source.truth() for node, it in shown
            )

        def are_all_right():
            left[:] = [it for it in left if not is_right(it)]
            return not left

        def say_again():
            for source in left:
                source.say_all()
            return within(10, are_all_right)

        if not within(240, say_again):
            raise Breach(f"these are said again and again, and are not good: {[it.key for it in left]}")

    def expect(self, what, find, seconds=60):
        if not within(seconds, lambda: not find()):
            raise Breach(f"{what}: {[(it.key, node, value, it.truth()) for it, node, value in find()]}")

    def check(self):
        self.heal(self.markers)
        wrong = lambda: [it for it in self.good(self.sources) if it[2] != it[0].truth()]
        self.expect("these (key, node, value, truth) are good and wrong", wrong)
        self.expect("these lack their last number, and list no open gap", self.undeclared)

    def undeclared(self):
        shown = ((it, reading(self.site, it.key, "p002")["value"]) for it in self.registers)
        behind = ((it, value, *self.history(it.key)) for it, value in shown if value != it.truth())
        return [
            (source, "p002", value)
            for source, value, updates, gaps in behind
            if not any(it["update"]["set"] == source.truth() for it in updates) and not any("open" in it for it in gaps)
        ]

    def history(self, key):
        updates, gaps, after = [], [], ""
        while after is not None:
            path = f"/v1/observed/history?key={key}{after and '&after=' + after}"
            page = until("history", lambda path=path: "updates" in (it := self.site.get(path, "p002")) and it)
            updates, gaps, after = updates + page["updates"], gaps + page["gaps"], page["next"]
        return [it for it in updates if "set" in it["update"]], gaps

    def check_history(self):
        for source in self.registers:
            updates, gaps = self.history(source.key)
            written = {it["update"]["set"]: it["time"] for it in reversed(updates)}
            listed = sorted(it for it in written if it > 0)
            for before, after in zip(listed, listed[1:], strict=False):
                is_in_a_gap = any(it["from"] <= written[after] and it["to"] > written[before] for it in gaps)
                if after > before + 1 and not is_in_a_gap:
                    raise Breach(f"the history of {source.key} goes from {before} to {after} with no gap")
        readings = {it["update"]["set"] for it in self.history(self.quiet.key)[0]}
        buckets = until("the trend", lambda: self.site.get(f"/v1/observed/trend?key={self.quiet.key}")["buckets"])
        if (counted := sum(it["count"] for it in buckets)) > self.quiet.number + sum(it < 0 for it in readings):
            raise Breach(f"the trend counts {counted} of {len(readings)} readings")

    def restart_broker(self, how):
        self.site.end("broker", how)
        self.site.start_broker(QUEUE_MAX)

    # The episodes

    def broker_crashes_behind_the_bridge(self):
        self.site.end("bridge")
        self.count()
        self.restart_broker(signal.SIGTERM)
        self.count()
        self.restart_broker(signal.SIGKILL)
        self.site.start_bridge(*WORK)

    def queue_overflows(self):
        self.site.running["p001"].send_signal(signal.SIGSTOP)
        self.count()
        lines(self.site, "scada/wind", range(QUEUE_MAX * 8))
        self.count()
        self.site.running["p001"].send_signal(signal.SIGCONT)

    def bridges_are_killed(self):
        self.site.end("bridge")
        self.site.end("opcua")
        self.count()
        self.count()
        self.site.start_bridge(*WORK)
        self.site.spawn("opcua", [edges.BIN / "tidewatch-opcua", "opcua.toml"], self.site.bridge_env())

    def node_is_killed(self):
        self.site.end("p001")
        self.count()
        self.site.start("p001")

    def alarms_are_garbled(self):
        for source, payload in zip(self.chance.sample(self.sets, 2), [None, {"insert": 7}], strict=True):
            source.number += 1
            source.send(payload)

    def sparkplug_messages_are_dropped(self):
        self.losses += 1
        self.quiet.lose(1)
        self.busy.lose(self.losses)
        self.busy.count()

    def old_readings_come_late(self):
        for age_s in self.chance.sample([100, 200, 300], 3):
            self.timed.send({"value": -age_s, "timestamp": time.time() - age_s})
        for _ in range(3):
            self.losses += 1
            then = int(time.time() * 1000) - 60_000
            self.quiet.send("NDATA", metric(alias=1, value=2**32 - self.losses, at=then, historical=True))

    def second_broker_sends_what_it_retains(self):
        self.retained.number += 1
        self.retained.send(self.retained.number)
        self.retained.send(self.retained.number - 1, "-r")

    def tag_fails(self):
        self.field.number += 1
        self.field.send({"kw": 5})
        time.sleep(30)

    def controller_dies(self):
        alarms = Alarms(self.site, "p001/ageing/alarms", "ageing/alarms")
        self.heal([alarms])
        time.sleep(AGE_S)
        self.expect("a dead controller's set is good", lambda: self.good([alarms]))

    def last_reading_waits_for_the_node(self):
        sensor, marker = (Source(self.site, f"p001/ageing/{it}", f"ageing/{it}") for it in ("gas", "marker"))
        self.heal([sensor])
        self.site.end("p001")
        sensor.count()
        time.sleep(AGE_S + 6)
        self.site.start("p001")
        self.heal([marker])
        self.expect("a reading is good beyond its age", lambda: self.good([sensor]), 1)


QUICK = [
    Plant.broker_crashes_behind_the_bridge,
    Plant.alarms_are_garbled,
    Plant.sparkplug_messages_are_dropped,
    Plant.old_readings_come_late,
    Plant.second_broker_sends_what_it_retains,
]
SLOW = [
    Plant.queue_overflows,
    Plant.bridges_are_killed,
    Plant.node_is_killed,
    Plant.tag_fails,
    Plant.controller_dies,
    Plant.last_reading_waits_for_the_node,
]


def play(site, seed, episodes):
    chance, episode = random.Random(seed), Plant.heal
    plant = Plant(site, chance)
    try:
        plant.heal(plant.sources)
        for episode in chance.sample(episodes, len(episodes)):
            for _ in range(chance.randrange(3)):
                plant.count()
            episode(plant)
            plant.check()
            for source in plant.sets:
                source.count()
            plant.check()
            plant.heal(plant.sources)
        plant.check_history()
    except Breach as breach:
        return False, f"seed {seed}, after {episode.__name__}: {breach}"
    return True, f"seed {seed}: {len(episodes)} episodes, and {sum(it.number for it in plant.sources)} numbers"


CASES = {
    "quick_faults": lambda site: play(site, 0, QUICK),
    "drawn_faults": lambda site: play(site, int(os.environ.get("SEED", random.randrange(10**9))), QUICK * 4 + SLOW * 2),
}

if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
