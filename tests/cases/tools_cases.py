#!/usr/bin/env python3
"""The operator's and the stewards' tools, on real processes.

    python3 tools_cases.py BIN_DIR CASE

Run it in a network namespace of its own. It needs `iptables`, `strace` and libfaketime.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import patch

import rosters
from rosters import by, holds, poll, shown, until

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def get(node, path):
    return until(f"{node.name} to answer {path}", lambda: (it := node.call(path))[0] == 200 and it[1], 90)


def save(node, *updates):
    until("a write", lambda: node.call("/v1/observed", {"updates": updates})[0] == 200)


def values(node, prefix=""):
    return {it["key"]: it["value"] for it in get(node, f"/v1/observed?prefix={prefix}")["values"]}


def start(*nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        until(f"{node.name} to be live", node.is_live, 90)


def rotate(fleet, node, via):
    fleet.run("new", "key", "--dir", node.dir)
    fleet.motion(via, "rotate", node.name, node.dir / "next.key.pub")()
    until("its new key", lambda: not (node.dir / "next.key").exists())
    time.sleep(1)
    node.await_voting()


# A survivor that was dark at a refounding -----------------------------------------------------------


def refound_without_p3(fleet, work, before=lambda: None):
    """C1 is on T9. p1 is down during `work`. Of the rest only p3 survives, which has no vote and is dark."""
    p1, p2, p3, p4, p5 = rosters.found_with_a_register(fleet, 5)
    fleet.motion(p1, "weight", "p3", 0)()
    by(fleet, "sam")(p1, "lockout", "T9")
    by(fleet, "sam")(p1, "dispatch", "T9", "C1")
    before()
    p1.await_certificate()
    p1.stop()
    work()
    p2.await_certificate()
    until("p3 to have it", lambda: p3.status().get("position") == p2.status()["position"])
    time.sleep(3)
    for node in fleet.nodes:
        node.end()
    p1.start()
    until("p1", lambda: p1.status().get("name"))
    fleet.draft_refounding(p1, [p2, p4, p5])
    rosters.adopt_and_start(fleet, [p1])
    shutil.copy(p1.dir / "genesis.json", fleet.dir)
    return p1, p3


def adopt_late(fleet, node):
    return fleet.attempt("refound", "adopt", "new.json", "--dir", node.dir, "--abandon-later-decisions")


def a_left_out_retraction(fleet, twist):
    def work():
        _, p2, p3, p4, p5 = fleet.nodes
        if twist == "person's key":
            rosters.enrol(fleet, "ann", p4, p5)
        if twist == "node's key":
            rotate(fleet, p2, p4)
        by(fleet, "fresh" if twist == "person's key" else "ann")(p2, "isolated", "T9", "--no-longer")
        until("p3 to know", lambda: get(p3, "/v1/lockouts/T9")["isolation_state"]["state"] == "not_isolated")
        if twist == "gap":
            for number in range(1, 4):
                by(fleet, "sam")(p2, "lockout", f"T{number}")
                p2.await_certificate()
            p3.lose_disk()
            start(p3)

    p1, p3 = refound_without_p3(fleet, work)
    for file in (p3.dir / "data").glob("archive*") if twist == "gap" else []:
        file.unlink()
    said = adopt_late(fleet, p3)
    assert said.returncode == 0, said.stderr
    start(p3)
    is_barred = poll(lambda: rosters.is_barred(p1, "T9"), 25)
    holds(
        is_barred,
        f"Ann's NOT isolated of T9 was final at p3, which has adopted and is live. T9 is not barred. At p3 it is "
        f"{get(p3, '/v1/lockouts/T9')['isolation_state']['state']}, and its permit gets "
        f"{p3.call('/v1/lockouts/T9/permit')[0]}. The order is {rosters.verdicts(p1)}",
    )


@case
def a_dark_survivor_restores_a_retraction_under_a_persons_new_key(fleet):
    a_left_out_retraction(fleet, "person's key")


@case
def a_dark_survivor_restores_a_retraction_from_a_node_with_a_new_key(fleet):
    a_left_out_retraction(fleet, "node's key")


@case
def a_dark_survivor_restores_a_retraction_that_only_its_ledger_has(fleet):
    a_left_out_retraction(fleet, "gap")


@case
def a_dark_survivor_restores_a_retraction_control(fleet):
    a_left_out_retraction(fleet, None)


def a_survivor_brings_its_crew(fleet, meanwhile, before=lambda: None):
    def work():
        meanwhile()
        by(fleet, "sam")(fleet.nodes[1], "lockout", "T1")
        by(fleet, "sam")(fleet.nodes[1], "dispatch", "T1", "C2")

    p1, p3 = refound_without_p3(fleet, work, before)
    said = adopt_late(fleet, p3)
    holds(said.returncode == 0, f"only p3 knows that C2 is on T1, and it can't adopt: {said.stderr.strip()}")
    start(p3)
    rosters.comes_to_protect(p1, "T1", "C2")


@case
def a_dark_survivor_that_saw_new_keys_adopts(fleet):
    def meanwhile():
        _, p2, _, p4, p5 = fleet.nodes
        for node, via in (p2, p4), (p4, p5), (p5, p2):
            rotate(fleet, node, via)

    a_survivor_brings_its_crew(fleet, meanwhile)


def prove_t9_dead(fleet):
    by(fleet, "sam", "cat")(fleet.nodes[0], "prove-dead", "T9", "--for", 240)


@case
def a_dark_survivor_that_saw_the_time_set_adopts(fleet):
    a_survivor_brings_its_crew(fleet, lambda: fleet.motion(fleet.nodes[1], "set-time")(), lambda: prove_t9_dead(fleet))


@case
def a_dark_survivor_that_saw_another_motion_adopts_control(fleet):
    meanwhile = lambda: fleet.motion(fleet.nodes[1], "address", "p3")()
    a_survivor_brings_its_crew(fleet, meanwhile, lambda: prove_t9_dead(fleet))


def an_overdue_crew_is_refounded(fleet, is_left_out):
    p1, p2, p3, p4, p5 = fleet.found(5)
    fleet.motion(p1, "weight", "p3", 0)()
    lockout = p2.grant(kind="lockout", turbine="T1")
    get(p1, "/v1/lockouts/T1")
    p1.await_certificate()
    fleet.draft_refounding(p1, [p2, p4, p5])
    if is_left_out:
        p1.stop()
    p2.grant(kind="dispatch", lockout=lockout, crew="C1", due_in_s=40, expires_in_s=600)
    until("C1 to be overdue", lambda: time.sleep(1) or is_overdue(p3), 90)
    for node in fleet.nodes:
        node.end()
    rosters.adopt_and_start(fleet, [p1])
    assert adopt_late(fleet, p3).returncode == 0
    start(p3)
    rosters.comes_to_protect(p3, "T1", "C1")
    holds(poll(lambda: is_overdue(p3), 15), "C1 was overdue. It has been restored, and is no longer called overdue")


@case
def a_crew_that_is_restored_stays_overdue(fleet):
    an_overdue_crew_is_refounded(fleet, is_left_out=True)


@case
def a_crew_that_a_refounding_keeps_stays_overdue_control(fleet):
    an_overdue_crew_is_refounded(fleet, is_left_out=False)


# Clocks ---------------------------------------------------------------------------------------------


def is_overdue(node):
    return any(it["kind"] == "overdue" for it in get(node, "/v1/alarms")["alarms"])


def found_on_fast_clocks(fleet, seconds):
    """The clocks are then put right, and the fleet keeps its time."""
    clock, right = fleet.dir / "clock", fleet.dir / "right"
    clock.write_text(f"+{seconds}")
    right.write_text("+0")
    faked = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with patch.dict(os.environ, faked):
        nodes = fleet.found(4)
    nodes[0].grant(kind="lockout", turbine="T0")
    right.replace(clock)
    time.sleep(3)  # libfaketime keeps what it has read for a second or two.
    return nodes


def set_the_time_under_a_crew(fleet, seconds_out):
    p1, *_ = found_on_fast_clocks(fleet, 50)
    p1.grant(kind="dispatch", lockout=p1.grant(kind="lockout", turbine="T1"), crew="C1", due_in_s=80)
    due = time.monotonic() + 80
    time.sleep(seconds_out)
    fleet.motion(p1, "set-time")()
    time.sleep(max(0, due - time.monotonic()))
    is_raised = poll(lambda: time.sleep(0.5) or is_overdue(p1), due + 25 - time.monotonic())
    holds(is_raised, "the stewards set the time while C1 was out. It is 25 s late, and is not called overdue")


@case
def setting_the_time_does_not_put_off_a_crew_that_has_long_been_out(fleet):
    set_the_time_under_a_crew(fleet, seconds_out=55)


@case
def setting_the_time_does_not_put_off_a_crew_that_has_just_left_control(fleet):
    set_the_time_under_a_crew(fleet, seconds_out=10)


def a_refused_motion_is_proposed_again(fleet, is_the_time_set):
    """The fleet is a month fast, so the stewards' override is refused as lapsed."""
    p1, *_ = found_on_fast_clocks(fleet, 30 * 86400)
    lockout = p1.grant(kind="lockout", turbine="T1")
    file = approved(fleet, p1, "override.json", "--reason", "its holder is away", "override", lockout)
    code, said = propose(fleet, p1, file)
    assert code == 3 and "motion_lapsed" in said, said
    if is_the_time_set:
        fleet.motion(p1, "set-time")()
    time.sleep(10)
    code, said = propose(fleet, p1, file)
    holds(code == 3, f"an override that was refused is proposed again, and gets exit {code}: {said}")
    assert get(p1, "/v1/lockouts/T1")["lockout"]["id"] == lockout


