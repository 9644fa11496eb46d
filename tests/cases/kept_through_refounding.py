#!/usr/bin/env python3
"""What a refounding, a setting of the time and the move to rules 7 must keep, on real processes.

    python3 kept_through_refounding.py BIN_DIR CASE

Run it in a network namespace of its own. It needs `iptables`, `strace` and libfaketime.
"""

import copy
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import patch

import rosters
from copies import copy_into_place
from operator_cases import install
from rosters import by, cut, heal, holds, poll, shown, until
from tools_cases import adopt_late, get, is_overdue, refound_without_p3, rotate, save, start, values

CASES = {}
PENDING = 4


def with_control(story):
    CASES[story.__name__] = lambda fleet: story(fleet, True)
    CASES[f"{story.__name__}_control"] = lambda fleet: story(fleet, False)
    return story


def is_safe(node, turbine):
    return turbine in get(node, "/v1/lockouts")["safe_to_board"]


def leave_pending(fleet, node, person, *words):
    code, said = shown(fleet, *words, "--key", person, "--wait", 1, *node.flags())
    assert code == PENDING, said
    return said.split()[-1]


def plant_makes_safe(fleet, platform, turbine):
    """Plays a bridge whose plant says "isolated", until that is refused for a person's word or the turbine is safe."""
    bridge = copy.copy(platform)
    bridge.token = fleet.run("token", "issue", "plant", "--role", "telemetry", "--dir", platform.dir).split()[0]
    lockout = get(platform, f"/v1/lockouts/{turbine}")["lockout"]
    line = {"turbine": turbine, "connection": 7, "isolated": lockout["id"], "quiet_s": 0}
    word = {"isolated": True, "connection": 7, "lockout": lockout["id"], "after": lockout["retraction"]}
    first = {"bridge": "plant", "turbines": []}
    ticket = until("a ticket", lambda: bridge.call("/v1/listening", first)[1].get("ticket"))

    def report():
        nonlocal ticket
        ticket = bridge.call("/v1/listening", first | {"ticket": ticket, "turbines": [line]})[1].get("ticket", ticket)

    def say():
        status, answer = bridge.call(f"/v1/turbines/{turbine}/isolation", word)
        return (status == 202 or answer.get("code") == "reported_live") and status

    is_taken = until("an answer to the plant", lambda: report() or say()) == 202
    return is_taken and until(f"{turbine} to be safe", lambda: report() or is_safe(platform, turbine))


# Refounding -----------------------------------------------------------------------------------------


@with_control
def pending_retraction_under_a_key_that_is_left_out(fleet, has_a_new_key):
    """yard-1"""

    def work():
        _, p2, p3, p4, p5 = fleet.nodes
        if has_a_new_key:
            rotate(fleet, p2, p4)
        p2.await_certificate(), get(p3, "/v1/lockouts"), p3.await_certificate()
        p4.end(), p5.end()
        until("the stall", lambda: not p2.is_live())
        for asked in ("ann", "isolated", "T9", "--no-longer"), ("sam", "lockout", "T3"):
            get(p3, f"/v1/decisions/{leave_pending(fleet, p2, *asked)}?stale=true")
        p3.stop(), p3.start()

    p1, p3 = refound_without_p3(fleet, work)
    said = adopt_late(fleet, p3)
    assert said.returncode == 0, said.stderr
    start(p3)
    holds(
        "NOT isolated" in said.stdout or poll(lambda: rosters.is_barred(p1, "T9"), 30 if has_a_new_key else 120),
        "p3 held Ann's NOT isolated of T9 and a lockout of T3. `adopt` has not listed them, and T9 is not barred. "
        f"The order is {rosters.verdicts(p1)}",
    )


