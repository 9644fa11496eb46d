"""Folders that are copied before their first start, and volumes that come and go.

python3 copies.py BIN_DIR CASE
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import rosters
from operator_cases import WORK_ORDER, ask, back_up, join, lose_a_retraction, restore, restore_in_a_stall, start
from rosters import Node, holds, until

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def copy_into_place(node):
    original = node.dir.rename(node.fleet.dir / f"{node.name}.original")
    shutil.copytree(original, node.dir)
    return original


@case
def founding_folders_that_are_copied_into_place_begin_and_outlast_power_cuts(fleet):
    """Each of the three is needed, so one that is taken for an old disk halts them."""
    nodes = join(fleet, 3)
    for node in nodes:
        copy_into_place(node)
    nodes[0].start()
    until("a saved proposal", lambda: ask(nodes[0], "/v1/decisions", WORK_ORDER)[0] == 202)
    for turbine in "T2", "T3":
        for node in nodes:
            node.end()
        start(*nodes)
        nodes[1].grant(kind="lockout", turbine=turbine)
    holds([it["turbine"] for it in nodes[1].order()].count("T1") == 1, "the first proposal is not in the order once")


@case
def a_volume_that_fails_to_mount_once_does_not_halt_a_fleet_of_three(fleet):
    p1, p2, p3 = fleet.found(3)
    p1.grant(kind="lockout", turbine="T1")
    p3.end(), (p3.dir / "data").rename(fleet.dir / "volume"), p3.start()
    until("the stand-in", lambda: ask(p3, "/v1/turbines/T2/isolation", {"isolated": False})[0] == 202)
    time.sleep(5)
    p3.end(), shutil.rmtree(p3.dir / "data"), (fleet.dir / "volume").rename(p3.dir / "data")
    start(p3)
    p2.grant(kind="lockout", turbine="T3")


def backed_up_before_it_joins(fleet):
    nodes = fleet.nodes = [Node(fleet, number + 1) for number in range(4)]
    back_up(nodes[3])
    cards, stewards = [node.dir / "card.json" for node in nodes], fleet.new_stewards(fleet.stewards)
    fleet.run("fleet", "found", "genesis.json", "--name", "test", "--trial", "--members", *cards, *stewards)
    for node in nodes:
        fleet.run("join", "--dir", node.dir, "--genesis", "genesis.json")
    start(*nodes)
    return nodes


def restore_and_join(node):
    restore(node)
    node.fleet.run("join", "--dir", node.dir, "--genesis", "genesis.json")


@case
def a_backup_from_before_it_joined_stands_by_no_word(fleet):
    nodes = rosters.join_with_a_register(fleet, 4, before_joining=lambda: back_up(fleet.nodes[3]))
    start(*nodes)
    lose_a_retraction(nodes, restore_and_join)


@case
def a_backup_from_before_it_joined_never_signs_twice(fleet):
    restore_in_a_stall(backed_up_before_it_joins(fleet), restore_and_join)


@case
def the_unused_data_under_a_volume_never_signs_twice(fleet):
    """`data/` was copied to a volume after `join`, and that volume later fails to mount."""
    *_, p4 = nodes = join(fleet, 4)
    original = copy_into_place(p4)
    start(*nodes)

    def fail_to_mount(node):
        node.end(), shutil.rmtree(node.dir / "data"), (original / "data").rename(node.dir / "data")

    restore_in_a_stall(nodes, fail_to_mount)


@case
def a_backup_that_is_killed_leaves_nothing_under_its_name(fleet):
    """It waits for ever to read a pipe in the node's folder."""
    [node], shelf = join(fleet, 1), fleet.dir / "shelf"
    os.mkfifo(node.dir / "pipe"), shelf.mkdir()
    backup = subprocess.Popen([fleet.bin / "tidewatch", "backup", "--dir", node.dir, shelf / "monday"])
    try:
        until("it to begin", lambda: os.listdir(shelf), 300)
    finally:
        backup.kill(), backup.wait()
    holds(not (shelf / "monday").exists(), "half a backup has the name of a whole one")
    (node.dir / "pipe").unlink()
    fleet.run("backup", "--dir", node.dir, f"{shelf}/monday/")
    holds((shelf / "monday/node.key").exists(), "the second backup lacks the key")


if __name__ == "__main__":
    rosters.CASES, rosters.CASE_SECONDS_MAX = CASES, 800
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
