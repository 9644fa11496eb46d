"""The operator's tools and disks: backups, new machines and refounding, on real processes.

    python3 operator_cases.py BIN_DIR CASE

Run it in a network namespace of its own. It needs `iptables`.
"""

import http.client
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rosters
from rosters import Node, cut, heal, holds, poll, until

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def ask(node, path, body=None, key=None):
    connection = http.client.HTTPConnection(node.api, timeout=40)
    headers = {"Authorization": f"Bearer {node.token}"} | ({"Idempotency-Key": key} if key else {})
    try:
        connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        answer = connection.getresponse()
        return answer.status, json.loads(answer.read())
    except (OSError, http.client.HTTPException) as error:
        return 0, {"code": type(error).__name__}
    finally:
        connection.close()


def get(node, path):
    return until(f"{node.name} to answer {path}", lambda: (it := ask(node, path))[0] == 200 and it[1], 90)


def join(fleet, size):
    """Founds a fleet, and starts nobody."""
    fleet.nodes = [Node(fleet, number + 1) for number in range(size)]
    fleet.run(
        "fleet",
        "found",
        "genesis.json",
        "--name",
        "test",
        "--trial",
        "--members",
        *[node.dir / "card.json" for node in fleet.nodes],
        *fleet.new_stewards(fleet.stewards),
    )
    for node in fleet.nodes:
        fleet.run("join", "--dir", node.dir, "--genesis", "genesis.json")
    return fleet.nodes


