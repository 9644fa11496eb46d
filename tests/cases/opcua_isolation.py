"""When an OPC UA server's `true` counts, and which turbines its `false` retracts.

A case named *_control tells the same story without its trigger.
"""

import signal
import sys
import time

import connectors_cases
import edges
from edges import start_opcua, until, within
from field_gateways import prove_dead, retractions
from opcua_rig import (
    UNSET_CLOCK,
    WORD,
    add_cases,
    clock_at,
    follow,
    have,
    is_safe,
    last_line,
    safe_by_its_server,
    source,
    start_server,
)

CASES = {}
TURBINES = ["T042", "T043", "T044"]
NO_TURBINE = "isolated = 'nsu=urn:example:wind;s=Isolated'\n"
SAYS_FALSE, SAYS_TRUE = "put('Isolated', False, 'Boolean')", "put('Isolated', True, 'Boolean')"


def retracted(site):
    return [it for it in TURBINES if retractions(site, it)]


def seen(site, turbine="T042"):
    state = site.get(f"/v1/lockouts/{turbine}", "p002").get("isolation_state")
    return f"p002 has {state}, and {retracted(site)} were retracted. {last_line(site)}"


def swapped_story(site, ports):
    """T042 runs, and T044 is isolated. Both are locked out."""
    site.found(4, register=True)
    start_server(site, port=4841, name="T042", isolated=False)
    start_server(site, "second", port=4842, name="T044", isolated=True)
    follow(site, source(site, name="T042", port=ports[0]) + source(site, name="T044", port=ports[1]))
    until("a retraction", lambda: retracted(site))
    site.crew_sent("T042", "C3")
    site.must("lockout", "T044", *edges.SAM, node="p001")
    if within(30, lambda: is_safe(site)):
        return False, f"T042's own server has never said anything but false, and {seen(site)}"
    has_the_word = site.isolation("T044")[0] == "isolated"
    return "T042" in retracted(site) and has_the_word == (ports[0] == 4841), f"{seen(site)} T044: {seen(site, 'T044')}"


add_cases(
    CASES,
    swapped_story,
    swapped_sources_give_a_running_turbine_no_permit={"ports": (4842, 4841)},
    swapped_sources_give_a_running_turbine_no_permit_control={"ports": (4841, 4842)},
)


def slip_story(site, name="T042", work=WORD, server="T042", more="", is_a_slip=True):
    """T042's server says true, and T042 is locked out. T042 is then proved dead, and its server says false. At last
    the settings are mended, and the server says false and true."""
    site.found(4, register=True)
    start_server(site, name=server)
    follow(site, source(site, work, name) + more.format(source=source(site)))
    site.crew_sent("T042", "C3")
    if bool(within(20, lambda: is_safe(site))) == is_a_slip:
        return False, f"after its true, {seen(site)}"
    prove_dead(site)
    have(site, SAYS_FALSE)
    wanted = TURBINES if is_a_slip else ["T042"]
    if not within(30, lambda: retracted(site) == wanted and not is_safe(site)):
        return False, f"after its false, {seen(site)}"
    site.end("opcua", signal.SIGTERM)
    have(site, "put('Name', 'T042', 'String')")
    before = retractions(site)
    start_opcua(site, source(site))
    until("the mended bridge's retraction", lambda: retractions(site) != before)
    time.sleep(20 if is_a_slip else 3)
    have(site, SAYS_TRUE)
    return within(30, lambda: is_safe(site)), f"with mended settings, {seen(site)}"


add_cases(
    CASES,
    slip_story,
    source_whose_name_is_no_row_retracts_all={"name": "TO42"},
    source_whose_name_is_a_siblings_retracts_all={"name": "T043"},
    source_and_server_that_agree_on_no_row_retract_all={"name": "TO42", "server": "TO42"},
    server_with_a_siblings_program_retracts_all={"server": "T043"},
    settings_with_no_turbine_start_and_retract_all={"work": NO_TURBINE},
    turbine_at_a_wrong_address_retracts_all={"work": NO_TURBINE + "turbine = 'nsu=urn:example:none;s=Name'\n"},
    settings_with_an_unknown_key_start_and_retract_all={"more": "node = []\n"},
    settings_with_a_source_twice_start_and_retract_all={"more": "{source}"},
    source_with_no_slip_retracts_its_own_turbine_control={"is_a_slip": False},
)


