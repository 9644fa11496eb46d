"""A search of the record is whole however its person is named, and one that can find nothing is refused.

python3 tests/cases record_search
"""

import json
import sys
import urllib.parse

import edges
import people
from people import keys

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def search(site, path="/v1/order", **terms):
    """The kinds of the decisions that are found, or the refusal's status and code."""
    status, answer = site.call("GET", f"{path}?{urllib.parse.urlencode(terms)}")
    answer = json.loads(answer)
    return [it["kind"] for it in answer["entries"]] if status == 200 else (status, answer["code"])


@case
def search_by_full_name_finds_what_the_persons_token_said(site):
    people.found(site)
    site.crew_sent("T042", "C3")
    site.must("lock-on", "T042", *keys("ada"), node="p001")
    site.must("isolated", "T042", "--no-longer", "--token", site.token("ada", "person"), node="p001")
    found = {it: search(site, person=it) for it in ("ada", "ADA", "Ada Okafor", " ada\u00a0 OKAFOR ")}
    return all(it == ["lock_on", "isolation"] for it in found.values()), f"it finds {found}"


@case
def search_for_an_unknown_name_or_a_backward_span_is_refused(site):
    people.found(site)
    site.crew_sent("T042", "C3")
    backward = {"from": "2030-01-02T00:00:00Z", "to": "2030-01-01T00:00:00Z"}
    command = site.command("log", "--person", "Okafor", node="p001")
    return people.expect(
        ("a part of a name", search(site, person="Okafor"), (422, "unknown_person")),
        ("as a file", search(site, "/v1/order.csv", person="Okafor"), (422, "unknown_person")),
        ("by the command", (command[0], 'no person "Okafor"' in command[1]), (1, True)),
        ("an unknown turbine", search(site, turbine="T999"), (422, "unknown_turbine")),
        ("the same after a position", search(site, turbine="T999", after=1), (422, "unknown_turbine")),
        ("an unknown crew beside a known turbine", search(site, turbine="T042", crew="C9"), (422, "unknown_crew")),
        ("a backward span", search(site, **backward), (400, "invalid_request")),
        ("a turbine with no decisions", search(site, turbine="t-43"), []),
        ("a person with no decisions", search(site, person="Ada Okafor"), []),
    )


@case
def search_finds_a_removed_turbine_and_a_token_that_the_register_lacks(site):
    people.found(site)
    for step in "lockout", "release":
        site.must(step, "T044", *keys("sam"), node="p001")
    site.must("isolated", "T043", "--no-longer", "--token", site.token("night-desk", "operator"), node="p001")
    site.must("register", "change", "--remove-turbine", "T044", *keys("cat", "cy"), node="p001")
    last = site.get("/v1/order", "p001")["entries"][-1]["position"]
    return people.expect(
        ("the turbine", search(site, turbine="T044"), ["lockout", "release", "register"]),
        ("the token after its last decision", search(site, person="night-desk", after=last - 1), []),
        ("the token", search(site, person="night-desk"), ["isolation"]),
        ("both, which no decision has", search(site, turbine="T044", person="night-desk"), []),
    )


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
