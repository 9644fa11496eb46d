"""Plants each bug of bugs.toml in a copy of the source, and shows that the tests beside it fail.

All go into one build, each behind an environment variable. A test counts only if it passes in that
build with no bug turned on. Exits 0 if every bug was caught by every test named for it.

With --search, the simulator's adversary is set on each bug instead, and must find it by itself.
With --stories, so must the drawn stories of `boarding`.
With --cases, the real programs have each bug that names a `case`, and that case must be broken.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
# Cargo would mistake these builds for those of the real source, so they are kept apart.
TARGET = REPOSITORY / "target/planted"
SOURCE = TARGET / "source"
# Some bugs leave a test waiting for what will never come.
TEST_SECONDS_MAX = 600

SWITCH = """
extern crate self as tidewatch_fleet;
pub fn is_planted(name: &str) -> bool {
    static BUG: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("TIDEWATCH_PLANTED").unwrap_or_default());
    *BUG == name
}
"""


def planted(bugs):
    """Every file of the source, with the bugs in it."""
    listed = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=REPOSITORY, text=True)
    files = {name: (REPOSITORY / name).read_bytes() for name in listed.splitlines() if (REPOSITORY / name).is_file()}
    files["crates/protocol/fleet/src/lib.rs"] += SWITCH.encode()
    moved = []
    for name, bug in bugs.items():
        path = os.path.normpath(f"crates/{bug['file']}")
        text = files.get(path, b"").decode()
        if text.count(bug["find"]) != 1:
            moved.append(name)
            continue
        in_rust, in_shell = f'tidewatch_fleet::is_planted("{name}")', f'[ "${{TIDEWATCH_PLANTED-}}" = {name} ]'
        changed = bug["plant"].replace("BUG", in_rust if path.endswith(".rs") else in_shell)
        files[path] = text.replace(bug["find"], changed.replace("SAME", bug["find"])).encode()
    if moved:
        sys.exit(f"the code has moved from under these bugs: {', '.join(moved)}")
    return files


def mirror(files):
    """Touches only what has changed since the last run, so that only that is built again."""
    tools = SOURCE / "target/tools"
    tools.unlink(missing_ok=True)
    for path in sorted(SOURCE.rglob("*"), reverse=True):
        if path.is_file() and str(path.relative_to(SOURCE)) not in files:
            path.unlink()
        elif path.is_dir() and not any(path.iterdir()):
            path.rmdir()
    for name, content in files.items():
        path = SOURCE / name
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
            shutil.copymode(REPOSITORY / name, path)
    # What scripts/install-tools installs.
    tools.parent.mkdir(exist_ok=True)
    tools.symlink_to(REPOSITORY / "target/tools")


def cargo(*arguments, **options):
    environment = os.environ | {"CARGO_TARGET_DIR": str(TARGET)}
    return subprocess.run(["cargo", *arguments], cwd=SOURCE, env=environment, check=True, **options)


def build():
    """Gives, for the last part of each test's name, its command and where to run it."""
    # Tests of one program start the others.
    cargo("build", "--workspace")
    built = cargo("test", "--workspace", "--no-run", "--message-format=json-render-diagnostics", stdout=subprocess.PIPE)
    tests = {}
    for artifact in map(json.loads, built.stdout.splitlines()):
        if artifact.get("executable") and artifact["profile"]["test"]:
            program, folder = artifact["executable"], Path(artifact["manifest_path"]).parent
            for line in subprocess.check_output([program, "--list", "--format=terse"], text=True).splitlines():
                name = line.removesuffix(": test")
                tests[name.split("::")[-1]] = [program, "--exact", name], folder
    return tests


def passes(test, bug):
    command, folder = test
    environment = os.environ | {"TIDEWATCH_PLANTED": bug}
    try:
        ran = subprocess.run(command, cwd=folder, env=environment, capture_output=True, timeout=TEST_SECONDS_MAX)
    except subprocess.TimeoutExpired:
        return False
    return ran.returncode == 0


def search(bugs, seed, plans):
    """Gives the bugs that the adversary did not find."""
    cargo("build", "--profile=swarm", "--package=tidewatch-sim", "--bins")
    missed = []
    for bug in bugs:
        print(f"== {bug}", flush=True)
        command = [TARGET / "swarm/adversary", str(seed), f"--count={plans}", "--breaches=1", f"--out=out/breaches/{bug}"]
        if subprocess.run(command, cwd=REPOSITORY, env=os.environ | {"TIDEWATCH_PLANTED": bug}).returncode != 1:
            missed.append(bug)
    return missed


