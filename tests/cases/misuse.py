#!/usr/bin/env python3
"""Stories in which two things go wrong at once, such as a disk and a retraction. It is run as clocks.py is."""

import json
import sys
import threading
import time
from datetime import datetime

import restores
import streams
from people import expect, keys
from restores import set_clocks, start_with_clock, tamper
from streams import TROUBLE, until, within

CASES = {}
YEAR = 365 * 86400


def case(story):
    CASES[story.__name__] = story
    return story


def crew_sent(site, turbine, crew):
    site.must("lockout", turbine, *keys("sam"), node="p002")
    site.must("dispatch", turbine, crew, *keys("sam"), node="p002")
    site.must("isolated", turbine, node="p001")
    until("it to be safe", lambda: is_safe(site, turbine))


def is_safe(site, turbine):
    return turbine in site.get("/v1/lockouts", "p003")["safe_to_board"]


def outcome(site, id, node):
    verdict = site.verdict(id, node)
    return verdict["code"] or verdict["status"]


def lead(site):
    return datetime.fromisoformat(site.order()[-1]["agreed_time"]).timestamp() - time.time()


def draft_set_time(site):
    site.must("motion", "draft", "time.json", "set-time", node="p001")
    site.approve("motion", "time.json")


@case
def a_follower_of_a_node_that_can_not_save_is_not_left_in_silence(site):
    site.found(5)
    lockout = site.grant("p002", kind="lockout", turbine="T1")
    site.verdict(site.grant("p002", kind="isolation", isolated=True, lockout=lockout))
    heard, lines = [], site.open("GET", "/v1/order/stream")

    def follow():
        try:
            heard.extend(json.loads(it[5:]) for it in lines if it.startswith(b"data:"))
        except TROUBLE:
            pass

    follower = threading.Thread(target=follow, daemon=True)
    follower.start()
    until("the word", lambda: len(heard) == 2)
    tamper(site, "pwrite64", "error=EIO")
    until(
        "the failure",
        lambda: site.call("POST", "/v1/decisions", dict(kind="lockout", turbine="T2"))[1].get("code") == "disk_failed",
    )
    site.verdict(site.grant("p002", kind="isolation", isolated=False, turbine="T1"))
    follower.join(20)
    with site.open("GET", f"/v1/order/stream?after={heard[-1]['position']}") as again:
        return expect(
            ("its stream goes on without the NOT isolated", follower.is_alive(), False),
            ("asking again", again.status, 503),
        )


def says_not_isolated(site):
    code, printed = site.command(
        "isolated", "T043", "--no-longer", "--person", "ada", *keys("ada"), "--wait", 0, node="p004"
    )
    has_counted = bool(within(20, lambda: not is_safe(site, "T043")))
    return has_counted, f"Ada said NOT isolated, and the command gave {code}: {printed}"


@case
def a_person_says_not_isolated_at_a_node_that_can_not_read_its_tokens(site):
    site.found(4, register=True)
    crew_sent(site, "T043", "C3")
    (site.folder("p004") / "tokens.json").write_text("{ torn")
    return says_not_isolated(site)


@case
def a_person_says_not_isolated_with_a_token_that_is_over_its_share(site):
    site.found(4, register=True)
    crew_sent(site, "T043", "C3")
    held = [site.open("GET", "/v1/order/stream", node="p004")]
    while held[-1].status == 200:
        held.append(site.open("GET", "/v1/order/stream", node="p004"))
    return says_not_isolated(site)


@case
def a_cold_start_on_mixed_clocks_and_a_setting_that_is_replayed(site):
    site.write_fleet(4)
    for name, ahead in zip(site.nodes, (YEAR, YEAR, YEAR, -YEAR)):
        set_clocks(site, [name], ahead)
    start_with_clock(site, *site.nodes)
    site.await_live(*site.nodes)
    held, other = (site.grant("p004", kind="lockout", turbine=it) for it in ("T1", "T2"))
    site.cut(["p004"])
    early = site.propose("p004", kind="release", lockout=held)
    waiting = site.propose("p004", kind="lockout", turbine="T3")
    set_clocks(site, site.nodes, 0)
    until(
        "the step to be seen",
        lambda: all(site.status(it)["clock_alarm"] for it in ("p001", "p002", "p003")) and not time.sleep(2),
    )
    draft_set_time(site)
    site.must("motion", "propose", "time.json", node="p001")
    site.end("p002")
    start_with_clock(site, "p002")
    site.heal()
    site.await_live(*site.nodes)
    checks = [
        ("what waited in a cut", [site.verdict(it, "p004")["status"] for it in (early, waiting)], ["refused", "final"])
    ]
    site.command("motion", "propose", "time.json", node="p001")
    site.end(*site.nodes)
    start_with_clock(site, *site.nodes)
    site.await_live(*site.nodes)
    return expect(
        *checks,
        ("a new release", outcome(site, site.propose("p004", kind="release", lockout=other), "p004"), "final"),
        ("the settings", [it["status"] for it in site.order() if it["kind"] == "set_time"].count("final"), 1),
        ("the time is right", abs(lead(site)) < 60, True),
    )


@case
def a_release_that_waits_out_a_blackout_of_machines_with_no_clocks(site):
    site.write_fleet(4)
    set_clocks(site, site.nodes, 0)
    start_with_clock(site, *site.nodes)
    site.await_live(*site.nodes)
    lockout, dark = site.grant("p004", kind="lockout", turbine="T1"), ["p001", "p002", "p003"]
    site.end(*dark)
    time.sleep(40)
    release = site.propose("p004", kind="release", lockout=lockout)
    time.sleep(170)
    set_clocks(site, dark, -YEAR)
    start_with_clock(site, *dark)
    verdict = outcome(site, release, "p004")
    return verdict != "final", f"a release that waited 170 s is {verdict}"


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=restores.Site) if sys.argv[1:] else __doc__)
