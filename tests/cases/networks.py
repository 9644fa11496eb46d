#!/usr/bin/env python3
"""Stories of dishes that die, addresses that change, LANs and NATs. Each node has a network namespace, and none of
them has a route made by hand. They are played on the site of edges.py, by `python3 tests/cases networks`."""

import contextlib
import json
import random
import subprocess
import sys
import time
from types import SimpleNamespace

import edges
from console import Phone
from edges import Unplayable, until, within

CASES = {}
PLATFORMS = ["p001", "p002", "p003", "p004"]
TWO_UPLINKS = '[[uplink]]\ninterface = "up1"\n[[uplink]]\ninterface = "up2"\nmetered = true\n'


def case(story):
    CASES[story.__name__] = story
    return story


def sh(script, inside=None):
    done = subprocess.run(
        [*(["ip", "netns", "exec", inside] if inside else []), "sh", "-ec", script], capture_output=True
    )
    if done.returncode:
        raise Unplayable(f"{script}: {done.stderr.decode()}")
    return done.stdout.decode()


def ensure_apart():
    if any("LOOPBACK" not in it["flags"] and "UP" in it["flags"] for it in json.loads(sh("ip -j link"))):
        raise Unplayable("it needs namespaces of its own, as `python3 tests/cases` gives it")


class Sea:
    """The case's own namespace is the sky, which routes between the uplinks. 198.18.0.0/15 stands for the internet."""

    def __init__(self, site, platforms=4, vessels=0):
        ensure_apart()
        sh("mount -t tmpfs none /run; sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        sh("""nft 'table inet sky { set dead { type ifname; }; chain pass { type filter hook forward priority 0;
                   iifname @dead drop; oifname @dead drop; }; }'""")
        self.site, self.vessels = site, vessels
        self.names = [f"p{n + 1:03}" for n in range(platforms)] + [f"v{n + 1:03}" for n in range(vessels)]
        for name in self.names:
            n = self.number(name)
            self.machine(name)
            sh(f"ip link add {name}-api up type veth peer api netns {name}; ip addr add 10.9.{n}.1/24 dev {name}-api")
            sh(f"ip addr add 10.9.{n}.2/24 dev api; ip link set api up", name)

    def number(self, name):
        return self.names.index(name) + 1

    def machine(self, name):
        sh(f"ip netns add {name}")
        sh("ip link set lo up; sysctl -qw net.ipv4.conf.all.rp_filter=2", name)

    def uplink(self, name, which=1, machine=None):
        net, end = f"198.{17 + which}.{self.number(name)}", f"{name}-up{which}"
        sh(f"ip link add {end} up type veth peer up{which} netns {machine or name}; ip addr add {net}.1/24 dev {end}")
        sh(f"ip link set up{which} up", machine or name)
        self.lease(name, 2, which, machine)

    def lease(self, name, host, which=1, machine=None):
        """As DHCP would."""
        net = f"198.{17 + which}.{self.number(name)}"
        sh(f"ip -4 addr flush up{which}; ip addr add {net}.{host}/24 dev up{which}", machine or name)
        sh(f"ip route add default via {net}.1 metric {which}", machine or name)

    def behind_nat(self, name, ports=":20000-30000"):
        self.machine(nat := f"{name}-nat")
        self.uplink(name, machine=nat)
        sh(
            f"""sysctl -qw net.ipv4.ip_forward=1
                ip link add inner up type veth peer up1 netns {name}; ip addr add 100.64.0.1/24 dev inner
                nft 'table ip nat {{ chain out {{ type nat hook postrouting priority 100;
                     oifname up1 meta l4proto udp masquerade to {ports}; }};
                     chain own {{ type filter hook input priority 0; iifname up1 drop; }}; }}'""",
            nat,
        )
        sh("ip addr add 100.64.0.2/24 dev up1; ip link set up1 up; ip route add default via 100.64.0.1", name)

    def lan(self, *names, ipv4=True):
        sh("ip link show wifi || ip link add wifi up type bridge mcast_snooping 0")
        for name in names:
            sh(f"ip link add {name}-lan up master wifi type veth peer lan0 netns {name}")
            host = self.number(name) if name in self.names else 200
            sh(f"{f'ip addr add 192.168.7.{host}/24 dev lan0;' if ipv4 else ''} ip link set lan0 up", name)

    def dish(self, name, works):
        """A dead one leaves its interface up."""
        sh(f"nft {'delete' if works else 'add'} element inet sky dead '{{ \"{name}-up1\" }}'")

    def found(self, first=None, last=None, peers=None, flags=()):
        """`first` and `last` are lines for some nodes' config.toml, which is otherwise as `fleet init` writes it."""
        addresses = [
            {"peer": (peers or {}).get(name, f"198.18.{n}.2:7400"), "api": f"10.9.{n}.2:7401"}
            for n, name in enumerate(self.names, 1)
        ]
        init(self.site, addresses, self.vessels, flags)
        for name in self.names:
            config = self.site.dir / f"fleet/{name}/config.toml"
            text = config.read_text().replace("allow_plain_http = false", "allow_plain_http = true")
            config.write_text(f"{(first or {}).get(name, '')}\n{text}\n{(last or {}).get(name, '')}")
            if "up1" not in sh("ip link", name):
                self.uplink(name)
            self.start(name)

    def start(self, name):
        self.site.spawn(name, ["ip", "netns", "exec", name, edges.BIN / "tidewatch", "run", "--dir", f"fleet/{name}"])

    def await_live(self):
        for name in self.names:
            self.site.await_live(name)

    def doctor(self, name):
        return sh(f"{edges.BIN}/tidewatch doctor --dir {self.site.dir}/fleet/{name} || true", name)


