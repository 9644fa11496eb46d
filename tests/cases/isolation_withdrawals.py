"""What a crew steps across on: plants that speak in several ways, the alarm `unheeded`, and withdrawals.

    isolation_withdrawals.py BIN_DIR [CASE...]

T042 needs its platform's word, and T043 and T044 need none. All three are p001's.
"""

import contextlib
import re
import sys
import tempfile
import time
from pathlib import Path

import console_cases
import edges
from boarding_cases import (
    CAT,
    CY,
    OVER_A_MINUTE_S,
    TURBINES,
    await_safe,
    change_register,
    cut_off,
    heal,
    plant_answers,
    plant_says_not_isolated,
    post,
    seen,
    send_crew,
    situation,
    verdict,
)
from connectors_cases import FALSE, ITS_WORD, follow_server, have, prove_dead, retractions, start_server
from edges import ADA, SAM, WORDS, Unplayable, until, within

CASES = {}


def pair(story):
    """The story with its trigger, and as `..._control` without."""
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)
        CASES[name].__doc__ = story.__doc__
    return story


def with_a_bridge(site, *flags):
    site.start_broker()
    site.start_bridge(*WORDS, *flags)


def pending(site, *words, node="p004"):
    """The id of what a command leaves pending at a node that is cut off."""
    code, printed = site.command(*words, "--wait", 0, node=node)
    if code != 4 or not (found := re.search(r"tidewatch wait (\w{64})", printed)):
        raise Unplayable(f"tidewatch {words} gave {code}: {printed}")
    return found[1]


def row(name, platform="p001"):
    return f"{name},54.3,6.9,{platform},false\n"


@pair
def false_of_a_numbered_isolator(site, trigger):
    """gangway-1. T042's plant says NOT isolated at T042/1. Another platform has T421, or in the control T500."""
    site.found(4, register=True)
    change_register(site, turbines=TURBINES + row("T421" if trigger else "T500", "p002"))
    send_crew(site, "T042")
    with_a_bridge(site)
    plant_answers(site, "T042")
    await_safe(site, "T042")
    site.publish("isolated/T042/1", FALSE, "-q", "1")
    site.repeat("isolated/T042/1", FALSE.decode())
    if within(OVER_A_MINUTE_S, lambda: retractions(site)):
        return True, "T042 is retracted"
    return False, f"65 s of false at isolated/T042/1 retracted nothing, and p003 has {seen(site, 'T042')}"


@pair
def plant_says_not_isolated_while_a_proving_is_pending(site, trigger):
    """gangway-2. A proving is pending at a node that is cut off. The plant says NOT isolated for 30 s more, and then
    is silent for 45 s. In the control it had paused before the proving, so its next word is no repeat."""
    site.found(4, register=True)
    send_crew(site, "T042")
    with_a_bridge(site)
    plant_says_not_isolated(site, "T042")
    until("the retraction", lambda: retractions(site))
    if not trigger:
        site.hush()
        time.sleep(25)
    live = situation(site, "T042", "p004")["lockout"]
    cut_off(site, "p004")
    proving = pending(site, "prove-dead", live["id"], "--for", 240, "--after", live["retraction"], *SAM, *CAT)
    plant_says_not_isolated(site, "T042")
    time.sleep(30)
    site.hush()
    time.sleep(45)
    heal(site, "p004")
    if (outcome := verdict(site, proving, "p004")) != "final":
        return True, f"the proving was {outcome}"
    is_safe = within(OVER_A_MINUTE_S, lambda: site.is_safe("T042", "p003"))
    return not is_safe, f"the plant said NOT isolated for 30 s after the proving, and p003 has {seen(site, 'T042')}"


@pair
def second_plant_is_dead_before_the_word(site, trigger):
    """gangway-3. T042 has a controller that speaks MQTT, and a server that speaks OPC UA. The server dies before the
    controller's word, having last said NOT isolated. In the control it dies after that word, having agreed with it."""
    site.found(4, register=True)
    with_a_bridge(site, "--turbine", "T042")
    start_server(site)
    have(site, "put('Isolated', False, 'Boolean')")
    follow_server(site, ITS_WORD)
    until("the retraction", lambda: retractions(site))
    send_crew(site, "T042")
    if not trigger:
        have(site, "put('Isolated', True, 'Boolean')")
        plant_answers(site, "T042")
        await_safe(site, "T042")
    site.end("turbine")
    time.sleep(OVER_A_MINUTE_S)
    plant_answers(site, "T042")
    is_safe = within(60 if trigger else 20, lambda: site.is_safe("T042", "p003"))
    return not is_safe, f"its OPC UA server has been dead for over 65 s, and p003 has {seen(site, 'T042')}"


