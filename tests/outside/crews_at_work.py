"""Crews stay on the first platform's turbines through an upgrade, while their plants talk to both bridges."""

import contextlib
import json
import signal
import threading
import time

from boarding import send_crew, their_platform
from checks.boarding import SILENCE_S
from checks.plant import STATES
from client import until
from faults import FINAL_WITHIN_S
from limits import SPREAD_WITHIN_S
from packages import programs_of
from people import TECHNICIANS, story_crew
from sites.common import Program, comes_to, is_safe, value
from sites.common import verdict as outcome_of
from sites.mqtt import WORDS, Plant
from sites.opcua import EXAMPLES, PYTHON
from trial import Trial

PLANT_GAP_S = 3
READ_FOR_S = 10
SET = "plant/numbers"
# The first stories' turbines are for those who drive the upgrade.
STORIES_TAKEN = 10
FIRST_SERVER_PORT = 4841
SOURCE = """[[source]]
name = "{name}"
url = "opc.tcp://127.0.0.1:{port}/"
nodes = ["nsu=urn:example:wind;s=WROT"]
isolated = "nsu=urn:example:wind;s=Isolated"
"""
# The bridge of 0.3.0 refuses this line, and this release's needs it.
NAMING = 'turbine = "nsu=urn:example:wind;s=Name"\n'


def give_word(trial, turbine):
    """By hand, at its platform."""
    node = their_platform(trial)
    lockout = node.get(f"/v1/lockouts/{turbine}")["lockout"]
    said = node.say(turbine, lockout["id"], isolated=True, after=lockout["retraction"])
    trial.record.probe("moved up", f"a word by hand for {turbine}", outcome_of(node, said), "final")


class PackagedPlant(Plant):
    """Its bridge is the one that is installed at its node."""

    def start_bridge(self):
        work = "--map", f"scada/={self.node.name}/", "--notes", "notes", "--state", STATES, "--isolation", WORDS
        command = programs_of(self.node) / "tidewatch", "mqtt", *work, "--turbine", ",".join(self.turbines)
        self.bridge = Program(self.trial, *command, env=self.node.using(self.token).environment())

    def report(self):
        element = str(next(self.numbers))
        is_taken = self.publish(f"scada/{SET}", json.dumps({"insert": element}))
        self.trial.record.note("reported", by=self.node.name, element=element, is_taken=is_taken)

    def restart_bridge(self):
        self.bridge.process.send_signal(signal.SIGTERM)
        self.bridge.exit_code(FINAL_WITHIN_S)
        self.start_bridge()


class Controllers:
    """An OPC UA server for each turbine, which says that it is isolated, and their platform's bridge."""

    def __init__(self, trial: Trial, turbines: list[str]) -> None:
        self.trial, self.node, self.servers = trial, their_platform(trial), {}
        self.token = trial.fleet.issue_token(self.node, "opcua", "telemetry")
        trial.record.note("bridged", node=self.node.name, token="opcua", turbines=turbines)
        for port, name in enumerate(turbines, FIRST_SERVER_PORT):
            server = Program(trial, PYTHON, "-B", EXAMPLES / "turbine.py", ".", "127.0.0.1", port, f"--name={name}")
            server.has_said("listening")
            server.tell("Isolated true")
            self.servers[name] = server
        self.start_bridge(naming="")
        for certificate in until(lambda: list(trial.folder.glob("pki/rejected/*")), FINAL_WITHIN_S):
            certificate.rename(trial.folder / "pki/trusted" / certificate.name)

    def start_bridge(self, naming: str) -> None:
        ports = enumerate(self.servers, FIRST_SERVER_PORT)
        sources = "".join(SOURCE.format(name=name, port=port) + naming for port, name in ports)
        (self.trial.folder / "opcua.toml").write_text(f'pki = "pki"\n{sources}')
        command = programs_of(self.node) / "tidewatch-opcua", "opcua.toml"
        self.bridge = Program(self.trial, *command, env=self.node.using(self.token).environment())

    def restart_bridge(self) -> None:
        self.bridge.process.send_signal(signal.SIGTERM)
        self.bridge.exit_code(FINAL_WITHIN_S)
        self.start_bridge(NAMING)


