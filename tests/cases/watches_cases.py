"""What a platform stands by, with several bridges, with no register and beside the last release.

    watches_cases.py BIN_DIR [CASE...]

With a register, T042 needs its platform's word, and T043 and T044 need none. All three are p001's.
"""

import json
import os
import shutil
import signal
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
    end_work,
    heal,
    never_safe,
    plant_answers,
    plant_says_not_isolated,
    post,
    seen,
    send_crew,
    situation,
    with_a_bridge,
)
from edges import WORDS, Unplayable, until, within
from leads_cases import move
from silence import Reporter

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


def start_again(site, loses_its_disk=False):
    site.end("p001")
    if loses_its_disk:
        shutil.rmtree(site.dir / "fleet/p001/data")
    bridges.heal()
    site.start("p001")
    site.await_live("p001")


def declare_a_plant(site):
    config = site.dir / "fleet/p001/config.toml"
    config.write_text('plants = ["T044"]\n' + config.read_text())
    start_again(site)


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
    bridges.give_the_word(site, "T042")
    if not trigger:
        site.end("broker")
    site.end("bridge")
    site.start_broker()
    until("bridge_silent", lambda: seen(site, "T042")["state"] == "bridge_silent")
    site.publish("isolated/T042", b'{"isolated":false}', "-q", "1")
    site.start_bridge(*WORDS)
    return unsafe_until_a_word(site, "T042", "it was bridge_silent, and has had no word since", 15)


@pair
def plant_that_is_declared_beside_a_bridge_is_not_missed(site, trigger):
    """watches-3. T044's own bridge never reaches the node, and another has no --turbine. `plants` is set after that
    one has first run, or in the control before."""
    site.found(4, register=True)
    site.start_broker()
    if trigger:
        site.start_bridge(*WORDS)
        time.sleep(4)
    declare_a_plant(site)
    if not trigger:
        site.start_bridge(*WORDS)
    send_crew(site, "T044")
    time.sleep(OVER_A_MINUTE_S)
    return unsafe_until_a_word(site, "T044", "it is in `plants`, and has never had a word")


def dark_claimant_story(site, named, turbine):
    trial_with_a_bridge(site, *named)
    bridges.cut(site)
    site.must("lockout", turbine, node="p002")
    site.must("dispatch", turbine, "C3", node="p002")
    plant_says_not_isolated(site, named[-1])
    time.sleep(OVER_A_MINUTE_S)
    holds, detail = never_safe(site, turbine, "for 65 s its plant has said NOT isolated to a dark node", 1)
    if holds:
        heal(site)
        until("the retraction", lambda: seen(site, turbine)["state"] == "not_isolated")
        site.hush()
        until("its word", lambda: plant_answers(site, named[-1]) or within(8, lambda: site.is_safe(turbine, "p003")))
    return holds, detail


@pair
def claim_misses_another_spelling(site, trigger):
    """watches-4. With no register, a bridge names A01-02, and its node goes dark. The lockout is of A0102, and the
    control's of A01-02."""
    return dark_claimant_story(site, ["A01-02"], "A0102" if trigger else "A01-02")


@pair
def thirteenth_turbine_is_not_claimed(site, trigger):
    """watches-5. With no register, a bridge names 13 turbines, or in the control 12. Its node goes dark before the
    last is locked out."""
    return dark_claimant_story(site, [f"T0{it}" for it in range(31 if trigger else 32, 44)], "T043")


@pair
def lost_disk_forgets_its_claim(site, trigger):
    """watches-6. With no register, T042 is unknown for its dead bridge. Its node loses its disk, or in the control
    only crashes."""
    trial_with_a_bridge(site, "T042")
    send_trial_crew(site, "T042")
    site.end("bridge")
    plant_says_not_isolated(site, "T042")
    await_safe(site, "T042", False)
    start_again(site, loses_its_disk=trigger)
    site.must("lockout", "T043", node="p001")
    site.must("isolated", "T043", node="p001")
    return unsafe_until_a_word(site, "T042", "its bridge is still dead, and it has had no word", 15)


@pair
def plant_answers_for_a_lost_disk_with_no_register(site, trigger):
    """watches-7. The operator's NOT isolated is pending in a cut while the plant says `true`. The disk is lost, or in
    the control the node only crashes."""
    trial_with_a_bridge(site, "T042")
    site.say("T042", send_trial_crew(site, "T042"), True)
    until("the plant's word", lambda: seen(site, "T042")["state"] == "isolated")
    bridges.cut(site)
    if post(site, "/v1/turbines/T042/isolation", {"isolated": False})[0] != 202:
        raise Unplayable("the NOT isolated was not saved")
    start_again(site, loses_its_disk=trigger)
    return unsafe_until_a_word(site, "T042", "only the plant has spoken since the operator's NOT isolated", 15)


@pair
def node_that_missed_the_end_of_a_claim_keeps_it(site, trigger):
    """watches-9. With no register, a word by hand retires a bridge while p003 is cut off. The control's is cut off
    after that."""
    trial_with_a_bridge(site, "T042")
    if trigger:
        bridges.cut(site, "p003")
    site.end("bridge", signal.SIGTERM)
    time.sleep(12)
    send_trial_crew(site, "T042")
    bridges.give_the_word(site, "T042")
    time.sleep(3)
    bridges.cut(site, "p003")
    site.must("clear", "C3", node="p002")
    site.must("release", "T042", node="p002")
    time.sleep(35)
    heal(site, "p003")
    send_trial_crew(site, "T042")
    time.sleep(35)
    here, there = seen(site, "T042", "p002"), seen(site, "T042")
    return here["safe"] and there["safe"], f"all have been live for 35 s. p002 has {here}, and p003 has {there}"


