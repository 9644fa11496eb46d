"""Stories of members that have a path to the fleet and do not use it. They are played on the sea of networks.py."""

import contextlib
import random
import sys
import threading
import time

import edges
from edges import Unplayable, until, within
from networks import Sea, is_live, links, saved, seconds_to_decide, sh, ways, with_two_uplinks

CASES = {}
METERED = "metered = true"
SYMMETRIC = ":20000-30000 fully-random"
# The promised two minutes, and some slack.
RETURN_SECONDS = 150


def case(story):
    CASES[story.__name__] = story
    return story


class Waters(Sea):
    """A sea with any number of LANs, and with cuts between chosen uplinks."""

    def __init__(self, *given, **named):
        super().__init__(*given, **named)
        self.lans = 0
        sh(
            "nft 'add set inet sky apart { type ifname . ifname; }; "
            "add rule inet sky pass iifname . oifname @apart drop'"
        )

    def wire(self, *names):
        self.lans += 1
        lan = f"lan{self.lans}"
        sh(f"ip link add {lan} up type bridge mcast_snooping 0")
        for name in names:
            sh(f"ip link add {name}-{lan} up master {lan} type veth peer {lan} netns {name}")
            sh(f"ip addr add 192.168.{self.lans}.{self.number(name)}/24 dev {lan}; ip link set {lan} up", name)

    def part(self, some, others=None):
        """Their uplinks still reach each other."""
        others = others or [it for it in self.names if it not in some]
        pairs = ", ".join(f'"{a}-up1" . "{b}-up1", "{b}-up1" . "{a}-up1"' for a in some for b in others)
        sh(f"nft add element inet sky apart '{{ {pairs} }}'")


def afloat(site, platforms, vessels=0, **settings):
    sea = Waters(site, platforms=platforms, vessels=vessels)
    sea.found(**settings)
    sea.await_live()
    return sea


def standing(site, *names):
    def of(name):
        status = site.get("/v1/status", name)
        return f"{name} is {status['state']} in round {status['round']}, linked to {list(links(site, name))}"

    return "; ".join(map(of, names))


def does_its_work(site, name, after, seconds=RETURN_SECONDS):
    """A lockout that is saved there becomes final, and the node is live."""
    began = time.monotonic()
    until("its API", lambda: site.get("/v1/status", name))
    took = seconds_to_decide(site, name, seconds)
    is_well = took is not None and within(30, lambda: is_live(site, name))
    verdict = "is still pending" if took is None else f"took {took} s"
    return is_well, f"{time.monotonic() - began:.0f} s after {after}, {standing(site, name)}. Its lockout {verdict}"


def move(site, at, *act):
    site.must("motion", "draft", "motion.json", *act, node=at)
    for steward in (1, 2):
        key = f"fleet/stewards/steward{steward}.key"
        site.must("motion", "approve", "motion.json", "--key", key, "--genesis", "fleet/genesis.json")
    site.must("motion", "propose", "motion.json", node=at)
    (site.dir / "motion.json").unlink()


def rotate(site, name, at):
    site.must("new", "key", "--dir", f"fleet/{name}")
    move(site, at, "rotate", name, f"fleet/{name}/next.key.pub")


def has_switched(site, name):
    return not (site.dir / f"fleet/{name}/next.key").exists()


def keep_busy(site, name):
    """About a decision a second, for ten minutes at most."""

    def decide():
        if (site.dir / "register").exists():
            site.command("lockout", "T044", *edges.SAM, node=name)
            time.sleep(0.7)
            site.command("release", "T044", *edges.SAM, node=name)
        else:
            site.call("POST", "/v1/decisions", {"kind": "lockout", "turbine": f"T{random.randrange(10**9)}"}, name)

    def go_on(ends_at):
        while time.monotonic() < ends_at:
            with contextlib.suppress(OSError):
                decide()
            time.sleep(0.7)

    threading.Thread(target=go_on, args=[time.monotonic() + 600], daemon=True).start()


def safe_turbine(site, platforms, vessels, first=None):
    """T042 is p001's, and is safe to board."""
    (site.dir / "register").mkdir()
    for name, text in edges.REGISTER.items():
        (site.dir / "register" / name).write_text(text)
    sea = afloat(site, platforms, vessels, first=first, flags=["--register", "register", "--domain", "localhost"])
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    until("it to be safe", lambda: site.is_safe("T042"))
    return sea


def restart(sea, *names):
    for name in names:
        sea.site.end(name)
        sea.start(name)


