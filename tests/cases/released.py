"""Takes a fleet of an earlier release to this release, and then to its rules.

    python3 released.py BIN_DIR CASE
    unshare -rn sh -c 'ip link set lo up; python3 released.py BIN_DIR_OF_THAT_RELEASE --pin VERSION'

The second command made each `released-VERSION.tar.xz`, and need not be run again. The keys in those archives were made
for the purpose, and guard nothing. The nodes were killed, so their logs end in heads that a start must judge again.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from locks import until
from pin_handed_over import REGISTER, pack, propose, work, write
from quiet_bridges import SESSION, report
from upgrades import PLATFORMS, VESSEL, Fleet, assert_holds_what_it_did, assert_one_order, handed_over, main

ALL = [*PLATFORMS, VESSEL]
PEOPLE = REGISTER["people.csv"] + "cat,C,controller,,\ncy,Y,controller,,\n"
OF_THE_LEDGER = ["id", "turbine", "holder", "dispatch", "locks", "retraction"]
RULES_OF = {"0.2.0": 6, "0.3.0": 7, "0.4.0": 8}
RULES_NEWEST = 9


def pinned(version):
    return Path(__file__).with_name(f"released-{version}.tar.xz")


def lockout_of(fleet, name, turbine):
    return fleet.get(name, f"/v1/lockouts/{turbine}")["lockout"]


def found(program, scratch, version):
    for name, text in (REGISTER | {"people.csv": PEOPLE, "crews.csv": REGISTER["crews.csv"] + "C3,\n"}).items():
        (scratch / name).write_text(text)
    words = ["fleet", "init", scratch / "fleet", "--nodes", "5", "--vessels", "1", "--register", scratch]
    subprocess.run([program, *words], check=True, capture_output=True)
    fleet = Fleet(program, scratch / "fleet")
    fleet.start(*ALL)
    fleet.await_live(*ALL)
    work(fleet)
    # Later rules would judge each of these otherwise.
    fleet.run("p001", "lockout T3 @sam", "isolated T3 --no-longer")
    supervisor = "" if version == "0.2.0" else " @sam"
    fleet.run("p001", f"isolated T3 --after {lockout_of(fleet, 'p001', 'T3')['retraction']}{supervisor}")
    fleet.run("p002", "lockout T4 @sam", "isolated T4 --no-longer @ada")
    after = lockout_of(fleet, "p002", "T4")["retraction"]
    fleet.run("p002", f"prove-dead T4 --after {after} --for 5 --reason tested @sam @cat", "release T4 @sam")
    fleet.run("p002", "lockout T4 @sam", "isolated T8 --no-longer @ada", "lockout T8 @sam")
    if version == "0.3.0":
        have_a_not_isolated_refused(fleet)
    return fleet


def have_a_not_isolated_refused(fleet):
    """Rules 7 refuse an unsigned NOT isolated for another platform's turbine, which a node that is behind signs."""
    fleet.kill("p004")
    (fleet.folder / "rows").mkdir()
    (fleet.folder / "rows/turbines.csv").write_text("name,latitude,longitude,platform\nT77,54,6,p001\n")
    fleet.run("p001", "register change --register rows @cat @cy")
    others = [name for name in ALL if name != "p004"]
    fleet.kill(*others)
    fleet.start("p004")
    fleet.get("p004", "/v1/status")
    fleet.call("p004", "/v1/turbines/T77/isolation", {"isolated": False})
    fleet.start(*others)
    fleet.await_live(*ALL)
    is_refused = lambda entry: (entry["author"], entry["kind"], entry["status"]) == ("p004", "isolation", "refused")
    until("its refusal", lambda: any(map(is_refused, fleet.get("p001", "/v1/order?after=0")["entries"])))


def answers(fleet):
    lockouts = fleet.get("p001", "/v1/lockouts")["lockouts"]
    return {
        "lockouts": [{field: it[field] for field in OF_THE_LEDGER if field in it} for it in lockouts],
        "order": fleet.get("p001", "/v1/order?after=0")["entries"],
        "values": fleet.get("p001", "/v1/observed?prefix=")["values"],
        "history": {"p001/speed": fleet.get("p001", "/v1/observed/history?key=p001/speed")["updates"]},
        "pending": {},
    }


