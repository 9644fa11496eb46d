"""Safe to board and NOT isolated: a plant's own forms and topics, and a node that is behind.

unshare -nm sh -c 'ip link set lo up; python3 isolation_topics.py BIN_DIR [CASE...]'
"""

import json
import sys
import time

import edges
from boarding_cases import TURBINES, await_safe, change_register, send_crew, situation
from connectors_cases import CAT, FALSE, prove_dead, retractions
from edges import ADA, SAM, WORDS, until, within
from settings_and_keys import (
    begin_not_isolated,
    console,
    first_node_cut_off,
    fourth_node_cut_off,
    is_barred_by,
    replace_key,
)
from suspected_losses import never_safe

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def pair(story):
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)
    return story


def await_a_permit(site, turbine, *key):
    """Its platform gives the word by hand."""

    def is_given():
        after = situation(site, turbine, "p001")["lockout"]["retraction"]
        site.command("isolated", turbine, *(["--after", after] if after else []), *key, node="p001")
        return within(10, lambda: site.isolation(turbine)[2])

    until("a permit", is_given)


def await_a_proving(site, turbine):
    """Its plant has fallen silent. No manual report stands in for it, so two people prove the turbine dead."""

    def is_given():
        after = situation(site, turbine, "p002")["lockout"]["retraction"]
        terms = ["--for", 240, *(["--after", after] if after else [])]
        site.command("prove-dead", turbine, *terms, *SAM, *CAT, node="p002")
        return within(10, lambda: site.isolation(turbine)[2])

    until("a permit", is_given)


def await_the_last_repeat(site, turbine):
    """Once a plant has stopped repeating its `false`, the bridge orders the last repeat, and then drops its note."""
    is_noted = lambda: any(turbine in json.loads(it.read_text()) for it in site.dir.rglob("*.owed"))
    until("the last repeat to be ordered", lambda: not is_noted() and site.get("/v1/status")["pending"] == 0)
    position = site.get("/v1/status")["position"]
    until("every node to have it", lambda: all(site.get("/v1/status", it)["position"] >= position for it in site.nodes))


def has_been_retracted(site, turbine, seconds):
    return bool(within(seconds, lambda: retractions(site, turbine)))


def says_not_isolated_in_the_cut(site, turbine, *key):
    until("the cut", lambda: site.get("/v1/status", "p004")["state"] != "live")
    return site.command("isolated", turbine, "--no-longer", *key, "--wait", 0, node="p004")[1]


@pair
def retained_false_of_a_new_turbine_under_a_longer_topic(site, trigger):
    """ladder-2. A plant retains its `false` before the register has its turbine. The control has the plain topic."""
    topic = "isolated/T045/state" if trigger else "isolated/T045"
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.publish(topic, FALSE, "-q", "1", "-r")
    time.sleep(3)
    change_register(site, turbines=TURBINES + "T045,54.3,6.5,p001,false\n")
    send_crew(site, "T045")
    if not has_been_retracted(site, "T045", 60):
        return False, f"the false at {topic} has retracted nothing, and p002 has {site.isolation('T045')}"
    site.mosquitto("mosquitto_pub", topic, "-r", "-n")
    await_a_proving(site, "T045")
    return True, "it is retracted"