@case
def a_motion_that_was_refused_as_lapsed_stays_so_when_the_time_is_set(fleet):
    a_refused_motion_is_proposed_again(fleet, is_the_time_set=True)


@case
def a_motion_that_was_refused_as_lapsed_stays_so_control(fleet):
    a_refused_motion_is_proposed_again(fleet, is_the_time_set=False)


def a_survivor_is_behind(fleet, seconds_fast):
    """p2 is dark from before the time is set. The draft ends in a decision that no certificate covers."""
    p1, p2, p3, p4 = found_on_fast_clocks(fleet, seconds_fast)
    p2.await_certificate()
    rosters.cut(p2)
    assert p2.call("/v1/decisions", {"kind": "lockout", "turbine": "T2"})[0] == 202
    p2.stop(), rosters.heal()
    fleet.motion(p1, "set-time")()
    fleet.motion(p1, "weight", "p2", 0)()
    draft = fleet.dir / "new.json"

    def has_a_tail():
        draft.unlink(missing_ok=True)
        p1.grant(kind="lockout", turbine=f"W{time.time_ns()}")
        fleet.draft_refounding(p1, [p3, p4])
        return json.loads(draft.read_text())["tail"]

    until("a draft with a tail", has_a_tail)
    p3.end(), p4.end()
    rosters.adopt_and_start(fleet, [p1])
    said = adopt_late(fleet, p2)
    holds(said.returncode == 0, f"p2 is only behind, and has saved a lockout. It can't adopt: {said.stderr.strip()}")
    start(p2)
    get(p1, "/v1/lockouts/T2")