def unheeded(site):
    return [it["turbine"] for it in site.get("/v1/alarms", "p003")["alarms"] if it["kind"] == "unheeded"]


@pair
def word_on_another_turbine_ends_unheeded(site, trigger):
    """gangway-4. T044 is renamed while Ada's NOT isolated waits in a cut, so that is refused. Sam then says at her
    node that T043 is NOT isolated. In the control he says it at another."""
    site.found(4, register=True)
    cut_off(site, "p004")
    said = pending(site, "isolated", "T044", "--no-longer", *ADA)
    change_register(site, "--remove-turbine", "T044", turbines=TURBINES + row("W044"))
    heal(site, "p004")
    outcome = verdict(site, said, "p004")
    until("the alarm", lambda: unheeded(site))
    site.must("isolated", "T043", "--no-longer", *SAM, node="p004" if trigger else "p002")
    has_ended = within(60 if trigger else 20, lambda: not unheeded(site))
    return not has_ended, f"Ada's NOT isolated was {outcome}, nobody has repeated it, and unheeded are {unheeded(site)}"


@pair
def false_beside_another_flag(site, trigger):
    """gangway-5. A turbine is proved dead. Its plant says that isolation was commanded, and that it is not isolated.
    The control spells the first field otherwise."""
    site.found(4, register=True)
    with_a_bridge(site)
    send_crew(site, "T042")
    prove_dead(site)
    await_safe(site, "T042")
    flag = b"isolationCommanded" if trigger else b"isolation_commanded"
    site.publish("isolated/T042", b'{"%s":true,"isolated":{"value":false}}' % flag, "-q", "1")
    if within(45, lambda: retractions(site)):
        return True, "T042 is retracted"
    return False, f"the plant's false retracted nothing, and p003 has {seen(site, 'T042')}"


@pair
def withdrawal_of_a_change_that_another_try_has_made(site, trigger):
    """gangway-6. Controllers ask at a cut-off node to correct T042's position, and again at a live one. They
    withdraw the first try. In the control there is no second."""
    site.found(4, register=True)
    cut_off(site, "p004")
    (site.dir / "rows").mkdir()
    (site.dir / "rows/turbines.csv").write_text("name,latitude,longitude,platform\nT042,54.4,6.2,p001\n")
    change = "register", "change", "--register", "rows", *CAT, *CY
    first = pending(site, *change)
    if trigger:
        site.must(*change, node="p002")
    withdrawal = pending(site, "withdraw", first, *CAT)
    heal(site, "p004")
    outcome = verdict(site, withdrawal, "p004")
    latitude = next(it["latitude"] for it in site.get("/v1/register", "p004")["turbines"] if it["name"] == "T042")
    return (latitude == 54.3) == (outcome == "final"), f"the withdrawal is {outcome}, and T042's latitude is {latitude}"


@pair
def withdrawn_draft_is_answered_with_an_old_decision(site, trigger):
    """gangway-7. Sam hands a lockout to Cat, who hands it back. He begins to hand it over again, to Cat or in the
    control to Cy, and withdraws that draft."""
    site.found(4, register=True)
    lockout = send_crew(site, "T043")["id"]
    site.must("handover", "T043", "cat", *SAM, *CAT, node="p002")
    site.must("handover", "T043", "sam", *CAT, *SAM, node="p002")
    asked = {"kind": "handover", "grant": lockout, "to": "cat" if trigger else "cy"}
    draft = post(site, "/v1/drafts", asked, "p002")[1]["id"]
    site.command("sign", draft, "--yes", "--wait", 0, *SAM, node="p002")
    if decision := post(site, f"/v1/drafts/{draft}/withdrawal", {}, "p002")[1]["decision"]:
        holder = situation(site, "T043")["lockout"]["holder"]
        return False, f"the answer has a decision that is {verdict(site, decision, 'p002')}, and {holder} holds T043"
    return True, "the answer has no decision"


@pair
def true_answers_a_doubtful_false(site, trigger):
    """gangway-8. The variable is an uncertain `false`, and then `true` again. Before the lockout it had been a good
    `false`, as any running turbine's is. In the control it had not."""
    site.found(4, register=True)
    start_server(site)
    have(site, f"put('Isolated', {not trigger}, 'Boolean')")
    follow_server(site, ITS_WORD)
    if trigger:
        until("the first retraction", lambda: retractions(site))
    send_crew(site, "T042")
    have(site, "put('Isolated', True, 'Boolean')")
    await_safe(site, "T042")
    before = retractions(site)
    have(site, "put('Isolated', False, 'Boolean', 'UncertainSensorNotAccurate')")
    until("the retraction", lambda: retractions(site) != before)
    have(site, "put('Isolated', True, 'Boolean')")
    is_safe = within(60 if trigger else 20, lambda: site.is_safe("T042", "p003"))
    return not is_safe, f"no good false was read at or after the retraction, and p003 has {seen(site, 'T042')}"


