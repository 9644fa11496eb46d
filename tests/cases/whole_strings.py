"""A string is whole or none of it is safe, whatever happens to the register.

python3 tests/cases whole_strings

The fleet is that of stop_work.py. T040 to T042 are string S1, and crew C3 is Ada, Bo and Sam.
"""

import json
import re
import sys
from concurrent.futures import ThreadPoolExecutor

import edges
import people
from edges import until
from first_week import sheets
from people import expect
from stop_work import FAILED, FINAL, HEADER, REFUSED, attempt, await_safe, do, found, says

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def members(site, group):
    return [it["name"] for it in site.get("/v1/register")["turbines"] if group in it.get("groups", [])]


def edit(site, file, old, new):
    path = site.dir / file
    path.write_text(path.read_text().replace(old, new))


@case
def string_is_not_safe_once_a_turbine_has_joined_it_until_that_turbine_is_isolated_too(site):
    found(site)
    do(site, "lockout --group S1 @sam", "dispatch T041 C3 @sam", "isolated --group S1", "board T041 @ada")
    sheets(site, "longer", {"turbines.csv": HEADER + "T044,54.3,6.3,p001,S1\n"})
    do(site, "register change --register longer @cat @cy")
    checks = [says(site, "permit print T041", FAILED, "T044 has JOINED its group S1", "p003")]
    until("the alarm", lambda: "not_isolated" in [it["kind"] for it in site.get("/v1/alarms", "p003")["alarms"]])
    do(site, "lockout T044 @sam", "isolated T044")
    await_safe(site, ["T041"], "p003")
    return expect(*checks, says(site, "release T044 @sam", REFUSED, "part_in_use"))


@case
def change_in_parts_that_stops_half_way_leaves_no_half_of_a_string_to_lock_out(site):
    """The second controller signs only the first part. Strings S0 to S2 each fit a part, and the string L does not."""
    group = lambda n: "L" if n < 30 else f"S{n % 3}"
    name = lambda n: f"W{n:02}-of-the-western-field"
    rows = lambda is_grouped: HEADER + "".join(f"{name(n)},54.3,6.2,p001,{group(n) * is_grouped}\n" for n in range(60))
    found(site, rows(False))
    sheets(site, "strings", {"turbines.csv": rows(True)})
    draft = re.search(r"tidewatch sign (\w+)", attempt(site, "register apply strings --in-parts @cat --wait 0")[1])[1]
    do(site, f"sign {draft} @cy --yes")
    checks = [
        ("L is half made", 0 < len(members(site, "L")) < 30, True),
        says(site, "lockout --group L @sam", REFUSED, "group_unfinished"),
        says(site, "register apply strings --in-parts @cat @cy", FINAL, "Group L now has ALL its turbines."),
        says(site, "lockout --group L @sam", FINAL),
        says(site, "lockout --group S2 @sam", FINAL),
    ]
    return expect(*checks, ("the parts", len(site.get("/v1/lockouts")["lockouts"]), 40))


@case
def change_in_parts_takes_no_turbine_out_of_a_string_that_it_joined_meanwhile(site):
    """The survey's sheet has only positions. W59 joins S1 while the first part waits for its second controller."""
    names = [f"W{n:02}" for n in range(60)]
    found(site, HEADER + "".join(f"{it},54.3,6.2,p001,\n" for it in names))
    sheets(site, "survey", {"turbines.csv": "name,latitude,longitude\n" + "".join(f"{it},54.4,6.3\n" for it in names)})
    sheets(site, "joining", {"turbines.csv": HEADER + "W59,54.3,6.2,p001,S1\n"})
    with ThreadPoolExecutor() as pool:
        applying = pool.submit(attempt, site, "register apply survey --in-parts @cat --wait 120")
        until("the first part", lambda: site.get("/v1/drafts")["drafts"])
        do(site, "register change --register joining @cat @cy")
        while not applying.done():
            for draft in site.get("/v1/drafts")["drafts"]:
                attempt(site, f"sign {draft['id']} @cy --yes")
    code, printed = applying.result()
    return expect(
        ("the command", (code, "someone else has changed turbine W59" in printed), (FAILED, True)),
        says(site, "register apply survey --in-parts @cat @cy", FINAL),
        ("S1", members(site, "S1"), ["W59"]),
    )


