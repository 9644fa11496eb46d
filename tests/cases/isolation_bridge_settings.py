"""Safe to board and NOT isolated: a bridge's settings, a plant's forms and topics, and a node that is behind.

unshare -nm sh -c 'ip link set lo up; python3 isolation_bridge_settings.py BIN_DIR [CASE...]'
"""

import base64
import json
import signal
import sys
import time

import edges
from boarding_cases import OVER_A_MINUTE_S, TURBINES, await_safe, change_register, send_crew, situation
from connectors_cases import FALSE, prove_dead, retractions
from edges import ADA, SAM, WORDS, until, within
from isolation_topics import (
    await_a_permit,
    await_a_proving,
    await_the_last_repeat,
    has_been_retracted,
    says_not_isolated_in_the_cut,
)
from people import keys
from settings_and_keys import fourth_node_cut_off
from suspected_losses import never_safe

CASES = {}


def pair(story):
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)
    return story


def with_a_broker(site):
    site.found(4, register=True)
    site.start_broker()


def must_turn_unsafe(site, turbine, story):
    within(OVER_A_MINUTE_S, lambda: not site.is_safe(turbine, "p003"))
    if not (verdict := never_safe(site, turbine, story, 20))[0]:
        return verdict
    # No word counts beside a bridge that has no broker.
    if "broker" not in site.running:
        site.start_broker()
    await_a_proving(site, turbine)
    return True, "it turns unknown"


def report_by_hand(site, turbine):
    after = situation(site, turbine, "p001")["lockout"]["retraction"]
    site.must("isolated", turbine, *(["--after", after] if after else []), node="p001")


def await_every_verdict(site):
    site.await_live("p004")
    until("every verdict", lambda: site.get("/v1/status", "p004")["pending"] == 0)


@pair
def slip_in_a_bridges_turbines_names_another_platforms(site, trigger):
    """hatch-1. The bridge is given T054, which is p002's, for T044. The control has no slip."""
    with_a_broker(site)
    change_register(site, turbines=TURBINES + "T054,54.4,6.4,p002,false\n")
    until("the new row", lambda: "T054" in json.dumps(site.get("/v1/register", "p001")))
    site.start_bridge(*WORDS, "--turbine", "T042", "--turbine", "T054" if trigger else "T044")
    site.crew_sent("T044", "C3")
    site.repeat("isolated/T044", FALSE.decode())
    if not has_been_retracted(site, "T044", OVER_A_MINUTE_S):
        return never_safe(site, "T044", "for a minute its plant has said NOT isolated to the bridge")
    site.will("isolated/T044")
    await_a_proving(site, "T044")
    return True, "it is retracted"


@pair
def bridge_with_a_slip_in_its_turbines_dies(site, trigger):
    """hatch-2. It was given TO44 for T044, and has retracted T044 before. The control has no slip."""
    with_a_broker(site)
    site.start_bridge(*WORDS, "--turbine", "T042", "--turbine", "TO44" if trigger else "T044")
    site.crew_sent("T044", "C3")
    site.publish("isolated/T044", FALSE, "-q", "1")
    until("the retraction", lambda: retractions(site, "T044"))
    site.will("isolated/T044")
    await_the_last_repeat(site, "T044")
    report_by_hand(site, "T044")
    site.end("bridge")
    site.publish("isolated/T044", FALSE, "-q", "1")
    return must_turn_unsafe(site, "T044", "its bridge has been dead for a minute, and a NOT isolated waits for it")


@pair
def broker_dies_after_a_word_by_hand_beside_undated_trues(site, trigger):
    """hatch-3. The plant and the bridge's command are as for 0.2.0, so the operator has to give the word. The
    control's plant dates its words."""
    with_a_broker(site)
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T042", "C3")
    site.repeat("isolated/T042", json.dumps({"lockout": lockout, "after": None, "isolated": True}), stamps=not trigger)
    until("its first word", lambda: "needs a `timestamp`" in site.log("bridge") or site.is_safe("T042"))
    time.sleep(5)
    report_by_hand(site, "T042") if trigger else await_safe(site, "T042")
    site.hush()
    site.end("broker")
    return must_turn_unsafe(site, "T042", "its plant and its broker have been dead for a minute")


def broker_dies_after_a_word_by_hand_that_follows_a_will(site):
    """What is left of hatch-3."""
    with_a_broker(site)
    site.start_bridge(*WORDS)
    site.crew_sent("T042", "C3")
    site.will("isolated/T042")
    until("the will", lambda: site.value("p001/mqtt/malformed"))
    time.sleep(5)
    report_by_hand(site, "T042")
    site.end("broker")
    return must_turn_unsafe(site, "T042", "its broker has been dead for a minute")


CASES["broker_dies_after_a_word_by_hand_that_follows_a_will"] = broker_dies_after_a_word_by_hand_that_follows_a_will


@pair
def one_of_two_retained_falses_is_cleared(site, trigger):
    """hatch-4. That of its rotor stands, and the operator says "isolated". In the control neither is cleared."""
    with_a_broker(site)
    site.start_bridge(*WORDS)
    site.crew_sent("T042", "C3")
    for part in "breaker", "rotor":
        site.publish(f"isolated/T042/{part}", FALSE, "-q", "1", "-r")
    until("the retraction", lambda: retractions(site))
    # The last repeat is ordered after 20 s.
    time.sleep(25)
    await_the_last_repeat(site, "T042")
    if trigger:
        site.mosquitto("mosquitto_pub", "isolated/T042/breaker", "-q", "1", "-r", "-n")
    time.sleep(3)
    before = retractions(site)
    site.must("isolated", "T042", "--after", before[-1], node="p001")
    if not within(40, lambda: retractions(site) != before):
        return never_safe(site, "T042", "the broker still retains the false of its rotor")
    for part in "breaker", "rotor":
        site.mosquitto("mosquitto_pub", f"isolated/T042/{part}", "-q", "1", "-r", "-n")
    await_a_proving(site, "T042")
    return True, "it is retracted again"