class Crews:
    """The plant trusts its own sensor, so it answers every NOT isolated with a `true` that names it."""

    def __init__(self, trial, office):
        self.trial, self.office, self.barred_since, self.is_over = trial, office, {}, threading.Event()
        for _ in range(STORIES_TAKEN):
            next(trial.stories)
        turbines = [send_crew(trial, office)[0] for _ in range(5)]
        self.sound, self.running, self.silent, self.reported, self.reported_in_the_dark = turbines
        self.says = dict.fromkeys(turbines, True)
        self.plant = PackagedPlant(trial, turbines)
        self.plant.bridge.has_said("subscribed")
        trial.record.note("bridged", node=self.plant.node.name, token="bridge", turbines=turbines)
        self.talking = threading.Thread(target=self.talk, daemon=True)
        self.talking.start()
        self.wired, self.started = wired = [send_crew(trial, office)[0] for _ in range(2)]
        self.controllers = Controllers(trial, wired)
        for turbine in turbines + wired:
            self.expect_safe(turbine, "before the upgrade")
        self.says[self.running] = False
        self.bar(self.running, SILENCE_S)
        self.await_bar(office, self.reported, self.report(office, self.reported))

    def talk(self):
        while not self.is_over.wait(PLANT_GAP_S):
            self.plant.report()
            for turbine, is_isolated in list(self.says.items()):
                state = self.plant.states.get(turbine, {})
                named = {"lockout": state.get("lockout"), "after": state.get("retraction")} if is_isolated else {}
                if not is_isolated or named["lockout"]:
                    self.plant.say(turbine, flags=(), isolated=is_isolated, **named)

    def expect_safe(self, turbine, when):
        what = f"{turbine} is safe to board {when}"
        comes_to(self.trial, "moved up", what, lambda: is_safe(self.office, turbine), True)

    def expect_none_safe(self, node):
        """An upgraded node calls no turbine safe until the fleet has moved to rules 8."""
        listed = until(lambda: node.get("/v1/lockouts"), FINAL_WITHIN_S)["safe_to_board"]
        self.trial.record.probe("moved up", f"safe to board at {node.name} before rules 8", listed, [])

    def note_the_move(self):
        """The move to rules 8 has no entry of its own. It ends the word of every live lockout, as a retraction does."""
        lockout = until(lambda: self.office.get(f"/v1/lockouts/{self.sound}"), FINAL_WITHIN_S)["lockout"]
        self.trial.record.probe("new rules", "the move has ended the plant's word", bool(lockout["retraction"]), True)
        self.trial.record.note("moved to rules 8", position=lockout["retraction"])

    def bar(self, turbine, within_s=0):
        self.barred_since[turbine] = self.trial.record.now() + within_s

    def report(self, node, turbine):
        """A technician says NOT isolated."""
        return node.propose(kind="isolation", isolated=False, turbine=turbine, signed=True, by=TECHNICIANS[:1])

    def await_bar(self, node, turbine, call):
        self.trial.record.probe("moved up", f"the NOT isolated of {turbine}", outcome_of(node, call), "final")
        self.bar(turbine)

    @contextlib.contextmanager
    def installing(self, node):
        """The package restarts the bridges too. Just then one plant falls silent, and one turbine is started."""
        if node is self.plant.node and self.says.pop(self.silent, None):
            self.bar(self.silent, SILENCE_S)
            self.controllers.servers[self.started].tell("Isolated false")
            self.bar(self.started, SILENCE_S)
        yield
        self.restart_bridge_of(node)

    def restart_bridge_of(self, node):
        if node is self.plant.node:
            self.plant.restart_bridge()
            self.controllers.restart_bridge()

    def lock_out_again(self, turbine):
        office, old = self.office, self.office.get(f"/v1/lockouts/{turbine}")["lockout"]

        def grant(**request):
            call = office.propose(**request)
            self.trial.record.probe("new rules", f"a {request['kind']}", outcome_of(office, call), "final")
            return call.answer["id"]

        grant(kind="clear", dispatch=old["dispatch"]["id"])
        grant(kind="release", lockout=old["id"])
        lockout = grant(kind="lockout", turbine=turbine)
        grant(kind="dispatch", lockout=lockout, crew=story_crew(next(self.trial.stories)))

    def give_first_word(self):
        for turbine in self.sound, self.wired:
            self.lock_out_again(turbine)
            self.expect_safe(turbine, "on its plant's word under rules 8")

    def end(self):
        time.sleep(max(0, max(self.barred_since.values()) - self.trial.record.now()) + READ_FOR_S)
        self.is_over.set()
        self.talking.join()
        record, key = self.trial.record, f"{self.plant.node.name}/{SET}"
        sent = {note.element for note in record.of("reported") if note.is_taken}

        def lost():
            return sorted(sent - set(value(self.office, key).get("value", [])))

        comes_to(self.trial, "moved up", "the plant's messages that were not saved", lost, [], SPREAD_WITHIN_S)
        self.controllers.servers[self.wired].tell("RotSpd 0.5")
        speed = f"{self.plant.node.name}/{self.wired}/WROT/RotSpd"
        comes_to(self.trial, "moved up", "an OPC UA reading", lambda: value(self.office, speed).get("value"), 0.5)
        self.plant.bridge.kill()
        self.controllers.bridge.kill()
        # The node's own note that the bridge has gone must be written before the nodes are compared.
        sessions = f"{self.plant.node.name}/$sessions"
        until(lambda: not value(self.office, sessions).get("value"), SPREAD_WITHIN_S)
        plain = [it for it in record.of("call") if (it.path, it.status, it.query) == ("/v1/lockouts", 200, {})]
        for turbine, since in self.barred_since.items():
            later = [it for it in plain if it.sent > since]
            wrong = [f"{it.node} at {it.at:.0f} s" for it in later if turbine in it.answer["safe_to_board"]]
            record.probe("moved up", f"there are reads of {turbine} since its bar", bool(later), True)
            record.probe("moved up", f"those that call {turbine} safe to board", wrong[:5], [])
