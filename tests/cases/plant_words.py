"""What the MQTT bridge makes of a plant's topics and payloads, and of a broker or a host that fails it.

    python3 tests/cases plant_words

They are played on the site of edges.py. A case named *_control tells the same story without its trigger.
"""

import json
import signal
import subprocess
import sys
import time

import edges
from boarding_cases import TURBINES, await_safe, change_register
from connectors_cases import FALSE, MAP, lines, prove_dead, retractions, true_for
from edges import WORDS, until, within
from field_gateways import Link
from isolation_topics import await_a_proving, await_the_last_repeat, has_been_retracted
from suspected_losses import never_safe, plant_says_not_isolated

CASES = {}
PUBACK, SUBACK = 4, 9


def cases(story, **variants):
    for name, given in variants.items():
        CASES[name] = lambda site, given=given: story(site, **given)


def word_by_hand(site):
    after = site.get("/v1/lockouts/T042")["lockout"]["retraction"]
    site.command("isolated", "T042", *(["--after", after] if after else []), node="p001")


def proved_dead(site, *work):
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*work or WORDS)
    site.crew_sent("T042", "C3")
    prove_dead(site)
    await_safe(site, "T042")


def spawn_bridge(site, address, *work, prefix=()):
    command = [*prefix, edges.BIN / "tidewatch", "mqtt", "--broker", "{}:{}".format(*address), *work]
    return site.spawn("bridge", command, site.bridge_env())


# Names


def slip_story(site, topic, flags):
    """T042's plant goes on saying NOT isolated, and its operator gives the word by hand."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS, *flags)
    site.crew_sent("T042", "C3")
    plant_says_not_isolated(site, topic)
    if not has_been_retracted(site, "T042", 60):
        return False, "its plant's NOT isolated has retracted nothing"
    before = retractions(site)
    word_by_hand(site)
    within(60, lambda: retractions(site) != before)
    if not (verdict := never_safe(site, "T042", "its plant still says NOT isolated", 20))[0]:
        return verdict
    site.will(f"isolated/{topic}")
    await_a_proving(site, "T042")
    return True, "the word by hand never counts, and a proving does once the plant has gone"


cases(
    slip_story,
    false_counts_though_the_bridge_names_a_sibling={"topic": "T042", "flags": ["--turbine", "T043"]},
    false_counts_though_the_bridge_names_a_sibling_control={"topic": "T042", "flags": ["--turbine", "T042"]},
    false_counts_though_the_plant_misspells_its_topic={"topic": "TO42", "flags": []},
    false_counts_though_the_plant_misspells_a_longer_topic={"topic": "TO42/state", "flags": []},
    false_counts_though_the_plant_misspells_its_topic_control={"topic": "T042", "flags": []},
)


def neighbour_story(site):
    """The farm shares a broker. Another platform's turbine runs, and a sibling does too."""
    site.found(4, register=True)
    change_register(site, turbines=TURBINES + "T054,54.4,6.4,p002,true\n")
    until("the new row", lambda: "T054" in json.dumps(site.get("/v1/register", "p001")))
    site.start_broker()
    site.start_bridge(*WORDS)
    site.repeat("isolated/T042", true_for(site.crew_sent("T042", "C3")))
    await_safe(site, "T042")
    for topic in "T054", "t-54", "T054/state", "T043", "T043/state":
        plant_says_not_isolated(site, topic)
    until("the sibling's retraction", lambda: retractions(site, "T043"))
    barred = within(15, lambda: retractions(site) or retractions(site, "T054"))
    return not barred, f"T042 and T054 have the retractions {barred}"


cases(neighbour_story, false_of_another_turbine_on_a_shared_broker_bars_no_neighbour={})


