"""Only a turbine's own `true` counts, and no `false` goes unheard.

unshare -nm sh -c 'ip link set lo up; python3 plant_evidence.py BIN_DIR [CASE...]'
"""

import json
import re
import signal
import socket
import subprocess
import sys
import time

import edges
import opcua_rig
from connectors_cases import lines, prove_dead, retractions, true_for
from edges import WORDS, Unplayable, until, within
from first_week import sheets
from names_in_a_cut import cut_off_the_vessel
from people import expect
from stop_work import HEADER, attempt, do, found
from suspected_losses import never_safe

CASES = {}
FALSE = '{"isolated":false}'


def pair(story):
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)


def with_a_bridge(site, *flags, **broker):
    site.found(4, register=True)
    site.start_broker(**broker)
    site.start_bridge(*WORDS, *flags)


def lockout(site, turbine="T042", node="p001"):
    return site.get(f"/v1/lockouts/{turbine}", node)["lockout"]


def report_by_hand(site, turbine="T042", node="p001", wait=60):
    after = lockout(site, turbine, node)["retraction"]
    site.command("isolated", turbine, *(["--after", after] if after else []), "--wait", wait, node=node)


def is_safe_only_in_the_control(site, trigger, story, seconds, turbine="T042"):
    if trigger:
        return never_safe(site, turbine, story, seconds)
    return bool(within(90, lambda: site.is_safe(turbine, "p003"))), f"{story}. {turbine} is {site.isolation(turbine)}"


def change_turbines(site, folder, rows):
    sheets(site, folder, {"turbines.csv": HEADER + rows})
    do(site, f"register change --register {folder} @cat @cy", node="p002")


@pair
def true_of_a_second_controller_does_not_count_for_a_running_turbine(site, trigger):
    """leads7-1. T042 runs. T043's controller follows the guide under the name T042, or under its own in the control."""
    with_a_bridge(site)
    site.publish("isolated/T042", FALSE.encode(), "-q", "1")
    site.repeat("isolated/T042", FALSE, 8)
    until("the plant's NOT isolated", lambda: retractions(site))
    do(site, "lockout T042 T043 --crew C3,C4 @sam")
    name, end = "T042" if trigger else "T043", time.monotonic() + (50 if trigger else 90)
    while time.monotonic() < end and not site.is_safe(name, "p003"):
        live = lockout(site, name)
        lines(site, f"isolated/{name}", [edges.stamped(true_for(live["id"], live["retraction"]))])
        within(3, lambda: site.is_safe(name, "p003"))
    is_safe = time.monotonic() < end
    return is_safe != trigger, f"{name} {'became' if is_safe else 'was never'} safe"


@pair
def true_counts_only_for_a_turbine_that_the_bridge_names(site, trigger):
    """leads7-5. The bridge has `--turbine T043`. The `true` is for T042, or for T043 in the control."""
    with_a_bridge(site, "--turbine", "T043")
    turbine = "T042" if trigger else "T043"
    site.say(turbine, site.crew_sent(turbine, "C3"), True)
    return is_safe_only_in_the_control(site, trigger, f"the broker says that {turbine} is isolated", 35, turbine)


@pair
def new_opcua_source_counts_once_its_boolean_has_followed_its_own_lockout(site, trigger):
    """leads7-5. The source is given a neighbour's boolean, which is true. The control isolates the turbine's own."""
    site.found(4, register=True)
    opcua_rig.start_server(site, isolated=False)
    opcua_rig.have(site, "objects.add_variable_with_id(*named('Other'), ua.Variant(True, T.Boolean))")
    work = opcua_rig.WORD.replace("s=Isolated", "s=Other") if trigger else opcua_rig.WORD
    site.crew_sent("T042", "C3")
    opcua_rig.follow(site, opcua_rig.source(site, work))
    until("the bridge to subscribe", lambda: "its changes are notified" in site.log("opcua"))
    if not trigger:
        until("the plant's NOT isolated", lambda: retractions(site))
        time.sleep(3)
        opcua_rig.have(site, "put('Isolated', True, 'Boolean')")
    return is_safe_only_in_the_control(site, trigger, "the source's boolean is true", 20)


