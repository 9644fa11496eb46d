"""Plays the stories in this folder on real processes, each in namespaces of its own.

    python3 tests/cases --programs target/debug                  what CI plays
    python3 tests/cases --programs target/debug --all            also those in on_request.txt
    python3 tests/cases --programs target/debug disks edges.broker_crash word_and_clock

A case that open.txt lists shows a bug that is open. It still runs, and must fail with the text that is listed.
"""

import argparse
import importlib
import os
import re
import subprocess
import sys
import tempfile
import time
import zlib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
TOOLS_PYTHON = HERE.parents[1] / "target/tools/python/bin/python"
# A case mostly waits, and takes about a sixth of a core.
JOBS = min(96, 3 * len(os.sched_getaffinity(0)))
SECONDS = HERE / "seconds.txt"
LONG_SECONDS_MIN = 75
CASE_SECONDS_MAX = 900
CASE_ON_REQUEST_SECONDS_MAX = 1800


@dataclass
class Outcome:
    case: str
    verdict: str  # held, broken or unplayed
    printed: str
    seconds: float


def all_cases():
    """Every case, as `script.name`."""
    sys.dont_write_bytecode = True
    scripts = sorted(path.stem for path in HERE.glob("[a-z]*.py"))
    return [
        f"{script}.{getattr(case, '__name__', case)}"
        for script in scripts
        for case in getattr(importlib.import_module(script), "CASES", [])
    ]


def usual_seconds():
    """How long each of the long cases took. They go first, so that a run does not end with one of them alone."""
    return {case: int(seconds) for seconds, case in map(str.split, SECONDS.read_text().splitlines())}


def record_seconds(outcomes):
    long = sorted((it for it in outcomes if it.seconds >= LONG_SECONDS_MIN), key=lambda it: it.case)
    SECONDS.write_text("".join(f"{round(it.seconds, -1):.0f} {it.case}\n" for it in long))


def read_list(name, columns, case_column, cases):
    """The rows of a list, by their case. The last column may have spaces."""
    lines = (HERE / name).read_text().splitlines()
    listed = defaultdict(list)
    for row in (line.split(maxsplit=columns - 1) for line in lines if line.strip() and not line.startswith("#")):
        if len(row) != columns or (case := row[case_column]) not in cases:
            sys.exit(f"{name} has a line that is short, or names no case: {row}")
        listed[case].append(row)
    return dict(listed)


def named(names, cases):
    matches = {name: [case for case in cases if name in (case, *case.split("."))] for name in names}
    if unknown := [name for name, found in matches.items() if not found]:
        sys.exit(f"There is no such case or script: {' '.join(unknown)}. --list shows them.")
    return list(dict.fromkeys(case for found in matches.values() for case in found))


