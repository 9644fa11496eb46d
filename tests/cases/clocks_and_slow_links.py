#!/usr/bin/env python3
"""Stories of wrong clocks, IPv6 and slow links."""

import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import partial
from pathlib import Path

import edges
import restores
import streams
from clocks import SAM, YEAR, doctor_on_the_clock
from networks import Sea, is_live, links, sh
from restores import set_clocks, start_with_clock
from streams import until, within

CASES = {}
# The promised two minutes, and some slack.
RETURN_SECONDS = 125


def with_control(story):
    """Makes two cases of a story, with its trigger and without."""
    CASES[story.__name__] = partial(story, trigger=True)
    CASES[f"{story.__name__}_control"] = partial(story, trigger=False)
    return story


# IPv6


def on_ipv6(site):
    """Four platforms and a vessel, each with one IPv6 address. Gives the sea, and those addresses for the roster."""
    sea = Sea(site, vessels=1)
    for n, name in enumerate(sea.names, 1):
        sea.uplink(name)
        sh(f"ip addr add 2001:db8:{n}::1/64 dev {name}-up1 nodad; ip addr add fe80::1/64 dev {name}-up1 nodad")
        sh(f"ip -4 addr flush up1; ip addr add 2001:db8:{n}::2/64 dev up1 nodad", name)
        sh("ip route add default via fe80::1 dev up1", name)
    return sea, {name: f"[2001:db8:{n}::2]:7400" for n, name in enumerate(sea.names, 1)}


def does_its_work(site, name, after, seconds=RETURN_SECONDS):
    """A lockout that is saved there becomes final, and the node is live."""
    until("its API", lambda: site.status(name))
    lockout = site.propose(name, kind="lockout", turbine=f"T{random.randrange(10**9)}")

    def verdict():
        return site.get(f"/v1/decisions/{lockout}?stale=true", name)["status"]

    is_well = within(seconds, lambda: verdict() == "final" and is_live(site, name))
    standing = f"{name} is {site.status(name)['state']}, linked to {list(links(site, name))}"
    return is_well, f"after {after}, {standing}. Its lockout is {verdict()}"


@with_control
def a_new_ipv6_prefix(site, trigger):
    """verdict-1. The old address stays on the machine, deprecated, as RFC 4862 has it. In the control it is deleted."""
    sea, peers = on_ipv6(site)
    sea.found(peers=peers)
    sea.await_live()
    sh("ip addr del 2001:db8:1::1/64 dev p001-up1; ip addr add 2001:db8:77::1/64 dev p001-up1 nodad")
    sh("ip addr add 2001:db8:77::2/64 dev up1 nodad", "p001")
    old = "2001:db8:1::2/64 dev up1"
    sh(f"ip addr change {old} nodad preferred_lft 0 valid_lft 7200" if trigger else f"ip addr del {old}", "p001")
    until("the machine to use its new address", lambda: "2001:db8:77::2" in sh("ip route get 2001:db8:2::2", "p001"))
    return does_its_work(site, "p001", "its provider gave it a new prefix")


@with_control
def uplinks_with_temporary_ipv6_addresses(site, trigger):
    """verdict-2. The platforms name their uplink, which has a temporary address (RFC 8981) beside the roster's."""
    sea, peers = on_ipv6(site)
    platforms = sea.names[:4]
    for n, name in enumerate(platforms if trigger else [], 1):
        sh("sysctl -qw net.ipv6.conf.up1.use_tempaddr=2 net.ipv6.conf.up1.accept_dad=0", name)
        sh(f"ip addr change 2001:db8:{n}::2/64 dev up1 nodad mngtmpaddr", name)
        until("a temporary address", partial(sh, "ip -6 addr show dev up1 temporary -tentative", name))
    sea.found(peers=peers, last=dict.fromkeys(platforms, '[[uplink]]\ninterface = "up1"\n'))
    return does_its_work(site, "v001", "the fleet's first start")


# Setting the time


def overdue(site):
    return [it["turbine"] for it in site.get("/v1/alarms", "p002")["alarms"] if it["kind"] == "overdue"]


def crew_due_in(site, seconds, ahead):
    """In a fleet that started on clocks so far ahead, which are right again. Gives when the crew is truly due."""
    site.write_fleet(4)
    set_clocks(site, site.nodes, ahead)
    start_with_clock(site, *site.nodes)
    site.await_live(*site.nodes)
    set_clocks(site, site.nodes, 0)
    site.grant(kind="dispatch", lockout=site.grant(kind="lockout", turbine="T1"), crew="C1", due_in_s=seconds)
    return time.time() + seconds


def draft_the_time(site):
    site.must("motion", "draft", "time.json", "set-time", node="p001")


def pass_the_time(site):
    site.approve("motion", "time.json")
    site.must("motion", "propose", "time.json", node="p001")
    time.sleep(5)
    site.await_live(*site.nodes)