def init(site, addresses, vessels, flags=()):
    (site.dir / "at.json").write_text(json.dumps(addresses))
    said = site.must(
        "fleet", "init", "fleet", "--nodes", len(addresses), "--vessels", vessels, "--addresses", "at.json", *flags
    )
    site.nodes = {it["name"]: it for it in json.loads((site.dir / "fleet/fleet.json").read_text())["nodes"]}
    return said


def paths(site, name):
    return site.get("/v1/status", name)["paths"]


def links(site, name):
    return {it["member"]: it for it in paths(site, name)["links"] if not it["silent"]}


def ways(site, name):
    return [it["via"] for it in links(site, name).values()]


def is_live(site, name):
    return site.get("/v1/status", name)["state"] == "live"


def seconds_to_decide(site, name, seconds=60):
    """Until a lockout that is proposed there now is final there. None if it is not."""
    began, lockout = time.monotonic(), {"kind": "lockout", "turbine": f"T{random.randrange(10**9)}"}
    proposed = json.loads(site.call("POST", "/v1/decisions", lockout, name)[1])
    is_final = within(seconds, lambda: site.get(f"/v1/decisions/{proposed['id']}", name)["status"] == "final")
    return is_final and round(time.monotonic() - began, 1)


def saved(site, name):
    return (site.dir / f"fleet/{name}/addresses.json").read_text()


# Addresses


@case
def address_changes(site):
    sea = Sea(site, vessels=1)
    sea.found()
    sea.await_live()
    sea.lease("p001", 77)
    took = seconds_to_decide(site, "p001")
    followed = within(40, lambda: links(site, "v001")["p001"]["address"] == "198.18.1.77:7400")
    return took and followed, f"a lockout took {took} s; the vessel has {links(site, 'v001').get('p001')}"


@case
def every_address_changes_and_all_restart(site):
    sea = Sea(site, vessels=1)
    sea.found()
    sea.await_live()
    for n, name in enumerate(PLATFORMS, 1):
        sea.lease(name, 77)
        if not within(60, lambda n=n: all(f"198.18.{n}.77" in saved(site, it) for it in sea.names)):
            return False, f"not every node has saved the new address of {name}"
    for name in sea.names:
        site.end(name)
    for name in sea.names:
        sea.start(name)
    met = within(60, lambda: all(is_live(site, it) for it in sea.names))
    return met, f"with no address of the roster left, the fleet {'is' if met else 'is not'} live again"


@case
def restart_elsewhere_with_a_damaged_list(site):
    sea = Sea(site, vessels=1)
    sea.found()
    sea.await_live()
    for host in (70, 71, 72):
        site.end("p001")
        (site.dir / "fleet/p001/addresses.json").write_text("[{")
        sea.lease("p001", host)
        sea.start("p001")
        if not within(60, lambda host=host: links(site, "v001")["p001"]["address"] == f"198.18.1.{host}:7400"):
            return False, f"the vessel never called p001 at its address {host}"
    return True, "the vessel called it at each new address"


@case
def host_name(site):
    """Calls come in at another address than its own leave from, so only the name leads there."""
    sea = Sea(site, vessels=1)
    sea.behind_nat("p001", ":20000-30000 fully-random")
    forward = "type nat hook prerouting priority -100; iifname up1 udp dport 7500 dnat to 100.64.0.2:7400"
    sh(f"nft 'table ip nat {{ chain in {{ {forward}; }}; }}'", "p001-nat")
    (site.dir / "hosts").write_text("198.18.1.2 p001.example.test\n")
    sh(f"mount --bind {site.dir}/hosts /etc/hosts")
    sea.found(first={"p001": 'addresses = ["p001.example.test:7500"]'})
    called = within(60, lambda: links(site, "v001")["p001"]["address"] == "198.18.1.2:7500")
    return called, f"the vessel has {links(site, 'v001').get('p001')}"


