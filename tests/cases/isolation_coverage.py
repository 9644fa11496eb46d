"""What a platform stands by, with several bridges, as a register arrives and beside the last release.

    isolation_coverage.py BIN_DIR [CASE...]

T042, T043 and T044 are p001's. When a crew is sent to T043 or T044, the operator there gives the word by hand.
"""

import os
import sys
import time
from pathlib import Path

import boarding_cases
import bridges
import edges
from boarding_cases import (
    OVER_A_MINUTE_S,
    TURBINES,
    await_safe,
    never_safe,
    plant_answers,
    plant_says_not_isolated,
    seen,
    situation,
    with_a_bridge,
)
from edges import WORDS, until
from silence import Reporter
from suspected_losses import move

CASES = {}


def pair(story):
    """The story with its trigger, and as `..._control` without."""
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)
        CASES[name].__doc__ = story.__doc__
    return story


def trial_with_a_bridge(site, *turbines):
    site.found(4)
    site.start_broker()
    site.start_bridge(*WORDS, *(word for it in turbines for word in ("--turbine", it)))
    time.sleep(6)


def send_trial_crew(site, turbine):
    site.must("lockout", turbine, node="p002")
    site.must("dispatch", turbine, "C3", node="p002")
    return situation(site, turbine, "p001")["lockout"]["id"]


def unsafe_until_a_word(site, turbine, story, seconds=1):
    """Once the plant is quiet, the operator's word must make it safe."""
    holds, detail = never_safe(site, turbine, story, seconds)
    if holds:
        site.hush()
        bridges.give_the_word(site, turbine)
    return holds, detail


def second_bridge_story(site, turbine, first_plant_speaks):
    with_a_bridge(site)
    second = Reporter(site, turbines=[{"turbine": turbine, "connection": 1, "quiet_s": 0}])
    time.sleep(3)
    site.crew_sent(turbine, "C3")
    if turbine == "T042":
        site.must("isolated", turbine, node="p001")
    if first_plant_speaks:
        plant_answers(site, turbine)
    time.sleep(5)
    await_safe(site, turbine)
    second.stop()
    time.sleep(OVER_A_MINUTE_S)
    return unsafe_until_a_word(site, turbine, "one of its two bridges has been dead for 65 s")


@pair
def plants_word_hides_a_second_bridge(site, trigger):
    """watches-1. Two bridges listen to T044, and one dies. In the control the other has brought no `true`."""
    return second_bridge_story(site, "T044", trigger)


@pair
def plants_word_unties_a_word_by_hand(site, trigger):
    """watches-1. The same for T042, whose word was given by hand while both listened."""
    return second_bridge_story(site, "T042", trigger)


@pair
def restart_of_a_deaf_bridge_ends_bridge_silent(site, trigger):
    """watches-2. The broker is down at the operator's word, or in the control just after. Then the bridge dies, and
    misses a NOT isolated. It is started again."""
    with_a_bridge(site)
    site.crew_sent("T042", "C3")
    if trigger:
        site.end("broker")
        time.sleep(5)
    site.must("isolated", "T042", node="p001")
    if not trigger:
        site.end("broker")
    site.end("bridge")
    site.start_broker()
    until("bridge_silent", lambda: seen(site, "T042")["state"] == "bridge_silent")
    site.publish("isolated/T042", b'{"isolated":false}', "-q", "1")
    site.start_bridge(*WORDS)
    return unsafe_until_a_word(site, "T042", "it was bridge_silent, and has had no word since", 15)


@pair
def new_bridge_at_a_node_of_0_3_0(site, trigger):
    """watches-10. A bridge is upgraded before its node, while T042 is isolated and T043 runs. The control's nodes
    are new too. EARLIER names a folder with `0.3.0/tidewatch`."""
    new = edges.BIN
    edges.BIN = Path(os.environ["EARLIER"], "0.3.0") if trigger else new
    site.found(4, register=True)
    site.bridge_env()
    edges.BIN = new
    site.start_broker()
    site.start_bridge(*WORDS)
    site.crew_sent("T042", "C3")
    plant_answers(site, "T042")
    await_safe(site, "T042")
    plant_says_not_isolated(site, "T043")
    time.sleep(30)
    it, ordered = seen(site, "T042"), len(site.plants_retractions("T043"))
    return it["safe"] and ordered <= 2, f"T043 has run for 30 s, with {ordered} retractions. p003 has {it} for T042"


@pair
def first_register_hides_a_dead_bridge(site, trigger):
    """watches-11. With no register, T042's word is given by hand at p002, or in the control at p001. Its bridge at
    p001 dies. Then the stewards bring in a register, which gives it to p001."""
    trial_with_a_bridge(site, "T042")
    send_trial_crew(site, "T042")
    site.must("isolated", "T042", node="p002" if trigger else "p001")
    site.end("bridge")
    plant_says_not_isolated(site, "T042")
    time.sleep(12)
    (site.dir / "rows").mkdir()
    (site.dir / "rows/turbines.csv").write_text(TURBINES + "T042,54.3,6.2,p001,false\n")
    (site.dir / "rows/crews.csv").write_text(edges.REGISTER["crews.csv"])
    move(site, "register", "--register", "rows")
    return unsafe_until_a_word(site, "T042", "its only word is from before the register", 15)


if __name__ == "__main__":
    boarding_cases.CASES = CASES
    sys.exit(boarding_cases.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