def start(*nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        node.await_voting()


def back_up(node):
    node.fleet.run("backup", "--dir", node.dir, f"{node.name}.backup")


def restore(node):
    node.end()
    shutil.rmtree(node.dir)
    shutil.copytree(node.fleet.dir / f"{node.name}.backup", node.dir)


def islands(*groups):
    """Replaces the cuts in one step."""
    rules = [
        f"-A INPUT -p udp -s 127.1.0.{one.name[1:]} -d 127.1.0.{other.name[1:]} -j DROP\n"
        for ours in groups
        for theirs in groups
        if ours is not theirs
        for one in ours
        for other in theirs
    ]
    subprocess.run(["iptables-restore"], input=f"*filter\n{''.join(rules)}COMMIT\n", text=True, check=True)


def go_on(node, seconds, prefix="W"):
    """Other work, so that the fleet certifies some checkpoints."""
    for number in range(seconds // 2):
        node.grant(kind="lockout", turbine=f"{prefix}{number}x")
        time.sleep(2)
    node.await_certificate()


def outcome(node, id):
    look = lambda: (it := ask(node, f"/v1/decisions/{id}?wait=2")[1]).get("status") in ("final", "refused") and it
    return until("a verdict", look, 120)


# A backup from before a node's first start ----------------------------------------------------------


def backed_up_at_founding(fleet, before_start, has_register=False):
    nodes = (rosters.join_with_a_register if has_register else join)(fleet, 4)
    before_start and back_up(nodes[3])
    start(*nodes)
    before_start or back_up(nodes[3])
    return nodes


def backed_up_at_refounding(fleet, before_start, has_register=False):
    *nodes, p5, p6 = rosters.found_with_a_register(fleet, 6) if has_register else fleet.found(6)
    rosters.by(fleet, *["sam"] * has_register)(nodes[0], "lockout", "T8"), nodes[0].await_certificate()
    p5.end(), p6.end()
    fleet.draft_refounding(nodes[0], [p5, p6])
    rosters.adopt(fleet, nodes)
    before_start and back_up(nodes[3])
    start(*nodes)
    before_start or back_up(nodes[3])
    return nodes


def send_crew(node):
    """To T1, which is p4's. Gives the lockout's id."""
    sam = rosters.by(node.fleet, "sam")
    sam(node, "lockout", "T1"), sam(node, "dispatch", "T1", "C1")
    return get(node, "/v1/lockouts/T1")["lockout"]["id"]


def lose_a_retraction(nodes, restore=restore):
    p1, _, _, p4 = nodes
    lockout = send_crew(p1)
    get(p4, "/v1/lockouts/T1")
    p4.grant(kind="isolation", isolated=True, lockout=lockout)
    until("T1 to be safe", lambda: "T1" in get(p1, "/v1/lockouts")["safe_to_board"])
    cut(p4)
    assert ask(p4, "/v1/turbines/T1/isolation", {"isolated": False})[0] == 202
    for act in ["lockout", "release"] * 8:
        rosters.by(p1.fleet, "sam")(p1, act, "T2"), time.sleep(2)
    p1.await_certificate()
    until("T1 to be unknown", lambda: "T1" not in get(p1, "/v1/lockouts")["safe_to_board"])
    restore(p4), heal(), start(p4)
    if poll(lambda: "T1" in get(p1, "/v1/lockouts")["safe_to_board"], 15):
        time.sleep(10)
        state = get(p1, "/v1/lockouts/T1")["isolation_state"]["state"]
        holds(
            False,
            "p4's last word on T1 was NOT isolated (202), and it then came back on an old disk. With no new "
            f"word, p1 calls T1 safe to board. 10 s later it is {state}, and its permit gets "
            f"{ask(p1, '/v1/lockouts/T1/permit')[0]}",
        )


@case
def a_backup_from_before_the_first_start_stands_by_no_word(fleet):
    """operator-1"""
    lose_a_retraction(backed_up_at_founding(fleet, before_start=True, has_register=True))


@case
def a_backup_from_after_the_first_start_stands_by_no_word_control(fleet):
    """operator-1"""
    lose_a_retraction(backed_up_at_founding(fleet, before_start=False, has_register=True))


@case
def a_backup_from_just_after_adopt_stands_by_no_word(fleet):
    """operator-2"""
    lose_a_retraction(backed_up_at_refounding(fleet, before_start=True, has_register=True))


@case
def a_backup_of_a_running_survivor_stands_by_no_word_control(fleet):
    """operator-2"""
    lose_a_retraction(backed_up_at_refounding(fleet, before_start=False, has_register=True))


def restore_in_a_stall(nodes, restore=restore):
    """Only p3 has p4's last votes, and it is dark when p4 comes back."""
    p1, p2, p3, p4 = nodes
    go_on(p1, 14, "V")
    islands([p1, p2, p3], [p4])
    go_on(p1, 24)
    islands([p1, p2], [p3, p4])
    ask(p4, "/v1/decisions", {"kind": "lockout", "turbine": "T2"})
    time.sleep(30)
    restore(p4)
    islands([p1, p2, p4], [p3])
    p4.start()
    until("p4", lambda: p4.status().get("name"))
    ask(p4, "/v1/decisions", {"kind": "lockout", "turbine": "T3"})
    voted = poll(lambda: p4.status().get("voting"), 40)
    time.sleep(5)
    heal()
    until("p1 and p3 to be live", lambda: p1.is_live() and p3.is_live(), 120)
    convicted = poll(lambda: [it["member"] for it in get(p1, "/v1/equivocations")["equivocations"]], 30)
    standing = lambda: {it["name"]: it["status"] for it in get(p1, "/v1/members")["members"]}["p4"]
    convicted and poll(lambda: standing() != "active", 60)
    holds(
        not convicted,
        f"p4 was stopped, and came back on an old disk. {convicted} is proven to have signed twice, and p4 is "
        f"{standing()}",
    )
    holds(not voted, "p4 voted from an old disk, in a stall")


@case
def a_backup_from_before_the_first_start_never_signs_twice(fleet):
    """operator-1"""
    restore_in_a_stall(backed_up_at_founding(fleet, before_start=True))


@case
def a_backup_from_after_the_first_start_never_signs_twice_control(fleet):
    """operator-1"""
    restore_in_a_stall(backed_up_at_founding(fleet, before_start=False))


@case
def a_backup_from_just_after_adopt_never_signs_twice(fleet):
    """operator-2"""
    restore_in_a_stall(backed_up_at_refounding(fleet, before_start=True))


@case
def a_backup_of_a_running_survivor_never_signs_twice_control(fleet):
    """operator-2"""
    restore_in_a_stall(backed_up_at_refounding(fleet, before_start=False))


# A volume that was away while the node ran on another ------------------------------------------------


def run_without_the_volume(fleet, has_register=False):
    nodes = rosters.found_with_a_register(fleet) if has_register else fleet.found(4)
    p4 = nodes[3]
    p4.stop(), (p4.dir / "data").rename(fleet.dir / "volume"), start(p4)
    return nodes


def bring_the_volume_back(node, how=os.rename):
    node.stop(), shutil.rmtree(node.dir / "data")
    how(node.fleet.dir / "volume", node.dir / "data")


def bring_a_copy_back(node):
    bring_the_volume_back(node, shutil.copytree)


@case
def an_old_volume_that_comes_back_stands_by_no_word(fleet):
    """operator-3"""
    lose_a_retraction(run_without_the_volume(fleet, has_register=True), bring_the_volume_back)


@case
def a_copy_of_an_old_volume_stands_by_no_word_control(fleet):
    """operator-3"""
    lose_a_retraction(run_without_the_volume(fleet, has_register=True), bring_a_copy_back)


@case
def an_old_volume_that_comes_back_never_signs_twice(fleet):
    """operator-3"""
    restore_in_a_stall(run_without_the_volume(fleet), bring_the_volume_back)


@case
def a_copy_of_an_old_volume_never_signs_twice_control(fleet):
    """operator-3"""
    restore_in_a_stall(run_without_the_volume(fleet), bring_a_copy_back)


# Words that a disk has lost -------------------------------------------------------------------------


def is_never_safe(node, story, seconds=20):
    is_safe = lambda: "T1" in get(node, "/v1/lockouts")["safe_to_board"]
    if poll(is_safe, seconds):
        time.sleep(15)
        state = get(node, "/v1/lockouts/T1")["isolation_state"]["state"]
        holds(
            False,
            f"{story}. {node.name} calls T1 safe to board. 15 s later it is {state}, and its permit gets "
            f"{ask(node, '/v1/lockouts/T1/permit')[0]}",
        )


def a_lost_disks_word(fleet, comes_late):
    p1, p2, p3, p4, p5, p6, p7 = rosters.found_with_a_register(fleet, 7)
    rest = [p1, p2, p3, p6, p7]
    lockout = send_crew(p1)
    get(p4, "/v1/lockouts/T1")
    islands(rest, [p4, p5])
    word = ask(p4, "/v1/turbines/T1/isolation", {"isolated": True, "lockout": lockout})[1]["id"]
    until("p5 to hold it", lambda: word in json.dumps(get(p5, "/v1/pending?stale=true")))
    islands(rest, [p4], [p5])
    assert ask(p4, "/v1/turbines/T1/isolation", {"isolated": False})[0] == 202
    p4.lose_disk()
    if comes_late:
        islands([*rest, p4], [p5]), start(p4), time.sleep(2)
    heal()
    outcome(p1, word)
    comes_late or start(p4)
    is_never_safe(p1, "p4 said isolated, then NOT isolated (202), lost its disk, and has said nothing since")


@case
def a_lost_disks_word_that_is_ordered_late_must_be_said_afresh(fleet):
    """operator-6"""
    a_lost_disks_word(fleet, comes_late=True)


@case
def a_lost_disks_word_that_is_ordered_first_must_be_said_afresh_control(fleet):
    """operator-6"""
    a_lost_disks_word(fleet, comes_late=False)


def retract_on_a_full_disk(fleet, is_freed_in_the_cut):
    p1, _, _, p4 = nodes = rosters.join_with_a_register(fleet, 4)
    data = p4.dir / "data"
    shutil.copytree(data, fleet.dir / "first")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data], check=True)
    try:
        shutil.copytree(fleet.dir / "first", data, dirs_exist_ok=True)
        start(*nodes)
        lockout = send_crew(p4)
        p4.grant(kind="isolation", isolated=True, lockout=lockout)
        until("T1 to be safe", lambda: "T1" in get(p1, "/v1/lockouts")["safe_to_board"])
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={data}/filler", "bs=4k", "count=20000"], capture_output=True, check=False
        )
        until("p4's disk to fail", lambda: p4.status().get("disk_failure"), 120)
        cut(p4)
        said = ask(p4, "/v1/turbines/T1/isolation", {"isolated": False})[1]
        assert said["code"] == "disk_failed", said
        if not is_freed_in_the_cut:
            heal()
            until("the retraction", lambda: get(p1, "/v1/lockouts/T1")["isolation_state"]["state"] == "not_isolated")
        (data / "filler").unlink()
        until("p4 to start afresh", lambda: (it := p4.status()).get("name") and not it.get("disk_failure"))
        heal(), p4.await_voting()
        is_never_safe(p1, "p4 was told NOT isolated on a full disk in a cut, and was then given room")
    finally:
        p4.end()
        subprocess.run(["umount", data], check=True)