@case
def motion_that_was_drafted_with_no_live_node_takes_no_turbine_out_of_its_string(site):
    found(site)
    sheets(site, "moved", {"turbines.csv": "name,latitude,longitude,platform\nT042,54.31,6.2,p001\n"})
    genesis = "--genesis", "fleet/genesis.json"
    site.must("motion", "draft", "a.motion", "--via", "p001", "register", "--register", "moved")
    for steward in 1, 2:
        site.must("motion", "approve", "a.motion", "--key", f"fleet/stewards/steward{steward}.key", *genesis)
    return expect(
        says(site, "motion propose a.motion", REFUSED, "would leave a group that the change does not name"),
        ("S1", members(site, "S1"), ["T040", "T041", "T042"]),
    )


@case
def passkeys_take_a_turbine_out_of_its_string_only_by_a_text_that_says_so(site):
    people.REGISTER["turbines.csv"] = HEADER + "".join(f"T04{n},54.3,6.2,p001,S1\n" for n in range(3))
    edges.REGISTER["turbines.csv"] = people.REGISTER["turbines.csv"]
    people.found(site, "--signing-origin", people.PAGE)
    (cat, cat_touches), (cy, cy_touches) = people.passkey(site, "cat"), people.passkey(site, "cy")
    people.enact(site, "register", "--key-of", f"cat={cat}", "--key-of", f"cy={cy}")
    site.get("/v1/lockouts", "p002")
    row = {"name": "T042", "latitude": 54.31, "longitude": 6.2, "groups": ["none"]}
    draft = people.post(site, "/v1/drafts", {"kind": "register", "changes": {"turbines": [row]}})
    older = [it.replace(". It is in no group.", ", needs its word.") for it in draft["words"]]
    texts = older, [it for it in older if "LEAVES" not in it]
    refusals = [cat_touches(draft, words=it).get("code") for it in texts]
    signed = [touch(draft) for touch in (cat_touches, cy_touches)][-1]
    return expect(
        ("the text names the group", "T042 LEAVES group S1." in draft["words"], True),
        ("signatures on the older texts", refusals, ["bad_signature"] * 2),
        ("the change", site.get(f"/v1/decisions/{signed['decision']}?wait=60", "p002")["status"], "final"),
    )


@case
def old_sheet_undoes_no_change_that_others_have_made_since_its_export(site):
    found(site)
    do(site, "register export old")
    sheets(site, "longer", {"turbines.csv": HEADER + "T043,54.4,6.2,p002,north; S1\n"})
    do(site, "register change --register longer @cat @cy")
    edit(site, "old/turbines.csv", "T040,54.3,", "T040,54.31,")
    note = "turbine T043 has changed since this sheet was exported"
    checks = [says(site, "register apply old @cat @cy", FINAL, note)]
    edit(site, "old/turbines.csv", "T040,54.31,", "T040,54.32,")
    checks.append(says(site, "register apply old @cat @cy", FINAL, "latitude 54.31 -> 54.32"))
    edit(site, "old/turbines.csv", "T043,54.4,", "T043,54.41,")
    checks.append(says(site, "register apply old @cat @cy", FAILED, "the sheet would undo"))
    return expect(*checks, ("S1", members(site, "S1"), ["T040", "T041", "T042", "T043"]))


@case
def name_that_could_mean_two_groups_stops_and_locks_out_neither(site):
    found(site, HEADER + "T041,54.3,6.2,p001,S11\nT042,54.3,6.2,p001,S101\n")
    return expect(
        says(site, "stop-work --group S1-01 @sam", FAILED, "The nearest are S101, S11"),
        says(site, "lockout --group S1-01 @sam", FAILED, "unknown_group"),
        says(site, "stop-work --group s101 @sam", FINAL),
        ("the stops", [it["turbines"] for it in site.get("/v1/lockouts")["stops"]], [["T042"]]),
    )


@case
def crew_is_not_cleared_while_one_of_its_locks_is_on_another_part_of_its_string(site):
    found(site)
    do(site, "lockout --group S1 @sam", "dispatch T041 C3 @sam", "isolated --group S1", "lock-on T040 @ada")
    status, refusal = site.call(
        "POST", "/v1/drafts", {"kind": "release", "lockout": site.get("/v1/lockouts/T042")["lockout"]["id"]}
    )
    return expect(
        ("a release", (status, json.loads(refusal)["code"]), (409, "part_in_use")),
        says(site, "clear C3 @sam", REFUSED, "ada, of that crew, has a lock on T040"),
        says(site, "lock-off T040 @ada", FINAL),
        says(site, "clear C3 @sam", FINAL),
    )


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
