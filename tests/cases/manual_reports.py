"""A manual report never stands in for a plant, and two people can prove a turbine dead from two nodes.

python3 tests/cases manual_reports

The fleet is that of stop_work.py. In each story T042 is p001's, and its plant speaks over MQTT.
"""

import re
import shutil
import signal
import sys
import time

import bridges
import edges
from connectors_cases import retractions
from edges import WORDS, until, within
from first_week import sheets
from people import expect
from stop_work import FINAL, HEADER, PENDING, REFUSED, attempt, do, found, says

CASES = {}
FALSE = '{"isolated":false}'


def case(story):
    CASES[story.__name__] = story
    return story


def pair(story):
    """A story, and its control, which is told without the trigger."""
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)


def with_a_bridge(site, *flags):
    found(site)
    site.start_broker()
    site.start_bridge(*WORDS, *flags)


def plant_runs(site):
    site.repeat("isolated/T042", FALSE)
    until("the plant's NOT isolated", lambda: retractions(site))


def lockout(site):
    return site.get("/v1/lockouts/T042")["lockout"]


def report_by_hand(site, node="p001"):
    """It names the last NOT isolated, as the command tells its user to."""
    after = site.get("/v1/lockouts/T042", node)["lockout"]["retraction"]
    return attempt(site, "isolated T042" + f" --after {after}" * bool(after), node)[0]


def gives_a_permit(site, seconds=10):
    return bool(within(seconds, lambda: site.call("GET", "/v1/lockouts/T042/permit", node="p003")[0] == 200))


def alarms(site):
    return [it["kind"] for it in site.get("/v1/alarms", "p003")["alarms"]]


def bridge_is_missed(site):
    site.end("bridge")
    time.sleep(12)


@pair
def manual_report_gives_no_permit_beside_a_running_plant_whose_bridge_has_died(site, trigger):
    with_a_bridge(site)
    plant_runs(site)
    if trigger:
        bridge_is_missed(site)
    do(site, "lockout T042 --crew C3 @sam")
    report_by_hand(site)
    return expect(("a permit", gives_a_permit(site), False))


@case
def manual_report_does_not_end_the_alarm_of_a_crew_whose_bridge_has_died(site):
    with_a_bridge(site)
    do(site, "lockout T042 --crew C3 @sam")
    site.say("T042", lockout(site)["id"], True)
    do(site, "board T042 @ada")
    site.end("bridge")
    until("the alarm", lambda: "isolation_unknown" in alarms(site))
    return expect(
        ("the manual report", report_by_hand(site), FINAL),
        ("a permit", gives_a_permit(site), False),
        ("the alarms", alarms(site), ["isolation_unknown"]),
        says(site, "lockouts T042", FINAL, "Otherwise prove it dead"),
    )


@pair
def manual_report_gives_no_permit_for_a_declared_plant_whose_bridge_has_never_reached_its_node(site, trigger):
    """In the control the register says that T042 has no plant, and a manual report is enough."""
    found(site, HEADER.replace("\n", ",plant\n") + f"T042,54.3,6.2,p001,,{'yes' if trigger else 'no'}\n")
    do(site, "lockout T042 --crew C3 @sam", "isolated T042")
    return expect(("a permit", gives_a_permit(site, 10 if trigger else 60), not trigger))


@case
def manual_report_gives_no_permit_just_after_a_running_plants_bridge_has_lost_its_notes(site):
    """The plant's next `false` never comes, so no repeat can win the race with the report."""
    with_a_bridge(site, "--notes", "notes")
    do(site, "lockout T042 --crew C3 @sam")
    site.publish("isolated/T042", FALSE.encode(), "-q", "1")
    until("the plant's NOT isolated", lambda: retractions(site))
    site.end("bridge", signal.SIGTERM)
    shutil.rmtree(site.dir / "notes")
    site.start_bridge(*WORDS, "--notes", "notes")
    time.sleep(2)
    report_by_hand(site)
    return expect(("a permit", gives_a_permit(site), False))


