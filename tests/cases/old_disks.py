#!/usr/bin/env python3
"""Old disks in small fleets, changes that wait and withdrawals, on real processes.

    python3 old_disks.py BIN_DIR CASE

Run it in a network namespace of its own. It needs `iptables` and libfaketime.
"""

import copy
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import rosters
from kept_through_refounding import is_safe, leave_pending, plant_makes_safe
from operator_cases import WORK_ORDER, ask, first_try_comes_late, install
from rosters import by, cut, heal, holds, poll, shown, until, verdict
from tools_cases import get, start

CASES = {}


def with_control(story):
    CASES[story.__name__] = lambda fleet: story(fleet, True)
    CASES[f"{story.__name__}_control"] = lambda fleet: story(fleet, False)
    return story


def await_answers(node):
    until(f"{node.name} to answer", lambda: node.status().get("name"))


def has_expelled(node):
    return any(it["kind"] == "expel" for it in node.order())


@with_control
def volume_is_mounted_again_in_a_fleet_of_three(fleet, is_small):
    """mooring-1. p1 loses its uplink and restarts with no data/, which is then put back. The control has four."""
    p1, p2, *_ = fleet.found(3 if is_small else 4)
    p1.grant(kind="lockout", turbine="T1")
    subprocess.run(["iptables", "-A", "INPUT", "-p", "udp", "-s", "127.1.0.1", "-j", "DROP"], check=True)
    until("p1 to lose its links", lambda: p1.status().get("peers") == 0)
    p1.end(), heal()
    volume = (p1.dir / "data").rename(fleet.dir / "volume")
    p1.start()
    # Among three the stand-in must not vote, and so is not waited for.
    if not is_small or poll(lambda: p1.status().get("voting"), 30):
        p1.await_voting()
        p2.grant(kind="lockout", turbine="T2")
    p1.lose_disk()
    volume.rename(p1.dir / "data")
    p1.start()
    holds(
        not poll(lambda: has_expelled(p2), 60),
        f"p1 is expelled, though only one process ever ran under its key. The order is {rosters.verdicts(p2)}",
    )
    p1.grant(kind="lockout", turbine="T3")


@with_control
def motion_undoes_a_row_that_was_changed_twice(fleet, is_put_back):
    """mooring-3. Stewards sign that T1 is elsewhere. Meanwhile controllers move it there, and then move it back.
    In the control they move it to a third place."""

    def sheet(latitude):
        (fleet.dir / "change").mkdir(exist_ok=True)
        rows = f"name,latitude,longitude,platform\nT1,{latitude},6.2,p4\n"
        (fleet.dir / "change/turbines.csv").write_text(rows)
        return "--register", "change"

    p1, *_ = rosters.found_with_a_register(fleet)
    change = lambda *row: by(fleet, "cat", "cy")(p1, "register", "change", *sheet(*row))
    change(54.3)
    fleet.run("motion", "draft", *p1.flags(), "rows.json", "register", *sheet(54.4))
    fleet.approve("motion", "rows.json", fleet.stewards)
    change(54.4), change(54.3 if is_put_back else 54.31)
    code, _ = shown(fleet, "motion", "propose", "rows.json", *p1.flags())
    latitude = next(it["latitude"] for it in get(p1, "/v1/register")["turbines"] if it["name"] == "T1")
    holds(
        code == 3 and latitude != 54.4,
        f"the row has changed twice, and the motion gets exit {code}. T1's latitude is {latitude}",
    )


@with_control
def proving_is_withdrawn_after_an_earlier_try_was_granted(fleet, is_earlier):
    """mooring-4. One try is granted at p1, and one is withdrawn at p2 in a cut. In the control p2's is made first."""
    p1, p2, *_ = rosters.found_with_a_register(fleet)
    by(fleet, "sam")(p1, "lockout", "T1"), by(fleet, "sam")(p1, "dispatch", "T1", "C1")
    by(fleet, "ann")(p1, "isolated", "T1", "--no-longer")
    live = get(p2, "/v1/lockouts/T1")["lockout"]
    cut(p2), until("p2 to lose its links", lambda: p2.status().get("peers") == 0)
    proving = "prove-dead", live["id"], "--for", 240, "--after", live["retraction"], "--key", "sam"
    if is_earlier:
        by(fleet, "cat")(p1, *proving)
        time.sleep(20)  # A node in a cut dates its requests some seconds early.
    pending = leave_pending(fleet, p2, "cat", *proving)
    if not is_earlier:
        by(fleet, "cat")(p1, *proving)
    withdrawal = leave_pending(fleet, p2, "sam", "withdraw", pending)
    heal()
    outcome = verdict(p2, withdrawal)
    holds(
        outcome == "too_late" or not is_safe(p1, "T1"), f"the withdrawal is {outcome}, and T1 is safe on the other try"
    )


