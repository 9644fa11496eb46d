"""A guest that loses its hosts. It is run as stalled_fleets.py is, by `python3 tests/cases light_peer_hosts`."""

import itertools
import signal
import sys
import threading
import time

import stalled_fleets
from rosters import holds, poll, until

CASES = {}
# A guest that finds its round overdue before it is three rounds behind leaves at once, so it may take many losses.
LOSSES_MAX, LOSSES_IN_THE_CONTROL = 40, 2
# Twice the "about five seconds" of docs/design/delivery.md.
LEAVES_HOST_WITHIN_S = 10
DECISIONS_A_SECOND = 3


def keep_deciding(nodes):
    for number in itertools.count():
        time.sleep(1 / DECISIONS_A_SECOND)
        request = {"kind": "lockout", "turbine": f"L{number}"}
        threading.Thread(target=nodes[number % len(nodes)].call, args=("/v1/decisions", request), daemon=True).start()


def seconds_to_leave(vessel, platforms):
    name = until("a host", lambda: vessel.is_live() and vessel.status().get("host"), 120)
    host = next(it for it in platforms if it.name == name)
    host.process.send_signal(signal.SIGSTOP)
    began = time.monotonic()
    poll(lambda: vessel.status().get("host") not in (None, name), 60)
    took = time.monotonic() - began
    host.process.send_signal(signal.SIGCONT)
    host.await_voting()
    return round(took, 1)


def hosts_hang_in_turn(fleet, is_thin):
    """survey-1. A vessel's hosts hang, one after another. In the control its link is only metered, and two hang."""

    def fit_link():
        vessel = fleet.nodes[-1]
        config = vessel.dir / "config.toml"
        config.write_text("metered = true\n" + config.read_text())
        vessel.kbit = 64 if is_thin else 2000

    fleet.is_geo = True
    fleet.found([1] * 10, [0], fit_link)
    *platforms, vessel = fleet.nodes
    threading.Thread(target=keep_deciding, args=[platforms], daemon=True).start()
    time.sleep(15)
    took, losses = [], LOSSES_MAX if is_thin else LOSSES_IN_THE_CONTROL
    while len(took) < losses and max(took, default=0) < LEAVES_HOST_WITHIN_S:
        took.append(seconds_to_leave(vessel, platforms))
    print(f"It had another after {took} s.")
    stalled_fleets.decides([vessel], "its last change of host")
    holds(max(took) < LEAVES_HOST_WITHIN_S, f"it kept a silent host for {max(took)} s")


CASES["thin_guest_keeps_a_silent_host"] = lambda fleet: hosts_hang_in_turn(fleet, is_thin=True)
CASES["thin_guest_keeps_a_silent_host_control"] = lambda fleet: hosts_hang_in_turn(fleet, is_thin=False)

if __name__ == "__main__":
    stalled_fleets.CASES = CASES
    sys.exit(stalled_fleets.play(*sys.argv[1:]) if len(sys.argv) == 3 else __doc__)
