"""A node never calls its alarms current with one missing, and the monitoring pages on an alarm however short.

python3 tests/cases alarm_monitoring
"""

import contextlib
import http.client
import re
import shutil
import signal
import sys
import time

import edges
from edges import until, within
from first_week import cut, found, kinds, prometheus
from people import keys

CASES = {}


def cases(story, **variants):
    for name, given in variants.items():
        CASES[name] = lambda site, given=given: story(site, **given)


def plant_falls_silent(site):
    edges.isolated_over_mqtt(site)
    edges.board(site)
    site.hush()
    site.end("broker")
    return "isolation_unknown"


def vessel_goes_dark(site):
    found(site)
    site.crew_sent("T042", "C3")
    site.end("v001")
    return "vessel_dark"


def restart(site, node, meanwhile=lambda data: None, how=signal.SIGKILL):
    site.end(node, how)
    meanwhile(site.dir / f"fleet/{node}/data")
    site.start(node)


def stop(site, node):
    restart(site, node, how=signal.SIGTERM)


def lose_disk(site, node):
    restart(site, node, shutil.rmtree)


def watch(site, node, kind):
    """Every answer that claims to be whole and lacks the alarm, until the alarm has stood as current for 3 s."""
    began, faults, whole_since = time.monotonic(), [], None
    while time.monotonic() < (whole_since + 3 if whole_since else began + 150):
        time.sleep(0.1)
        with contextlib.suppress(OSError, http.client.HTTPException):
            seen = site.get("/v1/alarms?stale=true", node)
            metrics = site.call("GET", "/metrics", node=node)[1].decode()
            at, has_it = round(time.monotonic() - began), any(it["kind"] == kind for it in seen["alarms"])
            if seen["current"] and has_it:
                whole_since = whole_since or time.monotonic()
            elif seen["current"]:
                faults.append(f"the API at {at} s")
            is_live = 'tidewatch_state{state="live"} 1' in metrics
            claims = "\ntidewatch_alarms_current 1" in metrics or (is_live and "\ntidewatch_alarms " in metrics)
            if claims and not re.search(rf'^tidewatch_alarm{{kind="{kind}"', metrics, re.MULTILINE):
                faults.append(f"/metrics at {at} s")
    return list(dict.fromkeys(faults)) if whole_since else [*faults[:3], "it never became current"]


def standing_alarm_story(site, cause, starts, node):
    kind, faults = cause(site), {}
    until("the alarm", lambda: all(kind in kinds(site, it) for it in ("p001", "p002")))
    for start in starts:
        start(site, node)
        faults[start.__name__] = watch(site, node, kind)
    return not any(faults.values()), f"{node} called its alarms current without {kind}: {faults}"


cases(
    standing_alarm_story,
    unknown_isolation_is_never_missing_after_a_start={
        "cause": plant_falls_silent,
        "starts": (stop, restart, lose_disk),
        "node": "p002",
    },
    unknown_isolation_is_never_missing_after_its_own_platform_starts={
        "cause": plant_falls_silent,
        "starts": (stop, restart, lose_disk),
        "node": "p001",
    },
    dark_vessel_is_never_missing_after_a_start={"cause": vessel_goes_dark, "starts": (stop, restart), "node": "p002"},
)


def absence_story(site, is_paused):
    """The alarm begins while p002 is paused or cut off."""
    edges.isolated_over_mqtt(site)
    edges.board(site)
    rule = "-d", f"{site.block}.2"
    if is_paused:
        site.running["p002"].send_signal(signal.SIGSTOP)
    else:
        cut(*rule)
    site.hush()
    site.end("broker")
    until("the alarm", lambda: "isolation_unknown" in kinds(site, "p003"))
    if is_paused:
        site.running["p002"].send_signal(signal.SIGCONT)
    else:
        until("the cut", lambda: site.get("/v1/status", "p002")["state"] != "live")
        cut(*rule, how="-D")
    faults = watch(site, "p002", "isolation_unknown")
    return not faults, f"p002 called its alarms current without isolation_unknown: {faults}"


cases(
    absence_story,
    alarm_that_began_in_a_pause_is_never_missing={"is_paused": True},
    alarm_that_began_in_a_cut_is_never_missing={"is_paused": False},
)


def page_through_a_restart_story(site):
    plant_falls_silent(site)
    firing = prometheus(site, "p002")
    page = until("the page", firing)
    # Until then the node exports the alarm as new, whatever it is sure of.
    until("the alarm to age", lambda: b'alarm_new{kind="iso' not in site.call("GET", "/metrics", node="p002")[1], 150)
    restart(site, "p002")
    gone = within(45, lambda: set(page) - set(firing()))
    return not gone, f"of {page}, these resolved: {gone}"


cases(page_through_a_restart_story, page_stands_while_the_only_scraped_node_restarts={})


def aboard_and_safe(site):
    found(site)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    site.must("lock-on", "T042", *keys("ada"), node="p001")
    until("calm", lambda: all(not kinds(site, it) for it in site.nodes))


def not_isolated_for(seconds):
    def deed(site):
        site.must("isolated", "T042", "--no-longer", *keys("ada"), node="p001")
        time.sleep(seconds)
        after = site.get("/v1/lockouts/T042")["lockout"]["retraction"]
        site.must("isolated", "T042", "--after", after, *keys("sam"), node="p001")

    return deed


def short_stray_lock(site):
    site.must("lock-on", "T042", *keys("dag"), node="p001")
    until("the alarm", lambda: "stray_lock" in kinds(site))
    time.sleep(2)
    site.must("lock-off", "T042", *keys("dag"), node="p001")


def short_darkness(site):
    site.end("v001")
    until("the alarm", lambda: "vessel_dark" in kinds(site))
    time.sleep(10)
    site.start("v001")


def short_alarm_story(site, deed, kind):
    """Prometheus first looks when the alarm is over, as if the alarm had fallen between two scrapes."""
    aboard_and_safe(site)
    deed(site)
    until("the alarm to end", lambda: all(kind not in kinds(site, it) for it in ("p002", "p003")))
    firing = prometheus(site, "p002", "p003")
    paged = within(30, lambda: [it for it in firing() if kind in it])
    resolved = within(120, lambda: not firing())
    return bool(paged and resolved), f"these fired: {paged}. Still firing: {firing()}"


cases(
    short_alarm_story,
    short_not_isolated_with_people_aboard_pages={"deed": not_isolated_for(10), "kind": "not_isolated"},
    not_isolated_that_is_answered_at_once_pages={"deed": not_isolated_for(0), "kind": "not_isolated"},
    short_stray_lock_pages={"deed": short_stray_lock, "kind": "stray_lock"},
    short_darkness_of_a_vessel_pages={"deed": short_darkness, "kind": "vessel_dark"},
)


def cut_off_story(site):
    """To v002, which has no crew out, both T042's platform and its crew's vessel fall silent."""
    aboard_and_safe(site)
    firing = prometheus(site, *site.nodes)
    until("any page for the boarding to resolve", lambda: time.sleep(8) or not firing(), 150)
    cut("-d", f"{site.block}.5")
    paged = within(60, firing)
    return not paged and "vessel_dark" in kinds(site, "v002"), f"v002 has {kinds(site, 'v002')}, and {paged} fired"


cases(cut_off_story, node_that_is_cut_off_pages_for_nobodys_silence={})

if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