@pair
def opcua_source_that_was_never_in_use_needs_its_test(site, trigger):
    """leads7-5. Its folder has a second boolean. In the control, release 0.4.0 had been using the source."""
    site.found(4, register=True)
    opcua_rig.start_server(site)
    opcua_rig.have(site, "objects.add_variable_with_id(*named('Other'), ua.Variant(True, T.Boolean))")
    (site.dir / "pki").mkdir()
    in_use = {} if trigger else {"T042": f"opc.tcp://{site.block}.202:4841/"}
    (site.dir / "pki/named.json").write_text(json.dumps(in_use))
    opcua_rig.follow(site, opcua_rig.source(site))
    site.crew_sent("T042", "C3")
    if trigger:
        until("the bridge to say why", lambda: "has yet to be tested" in site.log("opcua"))
    return is_safe_only_in_the_control(site, trigger, "the source's boolean has always been true", 10)


def with_a_gateway_that_repeats(site, value, turbine="T042"):
    with_a_bridge(site)
    site.crew_sent("T042", "C3")
    message = json.dumps({"isolated": value, "quality": "bad"})
    site.publish(f"isolated/{turbine}", message.encode(), "-q", "1")
    site.repeat(f"isolated/{turbine}", message)
    time.sleep(5)


@pair
def manual_report_does_not_count_beside_a_false_of_bad_quality(site, trigger):
    """leads7-3. In the control the gateway speaks for another turbine."""
    with_a_gateway_that_repeats(site, False, "T042" if trigger else "T043")
    report_by_hand(site)
    return is_safe_only_in_the_control(site, trigger, "the operator has reported T042 isolated", 15)


@pair
def manual_report_does_not_count_for_a_named_plant_that_was_never_heard(site, trigger):
    """leads7-2. The bridge is told that T042 has a plant, and hears nothing of it. The control names T043."""
    with_a_bridge(site, "--turbine", "T042" if trigger else "T043")
    site.crew_sent("T042", "C3")
    time.sleep(35)
    report_by_hand(site)
    return is_safe_only_in_the_control(site, trigger, "the operator has reported T042 isolated", 15)


@pair
def proving_stands_with_a_warning_beside_a_false_of_bad_quality(site, trigger):
    """leads7-3. In the control the gateway gives no value, and there is no warning."""
    with_a_gateway_that_repeats(site, False if trigger else None)
    prove_dead(site)
    until("a permit", lambda: site.isolation("T042", "p003")[2])
    is_printed = lambda: "ITS PLANT SAYS NOT ISOLATED" in attempt(site, "permit print T042", "p003")[1]
    is_warned = bool(within(60 if trigger else 15, is_printed))
    state = site.get("/v1/lockouts/T042", "p003")["isolation_state"]
    wanted = trigger, "bad_false" if trigger else None, "isolated"
    return (is_warned, state.get("warning"), state["state"]) == wanted, f"printed: {is_warned}. p003 has {state}"


def false_in_an_outage(site, is_lost, crashes=False, queue_max=0, ahead=0):
    """Ada is aboard on a proving. T042 runs for a moment while its bridge is away."""
    with_a_bridge(site, "--turbine", "T042", queue_max=queue_max)
    site.crew_sent("T042", "C3")
    prove_dead(site)
    do(site, "board T042 @ada")
    until("no alarm", lambda: site.isolation("T042", "p003") == ("isolated", True, True, []))
    site.end("bridge", signal.SIGTERM)
    if ahead:
        lines(site, "isolated/T043", [FALSE] * ahead)
    lines(site, "isolated/T042", [FALSE] * 3)
    site.end("broker", signal.SIGKILL if crashes else signal.SIGTERM)
    site.start_broker(queue_max)
    site.start_bridge(*WORDS, "--turbine", "T042")
    wanted = "isolation_unknown" if is_lost else "not_isolated"
    is_raised = within(90, lambda: wanted in site.isolation("T042", "p003")[3])
    warning = site.get("/v1/lockouts/T042", "p003")["isolation_state"].get("warning")
    holds = bool(is_raised) and warning == ("false_may_be_lost" if is_lost else None)
    return holds, f"p003 has {site.isolation('T042', 'p003')} and {warning}, and should have the alarm {wanted}"