def is_heeded(site, name, reader):
    """Ada says NOT isolated at one node, and it must be final at another."""
    code, said = site.command("isolated", "T042", "--no-longer", *edges.ADA, "--wait", "1", node=name)
    if code not in (0, 4):
        raise Unplayable(f"{name} took no NOT isolated: {said}")
    began = time.monotonic()
    has_come = within(RETURN_SECONDS, lambda: site.get("/v1/lockouts/T042", reader)["lockout"]["retraction"])
    state, is_safe, has_permit, _ = site.isolation("T042", reader)
    return has_come, (
        f"{time.monotonic() - began:.0f} s after NOT isolated was saved at {name}, {reader} has T042 as {state}; "
        f"safe to board: {is_safe}; permit: {has_permit}. {standing(site, name, reader)}"
    )


def stays_live(site, name, after):
    """For longer than one proof lasts."""
    began = since = time.monotonic()
    while (now := time.monotonic()) < since + 35 and since < began + RETURN_SECONDS:
        since = since if is_live(site, name) else now
        time.sleep(1)
    return since < began + RETURN_SECONDS, f"{now - began:.0f} s after {after}, {standing(site, name)}"


# A guest as the only way out


def metered_vessel_story(site, setting):
    sea = safe_turbine(site, 6, 1, {"v001": setting})
    keep_busy(site, "p004")
    sea.wire("p005", "v001")
    sea.part(["p005", "p006"])
    until("the cut", lambda: list(links(site, "p005")) == ["p006", "v001"])
    restart(sea, "p005")
    time.sleep(30)
    return is_heeded(site, "p005", "p004")


@case
def not_isolated_behind_a_metered_vessel(site):
    """links-1. Two platforms still reach each other through their dead router. One has a vessel alongside, and
    restarts."""
    return metered_vessel_story(site, METERED)


@case
def not_isolated_behind_a_metered_vessel_control(site):
    """links-1. The vessel's uplink is not metered."""
    return metered_vessel_story(site, "")


def one_neighbour_story(site, setting):
    sea = afloat(site, 8, 1, first={"p005": setting})
    keep_busy(site, "p004")
    sea.part(["p006"], [it for it in sea.names if it not in ("p005", "p006")])
    until("the cut", lambda: list(links(site, "p006")) == ["p005"])
    return stays_live(site, "p006", "the cut")


@case
def only_neighbour_is_metered(site):
    """links-1. A partial cut leaves a platform one link."""
    return one_neighbour_story(site, METERED)


@case
def only_neighbour_is_metered_control(site):
    """links-1. That neighbour is not metered."""
    return one_neighbour_story(site, "")


def metered_hubs_story(site, setting):
    """It turns on the hosts that the two draw as they start, so the fleet is started from cold several times."""
    sea = Waters(site, platforms=6)
    for name in sea.names[:4]:
        sea.behind_nat(name, SYMMETRIC)
    sea.found(first={"p005": setting, "p006": setting})
    for start in range(1, 9):
        time.sleep(25)
        took = seconds_to_decide(site, "p001", 120)
        if took is None:
            hosts = [site.get("/v1/status", it)["host"] for it in ("p005", "p006")]
            said = f"after start {start}, a lockout is pending for 120 s. The hosts are {hosts}"
            return False, f"{said}. {standing(site, *sea.names)}"
        for name in sea.names:
            site.end(name)
        for name in sea.names[3:]:
            sea.start(name)
        time.sleep(1)
        for name in sea.names[:3]:
            sea.start(name)
    return True, "a lockout was final after each start"


@case
def platforms_that_take_calls_are_metered(site):
    """links-4. A third take calls, and the rest are behind symmetric NAT. Nothing fails."""
    return metered_hubs_story(site, METERED)


@case
def platforms_that_take_calls_are_metered_control(site):
    """links-4. They are not metered."""
    return metered_hubs_story(site, "")


# A dark platform that takes its LAN for the sky


def darken_farm(sea, fourth):
    """p002, p003 and p004 are all the partners of p006, and two of the three of p007."""
    farm = ["p002", "p003", "p004", fourth]
    keep_busy(sea.site, "p005")
    sea.wire(*farm)
    sea.wire("p002", "v001")
    for name in farm:
        sea.dish(name, works=False)
    until("the cut", lambda: all(set(ways(sea.site, it)) == {"lan"} for it in farm))
    return farm


def farm_story(site, fourth):
    darken_farm(afloat(site, 8, 5), fourth)
    is_well, said = stays_live(site, "p003", "the farm's dish died")
    return is_well, f"{said}, and its host is {site.get('/v1/status', 'p003')['host']}"