def board_and_start_a_roll_call(fleet):
    """Gives the turbines that are then safe. Bo is aboard T1, which is NOT isolated, and has been sighted there."""
    fleet.run("p001", "lockout S5 --crew C3 @sam", "prove-dead S5 --for 720 --reason tested @sam @cat")
    fleet.run("p001", "isolated T1 --no-longer")
    fleet.run("p002", "roll-call start --reason drill @sam", "transfer bo --to T1 @sam")
    until("both turbines to be safe", lambda: {"S5", "T9"} <= set(safe(fleet)))
    return safe(fleet)


def pin(program, version):
    with tempfile.TemporaryDirectory() as scratch:
        fleet = found(program, Path(scratch), version)
        more = {"safe": board_and_start_a_roll_call(fleet)} if version == "0.4.0" else {}
        for turbine in more.get("safe", ["T1", "T9"]):
            permit = fleet.get("p001", f"/v1/lockouts/{turbine}/permit")
            (fleet.folder / f"permit-{turbine}.txt").write_text(permit["code"])
        then = answers(fleet) | more
        assert_one_order(fleet, ALL, then)
        time.sleep(2)
        fleet.kill(*PLATFORMS)
        write(fleet, VESSEL, {"key": "v001/dark", "set": "alone"})
        # Both NOT isolated wait in the dark: the first names its lockout's id, and the second names its turbine.
        lockouts = {it["turbine"]: it["id"] for it in then["lockouts"]}
        lines = [f"isolated {lockouts['T4']} --no-longer @ada", "isolated S2 --no-longer @ada"]
        waiting = [json.loads(fleet.attempt(VESSEL, f"{line} --wait 0 --json").stdout)["id"] for line in lines]
        then["pending"][VESSEL] = dict.fromkeys([propose(fleet, VESSEL, "S1"), *waiting], "final")
        fleet.kill(VESSEL)
        pack(fleet.folder, then, pinned(version))


def safe(fleet):
    return fleet.get("p003", "/v1/lockouts")["safe_to_board"]


def bring_in_rules(fleet, in_force, rules):
    members = lambda name: fleet.get(name, "/v1/members")
    until("all to be ready", lambda: [it["rules"] for it in members("p002")["members"]] == [RULES_NEWEST] * len(ALL))
    is_warned = lambda line: f"pass `rules {RULES_NEWEST}`" in fleet.attempt("p002", line).stdout
    assert members("p002")["rules"] == in_force and is_warned("status") and is_warned("doctor --dir p002")
    fleet.run("p002", f"motion draft motion-{rules} rules {rules} --via p002")
    for steward in 1, 2:
        fleet.run("p002", f"motion approve motion-{rules} --key stewards/steward{steward}.key --genesis genesis.json")
    fleet.run("p002", f"motion propose motion-{rules}")
    until(f"rules {rules}", lambda: all(members(name)["rules"] == rules for name in ALL))
    fleet.run("p003", f"lockout S3{rules} @sam")
    assert is_warned("status") == is_warned("doctor --dir p002") == (rules < RULES_NEWEST)


def leave_the_rules_that_give_no_permit(fleet, then, version, rules):
    assert not safe(fleet), "a turbine is safe to board under the earlier rules"
    bring_in_rules(fleet, RULES_OF[version], rules)
    fleet.kill(*ALL)
    fleet.start(*ALL)
    fleet.await_live(*ALL)
    assert_one_order(fleet, ALL, then)
    # The move to rules 8 ends the word of every lockout, which gives each lockout a new retraction.
    for earlier in then["lockouts"]:
        assert lockout_of(fleet, "p001", earlier["turbine"])["retraction"] > (earlier.pop("retraction", None) or 0)
    for name in ALL:
        assert_holds_what_it_did(fleet, name, then)
    time.sleep(10)
    assert not safe(fleet), "a word from before rules 8 still counts"
    word = lambda turbine: f"isolated {turbine} --after {lockout_of(fleet, 'p001', turbine)['retraction']}"
    assert fleet.attempt("p001", word("T8")).returncode != 0, "a token has lifted Ada's NOT isolated"
    fleet.run("p001", word("T9"))
    until("T9 to be safe after one word", lambda: safe(fleet) == ["T9"])
    assert fleet.get("p003", "/v1/lockouts/T9/permit")["code"]