# Uplinks


def with_two_uplinks(site, names):
    sea = Sea(site, vessels=1)
    for name in names:
        sea.uplink(name, 2)
    sea.found(last=dict.fromkeys(names, TWO_UPLINKS))
    sea.await_live()
    for name in names:
        until("the standby to be tried", lambda name=name: paths(site, name)["uplinks"][1]["works"])
    for n in (sea.number(name) for name in names if name in PLATFORMS):
        until("its address to be known", lambda n=n: all(f"198.19.{n}.2" in saved(site, it) for it in sea.names))
    until("all links on the first", lambda: all(ways(site, name) == ["up1"] * 4 for name in names))
    return sea


@case
def first_uplink_fails_and_returns(site):
    sea = with_two_uplinks(site, ["p001"])
    sea.dish("p001", works=False)
    took = seconds_to_decide(site, "p001")
    moved, said = within(40, lambda: ways(site, "p001") == ["up2"] * 4), sea.doctor("p001")
    shown = site.must("status", node="p001")
    sea.dish("p001", works=True)
    back = within(90, lambda: ways(site, "p001") == ["up1"] * 4)
    is_told = "up1 is down" in said and "by up2" in shown
    return took and moved and back and is_told, f"a lockout took {took} s; moved {moved}, back {back}\n{said}{shown}"


@case
def every_first_uplink_fails(site):
    sea = with_two_uplinks(site, [*PLATFORMS, "v001"])
    for name in sea.names:
        sea.dish(name, works=False)
    took = seconds_to_decide(site, "v001")
    return took, f"a lockout at the vessel took {took} s"


# LANs


def dark_platform(site):
    sea = Sea(site, vessels=1)
    sea.found()
    sea.await_live()
    sea.dish("p001", works=False)
    until("it to be alone", lambda: not paths(site, "p001")["links"] and not is_live(site, "p001"))
    return sea


@case
def vessel_comes_alongside(site):
    dark_platform(site).lan("p001", "v001")
    took = seconds_to_decide(site, "p001")
    return took and ways(site, "p001") == ["lan"], f"a lockout took {took} s, by {links(site, 'p001')}"


@case
def console_shows_paths(site):
    sea = Sea(site)
    sea.found()
    sea.lan("p001", "p002")
    sea.await_live()
    with contextlib.ExitStack() as ending:
        phone = Phone(SimpleNamespace(home=site.dir, ending=ending, nodes=site.nodes), state="")
        phone.tab("fleet")
        script = "return document.getElementById('uplinks').parentElement.textContent"
        wanted = ["2 by uplink (in use)", "1 by LAN", "p002by LAN", "p003by uplink, at 198.18.3.2:7400"]
        return within(30, lambda: all(it in phone.evaluate(script) for it in wanted)), phone.evaluate(script)


@case
def bare_fibre_to_a_neighbour(site):
    """Nobody has given either end an address."""
    dark_platform(site).lan("p001", "p002", ipv4=False)
    took = seconds_to_decide(site, "p001")
    return took and ways(site, "p001") == ["lan"], f"a lockout took {took} s, by {links(site, 'p001')}"


@case
def removed_member_on_the_lan(site):
    """It announces itself as a member does, and dials those that it finds."""
    sea = Sea(site, vessels=1)
    sea.found()
    sea.await_live()
    site.must("motion", "draft", "out.json", "remove", "v001", node="p001")
    for steward in (1, 2):
        key = f"fleet/stewards/steward{steward}.key"
        site.must("motion", "approve", "out.json", "--key", key, "--genesis", "fleet/genesis.json")
    site.must("motion", "propose", "out.json", node="p001")
    until("it to be shut out", lambda: all("v001" not in links(site, it) for it in PLATFORMS))
    sea.lan("p001", "p002", "v001")
    until("the members to meet there", lambda: links(site, "p001")["p002"]["via"] == "lan")
    held = site.get("/v1/status", "v001")["position"]
    until("a lockout", lambda: seconds_to_decide(site, "p001"))
    got = within(15, lambda: links(site, "v001") or site.get("/v1/status", "v001")["position"] > held)
    return not got, f"the removed vessel got {got or 'nothing'}"


