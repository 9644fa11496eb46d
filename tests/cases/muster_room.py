"""No telemetry and no one person uses up a node's room for what people sign.

python3 tests/cases muster_room
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import edges
import first_week
from muster_counts import await_count, post, save
from people import expect
from stop_work import do

CASES = {}
TECHNICIANS = [f"t{number:04}" for number in range(2993)]


def case(story):
    CASES[story.__name__] = story
    return story


def found(site):
    rows = "".join(f"{it},{it},technician,,\n" for it in TECHNICIANS)
    first_week.found(site, first_week.REGISTER | {"people.csv": first_week.REGISTER["people.csv"] + rows})


def fill_with_telemetry(site):
    for client in range(4):
        token, written = site.token(f"plant{client}", "telemetry"), 0
        for count in 200, 10, 1:
            keys = lambda: (f"p001/{client}/{written + it}" for it in range(count))
            batch = lambda: {"updates": [{"key": key, "set": os.urandom(2000).hex()} for key in keys()]}
            while post(site, "/v1/observed", batch(), token=token)[0] == 200:
                written += count


def declare(site, path, body, signer):
    status, draft = post(site, path, body)
    status, answer = save(site, draft, signer) if status == 200 else (status, draft)
    return "saved" if status == 200 else answer["detail"]


@case
def three_thousand_people_each_answer_a_roll_call_at_a_node_that_telemetry_has_filled(site):
    found(site)
    fill_with_telemetry(site)
    do(site, "roll-call start --reason fire @cat")
    with ThreadPoolExecutor(4) as pool:
        answer = lambda person: declare(site, "/v1/transfers", {"people": [person], "to": "ashore"}, person)
        outcomes = set(pool.map(answer, TECHNICIANS))
    if outcomes == {"saved"}:
        await_count(site, 7)
    return expect(("the answers", outcomes, {"saved"}))


@case
def technician_who_floods_a_full_node_is_stopped_and_others_still_sign_there(site):
    found(site)
    fill_with_telemetry(site)
    refusals = []
    for path, body in [
        ("/v1/roll-calls", lambda _: {"reason": "x" * 512, "again": True}),
        ("/v1/transfers", lambda n: {"people": [TECHNICIANS[n], *TECHNICIANS[-99:]], "to": "unknown"}),
    ]:
        outcomes = (declare(site, path, body(number), "ada") for number in range(2800))
        refusals.append(next((it for it in outcomes if it != "saved"), "none"))
    checks = [(it, "ada has signed as much as one person may" in it, True) for it in refusals]
    do(site, "roll-call start --again --reason fire @cat", f"transfer {' '.join(TECHNICIANS)} --to ashore @sam")
    await_count(site, 7)
    return expect(*checks)


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
