"""A group's lockout, `extend` and work orders, through the command and the API, in a cut and after a restart.

python3 tests/cases group_isolation

The register is that of stop_work.py.
"""

import csv
import io
import sys

import edges
from boarding_cases import plant_answers
from edges import until
from first_week import sheets
from names_in_a_cut import cut_off_the_vessel
from people import expect
from stop_work import (
    FAILED,
    FINAL,
    HEADER,
    PENDING,
    REFUSED,
    USAGE,
    attempt,
    await_safe,
    do,
    found,
    restart,
    says,
    view,
)

CASES = {}
STRING = ["T040", "T041", "T042"]


def case(story):
    CASES[story.__name__] = story
    return story


def locked(site, node="p001"):
    return [it["turbine"] for it in site.get("/v1/lockouts", node)["lockouts"]]


def at_work_on_the_string(site):
    found(site)
    do(site, "lockout --group S1 @sam", "dispatch T041 C3 @sam", "isolated --group S1", "lock-on T041 @ada")
    await_safe(site, ["T041"])


def change_turbines(site, folder, rows):
    sheets(site, folder, {"turbines.csv": rows})
    return attempt(site, f"register change --register {folder} @cat @cy")


def groups_of(site, turbine):
    return next(it.get("groups") for it in site.get("/v1/register")["turbines"] if it["name"] == turbine)


@case
def string_is_locked_out_whole_is_safe_only_when_every_part_is_and_is_released_only_when_all_have_left(site):
    found(site)
    checks = [
        says(site, "lockout --group S9 @sam", FAILED, "The nearest are S1"),
        says(site, "lockout T040 --group S1 @sam", USAGE),
        says(site, "release --group S1 @sam", FAILED, "no final, live lockout of a group S1"),
        says(site, "lockout T042 @sue", FINAL),
        says(site, "lockout --group S1 @sam", REFUSED, "turbine_locked"),
        ("locked out", locked(site), ["T042"]),
        says(site, "release T042 @sue", FINAL),
        says(site, "lockout --group s-1 --reference WO-17 --reason cable @sam", FINAL, "S1: T040 T041 T042"),
        says(site, "dispatch T041 C3 @sam", FINAL),
        says(site, "isolated T040 T041", FINAL),
        says(site, "lockouts T041", FINAL, "T042 of its group S1 is not known to be isolated"),
        says(site, "board T041 @ada --wait 2", REFUSED, "This request has hung no lock"),
        says(site, "isolated T042", FINAL),
        says(site, "board T041 @ada", FINAL, "PERMIT: T041"),
    ]
    restart(site, "p002")
    site.await_live("p002")
    checks += [
        says(site, "release T040 @sam", REFUSED, "part_in_use", "p002"),
        says(site, "lockouts T040", FINAL, "ON T041", "p002"),
        says(site, "lock-off T041 @ada", FINAL),
        says(site, "clear C3 @sam", FINAL),
        says(site, "release T040 @sam", FINAL),
        says(site, "lockouts", FINAL, "T040 (RELEASED), T041, T042"),
        says(site, "release --group S1 @sam", FINAL),
        ("locked out at the end", locked(site), []),
    ]
    (row,) = csv.DictReader(io.StringIO(do(site, "log --reference wo-17 --csv")))
    return expect(
        *checks,
        ("its row", [row[it] for it in ("turbine", "group", "reference")], ["T040; T041; T042", "S1", "WO-17"]),
        ("its reason", row["reason"], "cable"),
        says(site, "log --turbine T041", FINAL, "lockout_group S1"),
    )