def open_whole(fleet, then):
    fleet.start("p001")
    assert_holds_what_it_did(fleet, "p001", then)
    fleet.start(*ALL[1:])
    fleet.await_live(*ALL)
    until("the vessel's reading", lambda: fleet.get("p001", "/v1/observed?key=v001/dark")["values"])


def what_0_2_0_stored_opens_whole_and_moves_to_rules_8(program):
    with handed_over(program, pinned("0.2.0")) as (fleet, then):
        open_whole(fleet, then)
        leave_the_rules_that_give_no_permit(fleet, then, "0.2.0", 8)


def what_0_3_0_stored_opens_whole_and_moves_to_rules_8(program):
    with handed_over(program, pinned("0.3.0")) as (fleet, then):
        open_whole(fleet, then)
        leave_the_rules_that_give_no_permit(fleet, then, "0.3.0", 8)


def what_0_3_0_stored_moves_straight_to_the_newest_rules(program):
    with handed_over(program, pinned("0.3.0")) as (fleet, then):
        open_whole(fleet, then)
        leave_the_rules_that_give_no_permit(fleet, then, "0.3.0", RULES_NEWEST)


def what_0_4_0_stored_opens_whole_and_stays_safe_through_the_move_to_rules_9(program):
    with handed_over(program, pinned("0.4.0")) as (fleet, then):
        open_whole(fleet, then)
        until("the turbines that were safe to be safe again", lambda: safe(fleet) == then["safe"])
        bo = lambda: fleet.get("p003", "/v1/muster?find=bo")["people"][0]
        assert (bo()["place"]["name"], bo()["source"]["kind"], bo()["source"]["by"]) == ("T1", "sighting", "sam"), bo()
        bring_in_rules(fleet, RULES_OF["0.4.0"], RULES_NEWEST)
        until("the same turbines to be safe under rules 9", lambda: safe(fleet) == then["safe"])
        fleet.kill(*ALL)
        fleet.start(*ALL)
        fleet.await_live(*ALL)
        assert_one_order(fleet, ALL, then)
        until("the same turbines to be safe after a restart", lambda: safe(fleet) == then["safe"])
        assert fleet.attempt("p001", "permit verify permit-T9.txt --genesis genesis.json").returncode == 0


def a_permit_of_0_3_0_verifies_only_if_it_rests_on_a_word(program):
    with handed_over(program, pinned("0.3.0")) as (fleet, _):
        verify = lambda turbine: fleet.attempt("p001", f"permit verify permit-{turbine}.txt --genesis genesis.json")
        assert verify("T9").returncode == 0, verify("T9")
        assert verify("T1").returncode == 1, verify("T1")


def upgrade_node_by_node(fleet, program, then, after_each=lambda: None):
    """Both releases judge what both propose, and neither could decide alone from the second step to the third."""
    old = fleet.program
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
        until("every add", lambda: all(count(name) == (step + 1) * len(ALL) for name in ALL))
        digests = lambda: {fleet.get(name, "/v1/status")["observed_digest"] for name in ALL}
        until("one digest at both releases", lambda: len(digests()) == 1)
        after_each()


def a_fleet_of_0_3_0_is_upgraded_node_by_node(program):
    with tempfile.TemporaryDirectory() as scratch:
        fleet = found(Path(os.environ["EARLIER"], "0.3.0/tidewatch"), Path(scratch), "0.3.0")
        then = answers(fleet)
        upgrade_node_by_node(fleet, program, then)
        leave_the_rules_that_give_no_permit(fleet, then, "0.3.0", 8)
        fleet.kill(*ALL)


