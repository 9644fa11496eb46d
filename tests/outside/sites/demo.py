"""A newcomer's first five minutes: the demo and the README's commands, as printed and with no root."""

import os
import subprocess
from pathlib import Path

from client import until

from .common import Program

README = Path(__file__).resolve().parents[3] / "README.md"
PRINTED_AS = "target/demo/tidewatch "
# A user with no privilege, not even in the check's own namespaces.
AS_A_USER = "unshare", "--user", "--map-user=1000", "--map-group=1000"
STORY_S = 300


def running_in(folder):
    """The command lines that name it."""
    lines = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            lines.append(path.read_text().replace("\0", " "))
        except OSError:
            pass
    return [line for line in lines if str(folder) in line]


def demo(trial):
    probe, home = trial.record.probe, trial.folder / "home"
    home.mkdir()
    environment = {"PATH": os.environ["PATH"], "HOME": str(home)}
    tidewatch = *AS_A_USER, trial.fleet.programs / "tidewatch"

    def start():
        program = Program(trial, *tidewatch, "demo", "--register", env=environment)
        probe("demo", "it starts", program.has_said("All are live", STORY_S), True)
        probe("demo", "its nodes can be told from other processes", len(running_in(home)) >= 13, True)
        return program

    def run(script):
        script = script.replace(PRINTED_AS, f"{trial.fleet.programs}/tidewatch ")
        done = subprocess.run([*AS_A_USER, "bash", "-ec", script], capture_output=True, text=True, env=environment)
        probe("demo", f"`{script}`: {done.stderr}", done.returncode, 0)
        return done.stdout

    def nothing_is_left(after):
        until(lambda: not running_in(home), 30)
        probe("demo", f"what runs after {after}", running_in(home), [])

    program = start()
    block = next(it for it in README.read_text().split("```") if PRINTED_AS in it).removeprefix("sh")
    probe("demo", "the README's commands end with a permit", "PERMIT: T041" in run(block), True)
    probe("demo", "the crew shows while it is aboard", "C5" in run(PRINTED_AS + "lockouts"), True)
    for words, person in ("lock-off T041", "eve"), ("clear C5", "sam"), ("release T041", "sam"):
        run(f"{PRINTED_AS}{words} --key ~/.local/state/tidewatch/demo/people/{person}.key")
    probe("demo", "the turbine shows after its release", "T041" in run(PRINTED_AS + "lockouts"), False)
    program.tell("play")
    probe("demo", "it tells its story", program.has_said("That is the story", STORY_S), True)
    program.tell("quit")
    probe("demo", "its exit code", program.exit_code(30), 0)
    nothing_is_left("`quit`")
    start().kill()
    nothing_is_left("a kill")