@case
def not_isolated_on_one_part_bars_all_in_a_cut_and_each_part_then_needs_a_new_word(site):
    at_work_on_the_string(site)
    heal = cut_off_the_vessel(site)
    said = says(site, "isolated T040 --no-longer @bo --wait 1", PENDING, node="v001")
    in_the_cut = view(site, "v001")["isolation_states"]["T041"]["state"]
    heal()
    until("the bar", lambda: view(site)["lockouts"][1]["retraction"], 120)
    after = view(site)["lockouts"][1]["retraction"]
    checks = [
        said,
        ("the crew's part in the cut", in_the_cut, "not_isolated"),
        says(site, "alarms", FINAL, "People may be on T041"),
        says(site, f"isolated T041 --after {after} @sam", FINAL),
        ("safe on its own word", site.get("/v1/lockouts")["safe_to_board"], []),
    ]
    do(site, f"isolated --group S1 --after {after} @sam")
    await_safe(site, ["T041"])
    return expect(*checks, says(site, "permit print T041 --proof-wait 90", FINAL, "PERMIT: T041"))


@case
def people_on_one_part_get_an_alarm_when_the_platform_of_another_falls_silent(site):
    found(site, HEADER + "T040,54.3,6.2,p001,S1\nT041,54.3,6.3,p002,S1\n")
    do(site, "lockout --group S1 @sam", "dispatch T040 C3 @sam", "isolated T040")
    do(site, "isolated T041", "board T040 @ada", node="p002")
    site.end("p002")

    def alarms():
        return [it for it in site.get("/v1/alarms?stale=true")["alarms"] if it["kind"] == "isolation_unknown"]

    (alarm,) = until("the alarm", alarms, 180)
    safe = view(site)["safe_to_board"]
    site.start("p002")
    await_safe(site, ["T040"])
    return expect(
        ("the alarm", [alarm["turbine"], alarm["people"]], ["T040", ["ada"]]),
        ("its detail", "T041 of its group is not known to be isolated" in alarm["detail"] or alarm["detail"], True),
        ("safe meanwhile", safe, []),
    )


@case
def plants_give_a_strings_words_and_one_plants_false_bars_the_crews_part_until_all_have_answered(site):
    found(site)
    site.start_broker()
    site.start_bridge(*edges.WORDS)
    do(site, "lockout --group S1 @sam", "dispatch T041 C3 @sam")
    for turbine in STRING:
        plant_answers(site, turbine)
    await_safe(site, ["T041"])
    site.publish("isolated/T040", b'{"isolated":false}', "-q", "1")
    until("the bar", lambda: all(it["retraction"] for it in view(site)["lockouts"]))
    barred = site.get("/v1/lockouts")["safe_to_board"]
    for turbine in STRING:
        plant_answers(site, turbine)
    until("the plants' new words", lambda: view(site)["safe_to_board"] == ["T041"], 120)
    return expect(("safe under the bar", barred, []), says(site, "board T041 @ada", FINAL, "PERMIT: T041"))


@case
def group_lockout_waits_whole_in_a_cut_and_across_a_restart(site):
    found(site)
    heal = cut_off_the_vessel(site)
    asked = says(site, "lockout --group S1 @sam --wait 1", PENDING, "It grants nothing yet", "v001")
    early = says(site, "lock-on T042 @ada", REFUSED, "lockout_not_final", "v001")
    barred = says(site, "isolated --group north --no-longer --wait 1", PENDING, "T043, NOT isolated", "v001")
    restart(site, "v001")
    meanwhile = locked(site)
    heal()
    until("the lockouts", lambda: locked(site), 120)
    return expect(asked, early, barred, ("in the cut", meanwhile, []), ("afterwards", locked(site), STRING))


@case
def override_that_releases_a_part_must_name_the_locks_on_every_part(site):
    at_work_on_the_string(site)
    line = "override T040 --release --reason ashore @cat @cy"
    return expect(
        says(site, line.replace("T040", "--group S1"), FAILED, "override one part by its turbine"),
        says(site, line, REFUSED),
        ("locked out", locked(site), STRING),
        says(site, f"{line.replace('T040', 'T041')} --remove ada", FINAL, "the locks of ada"),
        says(site, "dispatch T040 C3 @sam", FINAL),
        says(site, "lockouts T040", FINAL, "T041 of its group S1 has been RELEASED"),
        says(site, "alarms", FINAL, "People may be on T040, and T041 of its group has been RELEASED"),
    )


