"""A plant talks to a platform through a broker, while the bridge and its node fail. checks/plant.py judges most of it."""

import contextlib
import itertools
import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from boarding import alone, grant, send_crew, their_platform
from checks.currency import NOTICE_S
from checks.plant import DECISIONS, SET, STATES
from client import until
from faults import FINAL_WITHIN_S, pause, repeated, stopped
from limits import SPREAD_WITHIN_S
from people import story_crew, story_turbine

from .common import Program, comes_to, is_safe, order, value

BROKER = "user root\nallow_anonymous true\nmax_queued_messages 0\nlistener 1883 127.0.0.1\n"
WORDS = "tidewatch/isolated/"
# How soon docs/how-to/mqtt.md has a turbine's state turn unknown, with a second more for the broker and for us.
UNKNOWN_WITHIN_S = {"cut": NOTICE_S + 2, "silent node": 5, "killed bridge": 1, "hung bridge": 15}
WATCHED_S = 4


class Plant:
    def __init__(self, trial, turbines):
        self.trial, self.node, self.turbines = trial, their_platform(trial), turbines
        self.token = trial.fleet.issue_token(self.node, "bridge", "telemetry")
        self.numbers, self.states = itertools.count(), {}
        (trial.folder / "broker.conf").write_text(BROKER)
        Program(trial, "mosquitto", "-c", "broker.conf").has_said("running")
        Program(trial, "mosquitto_sub", "-q", 1, "-v", "-t", DECISIONS, "-t", STATES + "#", hear=self.hear)
        time.sleep(1)
        self.start_bridge()

    def hear(self, line):
        topic, _, text = line.partition(" ")
        message = json.loads(text) if text.startswith("{") else {}
        self.states[topic.removeprefix(STATES)] = message
        self.trial.record.note("told", by=self.node.name, topic=topic, message=message)

    def start_bridge(self):
        work = (
            "--map",
            f"scada/={self.node.name}/",
            "--notes",
            "notes",
            "--publish",
            DECISIONS,
            "--bookmark",
            "bookmark",
        )
        work += "--state", STATES, "--isolation", WORDS, "--turbine", ",".join(self.turbines)
        self.bridge = Program(
            self.trial,
            self.trial.fleet.programs / "tidewatch",
            "mqtt",
            *work,
            env=self.node.using(self.token).environment(),
        )
        self.bridge.has_said("subscribed")

    def publish(self, topic, text, *flags):
        """Whether the broker has acknowledged it."""
        return subprocess.run(["mosquitto_pub", "-q", "1", "-t", topic, "-m", text, *flags]).returncode == 0

    def report(self):
        if (number := next(self.numbers)) % 10 == 0:
            self.publish("scada/rubbish", '{"neither": [')
            self.publish("scada/rubbish", '{"neither": []}')
        is_taken = self.publish(f"scada/{SET}", json.dumps({"insert": str(number)}))
        self.trial.record.note("reported", by=self.node.name, element=str(number), is_taken=is_taken)

    def say(self, turbine, flags=("-r",), **word):
        """A `true` counts only with the time at which the plant said it."""
        dated = {"timestamp": datetime.now(UTC).isoformat()} if word["isolated"] else {}
        self.publish(WORDS + turbine, json.dumps(word | dated), *flags)

    @contextlib.contextmanager
    def bridge_killed(self):
        self.bridge.kill()
        yield
        self.start_bridge()

    @contextlib.contextmanager
    def bridge_hung(self):
        self.bridge.process.send_signal(signal.SIGSTOP)
        yield
        self.bridge.process.send_signal(signal.SIGCONT)

    def await_state(self):
        def is_known():
            return all(self.states.get(turbine, {}).get("state") in ("free", "locked") for turbine in self.turbines)

        comes_to(self.trial, "plant's state", "the bridge knows its turbines", is_known, True, SPREAD_WITHIN_S)

    def go_blind(self, why, fault):
        self.await_state()
        self.trial.say(why)
        with fault:
            time.sleep(UNKNOWN_WITHIN_S[why])
            since = self.trial.record.now()
            time.sleep(WATCHED_S)
            self.trial.record.note("blind", why=why, since=since)