@case
def manual_report_gives_no_permit_at_a_new_platform_while_the_plants_former_platform_is_cut_off(site):
    with_a_bridge(site)
    plant_runs(site)
    sheets(site, "moved", {"turbines.csv": HEADER + "T042,54.3,6.2,p002,\n"})
    do(site, "register change --register moved @cat @cy", "lockout T042 --crew C3 @sam", node="p002")
    site.end("p001")
    time.sleep(35)
    site.await_live("p002")
    return expect(("the manual report", report_by_hand(site, "p002"), FINAL), ("a permit", gives_a_permit(site), False))


@case
def lockout_of_a_running_turbine_shows_its_plants_bar_and_pages_only_once_a_lock_is_on(site):
    with_a_bridge(site)
    plant_runs(site)
    do(site, "lockout T042 --crew C3 @sam")
    bridge_is_missed(site)
    checks = [
        ("its state", site.get("/v1/lockouts/T042", "p003")["isolation_state"]["state"], "not_isolated"),
        ("the alarms with the crew alongside", alarms(site), []),
        says(site, "isolated T042", REFUSED, "superseded"),
        says(site, "prove-dead T042 --for 60 @sam @cat", REFUSED, "superseded", "v001"),
        says(site, "lock-on T042 @ada", FINAL),
    ]
    until("the alarm", lambda: "not_isolated" in alarms(site))
    return expect(*checks)


@case
def crew_boards_a_turbine_whose_plant_goes_off_with_it_on_a_proving_that_is_countersigned_ashore(site):
    with_a_bridge(site)
    plant_runs(site)
    do(site, "lockout T042 --crew C3 @sam", node="v001")
    site.hush()
    # The bridge objects for 30 s after its plant's last `false`.
    time.sleep(35)
    proving = f"prove-dead T042 --for 60 --after {lockout(site)['retraction']} @sam --wait 0"
    code, printed = attempt(site, proving, "v001")
    draft = re.search(r"at any node: tidewatch sign (\w+)", printed)[1]
    began = time.monotonic()
    until("the draft ashore", lambda: site.get("/v1/drafts", "p003")["drafts"])
    shown_after = time.monotonic() - began
    checks = [
        ("the supervisor's command", code, PENDING),
        says(site, f"sign {draft} @sue --yes --wait 0", PENDING, "not_controller", "p003"),
        says(site, f"sign {draft} @cat --yes", FINAL, "sam has ISOLATED T042 and PROVED IT DEAD", "p003"),
    ]
    print(f"Shown ashore after {shown_after:.1f} s, and final after {time.monotonic() - began:.1f} s.")
    do(site, "board T042 @ada --wait 120", node="v001")
    permit = site.get("/v1/lockouts/T042/permit", "v001")
    return expect(
        *checks,
        ("the provers", [permit["proved_dead"][it] for it in ("by", "countersigned_by")], ["sam", "cat"]),
        ("the drafts ashore", site.get("/v1/drafts", "p003")["drafts"], []),
    )


@case
def proving_that_was_withdrawn_aboard_can_not_be_countersigned_ashore(site):
    found(site)
    do(site, "lockout T042 --crew C3 @sam")
    draft = re.search(r"tidewatch sign (\w+)", attempt(site, "prove-dead T042 --for 60 @sam --wait 0", "v001")[1])[1]
    until("the draft ashore", lambda: site.get("/v1/drafts", "p003")["drafts"])
    bridges.cut(site, "v001")
    site.call("POST", f"/v1/drafts/{draft}/withdrawal", {}, "v001")
    code = attempt(site, f"sign {draft} @cat --yes --wait 1", "p003")[0]
    bridges.heal()
    until("the draft's end ashore", lambda: not site.get("/v1/drafts", "p003")["drafts"], 120)
    return expect(("the controller's command", code, PENDING), ("a permit", gives_a_permit(site, 5), False))


@case
def manual_report_is_enough_again_once_the_controllers_say_that_the_plant_is_gone(site):
    with_a_bridge(site)
    plant_runs(site)
    site.hush()
    bridge_is_missed(site)
    sheets(site, "gone", {"turbines.csv": HEADER.replace("\n", ",plant\n") + "T042,54.3,6.22,p001,,no\n"})
    checks = [
        says(site, "register show", FINAL, "These have a plant: T042."),
        says(site, "register apply gone @cat @cy", FINAL, "T042 has NO PLANT any more"),
    ]
    do(site, "lockout T042 --crew C3 @sam", "isolated T042")
    return expect(*checks, ("a permit", gives_a_permit(site, 60), True))


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