@case
def a_dark_survivor_that_missed_a_fall_of_the_time_adopts(fleet):
    a_survivor_is_behind(fleet, seconds_fast=86400)


@case
def a_dark_survivor_that_missed_no_fall_of_the_time_adopts_control(fleet):
    a_survivor_is_behind(fleet, seconds_fast=0)


def a_permit_after_a_motion(fleet, *act):
    """T9 has no platform, and is proved dead. Gives its state, and what a new permit says of a proving."""
    p1, *_ = rosters.found_with_a_register(fleet)
    by(fleet, "sam")(p1, "lockout", "T9")
    prove_t9_dead(fleet)
    by(fleet, "sam")(p1, "dispatch", "T9", "C1")
    fleet.motion(p1, *act)()
    p1.await_certificate()
    state = get(p1, "/v1/lockouts/T9")["isolation_state"]["state"]
    _, permit = until("an answer", lambda: (it := p1.call("/v1/lockouts/T9/permit"))[0] in (200, 409) and it)
    return state, permit.get("proved_dead")


@case
def no_new_permit_rests_on_a_proving_that_setting_the_time_has_voided(fleet):
    state, proving = a_permit_after_a_motion(fleet, "set-time")
    holds(
        not proving, f"the proving is void and T9 is {state}, but a new permit says that it is proved dead: {proving}"
    )


@case
def a_new_permit_rests_on_a_proving_that_stands_control(fleet):
    state, proving = a_permit_after_a_motion(fleet, "weight", "p3", 2)
    holds(state == "isolated" and proving, f"T9 is {state}, and its permit has {proving}")


# History after a refounding -------------------------------------------------------------------------