@with_control
def operators_retraction_and_a_proving_from_before_rules_7(fleet, is_proved):
    """mooring-5. T1 is proved dead and released under rules 6. The control has no proving."""
    new, fleet.bin = fleet.bin, Path(os.environ["EARLIER"], "released")
    p1, _, _, p4 = nodes = rosters.found_with_a_register(fleet)
    install(new, nodes)
    by(fleet, "sam")(p1, "lockout", "T1")
    get(p4, "/v1/lockouts"), by(fleet)(p4, "isolated", "T1", "--no-longer")
    if is_proved:
        after = get(p1, "/v1/lockouts/T1")["lockout"]["retraction"]
        by(fleet, "sam", "cat")(p1, "prove-dead", "T1", "--for", 240, "--after", after)
    by(fleet, "sam")(p1, "release", "T1")
    until("all to be ready", lambda: all(it["rules"] >= 8 for it in get(p1, "/v1/members")["members"]))
    fleet.motion(p1, "rules", 8)()
    until("rules 8", lambda: all(get(it, "/v1/members")["rules"] == 8 for it in nodes))
    by(fleet, "sam")(p1, "lockout", "T1"), by(fleet, "sam")(p1, "dispatch", "T1", "C2")
    holds(not plant_makes_safe(fleet, p4, "T1"), "under rules 8 the plant alone has lifted an operator's NOT isolated")


@with_control
def repeat_is_answered_with_a_first_try_that_came_too_late(fleet, by_backup):
    """mooring-6. A lockout is granted. Its first try comes 4,300 decisions later, from a backup or a neighbour."""
    first_try_comes_late(fleet, 4300, by_backup)
    repeat = lambda: (it := ask(fleet.nodes[3], "/v1/decisions", WORK_ORDER, "work-order-17"))[0] == 202 and it[1]
    answer = until("a verdict", lambda: (it := repeat()) and it["status"] != "pending" and it, 120)
    holds(answer["status"] == "final", f"its lockout was granted, and a repeat is answered {answer['code']}")


@with_control
def signer_withdraws_a_draft_that_another_began(fleet, has_her_own_token):
    """mooring-7. Cat signs Ann's enrolment, and withdraws it before Cy signs. The control uses Ann's token."""
    p1, p2, *_ = rosters.found_with_a_register(fleet)
    ann, cat = copy.copy(p1), copy.copy(p1)
    for it, name in (ann, "ann"), (cat, "cat"):
        it.token = fleet.run("token", "issue", name, "--role", "person", "--dir", p1.dir).split()[0]
    fleet.run("new", "person", "fresh")
    fleet.run("register", "offer", "ann", "fresh.pub", *p2.flags())
    until("the offer", lambda: get(cat, "/v1/register")["offers"])
    _, said = shown(fleet, "register", "enrol", "ann", "fresh.pub", "--key", "fresh", "--wait", 1, *ann.flags())
    draft = re.search(r"tidewatch sign (\w+)", said)[1]
    leave_pending(fleet, cat, "cat", "sign", draft, "--yes")
    _, said = shown(fleet, "withdraw", draft, "--key", "cat", *(cat if has_her_own_token else ann).flags())
    code, _ = shown(fleet, "sign", draft, "--yes", "--key", "cy", *p1.flags())
    holds(code not in (0, 4), f"Cy could still complete the enrolment. Cat's withdrawal got: {said}")


@with_control
def lock_goes_to_the_crew_that_its_owner_joins_later(fleet, is_moved):
    """week-11. Ann of C1 hangs a lock where no crew is, and takes it off. She then joins C2, but not in the control."""
    p1, *_ = rosters.found_with_a_register(fleet)

    def give_ann(crew):
        (fleet.dir / "change").mkdir(exist_ok=True)
        (fleet.dir / "change/people.csv").write_text(f"name,full_name,role,crew\nann,ann,technician,{crew}\n")
        by(fleet, "cat", "cy")(p1, "register", "change", "--register", "change")

    give_ann("C1"), by(fleet, "sam")(p1, "lockout", "T1")
    by(fleet, "ann")(p1, "lock-on", "T1"), by(fleet, "ann")(p1, "lock-off", "T1")
    give_ann("C2" if is_moved else "C1")
    has_lock = lambda crew: any(it["kind"] == "lock_on" for it in get(p1, f"/v1/order?crew={crew}")["entries"])
    crews = list(filter(has_lock, ["C1", "C2"]))
    holds(crews == ["C1"], f"Ann was of C1, and the record gives her lock to {crews}")


