"""The register is exported, compared with a sheet, and made as the sheet has it.

python3 tests/cases register_sheets

The register is that of stop_work.py.
"""

import csv
import io
import json
import sys

import edges
from edges import until
from first_week import sheets
from names_in_a_cut import cut_off_the_vessel
from people import enact, expect, passkey
from stop_work import FAILED, FINAL, HEADER, PENDING, REFUSED, attempt, do, found, restart, says

CASES = {}
PEOPLE = "name,full_name,role,crew\n"
NEW_GROUP_S2 = 'NOTE: these groups are new: ["S2"].'


def case(story):
    CASES[story.__name__] = story
    return story


def edit(site, file, old, new):
    text = (path := site.dir / file).read_text()
    assert old in text, text
    path.write_text(text.replace(old, new))


def changes_made(site):
    return sum(it["kind"] == "register" for it in map(json.loads, do(site, "log --json").splitlines()))


@case
def exported_sheet_changes_nothing_and_its_edits_are_applied_as_one_decision(site):
    found(site, HEADER + "T040,54.3,-6.25,p001,S1; south\n-T41,54.3,6.2,none,\n")
    sheets(site, "odd", {"people.csv": PEOPLE + 'eve,"=Eve, ""Ø"" Berg",technician,\n'})
    do(site, "register apply odd @cat @cy", "lockout T040 @sam", "register export out")
    exported = "".join(it.read_text() for it in sorted((site.dir / "out").iterdir()))
    checks = [
        ("formulas", ["'=Eve" in exported, "'-T41" in exported], [True, True]),
        ("a turbine's row", "T040,54.3,-6.25,p001,S1|south" in exported, True),
        says(site, "register export out", FAILED, "crews.csv exists"),
        says(site, "register diff out", FINAL, "No row differs."),
        says(site, "register apply out @cat @cy", FINAL, "has all of it already"),
    ]
    edit(site, "out/turbines.csv", "S1|south", "S2")
    edit(site, "out/crews.csv", "C4,v002", "C4,none\nC5,v002")
    edit(site, "out/people.csv", "dag,Dag,technician,C4", "fay,Fay,technician,C5")
    listed = [
        "~ crew C4: vessel v002 -> none",
        "+ crew C5: vessel v002",
        "~ turbine T040: groups S1; south -> S2",
        "+ person fay: full_name Fay, role technician, crew C5",
        "- person dag is not in the sheet",
    ]
    return expect(
        *checks,
        ("the differences", do(site, "register diff out").splitlines(), [*listed, NEW_GROUP_S2]),
        says(site, "register apply out @cat @sam", PENDING, "not_controller"),
        says(site, "register apply out @cat @cy", FINAL, "keeps 1 rows that the sheet lacks"),
        ("what is left", do(site, "register diff out").splitlines(), listed[-1:]),
        says(site, "register apply out --remove-missing @cat @cy", FINAL, "REMOVE person dag"),
        says(site, "register diff out", FINAL, "No row differs."),
        ("the decisions", changes_made(site), 3),
        says(site, "lock-on T040 @ada", FINAL),
    )


def through_a_spreadsheet(path, change, delimiter=","):
    """As Excel does: it takes a file with no byte-order mark for Windows-1252, pads its rows, and saves as UTF-8."""
    saved = path.read_bytes()
    text = saved.decode("utf-8-sig" if saved.startswith(b"\xef\xbb\xbf") else "cp1252")
    rows = [change(it) for it in csv.reader(io.StringIO(text), delimiter=delimiter)]
    width = max(map(len, rows))
    with path.open("w", encoding="utf-8-sig", newline="") as file:
        csv.writer(file, delimiter=delimiter).writerows(it + [""] * (width - len(it)) for it in rows)


@case
def turbine_joins_its_string_by_an_export_that_a_spreadsheet_splits_at_semicolons(site):
    found(site)
    do(site, "register export out")
    through_a_spreadsheet(site.dir / "out/turbines.csv", lambda row: [it.replace("north", "S1") for it in row], ";")
    return expect(
        says(site, "register apply out @cat @cy", FINAL, "groups north -> S1"),
        says(site, "lockout --group S1 @sam", FINAL, "T043"),
    )


@case
def sheet_that_would_leave_a_turbine_out_of_its_string_is_refused(site):
    found(site)
    slips = [
        ("groups;", "S1", 'lacks ["groups"]'),
        ("Groups (optional)", "S1", 'lacks ["groups"]'),
        ("groups", "S1/south", 'Write "S1|south"'),
        ("groups", "#N/A", "a spreadsheet's error"),
    ]
    checks = []
    for number, (column, cell, complaint) in enumerate(slips):
        rows = f"name,latitude,longitude,platform,{column}\nT050,54,6,p001,{cell}\n"
        sheets(site, f"slip{number}", {"turbines.csv": rows})
        checks.append(says(site, f"register apply slip{number} @cat @cy", FAILED, complaint))
    return expect(*checks, ("the decisions", changes_made(site), 0))


