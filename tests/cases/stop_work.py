"""A stop of work, through the command, the API and a webhook, in a cut and after a restart.

python3 tests/cases stop_work

T040 to T042 are string S1, and p001's. T043 is in group north, and p002's. Crew C3 has vessel v001.
"""

import csv
import io
import json
import sys

import edges
import first_week
from alarm_pages import Receiver, notify
from edges import until
from names_in_a_cut import cut_off_the_vessel
from people import expect

CASES = {}
FINAL, FAILED, USAGE, REFUSED, PENDING = range(5)
HEADER = "name,latitude,longitude,platform,groups\n"
TURBINES = HEADER + "".join(f"T04{n},54.3,6.2{n},p001,S1; south\n" for n in range(3)) + "T043,54.4,6.2,p002,north\n"


def case(story):
    CASES[story.__name__] = story
    return story


def found(site, turbines=TURBINES):
    first_week.found(site, {**first_week.REGISTER, "turbines.csv": turbines})


def attempt(site, line, node="p001"):
    """Once the node has all that is final, if it is live. A word `@name` is that person's key."""
    if site.get("/v1/status", node)["state"] == "live":
        site.call("GET", "/v1/lockouts", node=node)
    return site.command(*(f"--key=fleet/people/{it[1:]}.key" if it[0] == "@" else it for it in line.split()), node=node)


def says(site, line, code, words="", node="p001"):
    """A check for `expect`."""
    got, printed = attempt(site, line, node)
    return line, (got, words if words in printed else printed), (code, words)


def do(site, *lines, node="p001"):
    for line in lines:
        code, printed = attempt(site, line, node)
        assert code == FINAL, f"{line}: {printed}"
    return printed


def view(site, node="p001"):
    return site.get("/v1/lockouts?stale=true", node)


def await_safe(site, turbines, node="p001"):
    until(f"{turbines} to be safe at {node}", lambda: view(site, node)["safe_to_board"] == turbines)


def await_stops(site, pending, node="p001"):
    """Gives their ids, once whether each is pending is as given."""
    until(f"stops at {node}", lambda: [it["pending"] for it in view(site, node).get("stops", [])] == pending, 120)
    return [it["id"][:12] for it in view(site, node).get("stops", [])]


def two_crews_out(site):
    found(site)
    do(site, "lockout T042 T043 --crew C3,C4 @sam", "isolated T042", "lock-on T042 @ada")
    do(site, "isolated T043", node="p002")
    await_safe(site, ["T042", "T043"])


def restart(site, node):
    site.end(node)
    site.start(node)
    until(f"{node} to answer", lambda: site.command("status", node=node)[0] == 0)


@case
def stop_ends_permits_and_dispatches_pages_once_and_outlasts_a_restart_until_a_controller_resumes(site):
    two_crews_out(site)
    notify(site, (receiver := Receiver(site)).url)
    checks = [
        says(site, "stop-work --all @ada", REFUSED, "not_supervisor"),
        says(site, "stop-work --all --reason =lightning @sam", FINAL, "final: stop_work in the fleet", "v001"),
        says(site, "permit print T042", FAILED, "WORK IS STOPPED in the fleet by sam: =lightning"),
        says(site, "board T043 @dag", REFUSED, "This request has hung no lock"),
        says(site, "lockout T040 @sam", FINAL),
        says(site, "lock-on T042 @bo", FINAL),
    ]
    (stop,) = await_stops(site, [False])
    pages = until("the page", lambda: [it for it in receiver.posts() if "ada, bo" in it["text"]], 120)
    paged = {it["alarm"]["id"] for it in receiver.posts() if it["alarm"] and it["alarm"]["kind"] == "work_stopped"}
    text = "by sam: =lightning. People are still recorded on T042, T043. People: ada, bo. Crew: C3, C4. Vessel: v001"
    restart(site, "p001")
    site.await_live("p001")
    checks += [
        ("the page", text in pages[0]["text"] or pages[0]["text"], True),
        ("alarms for two turbines", len(paged), 1),
        ("safe after the restart", site.get("/v1/lockouts")["safe_to_board"], []),
        says(site, "lockouts", FINAL, f"tidewatch resume {stop}"),
        says(site, "lock-off T042 @bo", FINAL),
        says(site, "clear C4 @sam", FINAL),
        says(site, "dispatch T040 C4 @sam", REFUSED, "work_stopped"),
        says(site, f"resume {stop} @sam", REFUSED, "not_controller"),
        says(site, f"resume {stop} @cat --idempotency-key once", FINAL, f"This ENDS stop {stop}"),
        says(site, f"resume {stop} @cat --idempotency-key once", FINAL, "final: resume in the fleet"),
        says(site, f"resume {stop} @cat", REFUSED, "no_such_stop"),
    ]
    await_safe(site, ["T042"])
    until("the alarm to end", lambda: [it for it in receiver.posts("ended") if it["alarm"]["id"] in paged], 120)
    rows = {it["kind"]: it for it in csv.DictReader(io.StringIO(do(site, "log --csv")))}
    return expect(
        *checks,
        says(site, "permit print T042 --proof-wait 90", FINAL, "PERMIT: T042"),
        ("the stop's row", [rows["stop_work"][it] for it in ("signed_by", "reason")], ["sam", "'=lightning"]),
        ("the resumption's row", rows["resume"]["decision"], f"resume in the fleet; ending stop {stop}"),
    )


