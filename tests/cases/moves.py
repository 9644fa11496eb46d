#!/usr/bin/env python3
"""Stories of nodes that move in awkward ways.
They are played on the sea of networks.py, by `python3 tests/cases moves`."""

import shutil
import sys
import time

import edges
from edges import until, within
from networks import Sea, is_live, links, saved, seconds_to_decide, sh, ways, with_two_uplinks

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def live_sea(site, **settings):
    sea = Sea(site, vessels=1)
    sea.found(**settings)
    sea.await_live()
    return sea


def is_whole(sea, name, after):
    """Within two minutes it votes, and is linked to all the others. Then it decides."""
    site, began = sea.site, time.monotonic()
    is_back = within(120, lambda: site.get("/v1/status", name)["voting"] and len(links(site, name)) == 4)
    waited = time.monotonic() - began
    took = is_back and within(120, lambda: is_live(site, name)) and seconds_to_decide(site, name)
    return took, f"{waited:.0f} s after {after}, {name} is linked to {list(links(site, name))}. A lockout took {took} s"


@case
def old_folder_at_a_new_address(site):
    sea = live_sea(site)
    folder, copy = site.dir / "fleet/p001", site.dir / "copy"
    for host in (70, 71):
        sea.lease("p001", host)
        until("its list", lambda host=host: all(f"198.18.1.{host}" in saved(site, it) for it in sea.names))
        until("a lockout", lambda: seconds_to_decide(site, "p001"))
        if not copy.exists():
            site.end("p001")
            shutil.copytree(folder, copy)
            sea.start("p001")
    site.end("p001")
    shutil.rmtree(folder)
    copy.rename(folder)
    sea.lease("p001", 72)
    sea.start("p001")
    return is_whole(sea, "p001", "a start from an old folder at a third address")


@case
def twenty_addresses_in_a_minute(site):
    sea = live_sea(site)
    for host in range(70, 90):
        sea.lease("p001", host)
        time.sleep(3)
    return is_whole(sea, "p001", "its twentieth address")


@case
def two_platforms_swap_addresses(site):
    sea = live_sea(site)
    sh("ip link set up1 down; ip link set up1 name spare; ip link set spare netns p002", "p001")
    sh("ip link set up1 netns p001; ip link set spare name up1; ip link set up1 up", "p002")
    sh("ip link set up1 up", "p001")
    sea.lease("p001", 2, machine="p002")
    sea.lease("p002", 2, machine="p001")
    time.sleep(20)
    return is_whole(sea, "p001", "the old links had lapsed")


@case
def modem_is_plugged_in_again(site):
    sea = with_two_uplinks(site, ["p001"])
    sh("ip link del p001-up1; ip link del p001-up2")
    until("it to be alone", lambda: not ways(site, "p001"))
    sea.uplink("p001", 2)
    return is_whole(sea, "p001", "its second interface was made anew")


@case
def start_before_the_network(site):
    sea = live_sea(site)
    site.end("p001")
    sh("ip link del p001-up1")
    sea.start("p001")
    until("its API", lambda: site.get("/v1/status"))
    sea.uplink("p001")
    return is_whole(sea, "p001", "its interface came")


@case
def default_route_moves_with_no_settings(site):
    sea = live_sea(site)
    sea.uplink("p001", 2)
    sea.dish("p001", works=False)
    sh("nft add rule inet sky pass iifname p001-up2 ip saddr != 198.19.1.0/24 drop")
    sh("ip route del default via 198.18.1.1", "p001")
    time.sleep(20)
    return is_whole(sea, "p001", "the machine had turned to its second modem")


@case
def next_platform_has_the_same_wifi_address(site):
    sea = Sea(site, platforms=7, vessels=1)
    sea.found()
    sea.await_live()
    sea.lan("p001", "v001")
    for name in ("p001", "p002"):
        sea.dish(name, works=False)
    until("the first to be carried", lambda: ways(site, "p001") == ["lan"] and not ways(site, "p002"))
    sh("ip link set p001-lan nomaster")
    sea.lan("p002", ipv4=False)
    sh("ip addr add 192.168.7.1/24 dev lan0", "p002")
    took = seconds_to_decide(site, "p002", 120)
    return took, f"a lockout at the second took {took} s"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