@pair
def bar_goes_to_the_first_row_that_it_could_mean(site, trigger):
    """gangway-9. Ada says that A01-02 is NOT isolated. Its row gives way to A12, and then A102 is added. In the control
    one change adds both."""
    site.found(4, register=True)
    change_register(site, turbines=TURBINES + row("A01-02", "none"))
    site.must("isolated", "A01-02", "--no-longer", *ADA, node="p002")
    first, second = row("A12", "none"), row("A102", "none")
    change_register(site, "--remove-turbine", "A01-02", turbines=TURBINES + first + ("" if trigger else second))
    if trigger:
        change_register(site, turbines=TURBINES + second)
    send_crew(site, "A102")
    it = seen(site, "A102")
    return it["state"] == "not_isolated", f"nobody has answered Ada's NOT isolated, and p003 has {it} for A102"


@pair
def other_platforms_plants_push_out_a_persons_unheeded(site, trigger):
    """gangway-10. T044's row is removed while its operator's NOT isolated waits in a cut, so that is refused. The
    farm's broker also carries the `false` of 20 running turbines of another platform, or in the control of one."""
    site.found(4, register=True)
    others = [f"B{it}" for it in range(1, 21 if trigger else 2)]
    change_register(site, turbines=TURBINES + "".join(row(it, "p002") for it in others))
    with_a_bridge(site)
    situation(site, send_crew(site, "T043")["id"], "p001")
    cut_off(site)
    said = pending(site, "isolated", "T044", "--no-longer", node="p001")
    change_register(site, "--remove-turbine", "T044", turbines=TURBINES + row(others[0], "p002"))
    for it in others:
        site.publish(f"isolated/{it}", FALSE, "-q", "1")
    waiting = lambda: site.get("/v1/pending?stale=true")["pending"]
    until("the plants' words", lambda: "keeps the retraction" in site.log("bridge"))
    heal(site)
    outcome = verdict(site, said)
    until("the alarms", lambda: not waiting() and unheeded(site))
    if barred := [it["turbine"] for it in site.get("/v1/order?after=0")["entries"] if it.get("turbine") in others]:
        return False, f"the turbines of another platform were retracted: {barred}"
    stands = within(20, lambda: "T044" in unheeded(site)) and not within(20, lambda: "T044" not in unheeded(site))
    return bool(stands), f"the operator's NOT isolated of T044 was {outcome}, and unheeded are {unheeded(site)}"


@pair
def one_plants_true_beside_anothers_false(site, trigger):
    """gangway-11. Of T042's two plants, one keeps saying NOT isolated. The other answers each retraction, or in the
    control none. It is a race with the first one's bridge."""
    site.found(4, register=True)
    lockout = send_crew(site, "T042")["id"]
    with_a_bridge(site, "--turbine", "T042")
    site.start_bridge("--isolation", "second/", "--name", "second", "--turbine", "T042")
    site.repeat("second/T042", FALSE.decode(), 8)
    until("the retraction", lambda: retractions(site))
    site.say("T042", lockout, True)
    for _ in range(25 if trigger else 5):
        if trigger:
            plant_answers(site, "T042")
        ends = time.monotonic() + 4.3
        while time.monotonic() < ends:
            if site.get("/v1/lockouts/T042").get("safe_to_board"):
                return False, "a plain read at p001 said safe to board beside a plant that says NOT isolated"
    return True, "no plain read said safe to board"


@pair
def checker_that_is_left_open_keeps_a_permit_young(site, trigger):
    """gangway-12. A permit is checked on a phone, which then sleeps for an hour. The control checks it again."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, contextlib.ExitStack() as ending:
        fleet = console_cases.Site(edges.BIN, Path(folder), ending)
        phone = fleet.open()
        until("the roster", lambda: phone.evaluate("return localStorage.rosters"))
        fleet.make_safe()
        code = until("a permit", lambda: fleet.get("lockouts/T1/permit")["code"])
        phone.visit("/console/check.html")
        phone.fill("#code", code)
        phone.tap("#check")
        phone.shows("#outcome", "The fleet granted this")
        phone.skip(60)
        if not trigger:
            phone.tap("#check")
        is_old = within(30, lambda: "Too old to board on" in phone.text("#outcome"))
        return bool(is_old), f"an hour later the page shows {phone.text('#outcome')[:60]!r}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