@pair
def falses_in_base64_and_hex(site, trigger):
    """hatch-5. A turbine is proved dead. Each message must retract it, and a will between them makes none a repeat."""
    with_a_broker(site)
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T042", "C3")
    prove_dead(site)
    await_safe(site, "T042")
    long, accented = (
        json.dumps({"isolated": False, **more}, ensure_ascii=False).encode()
        for more in ({"lockout": lockout}, {"reason": "geöffnet"})
    )
    strange = {
        "Base64 in lines": base64.encodebytes(long),
        "Base64 of an accent": base64.b64encode(accented),
        "Base64 of UTF-16": base64.b64encode(FALSE.decode().encode("utf-16-le")),
        "Base64 of 0": base64.b64encode(b"0"),
        "Base64 in quotes": b'"%s"' % base64.b64encode(FALSE),
        "Base64 with a NUL": base64.b64encode(FALSE) + b"\0",
        "hex with spaces": FALSE.hex(" ").encode(),
        "escaped quotes": rb'"{\u0022isolated\u0022:\u0022false\u0022}"',
    }
    plain = {"Base64": base64.b64encode(long), "hex": FALSE.hex().encode(), "an accent": accented}
    missed = []
    for name, payload in (strange if trigger else plain).items():
        before = until("a read", lambda: [retractions(site)])[0]
        site.publish("isolated/T042", payload, "-q", "1")
        if not within(6 if trigger else 60, lambda before=before: retractions(site) != before):
            missed.append(name)
        site.will("isolated/T042")
    if missed:
        return False, f"nothing is retracted by {missed}, and p002 has {site.isolation('T042')}"
    await_a_proving(site, "T042")
    return True, "each is retracted"


@pair
def serial_number_that_bars_its_turbine_is_called_not_sent(site, trigger):
    """hatch-6. It was added while p004 was cut off. Its name has eight digits, and in the control seven."""
    name = "15401234" if trigger else "1540123"
    site.found(4, register=True)
    with fourth_node_cut_off(site):
        change_register(site, turbines=TURBINES + f"{name},54.3,6.5,p001,false\n")
        send_crew(site, name)
        printed = says_not_isolated_in_the_cut(site, name, *ADA)
    until("the retraction", lambda: retractions(site, name))
    if "NOT sent" in printed:
        return False, f"it has barred {name}, and Ada was told {printed.splitlines()[-1]!r}"
    await_a_permit(site, name, *SAM)
    return True, "it is retracted, and she was told that it may be"


@pair
def second_revocation_in_a_cut_ends_the_next_key(site, trigger):
    """hatch-8. Two controllers hear of Ada's lost phone. p004 has the first's revocation before its cut, and in the
    control does not."""
    site.found(4, register=True)
    revoke = lambda node: site.must("register", "revoke", "ada", *keys("cat"), node=node)
    if trigger:
        revoke("p004")
    with fourth_node_cut_off(site):
        until("the cut", lambda: site.get("/v1/status", "p004")["state"] != "live")
        site.command("register", "revoke", "ada", *keys("cy"), "--wait", 0, node="p004")
        if not trigger:
            revoke("p001")
        site.must("new", "person", "new.key")
        site.must("register", "offer", "ada", "new.key.pub", node="p001")
        site.must("register", "enrol", "ada", "new.key.pub", "--key", "new.key", *keys("cat", "cy"), node="p002")
    await_every_verdict(site)
    send_crew(site, "T043")
    code, printed = site.command("lock-on", "T043", "--key", "new.key", node="p002")
    return code == 0, f"a lock-on with her new key gave {code}: {printed!r}"


@pair
def false_that_is_queued_as_the_prefix_changes(site, trigger):
    """hatch-9. The turbine is proved dead. Its plant says false while the bridge is stopped to be given another
    prefix. The control's keeps its own."""
    with_a_broker(site)
    site.start_bridge(*WORDS)
    site.crew_sent("T042", "C3")
    prove_dead(site)
    await_safe(site, "T042")
    site.end("bridge", signal.SIGTERM)
    site.publish("isolated/T042", FALSE, "-q", "1")
    site.start_bridge("--isolation", "plant/isolated/" if trigger else "isolated/")
    if not has_been_retracted(site, "T042", 45):
        dropped = [it for it in site.log("bridge").splitlines() if "dropped" in it]
        return never_safe(site, "T042", f"the queued false has retracted nothing: {dropped}")
    site.will("isolated/T042")
    await_a_proving(site, "T042")
    return True, "it is retracted"


@pair
def retained_false_at_the_start_of_a_bridge_with_a_slip(site, trigger):
    """hatch-11. It is under a longer topic, and the node takes 2 s to list its lockouts. The control has no slip."""
    with_a_broker(site)
    site.crew_sent("T044", "C3")
    site.publish("isolated/T044/state", FALSE, "-q", "1", "-r")
    slow = edges.Between(site, lambda path, answer: time.sleep(2 * path.startswith("/v1/lockouts?")) or answer)
    site.bridge_settings = {"TIDEWATCH_URL": slow.url}
    site.start_bridge(*WORDS, "--turbine", "T042", "--turbine", "TO44" if trigger else "T044")
    if not has_been_retracted(site, "T044", 45):
        return never_safe(site, "T044", "the retained false has retracted nothing")
    site.mosquitto("mosquitto_pub", "isolated/T044/state", "-q", "1", "-r", "-n")
    await_a_proving(site, "T044")
    return True, "it is retracted"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