def a_fleet_of_0_4_0_is_upgraded_node_by_node_and_keeps_its_permits_alarm_and_roll_call(program):
    with tempfile.TemporaryDirectory() as scratch:
        fleet = found(Path(os.environ["EARLIER"], "0.4.0/tidewatch"), Path(scratch), "0.4.0")
        were_safe = board_and_start_a_roll_call(fleet)

        def assert_nothing_has_ended():
            for name in ALL:
                get = lambda path, name=name: fleet.get(name, path)
                until(f"{were_safe} to be safe at {name}", lambda: get("/v1/lockouts")["safe_to_board"] == were_safe)
                is_for_bo = lambda it: (it["kind"], it["turbine"], it["people"]) == ("not_isolated", "T1", ["bo"])
                until(f"Bo's alarm at {name}", lambda: any(map(is_for_bo, get("/v1/alarms")["alarms"])))
                assert get("/v1/lockouts/T9/permit")["code"] and get("/v1/muster")["roll_calls"]

        upgrade_node_by_node(fleet, program, answers(fleet), assert_nothing_has_ended)
        bring_in_rules(fleet, RULES_OF["0.4.0"], RULES_NEWEST)
        assert_nothing_has_ended()
        fleet.kill(*ALL)


def with_no_register_a_node_of_0_3_0_still_misses_the_dead_bridge_of_an_upgraded_platform(program: Path) -> None:
    """T1 has had no report and T2 a manual report at p002. A second bridge keeps p001's heartbeats coming."""
    with tempfile.TemporaryDirectory() as scratch:
        old, folder = Path(os.environ["EARLIER"], "0.3.0/tidewatch"), Path(scratch, "fleet")
        subprocess.run([old, "fleet", "init", folder, "--nodes", "4"], check=True, capture_output=True)
        fleet, plant_died, is_over = Fleet(old, folder), threading.Event(), threading.Event()
        fleet.start(*PLATFORMS)
        fleet.await_live(*PLATFORMS)
        heard = [{"turbine": turbine, "connection": 1, "quiet_s": 0} for turbine in ("T1", "T2")]
        threading.Thread(target=report, args=(fleet, "p001", plant_died, "isolation", heard), daemon=True).start()
        threading.Thread(target=report, args=(fleet, "p001", is_over), daemon=True).start()
        for turbine in "T1", "T2":
            fleet.run("p002", f"lockout {turbine}", f"dispatch {turbine} crew-{turbine}")
        fleet.run("p002", "isolated T2")
        until("both turbines to be safe", lambda: safe(fleet) == ["T1", "T2"])
        plant_died.set()
        until("the bridge to be missed", lambda: not safe(fleet), 90)

        fleet.kill("p001")
        fleet.program = program
        fleet.start("p001")
        fleet.await_live("p001")
        fleet.call("p001", "/v1/observed", {"session": SESSION, "updates": [{"key": "p001/level", "set": 1}]})
        for _ in range(30):
            assert not safe(fleet), f"{safe(fleet)} turned safe at a node of 0.3.0"
            time.sleep(1)
        is_over.set()
        fleet.kill(*PLATFORMS)


CASES = [
    what_0_2_0_stored_opens_whole_and_moves_to_rules_8,
    what_0_3_0_stored_opens_whole_and_moves_to_rules_8,
    what_0_3_0_stored_moves_straight_to_the_newest_rules,
    what_0_4_0_stored_opens_whole_and_stays_safe_through_the_move_to_rules_9,
    a_permit_of_0_3_0_verifies_only_if_it_rests_on_a_word,
    a_fleet_of_0_3_0_is_upgraded_node_by_node,
    a_fleet_of_0_4_0_is_upgraded_node_by_node_and_keeps_its_permits_alarm_and_roll_call,
    with_no_register_a_node_of_0_3_0_still_misses_the_dead_bridge_of_an_upgraded_platform,
]

if __name__ == "__main__":
    is_pinning = sys.argv[2:3] == ["--pin"]
    sys.exit(pin(Path(sys.argv[1]).resolve() / "tidewatch", sys.argv[3]) if is_pinning else main(CASES))
