#!/usr/bin/env python3
"""What a platform loses never makes a turbine safe, and one word or a healed link does.

python3 tests/cases --programs target/debug watches
"""

import re
import shutil
import subprocess
import sys
import time

import boarding_cases
import bridges
import edges
from edges import ADA, within
from silence import seen_at

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


@case
def no_plant_answers_for_a_disk_that_was_lost_under_its_lockout(site):
    edges.isolated_over_mqtt(site)
    bridges.cut(site)
    site.command("isolated", "T042", "--no-longer", *ADA, "--wait", 0, node="p001")
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001/data")
    bridges.heal()
    site.start("p001")
    site.await_live("p001")
    time.sleep(20)
    lost = seen_at(site)
    site.must("isolated", "T042", node="p001")
    again = bool(within(10, lambda: site.is_safe("T042", "p002")))
    holds = lost == (False, False, ["isolation_unknown"], "disk_lost") and again
    return holds, f"with Ada's NOT isolated lost and the plant saying true {lost}, and after a word safe={again}"


@case
def lockouts_prints_the_position_that_a_manual_report_needs_after_a_lost_disk(site):
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", "--no-longer", *ADA, node="p001")
    position = site.get("/v1/lockouts/T042", "p001")["lockout"]["retraction"]
    site.must("isolated", "T042", "--after", position, *edges.SAM, node="p001")
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001/data")
    site.start("p001")
    site.await_live("p001")
    edges.until("disk_lost", lambda: seen_at(site, "p001")[3] == "disk_lost")
    printed = site.must("lockouts", "T042", node="p001")
    if not (after := re.search(r"--after (\d+)", printed)):
        return False, f"the operator is given no position: {printed!r}"
    site.must("isolated", "T042", "--after", after[1], node="p001")
    again = bool(within(10, lambda: site.is_safe("T042", "p002")))
    return again, f"after a report with the printed {after[0]}, safe={again}"


@case
def a_retraction_that_is_lost_with_a_process_on_a_full_disk(site):
    with boarding_cases.small_disk(site) as data:
        boarding_cases.fill(site, data)
        time.sleep(5)
        bridges.cut(site)
        status, _ = site.call("POST", "/v1/turbines/T042/isolation", {"isolated": False})
        time.sleep(1)
        site.end("p001")
        (data / "filler").unlink()
        subprocess.run(["mount", "-o", "remount,size=4g", data], check=True)
        bridges.heal()
        site.start("p001")
        site.await_live("p001")
        time.sleep(10)
        lost = seen_at(site)
        bridges.give_the_word(site, "T042")
        site.end("p001")
        site.start("p001")
        site.await_live("p001")
        time.sleep(10)
        back = seen_at(site)
    holds = status == 503 and lost[:2] == (False, False) and back[:2] == (True, True)
    return holds, f"after {status} and a kill {lost}, and after a word and another kill {back}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
