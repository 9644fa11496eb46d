"""The real Alertmanager, set up as the guide says, pages at once for each alarm, and keeps no alert past its end.

python3 tests/cases alertmanager_alerts
"""

import signal
import sys
import time

import edges
import first_week
from alarm_pages import ROOM, Alertmanager, acknowledge, calm, give_the_word, lose_disk, raised, say_not_isolated
from certificate_trust import clock_at
from edges import until, within
from page_delivery import last_logged, notify
from people import keys

CASES = {}
BOTH = ["TidewatchAlarmStands", "TidewatchUnacknowledged"]


def case(story):
    CASES[story.__name__] = story
    return story


def notify_it(site, manager, *flags, **settings):
    return notify(site, manager.url, "--format", "alertmanager", *flags, **settings)


def paged(manager):
    """The labels of each alert that the pager was told is firing."""
    alerts = [it["labels"] for page in manager.pages() for it in page["alerts"] if it["status"] == "firing"]
    return [it for at, it in enumerate(alerts) if it not in alerts[:at]]


def await_page(manager):
    return until("a page", lambda: paged(manager), 120)[0]


@case
def second_not_isolated_and_a_further_person_each_page_at_once(site):
    calm(site)
    notify_it(site, manager := Alertmanager(site))
    say_not_isolated(site)
    acknowledge(site, await_page(manager)["id"])
    give_the_word(site)
    until("its end", lambda: manager.firing() == [])
    before = len(paged(manager))
    say_not_isolated(site)
    steps = {"the second report": bool(within(30, lambda: len(paged(manager)) > before))}
    site.must("lock-on", "T042", *keys("bo"), node="p001")
    names_bo = lambda: any("bo" in it["annotations"].get("people", "") for it in manager.pages()[-1]["alerts"])
    steps["the further person"] = bool(within(30, names_bo))
    steps["one alert of each"] = bool(within(30, lambda: manager.firing() == BOTH))
    steps["still firing"] = manager.pages()[-1]["status"] == "firing"
    return all(steps.values()), f"these held: {steps}. The pager was told of {paged(manager)}"


def wrong_clock_story(site, date):
    calm(site)
    notify_it(site, manager := Alertmanager(site), **clock_at(site, date))
    say_not_isolated(site)
    if not within(60, lambda: paged(manager)):
        return False, f"nobody was paged, and the notifier logged {last_logged(site)}"
    acknowledge(site, paged(manager)[0]["id"])
    give_the_word(site)
    return bool(within(60, lambda: not manager.firing())), f"after the alarm's end, {manager.firing()} fire"


@case
def notifier_whose_clock_is_unset_fires_and_ends_alerts(site):
    return wrong_clock_story(site, "@1970-01-02 00:00:00")


@case
def notifier_whose_clock_is_a_month_fast_fires_and_ends_alerts(site):
    return wrong_clock_story(site, "+30d")


@case
def notifier_that_starts_before_its_node_pages_that_it_is_blind_until_the_node_is_back(site):
    first_week.found(site)
    site.end(ROOM, signal.SIGTERM)
    notify_it(site, manager := Alertmanager(site))
    if not within(120, lambda: paged(manager)):
        return False, f"nobody was paged, though {manager.firing()} fire"
    site.start(ROOM)
    holds = within(90, lambda: not manager.firing()) and paged(manager)[0]["alertname"] == "TidewatchBlind"
    return bool(holds), f"the pager was told of {paged(manager)}. With the node back, {manager.firing()} fire"


@case
def acknowledgement_ends_the_alert_of_a_mass_bar_whose_first_turbine_has_changed(site):
    register = dict(first_week.REGISTER)
    register["turbines.csv"] += "".join(f"W{it},54,6,p001,true\n" for it in range(10, 30))
    first_week.found(site, register)
    notify_it(site, manager := Alertmanager(site))
    site.must("isolated", *(f"W{it}" for it in range(11, 28)), "--no-longer", node="p002")
    alarm = await_page(manager)["id"]
    site.must("isolated", "W10", "--no-longer", node="p002")
    time.sleep(5)
    acknowledge(site, alarm)
    until("the signature to count", lambda: not any(it["needs_acknowledgement"] for it in raised(site)))
    return bool(within(30, lambda: manager.firing() == BOTH[:1])), f"after the signature, {manager.firing()} fire"


@case
def alerts_end_though_their_alarm_ended_while_the_notifiers_machine_was_replaced(site):
    calm(site)
    notify_it(site, manager := Alertmanager(site))
    say_not_isolated(site)
    alarm = await_page(manager)["id"]
    site.end("notify")
    site.end(ROOM)
    acknowledge(site, alarm)
    give_the_word(site)
    lose_disk(site)
    site.start(ROOM)
    notify_it(site, manager)
    until("the control room to be sure", lambda: site.get("/v1/alarms?stale=true", ROOM)["current"])
    return bool(within(60, lambda: not manager.firing())), f"after the alarm's end, {manager.firing()} fire"


@case
def trial_page_reaches_the_pager_and_ends_by_itself(site):
    site.found(1)
    code = notify_it(site, manager := Alertmanager(site), "--test", node="p001").wait()
    name = await_page(manager)["alertname"]
    has_ended = within(30, lambda: not manager.firing())
    return (code, name) == (0, "TidewatchTest") and bool(has_ended), f"it gave {code}, and {manager.firing()} fire"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