def new_row_story(site):
    """A new turbine's plant speaks before the register has its row, and goes on running after that."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.crew_sent("T042", "C3")
    plant_says_not_isolated(site, "T045")
    until("the retraction", lambda: retractions(site))
    change_register(site, turbines=TURBINES + "T045,54.3,6.5,p001,true\n")
    until("the new turbine's retraction", lambda: retractions(site, "T045"))
    await_the_last_repeat(site, "T042")
    before = retractions(site)
    word_by_hand(site)
    is_retracted = within(20, lambda: retractions(site) != before)
    if not is_retracted:
        await_a_proving(site, "T042")
    return not is_retracted, f"T042's retractions were {before} before its word, and are {retractions(site)}"


cases(new_row_story, false_of_a_new_turbine_bars_its_siblings_only_until_it_has_a_row={})


def former_prefix_story(site):
    """The bridge was first given the prefix of the plant's readings. The broker keeps that subscription."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge("--isolation", "scada/")
    site.end("bridge", signal.SIGTERM)
    site.start_bridge(*WORDS)
    site.repeat("scada/T042/kw", "11.4", 1)
    until("the retraction", lambda: retractions(site))
    site.crew_sent("T042", "C3")
    until("the bridge to leave", lambda: "former --isolation" in site.log("bridge"))
    site.will("isolated/T042")
    await_the_last_repeat(site, "T042")
    await_a_proving(site, "T042")
    before = retractions(site)
    return not within(15, lambda: retractions(site) != before), f"after {before} come {retractions(site)}"


cases(former_prefix_story, readings_under_a_former_prefix_do_not_retract_for_ever={})


# Payloads


def payload_story(site, payload, retracts):
    """A turbine is proved dead, and something repeats this payload at its topic."""
    proved_dead(site)
    site.publish("isolated/T042", payload, "-q", "1")
    if retracts:
        return has_been_retracted(site, "T042", 60), f"{payload} has brought the retractions {retractions(site)}"
    site.repeat("isolated/T042", payload.decode(), 1)
    until("the bridge to hear it", lambda: (site.value("p001/mqtt/malformed") or 0) > 10)
    await_safe(site, "T042")
    return not retractions(site), f"{payload} has brought the retractions {retractions(site)}"


cases(
    payload_story,
    will_with_text_ends_a_proving={"payload": b"offline", "retracts": True},
    false_in_another_language_ends_a_proving={"payload": b'{"freigeschaltet": "nein"}', "retracts": True},
    repeated_bad_quality_leaves_a_proving={"payload": b'{"isolated": false, "quality": "bad"}', "retracts": False},
    repeated_null_leaves_a_proving={"payload": b'{"isolated": null}', "retracts": False},
)


def undated_story(site, flags, settings):
    """A bridge is told, as in 0.3.0, that its plant is direct. It carries a `false`, and takes no undated `true`."""
    site.bridge_settings = settings
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS, *flags)
    site.repeat("isolated/T042", true_for(site.crew_sent("T042", "C3")), stamps=False)
    if within(20, lambda: site.is_safe("T042", "p002")):
        return False, "an undated `true` makes T042 safe to board"
    until("the reason in the log", lambda: "needs a `timestamp`" in site.log("bridge"))
    site.publish("isolated/T042", FALSE, "-q", "1")
    return has_been_retracted(site, "T042", 60), "a NOT isolated must retract"


cases(
    undated_story,
    direct_plant_flag_is_taken_and_ignored={"flags": ["--direct-plant"], "settings": {}},
    direct_plant_variable_is_taken_and_ignored={"flags": [], "settings": {"TIDEWATCH_MQTT_DIRECT_PLANT": "true"}},
)


def clockless_story(site):
    """The plant copies the state's `valid_until` into its `timestamp`."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T042", "C3")

    def is_safe_after_a_word():
        state = until("its state", lambda: (it := site.state("T042")).get("lockout") == lockout and it)
        word = {"lockout": lockout, "after": state["retraction"], "isolated": True, "timestamp": state["valid_until"]}
        site.publish("isolated/T042", json.dumps(word).encode(), "-q", "1")
        time.sleep(4)
        return site.is_safe("T042", "p003")

    until("the plant's word", is_safe_after_a_word)
    looks = [is_safe_after_a_word() for _ in range(12)]
    return all(looks), f"it was safe to board at {sum(looks)} of {len(looks)} looks"


cases(clockless_story, plant_with_no_clock_gives_the_word={})


def last_false_story(site, is_killed):
    """The plant's last word is NOT isolated, and the operator then gives the word by hand."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    lines(site, "isolated/T042", [FALSE.decode()] * 2)
    until("its retraction and its note", lambda: retractions(site) and list(site.dir.rglob("*.owed")))
    if is_killed:
        site.end("bridge")
        # Its last report counts for ten seconds.
        time.sleep(12)
    else:
        await_the_last_repeat(site, "T042")
    site.crew_sent("T042", "C3")
    before = retractions(site)
    word_by_hand(site)
    if is_killed:
        if not (verdict := never_safe(site, "T042", "its plant last said NOT isolated, and its bridge is dead"))[0]:
            return verdict
        site.start_bridge(*WORDS)
    until("one more retraction", lambda: retractions(site) != before)
    site.will("isolated/T042")
    await_a_proving(site, "T042")
    time.sleep(25)
    return len(retractions(site)) == len(before) + 1, f"the retractions were {before}, and are {retractions(site)}"


