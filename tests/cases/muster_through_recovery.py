"""Nobody is accounted for unseen, through a setting of the time, a refounding and a new disk.

python3 tests/cases muster_through_recovery

It needs `iptables` and libfaketime. Ann is of crew C1, and T1 to T8 are p4's.
"""

import os
import shutil
import sys
import time
from pathlib import Path

import rosters
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from kept_through_refounding import clocks_off_by
from rosters import cut, heal, holds, until
from tools_cases import adopt_late, get, rotate, save, start

CASES = {}
HOUR, DAY = 3600, 86400
EVERYONE = "sam ann cat cy"


def case(story):
    CASES[story.__name__] = story
    return story


def found(fleet, size=4):
    start(*(nodes := rosters.join_with_a_register(fleet, size)))
    return nodes


def attempt(node, line):
    """A word `@name` is that person's key."""
    if node.is_live():
        node.call("/v1/lockouts")
    done = node.fleet.attempt(*(f"--key={it[1:]}" if it[0] == "@" else it for it in line.split()), *node.flags())
    return done.returncode, done.stdout + done.stderr


def do(node, *lines):
    for line in lines:
        code, said = attempt(node, line)
        assert code == 0, f"{line}: {said}"


def muster(node):
    return get(node, "/v1/muster?stale=true")


def missing(node):
    return sorted(it["person"] for it in muster(node)["people"] if it["accounted"] is False)


def stay_missing(node, names, seconds=10):
    """And are then accounted for by a fresh sighting."""
    for _ in range(seconds):
        holds(missing(node) == sorted(names.split()), f"{names} should be missing, and the muster is {muster(node)}")
        time.sleep(1)
    do(node, f"transfer {names} --to ashore @cat")
    until("everyone to be accounted for", lambda: muster(node)["unaccounted"] == 0)


def set_the_time(fleet):
    p1 = fleet.nodes[0]
    clocks_off_by(fleet, 0)
    until("the clocks' alarm", lambda: p1.status().get("clock_alarm"), 120)
    fleet.motion(p1, "set-time")()


def bring_back(fleet, node):
    heal()
    until("its return", lambda: node.is_live() and node.status()["epoch"] == fleet.nodes[0].status()["epoch"], 120)


def lock_follows_a_sighting(fleet, is_dark):
    with clocks_off_by(fleet, HOUR):
        p1, p2, _, p4 = found(fleet)
        do(p1, "lockout T1 --crew C1 @sam")
        do(p4, "roll-call start @cat", f"transfer {EVERYONE} --to ashore @sam")
        until("the count", lambda: muster(p2)["unaccounted"] == 0)
        do(p1, "lock-on T1 @ann")
    is_dark and cut(p4)
    set_the_time(fleet)
    do(p1, "lockout T2 @sam")
    bring_back(fleet, p4)
    stay_missing(p2, "ann")


@case
def setting_the_time_back_does_not_put_a_sighting_after_a_lock(fleet):
    lock_follows_a_sighting(fleet, is_dark=False)


@case
def setting_the_time_back_does_not_put_a_dark_nodes_sighting_after_a_lock(fleet):
    lock_follows_a_sighting(fleet, is_dark=True)


@case
def sighting_from_a_fast_time_does_not_come_due_after_a_later_lock(fleet):
    with clocks_off_by(fleet, 110):
        p1, _, _, p4 = found(fleet)
        do(p1, "lockout T1 --crew C1 @sam")
        do(p4, "roll-call start @cat", f"transfer {EVERYONE} --to ashore @sam")
        until("the count", lambda: muster(p1)["unaccounted"] == 0)
    cut(p4)
    set_the_time(fleet)
    do(p1, "lock-on T1 @ann")
    stay_missing(p1, "ann", 60)


@case
def setting_the_time_back_does_not_bring_back_a_drill_that_was_started_again(fleet):
    with clocks_off_by(fleet, HOUR):
        p1, p2, _, p4 = found(fleet)
        do(p4, "roll-call start --reason drill @cat", f"transfer {EVERYONE} --to ashore @sam")
        until("the drill's count", lambda: muster(p1)["unaccounted"] == 0)
        do(p1, "roll-call start --again --reason fire @cat")
        until("the fire's count", lambda: muster(p2)["unaccounted"] == 4)
    cut(p4)
    set_the_time(fleet)
    bring_back(fleet, p4)
    stay_missing(p2, EVERYONE)


@case
def sighting_follows_a_taking_back_that_is_dated_a_year_ahead(fleet):
    with clocks_off_by(fleet, 365 * DAY):
        p1, _, _, p4 = found(fleet)
        do(p4, "roll-call start @cat", f"transfer {EVERYONE} --to ashore @sam", "transfer ann --to unknown @sam")
        until("the count", lambda: missing(p1) == ["ann"])
    cut(p4)
    set_the_time(fleet)
    stay_missing(p1, "ann", 1)


@case
def setting_the_time_forward_by_forty_days_keeps_a_roll_call_and_its_count(fleet):
    with clocks_off_by(fleet, -40 * DAY):
        p1, p2, *_ = found(fleet)
        do(p1, "lockout T1 --crew C1 @sam", "roll-call start @cat", "transfer sam cat cy --to ashore @sam")
        until("the count", lambda: missing(p2) == ["ann"])
    set_the_time(fleet)
    stay_missing(p2, "ann")