@case
def a_retraction_on_a_full_disk_outlasts_the_start_that_room_brings(fleet):
    """operator-5"""
    retract_on_a_full_disk(fleet, is_freed_in_the_cut=True)


@case
def a_retraction_on_a_full_disk_leaves_before_there_is_room_control(fleet):
    """operator-5"""
    retract_on_a_full_disk(fleet, is_freed_in_the_cut=False)


# A repeat under a key that the ledger has let go ----------------------------------------------------

WORK_ORDER = {"kind": "lockout", "turbine": "T1", "reason": "gearbox"}


def twenty_minutes_of_work(nodes, count=4300):
    """Keyed lockouts, of which the last node makes the first 40."""

    def one(number):
        node = nodes[-1] if number < 40 else nodes[number % len(nodes)]
        look = lambda: (
            (it := ask(node, "/v1/decisions", {"kind": "lockout", "turbine": f"F{number}x"}, f"f{number}"))[0] == 202
            and it[1]
        )
        return node, until("a proposal to be taken", look)["id"]

    with ThreadPoolExecutor(6) as pool:
        for batch in [range(40), *(range(first, min(count, first + 600)) for first in range(40, count, 600))]:
            list(pool.map(lambda it: outcome(*it), list(pool.map(one, batch))))


def grant_and_release(node):
    first = until(
        "a 202", lambda: (it := ask(node, "/v1/decisions", WORK_ORDER, "work-order-17"))[0] in (200, 202) and it[1]
    )
    assert outcome(node, first["id"])["status"] == "final"
    node.grant(kind="release", lockout=first["id"])


