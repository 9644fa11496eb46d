"""Checks Tidewatch's promises from outside.

    python3 tests/outside [--seed S] [--nodes N] [--seconds T]

It starts a fleet of real processes, loads it, breaks it, and records all that clients send and get
back. Then it holds the record against each promise of docs/reference/promises.md. It was written from the
documents, and shares no code with what it checks. The seed fixes the faults and their victims, but
not the timing, so the record is the evidence: a failed run keeps it, and `--judge` reads it again.
"""

import argparse
import gc
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import episodes
import fleet
import sites
import trial
import verdict
from record import Record

REPOSITORY = Path(__file__).resolve().parents[2]
FAULTS = [*episodes.ALL, *sites.SITES]
INSIDE = "TIDEWATCH_OUTSIDE_HAS_NAMESPACES"


def options():
    parser = argparse.ArgumentParser(prog="python3 tests/outside", description=__doc__.splitlines()[0])
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--nodes", type=int, default=13, help="7 to 200")
    parser.add_argument("--seconds", type=int, help="start no fault after this long (default: play each once)")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, metavar="FAULT")
    # Off, since a fleet with no register must be checked too. Give it in a second run, for locks, passkeys and the
    # platform's word. It has no gain to measure. See journal/design/checking-from-outside.md.
    parser.add_argument("--register", action="store_true", help="people sign, and hang locks (needs `cryptography`)")
    parser.add_argument("--programs", type=Path, help="a folder with the programs (default: build them)")
    # Off, since they fill the disk. Give it to judge the same record again. See journal/design/checking-from-outside.md.
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs of a clean run too")
    parser.add_argument("--judge", type=Path, nargs="+", metavar="RECORD", help="run nothing, and judge old records")
    parser.epilog = (
        "Faults: " + ", ".join(episodes.ALL) + ". Sites, which --faults also takes: " + ", ".join(sites.SITES)
    )
    chosen = parser.parse_args()
    if not 7 <= chosen.nodes <= 200:
        parser.error("--nodes must be from 7 to 200")
    if chosen.faults is not FAULTS and (
        unplayable := set(chosen.faults) & set(sites.SITES) - set(sites.chosen_ones(chosen))
    ):
        parser.error(f"give --register, which these sites need: {', '.join(sorted(unplayable))}")
    return chosen


def enter_namespaces(chosen):
    """The firewall and the mounts are our own, and every node dies with us."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    for program in ["unshare", "ip", "nft", "strace"]:
        if not shutil.which(program):
            sys.exit(f"`{program}` is missing. scripts/test installs it.")
    if "mqtt" in chosen.faults and not (shutil.which("mosquitto") and shutil.which("mosquitto_sub")):
        sys.exit("Mosquitto is missing. scripts/test installs it.")
    if "opcua" in chosen.faults and not sites.opcua.PYTHON.exists():
        sys.exit("The site opcua needs the packages that scripts/install-tools installs. Run that first.")
    if not fleet.FAKETIME:
        sys.exit("libfaketime is missing. scripts/test installs it.")
    programs = chosen.programs
    if not programs:
        subprocess.run(["cargo", "build", "--release", "--workspace"], cwd=REPOSITORY, check=True)
        programs = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")) / "release"
    os.environ[INSIDE] = "yes"
    unshare = ["unshare", "-Urnmpf", "--kill-child", "--mount-proc"]
    os.execvp("unshare", [*unshare, sys.executable, "-uB", *sys.argv, "--programs", str(programs.resolve())])


def play(chosen, folder):
    record = Record()
    try:
        trial.run(chosen, folder, record)
    finally:
        record.save(folder / "record.jsonl.xz")
    return record


def main():
    # The record only grows, and a sweep of it would hold up every client.
    gc.disable()
    chosen = options()
    if chosen.judge:
        return verdict.report(*map(Record.load, chosen.judge))
    if INSIDE not in os.environ:
        enter_namespaces(chosen)
    folder = Path(tempfile.mkdtemp(prefix=f"outside-{chosen.seed}-"))
    print(f"Seed {chosen.seed}, {chosen.nodes} nodes, in {folder}")
    beside = multiprocessing.get_context("fork").Process(target=sites.play_all, args=(chosen, folder), daemon=True)
    beside.start()
    records = [play(chosen, folder)] if episodes.ALL.keys() & chosen.faults else []
    beside.join()
    records += [Record.load(folder / name / "record.jsonl.xz") for name in sites.chosen_ones(chosen)]
    clean = verdict.report(*records)
    print(f"Seed {chosen.seed}: " + ("clean" if clean else f"NOT CLEAN. The record and the logs are in {folder}"))
    if clean and not chosen.keep:
        shutil.rmtree(folder)
    return clean


sys.exit(0 if main() else 1)
