"""A node stays in the fleet behind a router with bad state, and on a host that lacks a configured address.

python3 tests/cases routers_and_hosts
"""

import signal
import sys
import time

import edges
from edges import within
from networks import Sea, is_live, sh

CASES = {}
RETURN_S = 120


def cases(story, **variants):
    for name, given in variants.items():
        CASES[name] = lambda site, given=given: story(site, **given)


def router(sea, name):
    """It tracks connections from its start, and translates none yet."""
    sea.machine(nat := f"{name}-nat")
    sea.uplink(name, machine=nat)
    sh(
        f"""sysctl -qw net.ipv4.ip_forward=1
            ip link add inner up type veth peer up1 netns {name}; ip addr add 100.64.0.1/24 dev inner
            nft 'table ip guard {{ chain pass {{ type filter hook forward priority 0;
                     iifname up1 ct state new drop; }}; }}
                 table ip nat {{ chain out {{ type nat hook postrouting priority 100; oifname lo masquerade; }}; }}'""",
        nat,
    )
    sh("ip addr add 100.64.0.2/24 dev up1; ip link set up1 up; ip route add default via 100.64.0.1", name)
    return nat


def returns(site, name, after):
    began = time.monotonic()
    if not within(RETURN_S, lambda: is_live(site, name)):
        return False, f"{name} is not live {RETURN_S} s after {after}: {site.log(name)[-300:]}"
    seconds = time.monotonic() - began
    code = site.command("lockout", "T1", node=name)[0]
    return code == 0, f"{name} is live {seconds:.0f} s after {after}, and its lockout exits {code}"


def late_router_story(site, late_s, name="v001", platforms=4):
    """Power returns, and the node starts before its router has loaded the rule for NAT."""
    sea = Sea(site, platforms=platforms, vessels=1)
    nat = router(sea, name)
    translate = lambda: sh("nft add rule ip nat out oifname up1 masquerade", nat)
    if not late_s:
        translate()
    sea.found(peers={"v001": "0.0.0.0:7400"})
    for other in sea.names:
        if other != name:
            site.await_live(other)
    if late_s:
        time.sleep(late_s)
        translate()
    return returns(site, name, "its router was ready")


cases(
    late_router_story,
    router_that_loads_its_nat_late={"late_s": 5},
    router_that_loads_its_nat_late_control={"late_s": 0},
    platforms_router_that_loads_its_nat_very_late={"late_s": 40, "name": "p001", "platforms": 7},
)


def bad_flows_story(site, is_blocked):
    """A linked vessel's firewall drops all from the node's own port. In the control its dish is dead for 30 s."""
    sea = Sea(site, vessels=1)
    nat = router(sea, "v001")
    sh("nft add rule ip nat out oifname up1 masquerade", nat)
    sea.found(peers={"v001": "0.0.0.0:7400"})
    sea.await_live()
    if is_blocked:
        sh("nft insert rule ip guard pass iifname inner udp sport 7400 drop", nat)
    else:
        sea.dish("v001", works=False)
    time.sleep(30)
    if not is_blocked:
        sea.dish("v001", works=True)
    holds, detail = returns(site, "v001", "half a minute of that")
    has_moved = "answers only a fresh port" in site.log("v001")
    return holds and has_moved == is_blocked, f"{detail}. It has dialed from a fresh port: {has_moved}"


cases(
    bad_flows_story,
    firewall_that_starts_to_drop_the_nodes_port={"is_blocked": True},
    node_keeps_its_own_port_after_an_ordinary_cut={"is_blocked": False},
)


def lost_api_address_story(site, is_lost):
    """A platform serves its API to tablets on its LAN. That interface has no address at the node's next start."""
    sea = Sea(site)
    sea.found()
    sea.await_live()
    site.end("p001", signal.SIGTERM)
    site.end("p004", signal.SIGTERM)
    if is_lost:
        sh("ip -4 addr flush dev api", "p001")
    sea.start("p001")
    time.sleep(5)
    code = site.command("lockout", "T042", "--wait", 40, node="p002")[0]
    is_told = "does not have the address 10.9.1.2" in sea.doctor("p001")
    sh("ip addr replace 10.9.1.2/24 dev api", "p001")
    serves = bool(within(30, lambda: is_live(site, "p001")))
    return (code, is_told, serves) == (0, is_lost, True), (
        f"a lockout that needs its vote exits {code}. Doctor names the address: {is_told}. It then serves: {serves}"
    )


cases(
    lost_api_address_story,
    start_without_the_apis_address={"is_lost": True},
    start_without_the_apis_address_control={"is_lost": False},
)


def new_lease_story(site, may_bind_any, restarts=False):
    """A platform gets another address by DHCP, on a host that lets programs bind addresses which it lacks."""
    sea = Sea(site)
    sh(f"sysctl -qw net.ipv4.ip_nonlocal_bind={may_bind_any}", "p001")
    sea.found()
    sea.await_live()
    if restarts:
        site.end("p001")
    sea.lease("p001", 77)
    if restarts:
        sea.start("p001")
    else:
        time.sleep(35)
    return returns(site, "p001", "it had its new address")


cases(
    new_lease_story,
    new_address_on_a_host_that_binds_any={"may_bind_any": 1},
    new_address_on_a_host_that_binds_any_control={"may_bind_any": 0},
    start_at_a_new_address_on_a_host_that_binds_any={"may_bind_any": 1, "restarts": True},
)

if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