@case
def trial_fleet_announces_nothing(site):
    ensure_apart()
    sh("""ip link add office up type veth peer switch; ip link set switch up; ip addr add 192.168.7.1/24 dev office
          nft 'table inet seen { chain out { type filter hook output priority 0;
               udp dport 5353 counter; ip protocol igmp counter; }; }'""")
    on_loopback(site, "0.0.0.0:7500")
    site.await_live("v001")
    time.sleep(3)
    counted = sh("nft list table inet seen")
    return counted.count("packets 0 ") == 2, " ".join(counted.split())


# NAT


@case
def most_behind_nat(site):
    sea = Sea(site, platforms=6, vessels=1)
    for name in sea.names[2:]:
        sea.behind_nat(name)
    sea.found()
    sea.await_live()
    linked = within(60, lambda: all(len(links(site, it)) == 6 for it in sea.names))
    behind = [it for it in sea.names[:6] if paths(site, it)["uplinks"][0]["behind_nat"]]
    counts, said = [len(links(site, it)) for it in sea.names], sea.doctor("p003")
    return linked and behind == sea.names[2:6] and "NAT" in said, f"links {counts}; behind a NAT: {behind}\n{said}"


@case
def all_behind_nat(site):
    sea = Sea(site)
    for name in sea.names:
        sea.behind_nat(name)
    sea.found()
    until("its API", lambda: site.get("/v1/status"))
    time.sleep(10)
    said = sea.doctor("p001")
    return "FAIL" in said and "CGNAT" in said and "public address" in said, said


# Bad paths


def on_loopback(site, vessel):
    peers = [*(f"127.1.0.{n}:7400" for n in (1, 2, 3, 4)), vessel]
    init(site, [{"peer": it, "api": f"127.2.0.{n}:7401"} for n, it in enumerate(peers, 1)], 1)
    for name in site.nodes:
        site.start(name)


@case
def link_black_hole(site):
    ensure_apart()
    on_loopback(site, "127.1.0.5:7400")
    for name in site.nodes:
        site.await_live(name)
    sh("""nft 'table ip hole { chain in { type filter hook prerouting priority 0;
               ip saddr 127.1.0.5 ip protocol udp ip length > 1124 drop; }; }'""")
    readings = [{"key": f"v001/k{n}", "set": random.random()} for n in range(3000)]
    site.call("POST", "/v1/observed", {"updates": [*readings, {"key": "v001/last", "set": 1}]}, "v001")

    def complaint():
        code, said = site.command("doctor", "--dir", "fleet/v001")
        return code and "large packets" in said and said

    said = within(60, complaint)
    sh("nft delete table ip hole")
    mended = within(60, lambda: site.value("v001/last") and not complaint())
    return said and mended, f"afterwards it is {'' if mended else 'not '}mended. Meanwhile doctor said:\n{said}"


@case
def black_hole_on_the_first_uplink(site):
    with_two_uplinks(site, ["v001"])
    sh("nft add rule inet sky pass iifname v001-up1 ip length gt 1124 drop")
    readings = [{"key": f"v001/k{n}", "set": random.random()} for n in range(3000)]
    site.call("POST", "/v1/observed", {"updates": [*readings, {"key": "v001/last", "set": 1}]}, "v001")
    return within(60, lambda: site.value("v001/last")), f"its links go by {ways(site, 'v001')}"


@case
def link_dual_stack(site):
    ensure_apart()
    on_loopback(site, "[::]:7500")
    return within(25, lambda: is_live(site, "v001")), "a vessel at [::], and platforms at IPv4 addresses"


def two_families(site, dual_stack):
    sea = Sea(site, vessels=1)
    for n, name in enumerate(sea.names, 1):
        sea.uplink(name)
        if dual_stack or name in ("p003", "p004"):
            sh(f"ip addr add 2001:db8:{n}::1/64 dev {name}-up1 nodad")
            sh(f"ip addr add 2001:db8:{n}::2/64 dev up1 nodad; ip route add default via 2001:db8:{n}::1", name)
            sh("true" if dual_stack else "ip -4 addr flush up1", name)
    sea.found(peers={f"p00{n}": f"[2001:db8:{n}::2]:7400" for n in (3, 4)})
    return sea


@case
def fleet_of_both_families(site):
    names = two_families(site, dual_stack=True).names
    linked = within(60, lambda: all(len(links(site, it)) == 4 for it in names))
    return linked, f"they have {[len(links(site, it)) for it in names]} links"


@case
def fleet_split_by_family(site):
    sea = two_families(site, dual_stack=False)
    until("a link", lambda: links(site, "p001"))
    said = sea.doctor("p001")
    return "no way to the IPv6 addresses of 2 platforms" in said, said


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
