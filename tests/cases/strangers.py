#!/usr/bin/env python3
"""Stories of a machine on a LAN that is no member, and announces members where there are none.
They are played on the sea of networks.py, by `python3 tests/cases strangers`."""

import json
import re
import socket
import struct
import sys
import time

import edges
from edges import until
from networks import dark_platform, links, seconds_to_decide, sh

CASES = {}
MDNS, OWN_ADDRESS, SERVICE = ("224.0.0.251", 5353), "192.168.7.200", "_tidewatch._udp.local"
P001, V001 = 0, 4


def case(story):
    CASES[story.__name__] = story
    return story


def counted(*words):
    return b"".join(bytes([len(it)]) + it.encode() for it in words)


def dns_name(name):
    return counted(*name.split("."), "")


class Stranger:
    """It stands at the switch of the sea's LAN, and has the fleet's tag from the first announcement that it hears."""

    def __init__(self, sea, member):
        sea.lan()
        sh(f"ip addr add {OWN_ADDRESS}/24 dev wifi")
        self.socket, own = socket.socket(type=socket.SOCK_DGRAM), socket.inet_aton(OWN_ADDRESS)
        self.socket.bind(("", MDNS[1]))
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(MDNS[0]) + own)
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, own)
        self.socket.settimeout(1)
        sea.lan(member)
        self.tag = until("its tag", lambda: re.search(rb"fleet=[0-9a-f]{16}", self.socket.recv(9000)))[0].decode()

    def names_heard(self, count):
        names = set()

        def listen():
            names.update(it.decode() for it in re.findall(rb"tidewatch-[0-9a-f]{16}", self.socket.recv(9000)))
            return len(names) >= count

        until("the members' own names", listen)
        return names

    def announce(self, member, host, ports, name=None):
        for port in ports:
            label = name or f"false-{member}-{port}"
            service, machine = f"{label}.{SERVICE}", f"{label}.local"
            records = [
                (SERVICE, 12, dns_name(service)),
                (service, 33, struct.pack("!3H", 0, 0, port) + dns_name(machine)),
                (service, 16, counted(self.tag, f"member={member}")),
                (machine, 1, socket.inet_aton(host)),
            ]
            packet = struct.pack("!6H", 0, 0x8400, 0, len(records), 0, 0)
            for owner, kind, data in records:
                packet += dns_name(owner) + struct.pack("!HHIH", kind, 1, 4500, len(data)) + data
            self.socket.sendto(packet, MDNS)
            time.sleep(0.01)


def is_carried(site, after):
    took = seconds_to_decide(site, "p001", 120)
    outcome = f"took {took} s" if took else "is still pending"
    return took, f"{after}, a lockout at the dark platform {outcome}. It is linked to {list(links(site, 'p001'))}"


def out_of_range(site):
    """The vessel's radio is on, and hears the stranger, but not yet the platform."""
    sea = dark_platform(site)
    stranger = Stranger(sea, "p001")
    sh("ip link set p001-lan type bridge_slave isolated on")
    sh("ip link add v001-lan master wifi type veth peer lan0 netns v001")
    sh("ip link set v001-lan type bridge_slave isolated on; ip link set v001-lan up")
    sh("ip addr add 192.168.7.5/24 dev lan0; ip link set lan0 up", "v001")
    time.sleep(6)
    return stranger


def announced_once(site, count, host=OWN_ADDRESS):
    stranger = out_of_range(site)
    for member in (P001, V001):
        stranger.announce(member, host, range(1000, 1000 + count))
    time.sleep(5)
    sh("ip link set v001-lan type bridge_slave isolated off")
    return is_carried(site, f"a stranger announced each {count} times and fell silent. With a vessel alongside")


@case
def control_a_silent_stranger(site):
    return announced_once(site, 0)


@case
def four_false_announcements_at_a_low_address(site):
    return announced_once(site, 4, "192.168.7.1")


@case
def three_hundred_false_announcements_of_each(site):
    return announced_once(site, 300)


@case
def false_announcements_before_the_vessel_comes(site):
    sea = dark_platform(site)
    stranger = Stranger(sea, "p001")
    time.sleep(6)
    stranger.announce(V001, OWN_ADDRESS, range(1000, 1600))
    sea.lan("v001")
    return is_carried(site, "a stranger made 600 announcements and left. With a vessel alongside")


@case
def false_records_under_the_members_own_names(site):
    stranger = out_of_range(site)
    for name in stranger.names_heard(2):
        stranger.announce(P001, OWN_ADDRESS, range(1000, 1020), name)
    time.sleep(5)
    sh("ip link set v001-lan type bridge_slave isolated off")
    return is_carried(site, "a stranger answered under each one's name and fell silent. With a vessel alongside")


def packets_aimed_at(site, host, interface, ports, seconds):
    stranger = Stranger(dark_platform(site), "p001")
    sh(f"""ip addr add {host}/24 dev {interface}
           nft 'table inet seen {{ chain in {{ type filter hook input priority 0;
                ip daddr {host} counter drop; }}; }}'""")
    time.sleep(6)
    for member in range(1, 5):
        stranger.announce(member, host, ports)
    time.sleep(seconds)
    return json.loads(sh("nft -j list table inet seen"))["nftables"][-1]["rule"]["expr"][1]["counter"]["packets"]


@case
def dials_aimed_from_the_wifi_into_the_plant(site):
    """The network of the platform's API stands for the plant's."""
    got = packets_aimed_at(site, "10.9.1.99", "p001-api", range(500, 504), seconds=30)
    return not got, f"a stranger on the Wi-Fi had the node send {got} packets to a controller of the plant"


@case
def dials_aimed_at_a_third_party_on_the_wifi(site):
    """By an uplink a host gets 24 vain dials at most, which are under 200 packets."""
    got = packets_aimed_at(site, "192.168.7.99", "wifi", range(500, 520), seconds=60)
    return got < 200, f"in the minute after 80 announcements, a third party got {got} packets"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
