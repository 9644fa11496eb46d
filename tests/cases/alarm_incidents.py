"""A NOT isolated with people aboard pages at every node, until someone has signed for each report and each person.

python3 tests/cases alarm_incidents

Ada is on T042, and her vessel is v001. The control room's node is p003.
"""

import json
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import bridges
import edges
import first_week
import stop_work
from alarm_pages import (
    ROOM,
    Receiver,
    acknowledge,
    give_the_word,
    lose_disk,
    notify,
    raised,
    say_not_isolated,
    with_a_webhook,
)
from edges import Site, until, within
from people import keys
from stop_work import do

Verdict = tuple[bool, str]
Story = Callable[[Site], Verdict]
CASES: dict[str, Story] = {}


def case(story: Story) -> Story:
    CASES[story.__name__] = story
    return story


def waiting(site: Site, node: str = ROOM) -> list[dict[str, Any]]:
    return [it for it in raised(site, node) if it["needs_acknowledgement"] and it["kind"] == "not_isolated"]


def quiet(site: Site) -> list[str]:
    return [node for node in site.nodes if not waiting(site, node)]


def cut_off(site: Site, node: str) -> None:
    bridges.cut(site, node)
    until("the cut", lambda: site.get("/v1/status", node)["state"] != "live")


def missed_story(site: Site, begin: Callable[[], object], end: Callable[[], object]) -> Verdict:
    """While the control room's node is away, T042 goes live, Ada leaves, and the report is answered."""
    receiver = with_a_webhook(site)
    begin()
    say_not_isolated(site)
    do(site, "lock-off T042 @ada")
    give_the_word(site)
    end()
    site.await_live(ROOM)
    until("a fresh read", lambda: "lockouts" in site.get("/v1/lockouts", ROOM))
    listed = until("current alarms", lambda: (it := site.get("/v1/alarms?stale=true", ROOM))["current"] and it)
    at_once = [it["people"] for it in listed["raised"] if it["needs_acknowledgement"]]
    pages = within(30, lambda: receiver.posts("raised"))
    if at_once != [["ada"]] or not pages:
        return False, f"its first current list had {listed['raised']}, and its webhook got {receiver.events()}"
    acknowledge(site, pages[0]["alarm"]["id"], ROOM)
    return bool(within(30, lambda: len(quiet(site)) == len(site.nodes))), f"after a signature, {quiet(site)} are quiet"


@case
def not_isolated_that_ends_while_a_node_is_down_pages_there(site: Site) -> Verdict:
    return missed_story(site, lambda: site.end(ROOM, signal.SIGTERM), lambda: site.start(ROOM))


@case
def not_isolated_that_ends_while_a_node_is_cut_off_pages_there(site: Site) -> Verdict:
    return missed_story(site, lambda: bridges.cut(site, ROOM), bridges.heal)


@case
def not_isolated_that_has_ended_pages_at_a_node_that_has_lost_its_disk(site: Site) -> Verdict:
    def come_back() -> None:
        # By then the fleet has a later checkpoint, and the node skips these decisions.
        time.sleep(40)
        site.start(ROOM)

    return missed_story(site, lambda: (site.end(ROOM), lose_disk(site)), come_back)


@case
def acknowledged_not_isolated_stays_quiet_at_a_node_that_has_lost_its_disk(site: Site) -> Verdict:
    receiver = with_a_webhook(site)
    say_not_isolated(site)
    acknowledge(site, receiver.await_event("raised")["alarm"]["id"])
    until("its close", lambda: "close, cat" in site.must("log", node=ROOM))
    site.end(ROOM)
    lose_disk(site)
    site.start(ROOM)
    site.await_live(ROOM)
    signer = within(30, lambda: [it["acknowledged"]["by"] for it in raised(site) if it["acknowledged"]])
    return signer == ["cat"] and not waiting(site), f"the control room has {raised(site)}"


def unseen_story(site: Site, line: str) -> Verdict:
    """Cat signs at p002, which is cut off and knows nothing of what was then decided."""
    receiver = with_a_webhook(site)
    say_not_isolated(site)
    alarm = receiver.await_event("raised")["alarm"]["id"]
    until("the alarm", lambda: waiting(site, "p002"))
    site.get("/v1/lockouts", "p002")
    cut_off(site, "p002")
    do(site, line)
    acknowledge(site, alarm)
    bridges.heal()
    site.await_live("p002")
    until("the signature", lambda: site.get("/v1/observed?prefix=p002/$alarms/acknowledgements/", ROOM)["values"])
    time.sleep(10)
    silenced = quiet(site)
    if not silenced:
        acknowledge(site, alarm)
    is_over = within(30, lambda: len(quiet(site)) == len(site.nodes))
    return not silenced and bool(is_over), f"the first signature stopped {silenced}, and the second {quiet(site)}"


