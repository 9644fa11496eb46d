"""Takes a fleet of release 0.2.0 to this one, and then to rules 7.

    python3 released.py BIN_DIR CASE
    unshare -rn sh -c 'ip link set lo up; python3 released.py BIN_DIR_OF_0_2_0 --pin'

The second made `released.tar.xz`, and need not be run again. Its keys were made for the purpose, and guard nothing.
Its nodes were killed, so their logs end in heads that a start must judge again.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from locks import until
from pin_handed_over import REGISTER, pack, propose, work, write
from upgrades import PLATFORMS, VESSEL, Fleet, assert_holds_what_it_did, assert_one_order, handed_over, main

PINNED = Path(__file__).with_name("released.tar.xz")
ALL = [*PLATFORMS, VESSEL]
PEOPLE = REGISTER["people.csv"] + "cat,C,controller,,\ncy,Y,controller,,\n"
OF_THE_LEDGER = ["id", "turbine", "holder", "dispatch", "locks", "retraction"]


def found(program, scratch):
    for name, text in (REGISTER | {"people.csv": PEOPLE}).items():
        (scratch / name).write_text(text)
    words = ["fleet", "init", scratch / "fleet", "--nodes", "5", "--vessels", "1", "--register", scratch]
    subprocess.run([program, *words], check=True, capture_output=True)
    fleet = Fleet(program, scratch / "fleet")
    fleet.start(*ALL)
    fleet.await_live(*ALL)
    work(fleet)
    # Rules 7 would judge each of these otherwise.
    fleet.run("p001", "lockout T3 @sam", "isolated T3 --no-longer")
    fleet.run("p001", f"isolated T3 --after {fleet.get('p001', '/v1/lockouts/T3')['lockout']['retraction']}")
    fleet.run("p002", "lockout T4 @sam", "isolated T4 --no-longer @ada")
    after = fleet.get("p002", "/v1/lockouts/T4")["lockout"]["retraction"]
    fleet.run("p002", f"prove-dead T4 --after {after} --for 5 --reason tested @sam @cat", "release T4 @sam")
    fleet.run("p002", "lockout T4 @sam", "isolated T8 --no-longer @ada", "lockout T8 @sam")
    return fleet


def answers(fleet):
    lockouts = fleet.get("p001", "/v1/lockouts")["lockouts"]
    return {
        "lockouts": [{field: it[field] for field in OF_THE_LEDGER if field in it} for it in lockouts],
        "order": fleet.get("p001", "/v1/order?after=0")["entries"],
        "values": fleet.get("p001", "/v1/observed?prefix=")["values"],
        "history": {"p001/speed": fleet.get("p001", "/v1/observed/history?key=p001/speed")["updates"]},
        "pending": {},
    }


def pin(program):
    with tempfile.TemporaryDirectory() as scratch:
        fleet = found(program, Path(scratch))
        then = answers(fleet)
        assert_one_order(fleet, ALL, then)
        time.sleep(2)
        fleet.kill(*PLATFORMS)
        write(fleet, VESSEL, {"key": "v001/dark", "set": "alone"})
        then["pending"][VESSEL] = {propose(fleet, VESSEL, "S1"): "final"}
        fleet.kill(VESSEL)
        pack(fleet.folder, then, PINNED)


def safe(fleet):
    return fleet.get("p003", "/v1/lockouts")["safe_to_board"]


def bring_in_rules_7(fleet, then):
    members = lambda name: fleet.get(name, "/v1/members")
    until("all to be ready", lambda: [it["rules"] for it in members("p002")["members"]] == [7] * len(ALL))
    is_warned = lambda line: "pass `rules 7`" in fleet.attempt("p002", line).stdout
    assert members("p002")["rules"] == 6 and is_warned("status") and is_warned("doctor --dir p002")
    fleet.run("p002", "motion draft motion rules 7 --via p002")
    for steward in 1, 2:
        fleet.run("p002", f"motion approve motion --key stewards/steward{steward}.key --genesis genesis.json")
    fleet.run("p002", "motion propose motion")
    until("rules 7", lambda: all(members(name)["rules"] == 7 for name in ALL))
    fleet.run("p003", "lockout S2 @sam")
    assert not is_warned("status") and not is_warned("doctor --dir p002")
    fleet.kill(*ALL)
    fleet.start(*ALL)
    fleet.await_live(*ALL)
    assert_one_order(fleet, ALL, then)
    for name in ALL:
        assert_holds_what_it_did(fleet, name, then)
    assert fleet.attempt("p001", "isolated T8").returncode != 0, "a token has lifted Ada's NOT isolated"
    fleet.run("p001", "isolated T9")
    until("T9 to be safe after one word", lambda: "T9" in safe(fleet))
    assert fleet.get("p003", "/v1/lockouts/T9/permit")["code"]


def what_0_2_0_stored_opens_whole_and_moves_to_rules_7(program):
    with handed_over(program, PINNED) as (fleet, then):
        fleet.start("p001")
        assert_holds_what_it_did(fleet, "p001", then)
        fleet.start(*ALL[1:])
        fleet.await_live(*ALL)
        until("the vessel's reading", lambda: fleet.get("p001", "/v1/observed?key=v001/dark")["values"])
        bring_in_rules_7(fleet, then)


def a_fleet_of_0_2_0_is_upgraded_node_by_node(program):
    """Both releases judge what both propose, and neither could decide alone from the second step to the third."""
    with tempfile.TemporaryDirectory() as scratch:
        old = Path(os.environ["EARLIER"], "released/tidewatch")
        fleet = found(old, Path(scratch))
        then = answers(fleet)
        for step, name in enumerate(ALL):
            fleet.kill(name)
            fleet.program = program
            fleet.start(name)
            fleet.await_live(*ALL)
            for place, via in enumerate(ALL):
                fleet.program, turbine = (program if place <= step else old), f"S1{step}{place}"
                fleet.run(via, f"isolated {turbine} --no-longer @ada", f"lockout {turbine} @sam")
                fleet.run("p001", f"isolated {turbine} --no-longer")
                write(fleet, via, {"key": "fleet/mixed", "add": 1})
            assert_one_order(fleet, ALL, then)
        count = lambda name: fleet.get(name, "/v1/observed?key=fleet/mixed")["values"][0]["value"]
        until("every add", lambda: all(count(name) == len(ALL) ** 2 for name in ALL))
        bring_in_rules_7(fleet, then)
        fleet.kill(*ALL)


CASES = [what_0_2_0_stored_opens_whole_and_moves_to_rules_7, a_fleet_of_0_2_0_is_upgraded_node_by_node]

if __name__ == "__main__":
    sys.exit(pin(Path(sys.argv[1]).resolve() / "tidewatch") if sys.argv[2:] == ["--pin"] else main(CASES))
