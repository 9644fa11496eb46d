"""Takes a loaded fleet of release 0.1.0 to this one by docs/upgrades.md, and holds the record against every check.

    scripts/try-upgrade [--seed S] [--nodes N] [--register] [--geo] [--kills none|some|all]

One vessel is dark throughout, and one platform is cut off while the rules change. One node is given the new program
too soon, and one goes back. `--kills` says who is killed as the rules change: nobody, a few again and again, or all.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import faults
import proofs
import verdict
from client import until
from faults import FINAL_WITHIN_S, stopped
from fleet import Fleet, shell
from membership import AGREED_WITHIN_S, approve
from people import SUPERVISORS, TECHNICIANS, story_crew, story_turbine
from record import Record
from sites import LightLoad
from sites.common import Program, comes_to, contents
from sites.common import verdict as outcome_of
from trial import Trial

PAUSE_S_MAX = 120
MACHINE = "10.9.0.1"


class OldFleet(Fleet):
    """Release 0.1.0 founds it, and has no signing page."""

    pages = "--domain", "localhost"


class GeoFleet(OldFleet):
    """Behind the lab's emulator of geostationary links, which tells nodes apart by their ports."""

    def __init__(self, programs, folder, record, count, has_register):
        shell("ip", "address", "add", f"{MACHINE}/32", "dev", "lo")
        addresses = [{"peer": f"{MACHINE}:{7400 + n}", "api": f"127.0.0.1:{9400 + n}"} for n in range(count)]
        self.addresses = folder / "addresses.json"
        self.addresses.write_text(json.dumps(addresses))
        super().__init__(programs, folder, record, count, has_register)
        rates = [(node, {"up_kbit": 512 if node.is_vessel else 2000, "down_kbit": 2000}) for node in self.members]
        links = folder / "links.json"
        links.write_text(json.dumps([{"peer": node.peer, "vessel": node.is_vessel} | rate for node, rate in rates]))
        emulator = [programs / "tidewatch-lab", "links", links, "--machine", MACHINE]
        self.beside += (subprocess.Popen(emulator, stdin=subprocess.PIPE, stdout=subprocess.PIPE),)
        assert self.beside[-1].stdout.readline(), "the links could not be set up"
        # The emulator would drop what comes from a port of the moment.
        knocks = "type filter hook prerouting priority -200\nudp sport > 9400 udp dport 7400-9400 meta mark set 0"
        shell("nft", "-f", "-", input=f"table ip knocks {{\nchain knocks {{\n{knocks}\n}}\n}}\n")

    def command(self, *words, **how):
        is_founding = words[:3] == ("fleet", "init", self.folder)
        return super().command(*words, *(["--addresses", self.addresses] if is_founding else []), **how)

    def set_cut(self, name, *blocked):
        def ports(nodes):
            return "{" + ", ".join(node.peer.split(":")[1] for node in nodes) + "}"

        rules = "".join(f"udp sport {ports(a)} udp dport {ports(b)} drop\n" for a, b in blocked)
        # While the rules change, a filter lets each node send only from its own port, as some sites' do.
        rules += "udp sport > 9400 udp dport 7400-9400 drop\n" * bool(blocked and name == "late")
        chain = f"chain cut {{ type filter hook input priority 0\n{rules}}}"
        shell("nft", "-f", "-", input=f"table ip {name}\ndelete table ip {name}\ntable ip {name} {{\n{chain}\n}}\n")


class OldTrial(Trial):
    kind_of_fleet = OldFleet


class GeoTrial(Trial):
    kind_of_fleet = GeoFleet


@contextlib.contextmanager
def away(trial, name, node):
    trial.away = [*trial.away, node]
    with faults.blocked(trial, name, *faults.apart([node], trial.fleet.others([node]))), faults.minority(trial, [node]):
        yield
    trial.away.remove(node)


def install(trial, node, folder):
    with stopped([node]):
        node.release = (folder / "tidewatch",)
    trial.recover()


def install_too_soon(trial, node, new):
    with stopped([node]):
        before = contents(node.folder)
        program = Program(trial, new / "tidewatch", "run", "--dir", node.folder)
        trial.record.probe("upgraded", "too soon, it says what to do", program.has_said("stepping stone"), True)
        time.sleep(10)
        program.kill()
        trial.record.probe("upgraded", "that folder afterwards", contents(node.folder), before)
    trial.recover()


