#!/usr/bin/env python3
"""Stories in which every clock of a fleet goes wrong at once. It is run as streams.py is, and needs libfaketime."""

import subprocess
import sys
import time
import uuid
from datetime import datetime

import restores
import streams
from restores import set_clocks, start_with_clock

CASES = {}
SAM, ADA = ("--key", "fleet/people/sam.key"), ("--key", "fleet/people/ada.key")
YEAR = 365 * 86400


def case(story):
    CASES[story.__name__] = story
    return story


def start_on_false_clocks(site, **options):
    site.write_fleet(4, **options)
    set_clocks(site, site.nodes, 0)
    start_with_clock(site, *site.nodes)
    site.await_live(*site.nodes)


def glitch(site, ahead):
    set_clocks(site, site.nodes, ahead)
    time.sleep(15)
    set_clocks(site, site.nodes, 0)
    time.sleep(10)
    site.await_live(*site.nodes)


def doctor_on_the_clock(site, name):
    printed = site.command("doctor", "--dir", site.folder(name))[1]
    return next(line for line in printed.splitlines() if line.split()[1:2] == ["clock"])


@case
def clocks_a_year_fast(site):
    start_on_false_clocks(site, register=True)
    site.must("lockout", "T043", *SAM, node="p001")
    site.must("dispatch", "T043", "C3", *SAM, node="p001")
    site.must("lock-on", "T043", *ADA, node="p001")
    glitch(site, YEAR)
    lockout = site.command("lockout", "T042", *SAM, "--wait", 20, node="p001")[0]
    lock_off = site.command("lock-off", "T043", *ADA, "--wait", 20, node="p001")[0]
    return lockout == lock_off == 0, f"after 15 s of wrong clocks, a lockout exits {lockout} and a lock-off {lock_off}"


@case
def clocks_stretch_a_release(site):
    start_on_false_clocks(site)
    lockout = site.grant("p004", kind="lockout", turbine="T1")
    glitch(site, 240)
    site.cut(["p004"])
    time.sleep(1)
    release = site.propose("p004", kind="release", lockout=lockout)
    time.sleep(240)
    site.heal()
    verdict = site.verdict(release, "p004")
    return verdict["status"] != "final", f"a release that waited four minutes is {verdict['code'] or verdict['status']}"


@case
def the_stewards_set_the_time_after_a_start_a_year_ahead(site):
    site.write_fleet(4, register=True)
    restores.set_clocks(site, site.nodes, 365 * 86400)
    restores.start_with_clock(site, *site.nodes)
    site.await_live(*site.nodes)
    restores.set_clocks(site, site.nodes, 0)
    # libfaketime reads its file again only after a second or two.
    streams.until("every clock to be put right", lambda: all(site.status(it)["clock_alarm"] for it in site.nodes))
    lockout = "lockout", "T042", "--key", "fleet/people/sam.key"
    before = site.command(*lockout, node="p001")[0]
    site.must("motion", "draft", "time.json", "set-time", node="p001")
    for steward in sorted((site.dir / "fleet/stewards").glob("*.key"))[:2]:
        site.must("motion", "approve", "time.json", "--key", steward, "--genesis", "fleet/genesis.json")
    site.must("motion", "propose", "time.json", node="p001")
    time.sleep(10)
    site.await_live(*site.nodes)
    work = [lockout, ("release", *lockout[1:])]
    after = [site.command(*step, node="p002") for step in work]
    lead = datetime.fromisoformat(site.get("/v1/order", "p002")["entries"][-1]["agreed_time"]).timestamp() - time.time()
    is_right = before != 0 and [code for code, _ in after] == [0, 0] and abs(lead) < 30
    return is_right, f"a lockout exits {before} before, and then {after}, with agreed time {lead:.0f} s ahead"


@case
def doctor_blames_one_clock_or_the_source_that_all_share(site):
    start_on_false_clocks(site)
    said = []
    for names, ahead in (["p002"], 600), (site.nodes, 600), (site.nodes, 0):
        set_clocks(site, names, ahead)
        time.sleep(6)
        said += [doctor_on_the_clock(site, "p001"), doctor_on_the_clock(site, "p002")]
        said.append(site.status("p002")["clock_alarm"] or "none")
    own, shared = "Repair its time service", "time source that they share"
    expected = "ok ", own, own, shared, shared, shared, "ok ", "ok ", "none"
    return all(part in line for part, line in zip(expected, said, strict=True)), f"doctor and status said {said}"


