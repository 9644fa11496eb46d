"""The rig on which a loaded fleet is upgraded. Each node has its own installation of the packages.

`--kills` says who is killed as the rules change: nobody, a few again and again, or all. Unless it is nobody, nodes are
also killed as they first start on a package.
"""

import argparse
import contextlib
import os
import random
import re
import shutil
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

import faults
import proofs
import verdict
from boarding import their_platform
from client import until
from faults import FINAL_WITHIN_S, stopped
from fleet import Fleet
from geo import FROM_A_SPARE_PORT, GeoFleet
from membership import AGREED_WITHIN_S, approve
from packages import Package, programs_of
from people import SUPERVISORS, TECHNICIANS, story_crew, story_turbine
from record import Record
from sites import LightLoad
from sites.common import comes_to, save
from sites.common import verdict as outcome_of
from trial import Trial

LIVE = r" is live\."
# Together they are more than a segment of history holds.
BULKY_BATCHES, BULKY_KEYS, BULKY_BYTES = 100, 50, 2000


class OldFleet(Fleet):
    """An earlier release founds it, with no signing page."""

    pages = "--domain", "localhost"

    def programs_at(self, node):
        return programs_of(node) if node else self.programs


class OldGeoFleet(OldFleet, GeoFleet):
    def drop(self, name, *matches):
        """While the rules change, a filter lets each node send only from its own port, as some sites' do."""
        super().drop(name, *matches, *[FROM_A_SPARE_PORT] * bool(matches and name == "late"))


@contextlib.contextmanager
def away(trial, name, node):
    trial.away = [*trial.away, node]
    with faults.blocked(trial, name, *faults.apart([node], trial.fleet.others([node]))), faults.minority(trial, [node]):
        yield
    trial.away.remove(node)


def stop(node):
    since = node.record.now()
    node.kill(signal.SIGTERM)
    node.record.note("handover", node=node.name, since=since)


def says(node, command, pattern):
    """How many lines of what its own command prints have that in them."""
    return len(re.findall(rf"^.*{pattern}.*$", node.fleet.command(*command.split(), at=node).stdout, re.M))


def ready(rules):
    return rf"\b[pv]\d{{3}}\b.* {rules}\b"


def install(trial, node, package, kills):
    package.unpack(node)
    stop(node)
    node.start()
    for _ in range(0 if kills == "none" else trial.side_chance.randrange(4)):
        time.sleep(trial.side_chance.uniform(0, 1) ** 2)
        with stopped([node]):
            pass
    trial.recover()
    comes_to(trial, "moved up", f"the command says that {node.name} is live", lambda: says(node, "status", LIVE), 1)


def close_a_segment(node):
    for _ in range(BULKY_BATCHES):
        updates = [{"key": f"{node.name}/bulk{n}", "set": os.urandom(BULKY_BYTES).hex()} for n in range(BULKY_KEYS)]
        until(lambda: save(node, *updates).status == 200, FINAL_WITHIN_S)


def own_history(node):
    """Of two keys: each update with its time, and the gaps."""
    found = {}
    for key in f"{node.name}/last", f"{node.name}/bulk0":
        listed, gaps, query = [], [], {"key": key, "stale": "true"}
        while query:
            page = until(lambda: node.get("/v1/observed/history", **query), FINAL_WITHIN_S)
            listed += [(one["time"], one["update"]["set"]) for one in page["updates"]]
            gaps += page["gaps"]
            query = page["next"] and query | {"after": page["next"]}
        found[key] = listed, gaps
    return found


def try_history(trial, node, before):
    trial.record.probe("moved up", f"{node.name} had some history", any(it for it, _ in before.values()), True)
    for key, (listed, gaps) in own_history(node).items():
        had, _ = before[key]
        trial.record.probe("moved up", f"{key} begins with its {len(had)} updates", listed[: len(had)] == had, True)
        trial.record.probe("moved up", f"the gaps in {key}", gaps, [])


def granted(trial, node, **request):
    call = node.propose(**request)
    trial.record.probe("upgraded", f"a {request['kind']} at {node.name}", outcome_of(node, call), "final")
    return call.answer.get("id")


def begin_work(trial, node):
    """Puts a crew on a turbine. Gives a proof, a permit, and what takes the crew off again."""
    turbine, person, by = story_turbine(0), TECHNICIANS[0], {"by": SUPERVISORS[:1]}
    lockout = granted(trial, node, kind="lockout", turbine=turbine, **by)
    dispatch = granted(trial, node, kind="dispatch", lockout=lockout, crew=story_crew(0), **by)
    ending = [{"kind": "clear", "dispatch": dispatch} | by, {"kind": "release", "lockout": lockout} | by]
    lock = granted(trial, node, kind="lock_on", lockout=lockout, person=person, by=[person])
    ending.insert(0, {"kind": "lock_off", "lock": lock, "by": [person]})
    their_platform(trial).say(turbine, lockout, isolated=True)
    proof = until(lambda: node.get(f"/v1/decisions/{lockout}/proof"), AGREED_WITHIN_S)
    return proof, until(lambda: node.permit(turbine), AGREED_WITHIN_S), ending