def tell_stories(program, bugs, seed, count):
    """Gives the bugs that no story found. A story counts only if it holds with no bug turned on."""

    def play(bug, *arguments):
        environment = os.environ | {"TIDEWATCH_PLANTED": bug}
        ran = subprocess.run([program, *arguments, "--shrink=0"], env=environment, capture_output=True, text=True)
        return sorted((int(at), why) for at, why in re.findall(r"^seed (\d+): (.*)", ran.stdout, re.MULTILINE))

    missed = []
    for bug in bugs:
        breaches = play(bug, str(seed), f"--count={count}", "--breaches=1")
        found = next((f"seed {at}: {why}" for at, why in breaches if not play("", str(at))), None)
        print(f"{'caught' if found else 'MISSED':12} {bug}: {found or ''}", flush=True)
        if not found:
            missed.append(bug)
    return missed


def play_cases(bugs: dict[str, str], programs: Path, jobs: int) -> list[str]:
    """Gives the bugs that their cases did not find. A case counts only if it holds with no bug turned on."""

    def play(bug: str, case: str) -> str:
        command = [sys.executable, REPOSITORY / "tests/cases", "--programs", programs, case]
        environment = os.environ | {"TIDEWATCH_PLANTED": bug}
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False).stdout

    sound = {case for case in set(bugs.values()) if play("", case).startswith("ok")}
    missed = []
    with ThreadPoolExecutor(jobs) as pool:
        for bug, printed in zip(bugs, pool.map(play, bugs, bugs.values()), strict=True):
            found = re.search(r"BROKEN +(.*)", printed) if bugs[bug] in sound else None
            print(f"{'caught' if found else 'MISSED':12} {bug}: {found[1] if found else printed}", flush=True)
            missed += [] if found else [bug]
    return missed


def check_anchors(bugs):
    sources = b"".join(text for name, text in planted(bugs).items() if name.endswith(".rs")).decode()
    words = set(re.findall(r"\w+", sources))
    if gone := sorted({test for bug in bugs.values() for test in bug["caught_by"]} - words):
        sys.exit(f"there are no such tests: {', '.join(gone)}")


def main():
    parser = argparse.ArgumentParser(prog="python3 tests/planted", description=__doc__)
    parser.add_argument("bugs", nargs="*", help="only these, though tests are built with all")
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--search", type=int, metavar="PLANS", help="how many the adversary may play against each")
    parser.add_argument("--stories", type=int, help="how many `boarding` may play against each")
    parser.add_argument("--cases", action="store_true", help="play the case of each bug that names one")
    parser.add_argument("--seed", type=int, default=0, help="of that search")
    parser.add_argument("--anchors", action="store_true", help="only check that each bug's code and tests are there")
    options = parser.parse_args()
    bugs = tomllib.loads((Path(__file__).parent / "bugs.toml").read_text())
    if options.anchors:
        return check_anchors(bugs)
    if options.search is not None:
        mirror(planted({name: bugs[name] for name in options.bugs or bugs}))
        missed = search(options.bugs or bugs, options.seed, options.search)
        sys.exit(f"the adversary missed: {', '.join(missed)}" if missed else 0)
    if options.stories is not None:
        names = options.bugs or [name for name, bug in bugs.items() if "drawn_stories_hold" in bug["caught_by"]]
        mirror(planted({name: bugs[name] for name in names}))
        cargo("build", "--profile=swarm", "--package=tidewatch-sim", "--bin=boarding")
        missed = tell_stories(TARGET / "swarm/boarding", names, options.seed, options.stories)
        sys.exit(f"the stories missed: {', '.join(missed)}" if missed else 0)
    if options.cases:
        names = options.bugs or [name for name, bug in bugs.items() if "case" in bug]
        mirror(planted({name: bugs[name] for name in names}))
        cargo("build", "--workspace")
        missed = play_cases({name: bugs[name]["case"] for name in names}, TARGET / "debug", options.jobs)
        sys.exit(f"the cases missed: {', '.join(missed)}" if missed else 0)
    bugs = {name: bug for name, bug in bugs.items() if bug["caught_by"] or "case" not in bug}
    mirror(planted(bugs))
    tests = build()
    pairs = [(bug, test) for bug in options.bugs or bugs for test in bugs[bug]["caught_by"]]
    named = sorted({test for _, test in pairs})
    if unknown := [test for test in named if test not in tests]:
        sys.exit(f"there are no such tests: {', '.join(unknown)}")

    with ThreadPoolExecutor(options.jobs) as pool:
        is_sound = dict(zip(named, pool.map(lambda test: passes(tests[test], ""), named)))
        outcomes = pool.map(lambda pair: passes(tests[pair[1]], pair[0]), pairs)
        failed = set()
        for (bug, test), passed in zip(pairs, outcomes):
            verdict = "FAILS ANYWAY" if not is_sound[test] else "MISSED" if passed else "caught"
            print(f"{verdict:12} {bug}: {test}", flush=True)
            if verdict != "caught":
                failed.add(bug)
    count = len(options.bugs or bugs)
    print(f"{count - len(failed)} of {count} bugs were caught")
    sys.exit(bool(failed))


main()
