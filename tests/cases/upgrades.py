"""Opens the folders that release 0.1.0 and the stepping stone left, and holds them to the answers that those gave.

    python3 upgrades.py BIN_DIR CASE

`handed-over.tar.xz` has a fleet with a register. Its four platforms were stopped just as the stepping stone handed
over. Its vessel was dark from before the last lockout, never left 0.1.0, and took proposals and readings meanwhile.
`pin_handed_over.py` made it. Every program runs with its clock set to that time, so nothing in it expires.
"""

import contextlib
import glob
import hashlib
import http.client
import json
import os
import pathlib
import subprocess
import sys
import tarfile
import tempfile
import time
import traceback

from locks import until

PINNED = pathlib.Path(__file__).with_name("handed-over.tar.xz")
PLATFORMS, VESSEL = ["p001", "p002", "p003", "p004"], "v001"


class Fleet:
    def __init__(self, program, folder):
        self.program, self.folder, self.running, self.clock = program, folder, {}, {}
        self.nodes = {node["name"]: node for node in json.loads((folder / "fleet.json").read_text())["nodes"]}

    def start(self, *names, under=()):
        for name in names:
            with open(self.folder / f"{name}.log", "a") as log:
                words = [*under, self.program, "run", "--dir", self.folder / name]
                self.running[name] = subprocess.Popen(words, stdout=log, stderr=log, env=os.environ | self.clock)

    def kill(self, *names):
        for name in names:
            self.running[name].kill()
            self.running.pop(name).wait()

    def call(self, name, path, body=None, key=None):
        node = self.nodes[name]
        headers = {"Authorization": f"Bearer {node['token']}"} | ({"Idempotency-Key": key} if key else {})
        with contextlib.closing(http.client.HTTPConnection(node["api"], timeout=40)) as connection:
            connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
            answer = connection.getresponse()
            return json.load(answer) if answer.status < 300 else None

    def get(self, name, path):
        return until(f"{name} to answer {path}", lambda: self.call(name, path))

    def await_live(self, *names):
        for name in names:
            until(f"{name} to be live", lambda name=name: self.get(name, "/v1/status")["state"] == "live", 120)

    def attempt(self, name, line):
        """A word `@name` is that person's key file."""
        words = [f"--key=people/{word[1:]}.key" if word[0] == "@" else word for word in line.split()]
        node = {"TIDEWATCH_URL": f"http://{self.nodes[name]['api']}", "TIDEWATCH_TOKEN": self.nodes[name]["token"]}
        how = {"cwd": self.folder, "env": os.environ | self.clock | node, "stdin": subprocess.DEVNULL}
        return subprocess.run([self.program, *words], **how, capture_output=True, text=True, timeout=100, check=False)

    def run(self, name, *lines):
        for line in lines:
            done = self.attempt(name, line)
            assert done.returncode == 0, f"{line}: {done.stdout} {done.stderr}"
        return done.stdout


@contextlib.contextmanager
def handed_over(program, archive=PINNED):
    with tempfile.TemporaryDirectory() as folder, tarfile.open(archive) as pinned:
        pinned.extractall(folder)
        fleet = Fleet(program, pathlib.Path(folder))
        then = json.loads((fleet.folder / "answers.json").read_text())
        fleet.clock = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": f"{then['time'] + 5 - time.time():+.0f}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        try:
            yield fleet, then
        finally:
            fleet.kill(*list(fleet.running))


def differences(now, then, path=""):
    """Today's answers may have more fields."""
    if isinstance(now, dict) and isinstance(then, dict):
        for field in then:
            yield from differences(now.get(field), then[field], f"{path}.{field}")
    elif isinstance(now, list) and isinstance(then, list) and len(now) == len(then):
        for index, pair in enumerate(zip(now, then)):
            yield from differences(*pair, f"{path}[{index}]")
    elif now != then:
        yield f"{path} is {now}, and was {then}"


def assert_same(what, now, then):
    found = list(differences(now, then, what))
    assert not found, found[:5]


def assert_holds_what_it_did(fleet, name, then):
    """From its disk alone, if it has no neighbours."""
    order = fleet.get(name, "/v1/order?after=0&stale=true")["entries"]
    assert_same(f"{name}'s order", order[: len(then["order"])], then["order"])
    lockouts = {it["id"]: it for it in fleet.get(name, "/v1/lockouts?stale=true")["lockouts"]}
    assert_same(f"{name}'s lockouts", lockouts, {it["id"]: it for it in then["lockouts"]})
    values = {it["key"]: it for it in fleet.get(name, "/v1/observed?prefix=&stale=true")["values"]}
    assert_same(f"{name}'s values", values, {it["key"]: it for it in then["values"]})
    for key, updates in then["history"].items():
        past = fleet.get(name, f"/v1/observed/history?key={key}&stale=true")["updates"]
        assert_same(f"{name}'s history of {key}", past, updates)
    for decision in then["pending"].get(name, {}):
        assert fleet.get(name, f"/v1/decisions/{decision}?stale=true")["id"] == decision


def assert_one_order(fleet, names, then):
    """With each proposal that was pending in it once."""
    pending = {id: (name, status) for name in names for id, status in then["pending"].get(name, {}).items()}
    for id, (name, status) in pending.items():
        until(f"a verdict at {name}", lambda: fleet.get(name, f"/v1/decisions/{id}")["status"] != "pending")  # noqa: B023
        assert fleet.get(name, f"/v1/decisions/{id}")["status"] == status, f"{id} should be {status}"

    def the_order():
        by_release = {}
        for name in names:
            order = fleet.get(name, "/v1/order?after=0&limit=1000")["entries"]
            if by_release.setdefault(fleet.running[name].args[-4], order) != order:
                return None
        oldest, *later = sorted(by_release.values(), key=lambda it: len(str(it)))
        return not any(list(differences(order, oldest)) for order in later) and oldest

    order = until("one order", the_order)
    assert_same("the order", order[: len(then["order"])], then["order"])
    ids = [entry["id"] for entry in order]
    assert [ids.count(id) for id in pending] == [1] * len(pending)