def go_back(trial, node, chosen):
    with stopped([node]):
        rolled = subprocess.run([chosen.stone / "tidewatch", "roll-back", "--dir", node.folder], capture_output=True)
        trial.record.probe("upgraded", f"{node.name} is rolled back {rolled.stderr}", rolled.returncode, 0)
        node.release = (chosen.programs / "tidewatch",)
    trial.recover()


def granted(trial, node, **request):
    call = node.propose(**request)
    trial.record.probe("upgraded", f"a {request['kind']} at {node.name}", outcome_of(node, call), "final")
    return call.answer.get("id")


def begin_work(trial, node):
    """Puts a crew on a turbine, and gives what takes it off again."""
    turbine, person, by = story_turbine(0), TECHNICIANS[0], {"by": SUPERVISORS[:1]} if node.people else {}
    lockout = granted(trial, node, kind="lockout", turbine=turbine, **by)
    dispatch = granted(trial, node, kind="dispatch", lockout=lockout, crew=story_crew(0), **by)
    ending = [{"kind": "clear", "dispatch": dispatch} | by, {"kind": "release", "lockout": lockout} | by]
    if node.people:
        lock = granted(trial, node, kind="lock_on", lockout=lockout, person=person, by=[person])
        ending.insert(0, {"kind": "lock_off", "lock": lock, "by": [person]})
    proof = until(lambda: node.get(f"/v1/decisions/{lockout}/proof"), AGREED_WITHIN_S)
    return proof, ending


class Watch:
    """When the order grew, and when each node began to run the new program."""

    def __init__(self, trial, nodes):
        self.trial, self.position, self.grew, self.moved, self.is_over = trial, 0, [], {}, threading.Event()
        self.epoch = nodes[0].get("/v1/status")["epoch"]
        self.has_closed, self.called_at = threading.Event(), None
        for node in nodes:
            threading.Thread(target=self.follow, args=[node], daemon=True).start()

    def follow(self, node):
        while not self.is_over.wait(0.1):
            status, now = node.get("/v1/status"), self.trial.record.now()
            if status.get("position", 0) > self.position:
                self.position = status["position"]
                self.grew.append(now)
            if status.get("epoch", 0) > self.epoch:
                self.has_closed.set()
            if "stone" not in status.get("version", "stone") and node not in self.moved:
                self.moved[node] = now
                self.trial.record.note("handover", node=node.name, since=self.called_at)

    def pause(self):
        times = [*self.grew, self.trial.record.now()]
        return max(later - earlier for earlier, later in zip(times, times[1:]))


def bring_in_rules(trial, office, watch, kills):
    fleet, chance, present = trial.fleet, trial.side_chance, trial.fleet.others(trial.away)
    motion = approve(trial, office, "rules", 6)
    watch.called_at = trial.record.now()
    proposing = fleet.command("motion", "propose", motion, "--wait", AGREED_WITHIN_S, at=office)
    trial.record.probe("new rules", f"the motion {proposing.stderr}", proposing.returncode, 0)
    trial.record.probe("new rules", "the epoch closes", watch.has_closed.wait(AGREED_WITHIN_S), True)
    closed = trial.record.now()
    for _ in range({"none": 0, "some": 12, "all": 3}[kills]):
        time.sleep(chance.uniform(0, 1 if kills == "some" else 3))
        with stopped(chance.sample(present, 2) if kills == "some" else present):
            pass
    comes_to(trial, "new rules", "nodes on the new program", lambda: len(watch.moved), len(present), PAUSE_S_MAX)
    trial.recover()
    granted(trial, office, kind="lockout", turbine=story_turbine(1))
    trial.record.probe("new rules", "decisions paused for under two minutes", watch.pause() < PAUSE_S_MAX, True)
    moved = [at - closed for at in watch.moved.values()]
    trial.say(f"THE PAUSE was {watch.pause():.1f} s. Nodes handed over {min(moved):.1f} to {max(moved):.1f} s into it")


