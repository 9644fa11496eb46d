"""A permit speaks for its whole string, and a string that is half changed is not locked out.

python3 tests/cases changing_strings

The fleet is that of stop_work.py. T040 to T042 are string S1, and crew C3 is Ada, Bo and Sam.
"""

import json
import re
import sys

import edges
from connectors_cases import prove_dead
from edges import until, within
from first_week import sheets
from manual_reports import alarms, with_a_bridge
from people import expect
from stop_work import FINAL, HEADER, REFUSED, attempt, do, found, says
from whole_strings import edit, members

CASES = {}
BAD_FALSE = '{"isolated":false,"quality":"bad"}'
LONG_STRING = [f"W{n:02}-of-the-western-field" for n in range(30)]


def pair(story):
    """A story, and its control, which is told without the trigger."""
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)


def permit(site, turbine, seconds=60, node="p003"):
    def ask():
        status, body = site.call("GET", f"/v1/lockouts/{turbine}/permit", node=node)
        return status == 200 and json.loads(body)

    return within(seconds, ask)


def lock_out_a_string_of_four(site, joins_late):
    """T044 joins S1 after the string's lockout, or before it."""
    found(site)
    sheets(site, "longer", {"turbines.csv": HEADER + "T044,54.3,6.3,p001,S1\n"})
    join, lock_out = "register change --register longer @cat @cy", "lockout --group S1 @sam"
    do(site, *([lock_out, join, "lockout T044 @sam"] if joins_late else [join, lock_out]))


@pair
def turbine_that_joined_a_string_gets_no_permit_while_another_part_is_not_isolated(site, trigger):
    lock_out_a_string_of_four(site, trigger)
    do(site, "dispatch T044 C3 @sam", *(f"isolated T04{n}" for n in (0, 1, 2, 4)), "board T044 @ada")
    until("a permit while all are isolated", lambda: permit(site, "T044"))
    do(site, "isolated T040 --no-longer")
    return expect(
        ("a permit for T044 beside a live T040", bool(permit(site, "T044", 5)), False),
        ("an alarm for Ada", bool(within(60, lambda: "not_isolated" in alarms(site))), True),
    )


@pair
def string_is_not_released_while_a_lock_is_on_a_turbine_that_joined_it(site, trigger):
    lock_out_a_string_of_four(site, trigger)
    do(site, "dispatch T044 C3 @sam", "lock-on T044 @ada")
    return expect(says(site, "release T040 @sam", REFUSED, "part_in_use"))


@pair
def permit_does_not_outlast_the_proving_of_a_turbine_that_joined_its_string(site, trigger):
    lock_out_a_string_of_four(site, trigger)
    do(site, "dispatch T041 C3 @sam", *(f"isolated T04{n}" for n in range(3)), "prove-dead T044 --for 2 @sam @cat")
    end = site.get("/v1/lockouts/T044")["lockout"]["proved_dead"]["until"]
    board_by = until("a permit", lambda: permit(site, "T041"))["board_by"]
    return board_by <= end, f"T044's proving ends at {end}, and the permit says to board by {board_by}"


def apply_only_the_first_part(site, before, after):
    """A sheet gives thirty turbines the groups `after`. The second controller signs only its first part."""
    rows = lambda groups: HEADER + "".join(f"{it},54.3,6.2,p001,{groups}\n" for it in LONG_STRING)
    found(site, rows(before))
    sheets(site, "string", {"turbines.csv": rows(after)})
    draft = re.search(r"tidewatch sign (\w+)", attempt(site, "register apply string --in-parts @cat --wait 0")[1])[1]
    do(site, f"sign {draft} @cy --yes")


def locks_out_all_of_l_or_nothing(site):
    attempt(site, "lockout --group L @sam")
    locked, listed = len(site.get("/v1/lockouts")["lockouts"]), len(members(site, "L"))
    return locked in (0, 30), f"L lists {listed}, and its lockout took {locked} of the string's 30 turbines"


@pair
def sheet_that_only_moves_a_turbine_does_not_finish_a_half_made_string(site, trigger):
    """The survey's sheet is an export. In the control it has no column `groups`."""
    apply_only_the_first_part(site, "", "L")
    if trigger:
        do(site, "register export survey")
        edit(site, "survey/turbines.csv", f"{LONG_STRING[-1]},54.3,", f"{LONG_STRING[-1]},54.31,")
    else:
        sheets(site, "survey", {"turbines.csv": f"name,latitude,longitude\n{LONG_STRING[-1]},54.31,6.2\n"})
    do(site, "register apply survey @cat @cy")
    return locks_out_all_of_l_or_nothing(site)


@pair
def string_that_is_half_renamed_is_not_locked_out_under_its_old_name(site, trigger):
    """L becomes M. In the control it keeps the name L too."""
    apply_only_the_first_part(site, "L", "M" if trigger else "L|M")
    halfway = locks_out_all_of_l_or_nothing(site)
    do(site, "register apply string --in-parts @cat @cy")
    unfinished = site.get("/v1/register").get("unfinished_groups", [])
    return halfway[0] and not unfinished, f"{halfway[1]}. Unfinished in the end: {unfinished}"


@pair
def group_that_was_left_unfinished_is_locked_out_only_once_it_is_called_whole(site, trigger):
    apply_only_the_first_part(site, "", "L")
    do(site, "register export same")
    applying = "register apply same --in-parts @cat @cy" + " --whole L" * trigger
    return expect(
        says(site, applying, FINAL, "Group L now has ALL its turbines." if trigger else "group L stays unfinished"),
        says(site, "lockout --group L @sam", FINAL if trigger else REFUSED),
    )


@pair
def permit_says_that_no_plant_is_heard_for_another_part_of_its_string(site, trigger):
    """T041 is proved dead. The others have a person's report, or in the control are proved dead too."""
    found(site)
    do(site, "lockout --group S1 @sam", "dispatch T041 C3 @sam", "prove-dead T041 --for 30 @sam @cat")
    do(site, *(f"isolated {it}" if trigger else f"prove-dead {it} --for 60 @sam @cat" for it in ("T040", "T042")))
    given = until("a permit", lambda: permit(site, "T041"))
    return expect(("plant_heard", given.get("plant_heard"), False if trigger else None))


@pair
def permit_warns_of_a_bad_false_on_any_part_of_its_string(site, trigger):
    """T040 is proved dead beside its plant's `false`. The crew is sent to T041, or to T040 in the control."""
    with_a_bridge(site)
    turbine = "T041" if trigger else "T040"
    site.repeat("isolated/T040", BAD_FALSE)
    do(site, "lockout --group S1 @sam", f"dispatch {turbine} C3 @sam", "isolated T041", "isolated T042")
    prove_dead(site, "T040")
    until("T040's warning", lambda: site.get("/v1/lockouts/T040", "p003")["isolation_state"].get("warning"))
    given = until("a permit", lambda: permit(site, turbine))
    return "warning" in given, f"the permit rests on {given['proved_dead']}, and warns of {given.get('warning')}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
