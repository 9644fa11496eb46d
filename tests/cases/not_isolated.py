"""Anyone's NOT isolated counts at any node, if it names a turbine. Also how people's keys and signatures get in.

python3 tests/cases --programs target/debug not_isolated
"""

import json
import sys

import boarding_cases
import people
from boarding_cases import PEOPLE, TURBINES, await_safe, change_register, never_safe, send_crew
from edges import SAM, until, within
from isolation_topics import says_not_isolated_in_the_cut
from settings_and_keys import fourth_node_cut_off

CASES = {}
EXTENSION = b"\xa1\x63uvm\x81\x83\x02\x04\x02"


def case(story):
    CASES[story.__name__] = story
    return story


def alarms(site, kind, node):
    return [it for it in site.get("/v1/alarms", node)["alarms"] if it["kind"] == kind]


@case
def operator_of_a_node_that_is_behind_bars_a_new_turbine_with_no_key(site):
    site.found(4, register=True)
    with fourth_node_cut_off(site):
        change_register(site, turbines=TURBINES + "T054,54.4,6.4,p001,true\n")
        send_crew(site, "T054")
        site.must("isolated", "T054", node="p001")
        await_safe(site, "T054")
        site.end("p004")
        site.start("p004")
        says_not_isolated_in_the_cut(site, "T054")
    live = lambda: site.get("/v1/lockouts/T054", "p001")["lockout"]
    if not within(90, lambda: (live().get("reported_by") or "").endswith(" at p004")):
        return False, f"the operator's NOT isolated has not barred T054: {live()}"
    # The command has repeated it, since its node did not know the turbine.
    until("every verdict", lambda: site.get("/v1/status", "p004")["pending"] == 0)
    word = "isolated", "T054", "--after", live()["retraction"]
    unsigned = site.command(*word, node="p001")[1]
    holds, detail = never_safe(site, "T054", f"a word with no supervisor gave {unsigned!r}", 3)
    site.must(*word, *SAM, node="p001")
    await_safe(site, "T054")
    return holds and not alarms(site, "unheeded", "p001"), detail


@case
def every_node_names_a_member_at_its_seventeenth_unsigned_bar_until_it_is_removed(site):
    people.found(site)
    names = [f"B{it}" for it in range(1, 18)]
    change_register(site, turbines=TURBINES + "".join(f"{it},54.4,6.4,p001,true\n" for it in names))
    site.get("/v1/lockouts", "p005")
    named = lambda nodes: [[it["member"] for it in alarms(site, "mass_bar", node)] for node in nodes]
    for name in names[:16]:
        site.must("isolated", name, "--no-longer", node="p005")
    checks = [("after sixteen", named(["p005"]), [[]])]
    site.must("isolated", names[16], "--no-longer", node="p005")
    within(30, lambda: all(named(site.nodes)))
    checks.append(("after seventeen", named(site.nodes), [["p005"]] * 5))
    checks.append(("the command shows it", "p005" in site.command("alarms", node="p002")[1], True))
    people.enact(site, "remove", "p005")
    return people.expect(*checks, ("once it is removed", named(["p001"]), [[]]))


@case
def an_id_that_a_live_node_does_not_know_is_refused_with_nothing_signed(site):
    site.found(4, register=True)
    send_crew(site, "T043")
    await_safe(site, "T043")
    word = {"kind": "isolation", "isolated": False, "lockout": "ab" * 32}
    asked = ("/v1/decisions", word), ("/v1/drafts", word), ("/v1/drafts", word | {"signed": True})
    answers = [site.call("POST", path, body, node="p001") for path, body in asked]
    until("p001 to stop standing by its turbines", lambda: not site.is_safe("T043", "p002"))
    ordered = [it for it in site.get("/v1/order?after=0")["entries"] if it.get("isolated") is False]
    return people.expect(
        ("the answers", {(status, json.loads(body)["code"]) for status, body in answers}, {(409, "no_such_lockout")}),
        ("what was signed", ordered + site.get("/v1/pending")["pending"], []),
    )


@case
def a_passkey_signs_in_every_layout_that_webauthn_allows(site):
    people.found(site, "--signing-origin", people.PAGE)
    key, touch = people.passkey(site, "sam")
    people.enact(site, "register", "--key-of", f"sam={key}")
    site.get("/v1/lockouts", "p002")
    layouts = {
        "escaped slashes": {"spell": lambda it: it.replace("/", "\\/")},
        "an extension's output": {"extensions": EXTENSION},
        "sorted members, spaces and a byte order mark": {
            "spell": lambda it: "\ufeff" + json.dumps(json.loads(it), sort_keys=True, indent=1)
        },
    }
    checks = []
    for (layout, how), turbine in zip(layouts.items(), ("T042", "T043", "T044")):
        for asked in {"kind": "lockout"}, {"kind": "isolation", "isolated": False, "signed": True}:
            draft = json.loads(site.call("POST", "/v1/drafts", asked | {"turbine": turbine}, node="p002")[1])
            touch(draft, **how)
            decision = site.get(f"/v1/drafts/{draft['id']}", "p002")["decision"]
            record = site.get(f"/v1/decisions/{decision}?wait=60", "p002")
            checks.append(
                (f"{asked['kind']} with {layout}", (record.get("status"), record.get("signed_by")), ("final", ["sam"]))
            )
    return people.expect(*checks)


@case
def a_change_of_the_register_is_granted_or_is_refused_before_anyone_signs(site):
    site.found(4, register=True)
    outcomes = []
    for count in range(22, 34, 2):
        rows = "".join(f"new{count}x{n},Contractor Number {n},technician,C3,\n" for n in range(count))
        code, printed = change_register(site, must=False, people=PEOPLE + rows)
        is_refused_at_once = "make it in parts" in printed and "signature was not taken" not in printed
        outcomes.append("granted" if code == 0 else "refused" if is_refused_at_once else printed)
    return set(outcomes) == {"granted", "refused"}, f"changes of 22 to 32 people were {outcomes}"


@case
def stewards_give_keys_to_controllers_who_have_lost_them_all_but_not_from_a_sheet(site):
    people.found(site)
    (site.dir / "old").mkdir()
    rows = [it for it in site.get("/v1/register")["people"] if it["role"] == "controller"]
    sheet = "".join(f"{it['name']},{it['full_name']},controller,,{it['key']}\n" for it in rows)
    (site.dir / "old/people.csv").write_text(PEOPLE + sheet)
    for name in "cy", "cat":
        site.must("register", "revoke", name, *people.keys("cat"), node="p001")
        site.must("new", "person", f"{name}.new")
    code, printed = site.command("motion", "draft", "old.motion", "register", "--register", "old", node="p001")
    people.enact(site, "register", "--key-of", "cat=cat.new.pub", "--key-of", "cy=cy.new.pub")
    removal = "register", "change", "--remove-person", "dag", "--key", "cat.new", "--key", "cy.new"
    return people.expect(
        (
            "a motion from the old sheet",
            (code, "--key-of" in printed, (site.dir / "old.motion").exists()),
            (1, True, False),
        ),
        ("a change with the new keys", site.command(*removal, node="p001")[0], 0),
    )


if __name__ == "__main__":
    boarding_cases.CASES = CASES
    sys.exit(boarding_cases.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