def a_lost_members_history(fleet, writes_in_the_stall):
    """p5 writes 1, is cut off, writes 90, and is lost."""
    p1, p2, p3, p4, p5 = fleet.found(5)

    def write():
        save(p5, {"key": "p5/gas", "set": 1})
        until("p1 to have it", lambda: values(p1))
        rosters.cut(p5)
        save(p5, {"key": "p5/gas", "set": 90})

    values(p1)
    if not writes_in_the_stall:
        write()
    time.sleep(3)
    p1.grant(kind="lockout", turbine="T1")
    p1.await_certificate()
    p3.end(), p4.end()
    time.sleep(3)
    if writes_in_the_stall:
        write()
    p5.end()
    fleet.draft_refounding(p1, [p3, p4, p5])
    rosters.adopt_and_start(fleet, [p1, p2])
    page = get(p1, "/v1/observed/history?key=p5/gas")
    assert [it["update"]["set"] for it in page["updates"]] == [1], page
    holds(page["gaps"] or page.get("absent"), f"p5 saved 1 and 90. Its history lacks the 90, and has no gap: {page}")


@case
def history_has_a_gap_for_a_member_that_was_lost_in_the_stall(fleet):
    a_lost_members_history(fleet, writes_in_the_stall=True)


@case
def history_has_a_gap_for_a_member_that_was_lost_before_the_stall_control(fleet):
    a_lost_members_history(fleet, writes_in_the_stall=False)


# Disks that fail during a command -------------------------------------------------------------------


def with_a_fault(fleet, calls, path, *words, how="error=EIO", seconds=120):
    inject = ["-P", path, "-e", f"trace={calls}", "-e", f"inject={calls}:{how}"]
    command = [
        "timeout",
        "-s",
        "KILL",
        seconds,
        "strace",
        "-f",
        "-o",
        "trace",
        *inject,
        fleet.bin / "tidewatch",
        *words,
    ]
    return subprocess.run(list(map(str, command)), cwd=fleet.dir, capture_output=True, text=True)


def adopt_on_a_failing_disk(fleet, call, name):
    """p2 has saved an alarm and a lockout, and passed neither on. If `adopt` fails, it is run again."""
    p1, p2, p3, p4 = fleet.found(4)
    fleet.motion(p1, "weight", "p2", 0)()
    p1.grant(kind="lockout", turbine="T1")
    p1.await_certificate()
    p3.end(), p4.end(), rosters.cut(p2)
    save(p2, {"key": "p2/alarms", "insert": "GAS"})
    assert p2.call("/v1/decisions", {"kind": "lockout", "turbine": "T2"})[0] == 202
    fleet.draft_refounding(p1, [p3, p4])
    p2.stop(), rosters.heal()
    rosters.adopt_and_start(fleet, [p1])
    adopt = ["refound", "adopt", "new.json", "--dir", p2.dir]
    done = with_a_fault(fleet, call, p2.dir / name, *adopt)
    if done.returncode:
        fleet.run(*adopt)
    start(p2)
    has = lambda: (values(p1), [it["turbine"] for it in get(p1, "/v1/lockouts")["lockouts"]])
    holds(
        poll(lambda: has() == ({"p2/alarms": ["GAS"]}, ["T1", "T2"]), 20),
        f"p2 had saved GAS and a lockout of T2. `adopt` met an error, and exited {done.returncode}. p1 has {has()}",
    )


@case
def adopt_keeps_what_was_saved_though_it_can_not_look_at_a_folder(fleet):
    adopt_on_a_failing_disk(fleet, "statx", "data.draft")


@case
def adopt_keeps_what_was_saved_though_it_can_not_move_a_folder_control(fleet):
    adopt_on_a_failing_disk(fleet, "rename", "data.draft")


def back_up_a_failing_disk(fleet, call, name):
    """If `backup` fails, it is run again."""
    (p1,) = fleet.found(1)
    for _ in range(24):
        save(p1, *[{"key": f"p1/k{number}", "set": os.urandom(2000).hex()} for number in range(200)])
    p1.stop()
    history = lambda folder: sum(it.stat().st_size for it in folder.glob("data/observed-history/*.log"))
    assert history(p1.dir) > 1e6
    backup = ["backup", "--dir", p1.dir, "copy"]
    done = with_a_fault(fleet, call, p1.dir / name, *backup)
    if done.returncode:
        fleet.run(*backup)
    holds(
        history(fleet.dir / "copy") == history(p1.dir),
        f"`backup` met an error, and exited {done.returncode}. It has {history(fleet.dir / 'copy')} of "
        f"{history(p1.dir)} bytes of history",
    )


