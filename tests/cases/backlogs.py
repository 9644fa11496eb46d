"""Backlogs and rushes of decisions, behind geostationary links.

unshare -nm sh -c 'ip link set lo up; python3 backlogs.py BIN_DIR CASE'

Each case runs for two to five minutes, and needs five cores. Play them one at a time.
"""

import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import outside
from outside import Fleet, until

SCENARIO = Path(__file__).resolve().parents[2] / "scenarios/slow-backlog.toml"
HEAL_AT_S = 90
# The links could order it in under 15 s, and the fleet is live within 15 s of the heal.
BACKLOG_WAIT_MAX_S = 90


def backlog_of_a_split_is_final_within_90_s(programs):
    """backlog-1."""
    with tempfile.TemporaryDirectory() as folder:
        words = ["run", SCENARIO, "--seed", "1", "--out", "out", "--tidewatch", programs / "tidewatch"]
        subprocess.run([programs / "tidewatch-lab", *words], cwd=folder, stdout=subprocess.DEVNULL, check=False)
        record = json.loads(Path(folder, "out/record.json").read_text())
    saved = [it for it in record["proposals"] if it["answer"] and "saved" in it["answer"][1]]
    old = [it for it in saved if it["answer"][0] < HEAL_AT_S]
    waits = [it["settled"][0] - HEAL_AT_S if it["settled"] else float("inf") for it in old]
    waiting = sum(wait > 0 for wait in waits)
    return max(waits) <= BACKLOG_WAIT_MAX_S, f"{waiting} were waiting, and the last was final {max(waits):.0f} s later"


@contextmanager
def fleet_of(count: int, programs: Path, register: bool, thin: int = 0):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        fleet = Fleet(programs, Path(folder), 1)
        try:
            fleet.found(count, vessels=max(count // 8, thin), geo=True, register=register, thin=thin, clocks=False)
            yield fleet
        finally:
            fleet.over.set()
            for node in getattr(fleet, "everyone", []):
                node.kill()
            if fleet.links:
                fleet.links.kill()


def each(act, things) -> list:
    with ThreadPoolExecutor(72) as pool:
        return list(pool.map(act, things))


def rush(programs: Path, per_second: int) -> tuple[bool, str]:
    """For 45 s, lockouts as long as signed ones, each of a turbine of its own. Then one a second, for a minute."""
    with fleet_of(45, programs, register=False) as fleet:
        nodes, began, rates, late = fleet.nodes, fleet.now(), [], []

        def ask(n):
            time.sleep(max(0, began + n / per_second - fleet.now()))
            return nodes[n * 7 % 45].propose(kind="lockout", turbine=f"R{n}", reason=f"{n:5} " + "w" * 135).status

        def watch():
            while len(rates) < 10:
                time.sleep(max(0, began + 10 * (len(rates) + 1) - fleet.now()))
                statuses = [it for it in each(lambda node: node.status(), nodes) if it]
                rates.append(max(it["position"] for it in statuses) - sum(rates))
                late.append((sum(it["pending"] for it in statuses), 45 - sum(it["state"] == "live" for it in statuses)))

        def wait(n):
            time.sleep(n)
            asked, node = fleet.now(), nodes[n * 7 % 45]
            node.verdict(node.propose(kind="lockout", turbine=f"N{n}"), 60)
            return fleet.now() - asked

        watcher = fleet.aside(watch)
        answers = each(ask, range(45 * per_second))
        waits = sorted(each(wait, range(55)))
        watcher.join()
        return late[-1][0] < 50 and waits[-1] < 15, (
            f"{answers.count(202)} of {len(answers)} got 202. Entries in each 10 s: {rates}. "
            f"Pending, and nodes not live: {late}. "
            f"Lockouts after the rush waited {waits[27]:.1f} s at the median, and {waits[-1]:.1f} s at most"
        )


def rush_of_150_a_second_leaves_the_order_going(programs):
    """backlog-3."""
    return rush(programs, 150)


def rush_of_150_a_second_leaves_the_order_going_control(programs):
    return rush(programs, 70)


def thin_link_return(programs, decisions):
    """A vessel on 64 kbit/s is cut off while a supervisor signs so many lockouts and releases."""
    outside.THIN_KBIT = outside.THIN_UP_KBIT = 64
    with fleet_of(7, programs, register=True, thin=1) as fleet:
        others, (vessel,) = fleet.nodes, fleet.followers

        def work(number, turns):
            node = others[number % len(others)]
            for _ in range(turns):
                node.decide(kind="release", lockout=node.decide(kind="lockout", turbine=f"T{number}"))

        each(lambda it: work(it, 2), range(10))
        assert until(lambda: (it := vessel.call("GET", "/v1/status", raw=True))["lean"] and it["state"] == "live", 150)
        with fleet.cut([vessel]):
            each(lambda it: work(it, decisions // 140), range(70))
            time.sleep(20)
        healed, position = fleet.now(), others[0].status()["position"]
        until(lambda: (it := vessel.status()).get("state") == "live" and it["position"] >= position, 420)
        took = fleet.now() - healed
        return took < 120, f"the vessel was live {took:.0f} s after the cut"


def thin_link_is_live_within_two_minutes_after_missing_4000_decisions(programs):
    """record-3."""
    return thin_link_return(programs, 4000)


def thin_link_is_live_within_two_minutes_after_missing_4000_decisions_control(programs):
    """Past 4,096 entries, a node fetches the ledger and leaves the entries for later."""
    return thin_link_return(programs, 4400)


CASES = [
    backlog_of_a_split_is_final_within_90_s,
    rush_of_150_a_second_leaves_the_order_going,
    rush_of_150_a_second_leaves_the_order_going_control,
    thin_link_is_live_within_two_minutes_after_missing_4000_decisions,
    thin_link_is_live_within_two_minutes_after_missing_4000_decisions_control,
]

if __name__ == "__main__":
    holds, seen = {it.__name__: it for it in CASES}[sys.argv[2]](Path(sys.argv[1]).resolve())
    print(f"{'held' if holds else 'BROKEN'} {sys.argv[2]}: {seen}")
    sys.exit(not holds)