@with_control
def pending_revocation_under_a_key_that_is_left_out(fleet, has_a_new_key):
    """yard-1. Ann's phone is stolen during the stall."""

    def work():
        _, p2, p3, p4, p5 = fleet.nodes
        if has_a_new_key:
            rotate(fleet, p2, p4)
        p2.await_certificate(), get(p3, "/v1/lockouts"), p3.await_certificate()
        p4.end(), p5.end()
        until("the stall", lambda: not p2.is_live())
        get(p3, f"/v1/decisions/{leave_pending(fleet, p2, 'cat', 'register', 'revoke', 'ann')}?stale=true")
        p3.stop(), p3.start()

    p1, p3 = refound_without_p3(fleet, work)
    assert adopt_late(fleet, p3).returncode == 0
    start(p3)
    has_ended = lambda: any(it["kind"] in ("revoke", "doubt") and it["status"] == "final" for it in p1.order())
    holds(poll(has_ended, 60), f"Ann's key still signs for everything. The order is {rosters.verdicts(p1)}")


@with_control
def lost_members_reading_under_a_left_out_key_is_kept_in_a_file_and_shown_as_missing(fleet, has_a_new_key):
    """operator-14. Only p3, which is dark at the refounding, holds it. In the control it reaches the new fleet."""

    def work():
        _, p2, p3, p4, _ = fleet.nodes
        if has_a_new_key:
            rotate(fleet, p2, p4)
        save(p2, {"key": "p2/count", "add": 100})
        until("p3 to hold it", lambda: values(p3, "p2/count"))

    p1, p3 = refound_without_p3(fleet, work)
    assert adopt_late(fleet, p3).returncode == 0
    start(p3)
    if not has_a_new_key:
        holds(poll(lambda: values(p1, "p2/count"), 120), "the new fleet lacks what p2 had saved")
        return
    files = poll(lambda: list((p3.dir / "data").glob("left-out-p2-*.json")), 60)
    holds(files, "p3 has kept no file of what it dropped")
    kept = {it["key"]: it["value"] for it in json.loads(files[0].read_text())}
    holds(kept.get("p2/count") == 100, f"the file has {kept}")
    time.sleep(2)  # The drop is flushed within a second.
    p3.stop(), start(p3)
    for node, prefix in (p1, "p2/count"), (p3, "p2/count"), (p3, ""):
        page = get(node, f"/v1/observed?prefix={prefix}")
        holds("p2" in page.get("incomplete", []), f"{node.name} says nothing of what p2 had saved: {page}")


@with_control
def retraction_that_a_failed_disk_owes_at_adopt(fleet, is_refounded):
    """yard-2"""
    p1, p2, p3, p4 = rosters.found_with_a_register(fleet)
    by(fleet, "sam")(p1, "lockout", "T9")
    by(fleet, "sam")(p1, "dispatch", "T9", "C1")
    p1.await_certificate(), get(p2, "/v1/lockouts")
    fault = ["-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:error=EIO"]
    strace = subprocess.Popen(["strace", "-fqq", "-o", os.devnull, "-p", str(p2.process.pid), *fault])
    until("p2's disk to fail", lambda: p2.status().get("disk_failure"))
    p3.end(), p4.end(), cut(p2)
    _, said = shown(fleet, "isolated", "T9", "--no-longer", "--key", "ann", "--wait", 1, *p2.flags())
    assert "disk_failed" in said, said
    # It would start afresh on a sound disk, but not while it can't read its settings.
    settings = (p2.dir / "config.toml").rename(fleet.dir / "config.toml")
    strace.terminate(), strace.wait()
    p2.stop(), heal()
    settings.rename(p2.dir / "config.toml")
    assert (p2.dir / "data/owed-retractions.json").exists()
    if is_refounded:
        fleet.draft_refounding(p1, [p3, p4])
        rosters.adopt_and_start(fleet, [p1, p2])
    else:
        start(p2, p3, p4)
    by(fleet, "sam")(p2, "lockout", "T3")
    holds(
        poll(lambda: rosters.is_barred(p1, "T9"), 30),
        f"p2 saved Ann's NOT isolated as it stopped, and T9 is not barred. The order is {rosters.verdicts(p1)}",
    )


