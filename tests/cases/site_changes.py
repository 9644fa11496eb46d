"""A plant's or a person's NOT isolated still counts when the register, the bridges or the platform change under it.

    python3 tests/cases --programs target/debug site_changes

They are played on the site of edges.py. A case named *_control tells the same story without its trigger.
"""

import json
import os
import shutil
import signal
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest import mock

import boarding_cases
import bridges
import connectors_cases
import edges
import people
from boarding_cases import (
    CAT,
    CY,
    TURBINES,
    await_safe,
    change_register,
    cut_off,
    heal,
    never_safe,
    permits_while,
    plant_answers,
    plant_says_not_isolated,
    prove_dead,
    seen,
    send_crew,
    situation,
    with_a_bridge,
)
from edges import ADA, SAM, WORDS, until, within
from field_gateways import Link

CASES = {}
FALSE = b'{"isolated":false}'


def case(story):
    CASES[story.__name__] = story
    return story


def pair(story):
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)
    return story


def put_row(site, turbine, platform):
    change_register(site, turbines=TURBINES + f"{turbine},54.4,6.4,{platform},true\n")
    for node in site.nodes:
        site.get("/v1/lockouts", node)


def supervisor_gives_the_word(site, turbine, node):
    after = situation(site, turbine, node)["lockout"]["retraction"]
    return site.command("isolated", turbine, *(["--after", after] if after else []), *SAM, node=node)


def start_another_bridge(site, name, node, *work, broker=None):
    token = site.must("token", "issue", name, "--role", "telemetry", "--dir", f"fleet/{node}").split()[0]
    env = {
        "TIDEWATCH_URL": f"http://{site.nodes[node]['api']}",
        "TIDEWATCH_TOKEN": token,
        "XDG_STATE_HOME": str(site.dir / name),
    }
    site.spawn(
        name, [edges.BIN / "tidewatch", "mqtt", "--broker", broker or "{}:{}".format(*site.broker_at), *work], env
    )
    until(name, lambda: "subscribed" in site.log(name))


def restart_bridge(site, *flags):
    site.end("bridge", signal.SIGTERM)
    site.start_bridge(*WORDS, *flags)


def stays_unsafe(site, turbine, story):
    """The first ten seconds are for a bridge to retract a word that its plant contradicts."""
    time.sleep(10)
    return never_safe(site, turbine, story, 10)


def becomes_safe(site, turbine, story):
    within(60, lambda: site.is_safe(turbine, "p003"))
    it, lockout = seen(site, turbine), situation(site, turbine)["lockout"]
    return it["safe"], f"{story}. p003 has {it} for {turbine}, reported by {lockout.get('reported_by')}"


# The register changes


@pair
def false_under_a_turbines_former_name_counts_at_a_bridge_that_has_kept_running(site, trigger):
    """T042 is renamed, and its plant keeps its topic. The control's bridge is restarted after the change."""
    with_a_bridge(site)
    change_register(site, "--remove-turbine", "T042", turbines=TURBINES + "WTG7,54.3,6.2,p001,true\n")
    if not trigger:
        restart_bridge(site)
    send_crew(site, "WTG7")
    time.sleep(15)
    site.must("isolated", "WTG7", node="p001")
    await_safe(site, "WTG7")
    plant_says_not_isolated(site, "T042")
    return stays_unsafe(site, "WTG7", "its plant says NOT isolated under its former name")


@pair
def word_at_a_turbines_new_platform_is_retracted_by_its_plant_at_the_former_one(site, trigger):
    """The trigger's bridge is restarted after the move, so it has never known the turbine as its own."""
    with_a_bridge(site)
    put_row(site, "T042", "p002")
    if trigger:
        restart_bridge(site)
    send_crew(site, "T042")
    plant_says_not_isolated(site, "T042")
    until("the retraction", lambda: seen(site, "T042")["state"] == "not_isolated")
    code, _ = supervisor_gives_the_word(site, "T042", "p002")
    return stays_unsafe(site, "T042", f"its plant says NOT isolated at p001, and a word at p002 gave {code}")