def play(case, programs, seconds_max):
    """Every process of the case ends with its namespaces, and every file with the folder."""
    script, name = case.split(".")
    # mosquitto gives up root for a user that a user namespace does not have, so others keep their own id.
    user = [] if os.geteuid() == 0 else ["--map-current-user", "--keep-caps"]
    unshare = ["unshare", *user, "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    # libfaketime names its shared memory by process ids, which are the same in every case.
    setup = 'ip link set lo up; mount -t tmpfs none /dev/shm || true; "$@"; exit'
    inside = ["sh", "-ec", setup, "sh", TOOLS_PYTHON, "-uB", HERE / f"{script}.py"]
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="case-", ignore_cleanup_errors=True) as folder:
        environment = os.environ | {"TMPDIR": folder, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
        streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        try:
            ended = subprocess.run([*unshare, *inside, programs, name], **streams, env=environment, timeout=seconds_max)
            code, printed = ended.returncode, ended.stdout.decode(errors="replace").strip()
        except subprocess.TimeoutExpired:
            code, printed = None, f"It did not end in {seconds_max} s."
    return Outcome(case, verdict_of(name, code, printed), printed, time.monotonic() - began)


def verdict_of(name, code, printed):
    """A script says how a case ended in one line and in its exit code. A traceback exits 1 too, so both must agree."""
    said = re.search(rf"^(ok|held|holds|BROKEN) +{name}\b", printed, re.MULTILINE)
    if not said or "could not finish" in printed:
        return "unplayed"
    return {(False, 0): "held", (True, 1): "broken"}.get((said[1] == "BROKEN", code), "unplayed")


def judge(outcome, marks):
    """Whether the outcome is the expected one, and the words for it. `marks` are the case's rows in open.txt."""
    if outcome.verdict == "unplayed":
        return False, "could not be played"
    if not marks:
        return outcome.verdict == "held", outcome.verdict
    bugs = " and ".join(bug for bug, _, _ in marks)
    if outcome.verdict == "held":
        return False, f"held, though open.txt lists it for {bugs}"
    for bug, _, text in marks:
        if text not in outcome.printed:
            return False, f"broken, but not by {bug}, which says {text!r}"
    return True, f"open, {bugs}"


def arguments():
    parser = argparse.ArgumentParser("tests/cases", None, __doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", metavar="NAME", nargs="*", help="a script, a case, or script.case")
    parser.add_argument("--programs", metavar="DIR", type=Path, default=HERE.parents[1] / "target/debug")
    parser.add_argument("--jobs", metavar="N", type=int, default=JOBS, help=f"cases at a time ({JOBS})")
    # Off, since those cases would make CI slow or unsteady: on_request.txt says why for each. Give it before a
    # release. What it adds was not measured, and it has no journal entry.
    parser.add_argument("--all", action="store_true", help="also the cases that are long, or depend on a race")
    parser.add_argument("--record", action="store_true", help=f"write the long cases' times to {SECONDS.name}")
    parser.add_argument("--list", action="store_true", help="name the cases, and play none")
    parser.add_argument("-v", "--verbose", action="store_true", help="show what every case printed")
    return parser.parse_intermixed_args()


def main():
    chosen, cases = arguments(), all_cases()
    marks, on_request = read_list("open.txt", 3, 1, cases), read_list("on_request.txt", 2, 0, cases)
    cases = [
        case
        for case in (named(chosen.names, cases) if chosen.names else cases)
        if chosen.all or case not in on_request or {case, case.split(".")[1]} & set(chosen.names)
    ]
    if chosen.list:
        print(*cases, sep="\n")
        return True
    if not TOOLS_PYTHON.exists():
        sys.exit("The cases need the packages that scripts/install-tools installs. Run that first.")

    usual, delicate = usual_seconds(), read_list("delicate.txt", 2, 0, all_cases())
    # The cases of one script are alike in their load, so those that take as long are mixed.
    cases.sort(key=lambda case: (-usual.get(case, 0), zlib.crc32(case.encode())))
    outcomes, failed, began = [], [], time.monotonic()
    limit = lambda case: CASE_ON_REQUEST_SECONDS_MAX if case in on_request else CASE_SECONDS_MAX
    for group in [it for it in cases if it not in delicate], [it for it in cases if it in delicate]:
        with ThreadPoolExecutor(chosen.jobs) as pool:
            for played in as_completed([pool.submit(play, it, chosen.programs.resolve(), limit(it)) for it in group]):
                outcomes.append(outcome := played.result())
                is_expected, words = judge(outcome, marks.get(outcome.case, []))
                print(f"{'ok    ' if is_expected else 'FAILED'} {outcome.case} ({outcome.seconds:.0f} s): {words}")
                if chosen.verbose or not is_expected:
                    print(*(f"    {line}" for line in outcome.printed.splitlines()), sep="\n")
                sys.stdout.flush()
                failed += [] if is_expected else [outcome.case]
    if chosen.record:
        record_seconds(outcomes)
    print(f"{len(cases)} cases in {time.monotonic() - began:.0f} s, of which {len(failed)} failed.", *sorted(failed))
    return not failed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
