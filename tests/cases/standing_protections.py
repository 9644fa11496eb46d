"""Nobody is told that a lock, a stop or a permit stands when it does not.

python3 tests/cases standing_protections

The fleet is that of stop_work.py. Crew C3 is Ada, Bo and Sam, and crew C4 is Dag and Sue.
"""

import contextlib
import json
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import console
import edges
from edges import until
from names_in_a_cut import cut_off_the_vessel
from people import expect
from stop_work import FINAL, HEADER, PENDING, REFUSED, attempt, do, found, says

CASES = {}
WEEK_MS = 7 * 86_400_000


def case(story):
    CASES[story.__name__] = story
    return story


def leave_pending(site, line, node="v001"):
    """Gives the ids of its decisions."""
    code, printed = attempt(site, f"{line} --wait 1", node)
    assert code == PENDING, f"{line}: {printed}"
    return re.findall(r"tidewatch wait (\w+)", printed)


def settle(site, heal):
    heal()
    site.await_live("v001")
    until("every verdict", lambda: not site.get("/v1/pending", "v001")["pending"])


def lockout(site, turbine="T042"):
    return site.get(f"/v1/lockouts/{turbine}")["lockout"]


def locks(site):
    return sorted(it["person"] for it in lockout(site)["locks"])


def two_aboard(site):
    found(site)
    do(site, "lockout T042 --crew C3 @sam", "isolated T042", "board T042 @ada @bo")


@case
def clear_that_waits_in_a_cut_is_withdrawn_by_its_crews_name_at_another_node(site):
    found(site)
    do(site, "lockout T043 --crew C4 @sue")
    heal = cut_off_the_vessel(site)
    leave_pending(site, "clear C4 @sue")
    withdrawal = says(site, "withdraw --clear C4 @sue", FINAL, "The crew has LEFT T043")
    settle(site, heal)
    return expect(withdrawal, ("the crew is dispatched", bool(lockout(site, "T043")["dispatch"]), True))


@case
def two_people_withdraw_their_lock_offs_by_the_turbines_name_at_one_terminal(site):
    two_aboard(site)
    heal = cut_off_the_vessel(site)
    leave_pending(site, "lock-off T042 @ada @bo")
    withdrawal = says(site, "withdraw --lock-off T042 @ada @bo", FINAL)
    settle(site, heal)
    return expect(withdrawal, ("the locks after the cut", locks(site), ["ada", "bo"]))


@case
def two_people_withdraw_their_lock_offs_by_their_ids_at_one_terminal(site):
    two_aboard(site)
    heal = cut_off_the_vessel(site)
    leave_pending(site, f"withdraw {' '.join(leave_pending(site, 'lock-off T042 @ada @bo'))} @ada @bo")
    settle(site, heal)
    return expect(("the locks after the cut", locks(site), ["ada", "bo"]))


@case
def no_permit_names_a_lock_whose_lock_off_is_pending_at_that_node(site):
    """The fleet is paused, so the lock-off stays pending while its node is still live."""
    two_aboard(site)
    site.get("/v1/lockouts/T042/permit")
    others = [site.running[it] for it in ("p002", "p003")]
    with ThreadPoolExecutor() as pool:
        asked = {"kind": "lock_off", "lock": lockout(site)["locks"][0]["id"]}
        draft = json.loads(site.call("POST", "/v1/drafts", asked)[1])
        owner = lockout(site)["locks"][0]["person"]
        for node in others:
            node.send_signal(signal.SIGSTOP)
        site.command("sign", draft["id"], f"--key=fleet/people/{owner}.key", "--yes", "--wait=0", node="p001")
        status, answer = site.call("GET", "/v1/lockouts/T042/permit?stale=true")
        boarding = pool.submit(site.command, "board", "T042", f"--key=fleet/people/{owner}.key", node="p001")
        for node in others:
            node.send_signal(signal.SIGCONT)
        has_boarded = boarding.result()[0] == FINAL
    until("every verdict", lambda: not site.get("/v1/pending")["pending"])
    print(f"The permit got {status}: {answer[:200]}")
    is_on = owner in locks(site)
    return expect(("a permit is given", status == 200, False), ("a lock after `board`", is_on, has_boarded))


@case
def lock_lockout_or_stop_that_is_repeated_under_its_key_after_its_end_is_refused(site):
    found(site)
    firsts = [
        f"{it} --idempotency-key key{n}"
        for n, it in enumerate(["lockout T042 --crew C3 @sam", "lock-on T042 @ada", "stop-work --all @sam"])
    ]
    do(site, *firsts, *firsts)
    do(site, f"resume {site.get('/v1/lockouts')['stops'][0]['id']} @cat", "lock-off T042 @ada", "clear C3 @sam")
    status, answer = site.call("POST", "/v1/drafts", {"kind": "stop_work"}, headers={"Idempotency-Key": "key2"})
    return expect(
        *(says(site, it, REFUSED, "has ENDED since") for it in firsts),
        ("a program's stop", (status, json.loads(answer)["code"]), (409, "ended")),
    )