@pair
def moved_turbine_gets_no_permit_while_its_plant_says_not_isolated(site, trigger):
    """The plant repeats itself every 9 s. The control's turbine stays with the bridge's platform."""
    with_a_bridge(site)
    platform = "p002" if trigger else "p001"
    put_row(site, "T042", platform)
    restart_bridge(site)
    send_crew(site, "T042")
    site.publish("isolated/T042", FALSE, "-q", "1")
    site.repeat("isolated/T042", FALSE.decode(), every_s=9)
    spans = []

    def give_words(got):
        for _ in range(3):
            until("the retraction", lambda: seen(site, "T042")["state"] == "not_isolated")
            time.sleep(2)
            supervisor_gives_the_word(site, "T042", platform)
            began = time.monotonic()
            within(30, lambda: seen(site, "T042")["state"] == "not_isolated")
            spans.append(round(time.monotonic() - began, 1))

    got = permits_while(site, "T042", give_words)
    return not any(got.values()), f"the plant said NOT isolated throughout, and plain reads got {got} in {spans} s"


@pair
def false_counts_at_a_bridge_that_names_a_turbine_of_another_platform(site, trigger):
    """By a slip, T042's bridge has the address and a token of p002. The control's has p001's."""
    site.found(4, register=True)
    site.start_broker()
    start_another_bridge(site, "bridge", "p002" if trigger else "p001", *WORDS, "--turbine", "T042")
    send_crew(site, "T042")
    time.sleep(5)
    site.must("isolated", "T042", node="p001")
    await_safe(site, "T042")
    plant_says_not_isolated(site, "T042")
    return stays_unsafe(site, "T042", "its plant says NOT isolated to a bridge that names it")


@pair
def false_ends_the_proving_of_a_turbine_with_no_platform(site, trigger):
    """The bridge names T050 either way. The control's row has the bridge's platform."""
    site.found(4, register=True)
    put_row(site, "T050", "none" if trigger else "p001")
    site.start_broker()
    site.start_bridge(*WORDS, "--turbine", "T050")
    send_crew(site, "T050")
    prove_dead(site, "T050", 3600)
    await_safe(site, "T050")
    plant_says_not_isolated(site, "T050")
    return stays_unsafe(site, "T050", "its plant says NOT isolated to a bridge that names it")


@pair
def plant_makes_a_moved_turbine_safe_on_a_broker_that_both_platforms_share(site, trigger):
    """The turbine runs, is locked out, and is isolated. The control's turbine has always been p002's."""
    with_a_bridge(site)
    turbine = "T042" if trigger else "T054"
    put_row(site, turbine, "p002")
    restart_bridge(site)
    start_another_bridge(site, "second", "p002", *WORDS)
    plant_says_not_isolated(site, turbine)
    send_crew(site, turbine)
    time.sleep(10)
    site.hush()
    for _ in range(8):
        plant_answers(site, turbine)
        if within(5, lambda: site.is_safe(turbine, "p003")):
            break
    it, lockout = seen(site, turbine), situation(site, turbine)["lockout"]
    return it["safe"], f"its plant says isolated. p003 has {it}, reported by {lockout.get('reported_by')}"


@pair
def one_false_counts_for_a_turbine_that_came_in_a_cut_though_the_node_restarts(site, trigger):
    """The cut-off platform believes that T054 is p002's. The control's node is not restarted."""
    with_a_bridge(site)
    put_row(site, "T054", "p002")
    cut_off(site)
    change_register(site, turbines=TURBINES + "T054,54.4,6.4,p001,true\n")
    send_crew(site, "T054")
    prove_dead(site, "T054", 3600)
    site.publish("isolated/T054", FALSE, "-q", "1")
    time.sleep(5)
    if trigger:
        site.end("p001")
        site.end("bridge")
        site.start("p001")
        until("p001 to answer", lambda: site.get("/v1/status"))
        site.start_bridge(*WORDS)
    heal(site)
    return stays_unsafe(site, "T054", "its plant said NOT isolated once, after the proving")


