"""Fleets that stop deciding, or leave a member unheard, though a supermajority is up.

    stalled_fleets.py BIN_DIR CASE

Each case needs a network namespace of its own, `ip` and `nft`.
"""

import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import rosters
from rosters import Broken, holds, poll, until

CASES = {}
GEO = "10.9.0.1"


def case(story):
    CASES[story.__name__] = story
    return story


def sh(*words, stdin=None):
    subprocess.run(list(map(str, words)), input=stdin, text=True, check=True)


class Node(rosters.Node):
    # Each way, on the lab's links.
    kbit = 2000

    def __init__(self, fleet, number, weight=1, is_vessel=False):
        self.fleet, self.name, self.process = fleet, f"{'v' if is_vessel else 'p'}{number}", None
        self.api, self.dir = f"127.2.0.{number}:7401", fleet.dir / self.name
        self.ip, self.port = (GEO, 7399 + number) if fleet.is_geo else (f"127.1.0.{number}", 7400)
        self.log, self.weight, self.is_vessel = fleet.dir / f"{self.name}.txt", weight, is_vessel
        fleet.run(
            "new",
            "node",
            self.name,
            "--dir",
            self.dir,
            "--api",
            self.api,
            "--peer",
            f"{self.ip}:{self.port}",
            *["--vessel"] * is_vessel,
        )
        card = self.dir / "card.json"
        card.write_text(json.dumps(json.loads(card.read_text()) | {"weight": weight}))
        self.token = fleet.run("token", "issue", "ada", "--role", "operator", "--dir", self.dir).split()[0]

    def lie(self, character):
        self.stop()
        with open(self.log, "a") as log:
            words = [self.fleet.bin / "tidewatch-lab", "liar", "--as", character, "--dir", self.dir]
            self.process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def ask(self):
        """Proposes a lockout of a new turbine, and gives its id."""
        status, record = self.call("/v1/decisions", {"kind": "lockout", "turbine": f"T{next(self.fleet.tags)}"})
        assert status == 202, (self.name, status, record)
        return record["id"]

    def is_final(self, id):
        return self.call(f"/v1/decisions/{id}?stale=true")[1].get("status") == "final"

    def __str__(self):
        it = self.status()
        if "state" not in it:
            return f"{self.name} is down"
        return (
            f"{self.name} is {it['state']} (epoch {it['epoch']}, round {it['round']}, position {it['position']}, "
            f"{it['peers']} peers, {it['pending']} pending{'' if it['voting'] else ', not voting'})"
        )


class Fleet(rosters.Fleet):
    is_geo = False

    def found(self, platforms, vessels=(), before_start=lambda: None):
        """Takes the weights of the platforms, and of the vessels."""
        self.stewards, self.tags = ["s1"], itertools.count(100)
        members = [(it, False) for it in platforms] + [(it, True) for it in vessels]
        self.nodes = [Node(self, number + 1, *it) for number, it in enumerate(members)]
        self.run(
            "fleet",
            "found",
            "genesis.json",
            "--name",
            "test",
            "--trial",
            "--members",
            *[node.dir / "card.json" for node in self.nodes],
            *self.new_stewards(self.stewards),
        )
        for node in self.nodes:
            self.run("join", "--dir", node.dir, "--genesis", "genesis.json")
        before_start()
        if self.is_geo:
            self.emulate_links()
        for node in self.nodes:
            node.start()
        for node in self.nodes:
            until(
                f"{node.name} to be live", lambda: node.is_live() and node.status()["voting"] == (node.weight > 0), 90
            )
        return list(self.nodes)

    def block(self, pairs):
        """Drops all from the first of each pair to the second, and nothing else."""
        rules = [
            "add table ip cuts",
            "add chain ip cuts cuts { type filter hook prerouting priority -350; }",
            "flush chain ip cuts cuts",
        ]
        ends, field = ("udp sport . udp dport", "port") if self.is_geo else ("ip saddr . ip daddr", "ip")
        if pairs := {f"{getattr(a, field)} . {getattr(b, field)}" for a, b in pairs}:
            rules.append(f"add rule ip cuts cuts {ends} {{ {', '.join(pairs)} }} drop")
        sh("nft", "-f", "-", stdin="\n".join(rules) + "\n")

    def only_links(self, links):
        links = {frozenset(it) for it in links}
        self.block(it for it in itertools.permutations(self.nodes, 2) if frozenset(it) not in links)

    def cut(self, *island):
        self.block((a, b) for a, b in itertools.permutations(self.nodes, 2) if (a in island) != (b in island))

    def heal(self):
        self.block([])

    def emulate_links(self):
        """The lab's geostationary links."""
        sh("ip", "address", "add", f"{GEO}/32", "dev", "lo")
        listed = [
            dict(peer=f"{it.ip}:{it.port}", vessel=it.is_vessel, up_kbit=it.kbit, down_kbit=it.kbit)
            for it in self.nodes
        ]
        (self.dir / "links.json").write_text(json.dumps(listed))
        words = [self.bin / "tidewatch-lab", "links", self.dir / "links.json", "--machine", GEO]
        self.links = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert self.links.stdout.readline(), "the links could not be set up"
        knocks = "type filter hook prerouting priority -200\nudp sport > 9400 udp dport 7400-9400 meta mark set 0"
        sh("nft", "-f", "-", stdin=f"table ip knocks {{\nchain knocks {{\n{knocks}\n}}\n}}\n")

    def rotate(self, node, via, *more):
        self.run("new", "key", "--dir", node.dir)
        self.motion(via, "rotate", node.name, node.dir / "next.key.pub", *more)()