@pair
def broker_that_crashes_during_a_proving_raises_an_alarm(site, trigger):
    """leads7-3. In the control the broker stops cleanly, and delivers the `false`."""
    return false_in_an_outage(site, trigger, crashes=trigger)


@pair
def broker_whose_queue_overflows_during_a_proving_raises_an_alarm(site, trigger):
    """leads7-3. A running sibling's repeats fill the queue first. In the control the queue has no limit."""
    return false_in_an_outage(site, trigger, queue_max=1000 if trigger else 0, ahead=1000)


@pair
def false_is_heard_while_the_opcua_bridge_looks_through_a_crowded_folder(site, trigger):
    """outside7-8. The boolean has 2,000 siblings, or 20 in the control, and the server takes 20 ms for a read."""
    opcua_rig.safe_by_its_server(site)
    site.end("opcua", signal.SIGTERM)
    prove_dead(site)
    add = "objects.add_variable_with_id(*named(f'V{n}'), ua.Variant(0, T.Int32))"
    opcua_rig.have(site, f"asyncio.gather(*[{add} for n in range({2000 if trigger else 20})])")
    slowly = "lambda *_: (print('a read', flush=True), __import__('time').sleep(0.02))"
    opcua_rig.have(site, f"asyncio.sleep(0, before(server.iserver.attribute_service, 'read', {slowly}))")
    reads = lambda: site.log("turbine").count("a read\n")
    edges.start_opcua(site, opcua_rig.source(site))
    until("the bridge to read", lambda: reads() > 10)
    before = reads()
    opcua_rig.have(site, "put('Isolated', False, 'Boolean')")
    until("the plant's NOT isolated", lambda: retractions(site))
    return reads() - before < 400, f"the server answered {reads() - before} reads until T042 was barred"


def name_with_a_dead_first_address(site, live, is_silent):
    """The first address drops packets, or else refuses connections."""
    first = f"{site.block}.199"
    (site.dir / "hosts").write_text(f"127.0.0.1 localhost\n{first} plant.example\n{live} plant.example\n")
    subprocess.run(["mount", "--bind", site.dir / "hosts", "/etc/hosts"], check=True)
    if socket.getaddrinfo("plant.example", 1)[0][4][0] != first:
        raise Unplayable("the resolver gives the addresses in another order")
    if is_silent:
        rules = f"table ip off {{\nchain in {{\ntype filter hook input priority 0\nip daddr {first} drop\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)
    return "plant.example"


@pair
def broker_is_reached_at_its_second_address(site, trigger):
    """outside7-9. In the control the first address refuses the connection."""
    site.found(4, register=True)
    site.start_broker()
    name = name_with_a_dead_first_address(site, site.broker_at[0], trigger)
    site.spawn("bridge", [edges.BIN / "tidewatch", "mqtt", "--broker", f"{name}:1883", *WORDS], site.bridge_env())
    site.repeat("isolated/T042", FALSE)
    is_served = within(60, lambda: retractions(site) and site.state("T042").get("state") == "free")
    return bool(is_served), f"T042's NOT isolated reports are {retractions(site)}, and its state {site.state('T042')}"


@pair
def opcua_server_is_reached_at_its_second_address(site, trigger):
    """outside7-9. The server's certificate lacks the name, which the bridge can tell only by reaching the server."""
    site.found(4, register=True)
    opcua_rig.start_server(site)
    name = name_with_a_dead_first_address(site, f"{site.block}.202", trigger)
    edges.start_opcua(site, opcua_rig.source(site).replace(f"{site.block}.202", name))
    is_reached = within(60, lambda: list(site.dir.glob("pki/rejected/*")))
    return bool(is_reached), f"the bridge logs {opcua_rig.last_line(site)}"