@with_control
def retraction_is_owed_across_a_start_on_a_disk_that_refuses_it_again(fleet, fails_again):
    """A node starts afresh by itself once its disk works. In the control that disk takes the file of what it owes."""
    p1, p2, *_ = rosters.found_with_a_register(fleet)
    by(fleet, "sam")(p1, "lockout", "T9"), by(fleet, "sam")(p1, "dispatch", "T9", "C1")
    p1.await_certificate(), get(p2, "/v1/lockouts")
    fault = ["-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:error=EIO"]
    strace = subprocess.Popen(["strace", "-fqq", "-o", os.devnull, "-p", str(p2.process.pid), *fault])
    until("p2's disk to fail", lambda: p2.status().get("disk_failure"))
    cut(p2)
    _, said = shown(fleet, "isolated", "T9", "--no-longer", "--key", "ann", "--wait", 1, *p2.flags())
    assert "disk_failed" in said, said
    if fails_again:
        (p2.dir / "data/owed-retractions.json").mkdir()
    strace.terminate(), strace.wait()
    until("p2 to start afresh", lambda: (it := p2.status()) and not it.get("disk_failure"), 120)
    heal(), p2.await_voting()
    holds(
        poll(lambda: rosters.is_barred(p1, "T9"), 30),
        "p2 has started afresh without Ann's NOT isolated, and T9 is not barred",
    )


@with_control
def dark_survivors_retraction_of_a_turbine_that_has_moved(fleet, is_moved_first):
    """yard-3"""

    def move():
        (fleet.dir / "change").mkdir()
        rows = "name,latitude,longitude,platform,needs_isolation\nT1,54.3,6.2,p1,false\n"
        (fleet.dir / "change/turbines.csv").write_text(rows)
        by(fleet, "cat", "cy")(p1, "register", "change", "--register", "change")

    def bring_p3():
        assert adopt_late(fleet, p3).returncode == 0
        start(p3)
        until("its retraction", lambda: any(kind == "isolation" for kind, _, _ in rosters.verdicts(p1)))

    p1, p3 = refound_without_p3(fleet, lambda: by(fleet)(fleet.nodes[3], "isolated", "T1", "--no-longer"))
    for step in (move, bring_p3) if is_moved_first else (bring_p3, move):
        step()
    by(fleet, "sam")(p1, "lockout", "T1")
    by(fleet, "sam")(p1, "dispatch", "T1", "C2")
    holds(
        not plant_makes_safe(fleet, p1, "T1"),
        "an operator's NOT isolated was final at p3, which has adopted. The plant alone has made T1 safe to board. "
        f"The order is {rosters.verdicts(p1)}",
    )


@with_control
def unused_folder_that_is_copied_after_adopt(fleet, is_copied):
    """yard-7"""
    p1, p2, p3, p4 = fleet.found(4)
    p1.grant(kind="lockout", turbine="T1"), p1.await_certificate()
    p3.end(), p4.end()
    fleet.draft_refounding(p1, [p3, p4])
    rosters.adopt(fleet, [p1, p2])
    if is_copied:
        copy_into_place(p2)
    p1.start(), p2.start()
    holds(poll(p1.is_live, 60), "both survivors have run for a minute, and the new fleet has not begun")


@with_control
def readings_from_before_a_key_that_is_left_out(fleet, has_a_new_key):
    """yard-8. No client writes under the new key."""
    right = {"p2/alarms": ["GAS"], "p2/count": 100}

    def work():
        _, p2, p3, p4, _ = fleet.nodes
        save(p2, {"key": "p2/count", "add": 100}, {"key": "p2/alarms", "insert": "GAS"})
        until("p3 to have them", lambda: values(p3) == right)
        if has_a_new_key:
            digest = p3.status()["observed_digest"]
            rotate(fleet, p2, p4)
            until("p3 to hear the new key", lambda: p3.status().get("observed_digest", digest) != digest)

    p1, p3 = refound_without_p3(fleet, work)
    assert adopt_late(fleet, p3).returncode == 0
    start(p3)
    holds(
        poll(lambda: values(p1) == right, 30 if has_a_new_key else 120),
        f"p2 saved {right} under a key that the new fleet has. Now p1 has {values(p1)}, and p3 {values(p3)}",
    )