def refound_without(fleet, work):
    """Only p1 and p3 survive. p1 is down during `work`, and p3 adopts late. C1 has been sent to T1."""
    p1, p2, p3, p4, p5 = found(fleet, 5)
    fleet.motion(p1, "weight", "p3", 0)()
    do(p1, "lockout T1 --crew C1 @sam")
    get(p1, "/v1/lockouts"), p1.await_certificate(), time.sleep(2), p1.stop()
    work(p2, p4)
    get(p2, "/v1/lockouts"), p2.await_certificate()
    has_all = lambda key: p3.status().get(key) == p2.status()[key]
    until("p3 to have it all", lambda: has_all("position") and has_all("observed_digest"))
    muster(p3), time.sleep(3)
    for node in fleet.nodes:
        node.end()
    p1.start(), until("p1", lambda: p1.status().get("name"))
    fleet.draft_refounding(p1, [p2, p4, p5])
    rosters.adopt_and_start(fleet, [p1])
    shutil.copy(p1.dir / "genesis.json", fleet.dir)
    assert (said := adopt_late(fleet, p3)).returncode == 0, said.stderr
    start(p3)
    is_pending = lambda: get(p3, "/v1/status")["pending"] or get(p3, "/v1/pending")["pending"]
    until("all that p3 brings", lambda: not is_pending(), 120)
    until("p1 to have p3's declarations", lambda: p1.status()["observed_digest"] == p3.status()["observed_digest"], 120)
    get(p1, "/v1/lockouts")
    return p1


def enrol_eve(fleet, p2, p4):
    key = Ed25519PrivateKey.generate()
    (fleet.dir / "eve").write_text(key.private_bytes_raw().hex() + "\n")
    (fleet.dir / "eve.pub").write_text(key.public_key().public_bytes_raw().hex())
    (fleet.dir / "rows").mkdir()
    (fleet.dir / "rows/people.csv").write_text("name,full_name,role,crew,key\neve,Eve,technician,C1,\n")
    do(p2, "register change --register rows @cat @cy")
    do(p4, "register offer eve eve.pub")
    do(p2, "register enrol eve eve.pub @eve @cat @cy")


@case
def crew_that_a_refounding_brings_back_is_shown_on_its_turbine_and_is_unaccounted_for(fleet):
    def work(p2, _):
        do(p2, "clear C1 @sam", "roll-call start @cat", f"transfer {EVERYONE} --to ashore @sam")
        do(p2, "lockout T2 --crew C1 @sam")

    p1 = refound_without(fleet, work)
    there = [it["person"] for it in get(p1, "/v1/muster?place=T2")["people"]]
    holds("ann" in there, f"C1 was sent to T2, where the muster has {there}")
    holds("ann" in missing(p1), f"Ann was sent out after she was seen, and the muster is {muster(p1)}")
    stay_missing(p1, " ".join(missing(p1)), 1)


@case
def lock_that_a_refounding_brings_back_as_a_hold_undoes_an_earlier_sighting(fleet):
    def work(p2, p4):
        do(p4, "roll-call start @cat", f"transfer {EVERYONE} --to ashore @sam")
        rotate(fleet, p2, p4)
        do(p2, "lock-on T1 @ann")

    stay_missing(refound_without(fleet, work), "ann")


@case
def newcomer_whom_a_refounding_leaves_out_is_missed_and_her_roll_call_goes_on(fleet):
    def work(p2, p4):
        enrol_eve(fleet, p2, p4)
        do(p2, "lock-on T1 @eve", "roll-call start --reason overboard @eve")

    p1 = refound_without(fleet, work)
    holds([it["by"] for it in muster(p1)["roll_calls"]] == ["eve"], f"Eve's roll call is lost: {muster(p1)}")
    do(p1, f"transfer {EVERYONE} --to ashore @sam")
    holds(attempt(p1, "roll-call end @cat")[0] != 0, "the roll call has ended, and nobody has seen Eve")
    stay_missing(p1, "eve", 1)


@case
def key_that_a_refounding_puts_in_doubt_signs_only_what_protects(fleet):
    def work(p2, p4):
        rotate(fleet, p2, p4)
        do(p2, "register revoke sam @cat")

    p1 = refound_without(fleet, work)
    until("the doubt", lambda: "in_doubt" in attempt(p1, "extend C1 --due-in 60 @sam")[1])
    do(p1, "roll-call start @sam", "transfer ann --to unknown @sam", "isolated T1 --no-longer @ann")

    def raised_by_ann():
        # The plant's silence raises another, which ends within seconds and then needs no acknowledgement.
        return [it for it in get(p1, "/v1/alarms?stale=true")["raised"] if "ann says" in it["detail"]]

    alarm = until("Ann's alarm", raised_by_ann)[0]["id"]
    lines = f"acknowledge {alarm}", f"transfer {EVERYONE} --to ashore", "roll-call end --anyway"
    taken = [line for line in lines if "in_doubt" not in attempt(p1, f"{line} @sam")[1]]
    holds(not taken, f"Sam's key is in doubt, and these were not refused for that: {taken}")
    stay_missing(p1, EVERYONE, 1)


@case
def node_on_a_new_disk_never_says_for_sure_that_no_roll_call_is_under_way(fleet):
    p1, p2, p3, p4 = found(fleet)
    for node in p1, p2, p3:
        for batch in range(100):
            save(node, *[{"key": f"{node.name}/k{batch}/{n}", "set": os.urandom(40).hex()} for n in range(100)])
    do(p1, "roll-call start @cat")
    until("p4 to have it", lambda: muster(p4)["roll_calls"], 120)
    p4.lose_disk()
    p4.start()

    def lists_it():
        for path in "/v1/roll-calls?stale=true", "/v1/roll-calls":
            status, answer = p4.call(path)
            is_sure = status == 200 and answer.get("current", True) and "p1" not in answer.get("unheard", [])
            holds(not is_sure or answer["roll_calls"], f"{path} gave {answer}")
        return answer.get("roll_calls")

    until("the roll call", lists_it, 240)


if __name__ == "__main__":
    rosters.CASES = CASES
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