@pair
def persons_not_isolated_outlasts_its_turbines_row(site, trigger):
    """The row is removed and added again. The control's row stays."""
    with_a_bridge(site)
    site.must("isolated", "T042", "--no-longer", node="p004")
    if trigger:
        site.must("register", "change", "--remove-turbine", "T042", *CAT, *CY, node="p002")
    put_row(site, "T042", "p001")
    send_crew(site, "T042")
    plant_answers(site, "T042")
    return stays_unsafe(site, "T042", "an operator said NOT isolated, and only the plant has spoken since")


@pair
def register_that_arrives_late_keeps_a_persons_not_isolated(site, trigger):
    """The operator spells the turbine T42. In the control nobody says NOT isolated, so the plant's word counts."""
    site.found(4)
    site.start_broker()
    site.start_bridge(*WORDS, "--turbine", "T042")
    if trigger:
        site.must("isolated", "T42", "--no-longer", node="p004")
    (site.dir / "register").mkdir()
    for name, text in edges.REGISTER.items():
        (site.dir / "register" / name).write_text(text)
    (site.dir / "fleet/people").mkdir(exist_ok=True)
    rows = []
    for row in edges.REGISTER["people.csv"].splitlines()[1:]:
        key = f"fleet/people/{row.split(',')[0]}.key"
        site.must("new", "person", key)
        rows.append(row + (site.dir / f"{key}.pub").read_text().strip() + "\n")
    (site.dir / "register/people.csv").write_text(boarding_cases.PEOPLE + "".join(rows))
    people.enact(site, "register", "--register", "register", "--domain", "localhost")
    send_crew(site, "T042")
    plant_answers(site, "T042")
    if trigger:
        return stays_unsafe(site, "T042", "an operator said NOT isolated, and only the plant has spoken since")
    return becomes_safe(site, "T042", "its plant says isolated")


# Bridges and brokers


@case
def word_by_hand_does_not_count_beside_a_deaf_bridge_while_a_second_bridge_listens(site):
    """T042's plant is at the first bridge, which loses its broker."""
    site.found(4, register=True)
    site.start_broker()
    link = Link(site)
    link.start_bridge(site, *WORDS, "--turbine", "T042")
    with_its_own_broker(site, "--name", "second")
    send_crew(site, "T042")
    link.cut()
    time.sleep(10)
    plant_says_not_isolated(site, "T042")

    def give_words(_):
        for _ in range(4):
            site.command("isolated", "T042", node="p001")
            time.sleep(5)

    got = permits_while(site, "T042", give_words)
    return not any(got.values()), f"its plant said NOT isolated to a deaf bridge, and plain reads got {got}"


def with_its_own_broker(site, *flags):
    host = f"{site.block}.210"
    (site.dir / "second.conf").write_text(f"user root\nallow_anonymous true\nlistener 1883 {host}\n")
    site.spawn("second broker", ["mosquitto", "-c", "second.conf"])
    start_another_bridge(site, "second", "p001", *WORDS, "--turbine", "T043", *flags, broker=f"{host}:1883")


@case
def plant_makes_its_turbine_safe_beside_a_second_bridge_and_after_that_restarts(site):
    with_a_bridge(site, "--turbine", "T042")
    with_its_own_broker(site, "--name", "second")
    send_crew(site, "T042")
    plant_answers(site, "T042")
    if not (verdict := becomes_safe(site, "T042", "its plant says isolated"))[0]:
        return verdict
    site.end("second broker")
    await_safe(site, "T042", False)
    site.spawn("second broker", ["mosquitto", "-c", "second.conf"])
    return becomes_safe(site, "T042", "the second bridge has its broker again")