@pair
def each_false_by_itself(site, trigger):
    """ladder-3. A turbine is proved dead. Each message must retract it, and a will between them makes none a repeat."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    site.crew_sent("T042", "C3")
    prove_dead(site)
    await_safe(site, "T042")
    strange = [b"\0", b"turbine,name=T042 isolated=0i", b"%7B%22isolated%22%3Afalse%7D"]
    plain = [b"\xf4", b"turbine,name=T042 isolated=0", FALSE]
    messages = [("T042", it) for it in (strange if trigger else plain)]
    missed = []
    for topic, payload in [*messages, ("level/" * (8 if trigger else 7) + "T042", FALSE)]:
        before = until("a read", lambda: [retractions(site)])[0]
        site.publish(f"isolated/{topic}", payload, "-q", "1")
        if not within(15 if trigger else 60, lambda before=before: retractions(site) != before):
            missed.append((topic, payload))
        site.will("isolated/T042")
    if missed:
        return False, f"nothing is retracted by {missed}, and p002 has {site.isolation('T042')}"
    await_a_proving(site, "T042")
    return True, "each is retracted"


@pair
def turbine_with_a_serial_number_at_a_node_that_is_behind(site, trigger):
    """ladder-4. It was added while p004 was cut off. Its name has eight digits, and in the control seven."""
    name = "15401234" if trigger else "1540123"
    site.found(4, register=True)
    with fourth_node_cut_off(site):
        change_register(site, turbines=TURBINES + f"{name},54.3,6.5,p001,false\n")
        send_crew(site, name)
        printed = says_not_isolated_in_the_cut(site, name, *ADA)
    site.await_live("p004")
    if not has_been_retracted(site, name, 20 if "NOT sent" in printed else 90):
        return False, f"p002 has {site.isolation(name)}, and Ada was told {printed!r}"
    await_a_permit(site, name, *SAM)
    return True, "it is retracted"


@pair
def new_keys_not_isolated_is_called_unheeded(site, trigger):
    """ladder-5. Ada says it once at p004, with a key that was enrolled in its cut. The control adds `--person`."""
    site.found(4, register=True)
    send_crew(site, "T043")
    with fourth_node_cut_off(site):
        replace_key(site, "new.key")
        says_not_isolated_in_the_cut(site, "T043", "--key", "new.key", *([] if trigger else ["--person", "ada"]))
    until("the retraction", lambda: retractions(site, "T043"))
    until("every verdict", lambda: site.get("/v1/status", "p004")["pending"] == 0)
    unheeded = lambda: [it["detail"] for it in site.get("/v1/alarms", "p004")["alarms"] if it["kind"] == "unheeded"]
    if alarms := within(20, unheeded):
        return False, f"her word has barred T043, and yet it is called unheeded: {alarms[0]}"
    await_a_permit(site, "T043", *SAM)
    return True, "it is retracted, with no such alarm"


@pair
def slip_in_a_bridges_turbines(site, trigger, topic="isolated/T044"):
    """ladder-6. The bridge is given TO44 for T044, whose plant keeps saying NOT isolated. The control has no slip."""
    site.found(4, register=True)
    site.start_broker()
    flags = ["--broker", "{}:{}".format(*site.broker_at), *WORDS, "--turbine", "T042", "--turbine"]
    site.spawn("bridge", [edges.BIN / "tidewatch", "mqtt", *flags, "TO44" if trigger else "T044"], site.bridge_env())
    until("the bridge", lambda: "subscribed" in site.log("bridge") or site.running["bridge"].poll())
    site.crew_sent("T044", "C3")
    site.publish(topic, FALSE, "-q", "1")
    site.repeat(topic, FALSE.decode())
    if not has_been_retracted(site, "T044", 65):
        return never_safe(site, "T044", "for a minute its plant has said NOT isolated to the bridge", 90)
    site.will(topic)
    await_a_proving(site, "T044")
    return True, "it is retracted"


@pair
def console_calls_a_final_not_isolated_not_sent(_, trigger):
    """ladder-7. T5 was given to p001 in its cut. Its operator has no passkey, and closes the dialog. The control's
    turbine was in the first register."""
    turbine = "T5" if trigger else "T1"
    with console() as (fleet, phone):
        (rows := fleet.folder / "rows").mkdir()
        (rows / "turbines.csv").write_text("name,latitude,longitude,platform\nT5,54,6,p001\n")
        with first_node_cut_off(fleet):
            fleet.run("register change --register rows @cat @cy", f"lockout {turbine} @sam", at="p002")
            until("p001 to notice", lambda: fleet.get("status")["state"] != "live")
            begin_not_isolated(phone, turbine)
            phone.shows("#outcome", "may or may not count" if trigger else "Pending")
            phone.tap("#dismiss")
        until("the bar", lambda: is_barred_by(fleet, turbine, "p001")[0])
        if not within(45, lambda: (it := phone.text("#requests")) and "Final" in it and "Not sent" not in it):
            return False, f"it has barred {turbine}, and the console says {phone.text('#requests')!r}"
        fleet.make_safe("T2")
        return bool(within(60, lambda: fleet.get("lockouts/T2/permit")["code"])), "the console calls it final"


@case
def console_finds_a_not_isolated_that_became_final_while_its_page_was_away(_):
    """The node gave no id for the NOT isolated, and the page never sees it pending."""
    with console() as (fleet, phone):
        (rows := fleet.folder / "rows").mkdir()
        (rows / "turbines.csv").write_text("name,latitude,longitude,platform\nT5,54,6,p001\n")
        with first_node_cut_off(fleet):
            fleet.run("register change --register rows @cat @cy", "lockout T5 @sam", at="p002")
            until("p001 to notice", lambda: fleet.get("status")["state"] != "live")
            begin_not_isolated(phone, "T5")
            phone.shows("#outcome", "may or may not count")
            page = phone.get("/url")
            phone.post("/url", {"url": "about:blank"})
        until("the bar", lambda: is_barred_by(fleet, "T5", "p001")[0])
        until("p001 to have the verdict", lambda: fleet.get("status")["pending"] == 0)
        phone.post("/url", {"url": page})
        is_final = within(45, lambda: (it := phone.text("#requests")) and "Final" in it and "Not saved" not in it)
        return bool(is_final), f"the console says {phone.text('#requests')!r}"


CASES["slip_in_a_bridges_turbines_with_longer_topics"] = lambda site: slip_in_a_bridges_turbines(
    site, True, "isolated/T044/state"
)


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