def farm_retraction_story(site, fourth):
    sea = safe_turbine(site, 8, 5)
    darken_farm(sea, fourth)
    restart(sea, fourth)
    time.sleep(30)
    return is_heeded(site, fourth, "p005")


@case
def dark_farm_with_a_vessel_at_one_platform(site):
    """links-2. Four platforms are on one LAN, and the vessel is on the Wi-Fi of one."""
    return farm_story(site, "p006")


@case
def dark_farm_with_a_vessel_at_one_platform_control(site):
    """links-2. None of the four has over two thirds of its partners there."""
    return farm_story(site, "p007")


@case
def not_isolated_in_that_farm(site):
    """links-2. The platform that takes the LAN for the sky has restarted."""
    return farm_retraction_story(site, "p006")


@case
def not_isolated_in_that_farm_control(site):
    """links-2. None of the four has over two thirds of its partners there."""
    return farm_retraction_story(site, "p007")


# The guard on dials


def standby_story(site, dark_seconds):
    names = ["p001", "p002", "p003", "p004", "v001"]
    with_two_uplinks(site, names)
    first, second = (", ".join(f'"{name}-up{n}"' for name in names) for n in (1, 2))
    sh(f"nft add element inet sky dead '{{ {first}, {second} }}'")
    time.sleep(dark_seconds)
    sh(f"nft delete element inet sky dead '{{ {second} }}'")
    return does_its_work(site, "p001", "every second uplink came back", 270)


@case
def standbys_return_after_an_outage(site):
    """links-3. Both uplinks of every node are down for 90 s, and only the second comes back."""
    return standby_story(site, 90)


@case
def standbys_return_after_an_outage_control(site):
    """links-3. The same after 15 s."""
    return standby_story(site, 15)


# Keys


def carried_key_story(site, is_carried):
    sea = afloat(site, 4, 1)
    sea.wire("p001", "v001")
    if is_carried:
        sea.dish("p001", works=False)
        until("it to be carried", lambda: ways(site, "p001") == ["lan"])
    until("a lockout", lambda: seconds_to_decide(site, "p001"))
    rotate(site, "p001", "p002")
    within(20, lambda: has_switched(site, "p001"))
    time.sleep(5)
    return does_its_work(site, "p001", "its key was replaced")


@case
def carried_platform_gets_a_new_key(site):
    """links-5. Its only path is the vessel alongside."""
    return carried_key_story(site, True)


@case
def carried_platform_gets_a_new_key_control(site):
    """links-5. Its dish works."""
    return carried_key_story(site, False)


def public_key_story(site, behind_nat):
    sea = Waters(site, platforms=3)
    for name in behind_nat:
        sea.behind_nat(name)
    sea.found()
    sea.await_live()
    rotate(site, "p001", "p002")
    within(20, lambda: has_switched(site, "p001"))
    time.sleep(5)
    is_well, said = does_its_work(site, "p002", "the key of p001 was replaced")
    return is_well, f"{said}. p001 has {'' if has_switched(site, 'p001') else 'not '}taken up its key"


@case
def only_public_platform_gets_a_new_key(site):
    """links-5. A third of the platforms take calls, and the others are behind NAT."""
    return public_key_story(site, ["p002", "p003"])


@case
def only_public_platform_gets_a_new_key_control(site):
    """links-5. Another takes calls too."""
    return public_key_story(site, ["p003"])


def default_route_key_story(site, rotated):
    sea = afloat(site, 4, 1)
    sea.uplink("p001", 2)
    sea.dish("p001", works=False)
    sh("nft add rule inet sky pass iifname p001-up2 ip saddr != 198.19.1.0/24 drop")
    sh("ip route del default via 198.18.1.1", "p001")
    until("its links to move", lambda: ways(site, "p001") == ["default-route"] * 4)
    until("a lockout", lambda: seconds_to_decide(site, "p001"))
    rotate(site, rotated, "p002")
    within(20, lambda: has_switched(site, rotated))
    time.sleep(5)
    return does_its_work(site, "p001", f"the key of {rotated} was replaced")


@case
def platform_on_its_default_route_gets_a_new_key(site):
    """links-5. It has no settings, and the machine has turned to its second modem."""
    return default_route_key_story(site, "p001")


@case
def platform_on_its_default_route_gets_a_new_key_control(site):
    """links-5. It is another member's key."""
    return default_route_key_story(site, "p003")