def due_moved_by(site, due):
    shown = site.get("/v1/lockouts/T1", "p002")["lockout"]["dispatch"]["due"]
    return round(datetime.fromisoformat(shown).timestamp() - due)


@with_control
def setting_the_time_ends_an_overdue_alarm(site, trigger):
    """verdict-3. The crew has been out for longer than the fleet's time is ahead. In the control that is a day."""
    due = crew_due_in(site, 80, ahead=75 if trigger else 86400)
    until("the alarm", lambda: time.time() > due + 5 and overdue(site), 120)
    draft_the_time(site)
    pass_the_time(site)
    alarms = overdue(site)
    return alarms == ["T1"], f"the crew is still out, and overdue are {alarms}. It is due {due_moved_by(site, due):+} s"


@with_control
def stewards_take_a_while_to_set_the_time(site, trigger):
    """verdict-3. They approve the motion a minute after it was drafted. In the control they do so at once."""
    due = crew_due_in(site, 110, ahead=86400)
    draft_the_time(site)
    time.sleep(60 * trigger)
    pass_the_time(site)
    alarms, moved = overdue(site), due_moved_by(site, due)
    said = f"with {due - time.time():.0f} s to go, overdue are {alarms}. It is due {moved:+} s"
    return abs(moved) < 20 and not alarms, said


# One node's time


@with_control
def a_node_starts_on_a_clock_55_s_fast(site, trigger):
    """verdict-4. In the control its clock takes the same step once the node is live."""
    site.write_fleet(4)
    set_clocks(site, site.nodes, 0)
    set_clocks(site, ["p002"], 55 * trigger)
    start_with_clock(site, *site.nodes)
    site.await_live(*site.nodes)
    time.sleep(2)
    set_clocks(site, ["p002"], 55)
    alarm = within(30, lambda: site.status("p002")["clock_alarm"])
    return alarm, f"its clock_alarm is {alarm}, and doctor says: {doctor_on_the_clock(site, 'p002')}"


@with_control
def a_fresh_release_after_a_restart_in_a_cut(site, trigger):
    """verdict-5. Every clock is right, and the link is back at once. In the control the node does not restart."""
    site.found(4)
    lockout = site.grant("p004", kind="lockout", turbine="T1")
    site.cut(["p004"])
    time.sleep(65)
    if trigger:
        site.end("p004")
        site.start("p004")
        until("its API", lambda: site.status("p004"))
    asked, release = time.monotonic(), site.propose("p004", kind="release", lockout=lockout, expires_in_s=60)
    site.heal()
    verdict = site.verdict(release, "p004")
    said = f"a release that may wait 60 s, and waited {time.monotonic() - asked:.0f},"
    return verdict["status"] == "final", f"{said} is {verdict['code'] or verdict['status']}"


# A start on unset clocks


def says_safe(site, name, path):
    """At any time in the first 20 s of a node that has just started."""

    def look():
        status, answer = site.call("GET", f"/v1/lockouts/{path}", node=name)
        return status == 200 and ("permit" in path or answer["safe_to_board"])

    return within(20, look)


@with_control
def a_proving_lapses_in_a_blackout(site, trigger):
    """verdict-6. The machines come back with their clocks unset. In the control the clocks are right."""
    site.write_fleet(4, register=True)
    set_clocks(site, site.nodes, 0)
    start_with_clock(site, *site.nodes)
    site.await_live(*site.nodes)
    site.must("lockout", "T042", *SAM, node="p001")
    site.must("dispatch", "T042", "C3", *SAM, node="p001")
    prove = "prove-dead", "T042", "--for", 1, *SAM, "--key", "fleet/people/cat.key"
    site.must(*prove, node="p001")
    until("a permit", lambda: site.call("GET", "/v1/lockouts/T042/permit")[0] == 200)
    site.end(*site.nodes)
    set_clocks(site, site.nodes, -20 * YEAR * trigger)
    time.sleep(75)
    start_with_clock(site, *site.nodes)
    paths = [f"T042{part}{how}" for part in ("", "/permit") for how in ("", "?proof_wait=25", "?stale=true")]
    with ThreadPoolExecutor(len(paths) * len(site.nodes)) as pool:
        reads = [(path, pool.submit(says_safe, site, name, path)) for name in site.nodes for path in paths]
    if wrong := Counter(path for path, read in reads if read.result()):
        return False, f"a proving that has lapsed still counts. So many nodes said safe to board: {dict(wrong)}"
    until("a new proving", lambda: site.command(*prove, node="p001")[0] == 0)
    is_safe = within(20, lambda: site.get("/v1/lockouts/T042")["safe_to_board"])
    return is_safe, f"it was not safe to board. After a new proving that is {is_safe}"


if __name__ == "__main__":
    if not sys.argv[1:]:
        sys.exit(__doc__)
    edges.BIN = Path(sys.argv[1]).resolve()
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=restores.Site))