# Rules 7 --------------------------------------------------------------------------------------------


@with_control
def operators_retraction_from_before_rules_7(fleet, is_said_first):
    """yard-4"""
    new, fleet.bin = fleet.bin, Path(os.environ["EARLIER"], "released")
    p1, _, _, p4 = nodes = rosters.found_with_a_register(fleet)
    install(new, nodes)
    by(fleet, "sam")(p1, "lockout", "T1")
    by(fleet, "sam")(p1, "dispatch", "T1", "C2")

    def retract():
        by(fleet)(p4, "isolated", "T1", "--no-longer")

    def bring_in_rules_8():
        until("all to be ready", lambda: all(it["rules"] >= 8 for it in get(p1, "/v1/members")["members"]))
        fleet.motion(p1, "rules", 8)()
        until("rules 8", lambda: all(get(it, "/v1/members")["rules"] == 8 for it in nodes))

    for step in (retract, bring_in_rules_8) if is_said_first else (bring_in_rules_8, retract):
        step()
    holds(not plant_makes_safe(fleet, p4, "T1"), "under rules 8 the plant alone has lifted an operator's NOT isolated")


@with_control
def dark_survivors_bar_from_before_rules_7(fleet, is_brought_first):
    """yard-4. Ann's key is one that the new fleet lacks, so only the bar that p3 brings can count."""
    new, fleet.bin = fleet.bin, Path(os.environ["EARLIER"], "released")

    def work():
        _, p2, _, p4, _ = fleet.nodes
        fleet.run("new", "person", "phone")
        fleet.run("register", "offer", "ann", "phone.pub", *p4.flags())
        get(p2, "/v1/lockouts")
        by(fleet, "phone", "cat", "cy")(p2, "register", "enrol", "ann", "phone.pub")
        by(fleet, "phone")(p2, "isolated", "T1", "--no-longer")

    def bring_p3():
        assert adopt_late(fleet, p3).returncode == 0
        start(p3)
        until("its bar", lambda: any(kind == "doubt" for kind, _, _ in rosters.verdicts(p1)))

    def bring_in_rules_8():
        until("p1 to be ready", lambda: get(p1, "/v1/members")["members"][0]["rules"] >= 8)
        fleet.motion(p1, "rules", 8)()
        until("rules 8", lambda: get(p1, "/v1/members")["rules"] == 8)

    p1, p3 = refound_without_p3(fleet, work, before=lambda: install(new, fleet.nodes[:2] + fleet.nodes[3:]))
    for step in (bring_p3, bring_in_rules_8) if is_brought_first else (bring_in_rules_8, bring_p3):
        step()
    by(fleet, "sam")(p1, "lockout", "T1")
    holds(
        poll(lambda: get(p1, "/v1/lockouts/T1")["lockout"].get("reported_by"), 60),
        "under rules 8 Ann's bar is a plant's",
    )


# Setting the time -----------------------------------------------------------------------------------


def clocks_off_by(fleet, seconds, name="clock"):
    """Sets that clock. What is started within the context that this gives goes by it."""
    (fleet.dir / "next-clock").write_text(f"{seconds:+}")
    faked = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str((fleet.dir / "next-clock").replace(fleet.dir / name)),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    return patch.dict(os.environ, faked)


def put_the_clocks_right(fleet):
    clocks_off_by(fleet, 0)
    until("the clocks' alarm", lambda: all(it.status().get("clock_alarm") for it in fleet.nodes), 120)


@with_control
def time_is_set_by_a_draft_of_two_hours_ago(fleet, is_slow):
    """yard-6. The fleet is five minutes slow, or as much fast."""
    with clocks_off_by(fleet, -300 if is_slow else 300):
        p1, *_ = fleet.found(4)
    p1.grant(kind="dispatch", lockout=p1.grant(kind="lockout", turbine="T1"), crew="C1", due_in_s=3600)
    put_the_clocks_right(fleet)
    with clocks_off_by(fleet, -7200, "two-hours-ago"):
        fleet.run("motion", "draft", *p1.flags(), "time.json", "set-time")
    fleet.approve("motion", "time.json", fleet.stewards)
    fleet.run("motion", "propose", "time.json", *p1.flags())
    holds(
        not poll(lambda: is_overdue(p1), 90 if is_slow else 15),
        f"C1 has just left for an hour, and is called overdue: {get(p1, '/v1/lockouts/T1')['lockout']['dispatch']}",
    )