def unknown_vessel_story(site, rotated):
    sea = afloat(site, 5, 1)
    sea.dish("p001", works=False)
    rotate(site, rotated, "p002")
    until("the new key", lambda: has_switched(site, rotated))
    time.sleep(3)
    site.await_live(rotated)
    sea.wire("p001", "v001")
    return does_its_work(site, "p001", "the vessel came alongside")


@case
def vessel_with_a_new_key_comes_alongside(site):
    """links-6. Its key was replaced while the platform was dark."""
    return unknown_vessel_story(site, "v001")


@case
def vessel_with_a_new_key_comes_alongside_control(site):
    """links-6. It was another member's key."""
    return unknown_vessel_story(site, "p005")


@case
def both_have_new_keys_when_a_vessel_comes_alongside(site):
    """links-6. Neither's announcement is under the key that the other's roster gives it."""
    sea = afloat(site, 5, 1)
    sea.dish("p001", works=False)
    rotate(site, "p001", "p002")
    rotate(site, "v001", "p002")
    until("the new key", lambda: has_switched(site, "v001"))
    sea.wire("p001", "v001")
    if not within(120, lambda: has_switched(site, "p001")):
        return False, "p001 has not taken up its key"
    until("its next start", lambda: site.log("p001").count("started, with peers") > 1)
    return does_its_work(site, "p001", "the vessel came alongside")


def forgotten_addresses_story(site, rotated):
    sea = afloat(site, 3, 1)
    for n, name in enumerate(sea.names[:3], 1):
        sea.lease(name, 77)
        until("its list", lambda n=n: all(f"198.18.{n}.77" in saved(site, it) for it in sea.names))
    sea.dish("v001", works=False)
    for name in rotated:
        rotate(site, name, "p002" if name == "p001" else "p001")
        until("the new key", lambda name=name: has_switched(site, name))
        until("a lockout", lambda name=name: seconds_to_decide(site, name))
    time.sleep(12)
    sea.dish("v001", works=True)
    is_well, said = does_its_work(site, "v001", "its dish came back")
    chains = [(site.dir / f"fleet/{it}/successions.json") for it in ("v001", "p001")]
    has_chain = chains[0].exists() and chains[0].read_text().count("epoch") == chains[1].read_text().count("epoch")
    return is_well, f"{said}. It has {'' if has_chain else 'not '}fetched the new rosters"


@case
def vessel_returns_to_moved_platforms_with_new_keys(site):
    """links-7. It knew where each had moved to, and each is still there."""
    return forgotten_addresses_story(site, ["p001", "p002", "p003"])


@case
def vessel_returns_to_moved_platforms_with_new_keys_control(site):
    """links-7. One has kept its key."""
    return forgotten_addresses_story(site, ["p001", "p002"])


# Paths that lose full packets


def write_readings(site):
    """300 a second at each node, for ten minutes at most."""

    def go_on(name):
        for _ in range(600):
            with contextlib.suppress(OSError):
                updates = [{"key": f"{name}/k{n}", "set": random.random()} for n in range(300)]
                site.call("POST", "/v1/observed", {"updates": updates}, name)
            time.sleep(1)

    for name in site.nodes:
        threading.Thread(target=go_on, args=[name], daemon=True).start()


def lose_packets_over(size, name):
    for direction in ("iifname", "oifname"):
        sh(f"nft add rule inet sky pass {direction} {name}-up1 ip length gt {size} drop")


def black_hole_story(site, name, size, fade_seconds=0):
    sea = afloat(site, 4, 1, first={"v001": METERED if name == "v001" else ""})
    write_readings(site)
    keep_busy(site, "p004")
    time.sleep(3)
    lose_packets_over(size, name)
    time.sleep(30)
    if fade_seconds:
        sea.dish(name, works=False)
        time.sleep(fade_seconds)
        sea.dish(name, works=True)
    time.sleep(15)
    return does_its_work(site, name, "it was asked for a lockout")


@case
def guest_loses_full_packets(site):
    """links-8. A metered vessel's path comes to drop what is over 1,124 bytes."""
    return black_hole_story(site, "v001", 1124)


@case
def guest_loses_full_packets_control(site):
    """links-8. Over 1,280."""
    return black_hole_story(site, "v001", 1280)


@case
def platform_loses_full_packets_and_fades(site):
    """links-8. The same at a platform, whose dish then fades for four seconds."""
    return black_hole_story(site, "p003", 1124, 4)


@case
def platform_loses_full_packets_and_fades_control(site):
    """links-8. Over 1,280."""
    return black_hole_story(site, "p003", 1280, 4)


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
