"""At a node that is cut off, a command takes a turbine's or a crew's name, and never acts on another grant by it.

python3 tests/cases names_in_a_cut
"""

import sys

import edges
from edges import until, within
from first_week import cut, found, locks
from people import expect, keys

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def cut_off_the_vessel(site):
    """Once it has all that is final. Gives the rule to delete."""
    site.get("/v1/lockouts", "v001")
    cut(*(rule := ("-d", site.nodes["v001"]["peer"].split(":")[0])))
    cut("-s", rule[1])
    until("the cut", lambda: site.get("/v1/status", "v001")["state"] != "live")
    return lambda: [cut(way, rule[1], how="-D") for way in ("-d", "-s")]


def ask(site, *words):
    return site.command(*words, "--wait", 1, node="v001")


@case
def lock_goes_on_by_its_turbines_name_in_a_cut(site):
    """Exit code 4 is pending."""
    found(site)
    lockout = site.crew_sent("T043", "C3")
    heal = cut_off_the_vessel(site)
    code, printed = ask(site, "lock-on", "T043", *keys("ada"))
    heal()
    return expect(
        ("the exit code", code, 4),
        ("it names the lockout", f"T043 means the lockout {lockout[:8]}" in printed, True),
        ("the locks afterwards", within(90, lambda: locks(site, "T043")), ["ada"]),
    )


@case
def lock_goes_on_by_its_turbines_name_in_a_cut_control(site):
    found(site)
    site.crew_sent("T043", "C3")
    code, printed = site.command("lock-on", "T043", *keys("ada"), node="v001")
    return expect(("the exit code", code, 0), ("a warning", "not current" in printed, False))


@case
def lock_on_a_lockout_that_is_pending_in_a_cut_is_refused_as_not_final(site):
    found(site)
    heal = cut_off_the_vessel(site)
    asked, _ = ask(site, "lockout", "T043", "--crew", "C3", *keys("sam"))
    code, printed = ask(site, "lock-on", "t-43", *keys("ada"))
    heal()
    until("the lockout", lambda: site.command("lockouts", "T043", node="v001")[0] == 0)
    return expect(
        ("the exit codes", [asked, code], [4, 3]),
        ("the refusal says why", "is still pending" in printed, True),
        ("the lock, once the lockout is final", site.command("lock-on", "t-43", *keys("ada"), node="v001")[0], 0),
    )


@case
def lock_off_clear_and_dispatch_take_names_in_a_cut(site):
    found(site)
    site.crew_sent("T043", "C3")
    site.must("lock-on", "T043", *keys("ada"), node="p001")
    site.must("lockout", "T044", *keys("sue"), node="p001")
    lock = site.get("/v1/lockouts/T043")["lockout"]["locks"][0]["id"]
    cut_off_the_vessel(site)
    shown = site.must("lockouts", "T043", "--stale", node="v001")
    return expect(
        ("the lock's id is shown", f"ada has the lock {lock[:8]}" in shown, True),
        ("a dispatch", ask(site, "dispatch", "T044", "C4", *keys("sue"))[0], 4),
        ("a lock-off by one with no lock", ask(site, "lock-off", "T043", *keys("bo"))[0], 1),
        ("a withdrawal by name", ask(site, "withdraw", "--lock-off", "T043", *keys("ada"))[0], 1),
        ("a lock-off", ask(site, "lock-off", "T043", *keys("ada"))[0], 4),
        ("a crew's name", "C3 means the dispatch" in ask(site, "clear", "C3", *keys("sam"))[1], True),
    )


@case
def release_by_name_in_a_cut_leaves_a_later_lockout_of_that_turbine(site):
    found(site)
    site.must("lockout", "T043", *keys("sam"), node="p001")
    heal = cut_off_the_vessel(site)
    for step in "release", "lockout":
        site.must(step, "T043", *keys("sam"), node="p001")
    later = site.get("/v1/lockouts/T043")["lockout"]["id"]
    code, _ = ask(site, "release", "T043", *keys("sam"))
    heal()
    verdict = until("the verdict", lambda: [it for it in site.get("/v1/order")["entries"] if it["author"] == "v001"])
    return expect(
        ("the exit code", code, 4),
        ("the verdict", verdict[0]["status"], "refused"),
        ("the live lockout", site.get("/v1/lockouts/T043")["lockout"]["id"], later),
    )


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
