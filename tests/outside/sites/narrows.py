"""Where little gets through: a stuck telemetry disk, a long absence, a vote that is needed, and a thin link."""

import json
import os
import subprocess
import time

from boarding import alone, grant
from checks.currency import FOLLOW_S
from client import until
from faults import FINAL_WITHIN_S, apart, blocked, damage, repeated, spoil, stopped
from fleet import shell
from limits import SPREAD_WITHIN_S
from membership import move

from .common import comes_to, save, verdict

STUCK_S = 120
KEYS, VALUE_BYTES = 20, 1000
SHORT_ABSENCE, LONG_ABSENCE = 5, 500
THIN_KBIT = 64


def stuck_telemetry(trial, here, there):
    probe, key = trial.record.probe, f"{here.name}/stuck"
    probe("stuck telemetry", "a write beforehand", save(here, {"key": key, "set": 0}).status, 200)
    tracer = here.tamper_with_flushes(f"delay_enter={STUCK_S}s", here.data / "observed.log")
    began = trial.record.now()
    probe("stuck telemetry", "a write whose flush hangs", save(here, {"key": key, "set": 1}).status, None, 503)
    # The fleet now has no vote to spare.
    with stopped(trial.fleet.others([here, there])[: trial.fleet.spare()]):
        for node in here, there:
            save(there, {"key": f"{there.name}/unstuck", "set": node.name})
            outcome = verdict(node, node.lock_out_unused_turbine())
            probe("stuck telemetry", f"a lockout at {node.name} meanwhile", outcome, "final")
        probe("stuck telemetry", "the flush hung for all that time", trial.record.now() - began < STUCK_S, True)
    tracer.kill()
    comes_to(trial, "stuck telemetry", "a write afterwards", lambda: save(here, {"key": key, "set": 2}).status, 200)


def absence(trial, here, there):
    """Each batch writes over the same registers, and swaps the one element of a set. Nothing in it can be packed."""
    latest = {}

    def write_batch():
        updates = [{"key": f"{there.name}/churn/{n}", "set": os.urandom(VALUE_BYTES // 2).hex()} for n in range(KEYS)]
        members = f"{there.name}/churn/set"
        updates += [{"key": members, "remove": old} for old in latest.get(members, [])]
        updates += [{"key": members, "insert": os.urandom(100).hex()}]
        until(lambda: save(there, *updates).status == 200, FINAL_WITHIN_S)
        latest.update({one["key"]: one.get("set") or [one.get("insert")] for one in updates})

    def is_shown(node):
        values = node.get("/v1/observed", prefix=f"{there.name}/churn/", stale="true").get("values", [])
        return {one["key"]: one["value"] for one in values} == latest

    def bytes_to_catch_up(batches):
        with alone(trial, [here]):
            for _ in range(batches):
                write_batch()
            until(lambda: all(map(is_shown, trial.fleet.others([here]))), SPREAD_WITHIN_S)
            chain = f"chain count {{ type filter hook input priority 10\nip daddr {here.ip} counter\n}}"
            shell("nft", "-f", "-", input=f"table ip count {{\n{chain}\n}}\n")
        is_back = until(lambda: is_shown(here), SPREAD_WITHIN_S)
        trial.record.probe("absence", f"it has the values after {batches} batches", is_back, True)
        rule = json.loads(subprocess.check_output(["nft", "-j", "list", "table", "ip", "count"]))["nftables"][-1]
        shell("nft", "delete table ip count")
        trial.recover()
        return rule["rule"]["expr"][-1]["counter"]["bytes"]

    short, long = map(bytes_to_catch_up, (SHORT_ABSENCE, LONG_ABSENCE))
    missed = LONG_ABSENCE * KEYS * VALUE_BYTES
    what = f"{short} B caught it up after a short absence, and {long} B after missing {missed} B"
    trial.say(what)
    # Half of hexadecimal text is all that packing could save.
    trial.record.probe("absence", what, KEYS * VALUE_BYTES / 2 < long < missed / 10, True)


def epochs(trial, here, there):
    """With no vote to spare, the fleet needs a node whose log was damaged, and crosses the end of an epoch."""
    fleet, probe = trial.fleet, trial.record.probe
    with stopped([here]):
        spoil(trial, here, damage)
    trial.recover()
    vessel = fleet.members[-1]
    away = fleet.others([here, there, vessel])[: fleet.spare()]
    with stopped(away):
        weight = there.get("/v1/members")["members"][0]["weight"]
        for to in weight + 1, weight:
            probe("epochs", f"a weight of {to}", move(trial, there, "weight", there.name, to), 0)
            probe("epochs", "a lockout after that", verdict(here, here.lock_out_unused_turbine()), "final")
    trial.recover()
    holder = fleet.others([vessel])[0]
    with blocked(trial, "but_the_vessel", *apart([holder], fleet.others([holder, vessel]))):
        lockout = holder.lock_out_unused_turbine()
        until(lambda: vessel.get(f"/v1/decisions/{lockout.answer['id']}", stale="true"), FINAL_WITHIN_S)
        holder.kill()
    probe("epochs", "a lockout that only a vessel heard, its author gone", verdict(vessel, lockout), "final")
    holder.start()


def follower(trial, here, there):
    probe, vessel = trial.record.probe, trial.fleet.members[-1]
    office, config = trial.fleet.members[0], vessel.folder / "config.toml"

    def status():
        return vessel.get("/v1/status")

    with repeated(trial, office.lock_out_unused_turbine, 2):
        with stopped([vessel]):
            config.write_text(f"down_kbit = {THIN_KBIT}\n{config.read_text()}")
            time.sleep(20)
        comes_to(trial, "follower", "it is live", lambda: status().get("state"), "live")
        since = trial.record.now()
        for _ in range(3):
            own = vessel.lock_out_unused_turbine()
            probe("follower", "its own lockout", vessel.outcome(own, FOLLOW_S), "final")
            grant(trial, office, kind="lockout", turbine=f"F{next(office.tags)}")
            due = office.get("/v1/status")["position"]
            comes_to(trial, "follower", f"it holds entry {due}", lambda: status()["position"] >= due, True, FOLLOW_S)
    calls = (call for call in trial.record.of("call") if (call.node, call.path) == (vessel.name, "/v1/status"))
    said = [call.answer for call in calls if call.sent > since and call.status == 200]
    probe("follower", "it was live throughout", {one["state"] for one in said} == {"live"}, True)


def narrows(trial):
    for story in stuck_telemetry, absence, epochs, follower:
        trial.recover()
        trial.say(story.__name__)
        story(trial, *trial.chance.sample([node for node in trial.fleet.members if not node.is_vessel], 2))