@case
def acknowledgement_covers_no_lock_that_its_signer_never_saw(site: Site) -> Verdict:
    return unseen_story(site, "lock-on T042 @sam")


@case
def acknowledgement_covers_no_report_that_its_signer_never_saw(site: Site) -> Verdict:
    return unseen_story(site, "isolated T042 --no-longer @bo")


@case
def acknowledged_not_isolated_pages_again_when_the_same_person_locks_on_again(site: Site) -> Verdict:
    receiver = with_a_webhook(site)
    say_not_isolated(site)
    acknowledge(site, receiver.await_event("raised")["alarm"]["id"])
    receiver.await_event("acknowledged")
    do(site, "lock-off T042 @ada", "lock-on T042 @ada")
    return bool(within(30, lambda: not quiet(site))), f"{quiet(site)} are quiet"


@case
def second_not_isolated_at_a_cut_off_node_pages_though_the_first_is_acknowledged(site: Site) -> Verdict:
    receiver = with_a_webhook(site, "v001")
    say_not_isolated(site)
    acknowledge(site, receiver.await_event("raised")["alarm"]["id"], "v001")
    receiver.await_event("acknowledged")
    cut_off(site, "v001")
    give_the_word(site)
    site.command("isolated", "T042", "--no-longer", *keys("ada"), "--wait", 0, node="v001")
    return bool(within(30, lambda: len(receiver.posts("raised")) > 1)), f"the webhook got {receiver.events()}"


@case
def acknowledgement_at_a_node_with_a_fast_clock_covers_no_later_not_isolated(site: Site) -> Verdict:
    receiver = with_a_webhook(site)
    (clock := site.dir / "p002.clock").write_text("+25\n")
    site.end("p002", signal.SIGTERM)
    site.spawn("p002", [edges.BIN / "tidewatch", "run", "--dir", "fleet/p002"], edges.faked(clock))
    site.await_live("p002")
    say_not_isolated(site)
    first = time.monotonic()
    acknowledge(site, receiver.await_event("raised")["alarm"]["id"])
    receiver.await_event("acknowledged")
    give_the_word(site)
    time.sleep(max(0, first + 30 - time.monotonic()))
    say_not_isolated(site)
    time.sleep(15)
    return not quiet(site), f"nobody signed for the second report, and {quiet(site)} are quiet"


@case
def live_string_pages_once_names_the_live_turbine_and_outlasts_the_answer_for_the_crews_own(site: Site) -> Verdict:
    stop_work.found(site, "name,latitude,longitude,platform,groups\nT041,54,6,p001,S1\nT042,54,6,p001,S1\n")
    do(site, "lockout --group S1 @sam", "dispatch T042 C3 @sam", "isolated T041 T042", "lock-on T042 @ada")
    notify(site, (receiver := Receiver(site)).url)
    do(site, "isolated T041 --no-longer")
    receiver.await_event("raised")
    give_the_word(site)
    time.sleep(10)
    posts = [it for it in receiver.posts() if it["alarm"]]
    is_one = len({it["alarm"]["id"] for it in posts}) == 1 and "ended" not in receiver.events()
    return is_one and all("T041" in it["text"] for it in posts), f"the pages were {[it['text'] for it in posts]}"


@case
def lock_that_is_off_again_at_once_pages_if_its_turbine_has_no_report(site: Site) -> Verdict:
    names = [f"W{it:02}" for it in range(10)]
    stop_work.found(site, "name,latitude,longitude,platform\n" + "".join(f"{it},54,6,p001\n" for it in names))
    do(site, f"lockout {' '.join(names)} @sam")
    notify(site, (receiver := Receiver(site)).url)
    until("the notifier", lambda: site.get("/v1/alarms", ROOM)["current"])
    time.sleep(5)
    for name in names:
        site.must("lock-on", name, *keys("ada"), node="p001")
        site.must("lock-off", name, *keys("ada"), node="p001")

    def paged() -> list[str]:
        return sorted({it["alarm"]["turbine"] for it in receiver.posts() if it["alarm"]})

    return bool(within(20, lambda: paged() == names)), f"only {paged()} paged"