@pair
def former_platform_objects_for_more_turbines_than_a_heartbeat_names(site, trigger):
    """K8. Twenty plants say `false` at their former platform, which is then paused. The control locks out four."""
    names = [f"W{n:02}" for n in range(1, 21)]
    with_a_bridge(site)
    change_turbines(site, "new", "".join(f"{it},54.3,6.2,p001,\n" for it in names))
    for name in names:
        site.repeat(f"isolated/{name}", FALSE, 8)
    until("the plants' NOT isolated", lambda: all(retractions(site, it) for it in names))
    change_turbines(site, "moved", "".join(f"{it},54.3,6.2,p002,\n" for it in names))
    do(site, f"lockout {' '.join(names if trigger else names[-4:])} @sam", "dispatch W20 C3 @sam", node="p002")
    time.sleep(15)
    site.running["p001"].send_signal(signal.SIGSTOP)
    prove_dead(site, "W20")
    was_safe = within(5, lambda: site.is_safe("W20", "p003"))
    return not was_safe, f"W20 {'was' if was_safe else 'was not'} safe on a proving"


@pair
def not_isolated_by_an_id_that_its_node_has_missed_bars_the_turbine_after_the_cut(site, trigger):
    """leads7-10. In the control Ada gives the turbine's name."""
    found(site)
    heal = cut_off_the_vessel(site)
    do(site, "lockout T042 --crew C3 @sam", "isolated T042", "board T042 @ada")
    given = lockout(site)["id"] if trigger else "T042"
    code, _ = attempt(site, f"isolated {given} --no-longer @ada --wait 1", "v001")
    heal()
    site.await_live("v001")
    is_barred = within(90, lambda: lockout(site)["reported_by"])
    return bool(is_barred) and code != 0, f"the command gave {code}, and T042 is {site.isolation('T042')}"


@pair
def string_of_opcua_turbines_is_safe_again_once_each_has_turned_false_and_true(site, trigger):
    """connectors-8. T040 has said `false`. The parts are then turned one by one, or all at once in the control."""
    found(site)
    parts = "T040", "T041", "T042"
    opcua_rig.start_server(site)
    opcua_rig.have(site, "add_turbines(False, T040=False, T041=False, T042=False)")
    work = "isolated = 'nsu=urn:example:wind;s={0}.Isolated'\nturbine = 'nsu=urn:example:wind;s={0}.Name'\n"
    opcua_rig.follow(site, "".join(opcua_rig.source(site, work.format(it), it) for it in parts))
    until("the first NOT isolated reports", lambda: all(retractions(site, it) for it in parts))
    do(site, "lockout --group S1 @sam", "dispatch T041 C3 @sam")

    def turn(*turbines):
        for value in False, True:
            for it in turbines:
                opcua_rig.have(site, f"put('{it}.Isolated', {value}, 'Boolean')")
            time.sleep(6)
            until("every verdict", lambda: not site.get("/v1/status")["pending"])

    turn(*parts)
    until("the string to be safe", lambda: site.is_safe("T041", "p003"))
    turn("T040")
    for step in [("T041",), ("T042",), ("T040",)] if trigger else [parts]:
        turn(*step)
    is_safe = within(20 if trigger else 90, lambda: site.is_safe("T041", "p003"))
    return bool(is_safe), f"every boolean is true, and T041 is {site.isolation('T041', 'p003')}"


@pair
def signed_not_isolated_bars_a_thousand_turbines(site, trigger):
    """guards-2. The control gives no key."""
    rows = "".join(f"W{n:04},54.3,6.2,p00{n % 2 + 1},north\n" for n in range(1000))
    found(site, turbines=HEADER + rows)
    code, _ = attempt(site, f"isolated --group north --no-longer --wait 0 {'@ada' * trigger}")
    barred = lambda: len(site.get("/v1/lockouts?stale=true").get("barred", []))
    until("every verdict", lambda: not site.get("/v1/pending?stale=true")["pending"], 300)
    return barred() == 1000, f"the command gave {code}, and {barred()} of 1,000 turbines are barred"