@with_control
def repeated_retraction_on_a_lost_disk_in_a_cut(fleet, is_lost):
    """repeats-1. Its first try is final. The control keeps its disk."""
    p1, *_ = fleet.found(4)
    word = {"kind": "isolation", "turbine": "T1", "isolated": False}
    say = lambda: until("an answer", lambda: (it := ask(p1, "/v1/decisions", word, "word-1"))[0] == 202 and it[1])
    first = say()
    holds("may_be_a_repeat" not in first, "a first try at a live node is said to be in doubt")
    verdict(p1, first["id"]), cut(p1)
    p1.lose_disk() if is_lost else p1.stop()
    p1.start(), await_answers(p1)
    repeat = say()
    seen = repeat["id"] == first["id"], repeat.get("may_be_a_repeat", False)
    holds(seen == (not is_lost, is_lost), f"whether it has the first's id, and whether it says that it may not: {seen}")


@with_control
def late_release_is_read_on_a_new_disk(fleet, is_lost):
    """late-1. A release waits across a restart of its node, and so is marked. A new disk says that it can't
    tell. The control keeps its disk."""
    p1, *_ = fleet.found(4)
    lockout = p1.grant(kind="lockout", turbine="T1")
    cut(p1), until("p1 to lose its links", lambda: p1.status().get("peers") == 0)
    release = p1.call("/v1/decisions", {"kind": "release", "lockout": lockout, "expires_in_s": 600})[1]["id"]
    p1.stop(), p1.start(), await_answers(p1), heal()
    is_late = lambda: verdict(p1, release) and get(p1, f"/v1/decisions/{release}?late=true").get("late")
    until("the mark", lambda: is_late() and (p1.dir / "data/late.json").exists())
    p1.lose_disk() if is_lost else p1.stop()
    start(p1)
    verdict(p1, release)
    mark = get(p1, f"/v1/decisions/{release}?late=true").get("late", "in time")
    holds(mark is (None if is_lost else True), f"the release's `late` is {mark}")
    _, said = rosters.shown(fleet, "wait", release, *p1.flags())
    holds(("can't tell whether" if is_lost else "LATE") in said, f"`wait` says: {said}")


@with_control
def late_release_is_not_called_timely_after_a_crash_loses_its_note(fleet, is_late):
    """The note that a release came late is never saved. The control's release is in time, and still says so."""
    p1, *_ = fleet.found(4)
    lockout = p1.grant(kind="lockout", turbine="T1")
    if is_late:
        cut(p1), until("p1 to lose its links", lambda: p1.status().get("peers") == 0)
    release = p1.call("/v1/decisions", {"kind": "release", "lockout": lockout, "expires_in_s": 600})[1]["id"]
    mark = lambda: verdict(p1, release) and get(p1, f"/v1/decisions/{release}?late=true").get("late", "in time")
    if is_late:
        p1.stop()
        # No file can be saved under a folder's name.
        (p1.dir / "data/late.json").mkdir()
        p1.start(), await_answers(p1), heal()
    until("the mark", lambda: mark() == (True if is_late else "in time"))
    # So that the verdict is on the disk, and the next start does not find the release pending.
    time.sleep(10)
    p1.end()
    start(p1)
    after = mark()
    holds((after == "in time") != is_late, f"after the crash, the release's `late` is {after}")


@with_control
def lockout_is_asked_of_a_lost_disk_in_a_cut(fleet, is_lost):
    """K63. The control keeps its disk."""
    p1, *_ = fleet.found(4)
    cut(p1)
    p1.lose_disk() if is_lost else p1.stop()
    p1.start(), await_answers(p1)
    status, _ = p1.call("/v1/decisions", {"kind": "lockout", "turbine": "T1"})
    holds(status == 202, f"the lockout is not taken as pending, but gets {status}")


if __name__ == "__main__":
    rosters.CASES, rosters.CASE_SECONDS_MAX = CASES, 800
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