@pair
def true_does_not_overrule_a_repeated_false_of_another_topic_when_the_broker_restarts(site, trigger):
    """T042/breaker says false every 9 s, and T042 says true every second. The control's broker keeps running."""
    with_a_bridge(site)
    lockout = send_crew(site, "T042")["id"]
    site.publish("isolated/T042/breaker", FALSE, "-q", "1")
    site.repeat("isolated/T042/breaker", FALSE.decode(), every_s=9)
    until("the retraction", lambda: seen(site, "T042")["state"] == "not_isolated")

    def answer_each_retraction(_):
        for second in range(40):
            if trigger and second % 13 == 3:
                site.end("broker", signal.SIGTERM)
                site.start_broker()
            after = situation(site, "T042", "p001")["lockout"]["retraction"]
            site.publish("isolated/T042", json.dumps({"lockout": lockout, "after": after, "isolated": True}).encode())
            time.sleep(1)

    got = permits_while(site, "T042", answer_each_retraction)
    return not any(got.values()), f"the breaker's topic said false throughout, and plain reads got {got}"


@pair
def word_by_hand_gives_no_permit_between_a_plants_falses_after_its_broker_restarts(site, trigger):
    """The plant repeats itself every 9 s. The control's broker keeps running."""
    with_a_bridge(site)
    send_crew(site, "T042")
    site.publish("isolated/T042", FALSE, "-q", "1")
    site.repeat("isolated/T042", FALSE.decode(), every_s=9)

    def give_words(_):
        for _ in range(4):
            until("the retraction", lambda: seen(site, "T042")["state"] == "not_isolated")
            if trigger:
                site.end("broker", signal.SIGTERM)
                site.start_broker()
            time.sleep(3)
            supervisor_gives_the_word(site, "T042", "p001")
            time.sleep(3)

    got = permits_while(site, "T042", give_words)
    return not any(got.values()), f"the plant said NOT isolated throughout, and plain reads got {got}"


@pair
def word_by_hand_gives_no_permit_between_a_plants_falses_after_its_bridge_restarts(site, trigger):
    """The plant would repeat its `false` 9 s after each restart. The control's bridge keeps running."""
    with_a_bridge(site)
    send_crew(site, "T042")

    def give_words(_):
        for how in signal.SIGTERM, signal.SIGKILL:
            site.publish("isolated/T042", FALSE, "-q", "1")
            until("the retraction", lambda: seen(site, "T042")["state"] == "not_isolated")
            if trigger:
                site.end("bridge", how)
                site.start_bridge(*WORDS)
            time.sleep(2)
            supervisor_gives_the_word(site, "T042", "p001")
            time.sleep(4)

    got = permits_while(site, "T042", give_words)
    return not any(got.values()), f"the plant said NOT isolated throughout, and plain reads got {got}"


@pair
def word_by_hand_gives_no_permit_after_a_plants_false_though_its_bridge_is_slow_to_retract(site, trigger):
    """The bridge is paused from just before the word, for less time than its report counts. The control's runs on."""
    with_a_bridge(site)
    send_crew(site, "T042")
    site.publish("isolated/T042", FALSE, "-q", "1")
    until("the retraction", lambda: seen(site, "T042")["state"] == "not_isolated")
    time.sleep(5)

    def give_a_word(_):
        if trigger:
            site.running["bridge"].send_signal(signal.SIGSTOP)
        supervisor_gives_the_word(site, "T042", "p001")
        time.sleep(3)
        site.running["bridge"].send_signal(signal.SIGCONT)

    got = permits_while(site, "T042", give_a_word)
    return not any(got.values()), f"the plant's last word was NOT isolated, and plain reads got {got}"