@pair
def new_bridge_at_a_node_of_0_2_0(site, trigger):
    """watches-10. A bridge is upgraded before its node, while T042 is isolated and T043 runs. The control's nodes
    are new too. EARLIER names a folder with `released/tidewatch`."""
    new = edges.BIN
    edges.BIN = Path(os.environ["EARLIER"], "released") if trigger else new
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
    await_safe(site, "T042")
    site.end("bridge")
    plant_says_not_isolated(site, "T042")
    until("bridge_silent", lambda: seen(site, "T042")["state"] == "bridge_silent")
    (site.dir / "rows").mkdir()
    (site.dir / "rows/turbines.csv").write_text(TURBINES + "T042,54.3,6.2,p001,false\n")
    (site.dir / "rows/crews.csv").write_text(edges.REGISTER["crews.csv"])
    move(site, "register", "--register", "rows")
    return unsafe_until_a_word(site, "T042", "it was bridge_silent until the register came", 15)


@pair
def restarted_bridge_forgets_that_there_is_a_plant(site, trigger):
    """watches-8. T044 is in `plants`. Its plant speaks, and then dies. The bridge is restarted, but not in the
    control. The operator gives the word for that job, and nobody for the next."""
    site.found(4, register=True)
    declare_a_plant(site)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.repeat("isolated/T044", json.dumps({"lockout": send_crew(site, "T044")["id"], "isolated": True}))
    await_safe(site, "T044")
    site.hush()
    await_safe(site, "T044", False)
    if trigger:
        site.end("bridge", signal.SIGTERM)
        site.start_bridge(*WORDS)
    time.sleep(4)
    bridges.give_the_word(site, "T044")
    end_work(site, "T044")
    send_crew(site, "T044")
    time.sleep(35)
    return unsafe_until_a_word(site, "T044", "its plant has been silent for over a minute, and this job has no word")


def declare_in_a_trial(site, *plants):
    site.found(4)
    site.end("p001", signal.SIGTERM)
    config = site.dir / "fleet/p001/config.toml"
    config.write_text(f"plants = {json.dumps(plants)}\n{config.read_text()}")
    site.start("p001")
    site.await_live("p001")


def is_missed_until_a_bridge_comes(site, plant):
    """T050 has no plant. A word answers for it meanwhile, and it needs none once the bridge has come."""
    declare_in_a_trial(site, plant)
    for turbine, crew in ("T044", "C3"), ("T050", "C4"), ("T051", "C5"):
        site.must("lockout", turbine, node="p002")
        site.must("dispatch", turbine, crew, node="p002")
    if within(8, lambda: site.is_safe("T044", "p003")):
        return False, f"p001 declares {plant}, no bridge has reached it, and T044 is safe"
    site.must("isolated", "T050", node="p002")
    until("T050 to be safe", lambda: site.is_safe("T050", "p003"))
    site.start_broker()
    site.start_bridge(*WORDS, "--turbine", "T044")
    return bool(within(30, lambda: site.is_safe("T051", "p003"))), "T051 must be safe once the bridge has come"


@pair
def trial_fleet_declares_a_plant_by_a_slip(site, trigger):
    """trial-2. With no register, `plants` has TO44 for T044, and no bridge reaches the node."""
    return is_missed_until_a_bridge_comes(site, "TO44" if trigger else "T044")


def trial_fleet_declares_all_its_plants(site):
    """trial-2. The same, with `*`."""
    return is_missed_until_a_bridge_comes(site, "*")


CASES["trial_fleet_declares_all_its_plants"] = trial_fleet_declares_all_its_plants


@pair
def slip_in_plants_beside_a_bridge_for_another_turbine(site, trigger):
    """trial-2. With no register, `plants` has TO44 for T044. Only the bridge of T042 reaches the node."""
    declare_in_a_trial(site, "T042", "TO44" if trigger else "T044")
    site.start_broker()
    site.start_bridge(*WORDS, "--turbine", "T042")
    time.sleep(6)
    send_trial_crew(site, "T044")
    return not within(8, lambda: site.is_safe("T044", "p003")), "nobody hears T044's plant, and it is safe"


@pair
def claim_that_no_other_node_has_heard(site, trigger):
    """trial-1. With no register, p001 gets its first bridge in a cut, or in the control before it."""
    site.found(4)
    site.start_broker()
    if trigger:
        bridges.cut(site)
    site.start_bridge(*WORDS, "--turbine", "T044")
    time.sleep(6)
    if not trigger:
        bridges.cut(site)
    site.must("lockout", "T044", node="p002")
    site.must("dispatch", "T044", "C3", node="p002")
    until("a verdict", lambda: site.isolation("T044", "p003"))
    is_missed = within(OVER_A_MINUTE_S, lambda: (it := site.isolation("T044", "p003")) and it[0] == "unknown")
    return bool(is_missed), "T044's platform has been dark for over a minute, and it is safe"


if __name__ == "__main__":
    boarding_cases.CASES = CASES
    sys.exit(boarding_cases.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