@case
def trial_fleets_lockout_that_is_repeated_after_its_release_gives_its_record_and_says_that_it_has_ended(site):
    site.found(1)
    do(site, "lockout T042 --idempotency-key once")
    first = lockout(site)["id"]
    do(site, "release T042")
    asked = {"kind": "lockout", "turbine": "T042"}
    record = json.loads(site.call("POST", "/v1/decisions", asked, headers={"Idempotency-Key": "once"})[1])
    return expect(
        ("the record", (record["id"], record.get("ended")), (first, True)),
        says(site, "lockout T042 --idempotency-key once", REFUSED, "has ENDED since"),
    )


@case
def lock_and_lockout_that_wait_in_a_cut_outlast_256_signatures_at_another_node(site):
    many = [f"W{n:03}" for n in range(256)]
    rows = "T042,54.3,6.2,p001,S1\nT043,54.3,6.3,p001,S2\n" + "".join(f"{it},54.3,6.2,p002,\n" for it in many)
    found(site, HEADER + rows)
    do(site, "lockout T042 @sue")
    heal = cut_off_the_vessel(site)
    ids = [leave_pending(site, it)[0] for it in ("lock-on T042 @sam", "lockout T043 @sam", "stop-work --group S1 @sam")]
    do(site, *(f"lockout {' '.join(many[at : at + 64])} @sam --wait 200" for at in range(0, len(many), 64)))
    settle(site, heal)
    return expect(*(says(site, f"wait {it}", FINAL, node="v001") for it in ids))


@case
def boarding_whose_token_is_revoked_while_it_waits_hangs_no_lock(site):
    found(site)
    do(site, "lockout T042 --crew C3 @sam")
    token = site.token("phone", "person")
    with ThreadPoolExecutor() as pool:
        boarding = pool.submit(attempt, site, f"board T042 @ada --token {token}")
        time.sleep(8)
        site.must("token", "revoke", "phone", "--dir", "fleet/p001")
        assert not boarding.done(), boarding.result()
        do(site, "isolated T042")
    code, printed = boarding.result()
    locks = site.get("/v1/lockouts/T042")["lockout"]["locks"]
    return expect(("the command", (code != FINAL, "revoked" in printed), (True, True)), ("the locks", locks, []))


def permit_and_its_edits(site):
    """The code as it was given, with a later time to board, and with its stamp taken out."""
    two_aboard(site)
    code = site.get("/v1/lockouts/T042/permit")["code"]
    prefix, signed, stamp, board_by = code.split(":")
    return code, f"{prefix}:{signed}:{stamp}:{int(board_by) + WEEK_MS}", f"{prefix}:{signed}:{int(board_by) + WEEK_MS}"


@case
def permit_verify_says_that_no_plant_is_heard_and_believes_no_edited_time_to_board(site):
    def verdict(code):
        (site.dir / "scanned.txt").write_text(code)
        printed = site.command("permit", "verify", "scanned.txt", "--genesis", "fleet/genesis.json")[1]
        return [it for it in ("NO PLANT IS HEARD", "does NOT hold", "TOO OLD") if it in printed]

    verdicts = [verdict(it) for it in permit_and_its_edits(site)]
    return expect(("the verdicts", verdicts, [["NO PLANT IS HEARD"], ["does NOT hold"], ["TOO OLD"]]))


@case
def phones_checker_says_that_no_plant_is_heard_and_believes_no_edited_time_to_board(site):
    def verdict(code):
        phone.evaluate("document.getElementById('code').value = arguments[0]", code)
        phone.evaluate("document.getElementById('check').click()")
        shown = until("a verdict", lambda: phone.text("#outcome"))
        return [it for it in ("NO PLANT IS HEARD", "does NOT hold", "Too old") if it in shown]

    codes = permit_and_its_edits(site)
    with contextlib.ExitStack() as ending:
        phone = console.Phone(SimpleNamespace(home=site.dir, ending=ending, nodes=site.nodes))
        until("the roster", lambda: phone.evaluate("return localStorage.rosters"))
        phone.visit("/console/check.html")
        verdicts = [verdict(it) for it in codes]
    return expect(("the verdicts", verdicts, [["NO PLANT IS HEARD"], ["does NOT hold"], ["Too old"]]))


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
