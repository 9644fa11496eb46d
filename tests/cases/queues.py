"""A crew's transfers fill a modem's queue: what doctor says of that, and what the router's recipe does about it.

python3 tests/cases queues
"""

import json
import statistics
import sys
import time
from pathlib import Path

import edges
from edges import within
from networks import Sea, seconds_to_decide, sh

CASES = {}
RECIPE = Path(__file__).resolve().parents[2] / "deploy/router/prioritise"
KBIT = 2000
MODEM = f"root tbf rate {KBIT}kbit burst 3000 latency 1s"
WARNING = "in the modem's queue"
# An endless transfer each way, under a congestion control that fills whatever queue it finds.
TRANSFER = """
import socket, sys, threading
at = ("198.18.1.1", 5001)
link = socket.create_server(at).accept()[0] if sys.argv[1] == "ashore" else socket.create_connection(at)
link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
threading.Thread(target=lambda: all(iter(lambda: link.recv(65536), b"")), daemon=True).start()
while True:
    link.sendall(bytes(4096))
"""


def case(story):
    CASES[story.__name__] = story
    return story


def behind_a_modem(site):
    """p001 has a router, and beyond that a modem that holds a second of its rate each way."""
    sea = Sea(site)
    sea.machine("router")
    sea.uplink("p001", machine="router")
    sh(
        """sysctl -qw net.ipv4.ip_forward=1
           ip link add inner up type veth peer up1 netns p001; ip addr add 198.18.101.1/24 dev inner""",
        "router",
    )
    sh("ip addr add 198.18.101.2/24 dev up1; ip link set up1 up; ip route add default via 198.18.101.1", "p001")
    sh(f"""ip route add 198.18.101.0/24 via 198.18.1.2
           tc qdisc add dev p001-up1 {MODEM}
           ip link add dish up type ifb; tc qdisc add dev dish {MODEM}
           tc qdisc add dev p001-up1 handle ffff: ingress
           tc filter add dev p001-up1 parent ffff: u32 match u32 0 0 action mirred egress redirect dev dish""")
    return sea


def start_transfers(site):
    site.spawn("ashore", [sys.executable, "-c", TRANSFER, "ashore"])
    edges.until("the server ashore", lambda: ":5001" in sh("ss -ltn"))
    site.spawn("crew", ["ip", "netns", "exec", "p001", sys.executable, "-c", TRANSFER, "crew"])


def queue(device, parent="root", inside=None):
    queues = json.loads(sh(f"tc -s -j qdisc show dev {device}", inside))
    return next(it for it in queues if it.get("parent", "root") == parent)


def usual_seconds_to_decide(site):
    return statistics.median(seconds_to_decide(site, "p001") or 60 for _ in range(7))


@case
def doctor_names_a_modem_queue_that_transfers_have_filled(site):
    sea = behind_a_modem(site)
    sea.found(peers={"p001": "198.18.101.2:7400"})
    sea.await_live()
    before, calm = sea.doctor("p001"), usual_seconds_to_decide(site)
    start_transfers(site)
    named = within(90, lambda: WARNING in sea.doctor("p001"))
    detail = f"a lockout took {calm} s, and {usual_seconds_to_decide(site)} s beside the transfers"
    return WARNING not in before and named, f"{detail}\n{before}{sea.doctor('p001')}"


@case
def router_recipe_keeps_transfers_out_of_the_nodes_way_by_its_mark_alone(site):
    sea = behind_a_modem(site)
    sh(f"{RECIPE} up1 {KBIT} {KBIT} 9", "router")
    sea.found(peers={"p001": "198.18.101.2:7400"})
    sea.await_live()
    start_transfers(site)
    time.sleep(20)
    took, said = usual_seconds_to_decide(site), sea.doctor("p001")
    node, crew = (queue("up1", it, "router") for it in ("1:10", "1:20"))
    is_apart = node["packets"] > 100 and node["drops"] == 0 and crew["drops"] > 0
    return WARNING not in said and is_apart and crew["bytes"] > 20 * KBIT * 125 / 2, (
        f"a lockout took {took} s beside the transfers\nthe node's queue: {node}\nthe crew's: {crew}\n{said}"
    )


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
