"""Nobody is accounted for unseen, through changes of keys and roles, cuts, stalls and lost disks.

python3 tests/cases muster_counts

The fleet is that of stop_work.py. Each story ends by showing that a fresh sighting does account for people.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

import bridges
import edges
import people
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from edges import until
from first_week import sheets
from names_in_a_cut import cut_off_the_vessel
from people import expect
from stop_work import FAILED, FINAL, PENDING, await_safe, do, found, restart, says

CASES = {}
EVERYONE = "ada bo sam dag sue cat cy"


def case(story):
    CASES[story.__name__] = story
    return story


def muster(site, node="p001"):
    if site.get("/v1/status", node)["state"] == "live":
        site.call("GET", "/v1/lockouts", node=node)
    return site.get("/v1/muster?stale=true", node)


def row(site, person, node="p001"):
    return next(it for it in muster(site, node)["people"] if it["person"] == person)


def await_count(site, count, *nodes):
    for node in nodes or ["p001"]:
        until(f"{count} to be unaccounted for at {node}", lambda: muster(site, node)["unaccounted"] == count, 120)


def post(site, path, body, node="p001", token=None):
    status, answer = site.call("POST", path, body, node=node, token=token)
    return status, json.loads(answer)


def save(site, draft, person, node="p001", token=None):
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex((site.dir / f"fleet/people/{person}.key").read_text()))
    signature = key.sign(b"tidewatch\x07" + bytes.fromhex(draft["fleet"] + draft["id"])).hex()
    body = {"declaration": draft["declaration"], "signing": {"person": person, "signature": signature}}
    return post(site, "/v1/declarations", body, node, token)


def all_are_seen_again(site, checks, everyone=EVERYONE):
    do(site, f"transfer {everyone} --to ashore @cy")
    await_count(site, 0, "p001", "p002")
    return expect(*checks)


def hold_a_drill(site, node="p001"):
    do(site, "roll-call start --reason drill @cat", f"transfer {EVERYONE} --to ashore @cat", node=node)
    await_count(site, 0)


@case
def revoking_the_key_that_ended_a_drill_neither_brings_it_back_nor_accounts_for_anyone(site):
    found(site)
    hold_a_drill(site)
    do(site, "roll-call end @sam", "lockout T042 --crew C3 @sue", "roll-call start --reason fire @cat")
    do(site, "register revoke sam @cat")
    until("the fire alone", lambda: [it["reason"] for it in muster(site, "p002")["roll_calls"]] == ["fire"])
    checks = [("missing", muster(site, "p002")["unaccounted"], 7), says(site, "roll-call end @cat", FAILED, "7 of 7")]
    return all_are_seen_again(site, checks)


@case
def roll_call_of_another_node_stays_ended_when_its_ender_changes_role(site):
    found(site)
    hold_a_drill(site, "v001")
    sheets(site, "demoted", {"people.csv": "name,full_name,role,crew\nsam,Sam,technician,C3\n"})
    do(site, "roll-call end @sam")
    until("the closing", lambda: site.get("/v1/observed?prefix=v001/$alarms/closed/")["values"])
    do(site, "register change --register demoted @cat @cy")
    restart(site, "p002")
    site.await_live("p002")
    until("p002 to be current", lambda: muster(site, "p002")["current"])
    return expect(*[(node, muster(site, node)["roll_calls"], []) for node in site.nodes])


@case
def drill_of_a_dark_vessel_comes_back_with_no_count_and_blocks_no_start_when_its_ender_changes_role(site):
    found(site)
    hold_a_drill(site, "v001")
    heal = cut_off_the_vessel(site)
    do(site, "roll-call end @sam")
    sheets(site, "demoted", {"people.csv": "name,full_name,role,crew\nsam,Sam,technician,C3\n"})
    do(site, "register change --register demoted @cat @cy")
    checks = [("missing", muster(site)["unaccounted"] in (None, 7), True)]
    checks += [says(site, "roll-call start --reason fire @cat", FINAL), ("missing", muster(site)["unaccounted"], 7)]
    heal()
    return all_are_seen_again(site, checks)


@case
def sighting_whose_key_is_revoked_still_shows_its_place_and_accounts_for_nobody(site):
    found(site)
    do(site, "roll-call start @cat", "transfer ada --to v001 @sam", "register revoke sam @cat")
    ada = row(site, "ada")
    shown = ada["place"]["name"], ada["source"]["key_ended"], ada["accounted"]
    return all_are_seen_again(site, [("ada", shown, ("v001", True, False))])


@case
def lock_that_waited_in_a_stall_undoes_a_sighting_from_the_stall(site):
    found(site)
    do(site, "lockout T042 --crew C3 @sam", "isolated T042", "roll-call start @cat")
    await_safe(site, ["T042"], "v001")
    await_count(site, 7, "v001")
    pause = lambda how: [site.running[it].send_signal(how) for it in ("p002", "p003")]
    pause(signal.SIGSTOP)
    asked = site.command("lock-on", "T042", "--key=fleet/people/ada.key", "--wait=1", node="v001")[0]
    time.sleep(20)
    site.must("transfer", "ada", "--to", "v001", "--key=fleet/people/sam.key", node="v001")
    until("the sighting", lambda: site.get("/v1/muster?stale=true")["unaccounted"] == 6)
    pause(signal.SIGCONT)
    ada = until("the lock", lambda: (it := row(site, "ada"))["locks"] and it, 120)
    checks = [("the lock", asked, PENDING), ("ada", (ada["place"]["name"], ada["accounted"]), ("T042", False))]
    return all_are_seen_again(site, checks)


@case
def lock_between_a_sightings_draft_and_its_signature_undoes_it_even_across_a_restart(site):
    found(site)
    do(site, "lockout T042 --crew C3 @sam", "roll-call start @cat")
    drafts = [post(site, "/v1/transfers", {"people": it, "to": "v001"})[1] for it in (["ada", "dag"], ["bo", "sue"])]
    do(site, "lock-on T042 @ada @bo")
    statuses = [save(site, drafts[0], "sam")[0]]
    restart(site, "p001")
    site.await_live("p001")
    statuses.append(save(site, drafts[1], "sam")[0])
    until("a current muster", lambda: muster(site)["current"])
    accounted = sorted(it["person"] for it in muster(site)["people"] if it["accounted"])
    return all_are_seen_again(site, [("saved", statuses, [200, 200]), ("accounted for", accounted, ["dag", "sue"])])


@case
def dispatch_after_a_sighting_leaves_its_crew_unaccounted_for_even_once_cleared_or_moved_to_another_crew(site):
    found(site)
    hold_a_drill(site)
    do(site, "lockout T042 --crew C3 @sam")
    missing = lambda: sorted(it["person"] for it in muster(site)["people"] if not it["accounted"])
    checks = [("once sent", missing(), ["ada", "bo", "sam"])]
    sheets(site, "moved", {"people.csv": "name,full_name,role,crew\nbo,Bo Lindqvist,technician,C4\n"})
    do(site, "clear C3 @sam", "register change --register moved @cat @cy")
    return all_are_seen_again(site, [*checks, ("once cleared", missing(), ["ada", "bo", "sam"])])


@case
def roll_call_and_taking_back_from_a_cut_stand_though_their_signer_was_removed_meanwhile(site):
    found(site)
    hold_a_drill(site)
    await_count(site, 0, "v001")
    heal = cut_off_the_vessel(site)
    do(site, "register change --remove-person bo @cat @cy")
    time.sleep(5)
    do(site, "transfer ada --to unknown @bo", "roll-call start --again --reason overboard @bo", node="v001")
    heal()
    await_count(site, 6, "p001", "v001")
    checks = [("open", [it["reason"] for it in muster(site)["roll_calls"]], ["overboard"])]
    checks += [("ada", row(site, "ada")["place"]["kind"], "unknown")]
    return all_are_seen_again(site, checks, EVERYONE.replace("bo ", ""))


@case
def taking_back_on_an_empty_disk_in_a_cut_undoes_its_nodes_earlier_sighting(site):
    found(site)
    hold_a_drill(site, "v001")
    heal = cut_off_the_vessel(site)
    site.end("v001")
    shutil.rmtree(site.dir / "fleet/v001/data")
    site.start("v001")
    until("the vessel to answer", lambda: site.get("/v1/muster?stale=true", "v001")["people"])
    do(site, "transfer ada --to unknown @sam", node="v001")
    heal()
    await_count(site, 1, "p001", "v001")
    return all_are_seen_again(site, [("ada", row(site, "ada")["accounted"], False)])


@case
def drill_in_a_cut_accounts_for_nobody_in_a_later_roll_call_on_shore(site):
    found(site)
    heal = cut_off_the_vessel(site)
    do(site, "roll-call start --reason drill @sam", "transfer ada bo sam --to v001 @sam", node="v001")
    do(site, "roll-call start --reason overboard @cat")
    heal()
    counts = lambda: {it["reason"]: it["unaccounted"] for it in muster(site)["roll_calls"]}
    until("the drill's count", lambda: counts().get("drill") == 4, 120)
    checks = [("counts", counts(), {"drill": 4, "overboard": 7}), ("missing", muster(site)["unaccounted"], 7)]
    return all_are_seen_again(site, checks)


@case
def second_signature_of_a_roll_call_by_passkey_splits_no_count(site):
    people.found(site, "--signing-origin", people.PAGE)
    key, touch = people.passkey(site, "ada")
    people.enact(site, "register", "--key-of", f"ada={key}")
    muster(site)
    # So that a touch gives its signature, and posts nothing.
    people.post = lambda _site, _path, body: body
    _, draft = post(site, "/v1/roll-calls", {"reason": "fire"})
    sign = lambda: post(site, "/v1/declarations", {"declaration": draft["declaration"], "signing": touch(draft)})[0]
    statuses = [sign()]
    await_count(site, 6, *site.nodes)
    statuses.append(sign())
    do(site, "transfer ada sam dag --to p002 @sam", node="p002")
    restart(site, "p005")
    site.await_live("p005")
    do(site, "transfer sue cat cy --to p005 @sue", node="p005")
    await_count(site, 0, *site.nodes)
    return expect(("both signatures", statuses, [200, 200]))


@case
def second_signer_of_a_saved_sighting_does_not_take_it_over(site):
    found(site)
    do(site, "roll-call start @cat")
    _, draft = post(site, "/v1/transfers", {"people": ["ada", "bo"], "to": "v001"})
    signers = [save(site, draft, person)[1]["signed_by"] for person in ("sam", "dag")]
    do(site, "register revoke dag @dag")
    await_count(site, 5, *site.nodes)
    return expect(("signers", signers, ["sam", "sam"]))


@case
def muster_names_a_dark_vessel_that_was_removed_until_the_next_roll_call(site):
    found(site)
    hold_a_drill(site)
    cut_off_the_vessel(site)
    do(site, "transfer ada --to unknown @sam", node="v001")
    until("the warning", lambda: muster(site)["unheard"] == ["v001"], 120)
    people.enact(site, "remove", "v001")
    time.sleep(10)
    checks = [("unheard", "v001" in site.get(path)["unheard"], True) for path in ("/v1/muster", "/v1/roll-calls")]
    do(site, "roll-call start --again @cat")
    until("the warning to end", lambda: not site.get("/v1/muster")["unheard"], 120)
    return expect(*checks)


def found_by_satellite(site, count, register):
    """Every node is behind one of the lab's geostationary links, and p001's is thin."""
    machine = "10.9.0.1"
    at = [{"peer": f"{machine}:{7400 + n}", "api": f"127.0.0.1:{9400 + n}"} for n in range(count)]
    links = [{"peer": it["peer"], "vessel": False, "up_kbit": 2000, "down_kbit": 2000} for it in at]
    links[0].update(down_kbit=128)
    (site.dir / "at.json").write_text(json.dumps(at))
    (site.dir / "links.json").write_text(json.dumps(links))
    subprocess.run(["ip", "address", "replace", f"{machine}/32", "dev", "lo"], check=True)
    site.spawn("links", [edges.BIN / "tidewatch-lab", "links", "links.json", "--machine", machine])
    until("the links", lambda: site.log("links"))
    sheets(site, "register", register)
    layout = "--nodes", count, "--vessels", 0, "--addresses", "at.json"
    site.must("fleet", "init", "fleet", *layout, "--register", "register", "--domain", "localhost")
    site.nodes = {it["name"]: it for it in json.loads((site.dir / "fleet/fleet.json").read_text())["nodes"]}
    for step in site.start, site.await_live:
        for name in site.nodes:
            step(name)


@case
def muster_names_each_member_whose_sighting_it_lacks_just_after_a_cut(site):
    """By satellite, members are in reach again a round trip or two before their sightings have come."""
    signed_at = {f"walker{chr(97 + n)}": f"p{2 + n:03}" for n in range(15)}
    rows = "".join(f"{it},{it},technician,,\n" for it in signed_at)
    found_by_satellite(site, 16, people.REGISTER | {"people.csv": people.REGISTER["people.csv"].rstrip() + "\n" + rows})
    wrong = []
    for place in "T044", "T043", "T044":
        drop = [["INPUT", "-p", "udp", side, "7400", "-j", "DROP"] for side in ("--sport", "--dport")]
        for rule in drop:
            subprocess.run(["iptables", "-A", *rule], check=True)
        time.sleep(20)
        for person, node in signed_at.items():
            post(site, "/v1/observed", {"updates": [{"key": f"{node}/log", "set": os.urandom(1000).hex()}]}, node)
            site.must("transfer", person, "--to", place, *people.keys("sam"), node=node)
        time.sleep(5)
        bridges.heal()

        def is_whole():
            seen = site.get("/v1/muster?stale=true")
            old = [it["person"] for it in seen["people"] if it["person"] in signed_at and it["place"]["name"] != place]
            wrong.extend(it for it in old if seen["current"] and signed_at[it] not in seen["unheard"])
            return not old and seen["current"] and not seen["unheard"]

        ends = time.monotonic() + 120
        while not is_whole():
            assert time.monotonic() < ends, "the muster never became whole"
            time.sleep(0.02)
    return expect(("in an old place with no warning", sorted(set(wrong)), []))


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