cases(
    last_false_story,
    killed_bridge_overrules_a_word_by_hand_once_as_a_living_bridge_does={"is_killed": True},
    killed_bridge_overrules_a_word_by_hand_once_as_a_living_bridge_does_control={"is_killed": False},
)


# Brokers


def last_words_story(site, is_together=True, version="5", ahead=0):
    """A turbine is proved dead, and its plant says NOT isolated once, at QoS 1, behind some other messages. The broker
    passes that on and crashes. A bridge that is held up for a moment finds the message and the end together."""
    proved_dead(site, *WORDS, "--mqtt-version", version)
    site.running["bridge"].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    lines(site, "isolated/T042", ["null"] * ahead + [FALSE.decode()])
    time.sleep(0.5)
    if not is_together:
        site.running["bridge"].send_signal(signal.SIGCONT)
        until("the retraction", lambda: retractions(site))
    site.end("broker")
    site.running["bridge"].send_signal(signal.SIGCONT)
    site.start_broker()
    return has_been_retracted(site, "T042", 40), f"the retractions are {retractions(site)}"


cases(
    last_words_story,
    false_that_arrives_with_the_brokers_end={},
    false_that_arrives_with_the_brokers_end_in_mqtt_3={"version": "3.1.1"},
    false_that_arrives_with_the_brokers_end_behind_other_messages={"ahead": 15},
    false_that_arrives_with_the_brokers_end_control={"is_together": False},
)


def one_client_id_story(site, is_merged=True, version="5"):
    """The broker gives each client its user's name for an id. A turbine is proved dead. Its plant says NOT isolated
    while the bridge is away, and later while it is there."""
    site.found(4, register=True)
    site.start_broker()
    site.end("broker", signal.SIGTERM)
    with open(site.dir / "broker.conf", "a") as conf:
        conf.write("use_username_as_clientid true\n" * is_merged)
    site.spawn("broker", ["mosquitto", "-c", "broker.conf"])
    work = "--broker-user", "bridge", "--mqtt-version", version, *MAP, *WORDS
    site.start_bridge(*work)
    site.crew_sent("T042", "C3")
    for is_away in True, False:
        prove_dead(site)
        await_safe(site, "T042")
        before = until("a read", lambda: [retractions(site)])[0]
        if is_away:
            site.end("bridge", signal.SIGTERM)
        site.publish("isolated/T042", FALSE, "-q", "1", "-u", "plant")
        site.will("isolated/T042", "-u", "plant")
        if is_away:
            site.start_bridge(*work)
        if not within(30, lambda before=before: retractions(site) != before):
            return False, f"a NOT isolated is lost. The bridge was away: {is_away}"
    is_told = "use_username_as_clientid" in site.log("bridge")
    return is_told == is_merged, f"each NOT isolated retracts. The log names the setting: {is_told}"


cases(
    one_client_id_story,
    broker_that_names_clients_by_their_user={},
    broker_that_names_clients_by_their_user_in_mqtt_3={"version": "3.1.1"},
    broker_that_names_clients_by_their_user_control={"is_merged": False},
)


def dropping(kind, drops):
    """Leaves out a packet of that kind for each item of `drops`."""
    return lambda packet: drops.pop() if drops and packet[0] >> 4 == kind else packet


def unanswered_story(site, count):
    """A broker that is over its quota leaves a message unanswered, and goes on answering pings."""
    site.found(1)
    site.start_broker()
    drops = []
    spawn_bridge(site, Link(site, dropping(PUBACK, drops)).at, "--state", "state/", "--turbine", "T042")
    until("a state", lambda: site.state("T042").get("state") == "free")
    drops += [b""] * count
    until("the drop", lambda: not drops)
    site.must("lockout", "T042", node="p001")
    holds = within(90, lambda: site.state("T042").get("state") == "locked")
    return holds, f"up to 90 s after a lockout the broker has {site.state('T042')}"