class Watch:
    """When the order grew."""

    def __init__(self, trial, nodes):
        self.trial, self.position, self.grew, self.is_over = trial, 0, [], threading.Event()
        self.epoch = nodes[0].get("/v1/status")["epoch"]
        self.has_closed = threading.Event()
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

    def pause(self):
        times = [*self.grew, self.trial.record.now()]
        return max(later - earlier for earlier, later in zip(times, times[1:]))


def pass_rules(trial, office, watch, kills, rules):
    fleet, chance, present = trial.fleet, trial.side_chance, trial.fleet.others(trial.away)
    motion = approve(trial, office, "rules", rules)
    proposing = fleet.command("motion", "propose", motion, "--wait", AGREED_WITHIN_S, at=office)
    trial.record.probe("new rules", f"the motion {proposing.stderr}", proposing.returncode, 0)
    trial.record.probe("new rules", "the epoch closes", watch.has_closed.wait(AGREED_WITHIN_S), True)
    for _ in range({"none": 0, "some": 12, "all": 3}[kills]):
        time.sleep(chance.uniform(0, 1 if kills == "some" else 3))
        with stopped(chance.sample(present, 2) if kills == "some" else present):
            pass


def is_warned(node):
    """Whether `status` and `doctor` say that the fleet lacks rules 9."""
    return [says(node, command, "pass `rules 9`") > 0 for command in ("status", f"doctor --dir {node.folder}")]


def bring_in_new_rules(trial, office, late, kills):
    present = trial.fleet.others(trial.away)
    trial.say("rules 9")
    comes_to(trial, "new rules", "members shown as ready", lambda: says(office, "members", ready(9)), len(present))
    trial.record.probe("new rules", "status and doctor ask for rules 9", is_warned(office), [True, True])
    watch = Watch(trial, present)
    with away(trial, "late", late):
        pass_rules(trial, office, watch, kills, 9)
        trial.recover()
        granted(trial, office, kind="lockout", turbine=story_turbine(2))
        watch.is_over.set()
        trial.say(f"the longest wait for a decision was {watch.pause():.1f} s")
    trial.recover()
    for node in present:
        comes_to(trial, "new rules", f"the rules at {node.name}", lambda: node.get("/v1/members").get("rules"), 9)
    trial.record.probe("new rules", "status and doctor still ask for them", is_warned(office), [False, False])


def play(chosen, folder, story):
    record = Record()
    record.begin()
    chosen.old, chosen.new = (Package(path, folder) for path in chosen.packages)
    record.note("site", name="node by node", is_loaded=True)
    chosen.programs = chosen.old.programs
    if chosen.geo:
        chosen.programs = shutil.copytree(chosen.programs, folder / "with-the-lab", copy_function=os.link)
        (chosen.programs / "tidewatch-lab").symlink_to(chosen.lab.resolve())
    trial = Trial(chosen, folder, record, OldGeoFleet if chosen.geo else OldFleet)
    trial.load = LightLoad(trial.fleet, chosen.seed)
    try:
        for node in trial.fleet.members:
            chosen.old.unpack(node)
            node.start()
            trial.load.add(node)
        trial.recover()
        story(trial, chosen)
        trial.settle()
        proofs.try_finality(trial, trial.fleet.members[-1])
    finally:
        trial.fleet.stop()
        record.save(folder / "record.jsonl.xz")
    return record


def in_todays_words(record, version):
    """This release adds fields to some records, and words some refusals anew. In nothing else may a record differ."""
    moved, old, new = set(), [], {}
    for call in (call for call in record.of("call") if call.status in (200, 202)):
        if call.path == "/v1/status" and call.answer["version"] == version:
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


def main(story, about):
    parser = argparse.ArgumentParser(prog="scripts/try-upgrade", description=about.splitlines()[0])
    parser.add_argument("packages", type=Path, nargs=2, help="in the order in which they are installed")
    parser.add_argument("lab", type=Path, help="tidewatch-lab, for its links")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--nodes", type=int, default=13, help="at least 10, so that two may be away")
    # Only a fleet with a register has turbines that are safe to board.
    parser.set_defaults(register=True)
    parser.add_argument("--geo", action="store_true", help="behind emulated satellite links")
    parser.add_argument("--kills", choices=["none", "some", "all"], default="some")
    chosen = parser.parse_args()
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if os.getpid() != 1:
        unshare = ["unshare", "-Urnmpf", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*unshare, sys.executable, "-uB", *sys.argv, "--seed", str(chosen.seed)])
    folder = Path(tempfile.mkdtemp(prefix=f"upgrade-{chosen.seed}-"))
    print(f"Seed {chosen.seed}, {chosen.nodes} nodes, in {folder}")
    record = play(chosen, folder, story)
    clean = verdict.report(in_todays_words(record, chosen.new.version))
    print(f"Seed {chosen.seed}: " + ("clean" if clean else f"NOT CLEAN. The record and the logs are in {folder}"))
    if clean:
        shutil.rmtree(folder)
    return clean
