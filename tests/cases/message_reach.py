"""Stories of what fails to reach a member that is linked. They are played on the sea of networks.py."""

import json
import sys
import time

import edges
from edges import until, within
from loaded_fleets import fail_flushes
from networks import is_live, links
from unused_paths import afloat, keep_busy, restart, safe_turbine, standing

CASES = {}
# The first patch comes at a random moment of the period.
INTERESTS = "[interests]\nprefixes = []\nperiod_s = 86400"


def case(story):
    CASES[story.__name__] = story
    return story


def leave_a_chain(sea):
    for at, name in enumerate(sea.names[:-2]):
        sea.part([name], sea.names[at + 2 :])
    time.sleep(15)


def carry_vessel(sea, carrier):
    sea.wire(carrier, "v001")
    sea.dish("v001", works=False)
    until("it to be carried", lambda: list(links(sea.site, "v001")) == [carrier])
    until("its host", lambda: sea.site.get("/v1/status", "v001")["host"] == carrier)
    time.sleep(5)


# Signs


def keeps_its_permit(site, reader):
    """The last sign that came by another way counts for 30 s."""
    time.sleep(30)
    until("it to be live", lambda: is_live(site, reader))
    has_permit = within(25, lambda: site.isolation("T042", reader)[2])
    state = site.get("/v1/lockouts/T042", reader)["isolation_state"]
    return has_permit, f"{standing(site, reader)}. It gives {'a' if has_permit else 'no'} permit for T042: {state}"


def alongside_story(site, carrier):
    sea = safe_turbine(site, 4, 1)
    carry_vessel(sea, carrier)
    return keeps_its_permit(site, "v001")


@case
def vessel_carried_by_the_turbines_own_platform(site):
    """reach-1. Its dish is dead, and it lies at the platform that its crew is to board."""
    return alongside_story(site, "p001")


@case
def vessel_carried_by_the_turbines_own_platform_control(site):
    """reach-1. It lies at another platform."""
    return alongside_story(site, "p002")


def carried_reader_story(site, carrier):
    sea = safe_turbine(site, 4, 1)
    carry_vessel(sea, carrier)
    return misses_a_dead_bridge(site, "v001")


def misses_a_dead_bridge(site, reader):
    until("it to be safe", lambda: site.is_safe("T042", reader))
    token = site.token("bridge", "telemetry")
    report = {"bridge": "plant", "turbines": []}
    for _ in range(6):
        ticket = json.loads(site.call("POST", "/v1/listening", report, token=token)[1])["ticket"]
        report |= {"ticket": ticket, "turbines": [{"turbine": "T042", "connection": 7, "quiet_s": 0}]}
        time.sleep(1)
    is_missed = within(70, lambda: site.get("/v1/lockouts/T042", reader)["isolation_state"]["why"] == "bridge_silent")
    seen = {it: site.isolation("T042", it)[:3] for it in site.nodes}
    return is_missed, f"the bridge is dead, and {reader} has {'' if is_missed else 'not '}missed it: {seen}"


@case
def carried_vessel_misses_its_platforms_dead_bridge(site):
    """reach-1. The bridge comes and dies while the vessel lies at its platform."""
    return carried_reader_story(site, "p001")


@case
def carried_vessel_misses_its_platforms_dead_bridge_control(site):
    """reach-1. It lies at another platform."""
    return carried_reader_story(site, "p002")


def far_reader_story(site, reader):
    leave_a_chain(safe_turbine(site, 6, 0))
    return misses_a_dead_bridge(site, reader)


@case
def end_of_a_chain_misses_a_dead_bridge(site):
    """reach-3. The bridge comes and dies five hops away."""
    return far_reader_story(site, "p006")


@case
def end_of_a_chain_misses_a_dead_bridge_control(site):
    """reach-3. One hop away."""
    return far_reader_story(site, "p002")


def far_permit_story(site, reader):
    sea = safe_turbine(site, 10, 0)
    leave_a_chain(sea)
    keep_busy(site, "p001")
    time.sleep(25)
    seen = []
    for _ in range(30):
        if is_live(site, reader):
            seen.append(site.get("/v1/lockouts/T042?stale=true", reader)["isolation_state"]["why"])
        time.sleep(2)
    silent = seen.count("platform_silent")
    return not silent, f"{reader} called the platform silent in {silent} of the {len(seen)} looks in which it was live"


@case
def end_of_a_long_chain_loses_its_permit(site):
    """reach-4. The platform is nine hops away, and nothing else is wrong."""
    return far_permit_story(site, "p010")


@case
def end_of_a_long_chain_loses_its_permit_control(site):
    """reach-4. One hop away."""
    return far_permit_story(site, "p002")


# Telemetry


def is_good(site, name):
    return any(not it["stale"] for it in site.get("/v1/observed?key=p001/gas", name)["values"])


def bridge_a_reading(site):
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/")
    site.publish("scada/gas", b"0", "-q", "1")
    until("the value", lambda: all(is_good(site, it) for it in site.nodes))


def turns_stale(site, reader):
    site.end("bridge")
    is_stale = within(65, lambda: not is_good(site, reader))
    good = [it for it in site.nodes if is_good(site, it)]
    return is_stale, f"the dead bridge's value is {'stale' if is_stale else 'still good'} at {reader}. Good at: {good}"


def carried_reading_story(site, carrier):
    sea = afloat(site, 4, 1)
    bridge_a_reading(site)
    carry_vessel(sea, carrier)
    until("the value at the vessel", lambda: is_good(site, "v001"))
    fail_flushes(site, "EIO")
    return turns_stale(site, "v001")


@case
def carried_vessel_keeps_a_dead_bridges_value(site):
    """reach-1. The disk of the platform at which it lies has failed, so only signs tell of its bridge."""
    return carried_reading_story(site, "p001")


@case
def carried_vessel_keeps_a_dead_bridges_value_control(site):
    """reach-1. It lies at another platform."""
    return carried_reading_story(site, "p002")


def far_alarm_story(site, interests):
    sea = afloat(site, 5, last={"p004": interests})

    def write(value):
        site.call("POST", "/v1/observed", {"updates": [{"key": "p001/alarm", "set": value, "quality": "good"}]})

    def shown(name):
        return next(iter(site.get("/v1/observed?key=p001/alarm", name)["values"]), {})

    write("none")
    until("the first value", lambda: all(shown(it)["value"] for it in sea.names))
    leave_a_chain(sea)
    restart(sea, "p005")
    until("its reads to open", lambda: shown("p005"))
    time.sleep(10)
    write("fire")
    has_come = within(40, lambda: shown("p005")["value"] == "fire")
    page = site.get("/v1/observed?key=p001/alarm", "p005")
    return has_come, f"the alarm has {'' if has_come else 'not '}come. {standing(site, 'p005')}, and shows {page}"


@case
def alarm_from_four_hops_away_behind_interests(site):
    """reach-2. In a chain of five, the reader's neighbour has interests. The reader has none, and restarts."""
    return far_alarm_story(site, INTERESTS)


@case
def alarm_from_four_hops_away_behind_interests_control(site):
    """reach-2. Nobody has interests."""
    return far_alarm_story(site, "")


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