@case
def exported_people_keep_their_accents_and_full_names_beside_a_column_of_remarks(site):
    found(site)
    sheets(site, "accent", {"people.csv": PEOPLE + "eve,Eve Sørlie,technician,\n"})
    do(site, "register apply accent @cat @cy", "register export out")

    def change(row):
        name, full_name, *rest = row
        return [name, "" if name == "ada" else full_name, *rest, "remarks" if name == "name" else "on leave"]

    through_a_spreadsheet(site.dir / "out/people.csv", change)
    return expect(
        says(site, "register diff out", FINAL, "No row differs."),
        says(site, "register diff out", FINAL, 'out/people.csv are ignored: ["remarks"]'),
    )


@case
def sheet_with_a_slip_is_refused_by_its_row_and_changes_nothing(site):
    found(site)
    slips = {
        "turbines.csv has two rows for T043": HEADER + "T043,54,6,p002,\nT043,55,6,p002,\n",
        "has T43, where the register has T043": HEADER + "T43,54,6,p002,\n",
        "the row of T050 gives no platform": HEADER + "T050,54,6,,\n",
        "line 2 of slip3/turbines.csv: its latitude": HEADER + "T043,north,6,p002,\n",
        "p009 is not a member": HEADER + "T043,54,6,p009,\nT044,54,6,p001,\n",
    }
    checks = [says(site, "register diff nowhere", FAILED, "nowhere")]
    for number, (complaint, rows) in enumerate(slips.items()):
        sheets(site, f"slip{number}", {"turbines.csv": rows})
        checks.append(says(site, f"register apply slip{number} @cat @cy", FAILED, complaint))
    sheets(site, "crews", {"crews.csv": "name,vessel\nC3,v001\n"})
    code, printed = attempt(site, "register apply crews --remove-missing @cat @cy")
    return expect(
        *checks,
        ("removing a crew that has people", code in (FAILED, REFUSED) and "C4" in printed, True),
        ("the decisions", changes_made(site), 0),
    )


@case
def groups_for_300_of_1500_turbines_are_refused_whole_and_applied_in_parts(site):
    def rows(grouped):
        return HEADER + "".join(f"WTG-{n},54.3,6.2,p001,{f'S{n // 8}' * (n < grouped)}\n" for n in range(1500))

    found(site, rows(0))
    sheets(site, "strings", {"turbines.csv": rows(300)})
    return expect(
        says(site, "register apply strings @cat @cy", FAILED, "300 rows differ"),
        ("the decisions", changes_made(site), 0),
        says(site, "register apply strings --in-parts @cat --wait 0", PENDING, "Only 0 of"),
        says(site, "register apply strings --in-parts @cat @cy --reason strings", FINAL, "Part 2 of"),
        says(site, "register diff strings", FINAL, "No row differs."),
        says(site, "lockout --group S36 @sam", FINAL, "WTG-295"),
    )


@case
def parts_leave_room_for_a_controllers_passkey(site):
    found(site)
    sheets(site, "third", {"people.csv": PEOPLE + "a-controller-by-name,Cleo,controller,\n"})
    do(site, "register apply third @cat @cy")
    enact(site, "register", "--key-of", f"a-controller-by-name={passkey(site, 'cleo')[0]}")
    people = "".join(f"p{n},A Person of Some Name {n},technician,C9\n" for n in range(25))
    sheets(site, "many", {"crews.csv": "name,vessel\nC9,none\n", "people.csv": PEOPLE + people})
    return expect(
        says(site, "register apply many --in-parts @cat @cy", FINAL, "Part 3 of"),
        ("rows that differ", [it for it in do(site, "register diff many").splitlines() if it[0] != "-"], []),
    )


@case
def in_a_cut_the_register_is_exported_only_as_stale_and_no_sheet_is_applied(site):
    found(site)
    heal = cut_off_the_vessel(site)
    sheets(site, "new", {"crews.csv": "name,vessel\nC9,none\n"})
    checks = [
        says(site, "register export old", FAILED, "--stale", "v001"),
        says(site, "register export old --stale", FINAL, "NOT CURRENT", "v001"),
        says(site, "register apply new @cat @cy", FAILED, "nothing was proposed", "v001"),
        says(site, "register apply new @cat @cy", FINAL),
    ]
    restart(site, "v001")
    heal()
    until("the vessel to be live", lambda: site.get("/v1/status", "v001")["state"] == "live", 120)
    return expect(*checks, says(site, "register diff old", FINAL, "crew C9 has changed since this sheet", "v001"))


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
