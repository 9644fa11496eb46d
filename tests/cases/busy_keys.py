#!/usr/bin/env python3
"""Members that keep replacing each other's values in one shared register. It is run as streams.py is."""

import sys
from concurrent.futures import ThreadPoolExecutor

import streams
from streams import until

CASES = {}
# More than a writer names one by one.
MEMBERS = 20
WRITERS = [f"p{n:03}" for n in range(1, MEMBERS + 1)]
BATCHES = 100


def case(story):
    CASES[story.__name__] = story
    return story


@case
def a_register_that_all_keep_replacing_takes_every_batch_and_ends_with_the_last_value(site):
    site.write_fleet(MEMBERS)
    site.start(*WRITERS)
    for node in WRITERS:
        until(f"{node} to answer", lambda node=node: site.status(node)["state"])

    def send(node, value):
        updates = [dict(key="fleet/mode", set=value), dict(key="fleet/batches", add=1)]
        return site.call("POST", "/v1/observed", {"updates": updates}, node)

    with ThreadPoolExecutor(MEMBERS) as clients:
        for _ in range(BATCHES):
            for status, answer in clients.map(send, WRITERS, WRITERS):
                if status != 200:
                    return False, f"a batch got {status} {answer}"
    first, last = WRITERS[0], WRITERS[-1]
    until("every batch", lambda: site.value("fleet/batches", first) == MEMBERS * BATCHES, 400)
    send(first, "settled")
    until("the last batch", lambda: site.value("fleet/batches", last) == MEMBERS * BATCHES + 1, 400)
    value = site.value("fleet/mode", last)
    return value == "settled", f"the register is {value}"


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES) if sys.argv[1:] else __doc__)
