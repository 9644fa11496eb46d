"""Many members raise and clear the same alarms in one set. It takes BIN_DIR and CASE."""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import interests

MEMBERS, ALARMS, SECONDS, BATCHES_A_SECOND = 40, 60, 60, 5
SLOWER_MAX = 5


def flips(chance, key, count):
    return [{"key": key, chance.choice(("insert", "remove")): f"A{chance.randrange(ALARMS)}"} for _ in range(count)]


def save(node, updates):
    return node.call("POST", "/v1/observed", body={"updates": updates}, raw=True)


def processor_seconds(node):
    fields = open(f"/proc/{node.process.pid}/stat").read().rsplit(")")[-1].split()
    return (int(fields[11]) + int(fields[12])) / 100


def cost_of_a_write(node, key):
    """In milliseconds of the node's own processor time, which a busy machine changes little."""
    chance, before = random.Random(0), processor_seconds(node)
    assert all(save(node, flips(chance, key, 2)) for _ in range(1000))
    return processor_seconds(node) - before


def churn(fleet, key_of):
    nodes = fleet.found(MEMBERS, clocks=False)
    first = cost_of_a_write(nodes[0], key_of(nodes[0]))

    def work(node):
        chance, began = random.Random(node.name), time.monotonic()
        for turn in range(SECONDS * BATCHES_A_SECOND):
            time.sleep(max(0, began + turn / BATCHES_A_SECOND - time.monotonic()))
            save(node, flips(chance, key_of(node), 100 if node is nodes[0] else 20))

    with ThreadPoolExecutor(MEMBERS) as pool:
        list(pool.map(work, nodes))
    time.sleep(3)
    later = cost_of_a_write(nodes[0], key_of(nodes[0]))
    return (
        later < SLOWER_MAX * first,
        f"a write cost {first:.2f} ms before a minute of changes, and {later:.2f} ms after",
    )


def shared_alarms_slow_every_write(fleet):
    """flood-1."""
    return churn(fleet, lambda node: "fleet/alarms")


def shared_alarms_slow_every_write_control(fleet):
    return churn(fleet, lambda node: f"{node.name}/alarms")


CASES = {case.__name__: case for case in (shared_alarms_slow_every_write, shared_alarms_slow_every_write_control)}

if __name__ == "__main__":
    sys.exit(0 if interests.main(*sys.argv[1:], cases=CASES) else 1)
