#!/usr/bin/env python3
"""Stories of alarms and bad disks. It is run as streams.py is, by `python3 tests/cases alarms_on_bad_disks`."""

import shutil
import signal
import sys
import time
from functools import partial
from pathlib import Path

import edges
import restores
import streams
from clocks import SAM
from edges import ADA
from streams import until, within

CASES = {}


def with_control(story):
    """Makes two cases of a story, with its trigger and without."""
    CASES[story.__name__] = partial(story, trigger=True)
    CASES[f"{story.__name__}_control"] = partial(story, trigger=False)
    return story


def propose(site, node="p001", **request):
    return until("a proposal to be taken", lambda: site.call("POST", "/v1/decisions", request, node=node)[1].get("id"))


def await_verdict(site, id):
    until("a verdict", lambda: site.get(f"/v1/decisions/{id}?wait=5", "p003")["position"], 180)


def unheeded(site, node="p003"):
    """The turbines of those alarms, in the node's first answer which says that none is missing."""
    seen = until("current alarms", lambda: (it := site.get("/v1/alarms", node)).get("current") and it, 180)
    return [it["turbine"] for it in seen["alarms"] if it["kind"] == "unheeded"]


def still_stands(site, alarm, after):
    is_gone = within(20, lambda: alarm not in unheeded(site))
    return not is_gone, f"{after}, the alarm for {alarm} {'is gone' if is_gone else 'stands'}"


@with_control
def word_for_another_turbine_ends_an_unheeded_alarm(site, trigger):
    """audit-3. Ada misnames T042 at a node that has no register yet to tell by. She then speaks of T043 too."""
    site.found(4, register=True)
    site.must("lockout", "T042", *SAM, node="p001")
    site.must("dispatch", "T042", "C3", *SAM, node="p001")
    site.must("isolated", "T042", node="p001")
    site.end(*site.nodes)
    shutil.rmtree(site.folder("p002") / "data")
    site.start("p002")
    say = lambda turbine, *more: site.command("isolated", turbine, "--no-longer", *ADA, *more, node="p002")
    until("p002 to answer", lambda: site.status("p002"))
    if (said := say("WTG42", "--wait", 1))[0] != 4:
        raise edges.Unplayable(f"her word is not pending: {said}")
    site.start("p001", "p003", "p004")
    site.await_live(*site.nodes)
    alarm = until("the alarm", lambda: unheeded(site))[0]
    if trigger:
        until("her word for T043", lambda: say("T043")[0] == 0)
    until("T042 to be safe to board", lambda: site.get("/v1/lockouts/T042", "p003")["safe_to_board"])
    return still_stands(site, alarm, "T042 is safe to board, and nobody has spoken of it again. Then")


def spoil_flushes(site, name, how):
    pid, calls = site.running["p001"].pid, "fsync,fdatasync"
    log = site.folder("p001") / "data" / name
    flags = "-qqf", "-o", "/dev/null", "-P", log, "-e", f"trace={calls}", "-e", f"inject={calls}:{how}"
    site.spawn("tracer", ["strace", *flags, "-p", pid])
    is_traced = lambda status: f"TracerPid:\t{site.running['tracer'].pid}\n" in status.read_text()
    until("the tracer", lambda: all(map(is_traced, Path(f"/proc/{pid}/task").glob("*/status"))))


@with_control
def lock_off_that_no_node_shows_is_granted_later(site, trigger):
    """audit-5. The flush of Ada's lock-off fails, and she looks where the command tells her to. The cut only keeps
    the node's votes from meeting the fault first."""
    site.found(4, register=True)
    site.must("lockout", "T042", *SAM, node="p001")
    site.must("lock-on", "T042", *ADA, node="p001")
    locks = lambda: until("T042", lambda: site.get("/v1/lockouts/T042", "p002")["lockout"])["locks"]
    lock = locks()[0]["id"]
    site.cut(["p001"])
    until("p001 to notice", lambda: site.status("p001")["state"] == "isolated")
    if trigger:
        spoil_flushes(site, "decisions.log", "error=EIO")
    code, said = site.command("lock-off", lock, *ADA, "--wait", 1, "--expires-in", 600, node="p001")
    site.heal()
    site.await_live(*site.nodes)
    lists = [site.get("/v1/pending", it)["pending"] + site.order(node=it) for it in site.nodes]
    is_shown = any(it["kind"] == "lock_off" for entries in lists for it in entries)
    if trigger:
        site.end("tracer", how=signal.SIGTERM)
    until("p001 to vote", lambda: site.status("p001")["voting"])
    comes_off = within(60, lambda: not locks())
    return is_shown or not comes_off, (
        f"the command gave {code}: {said.splitlines()[-1][:120]}. The lock-off was then "
        f"{'shown' if is_shown else 'at no live node'}, and her lock {'came off' if comes_off else 'stayed on'}"
    )


@with_control
def history_hangs_with_the_disk(site, trigger):
    """audit-6. p001's observed log hangs. In the control the value is read, and not its history."""
    site.found(4)
    site.level()
    spoil_flushes(site, "observed.log", "delay_enter=600s")
    site.write(dict(key="p002/gas", set=1), node="p002")
    until("reads to be refused", lambda: "hangs" in site.get("/v1/observed?key=p002/gas").get("detail", ""))
    path, began = f"/v1/observed{'/history' * trigger}?key=p002/gas&stale=true", time.monotonic()
    within(1, lambda: site.call("GET", path))
    took = time.monotonic() - began
    site.end("tracer")
    return took < 20, f"{path} {'was answered' if took < 20 else 'had no answer in 20 s'}"


if __name__ == "__main__":
    if not sys.argv[1:]:
        sys.exit(__doc__)
    edges.BIN = Path(sys.argv[1]).resolve()
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=restores.Site))
