#!/usr/bin/env python3
"""Stories of a node that has its rounds from one neighbour, which fails it just as a turbine stops being isolated.
They are played on the sea of networks.py, by `python3 tests/cases guests`."""

import json
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import edges
from edges import until, within
from networks import Sea, ways

CASES = {}
LIES = ["withhold", "forge", "replay", "censor"]


def host_of(site, name):
    return site.get("/v1/status", name)["host"]


def sea_with_a_register(site, first=None):
    sea = Sea(site, platforms=6, vessels=1)
    (site.dir / "register").mkdir()
    for name, text in edges.REGISTER.items():
        (site.dir / "register" / name).write_text(text)
    sea.found(first=first, flags=["--register", "register", "--domain", "localhost"])
    sea.await_live()
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    return sea


@contextmanager
def asking(site, name):
    """Asks to board twice a second. Gives a list that ends up with when each question was sent that got a yes."""
    yeses, ended = [], threading.Event()

    def ask(path):
        sent = time.monotonic()
        code, body = site.call("GET", f"/v1/lockouts/T042{path}", node=name)
        if code == 200 and (path or json.loads(body)["safe_to_board"]):
            yeses.append(sent)

    def go_on():
        while not ended.wait(0.5):
            for path in ("", "/permit"):
                pool.submit(ask, path)

    with ThreadPoolExecutor(128) as pool:
        asker = pool.submit(go_on)
        try:
            until("a yes", lambda: yeses)
            yield yeses
        finally:
            ended.set()
            asker.result()


@contextmanager
def failing(sea, name, how):
    site = sea.site
    if how == "paused":
        site.running[name].send_signal(signal.SIGSTOP)
        yield
        site.running[name].send_signal(signal.SIGCONT)
    elif how == "cut":
        sea.dish(name, works=False)
        yield
        sea.dish(name, works=True)
    elif how == "killed":
        site.end(name)
        yield
        sea.start(name)
    else:
        site.running[name].stdin.close()
        yield
        site.end(name)
        sea.start(name)


def lie_in_wait(sea, name, character):
    """It is honest until its standard input ends."""
    sea.site.end(name)
    liar = [edges.BIN / "tidewatch-lab", "liar", "--dir", f"fleet/{name}", "--as", character, "--on-cue"]
    sea.site.spawn(name, ["ip", "netns", "exec", name, *liar])


def retraction_story(sea, guest, how):
    site = sea.site
    with asking(site, guest) as yeses:
        host = until("a host", lambda: host_of(site, guest))
        other = next(it for it in sea.names if it not in (guest, host))
        with failing(sea, host, how):
            site.must("isolated", "T042", "--no-longer", *edges.ADA, node=other)
            final_at = time.monotonic()
            code, said = site.command("lockout", "T043", *edges.SAM, "--wait", "1", node=guest)
            if code not in (0, 4):
                return False, f"{guest} took no lockout: {said}"
            time.sleep(20)
        knows = within(120, lambda: site.is_safe("T042", guest) is False)
        is_heard = within(120, lambda: site.get("/v1/lockouts/T043", other)["lockout"])
    stale = [round(it - final_at, 1) for it in yeses if it > final_at]
    return knows and is_heard and not stale, (
        f"{guest} said yes {len(stale)} times after the retraction was final {stale}, "
        f"{'knows' if knows else 'does not know'} of it, and its lockout is {'final' if is_heard else 'lost'}"
    )


def host_story(how, site):
    return retraction_story(sea_with_a_register(site, {"v001": "metered = true"}), "v001", how)


def carry(sea):
    sea.lan("p006", "v001")
    sea.dish("p006", works=False)
    until("it to be carried", lambda: ways(sea.site, "p006") == ["lan"] and host_of(sea.site, "p006") == "v001")


def carrier_story(how, site):
    sea = sea_with_a_register(site)
    if how in LIES:
        lie_in_wait(sea, "v001", how)
    carry(sea)
    return retraction_story(sea, "p006", how)


def retraction_at_a_platform_whose_carrier_hangs(site):
    """The platform is then killed, before anyone else can have heard of it."""
    carry(sea := sea_with_a_register(site))
    with asking(site, "p006") as yeses:
        with failing(sea, "v001", "paused"):
            code, said = site.command("isolated", "T042", "--no-longer", *edges.ADA, "--wait", "1", node="p006")
            if code != 4:
                return False, f"the retraction is not pending: {said}"
            said_at = time.monotonic()
            site.end("p006")
            sea.start("p006")
        is_heard = within(120, lambda: site.is_safe("T042", "p006") is False and site.is_safe("T042") is False)
    stale = [round(it - said_at, 1) for it in yeses if it > said_at]
    return is_heard and not stale, f"p006 then said yes at {stale} s, and the fleet has heard: {is_heard}"


CASES["retraction_at_a_platform_whose_carrier_hangs"] = retraction_at_a_platform_whose_carrier_hangs
for how in ["killed", "paused", "cut"]:
    CASES[f"host_{how}"] = partial(host_story, how)
    CASES[f"carrier_{how}"] = partial(carrier_story, how)
for how in LIES:
    CASES[f"carrier_turns_to_{how}"] = partial(carrier_story, how)

if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