def permit(site, turbine, seconds=60, node="p003"):
    def ask():
        status, body = site.call("GET", f"/v1/lockouts/{turbine}/permit", node=node)
        return status == 200 and json.loads(body)

    return within(seconds, ask)


@pair
def manual_report_gives_no_permit_once_the_bridge_that_heard_a_bad_false_has_died(site, trigger):
    """The gateway goes on repeating. In the control its `false` is of good quality."""
    with_a_bridge(site, "--turbine", "T042")
    site.repeat("isolated/T042", '{"isolated":false,"quality":"bad"}' if trigger else FALSE)
    do(site, "lockout T042 --crew C3 @sam")
    time.sleep(10)
    site.end("bridge")
    time.sleep(12)
    after = site.get("/v1/lockouts/T042")["lockout"]["retraction"]
    do(site, "isolated T042" + f" --after {after}" * bool(after))
    return expect(("a permit beside a plant that says false", bool(permit(site, "T042", 10)), False))


def broker_loses_a_false(site):
    site.end("bridge", signal.SIGTERM)
    lines(site, "isolated/T042", [FALSE] * 3)
    site.end("broker")
    site.start_broker()
    site.start_bridge(*WORDS, "--turbine", "T042")


@pair
def false_that_is_lost_while_a_proving_waits_for_its_controller_gives_a_warning(site, trigger):
    """Sam proves T042 dead, and then it runs for a moment. In the control Cat has countersigned by then."""
    with_a_bridge(site, "--turbine", "T042")
    do(site, "lockout T042 --crew C3 @sam")
    draft = re.search(r"tidewatch sign (\w+)", attempt(site, "prove-dead T042 --for 60 @sam --wait 0", "p002")[1])[1]
    until("the draft ashore", lambda: site.get("/v1/drafts", "p003")["drafts"])
    countersign = lambda: do(site, f"sign {draft} @cat --yes", node="p003")
    if not trigger:
        countersign()
    broker_loses_a_false(site)
    if trigger:
        time.sleep(30)
        countersign()
    do(site, "board T042 @ada")
    return expect(("a warning on the permit", bool(within(60, lambda: "warning" in permit(site, "T042"))), True))


@pair
def alarm_of_a_false_that_may_be_lost_outlasts_its_bridge(site, trigger):
    """T042 runs for a moment during Ada's proving, and the broker loses that. In the control the bridge lives on."""
    with_a_bridge(site, "--turbine", "T042")
    do(site, "lockout T042 --crew C3 @sam")
    prove_dead(site)
    do(site, "board T042 @ada")
    broker_loses_a_false(site)
    until("the alarm", lambda: "isolation_unknown" in site.isolation("T042", "p003")[3])
    if trigger:
        site.end("bridge")
    has_ended = within(75, lambda: "warning" not in (permit(site, "T042") or {"warning"}))
    return not has_ended, f"the permit's warning {'has gone' if has_ended else 'stands'}"


@pair
def manual_report_just_after_a_plants_true_does_not_bar_the_turbine(site, trigger):
    """The plant turns from `false` to `true`, and the operator agrees after 7 s, or after 25 s in the control."""
    with_a_bridge(site)
    site.repeat("isolated/T042", FALSE)
    until("the plant's NOT isolated", lambda: retractions(site))
    do(site, "lockout T042 --crew C3 @sam", "lock-on T042 @ada")
    live, before = site.get("/v1/lockouts/T042")["lockout"], retractions(site)
    word = true_for(live["id"], live["retraction"])
    site.publish("isolated/T042", word.encode(), "-q", "1")
    site.repeat("isolated/T042", word)
    time.sleep(7 if trigger else 25)
    attempt(site, "isolated T042" + f" --after {live['retraction']}" * bool(live["retraction"]))
    return expect(
        ("a permit", bool(permit(site, "T042", 40)), True),
        ("NOT isolated reports since the plant's true", retractions(site)[len(before) :], []),
    )


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
