"""A record of real webhooks under drawn faults, on satellite links.

    python3 tests/cases alarm_record

Each NOT isolated is about a turbine of its own with a crew aboard, and is answered at once. Every node must have
paged for each, within ten seconds of learning of it.
"""

import http.server
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable

import interests
from outside import Fleet, Node, until

CASES: dict[str, Callable[[Fleet], tuple[bool, str]]] = {}
REPORTS = 8
LATE_S = 10


class Pager:
    """A node's notifier and its webhook. It also notes when the node first had each position."""

    def __init__(self, fleet: Fleet, node: Node) -> None:
        self.node = node
        self.paged_at: dict[str, float] = {}
        self.positions: list[tuple[int, float]] = []
        paged_at = self.paged_at

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                alarm = json.loads(self.rfile.read(int(self.headers["Content-Length"]))).get("alarm")
                if alarm and alarm["kind"] == "not_isolated" and alarm["needs_acknowledgement"]:
                    paged_at.setdefault(alarm["turbine"], fleet.now())
                self.send_response(204)
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        where = {"TIDEWATCH_URL": f"http://{node.api}", "TIDEWATCH_TOKEN": node.token, "NO_PROXY": "*"}
        words = [fleet.programs / "tidewatch", "notify", "--webhook", f"http://127.0.0.1:{server.server_port}/"]
        self.process = subprocess.Popen(
            words, env=os.environ | where, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )

    def look(self) -> None:
        if status := self.node.call("GET", "/v1/status", patience=2, raw=True):
            self.positions.append((status["position"], self.node.fleet.now()))

    def lateness(self, turbine: str, position: int) -> float:
        learnt_at = next(at for known, at in self.positions if known >= position)
        return self.paged_at.get(turbine, float("inf")) - learnt_at


def blip(platform: Node, turbine: str) -> int:
    """Gives the position of the report."""
    fleet = platform.fleet
    fleet.command("isolated", turbine, "--no-longer", "--wait", 120, at=platform).check_returncode()
    after = until(lambda: platform.get(f"/v1/lockouts/{turbine}").get("lockout", {}).get("retraction"), 60)
    key = fleet.folder / "people/sam.key"
    fleet.command("isolated", turbine, "--after", after, "--key", key, "--wait", 120, at=platform).check_returncode()
    return after


def blip_during_a_fault(fleet: Fleet, victim: Node, fault: str, turbine: str) -> int:
    platform, linger_s = fleet.nodes[0], fleet.chance.choice([0, 0, 20])
    if fault == "cut":
        with fleet.cut([victim]):
            position = blip(platform, turbine)
            time.sleep(linger_s)
        return position
    (victim.pause if fault == "pause" else victim.kill)()
    position = blip(platform, turbine)
    time.sleep(linger_s)
    if fault == "pause":
        victim.resume()
    else:
        victim.restart("empty" if fault == "wipe" else "same")
    return position


def every_node_pages_for_every_short_not_isolated_under_drawn_faults(fleet: Fleet) -> tuple[bool, str]:
    """Nodes are killed, wiped, paused and cut off, one at a time."""
    fleet.chance.seed(seed := int(os.environ.get("SEED", 0)))
    platform, *others = fleet.found(5, vessels=1, geo=True, register=True)
    turbines, crews = [f"W{it}" for it in range(REPORTS)], ",".join(f"C{it}" for it in range(REPORTS))
    key = fleet.folder / "people/sam.key"
    fleet.command("lockout", *turbines, "--crew", crews, "--key", key, "--wait", 120, at=platform).check_returncode()
    pagers, positions = [Pager(fleet, node) for node in fleet.nodes], {}
    faults = ["cut", "pause", "kill", "wipe"] * (REPORTS // 4)
    fleet.chance.shuffle(faults)
    with fleet.polling(*(it.look for it in pagers), gap=0.25):
        for turbine, fault in zip(turbines, faults, strict=True):
            positions[turbine] = blip_during_a_fault(fleet, fleet.chance.choice(others), fault, turbine)
            fleet.recover()
        time.sleep(LATE_S)
    lateness = {(it.node.name, name): it.lateness(name, at) for it in pagers for name, at in positions.items()}
    for pager in pagers:
        pager.process.kill()
    fleet.links.kill()
    (node, turbine), late_s = max(lateness.items(), key=lambda it: it[1])
    said = f"the latest of {len(lateness)} pages came after {late_s:.1f} s, at {node} for {turbine}"
    return late_s <= LATE_S, f"with SEED={seed}, {said}"


story = every_node_pages_for_every_short_not_isolated_under_drawn_faults
CASES[story.__name__] = story


if __name__ == "__main__":
    sys.exit(int(not interests.main(*sys.argv[1:], cases=CASES)) if len(sys.argv) == 3 else __doc__)
