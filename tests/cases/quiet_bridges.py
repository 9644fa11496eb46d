"""Each node has a bridge that writes one value and then only reports its session. It takes BIN_DIR and CASE."""

import contextlib
import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from locks import until
from upgrades import PLATFORMS, Fleet, main

SESSION = 7
# A proof from a value's author lasts 40 s.
LONGER_THAN_A_PROOF_S = 50


def report(fleet, name, is_over, bridge="plant", turbines=()):
    ticket = None
    while not is_over.wait(1):
        body = {"bridge": bridge, "ticket": ticket, "sessions": [SESSION], "turbines": turbines if ticket else []}
        with contextlib.suppress(OSError):
            ticket = (fleet.call(name, "/v1/listening", body) or {}).get("ticket")


def qualities(fleet):
    """By reader and author. A stale read waits for no proof."""
    pages = {name: fleet.get(name, "/v1/observed?prefix=p&stale=true") for name in PLATFORMS}
    values = ((name, it) for name, page in pages.items() for it in page["values"] if it["key"].endswith("/level"))
    return {(name, it["author"]): it["quality"] for name, it in values}


def quiet_bridges_story(programs):
    """`programs` has one for each platform. The first founds the fleet."""
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "fleet")
        subprocess.run([programs[0], "fleet", "init", folder, "--nodes", "4"], check=True, capture_output=True)
        fleet, ended = Fleet(programs[0], folder), {name: threading.Event() for name in PLATFORMS}
        for name, program in zip(PLATFORMS, programs, strict=True):
            fleet.program = program
            fleet.start(name)
        fleet.await_live(*PLATFORMS)
        for name in PLATFORMS:
            threading.Thread(target=report, args=(fleet, name, ended[name]), daemon=True).start()
            batch = {"session": SESSION, "updates": [{"key": f"{name}/level", "set": 1, "quality": "good"}]}
            until("a write", lambda name=name, batch=batch: fleet.call(name, "/v1/observed", batch))

        time.sleep(LONGER_THAN_A_PROOF_S)
        end = time.monotonic() + LONGER_THAN_A_PROOF_S
        while time.monotonic() < end:
            seen = qualities(fleet)
            assert list(seen.values()) == ["good"] * len(PLATFORMS) ** 2, seen
            time.sleep(1)

        dead = {"p001", "p004"}
        for name in dead:
            ended[name].set()
        is_right = lambda: all((it == "stale") == (author in dead) for (_, author), it in qualities(fleet).items())
        until("the dead bridges' values to be stale", is_right, 60)
        fleet.kill(*PLATFORMS)


def a_quiet_bridges_value_is_good_from_the_first_read_until_the_bridge_dies(program):
    quiet_bridges_story([program] * 4)


def a_quiet_bridges_value_is_good_between_nodes_of_this_release_and_of_0_3_0(program):
    old = Path(os.environ["EARLIER"], "0.3.0/tidewatch")
    quiet_bridges_story([old, old, program, program])


CASES = [
    a_quiet_bridges_value_is_good_from_the_first_read_until_the_bridge_dies,
    a_quiet_bridges_value_is_good_between_nodes_of_this_release_and_of_0_3_0,
]

if __name__ == "__main__":
    sys.exit(main(CASES))