def is_granted_once(node):
    def grants():
        entries = node.order()
        return [
            it["position"]
            for it in entries
            if (it["kind"], it.get("turbine"), it["status"]) == ("lockout", "T1", "final")
        ]

    poll(lambda: time.sleep(2) or len(grants()) > 1, 20)
    holds(len(grants()) == 1, f"one request under one key, at one member, is granted at positions {grants()}")


def repeat_at_a_new_machine(fleet, is_new_machine):
    p1, _, _, p4 = nodes = fleet.found(4)
    grant_and_release(p4)
    twenty_minutes_of_work(nodes)
    if is_new_machine:
        p4.end(), shutil.rmtree(p4.dir)
        p4 = fleet.nodes[3] = Node(fleet, 4)
        fleet.motion(p1, "rotate", "p4", p4.dir / "card.json")()
        fleet.run("join", "--dir", p4.dir, "--genesis", "genesis.json", "--via", "127.1.0.1:7400")
    else:
        p4.lose_disk()
    p4.start()
    until(
        "an answer to the repeat", lambda: ask(p4, "/v1/decisions", WORK_ORDER, "work-order-17")[0] not in (0, 503), 120
    )
    p4.await_voting()
    is_granted_once(p1)


@case
def a_repeat_at_a_new_machine_is_granted_once(fleet):
    """operator-7"""
    repeat_at_a_new_machine(fleet, is_new_machine=True)


@case
def a_repeat_on_an_empty_disk_is_granted_once_control(fleet):
    """operator-7"""
    repeat_at_a_new_machine(fleet, is_new_machine=False)


def first_try_comes_late(fleet, count, by_backup):
    p1, p2, p3, p4, p5, *rest = nodes = fleet.found(5 if by_backup else 7)
    holders = [] if by_backup else [p5]
    others = [it for it in nodes if it not in (p4, *holders)]
    islands(others, [p4, *holders])
    first = ask(p4, "/v1/decisions", WORK_ORDER, "work-order-17")[1]["id"]
    if by_backup:
        back_up(p4)
    else:
        until("p5 to hold it", lambda: first in json.dumps(get(p5, "/v1/pending?stale=true")))
        time.sleep(2)
    p4.lose_disk()
    islands([*others, p4], holders)
    start(p4)
    grant_and_release(p4)
    twenty_minutes_of_work([p1, p2, p3, p4], count)
    if by_backup:
        restore(p4), start(p4)
    else:
        heal()
        until("p5 to be live", p5.is_live, 120)
    outcome(p1, first)
    is_granted_once(p1)


@case
def a_first_try_that_a_dark_neighbour_held_is_not_granted_beside_its_repeat(fleet):
    """operator-8"""
    first_try_comes_late(fleet, 4300, by_backup=False)


@case
def a_first_try_that_a_backup_held_is_not_granted_beside_its_repeat(fleet):
    """operator-8"""
    first_try_comes_late(fleet, 4300, by_backup=True)


@case
def a_first_try_that_comes_soon_is_not_granted_beside_its_repeat_control(fleet):
    """operator-8"""
    first_try_comes_late(fleet, 100, by_backup=False)


def install(release, nodes):
    for node in nodes:
        node.fleet.bin = release
        node.stop(), start(node)


def save(node, *updates):
    key = str(time.monotonic_ns())
    until("a write", lambda: ask(node, "/v1/observed", {"updates": updates}, key)[0] == 200)


def level(nodes):
    def digest():
        statuses = [it.status() for it in nodes]
        digests = {it.get("observed_digest") for it in statuses}
        return (
            all(it.get("state") == "live" and it["observed_caught_up"] for it in statuses)
            and len(digests) == 1
            and digests
        )

    until("one digest", lambda: (first := digest()) and not time.sleep(2.5) and first == digest(), 180)