@case
def parts_stay_as_they_were_locked_out_and_a_blank_cell_keeps_a_turbines_groups(site):
    at_work_on_the_string(site)
    changes = [
        change_turbines(site, "blank", "name,latitude,longitude,platform\nT043,54.5,6.2,p002\n")[0],
        change_turbines(site, "none", HEADER + "T040,54.3,6.20,p001,none\n")[0],
    ]
    code, printed = change_turbines(site, "many", HEADER + "T043,54.4,6.2,p002," + "|".join("abcdefghi") + "\n")
    return expect(
        ("the changes", changes, [FINAL, FINAL]),
        ("the groups", [groups_of(site, it) for it in ("T043", "T040")], [["north"], None]),
        ("nine groups", code != FINAL and "T043" in printed or printed, True),
        says(site, "release T040 @sam", REFUSED, "part_in_use"),
        says(site, "register show", FINAL, "S1; south"),
    )


@case
def word_by_a_groups_name_never_reaches_two_lockouts_of_that_name(site):
    found(site)
    do(site, "lockout --group S1 @sam")
    rows = "".join(f"T04{n},54.3,6.2{n},p001,old\n" for n in range(3)) + "T043,54.4,6.2,p001,S1\n"
    changed = change_turbines(site, "renamed", HEADER + rows)[0]
    is_twice = attempt(site, "lockout --group S1 @sam")[0] == FINAL
    attempt(site, "isolated --group S1")
    words = [it["turbine"] for it in site.get("/v1/lockouts")["lockouts"] if it["isolation"]]
    return expect(("the change", changed, FINAL), ("the words", words, [] if is_twice else STRING))


@case
def extend_ends_an_overdue_alarm_and_waits_in_a_cut(site):
    found(site)

    def is_overdue(node):
        return any(it["kind"] == "overdue" for it in site.get("/v1/alarms?stale=true", node)["alarms"])

    do(site, "lockout T042 --crew C3 --due-in 0 @sam")
    until("the alarm", lambda: is_overdue("p001") and is_overdue("v001"))
    checks = [
        says(site, "extend C3 @sam", USAGE, "--due-in"),
        says(site, "extend C4 --due-in 5 @sam", FAILED, "C4 is not a crew that is aboard"),
        says(site, "extend C3 --due-in 5 @sue", REFUSED),
        says(site, f"extend C3 --due-in 5 --reference {'x' * 41} @sam", FAILED, "reference"),
    ]
    heal = cut_off_the_vessel(site)
    checks += [
        says(site, "extend C3 --due-in 120 @cat --wait 1", PENDING, "due in 120 min", "v001"),
        ("the alarm while it is pending", is_overdue("v001"), True),
    ]
    heal()
    until("the alarm to end", lambda: not is_overdue("p001") and not is_overdue("v001"), 120)
    return expect(*checks, says(site, "extend T042 --lockout --due-in 60 @sam", FINAL, "extend the lockout of T042"))


@case
def group_of_32_is_locked_out_one_of_33_is_refused_and_one_of_1500_is_stopped(site):
    def groups(n):
        return "; ".join(name for name, size in [("all", 1500), ("fits", 32), ("too-big", 33)] if n < size)

    found(site, HEADER + "".join(f"WTG-A{n:04},54.3,6.2,p001,{groups(n)}\n" for n in range(1500)))
    return expect(
        says(site, "lockout --group too-big @sam", FAILED, "32"),
        says(site, "lockout --group fits --reference WO-1 @sam", FINAL),
        ("locked out", len(locked(site)), 32),
        says(site, "stop-work --group all @sam", FINAL),
        ("stopped", [len(view(site)[it]) for it in ("stops", "obstacles")], [1, 32]),
        says(site, "release --group fits @sam", FINAL),
        ("locked out at the end", locked(site), []),
    )


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