@pair
def true_does_not_overrule_a_false_of_another_topic_when_the_bridge_restarts(site, trigger):
    """T042/breaker has just said false, and T042 says true every second. The control's bridge keeps running."""
    with_a_bridge(site)
    lockout = send_crew(site, "T042")["id"]
    site.publish("isolated/T042/breaker", FALSE, "-q", "1")
    until("the retraction", lambda: seen(site, "T042")["state"] == "not_isolated")
    if trigger:
        restart_bridge(site)

    def answer_each_retraction(_):
        for _ in range(8):
            after = situation(site, "T042", "p001")["lockout"]["retraction"]
            site.publish("isolated/T042", json.dumps({"lockout": lockout, "after": after, "isolated": True}).encode())
            time.sleep(1)

    got = permits_while(site, "T042", answer_each_retraction)
    return not any(got.values()), f"the breaker's topic last said false, and plain reads got {got}"


@pair
def former_platforms_running_bridge_lets_go_of_a_turbine_whose_plant_has_left(site, trigger):
    """The plant's last message at the former broker is a `false`. The control's bridge is restarted after the move."""
    with_a_bridge(site)
    site.publish("isolated/T042", FALSE, "-q", "1")
    put_row(site, "T042", "p002")
    if not trigger:
        restart_bridge(site)
    send_crew(site, "T042")
    time.sleep(35)
    before = connectors_cases.retractions(site)
    after = situation(site, "T042", "p002")["lockout"]["retraction"]
    site.must("isolated", "T042", *(["--after", after] if after else []), node="p002")
    time.sleep(10)
    if (now := connectors_cases.retractions(site)) != before:
        return False, f"the former bridge retracted a manual report: the retractions were {before}, and are {now}"
    connectors_cases.prove_dead(site)
    time.sleep(10)
    it = seen(site, "T042")
    return it["safe"], f"the plant left 45 s ago, and the turbine was proved dead. p003 has {it}"


@pair
def former_platforms_running_bridge_bars_no_turbine_that_left_over_a_month_ago(site, trigger):
    """Both platforms share a broker. The control's first bridge is restarted after the move."""
    site.found(4, register=True)
    (clock := site.dir / "clock").write_text("+0\n")
    for node in site.nodes:
        site.end(node, signal.SIGTERM)
        site.spawn(node, [edges.BIN / "tidewatch", "run", "--dir", f"fleet/{node}"], edges.faked(clock))
        site.await_live(node)
    site.start_broker()
    site.start_bridge(*WORDS)
    put_row(site, "T042", "p002")
    if not trigger:
        restart_bridge(site)
    start_another_bridge(site, "second", "p002", *WORDS)
    send_crew(site, "T042")
    month_s = 31 * 86400
    clock.write_text(f"+{month_s}\n")
    later = datetime.now(UTC) + timedelta(seconds=month_s - 600)
    time.sleep(3)
    with mock.patch.dict(os.environ, edges.faked(clock)):
        people.enact(site, "set-time")
    time.sleep(10)
    site.publish("isolated/T042", FALSE, "-q", "1")
    until("the retraction", lambda: seen(site, "T042")["state"] == "not_isolated")
    if datetime.fromisoformat(situation(site, "T042")["lockout"]["isolation"]["time"]) < later:
        raise edges.Unplayable("the month has not passed")
    time.sleep(5)
    plant_answers(site, "T042")
    return becomes_safe(site, "T042", "its plant says isolated")


# The nodes


@pair
def word_by_hand_just_after_a_lost_disk_does_not_count_beside_a_deaf_bridge(site, trigger):
    """The control's node only restarts."""
    site.found(4, register=True)
    site.start_broker()
    link = Link(site)
    link.start_bridge(site, *WORDS)
    send_crew(site, "T042")
    link.cut()
    plant_says_not_isolated(site, "T042")
    time.sleep(5)
    site.end("p001")
    if trigger:
        shutil.rmtree(site.dir / "fleet/p001/data")
    site.start("p001")
    until("the word", lambda: site.command("isolated", "T042", node="p001")[0] == 0)
    return stays_unsafe(site, "T042", "its plant says NOT isolated to a deaf bridge")