def what_was_stored_opens_whole(program):
    with handed_over(program) as (fleet, then):
        fleet.start("p001")
        assert_holds_what_it_did(fleet, "p001", then)
        assert fleet.get("p001", "/v1/status")["pending"] > 0
        fleet.start(*PLATFORMS[1:])
        fleet.await_live(*PLATFORMS)
        for name in PLATFORMS:
            assert_holds_what_it_did(fleet, name, then)
        assert_one_order(fleet, PLATFORMS, then)
        repeated = fleet.run("p002", "lockout T1 @sam --idempotency-key first --json")
        assert json.loads(repeated)["id"] == then["order"][0]["id"]
        fleet.call("p001", "/v1/observed", {"updates": [{"key": "fleet/n", "add": 1}]}, "once")
        assert fleet.get("p001", "/v1/observed?key=fleet/n")["values"][0]["value"] == then["count"]

        (fleet.folder / "again.json").write_text(json.dumps(fleet.get("p003", then["proof"])))
        for line in ["proof verify proof.json", "proof verify again.json", "permit verify permit.txt"]:
            fleet.run("p001", f"{line} --genesis genesis.json")
        for line in ["lockout T9 @sam", "release T9 @sam", "release T1 @sam"]:
            assert fleet.attempt("p003", line).returncode == 3, f"{line} was not refused"
        fleet.run("p003", "lock-off T9 @ada", "clear C1 @sam", "release T9 @sam", "lockout T9 @sam")


def a_vessel_that_was_dark_waits_untouched_and_then_makes_up_the_quorum(program):
    """So it must get the closing ledger, in its old form, from members that have left those rules."""

    def contents():
        files = (path for path in (fleet.folder / VESSEL).rglob("*") if path.is_file())
        return {path: hashlib.sha256(path.read_bytes()).digest() for path in files}

    with handed_over(program) as (fleet, then):
        before = contents()
        fleet.start(VESSEL)
        until("its advice", lambda: "release 0.3.0 first" in (fleet.folder / f"{VESSEL}.log").read_text())
        time.sleep(5)
        assert contents() == before
        names = [VESSEL, *PLATFORMS[:3]]
        fleet.start(*names[1:])
        fleet.await_live(*names)
        assert_one_order(fleet, names, then)
        for name in names:
            for key, value in [("v001/dark", "alone"), ("p001/late", True), ("fleet/n", then["count"])]:
                path = f"/v1/observed?key={key}"
                until(f"{key} at {name}", lambda: [it["value"] for it in fleet.get(name, path)["values"]] == [value])  # noqa: B023


def a_disk_that_is_lost_at_the_move_is_filled_again(program):
    with handed_over(program) as (fleet, then):
        subprocess.run(["rm", "-r", fleet.folder / "p004/data"], check=True)
        fleet.start(*PLATFORMS, VESSEL)
        fleet.await_live(*PLATFORMS, VESSEL)
        assert_one_order(fleet, ["p001", "p004", VESSEL], then | {"pending": {"p001": then["pending"]["p001"]}})
        fleet.run("p004", "lock-off T9 @ada")


def a_kill_at_any_write_of_the_first_start_loses_nothing(program):
    kills = 0
    for calls in ["rename,renameat,renameat2", "fsync", "fdatasync", "pwrite64", "unlink,unlinkat"]:
        for nth in range(1, 7):
            with handed_over(program) as (fleet, then):
                tracer = ["strace", "-qqf", "-o", os.devnull, "-e", f"trace={calls}"]
                tracer += ["-e", f"inject={calls}:signal=KILL:when={nth}"]
                fleet.start("p001", under=[*tracer, "timeout", "-sKILL", "4"])
                began = time.monotonic()
                # These make it write to both of its logs.
                while fleet.running["p001"].poll() is None:
                    with contextlib.suppress(OSError, http.client.HTTPException):
                        fleet.call("p001", "/v1/observed", {"updates": [{"key": "p001/new", "set": 1}]})
                        fleet.attempt("p001", "lockout T8 @sam --wait 0")
                    time.sleep(0.05)
                if time.monotonic() > began + 4:
                    break
                kills += 1
                fleet.start("p001")
                assert_holds_what_it_did(fleet, "p001", then)
                # A disk that it no longer trusted could not help a stalled fleet to start.
                fleet.start(*PLATFORMS[1:])
                fleet.await_live("p001")
    assert kills >= 10, f"only {kills} starts were killed"


CASES = [
    what_was_stored_opens_whole,
    a_vessel_that_was_dark_waits_untouched_and_then_makes_up_the_quorum,
    a_disk_that_is_lost_at_the_move_is_filled_again,
    a_kill_at_any_write_of_the_first_start_loses_nothing,
]


def main(cases=CASES):
    program, name = pathlib.Path(sys.argv[1]).resolve() / "tidewatch", sys.argv[2]
    try:
        next(case for case in cases if case.__name__ == name)(program)
    except (AssertionError, SystemExit) as error:
        traceback.print_exc()
        print(f"BROKEN {name}: {error!r}")
        return 1
    print(f"holds  {name}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
