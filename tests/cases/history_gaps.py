#!/usr/bin/env python3
"""Stories of gaps in history, a second order, and a disk that turns slow. It is run as streams.py is, by
`python3 tests/cases history_gaps`."""

import itertools
import shutil
import subprocess
import sys
import time
from functools import partial

import restores
import streams
from bridge_history import stamp
from bridges import field, metric
from clocks import YEAR
from connectors_cases import MAP, passes_for_good
from restores import set_clocks, start_with_clock
from streams import until, within

CASES = {}


def with_control(story):
    """Makes two cases of a story, with its trigger and without."""
    CASES[story.__name__] = partial(story, trigger=True)
    CASES[f"{story.__name__}_control"] = partial(story, trigger=False)
    return story


# A second order


def lock_out(site, turbine):
    site.grant(kind="lockout", turbine=turbine)
    last = site.status("p001")["position"]
    until("a certificate", lambda: all(site.status(it)["certified_position"] >= last for it in site.running))


@with_control
def node_that_jumps_to_a_second_order_shows_it_as_unchecked_and_stops(site, trigger):
    """logbook-1. While p004 is off, the rest are installed again from their founding folders, and so begin a second
    order. In the control they keep their disks."""
    site.write_fleet(4)
    rest = ["p001", "p002", "p003"]
    shutil.copytree(site.dir / "fleet", site.dir / "founding")
    site.start(*site.nodes)
    site.await_live(*site.nodes)
    lock_out(site, "A1")
    left_in = site.status("p004")["round"]
    site.end(*site.nodes)
    for name in rest * trigger:
        shutil.rmtree(site.folder(name))
        shutil.copytree(site.dir / "founding" / name, site.folder(name))
    site.start(*rest)
    site.await_live(*rest)
    while site.status("p001")["round"] < left_in + 50:
        site.grant(kind="release", lockout=site.grant(kind="lockout", turbine="B1"))
    lock_out(site, "B1")
    site.start("p004")
    has_stopped = lambda: site.running["p004"].poll() is not None

    def is_checked():
        status = site.status("p004")
        return status["state"] == "live" and not status["order_unchecked"]

    until("p004 to stop, or to call its order checked", lambda: has_stopped() or is_checked())
    if has_stopped():
        return trigger, "p004 has stopped"
    locked = [it["turbine"] for it in site.get("/v1/lockouts", "p004")["lockouts"]]
    return (
        "A1" in locked,
        f"p004 had certified a lockout of A1, and calls an order checked that has lockouts of {locked}",
    )


# Gaps in history


def shown(site, key):
    return site.get(f"/v1/observed?key={key}&stale=true")["values"][0]


def say_gas(site, value):
    def is_good():
        site.publish("scada/gas", value)
        return within(1, lambda: (it := shown(site, "p001/gas"))["value"] == value and passes_for_good(it))

    until(f"the reading {value}", is_good)


def start_on_a_clock(site, ahead):
    set_clocks(site, ["p001"], ahead)
    start_with_clock(site, "p001")


def put_the_clock_right(site):
    set_clocks(site, ["p001"], 0)
    until("the clock to be set", lambda: site.status("p001")["time"] > stamp(time.time() - 600))


def listed_gaps(site, key, begins, ends):
    """Those of history, and those of an export."""
    paths = [f"/v1/observed/{it}={key}&from={begins}&to={ends}" for it in ("history?key", "export?prefix")]
    read = lambda: [[(it["from"], it["to"]) for page in site.pages(path) for it in page["gaps"]] for path in paths]
    return until("history", read)


def all_cover(lists, moment):
    return all(any(begins <= moment <= ends for begins, ends in gaps) for gaps in lists)


def quiet_moment():
    time.sleep(2)
    moment = stamp()
    time.sleep(2)
    return moment


@with_control
def outage_that_ends_on_an_unset_clock_has_no_gap(site, trigger):
    """logbook-2. A platform loses power, and saves a reading before its clock is set. In the control that is right."""
    site.write_fleet(1)
    start_on_a_clock(site, 0)
    site.await_live("p001")
    site.start_broker()
    site.start_bridge(*MAP)
    began = stamp()
    say_gas(site, 1)
    site.end("p001", "bridge", "broker")
    in_it = quiet_moment()
    start_on_a_clock(site, -20 * YEAR * trigger)
    until("the API", lambda: site.status("p001"))
    site.start_broker()
    site.start_bridge(*MAP)
    say_gas(site, 2)
    put_the_clock_right(site)
    say_gas(site, 3)
    gaps = listed_gaps(site, "p001/gas", began, stamp(time.time() + 1))
    return all_cover(gaps, in_it), f"nobody heard the plant at {in_it}, and history and export list the gaps {gaps}"


