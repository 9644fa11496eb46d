"""Runs what `cargo test --workspace` runs, in less time.

Cargo runs one test program at a time, and each ends with its longest test alone on one core. The programs of SIMULATED
keep their own time, so a busy machine changes no outcome of theirs, and they run side by side. The rest wait on real
clocks, and each has the machine to itself as before.
"""

import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CARGO_TEST = ["cargo", "test", "--locked", "--workspace"]
# Folders of crates/. Not `observed`, of which a test limits how long a read may take.
SIMULATED = {"sim", "node", "ledger", "order", "model"}
# These take longest, so they start first.
LONGEST = ["hostile", "stories", "liars", "adversary"]
# Each program also runs as many tests at once as there are cores.
PROGRAMS_AT_ONCE = min(4, max(1, len(os.sched_getaffinity(0)) // 4))


def built():
    """Each test program: its crate's folder, its name, and its file."""
    command = [*CARGO_TEST, "--no-run", "--message-format=json-render-diagnostics"]
    for artifact in map(json.loads, subprocess.check_output(command, cwd=REPOSITORY).splitlines()):
        if artifact.get("executable") and artifact["profile"]["test"]:
            yield Path(artifact["manifest_path"]).parent, artifact["target"]["name"], artifact["executable"]


def run(crate, name, file):
    """Gives the program's title if it failed. All that it printed comes in one piece, at its end."""
    title = f"{crate.name}/{name}"
    # Not a pipe, which a process that a test left behind would hold open.
    with tempfile.TemporaryFile("w+", errors="replace") as printed:
        ended = subprocess.run([file], cwd=crate, stdin=subprocess.DEVNULL, stdout=printed, stderr=printed)
        printed.seek(0)
        print(f"     Running {title}\n{printed.read()}", end="", flush=True)
    return f"{title} (exit code {ended.returncode})" if ended.returncode else None


def main():
    programs = sorted(built())
    simulated = [program for program in programs if program[0].name in SIMULATED]
    simulated.sort(key=lambda program: [*LONGEST, program[1]].index(program[1]))
    outcomes = [run(*program) for program in programs if program not in simulated]
    with ThreadPoolExecutor(PROGRAMS_AT_ONCE) as pool:
        outcomes += pool.map(lambda program: run(*program), simulated)
    if subprocess.run([*CARGO_TEST, "--doc", "--no-fail-fast"], cwd=REPOSITORY).returncode:
        outcomes.append("the examples in comments")
    failed = [outcome for outcome in outcomes if outcome]
    print(f"{len(programs)} test programs, of which {len(failed)} failed.", *failed, sep="\n")
    return bool(programs) and not failed


sys.exit(0 if main() else 1)