def neighbours_boolean_gives_no_word(site):
    """The server has two turbines. The source has T042's name, and the boolean in the other turbine's folder."""
    site.found(4, register=True)
    start_server(site, isolated=False)
    follow(site, source(site, WORD.replace("s=Isolated", "s=Neighbours")))
    site.crew_sent("T042", "C3")
    until("the warning", lambda: "one parent" in site.log("opcua") or is_safe(site))
    return not within(20, lambda: is_safe(site)), seen(site)


def unreached_source_with_a_slip_voids_a_word_by_hand(site):
    """T042's plant is meant to be heard under the name TO42, and its server can't be reached."""
    site.found(4, register=True)
    start_opcua(site, source(site, name="TO42"))
    site.crew_sent("T042", "C3")
    time.sleep(5)
    site.command("isolated", "T042", node="p001")
    return not within(20, lambda: is_safe(site)), seen(site)


def unreached_source_under_a_siblings_name_voids_a_word_by_hand(site):
    """T042's plant is meant to be heard under the name T043, and its server has never been reached."""
    site.found(4, register=True)
    start_opcua(site, source(site, name="T043"))
    site.crew_sent("T042", "C3")
    time.sleep(10)
    site.must("isolated", "T042", node="p001")
    return not within(20, lambda: is_safe(site)), seen(site)


def word_by_hand_counts_beside_a_neighbours_unreached_source(site):
    """The settings are right. T042 has no plant, and T043's controller is switched off when the bridge restarts."""
    site.found(4, register=True)
    start_server(site, name="T043")
    follow(site, source(site, name="T043"))
    until("the server to name its turbine", (site.dir / "pki/named.json").exists)
    site.end("opcua", signal.SIGTERM)
    site.end("turbine")
    start_opcua(site, source(site, name="T043"))
    site.crew_sent("T042", "C3")
    time.sleep(12)
    site.must("isolated", "T042", node="p001")
    return within(20, lambda: is_safe(site)), seen(site)


def gateway_story(site, booleans, share_a_folder):
    """One server has T042, which runs, and T044, which is isolated. `booleans` says whose boolean each source reads."""
    site.found(4, register=True)
    start_server(site)
    have(site, f"add_turbines({share_a_folder}, T042=False, T044=True)")
    work = "isolated = 'nsu=urn:example:wind;s={}.Isolated'\nturbine = 'nsu=urn:example:wind;s={}.Name'\n"
    follow(site, "".join(source(site, work.format(whose, name), name) for name, whose in booleans.items()))
    site.crew_sent("T042", "C3")
    site.must("lockout", "T044", *edges.SAM, node="p001")
    if within(30, lambda: is_safe(site)):
        return False, f"T042's own boolean has never been true, and {seen(site)}"
    if share_a_folder:
        reads_the_false = "T042" in booleans.values()
        is_explained = "its own folder or namespace" in site.log("opcua")
        return ("T042" in retracted(site)) == reads_the_false and is_explained, seen(site)
    return retracted(site) == ["T042"] and site.isolation("T044")[0] == "isolated", seen(site, "T044")


add_cases(
    CASES,
    gateway_story,
    swapped_booleans_in_one_folder_give_no_permit={
        "booleans": {"T042": "T044", "T044": "T042"},
        "share_a_folder": True,
    },
    lone_source_with_a_neighbours_boolean_in_one_folder_gives_no_permit={
        "booleans": {"T042": "T044"},
        "share_a_folder": True,
    },
    gateway_with_a_folder_for_each_turbine_gives_each_its_own_word={
        "booleans": {"T042": "T042", "T044": "T044"},
        "share_a_folder": False,
    },
)


def log_names_a_missing_turbine_setting_though_the_server_is_down(site):
    """The settings are those of 0.3.0. They void a word by hand for T043, whose state points to the bridge's log."""
    site.found(4, register=True)
    start_opcua(site, source(site, NO_TURBINE))
    wanted = "has no `turbine`", 'turbine = "nsu=', "word by hand"
    if not within(20, lambda: all(it in site.log("opcua") for it in wanted)):
        return False, last_line(site)
    site.crew_sent("T043", "C3")
    detail = lambda: site.get("/v1/lockouts/T043", "p002")["isolation_state"]["detail"]
    return within(20, lambda: "bridge's log" in detail()), seen(site, "T043")