@case
def acknowledgement_of_a_dark_vessel_at_one_node_stops_every_node_until_it_goes_dark_again(site: Site) -> Verdict:
    receiver, others = with_a_webhook(site), ["p001", "p002", ROOM, "v002"]

    def paging() -> list[str]:
        return [node for node in others if any(it["needs_acknowledgement"] for it in raised(site, node))]

    site.end("v001")
    acknowledge(site, receiver.await_event("raised")["alarm"]["id"])
    time.sleep(10)
    is_quiet = within(30, lambda: not paging())
    site.start("v001")
    receiver.await_event("ended")
    site.end("v001")
    is_paged = within(90, lambda: paging() == others)
    return bool(is_quiet and is_paged), f"the signature stopped all: {is_quiet}. {paging()} page for the second time"


@case
def not_isolated_pages_for_people_who_were_seen_on_the_turbine_with_no_lock(site: Site) -> Verdict:
    first_week.found(site)
    notify(site, (receiver := Receiver(site)).url)
    do(site, "lockout T042 @sam", "transfer ada bo --to T042 @sam", "isolated T042 --no-longer")
    if not within(30, lambda: not quiet(site)):
        return False, f"{quiet(site)} page nobody"
    alarm = receiver.await_event("raised")["alarm"]
    listed = [it["people"] for it in site.get("/v1/alarms", ROOM)["alarms"]]
    acknowledge(site, alarm["id"])
    is_quiet = within(30, lambda: len(quiet(site)) == len(site.nodes))
    do(site, "transfer ada bo --to v001 @sam")
    receiver.await_event("ended")
    holds = bool(is_quiet) and [alarm["people"]] == listed == [["ada", "bo"]]
    return holds, f"the page said {alarm['summary']!r}, and after a signature {quiet(site)} are quiet"


def processor_seconds(site: Site, node: str) -> float:
    with open(f"/proc/{site.running[node].pid}/stat") as stat:
        return sum(map(int, stat.read().rpartition(")")[2].split()[11:13])) / 100


def decide(site: Site, request: dict[str, str], person: str) -> None:
    """Does not wait for the verdict."""
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex((site.dir / f"fleet/people/{person}.key").read_text()))

    def is_taken() -> bool:
        status, body = site.call("POST", "/v1/drafts", request)
        if status == 201:
            draft = json.loads(body)
            signature = key.sign(b"tidewatch\x07" + bytes.fromhex(draft["fleet"] + draft["id"])).hex()
            signing = {"person": person, "signature": signature}
            status, _ = site.call("POST", f"/v1/drafts/{draft['id']}/signatures", signing)
        return status == 200

    until(f"room for {request}", is_taken, 120)


@case
def two_hundred_stops_of_a_large_group_cost_a_node_little_more_than_one_stop(site: Site) -> Verdict:
    """The node works its alarms out on the thread that votes, where a NOT isolated must wait for that."""
    numbers, register = range(600), dict(first_week.REGISTER)
    register["turbines.csv"] = "name,latitude,longitude,platform,groups\n"
    register["turbines.csv"] += "".join(f"W{it},54,6,p001,north\n" for it in numbers)
    register["crews.csv"] += "".join(f"K{it},v001\n" for it in numbers)
    register["people.csv"] += "".join(f"s{it},Lead,supervisor,,\n" for it in range(32))
    first_week.found(site, register)

    def order(requests: list[dict[str, str]]) -> None:
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda it: decide(site, it[1], f"s{it[0] % 32}"), enumerate(requests)))
        until("every verdict", lambda: not site.get("/v1/pending?stale=true")["pending"], 240)

    def cost_after(requests: list[dict[str, str]]) -> float:
        order(requests)
        time.sleep(5)
        before = processor_seconds(site, "p002")
        time.sleep(20)
        return processor_seconds(site, "p002") - before

    crews = [{"kind": "lockout_and_dispatch", "turbine": f"W{it}", "crew": f"K{it}"} for it in numbers]
    stops = [{"kind": "stop_work", "group": "north", "reason": f"gale {it}"} for it in range(200)]
    # A stop that overtook a crew's request would have it refused.
    order(crews)
    one, many = cost_after(stops[:1]), cost_after(stops[1:])
    count = sum(it["kind"] == "work_stopped" for it in raised(site, "p002"))
    return count == len(stops) and many < 3 * one, f"in 20 s, one stop took {one:.1f} s, and {count} took {many:.1f} s"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