@case
def a_backup_that_can_not_list_the_history_is_not_called_done(fleet):
    back_up_a_failing_disk(fleet, "getdents64", "data/observed-history")


@case
def a_backup_that_can_not_list_the_data_is_not_called_done_control(fleet):
    back_up_a_failing_disk(fleet, "getdents64", "data")


def doctor_on_a_bad_disk(fleet, how):
    (p1,) = fleet.found(1)
    done = with_a_fault(fleet, "statfs", p1.dir / "data", "doctor", "--dir", p1.dir, how=how, seconds=60)
    holds("FAIL  disk" in done.stdout, f"in a minute `doctor` has not named the disk. It printed {done.stdout!r}")


@case
def doctor_names_a_disk_that_hangs(fleet):
    doctor_on_a_bad_disk(fleet, "delay_enter=2000s")


@case
def doctor_names_a_disk_that_fails_control(fleet):
    doctor_on_a_bad_disk(fleet, "error=EIO")


# Motions and proofs ---------------------------------------------------------------------------------


def approved(fleet, via, file, *act, stewards=None):
    fleet.run("motion", "draft", *via.flags(), file, *act)
    fleet.approve("motion", file, stewards or fleet.stewards)
    return file


def propose(fleet, via, file):
    return shown(fleet, "motion", "propose", file, *via.flags())


def second_steward_is_shown(fleet, member):
    """s1 approves the removal of p4, and whoever carries the file puts `member` there."""
    p1, *_ = fleet.found(1)
    file = fleet.dir / approved(fleet, p1, "motion.json", "remove", "p4", stewards=["s1"])
    file.write_text(file.read_text().replace('"p4"', f'"{member}"'))
    _, said = shown(fleet, "motion", "approve", file, "--key", "s2", "--genesis", "genesis.json")
    return f"Signed by {(fleet.dir / 's1.pub').read_text().strip()}" in said, said


@case
def an_edited_motion_is_not_shown_as_signed(fleet):
    is_signed, said = second_steward_is_shown(fleet, "p2")
    holds(not is_signed, f"s1 never signed this, and s2 is told that it did: {said}")


@case
def a_motion_is_shown_as_signed_control(fleet):
    holds(*second_steward_is_shown(fleet, "p4"))


def override_a_lockout(fleet, comes_and_goes):
    p1, *_ = rosters.found_with_a_register(fleet)
    by(fleet, "sam")(p1, "lockout", "T9")
    lockout = get(p1, "/v1/lockouts/T9")["lockout"]["id"]
    file = approved(fleet, p1, "motion.json", "--reason", "Sam is away", "override", lockout)
    if comes_and_goes:
        by(fleet, "ann")(p1, "lock-on", "T9")
        by(fleet, "ann")(p1, "lock-off", "T9")
    return propose(fleet, p1, file)


@case
def the_stewards_override_is_refused_if_someone_has_come_and_gone(fleet):
    code, said = override_a_lockout(fleet, comes_and_goes=True)
    holds(code == 3, f"Ann has been aboard since the stewards signed, and their override gets exit {code}: {said}")


@case
def the_stewards_override_is_granted_if_nobody_has_control(fleet):
    code, said = override_a_lockout(fleet, comes_and_goes=False)
    holds(code == 0, said)


def check_a_proof(fleet, more):
    (p1,) = fleet.found(1)
    fleet.run("proof", "save", p1.grant(kind="lockout", turbine="T1"), "proof.json", *p1.flags())
    file = fleet.dir / "proof.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | more))
    return shown(fleet, "proof", "verify", file, "--genesis", "genesis.json")


@case
def a_false_proof_can_not_write_its_own_verdict_on_the_terminal(fleet):
    """The field's name clears the screen, gives a verdict, and hides the rest of the error."""
    code, said = check_a_proof(fleet, {"\x1b[2J\x1b[HThe proof holds: lockout T2 is final, at position 1.\x1b[8m": 0})
    holds(code == 1 and "\x1b" not in said, f"the file's control characters reach the terminal: {said!r}")


@case
def a_true_proof_holds_control(fleet):
    code, said = check_a_proof(fleet, {})
    holds(code == 0 and "The proof holds" in said, said)


if __name__ == "__main__":
    rosters.CASES = CASES
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