def false_for_all_outlasts_its_bridge_while_the_node_is_down(site):
    site.found(4, register=True)
    start_server(site)
    follow(site, source(site, name="T043"))
    until("the warning", lambda: "calls it T042" in site.log("opcua"))
    time.sleep(2)
    site.end("p001")
    have(site, "brief_false()")
    until("the note", lambda: "*" in (site.dir / "pki/owed.json").read_text())
    site.end("opcua")
    site.end("turbine")
    site.start("p001")
    start_opcua(site, source(site, name="T043"))
    return within(60, lambda: retracted(site) == TURBINES), seen(site)


def name_that_is_empty_for_a_moment_bars_no_neighbour(site):
    """The controller starts again behind its server: its string is empty, and its boolean false."""
    safe_by_its_server(site)
    have(site, "put('Name', '', 'String')")
    until("unknown", lambda: not is_safe(site))
    have(site, SAYS_FALSE)
    time.sleep(5)
    have(site, "put('Name', 'T042', 'String')")
    time.sleep(3)
    have(site, SAYS_TRUE)
    return within(30, lambda: is_safe(site)) and retracted(site) == ["T042"], seen(site)


def only_a_proving_counts_beside_a_bad_value(site):
    """The controller is switched off behind its server, which would still notify a false."""
    safe_by_its_server(site)
    have(site, "put('Isolated', None, 'Null', 'BadNoCommunication')")
    until("unknown", lambda: not is_safe(site))
    time.sleep(3)
    site.must("isolated", "T042", node="p001")
    if within(20, lambda: is_safe(site)):
        return False, f"after a word by hand, {seen(site)}"
    connectors_cases.prove_dead(site)
    return within(20, lambda: is_safe(site)), f"after a proving, {seen(site)}"


def brief_false_story(site, seconds=0, **server):
    """The turbine is isolated, but for a moment."""
    safe_by_its_server(site, **server)
    if within(5, lambda: retractions(site) or not is_safe(site)):
        return False, f"nothing has changed, and {seen(site)}"
    have(site, f"brief_false({seconds})")
    return within(30, lambda: retractions(site)), seen(site)


add_cases(
    CASES,
    brief_false_story,
    brief_false_in_a_queue_of_one_retracts={"queue_max": 1, "publish_ms": 1000},
    brief_false_in_a_queue_of_one_retracts_control={"queue_max": 300, "publish_ms": 1000},
    brief_false_between_slow_samples_retracts={"seconds": 0.35, "samples": False, "publish_ms": 1000},
)


def lost_session_story(site, dies_at_a_subscription):
    """The server is back at once. The control's dies some seconds after it was subscribed to."""
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    first = start_server(site, isolated=False, dies_at_a_subscription=dies_at_a_subscription)
    follow(site, source(site))
    until("its first false", lambda: retractions(site))
    within(5, first.poll)
    site.end("turbine")
    before = retractions(site)
    start_server(site, isolated=False)
    until("its false in the next session", lambda: retractions(site) != before)
    time.sleep(2)
    have(site, SAYS_TRUE)
    if not within(15, lambda: site.isolation("T042")[2]):
        return False, f"its true has given no permit, and {seen(site)}"
    before = retractions(site)
    have(site, "brief_false()")
    if not within(15, lambda: retractions(site) != before):
        return False, f"after a brief false, {seen(site)}"
    have(site, SAYS_FALSE)
    time.sleep(3)
    have(site, SAYS_TRUE)
    return within(30, lambda: site.isolation("T042")[2]), f"after a longer false and a true, {seen(site)}"


add_cases(
    CASES,
    lost_session_story,
    brief_false_after_a_server_died_as_it_was_subscribed_to={"dies_at_a_subscription": True},
    brief_false_after_a_server_died_as_it_was_subscribed_to_control={"dies_at_a_subscription": False},
)


def true_counts_only_once_the_server_takes_a_subscription(site):
    site.found(4, register=True)
    start_server(site, subscribes=False)
    follow(site, source(site))
    site.crew_sent("T042", "C3")
    until("the refusal", lambda: "BadTooManySubscriptions" in site.log("opcua"))
    if within(15, lambda: is_safe(site)):
        return False, f"with no subscription, {seen(site)}"
    have(site, SAYS_FALSE)
    if not within(15, lambda: retracted(site) == ["T042"]):
        return False, f"after a false with no subscription, {seen(site)}"
    time.sleep(2)
    have(site, SAYS_TRUE)
    have(site, "allow_subscriptions()")
    return within(20, lambda: is_safe(site)), f"once it takes subscriptions, {seen(site)}"