def slowly(look):
    return lambda: look() or time.sleep(0.5)


def decides(nodes, after, seconds=130):
    """Each is live, and has a new lockout of the first as final, within two minutes and some slack."""
    until("an answer", lambda: "state" in nodes[0].status())
    id = nodes[0].ask()
    waiting = list(nodes)

    def are_all_back():
        waiting[:] = [it for it in waiting if not (it.is_live() and it.is_final(id))]
        return not waiting

    holds(poll(slowly(are_all_back), seconds), f"{seconds} s after {after}: " + "; ".join(map(str, nodes)))


def with_control(name, about):
    """Makes two cases of a story, with its trigger and without."""

    def enter(story):
        for suffix, trigger in ("", True), ("_control", False):
            CASES[name + suffix] = lambda fleet, trigger=trigger: story(fleet, trigger)
            CASES[name + suffix].__doc__ = about
        return story

    return enter


def await_new_key(node):
    until(f"{node.name} to take its new key", lambda: not (node.dir / "next.key").exists())
    time.sleep(1)
    node.await_voting()


def restart(*nodes):
    for node in nodes:
        node.stop()
    for node in nodes:
        node.start()
    for node in nodes:
        until(f"{node.name} to answer", lambda: "state" in node.status())


# A readmitted member ---------------------------------------------------------------------------------


@with_control("not_isolated_from_a_readmitted_member", "core-1. In the control, p4 was expelled for forked beats.")
def _(fleet, forks_proposals):
    p1, p2, p3, p4 = fleet.found([1, 1, 1, 1])
    p4.lie("fork-proposal" if forks_proposals else "fork")
    until("the expulsion", lambda: all(it.status()["epoch"] == 1 for it in (p1, p2, p3)), 120)
    p4.stop()
    fleet.run("new", "key", "--dir", p4.dir)
    fleet.motion(p1, "readmit", "p4", p4.dir / "next.key.pub", "--weight", 0)()
    p4.start()
    p1.grant(kind="dispatch", lockout=p1.grant(kind="lockout", turbine="W1"), crew="K1")
    until("p4 to be live", slowly(lambda: p4.is_live() and p4.call("/v1/lockouts/W1")[0] == 200), 120)
    status, word = p4.call("/v1/turbines/W1/isolation", {"isolated": False})
    assert status == 202, word
    poll(slowly(lambda: p1.is_final(word["id"])), 130)
    holds(rosters.is_barred(p1, "W1"), f"130 s after p4's NOT isolated, p1 has not barred W1. {p4}; {p1}")
    holds(p1.is_final(word["id"]), f"p4's NOT isolated is pending after 130 s. {p4}")


# Changes of key --------------------------------------------------------------------------------------


def try_to_rotate(fleet, node, via):
    """To refuse the motion would do as well."""
    try:
        fleet.rotate(node, via)
    except AssertionError:
        pass
    time.sleep(10)


@with_control("new_key_for_the_only_platform_that_is_up", "core-2. In the control, the other platform is up.")
def _(fleet, is_other_down):
    p1, p2, *vessels = fleet.found([1, 1], [1, 1, 1])
    if is_other_down:
        p2.end()
    try_to_rotate(fleet, p1, vessels[0])
    decides([*vessels, p1], "p1's new key was final, with four of five up")


@with_control(
    "new_key_for_the_platform_that_joins_the_rest", "core-2. In the control, it is another's key that is changed."
)
def _(fleet, is_the_hubs):
    hub, *rest = nodes = fleet.found([1, 1, 1, 1])
    fleet.only_links((hub, it) for it in rest)
    time.sleep(15)
    decides(nodes, "the cut")
    for number in range(1, 5):
        try_to_rotate(fleet, hub if is_the_hubs else rest[2], rest[0])
        decides([*rest, hub], f"new key number {number} was final, with all four up")