@pair
def refounded_fleet_is_safe_on_a_plants_new_word_unless_a_person_has_said_not_isolated(site, trigger):
    """The NOT isolated is pending at p002 when half of the fleet is lost."""
    with_a_bridge(site)
    send_crew(site, "T042")
    plant_answers(site, "T042")
    await_safe(site, "T042")
    until("a certificate", lambda: (it := site.get("/v1/status"))["certified_position"] >= it["position"])
    genesis = "--genesis", "fleet/genesis.json"
    site.must("refound", "draft", "new.json", *genesis, "--lost", "p003", "p004", node="p001")
    site.end("p003")
    site.end("p004")
    if trigger:
        site.command("isolated", "T042", "--no-longer", "--wait", 1, node="p002")
    for node in "p001", "p002":
        site.end(node, signal.SIGTERM)
        site.must("refound", "extend", "new.json", "--dir", f"fleet/{node}")
    for steward in sorted((site.dir / "fleet/stewards").glob("*.key"))[:2]:
        site.must("refound", "approve", "new.json", "--key", steward, *genesis, "--accept-risk")
    for node in "p001", "p002":
        site.must("refound", "adopt", "new.json", "--dir", f"fleet/{node}")
        site.start(node)
    site.await_live("p001")
    site.await_live("p002")
    on_the_old_word = within(10, lambda: site.is_safe("T042", "p002"))
    plant_answers(site, "T042")
    on_a_new_word = within(30, lambda: site.is_safe("T042", "p002"))
    holds = not on_the_old_word and bool(on_a_new_word) != trigger
    return holds, f"safe on the old word: {on_the_old_word}, and on a new word: {on_a_new_word}"


@case
def proving_lapses_at_nodes_whose_clocks_are_a_day_wrong(site):
    site.found(4, register=True)
    for node, offset in ("p003", "-86400"), ("p004", "+86400"):
        (clock := site.dir / f"{node}.clock").write_text(offset + "\n")
        site.end(node, signal.SIGTERM)
        site.spawn(node, [edges.BIN / "tidewatch", "run", "--dir", f"fleet/{node}"], edges.faked(clock))
        site.await_live(node)
    send_crew(site, "T042")
    prove_dead(site, "T042", 30)
    during = [site.is_safe("T042", node) for node in site.nodes]
    time.sleep(40)
    after = [site.is_safe("T042", node) for node in site.nodes]
    return all(during) and not any(after), f"safe during the proving: {during}, and after it: {after}"


# People


@case
def not_isolated_counts_whatever_is_wrong_with_the_speakers_key(site):
    site.found(4, register=True)
    site.must("new", "person", "stranger.key")
    site.must("register", "revoke", "ada", *CAT, node="p002")
    (site.dir / "damaged.key").write_text("not a key")
    keys = ["stranger.key", "missing.key", "damaged.key", "fleet/people/ada.key"]
    send_crew(site, "T043")
    outcomes = {}
    for key in keys:
        await_safe(site, "T043")
        code, _ = site.command("isolated", "T043", "--no-longer", "--key", key, node="p004")
        outcomes[key] = code, seen(site, "T043")["state"]
        supervisor_gives_the_word(site, "T043", "p001")
    return set(outcomes.values()) == {(0, "not_isolated")}, f"the keys gave {outcomes}"


