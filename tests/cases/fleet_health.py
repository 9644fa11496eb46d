"""The fleet's health has a concern for each member that is not sound, and none for a fleet that is.

python3 tests/cases fleet_health
"""

import json
import signal
import sys

import edges
import first_week
from certificate_trust import give_a_certificate
from edges import SAM, until, within

CASES = {}
READER = "p003"


def case(story):
    CASES[story.__name__] = story
    return story


def members(site, node=READER):
    return {it["name"]: it for it in site.get("/v1/members/health", node)["members"]}


def await_reports(site, node=READER):
    until("the reports", lambda: all(it["report"] for it in members(site, node).values()), 120)


def concerns(site, name, node=READER):
    """The machine that plays the case may have a low disk."""
    return [it for it in members(site, node)[name]["concerns"] if it != "disk is low"]


def comes_to_light(site, name, words, node=READER):
    is_shown = within(150, lambda: any(words in it for it in concerns(site, name, node)))
    return bool(is_shown), f"{node} has the concerns {concerns(site, name, node)} for {name}"


@case
def members_are_a_concern_until_they_report_and_a_sound_fleet_is_none(site):
    first_week.found(site)
    before = site.call("GET", "/v1/members/metrics", node=READER)[1].decode()
    await_reports(site)
    is_sound = within(90, lambda: not any(concerns(site, it) for it in site.nodes))
    site.end("v001")
    until("the vessel to be dark", lambda: not members(site)["v001"]["reachable"])
    is_sound = is_sound and within(90, lambda: not concerns(site, "v001"))
    holds = is_sound and 'tidewatch_member_concerns{member="v001"} 1' in before
    return bool(holds), f"the concerns are { {it: concerns(site, it) for it in site.nodes} }"


@case
def bridge_that_does_not_come_back_with_its_node_is_a_concern(site):
    edges.isolated_over_mqtt(site)
    until("a report", lambda: (members(site)["p001"]["report"] or {}).get("bridges"))
    site.end("bridge")
    site.end("p001")
    site.start("p001")
    return comes_to_light(site, "p001", "bridge mqtt.p001 is down")


@case
def platform_whose_disk_has_failed_is_told_from_one_that_is_switched_off(site):
    site.found(4, register=True)
    await_reports(site)
    calls = "fsync,fdatasync"
    flags = "-qqf", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO"
    site.spawn("tracer", ["strace", *flags, "-p", site.running["p001"].pid])
    site.must("lockout", "T042", *SAM, node="p002")
    until("the failure", lambda: site.get("/v1/status").get("disk_failure"))
    if not (said := comes_to_light(site, "p001", "its disk may have failed"))[0]:
        return said
    site.end("tracer")
    site.end("p001")
    return comes_to_light(site, "p001", "is silent")


@case
def vessels_certificate_that_ends_in_two_days_is_a_concern_ashore(site):
    first_week.found(site)
    for name, days in ("v001", 2), ("v002", 365):
        give_a_certificate(site, name, days=days)
        site.start(name)
    await_reports(site)
    holds, said = comes_to_light(site, "v001", "certificate expires")
    return holds and "certificate" not in str(concerns(site, "v002")), said


@case
def client_can_only_delete_the_request_for_reports(site):
    first_week.found(site)
    token = site.token("plant", "telemetry")

    def write(key, **change):
        return site.call("POST", "/v1/observed", {"updates": [{"key": key, **change}]}, token=token)[0]

    wanted = "fleet/$health-wanted"
    refused = [write(wanted, add=1), write(wanted, set=1), write("p001/$health-alarms", set=json.dumps({}))]
    await_reports(site, "p001")
    deletion = write(wanted, delete=True)
    return all(400 <= it < 500 for it in refused) and deletion == 200, f"the writes got {refused} and {deletion}"


@case
def concern_reaches_a_node_that_takes_the_member_only_once_an_hour(site):
    first_week.found(site)
    site.end("v001", signal.SIGTERM)
    with open(site.dir / "fleet/v001/config.toml", "a") as config:
        config.write('\n[interests]\nfarms = ["north"]\nperiod_s = 3600\n[farms]\nnorth = ["p001"]\n')
    site.start("v001")
    site.await_live("v001")
    await_reports(site)
    until("its period", lambda: site.get("/v1/status", "v001")["observed_periodic"])
    site.call("POST", "/v1/listening", {"bridge": "scada", "turbines": [{"turbine": "T1"}]}, "p002")
    return comes_to_light(site, "p002", "bridge scada is down", "v001")


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
