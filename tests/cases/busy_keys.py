#!/usr/bin/env python3
"""Members that keep replacing each other's values in one shared register. It is run as streams.py is."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import streams
from streams import until

CASES = {}
# Enough to use up a register's whole rate between them, though each hears the others only once a second.
MEMBERS = 28
WRITERS = [f"p{n:03}" for n in range(1, MEMBERS + 1)]


def case(story):
    CASES[story.__name__] = story
    return story


@case
def a_register_that_all_keep_replacing_is_refused_whole_and_for_a_while(site):
    site.write_fleet(MEMBERS)
    site.start(*WRITERS)
    for node in WRITERS:
        until(f"{node} to answer", lambda node=node: site.status(node)["state"])
    saved = dict.fromkeys(WRITERS, 0)

    def send(node):
        updates = [dict(key="fleet/mode", set=node), dict(key=f"{node}/batches", add=1)]
        status, answer = site.call("POST", "/v1/observed", {"updates": updates}, node)
        saved[node] += status == 200
        return status, answer

    def refusal():
        # All at once, as members do. One client that waited for each flush in turn might never come to the rate.
        with ThreadPoolExecutor(MEMBERS) as clients:
            answers = list(clients.map(lambda node: (node, *send(node)), WRITERS))
        return next((it for it in answers if it[2].get("code") == "busy_key"), None)

    node, status, answer = until("a refusal", refusal, 180)
    if status != 429 or "fleet/mode" not in str(answer):
        return False, f"the refusal is {status} {answer}"
    other_key = site.call("POST", "/v1/observed", {"updates": [dict(key="fleet/other", set=1)]}, node)
    if other_key[0] != 200:
        return False, f"another key got {other_key}"
    time.sleep(int(str(answer).split("Try again in ")[1].split()[0]))
    if (again := send(node))[0] != 200:
        return False, f"after the wait that it asked for, it says {again}"
    counted = until("the count", lambda: site.value(f"{node}/batches", node), 400)
    return counted == saved[node], f"{node} saved {saved[node]} batches and counts {counted}"


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES) if sys.argv[1:] else __doc__)
