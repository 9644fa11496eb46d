"""A newcomer's first five minutes: the demo and the README's commands, as printed and with no root."""

import os
import subprocess
from pathlib import Path

from client import until

from .common import Program

README = Path(__file__).resolve().parents[3] / "README.md"
PRINTED_AS = "target/release/tidewatch "
# A user with no privilege, not even in the check's own namespaces.
AS_A_USER = "unshare", "--user", "--map-user=1000", "--map-group=1000"
STORY_S = 180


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
        program = Program(trial, *tidewatch, "demo", env=environment)
        probe("demo", "it starts", program.has_said("All are live", STORY_S), True)
        probe("demo", "its nodes can be told from other processes", len(running_in(home)) >= 13, True)
        return program

    def run(words):
        done = subprocess.run([*tidewatch, *words.split()], capture_output=True, text=True, env=environment)
        probe("demo", f"`{words}`: {done.stderr}", done.returncode, 0)
        return done.stdout

    def nothing_is_left(after):
        until(lambda: not running_in(home), 30)
        probe("demo", f"what runs after {after}", running_in(home), [])

    program = start()
    printed = [line.removeprefix(PRINTED_AS) for line in README.read_text().splitlines() if line.startswith(PRINTED_AS)]
    shown = dict(zip(printed, map(run, printed)))
    probe("demo", "the crew shows while it is aboard", "C3" in shown["lockouts"], True)
    probe("demo", "the turbine shows after its release", "T042" in run("lockouts"), False)
    program.tell("play")
    probe("demo", "it tells its story", program.has_said("That is the story", STORY_S), True)
    program.tell("quit")
    probe("demo", "its exit code", program.exit_code(30), 0)
    nothing_is_left("`quit`")
    start().kill()
    nothing_is_left("a kill")