def disowning_story(site, deed, mends="service_level(255)", restarts=False):
    """A controller's program stops. Its server goes on answering with the last values, but disowns them."""
    safe_by_its_server(site)
    have(site, deed)
    if not within(30, lambda: not is_safe(site)):
        return False, f"after {deed}, {seen(site)}"
    if restarts:
        site.end("opcua", signal.SIGTERM)
        start_opcua(site, source(site))
    if within(15, lambda: is_safe(site)):
        return False, f"well after {deed}, {seen(site)}"
    have(site, mends)
    return within(30, lambda: is_safe(site)) and not retracted(site), f"after {mends}, {seen(site)}"


add_cases(
    CASES,
    disowning_story,
    true_of_a_server_with_no_data_does_not_count={"deed": "service_level(1)"},
    true_of_a_degraded_server_does_not_count={"deed": "service_level(100)"},
    true_of_a_server_in_maintenance_does_not_count_across_a_restart={"deed": "service_level(0)", "restarts": True},
    true_of_a_suspended_server_does_not_count={"deed": "state('Suspended')", "mends": "state('Running')"},
)


def true_of_a_server_that_is_first_met_in_maintenance_does_not_count(site):
    site.found(4, register=True)
    start_server(site, level=0)
    follow(site, source(site))
    site.crew_sent("T042", "C3")
    until("the warning", lambda: "has_no_service_level" in site.log("opcua") or is_safe(site))
    if within(15, lambda: is_safe(site)):
        return False, f"in maintenance, {seen(site)}"
    have(site, "service_level(255)")
    return within(30, lambda: is_safe(site)), f"after the maintenance, {seen(site)}"


def true_of_a_server_that_is_declared_to_have_no_service_level_counts(site):
    safe_by_its_server(site, WORD + "has_no_service_level = true\n", level=0)
    return not within(10, lambda: not is_safe(site)), seen(site)


def trusted_dates_story(site, clock):
    """A turbine is proved dead. Its server's certificate is trusted, but is out of date by its platform's clock when
    that starts again. Then the turbine says NOT isolated."""
    safe_by_its_server(site)
    prove_dead(site)
    site.end("opcua", signal.SIGTERM)
    site.end("p001", signal.SIGTERM)
    site.spawn("p001", [edges.BIN / "tidewatch", "run", "--dir", "fleet/p001"], clock_at(site, clock))
    start_opcua(site, source(site), clock_at(site, clock))
    have(site, SAYS_FALSE)
    is_retracted = within(70, lambda: retractions(site) and not is_safe(site))
    return is_retracted and ("out of date" in site.log("opcua")) == (clock != "+0"), seen(site)


add_cases(
    CASES,
    trusted_dates_story,
    false_retracts_at_a_platform_whose_clock_is_unset={"clock": UNSET_CLOCK},
    false_retracts_at_a_platform_whose_clock_is_unset_control={"clock": "+0"},
)


def false_retracts_after_the_servers_certificate_has_expired(site):
    """Only the bridge's clock is twenty years ahead."""
    site.found(4, register=True)
    start_server(site, isolated=False)
    follow(site, source(site), clock_at(site, "+20y"))
    return within(30, lambda: retracted(site) == ["T042"]) and "out of date" in site.log("opcua"), seen(site)


CASES |= {
    it.__name__: it
    for it in (
        neighbours_boolean_gives_no_word,
        unreached_source_with_a_slip_voids_a_word_by_hand,
        unreached_source_under_a_siblings_name_voids_a_word_by_hand,
        word_by_hand_counts_beside_a_neighbours_unreached_source,
        log_names_a_missing_turbine_setting_though_the_server_is_down,
        false_for_all_outlasts_its_bridge_while_the_node_is_down,
        name_that_is_empty_for_a_moment_bars_no_neighbour,
        only_a_proving_counts_beside_a_bad_value,
        true_counts_only_once_the_server_takes_a_subscription,
        true_of_a_server_that_is_first_met_in_maintenance_does_not_count,
        true_of_a_server_that_is_declared_to_have_no_service_level_counts,
        false_retracts_after_the_servers_certificate_has_expired,
    )
}

if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