@with_control
def export_that_ends_in_a_devices_outage_has_no_gap(site, trigger):
    """logbook-3. A Sparkplug device dies and is born again. In the control the span ends after that."""

    def send(kind, device, seq, *metrics):
        payload = field(1, int(time.time() * 1000)) + b"".join(metrics) + field(3, seq)
        command = site.mosquitto("mosquitto_pub", f"spBv1.0/wind/{kind}/gw{device}")
        subprocess.run([*command, "-s"], input=payload, check=True)

    site.found(1)
    site.start_broker()
    site.start_bridge("--sparkplug", "wind")
    key, began = "p001/wind/gw/sensor/Gas", stamp()

    def is_born():
        send("NBIRTH", "", 0, metric(b"Uptime", value=1))
        return within(2, lambda: passes_for_good(shown(site, "p001/wind/gw/Uptime")))

    until("the edge node", is_born)
    send("DBIRTH", "/sensor", 1, metric(b"Gas", value=1))
    until("the device", lambda: site.value(key) == 1)
    send("DDEATH", "/sensor", 2)
    until("its death", lambda: not passes_for_good(shown(site, key)))
    in_it, ends = quiet_moment(), stamp()
    send("NDATA", "", 3, metric(b"Uptime", value=2))
    send("DBIRTH", "/sensor", 4, metric(b"Gas", value=3))
    until("its birth", lambda: site.value(key) == 3)
    ends = ends if trigger else stamp(time.time() + 1)
    (of_key, _), (_, of_all) = (listed_gaps(site, it, began, ends) for it in (key, "p001/wind/"))
    return all_cover([of_key, of_all], in_it), f"the key's history lists {of_key}, and its group's export {of_all}"


@with_control
def export_ends_in_the_outage_of_one_of_many_quiet_devices(site, trigger):
    """logbook-3. The same behind twenty devices that speak only after much else. In the control there are three."""
    numbers = itertools.count(1)

    def send(kind, device, *metrics):
        seq = 0 if kind == "NBIRTH" else next(numbers)
        payload = field(1, int(time.time() * 1000)) + b"".join(metrics) + field(3, seq)
        command = site.mosquitto("mosquitto_pub", f"spBv1.0/wind/{kind}/gw{device}")
        subprocess.run([*command, "-s"], input=payload, check=True)

    def is_born():
        send("NBIRTH", "", metric(b"Uptime", value=1))
        return within(2, lambda: passes_for_good(shown(site, "p001/wind/gw/Uptime")))

    site.found(1)
    site.start_broker()
    site.start_bridge("--sparkplug", "wind")
    key, began = "p001/wind/gw/sensor/Gas", stamp()
    quiet = [f"/quiet{it}" for it in range(20 if trigger else 3)]
    until("the edge node", is_born)
    for device in *quiet, "/sensor":
        send("DBIRTH", device, metric(b"Gas", value=1))
    until("the device", lambda: site.value(key) == 1)
    send("DDEATH", "/sensor")
    until("its death", lambda: not passes_for_good(shown(site, key)))
    in_it, ends = quiet_moment(), stamp()
    for _ in range(10):
        site.write(*({"key": "p001/wind/log", "set": f"{it:0200}"} for it in range(100)))
    for device in quiet:
        send("DDATA", device, metric(b"Gas", value=2))
    send("DBIRTH", "/sensor", metric(b"Gas", value=3))
    until("its birth", lambda: site.value(key) == 3)
    _, of_all = listed_gaps(site, "p001/wind/", began, ends)
    return all_cover([of_all], in_it), f"its group's export lists {of_all}"


@with_control
def new_disk_on_an_unset_clock_leaves_a_gap_of_decades(site, trigger):
    """logbook-4. A node on a new disk saves a reading before its clock is set. In the control that is right."""
    site.found(4)
    site.write({"key": "p001/gas", "set": 1})
    site.level()
    site.end("p001")
    shutil.rmtree(site.folder("p001") / "data")
    start_on_a_clock(site, -20 * YEAR * trigger)
    site.await_live("p001")
    site.write({"key": "p001/gas", "set": 2})
    put_the_clock_right(site)
    site.level()
    began = quiet_moment()
    site.write({"key": "p001/gas", "set": 3})
    gaps, _ = listed_gaps(site, "p001/gas", began, stamp(time.time() + 50 * YEAR))
    return not gaps, f"all has been well since {began}, and history lists the gaps {gaps}"


# The doctor


@with_control
def doctor_passes_a_disk_that_has_turned_slow(site, trigger):
    """logbook-5. Each flush takes a second, after 500 decisions. In the control that begins at the start."""
    site.found(1)
    turbines = (f"T{n}" for n in itertools.count())
    for _ in range(500 * trigger):
        site.propose(kind="lockout", turbine=next(turbines))
    pid, calls = site.running["p001"].pid, "fsync,fdatasync"
    site.spawn("tracer", ["strace", "-qqf", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=1s", "-p", pid])

    def finding():
        site.propose(kind="lockout", turbine=next(turbines))
        return next(it for it in site.command("doctor", "--dir", "fleet/p001")[1].splitlines() if "flushes" in it)

    is_named = bool(within(75, lambda: "slow" in finding()))
    return is_named, f"each flush takes a second, and doctor says: {finding()}"


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=restores.Site) if sys.argv[1:] else __doc__)