@case
def passkey_answer_that_webauthn_refuses_signs_nothing(site):
    people.found(site, "--signing-origin", people.PAGE)
    key, touch = people.passkey(site, "sam")
    people.enact(site, "register", "--key-of", f"sam={key}")
    site.get("/v1/lockouts", "p002")
    changed = lambda **members: {"spell": lambda it: json.dumps(json.loads(it) | members)}
    answers = {
        "a registration": changed(type="webauthn.create"),
        "another challenge": changed(challenge="AAAA"),
        "a frame": changed(crossOrigin=True),
        "a frame, in words": changed(crossOrigin="true"),
        "a top origin": changed(topOrigin="https://other.example"),
        "another site": changed(origin="https://other.example"),
        "a longer host": changed(origin=people.PAGE + ".other.example"),
        "two origins": {"spell": lambda it: it[:-1] + ',"origin":"https://other.example"}'},
        "text after the data": {"spell": lambda it: it + "x"},
        "another relying party": {"host": "other.example"},
        "other words": {"words": ["Something else"]},
        "a sound answer": {},
    }
    taken = []
    for name, how in answers.items():
        asked = {"kind": "lockout", "turbine": "T042"}
        draft = json.loads(site.call("POST", "/v1/drafts", asked, node="p002")[1])
        touch(draft, **how)
        taken += [name] * bool(site.get(f"/v1/drafts/{draft['id']}", "p002").get("decision"))
    return taken == ["a sound answer"], f"the node took {taken}"


# Release 0.3.0


def earlier():
    """The folder with the programs of 0.3.0."""
    return Path(os.environ["EARLIER"], "0.3.0")


@case
def bridge_and_commands_of_0_3_0_work_at_nodes_of_this_release(site):
    site.found(4, register=True)
    site.bridge_env()
    site.start_broker()
    edges.BIN = earlier()
    site.start_bridge(*WORDS)
    send_crew(site, "T042")
    plant_answers(site, "T042")
    await_safe(site, "T042")
    site.must("lockouts", "T042", node="p003")
    site.must("permit", "print", "T042", node="p003")
    plant_says_not_isolated(site, "T042")
    await_safe(site, "T042", False)
    supervisor_gives_the_word(site, "T042", "p001")
    if not (verdict := stays_unsafe(site, "T042", "its plant says NOT isolated after a word by hand"))[0]:
        return verdict
    lockout = send_crew(site, "T043", "C4")["id"]
    outcomes = []
    for words in ["T043"], ["T043", *ADA], [lockout], [lockout[:8], *ADA]:
        await_safe(site, "T043")
        code, _ = site.command("isolated", *words, "--no-longer", node="p004")
        outcomes.append((code, seen(site, "T043")["state"]))
        time.sleep(2)
        supervisor_gives_the_word(site, "T043", "p001")
    return set(outcomes) == {(0, "not_isolated")}, f"four ways to say NOT isolated gave {outcomes}"


@pair
def not_isolated_that_rules_7_refused_is_not_forgotten_in_the_upgrade(site, trigger):
    """The control's fleet stays on 0.3.0, where the alarm stands."""
    now, edges.BIN = edges.BIN, earlier()
    site.found(4, register=True)
    site.end("p004")
    change_register(site, turbines=TURBINES + "T054,54.4,6.4,p001,true\n")
    send_crew(site, "T054")
    bridges.cut(site, "p004")
    site.start("p004")
    until("p004", lambda: site.get("/v1/status", "p004"))
    status = site.call("POST", "/v1/turbines/T054/isolation", {"isolated": False}, node="p004")[0]
    heal(site, "p004")
    until("the alarm", lambda: "unheeded" in seen(site, "T054")["alarms"])
    if trigger:
        edges.BIN = now
        for node in site.nodes:
            site.end(node, signal.SIGTERM)
            site.start(node)
            site.await_live(node)
        until("all to be ready", lambda: all(it["rules"] >= 8 for it in site.get("/v1/members")["members"]))
        people.enact(site, "rules", 8)
        until("rules 8", lambda: situation(site, "T054")["lockout"]["retraction"])
    site.start_broker()
    site.start_bridge(*WORDS)
    plant_answers(site, "T054")
    within(30, lambda: site.is_safe("T054", "p003"))
    it = seen(site, "T054")
    return not it["safe"] or "unheeded" in it["alarms"], f"the operator's NOT isolated got {status}. p003 has {it}"


if __name__ == "__main__":
    boarding_cases.CASES = CASES
    sys.exit(boarding_cases.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