@with_control("platform_returns_after_its_key_was_changed", "core-3. In the control, a weight was changed instead.")
def _(fleet, has_new_key):
    p1, p2, *vessels = fleet.found([1, 1], [1, 1, 1])
    fleet.cut(p2)
    fleet.rotate(p2, p1) if has_new_key else fleet.motion(p1, "weight", "v3", 2)()
    decides([*vessels, p1], "the motion")
    fleet.cut(p1)
    decides([*vessels, p2], "p2 came back and p1 went dark, with four of five up")


@with_control(
    "platform_returns_after_the_vessels_keys_were_changed", "core-3. In the control, one vessel keeps its key."
)
def _(fleet, have_all_new_keys):
    p1, p2, *vessels = fleet.found([1, 1], [1, 1])
    fleet.cut(p2)
    for vessel in vessels if have_all_new_keys else vessels[:1]:
        fleet.rotate(vessel, p1)
        await_new_key(vessel)
        decides([p1, *vessels], "a vessel's new key")
    fleet.cut(p1)
    decides([*vessels, p2], "p2 came back and p1 went dark, with three of four up")


# Members that are reached through others -------------------------------------------------------------


@with_control("no_head_when_the_relay_dies", "core-4. In the control, it is the other platform that dies.")
def _(fleet, is_the_relay):
    p1, p2, *vessels = fleet.found([1, 0], [1] * 8)
    (p1 if is_the_relay else p2).end()
    time.sleep(15)
    id = vessels[0].ask()
    holds(poll(slowly(lambda: vessels[0].is_final(id)), 130), f"a lockout is pending after 130 s. {vessels[0]}; {p2}")


@with_control("no_head_behind_a_platform_with_a_full_disk", "core-4. In the control, the relay stays up.")
def _(fleet, does_relay_die):
    (disk := fleet.dir / "p2").mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "disk", disk)
    p1, p2, *vessels = fleet.found([1, 1], [1] * 8)
    shrink = lambda: subprocess.run(
        ["mount", "-o", f"remount,size={shutil.disk_usage(disk).used}", disk], capture_output=True
    )
    until("a full disk", lambda: shrink().returncode == 0)
    until("p2 to notice", slowly(lambda: vessels[0].ask() and p2.status().get("disk_failure")), 120)
    if does_relay_die:
        p1.end()
    time.sleep(15)
    id = vessels[0].ask()
    holds(poll(slowly(lambda: vessels[0].is_final(id)), 130), f"a lockout is pending after 130 s. {vessels[0]}; {p2}")


@with_control("vessel_restarts_behind_a_platform_with_no_weight", "core-5. In the control, that platform has weight 1.")
def _(fleet, is_weightless):
    p1, p2, *vessels = fleet.found([1, 0 if is_weightless else 1], [3, 3, 1])
    p1.end()
    time.sleep(15)
    restart(vessels[-1])
    decides([*vessels, p2], "v5 was started again, with p1 down and nothing cut")


@with_control(
    "vessel_with_no_weight_when_one_platform_dies", "core-5. In the control, the other platform has weight 1."
)
def _(fleet, is_weightless):
    p1, p2, *vessels = fleet.found([1, 0 if is_weightless else 1], [1, 1, 1, 0])
    p1.end()
    time.sleep(45)
    decides([*vessels, p2], "p1 had been down for 45 s, with nothing cut")


@with_control("cold_start_of_a_chain_of_eight", "core-6. In the control, nobody is started again.")
def _(fleet, is_restarted):
    nodes = fleet.found([1] * 8)
    fleet.only_links(zip(nodes, nodes[1:]))
    time.sleep(15)
    decides(nodes, "the cut")
    if is_restarted:
        restart(*nodes)
    decides(nodes, "all eight were started again")


@with_control("one_restart_at_the_end_of_a_chain_of_five", "core-6. In the control, it is the one in the middle.")
def _(fleet, is_at_the_end):
    *nodes, p6, p7 = fleet.found([1] * 7)
    p6.end(), p7.end()
    fleet.only_links(zip(nodes, nodes[1:]))
    time.sleep(15)
    decides(nodes, "the cut")
    restart(nodes[4 if is_at_the_end else 2])
    decides(nodes, "one restart, with five of seven up")


# The guard on dials ----------------------------------------------------------------------------------


