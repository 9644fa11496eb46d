"""The OPC UA bridge, between the example turbine and the example SCADA client."""

import time
from pathlib import Path

from boarding import grant, their_platform
from client import until
from faults import FINAL_WITHIN_S, pause
from people import story_crew, story_turbine

from .common import Program, comes_to, is_safe, value

REPOSITORY = Path(__file__).resolve().parents[3]
PYTHON, EXAMPLES = REPOSITORY / "target/tools/python/bin/python", REPOSITORY / "examples/plant"
TURBINE, SERVER = story_turbine(0), "opc.tcp://127.0.0.1:4840/"
SETTINGS = f"""pki = "pki"
[serve]
host = "127.0.0.1"
port = 4840
turbines = ["{TURBINE}"]
[[source]]
name = "{TURBINE}"
url = "opc.tcp://127.0.0.1:4841/"
nodes = ["nsu=urn:example:wind;s=WROT"]
isolated = "nsu=urn:example:wind;s=Isolated"
turbine = "nsu=urn:example:wind;s=Name"
"""
# The 3 s of docs/how-to/opcua.md, the second by which the state trails, and one for the client.
BAD_WITHIN_S = 5


def opcua(trial):
    node, probe, pki = their_platform(trial), trial.record.probe, trial.folder / "pki"
    office, key = trial.fleet.others([node])[0], f"{node.name}/{TURBINE}/WROT/RotSpd"
    (trial.folder / "opcua.toml").write_text(SETTINGS)
    turbine = Program(trial, PYTHON, "-B", EXAMPLES / "turbine.py", ".", "127.0.0.1", 4841, f"--name={TURBINE}")
    turbine.has_said("listening")
    environment = node.using(trial.fleet.issue_token(node, "bridge", "telemetry")).environment()
    Program(trial, trial.fleet.programs / "tidewatch-opcua", "opcua.toml", env=environment).has_said("serving")

    def connect(*flags):
        return Program(trial, PYTHON, "-B", EXAMPLES / "scada.py", ".", SERVER, TURBINE, *flags)

    def reading():
        return [value(office, key).get(field) for field in ("value", "quality")]

    probe("sessions", "a client with no encryption", connect("--unencrypted").exit_code(FINAL_WITHIN_S), 1)
    probe("sessions", "a client that is not trusted", connect().exit_code(FINAL_WITHIN_S), 1)
    until(lambda: len(list((pki / "rejected").iterdir())) == 2, FINAL_WITHIN_S)
    probe("sessions", "the reading of a turbine that is not trusted", reading(), [None, None])
    for certificate in list((pki / "rejected").iterdir()):
        certificate.rename(pki / "trusted" / certificate.name)
    scada = connect()

    def shown(name):
        return next((line.split()[1:] for line in reversed(scada.lines) if line.startswith(f"{TURBINE}.{name} ")), None)

    def expect_safe(what, wanted):
        comes_to(trial, "plant's word", f"safe to board {what}", lambda: is_safe(office, TURBINE), wanted)
        comes_to(trial, "plant's state", "and by the bridge", lambda: shown("SafeToBoard"), [str(wanted), "Good"])

    comes_to(trial, "plant's state", "a free turbine", lambda: shown("State"), ["free", "Good"])
    turbine.tell("RotSpd 12.5")
    comes_to(trial, "plant's reading", "a reading", reading, [12.5, "good"])
    turbine.tell("RotSpd bad")
    comes_to(trial, "plant's reading", "one of a failed sensor", reading, [12.5, "bad"])
    with pause(trial, [node]):
        turbine.tell("RotSpd 13.5")
        lockout = grant(trial, office, kind="lockout", turbine=TURBINE)
        time.sleep(BAD_WITHIN_S)
        probe("plant's state", "with its node silent", shown("Free"), ["None", "BadNoCommunication"])
        seen = len(scada.lines)
    comes_to(trial, "plant's reading", "one that came while the node was silent", reading, [13.5, "good"])
    comes_to(trial, "plant's state", "a locked turbine", lambda: shown("State"), ["locked", "Good"])
    probe(
        "plant's state",
        "on waking it was called free",
        [line for line in scada.lines[seen:] if "State free" in line],
        [],
    )
    grant(trial, office, kind="dispatch", lockout=lockout, crew=story_crew(0))
    expect_safe("while the turbine says false", False)
    for word in "true", "false", "true", "bad":
        turbine.tell(f"Isolated {word}")
        expect_safe(f"once it says {word}", word == "true")
