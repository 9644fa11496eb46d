"""The record that an auditor reads has everything that concerned a crew or a turbine.

unshare -nm sh -c 'ip link set lo up; python3 audit_trail.py BIN_DIR [CASE...]'
"""

import sys

import edges
from stop_work import FINAL, attempt, do, found

CASES = {}


def pair(story):
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)


@pair
def crews_record_has_a_not_isolated_of_another_part_of_its_string(site, trigger):
    """week7-5. Crew C3 is on T040. T041 is reported, or T040 itself in the control."""
    found(site)
    do(site, "lockout --group S1 @sam", "dispatch T040 C3 @sam", "isolated --group S1")
    do(site, f"isolated {'T041' if trigger else 'T040'} --no-longer")
    has_it = "NOT isolated" in do(site, "log --crew C3")
    return has_it, f"the crew's record {'has' if has_it else 'lacks'} the report"


@pair
def turbines_record_has_the_stop_that_covered_it(site, trigger):
    """console-control-6. The control reads the whole record."""
    found(site)
    do(site, "lockout T041 --crew C3 @sam", "stop-work --all @sam")
    has_it = "stop_work" in do(site, f"log --json {'--turbine T041' * trigger}")
    return has_it, f"the record {'has' if has_it else 'lacks'} the stop"


@pair
def proof_of_a_groups_lockout_is_saved_by_any_parts_id(site, trigger):
    """operator-10. The control gives the first part's id."""
    found(site)
    do(site, "lockout --group S1 @sam")
    lockout = site.get(f"/v1/lockouts/{'T042' if trigger else 'T040'}")["lockout"]["id"]
    code, printed = attempt(site, f"proof save {lockout} grant.json")
    return code == FINAL, printed


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
