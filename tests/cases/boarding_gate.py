"""A turbine is safe only with a register, and on a proving or on a word whose every reporting bridge is listening.

    python3 tests/cases --programs target/debug boarding_gate

A case named *_control tells the same story without its trigger.
"""

import signal
import sys
import time

import boarding_cases
from boarding_cases import (
    CAT,
    TURBINES,
    await_safe,
    change_register,
    end_work,
    never_safe,
    plant_answers,
    plant_says_not_isolated,
    seen,
    send_crew,
    situation,
    with_a_bridge,
)
from edges import SAM, WORDS, until, within
from field_gateways import Link

CASES = {}
NO_WORD = {"safe": False, "permit": 409, "state": "no_word", "alarms": []}
SAFE = {"safe": True, "permit": 200, "state": "isolated", "alarms": []}


def case(story):
    CASES[story.__name__] = story
    return story


def pair(story):
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)
    return story


def list_plants(site, line):
    """As 0.3.0 had its operators do."""
    site.end("p001", signal.SIGTERM)
    config = site.dir / "fleet/p001/config.toml"
    config.write_text(f"{line}\n{config.read_text()}")
    site.start("p001")
    site.await_live("p001")


@case
def trial_fleet_takes_the_four_requests_and_never_says_safe(site):
    """Neither a plant's word nor an operator's counts, at any node."""
    site.found(4)
    list_plants(site, 'plants = ["T042", "TO44"]')
    site.start_broker()
    site.start_bridge(*WORDS, "--turbine", "T042")
    for turbine, crew in ("T042", "C2"), ("T043", "C3"), ("T044", "C4"):
        site.must("lockout", turbine, node="p002")
        site.must("dispatch", turbine, crew, node="p002")
    plant_answers(site, "T042")
    site.must("isolated", "T043", node="p002")
    until("the plant's word", lambda: situation(site, "T042")["lockout"]["isolation"])
    time.sleep(5)
    asked = [(turbine, node) for turbine in ("T042", "T043", "T044") for node in site.nodes]
    wrong = {it: shown for it in asked if (shown := seen(site, *it)) != NO_WORD}
    state = situation(site, "T042")["isolation_state"]
    site.must("clear", "C4", node="p002")
    site.must("release", "T044", node="p002")
    is_explained = state["fleet_lacks"] == "register" and "no register" in state["detail"]
    return not wrong and is_explained, f"these are wrong: {wrong}. T042 is {state}"


@case
def each_lockout_needs_its_own_word_whatever_the_register_and_the_configuration_say(site):
    site.found(4, register=True)
    list_plants(site, 'plants = ["T042"]')
    shown = []
    for _ in range(2):
        send_crew(site, "T044", by_hand=False)
        time.sleep(5)
        shown.append(seen(site, "T044"))
        site.must("isolated", "T044", node="p001")
        shown.append(seen(site, "T044"))
        end_work(site, "T044")
    return shown == [NO_WORD, SAFE] * 2, f"before and after each of two words, p003 has {shown}"


@case
def turbine_with_no_platform_is_safe_only_on_a_proving(site):
    site.found(4, register=True)
    change_register(site, turbines=TURBINES + "T050,54.3,6.5,none,false\n")
    send_crew(site, "T050")
    codes = [site.command("isolated", "T050", *SAM, node=node)[0] for node in ("p001", "p002")]
    before, detail = seen(site, "T050"), situation(site, "T050")["isolation_state"]["detail"]
    site.must("prove-dead", "T050", "--for", 60, *SAM, *CAT, node="p002")
    after = seen(site, "T050")
    holds = all(codes) and (before, after) == (NO_WORD, SAFE) and "prove it dead" in detail
    return holds, f"words gave {codes}, and then p003 had {before}: {detail} After a proving it has {after}"


@case
def lockout_and_permit_say_when_a_persons_word_stands_with_no_plant_heard(site):
    def told():
        state, permit = situation(site, "T042")["isolation_state"], site.get("/v1/lockouts/T042/permit", "p003")
        printed = [site.must(*it, "T042", node="p003") for it in (["lockouts"], ["permit", "print"])]
        return [state["plant_heard"], permit["plant_heard"], *("NO PLANT IS HEARD" not in it for it in printed)]

    with_a_bridge(site)
    send_crew(site, "T042")
    site.must("isolated", "T042", node="p001")
    await_safe(site, "T042")
    alone = told()
    plant_answers(site, "T042")
    within(15, lambda: all(told()))
    return alone == [False] * 4 and told() == [True] * 4, f"a plant is heard: {alone}, and once it speaks {told()}"


@pair
def word_by_hand_does_not_count_beside_a_bridge_that_has_lost_its_broker(site, trigger):
    """The control's link to the broker stays up, so its word counts until the plant says NOT isolated."""
    site.found(4, register=True)
    site.start_broker()
    link = Link(site)
    link.start_bridge(site, *WORDS)
    site.crew_sent("T042", "C3")
    if trigger:
        link.cut()
    time.sleep(10)
    site.must("isolated", "T042", node="p001")
    if not trigger:
        await_safe(site, "T042")
    plant_says_not_isolated(site, "T042")
    time.sleep(boarding_cases.OVER_A_MINUTE_S)
    return never_safe(site, "T042", "its plant has said NOT isolated for over a minute since the word", 3)


if __name__ == "__main__":
    boarding_cases.CASES = CASES
    sys.exit(boarding_cases.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