@with_control("vessel_dials_a_platform_that_has_moved", "core-7. In the control, the platform keeps its address.")
def _(fleet, has_moved):
    p1, p2, vessel = nodes = fleet.found([2, 1], [1])
    p1.stop()
    if has_moved:
        config = p1.dir / "config.toml"
        config.write_text(config.read_text().replace(p1.ip, "127.1.0.101"))
        p1.ip = "127.1.0.101"
    fleet.only_links([(p1, p2), (p2, vessel)])
    p1.start()
    decides(nodes[::-1], "p1 came back")
    time.sleep(220)
    p2.end()
    time.sleep(15)
    fleet.heal()
    decides([vessel, p1], "every link was mended, with a weight of three of four up")


# Counting heads --------------------------------------------------------------------------------------


@with_control("many_vessels_when_one_of_two_platforms_dies", "core-8. In the control, it is the other that dies.")
def _(fleet, is_the_relay):
    nodes = fleet.found([1, 1], [1] * 36)
    nodes.pop(0 if is_the_relay else 1).end()
    time.sleep(10)
    id = nodes[0].ask()
    left = lambda: [it for it in nodes if not (it.is_live() and it.is_final(id))]
    holds(poll(slowly(lambda: not left()), 130), f"after 140 s, {nodes[0]}, but " + "; ".join(map(str, left())))


@with_control("bluffers_with_no_weight", "core-9. In the control, only one of the two lies.")
def _(fleet, do_both_lie):
    p1, p2, p3, *weightless = fleet.found([1, 1, 1, 0, 0])

    def median_seconds():
        def once(node):
            began = time.monotonic()
            node.grant(kind="lockout", turbine=f"T{next(fleet.tags)}")
            return time.monotonic() - began

        return sorted(map(once, (p1, p2, p3)))[1]

    calm = median_seconds()
    for node in weightless[: 1 + do_both_lie]:
        node.lie("bluff")
    time.sleep(10)
    slowed = median_seconds()
    holds(slowed < 8 * max(calm, 1), f"a lockout took {calm:.1f} s, and takes {slowed:.1f} s with liars of no weight")


@case
def release_that_only_two_of_four_cited_before_a_stall_expires(fleet):
    """The other two die while the fleet rests between rounds, so the first two have yet to sign."""
    fleet.is_geo = True
    p1, _, p3, p4 = fleet.found([1] * 4)
    lockout = p1.grant(kind="lockout", turbine="T1")
    p1.await_certificate()
    time.sleep(7)
    last = p1.status()["round"]
    until("a round to end", lambda: p1.status()["round"] > last)
    time.sleep(0.3)
    p3.end(), p4.end()
    time.sleep(0.5)
    status, record = p1.call("/v1/decisions", {"kind": "release", "lockout": lockout, "expires_in_s": 10})
    assert status == 202, record
    time.sleep(30)
    p3.start()

    def verdict():
        seen = p1.call(f"/v1/decisions/{record['id']}?stale=true")[1]
        return seen.get("status") in ("final", "refused") and (seen["code"] or "final")

    code = until("a verdict", slowly(verdict), 130)
    holds(code == "expired", f"a release that lasts 10 s is {code} after a stall of 30 s")


@case
def platform_taken_back_from_a_forger_joins_the_rest(fleet):
    p1, p2, *vessels = fleet.found([1, 1], [1, 1, 1])
    p1.lie("forge")
    for vessel in vessels:
        vessel.grant(kind="lockout", turbine=f"T{next(fleet.tags)}")
    time.sleep(15)
    p1.end()
    fleet.rotate(p1, p2, "--stolen")
    p1.start()
    await_new_key(p1)
    decides([*vessels, p1, p2], "p1's new key")
    p2.end()
    time.sleep(10)
    decides([*vessels, p1], "p2 went down, with four of five up and linked")


def play(bin, name):
    sh("ip", "link", "set", "lo", "up", "mtu", 1500)
    fleet = Fleet(Path(bin).resolve(), Path(tempfile.mkdtemp(prefix="core-")))
    try:
        CASES[name](fleet)
        outcome, code = f"held {name}", 0
    except Broken as complaint:
        outcome, code = f"BROKEN {name}: {complaint}", 1
    except Exception as mishap:
        traceback.print_exc()
        outcome, code = f"ERROR {name}: could not finish: {mishap!r}", 2
    finally:
        for node in fleet.nodes:
            node.end()
    if not (code and os.environ.get("KEEP_FOLDERS")):
        shutil.rmtree(fleet.dir, ignore_errors=True)
    else:
        outcome += f" [{fleet.dir}]"
    print(outcome, flush=True)
    return code


if __name__ == "__main__":
    sys.exit(play(*sys.argv[1:]) if len(sys.argv) == 3 else __doc__)