@case
def stop_of_a_group_leaves_other_turbines_safe_and_each_stop_needs_its_own_resume(site):
    two_crews_out(site)
    checks = [
        says(site, "stop-work @sam", USAGE, "--all"),
        says(site, "stop-work --group nort @sam", FAILED, "The nearest are north"),
        says(site, "resume T042 @cat", FAILED, "an id is 64 hex digits"),
        says(site, "stop-work --group NORTH --reason swell @sue", FINAL, "stop_work in group north"),
    ]
    (north,) = await_stops(site, [False])
    checks += [
        ("safe", site.get("/v1/lockouts")["safe_to_board"], ["T042"]),
        ("the obstacle", site.get("/v1/lockouts/T043")["obstacle"]["stop"][:12], north),
        says(site, "stop-work --all @sam --idempotency-key gale", FINAL),
        says(site, f"resume {north} @cat", FINAL, "This leaves stop"),
        ("safe under the other stop", site.get("/v1/lockouts")["safe_to_board"], []),
    ]
    (fleet,) = await_stops(site, [False])
    do(site, f"resume {fleet} @cy")
    await_safe(site, ["T042", "T043"])
    kinds = [it["kind"] for it in site.get("/v1/order?group=north")["entries"]]
    return expect(
        *checks,
        says(site, "stop-work --all @sam --idempotency-key gale", REFUSED, "it protects NOBODY now"),
        ("the group's record", kinds, ["stop_work", "resume"]),
        says(site, "log --group nort", FAILED, "unknown_group"),
    )


@case
def stop_in_a_cut_holds_and_pages_at_its_node_across_a_restart_and_is_final_afterwards(site):
    two_crews_out(site)
    notify(site, (receiver := Receiver(site)).url, node="v001")
    heal = cut_off_the_vessel(site)
    code, printed = attempt(site, "stop-work --all --reason fog @sam --wait 1", "v001")
    (stop,) = await_stops(site, [True], "v001")
    until("the page", lambda: any("WORK IS STOPPED" in it["text"] for it in receiver.posts("raised")), 120)
    metrics = site.call("GET", "/metrics", node="v001")[1].decode()
    restart(site, "v001")
    checks = [
        ("what Prometheus pages on", "tidewatch_alarms_unordered 1" in metrics, True),
        ("the exit code", code, PENDING),
        ("the advice", "It holds at this node" in printed and "by radio" in printed, True),
        ("the stop after the restart", await_stops(site, [True], "v001"), [stop]),
        says(site, "lockouts --stale", FINAL, f"Stop {stop} is PENDING", "v001"),
        ("stops across the cut", view(site).get("stops"), None),
        ("resuming it", attempt(site, f"resume {stop} @cat --wait 1", "v001")[0] in (FAILED, REFUSED), True),
    ]
    heal()
    checks += [(f"the stop at {it}", await_stops(site, [False], it), [stop]) for it in site.nodes]
    return expect(*checks, ("safe", site.get("/v1/lockouts")["safe_to_board"], []))


@case
def stop_by_a_key_that_was_revoked_across_a_cut_raises_an_alarm_until_work_is_stopped(site):
    found(site)
    notify(site, (receiver := Receiver(site)).url)
    heal = cut_off_the_vessel(site)
    do(site, "register revoke sam @cat")
    asked = says(site, "stop-work --group north @sam --wait 1", PENDING, node="v001")
    heal()
    page = until("the page", lambda: receiver.posts("raised"), 120)[0]
    await_stops(site, [], "v001")
    do(site, "stop-work --group north @sue")
    ended = receiver.await_event("ended")["alarm"]
    return expect(
        asked,
        ("the page", "WORK IS NOT STOPPED in group north" in page["text"] or page["text"], True),
        ("the alarm", (ended["kind"], ended["needs_acknowledgement"]), ("stop_refused", True)),
    )


@case
def stop_needs_a_register_and_a_signature(site):
    site.found(4)
    described = site.get("/openapi.json")["components"]["schemas"]["Asked"]["discriminator"]["mapping"]
    answers = [
        site.call("POST", "/v1/decisions", body)
        for body in [{"kind": "stop_work"}, {"kind": "stop_work", "groups": "north"}, {"kind": "resume"}]
    ]
    told = [(status, json.loads(it)["code"]) for status, it in answers]
    return expect(
        ("the answers", told, [(409, "no_register"), (400, "invalid_request"), (400, "invalid_request")]),
        ("the fields named", [b"groups" in answers[1][1], b"stop" in answers[2][1]], [True, True]),
        ("kinds not described", {"stop_work", "resume", "lockout_group", "extend"} - set(described), set()),
    )


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