@with_control
def pending_retraction_by_a_revoked_key_when_the_time_is_set(fleet, is_set):
    """yard-9. The fleet is an hour fast."""
    with clocks_off_by(fleet, 3600):
        p1, p2, *_ = rosters.found_with_a_register(fleet)
        by(fleet, "sam")(p1, "lockout", "T9")
        by(fleet, "sam")(p1, "dispatch", "T9", "C2")
        get(p2, "/v1/lockouts"), cut(p2)
        retraction = leave_pending(fleet, p2, "ann", "isolated", "T9", "--no-longer")
        until("p2 to notice the cut", lambda: not p2.is_live())
        by(fleet, "cat")(p1, "register", "revoke", "ann")
    clocks_off_by(fleet, 0)
    until("the clocks' alarm", lambda: p1.status().get("clock_alarm"), 120)
    if is_set:
        fleet.motion(p1, "set-time")()
    heal()
    until("its verdict", lambda: any(it["id"] == retraction for it in p1.order()), 120)
    holds(
        rosters.is_barred(p1, "T9"),
        f"Ann said NOT isolated before her key was revoked, and T9 is not barred. The order is {rosters.verdicts(p1)}",
    )


# Sheets ---------------------------------------------------------------------------------------------


@with_control
def motion_from_a_sheet_with_two_rows_for_a_turbine(fleet, is_one_unchanged):
    """yard-10"""
    p1, *_ = rosters.found_with_a_register(fleet)
    rows = [f"T1,54.3,6.2,{platform},false\n" for platform in ("p1", "p4" if is_one_unchanged else "p3")]
    (fleet.dir / "change").mkdir()
    (fleet.dir / "change/turbines.csv").write_text("name,latitude,longitude,platform,needs_isolation\n" + "".join(rows))
    if fleet.attempt("motion", "draft", *p1.flags(), "rows.json", "register", "--register", "change").returncode == 0:
        fleet.approve("motion", "rows.json", fleet.stewards)
        code, said = shown(fleet, "motion", "propose", "rows.json", *p1.flags())
        holds(code != 0, f"the sheet gives T1 two platforms, and one of its rows was left out unsaid: {said}")


@with_control
def backup_from_before_a_refounding_starts_or_doctor_names_the_cause(fleet, is_from_before):
    """operator-11. The control's backup is from after the refounding."""
    p1, _, _, p4, p5, p6 = nodes = fleet.found(6)
    back_up = lambda: fleet.run("backup", "--dir", p4.dir, "backup")
    by(fleet)(p1, "lockout", "T9"), p1.await_certificate()
    if is_from_before:
        back_up()
    p5.end(), p6.end(), fleet.draft_refounding(p1, [p5, p6]), rosters.adopt_and_start(fleet, nodes[:4])
    if not is_from_before:
        back_up()
    shutil.copy(p1.dir / "genesis.json", fleet.dir), fleet.motion(p1, "weight", "p1", 2)()
    until("the new roster", (p1.dir / "successions.json").exists)
    p4.stop(), shutil.rmtree(p4.dir), shutil.copytree(fleet.dir / "backup", p4.dir)
    shutil.copy(p1.dir / "successions.json", p4.dir), p4.start()
    is_live = poll(lambda: p4.is_live() or not p4.is_running(), 120) and p4.is_live()
    doctor = fleet.attempt("doctor", "--dir", p4.dir).stdout
    holds(is_live or "refound" in doctor, f"p4 does not start, and `doctor` says: {doctor.splitlines()[0]}")


if __name__ == "__main__":
    rosters.CASES = CASES
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
