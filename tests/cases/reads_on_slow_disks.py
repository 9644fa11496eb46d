"""Reads and `live` in a fleet whose disks are so slow that polls keep it current.

python3 reads_on_slow_disks.py BIN_DIR CASE

Run it in a network namespace of its own. It needs `iptables` and `strace`.
"""

import itertools
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import rosters
from rosters import cut, heal, holds


def story(fleet, flush_s):
    """Each node proposes and reads throughout. One is cut off, and later one is paused."""
    nodes, over, now = fleet.found(4), threading.Event(), time.monotonic
    seen, reads, lives = [], [], []

    def propose(node):
        for number in itertools.takewhile(lambda _: not over.wait(4), itertools.count()):
            node.call("/v1/decisions", {"kind": "lockout", "turbine": f"{node.name}x{number}"})

    def look(node):
        while not over.wait(0.2):
            sent, status = now(), node.status()
            seen.append((now(), status.get("position", 0)))
            lives.append((node, sent, status.get("state") == "live"))

    def read(node):
        while not over.wait(0.5):
            sent, (status, answer) = now(), node.call("/v1/lockouts")
            if status == 200:
                reads.append((node.name, sent, answer["position"]))

    slow = "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={flush_s}s", "-o", "/dev/null"
    tracers = [subprocess.Popen(["strace", "-qqf", *slow, "-p", str(it.process.pid)]) for it in nodes]
    for work, node in itertools.product([propose, look, read, read], nodes):
        threading.Thread(target=work, args=[node], daemon=True).start()
    try:
        time.sleep(50)
        share = [is_live for _, sent, is_live in lives if sent > now() - 25]
        cut(nodes[3])
        cut_at = now()
        time.sleep(40)
        healed_at = now()
        heal(), time.sleep(30)
        nodes[2].process.send_signal(signal.SIGSTOP), time.sleep(10)
        nodes[2].process.send_signal(signal.SIGCONT), time.sleep(20)
    finally:
        [(it.terminate(), it.wait()) for it in tracers]
    [it.await_voting() for it in nodes]
    over.set()
    old = [it for it in reads if any(at < it[1] and position > it[2] for at, position in seen)]
    holds(not old, f"these reads lack what was final when they were sent: {old[:5]}")
    last = max(sent for node, sent, is_live in lives if node is nodes[3] and is_live and sent < healed_at) - cut_at
    holds(last < 30, f"p4 was live {last:.0f} s into its cut")
    nodes[3].grant(kind="lockout", turbine="T1")
    print(f"{len(reads)} reads, live in {sum(share) / len(share):.0%} of the looks, and until {last:.0f} s into a cut")


CASES = {f"flushes_take_{it}_s": lambda fleet, it=it: story(fleet, it) for it in (5, 9)}

if __name__ == "__main__":
    rosters.CASES, rosters.CASE_SECONDS_MAX = CASES, 800
    sys.exit(rosters.play(Path(sys.argv[1]).resolve(), sys.argv[2]) if sys.argv[2:] else __doc__)