def upgrade(trial, chosen):
    fleet, probe = trial.fleet, trial.record.probe
    *present, vessel = fleet.members
    office, late, hasty = trial.chance.sample([node for node in fleet.members if not node.is_vessel], 3)
    proof, ending = begin_work(trial, office)
    with away(trial, "dark", vessel):
        waiting = vessel.lock_out_unused_turbine()
        install_too_soon(trial, hasty, chosen.new)
        install(trial, hasty, chosen.stone)
        go_back(trial, hasty, chosen)
        trial.say("the stepping stone")
        for node in present:
            install(trial, node, chosen.stone)

        def ready():
            return sum(member["rules"] == 6 for member in office.get("/v1/members").get("members", []))

        comes_to(trial, "new rules", "members that have announced them", ready, len(present))
        watch = Watch(trial, present)
        with away(trial, "late", late):
            bring_in_rules(trial, office, watch, chosen.kills)
        trial.say(f"{late.name} comes back on the stepping stone")
        trial.recover()
        comes_to(trial, "new rules", f"{late.name} is on the new program", lambda: late in watch.moved, True)
        watch.is_over.set()
        fleet.programs = chosen.new
        trial.say("the new release")
        for node in present:
            install(trial, node, chosen.new)
    trial.say(f"{vessel.name} comes back on the old release")
    reason = until(lambda: vessel.get("/v1/status").get("must_upgrade"), AGREED_WITHIN_S)
    probe("new rules", f"{vessel.name}, left behind, says why: {reason}", bool(reason), True)
    install(trial, vessel, chosen.new)
    probe("upgraded", "what it saved meanwhile", vessel.outcome(waiting, FINAL_WITHIN_S), "final")
    proofs.try_proof(trial, "upgraded", proof)
    for request in ending:
        granted(trial, office, **request)


def play(chosen, folder):
    record = Record()
    record.begin()
    record.note("site", name="upgrade", is_loaded=True)
    trial = (GeoTrial if chosen.geo else OldTrial)(chosen, folder, record)
    trial.load = LightLoad(trial.fleet, chosen.seed)
    try:
        for node in trial.fleet.members:
            node.release = (chosen.programs / "tidewatch",)
            node.start()
            trial.load.add(node)
        trial.recover()
        upgrade(trial, chosen)
        trial.settle()
        proofs.try_finality(trial, trial.fleet.members[-1])
    finally:
        trial.fleet.stop()
        record.save(folder / "record.jsonl.xz")
    return record


def in_todays_words(record):
    """This release adds fields to some records, and words some refusals anew. In nothing else may a record differ."""
    moved, old, new = set(), [], {}
    for call in (call for call in record.of("call") if call.status in (200, 202)):
        if call.path == "/v1/status" and call.answer["version"] not in ("0.1.0", "0.1.0+stepping.stone"):
            moved.add(call.node)
        is_record = call.path.startswith("/v1/decisions") and call.answer.get("position") and "kind" in call.answer
        entries = call.answer["entries"] if call.path.startswith("/v1/order") else [call.answer] if is_record else []
        if call.node in moved:
            new |= {entry["id"]: entry for entry in entries}
        else:
            old += entries
    for entry in old:
        today = new.get(entry["id"], entry)
        entry |= today | entry | {"detail": today["detail"]}
    return record


def main():
    parser = argparse.ArgumentParser(prog="scripts/try-upgrade", description=__doc__.splitlines()[0])
    parser.add_argument("programs", type=Path, help="a folder with the programs of release 0.1.0")
    parser.add_argument("stone", type=Path, help="one with the stepping stone, and tidewatch-next")
    parser.add_argument("new", type=Path, help="one with this release")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--nodes", type=int, default=13, help="at least 10, so that two may be away")
    parser.add_argument("--register", action="store_true", help="people sign, and hang locks")
    parser.add_argument("--geo", action="store_true", help="behind emulated satellite links")
    parser.add_argument("--kills", choices=["none", "some", "all"], default="some")
    chosen = parser.parse_args()
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if os.getpid() != 1:
        unshare = ["unshare", "-Urnmpf", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*unshare, sys.executable, "-uB", *sys.argv, "--seed", str(chosen.seed)])
    folder = Path(tempfile.mkdtemp(prefix=f"upgrade-{chosen.seed}-"))
    print(f"Seed {chosen.seed}, {chosen.nodes} nodes, in {folder}")
    clean = verdict.report(in_todays_words(play(chosen, folder)))
    print(f"Seed {chosen.seed}: " + ("clean" if clean else f"NOT CLEAN. The record and the logs are in {folder}"))
    if clean:
        shutil.rmtree(folder)
    return clean


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