def give_words(trial, plant, office, turbine, lockout, dispatch):
    def expect(what, wanted):
        if not wanted:
            time.sleep(WATCHED_S)
        comes_to(trial, "plant's word", f"safe to board {what}", lambda: is_safe(office, turbine), wanted)

    def last_retraction():
        return {"after": office.get(f"/v1/lockouts/{turbine}")["lockout"]["retraction"]}

    def trues():
        return sum(bool(entry.get("isolated")) for entry in office.get_all("/v1/order", "entries") if not entry["code"])

    plant.say(turbine, isolated=False)
    expect("after a false", False)
    word = {"lockout": lockout, "isolated": True, **last_retraction()}
    plant.say(turbine, **word)
    expect("after a true", True)
    plant.publish(WORDS + turbine, "rubbish", "-r")
    expect("after what can't be read", False)
    plant.say(turbine, **word)
    expect("after a true that does not name what could not be read", False)
    word |= last_retraction()
    plant.publish(WORDS + turbine, json.dumps(word))
    expect("after a true with no timestamp", False)
    plant.say(turbine, **word)
    expect("after the true is said afresh", True)
    plant.say(turbine, isolated=False)
    expect("after another false", False)
    plant.say(turbine, **word)
    expect("after the old true again", False)
    with plant.bridge_killed():
        plant.say(turbine, **word | last_retraction())
        plant.say(turbine, isolated=False)
    expect("after a true and a false were queued", False)
    grant(trial, office, kind="clear", dispatch=dispatch)
    word |= last_retraction()
    grant(trial, office, kind="release", lockout=lockout)
    second = grant(trial, office, kind="lockout", turbine=turbine)
    grant(trial, office, kind="dispatch", lockout=second, crew=story_crew(next(trial.stories)))
    plant.say(turbine, **word)
    expect("after a true for the lockout before", False)
    trial.record.probe("plant's word", "the trues that were granted", trues(), 2)
    plant.say(turbine, **word | {"lockout": second} | last_retraction())
    expect("after a true for this lockout", True)


def mqtt(trial):
    node = their_platform(trial)
    office, rival = trial.fleet.others([node])[:2]
    crewed, busy = send_crew(trial, office), story_turbine(next(trial.stories))
    plant = Plant(trial, [crewed[0], busy])
    give_words(trial, plant, office, *crewed)

    def work():
        """Two nodes race for the turbine, so that the order has refusals too."""
        with ThreadPoolExecutor() as aside:
            calls = list(aside.map(lambda one: one.propose(kind="lockout", turbine=busy), [office, rival]))
        for one, call in zip([office, rival], calls):
            if one.outcome(call, FINAL_WITHIN_S) == "final":
                time.sleep(trial.side_chance.uniform(0, 8))
                grant(trial, one, kind="release", lockout=call.answer["id"])

    def watch():
        office.get("/v1/status")
        node.get("/v1/status")

    with repeated(trial, work, 4), repeated(trial, plant.report, 0.2), repeated(trial, watch, 0.5):
        plant.go_blind("cut", alone(trial, [node]))
        plant.go_blind("silent node", pause(trial, [node]))
        plant.go_blind("silent node", stopped([node]))
        plant.go_blind("killed bridge", plant.bridge_killed())
        plant.go_blind("hung bridge", plant.bridge_hung())
        # What the bridge has been sent, and the node has not saved, must come again.
        plant.await_state()
        node.pause()
        time.sleep(2)
        with plant.bridge_killed(), stopped([node]):
            pass
        plant.await_state()

    # Either may have made the last decision, and the other not have it yet.
    entries, sent = order(office) + order(rival), len(trial.record.of("reported"))
    last = max(position for position, _, code, _ in entries if not code)
    until(lambda: plant.states[DECISIONS]["position"] >= last, SPREAD_WITHIN_S)
    until(lambda: len(value(office, f"{node.name}/{SET}").get("value", [])) >= sent, SPREAD_WITHIN_S)
    plant.bridge.kill()
    order(office)