cases(
    unanswered_story,
    state_that_the_broker_never_answers={"count": 1},
    state_that_the_broker_never_answers_control={"count": 0},
)


def unanswered_subscription_story(site):
    site.found(1)
    site.start_broker()
    spawn_bridge(site, Link(site, dropping(SUBACK, [b""])).at, "--sparkplug", "wind")
    return within(90, lambda: "subscribed" in site.log("bridge")), f"the bridge has logged {site.log('bridge')!r}"


cases(unanswered_subscription_story, subscription_that_the_broker_never_answers_is_made_again={})


def certificate_story(site, made, is_pinned=True, is_heard=True):
    """The broker's certificate is for 30 days from when it was `made`. The bridge is given it, or its authority's."""
    site.found(4, register=True)
    host = site.broker_at[0]

    def certify(name, *more):
        make = f"req -x509 -newkey rsa:2048 -nodes -days 30 -keyout {name}.key -out {name}.pem -subj /CN={name}"
        command = ["faketime", "-f", made, "openssl", *make.split(), *more]
        subprocess.run(command, cwd=site.dir, check=True, capture_output=True)

    certify("authority")
    issued = ["-CA", "authority.pem", "-CAkey", "authority.key", "-addext", "basicConstraints=CA:FALSE"]
    certify("broker", "-addext", f"subjectAltName=IP:{host}", *([] if is_pinned else issued))
    site.start_broker(settings=f"listener 8883 {host}\ncertfile broker.pem\nkeyfile broker.key\n")
    site.publish("isolated/T042", FALSE, "-q", "1", "-r")
    spawn_bridge(site, (host, 8883), *WORDS, "--broker-ca", "broker.pem" if is_pinned else "authority.pem")
    if not is_heard:
        is_refused = within(60, lambda: "expired" in site.log("bridge"))
        return is_refused and not retractions(site), f"the bridge has logged {site.log('bridge')[-300:]!r}"
    is_retracted, is_warned = has_been_retracted(site, "T042", 60), "clock is wrong" in site.log("bridge")
    return is_retracted and is_warned == (made != "-1d"), f"retracted: {is_retracted}, warned: {is_warned}"


cases(
    certificate_story,
    false_from_a_pinned_broker_whose_certificate_is_too_new={"made": "+400d"},
    false_from_a_pinned_broker_whose_certificate_has_expired={"made": "-400d"},
    false_from_an_authoritys_broker_whose_certificate_is_too_new={"made": "+400d", "is_pinned": False},
    authoritys_broker_whose_certificate_has_expired_is_refused={"made": "-400d", "is_pinned": False, "is_heard": False},
    false_from_a_pinned_broker_control={"made": "-1d"},
)


def many_turbines_story(site, files, published):
    """The platform has 420 turbines, and the bridge has a soft and a hard limit on `files`."""
    edges.REGISTER["turbines.csv"] += "".join(f"B{it},54.4,6.4,p001,true\n" for it in range(1, 418))
    site.found(4, register=True)
    site.start_broker()
    bridge = spawn_bridge(site, site.broker_at, *WORDS, prefix=["prlimit", f"--nofile={files}"])

    def states():
        return set(site.mosquitto("mosquitto_sub", "state/#", "-F", "%t", "-W", "4").split())

    within(90, lambda: bridge.poll() is not None or len(states()) >= published)
    count = len(states())
    site.publish("isolated/T042", FALSE, "-q", "1")
    is_retracted = has_been_retracted(site, "T042", 60)
    is_told = "state is not published" in site.log("bridge")
    lacks_files = "Too many open files" in site.log("bridge")
    return (is_retracted, count, is_told, lacks_files) == (True, published, published < 420, False), (
        f"retracted: {is_retracted}. {count} states are published, and it lacked files: {lacks_files}"
    )


cases(
    many_turbines_story,
    bridge_for_420_turbines_raises_its_limit_on_files={"files": "256:4096", "published": 420},
    bridge_for_420_turbines_keeps_files_for_retractions={"files": "256:256", "published": 128},
)

if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