def pretend_a_reboot(site):
    """Processes that start from now on, in this case's mount namespace, read another boot id."""
    is_mounted = (site.dir / "boot_id").exists()
    (site.dir / "boot_id").write_text(f"{uuid.uuid4()}\n")
    if not is_mounted:
        subprocess.run(["mount", "--bind", site.dir / "boot_id", "/proc/sys/kernel/random/boot_id"], check=True)


def release_across_a_stop_of_the_fleet(site, is_a_reboot):
    """Every clock is right, but after a reboot nothing shows that. Gives the verdicts on it and on a fresh one."""
    site.found(4)
    old, other = site.grant("p004", kind="lockout", turbine="T1"), site.grant(kind="lockout", turbine="T2")
    site.cut(["p004"])
    streams.until("the cut", lambda: site.status("p004")["state"] != "live")
    release = site.propose("p004", kind="release", lockout=old, expires_in_s=600)
    site.end(*site.nodes)
    if is_a_reboot:
        pretend_a_reboot(site)
    site.heal()
    site.start(*site.nodes)
    site.await_live(*site.nodes)
    fresh = site.propose(kind="release", lockout=other)
    return [it["code"] or it["status"] for it in (site.verdict(release, "p004"), site.verdict(fresh))]


@case
def pending_release_is_refused_when_the_whole_fleet_reboots(site):
    verdicts = release_across_a_stop_of_the_fleet(site, is_a_reboot=True)
    return verdicts == ["time_was_set", "final"], f"the pending release and a fresh one are {verdicts}"


@case
def pending_release_outlasts_a_restart_of_every_process(site):
    verdicts = release_across_a_stop_of_the_fleet(site, is_a_reboot=False)
    return verdicts == ["final", "final"], f"the pending release and a fresh one are {verdicts}"


@case
def lockout_that_expires_while_most_machines_reboot_is_refused(site):
    site.found(4)
    site.grant(kind="lockout", turbine="T1")
    others = list(site.nodes)[1:]
    site.end(*others)
    streams.until("the stall", lambda: site.status("p001")["state"] != "live")
    lockouts = [site.propose(kind="lockout", turbine=f"T{it}", expires_in_s=it) for it in (5, 3600)]
    time.sleep(15)
    pretend_a_reboot(site)
    site.start(*others)
    site.await_live(*site.nodes)
    verdicts = [it["code"] or it["status"] for it in map(site.verdict, lockouts)]
    return verdicts == ["expired", "final"], f"lockouts that last 5 s and an hour are {verdicts}"


@case
def pending_release_outlasts_a_crash_of_most_processes_after_an_earlier_reboot(site):
    site.found(4)
    site.grant(kind="lockout", turbine="T1")
    site.end(*site.nodes)
    pretend_a_reboot(site)
    site.start(*site.nodes)
    site.await_live(*site.nodes)
    lockout = site.grant(kind="lockout", turbine="T2")
    time.sleep(15)
    others = list(site.nodes)[1:]
    site.end(*others)
    release = site.propose(kind="release", lockout=lockout, expires_in_s=600)
    site.start(*others)
    site.await_live(*site.nodes)
    verdict = site.verdict(release)
    return verdict["status"] == "final", f"the release is {verdict['code'] or verdict['status']}"


@case
def lockout_with_a_crew_is_not_dated_before_a_new_fleet_has_a_time(site):
    site.write_fleet(4, register=True)
    site.start("p001")
    streams.until("p001 to answer", lambda: site.get("/v1/status"))
    request = ("lockout", "T042", "--crew", "C3", *SAM)
    code, printed = site.command(*request, "--wait", 1, node="p001")
    site.start(*list(site.nodes)[1:])
    site.await_live(*site.nodes)
    site.must(*request, node="p001")
    verdicts = [it["code"] or it["status"] for it in site.order()]
    return code != 0 and "can't date" in printed and verdicts == ["final"], f"{verdicts}, after: {printed}"


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=restores.Site) if sys.argv[1:] else __doc__)