# A change of key among vessels ----------------------------------------------------------------------


def found_with_vessels(fleet, platforms, vessels):
    run = fleet.run
    fleet.run = lambda *words: run(
        *words, *["--vessel"] * (words[:2] == ("new", "node") and int(words[2][1:]) > platforms)
    )
    return fleet.found(platforms + vessels)


def rotate_a_platform(fleet, is_the_other_down):
    p1, p2, p3, *_ = found_with_vessels(fleet, 2, 5)
    is_the_other_down and p2.stop()
    go_on(p3, 6)
    fleet.run("new", "key", "--dir", p1.dir)
    fleet.motion(p1, "rotate", "p1", p1.dir / "next.key.pub")()
    time.sleep(5)
    id = ask(p3, "/v1/decisions", WORK_ORDER)[1]["id"]
    is_final = poll(lambda: ask(p3, f"/v1/decisions/{id}?wait=2")[1].get("status") == "final", 150)
    holds(
        is_final,
        f"six of seven run, and 150 s after p1's new key was final a lockout is still pending. p1 is "
        f"{p1.status()['state']} with {p1.status()['peers']} peers, and has "
        f"{'not ' * (p1.dir / 'next.key').exists()}switched",
    )


@case
def the_only_platform_in_reach_takes_up_its_new_key(fleet):
    """operator-11"""
    rotate_a_platform(fleet, is_the_other_down=True)


@case
def one_of_two_platforms_takes_up_its_new_key_control(fleet):
    """operator-11"""
    rotate_a_platform(fleet, is_the_other_down=False)


# A new key that a refounding leaves out -------------------------------------------------------------


def a_dark_survivors_readings(fleet, has_a_new_key):
    """p1, p2 and p4 are down while the rest go on. Of those, only p3 survives, and it is dark at the refounding."""
    p1, p2, p3, p4, *lost = nodes = fleet.found(10)
    save(p3, {"key": "p3/count", "add": 1}), level(nodes), go_on(p1, 2)
    for node in p1, p2, p4:
        node.stop()
    if has_a_new_key:
        fleet.run("new", "key", "--dir", p3.dir)
        fleet.motion(lost[0], "rotate", "p3", p3.dir / "next.key.pub")()
        until("p3 to take up its key", lambda: not (p3.dir / "next.key").exists()), time.sleep(1), p3.await_voting()
    save(p3, {"key": "p3/count", "add": 100}, {"key": "p3/alarms", "insert": "GAS"}), level([p3, *lost])
    for node in p3, *lost:
        node.stop()
    p1.start(), until("p1", lambda: p1.status().get("name"))
    fleet.draft_refounding(p1, lost)
    rosters.adopt_and_start(fleet, [p1, p2, p4]), shutil.copy(p1.dir / "genesis.json", fleet.dir)
    fleet.run("refound", "adopt", "new.json", "--dir", p3.dir, "--abandon-later-decisions")
    if has_a_new_key:
        fleet.run("new", "key", "--dir", p3.dir)
        fleet.motion(p1, "rotate", "p3", p3.dir / "next.key.pub")(), p1.await_certificate()
        fleet.run("join", "--dir", p3.dir, "--via", "127.1.0.1:7400", "--wait", 5)
    start(p3), save(p3, {"key": "p3/later", "set": 7})
    shown = lambda node: {it["key"]: it["value"] for it in get(node, "/v1/observed?prefix=p3/&stale=true")["values"]}
    right = {"p3/alarms": ["GAS"], "p3/count": 101, "p3/later": 7}
    poll(lambda: time.sleep(1) or shown(p1) == right, 90)
    status, page = ask(p1, "/v1/observed?prefix=p3/")
    holds(
        shown(p1) == right,
        f"p3 saved {right}, and its disk is whole. 90 s after it is live, p1 shows {shown(p1)}, and p3 "
        f"{shown(p3)}. A plain read at p1 gets {status}, with incomplete {page.get('incomplete')}",
    )


@case
def readings_under_a_key_that_a_refounding_leaves_out_stay(fleet):
    """operator-14"""
    a_dark_survivors_readings(fleet, has_a_new_key=True)


@case
def a_dark_survivors_readings_stay_control(fleet):
    """operator-14"""
    a_dark_survivors_readings(fleet, has_a_new_key=False)


if __name__ == "__main__":
    rosters.CASES, rosters.CASE_SECONDS_MAX = CASES, 800
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
