#!/usr/bin/env python3
"""A vessel steps down for its budget or its link, and says so wherever a person looks. It takes BIN_DIR and CASE."""

import contextlib
import json
import random
import secrets
import subprocess
import sys
import time
import urllib.request
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import interests
from console import Phone
from interests import LIVE_WITHIN_S, configure
from outside import sh, until

CASES = {}
# For which a node measures before it acts on a forecast.
EVIDENCE_S = 600


def case(story):
    CASES[story.__name__] = story
    return story


def write(node, **values):
    updates = [{"key": f"{node.name}/{key}", "set": it, "quality": "good"} for key, it in values.items()]
    return node.call("POST", "/v1/observed", body={"updates": updates}, raw=True)


def shown(node, key):
    page = node.call("GET", "/v1/observed", {"key": key, "stale": "true"}, raw=True) or {}
    return next(iter(page.get("values", [])), {})


def status(node):
    return node.call("GET", "/v1/status", raw=True) or {}


def why(node):
    return (status(node).get("observed_periodic") or {}).get("why")


def metrics(node):
    request = urllib.request.Request(f"http://{node.api}/metrics", headers={"Authorization": f"Bearer {node.token}"})
    lines = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode().splitlines()
    return {name: float(value) for name, value in (it.rsplit(" ", 1) for it in lines if it.startswith("tidewatch_"))}


def expect_displays(fleet, node, in_command, in_console):
    printed = fleet.command("status", at=node).stdout
    assert all(it in printed for it in in_command), printed
    with contextlib.ExitStack() as ending:
        nodes = {"p001": {"api": node.api, "token": node.token}}
        phone = Phone(SimpleNamespace(home=fleet.root, ending=ending, nodes=nodes), state="")
        phone.tab("fleet")
        script = "return document.getElementById('link').textContent"
        assert until(lambda: all(it in phone.evaluate(script) for it in in_console), 30), phone.evaluate(script)


def kernels_count(node):
    """Gives a function that says how many bytes of IP have gone to and from the node's peer port since."""
    address, port = node.peer.rsplit(":", 1)
    rules = "".join(f"ip {end}addr {address} udp {end}port {port} counter name ip_bytes\n" for end in "sd")
    chain = f"chain tally {{\ntype filter hook output priority 0\n{rules}}}"
    sh("nft", "-f", "-", stdin=f"table ip tally {{\ncounter ip_bytes {{\n}}\n{chain}\n}}\n")
    return lambda: json.loads(subprocess.check_output(["nft", "-j", "list", "counters"]))["nftables"][-1]["counter"][
        "bytes"
    ]


def steps_down_by_its_forecast(fleet, measured_s):
    platform, *_, vessel = fleet.found(7, vessels=1, clocks=False)
    configure(vessel, top="monthly_gb = 1000")
    with fleet.polling(lambda: write(platform, noise=secrets.token_hex(1000)), gap=0.1):
        write(platform, speed=1, alarm=1)
        counted, before = kernels_count(vessel), status(vessel)["month"]["used_bytes"]
        time.sleep(65)
        month, exact, scraped = status(vessel)["month"], counted(), metrics(vessel)
        assert abs(month["used_bytes"] - before - exact) < exact / 10, (month, before, exact)
        now = datetime.now(UTC)
        ends = (now.replace(day=28) + timedelta(days=4)).replace(day=1, hour=0, minute=0, second=0)
        forecast = month["used_bytes"] + exact / 65 * (ends - now).total_seconds()
        assert abs(month["forecast_bytes"] - forecast) < forecast / 3, (month, forecast)
        assert all(abs(scraped[f"tidewatch_month_{name}"] - it) <= it / 10 for name, it in month.items()), scraped
        expect_displays(fleet, vessel, *[["forecast, within its budget of 1000.0 GB"]] * 2)

        vessel.kill()
        (path,) = vessel.folder.rglob("traffic.json")
        saved = json.loads(path.read_text())
        path.write_text(json.dumps(saved | {"measured_s": measured_s or saved["measured_s"]}))
        config, budget = vessel.folder / "config.toml", forecast / 2e9
        config.write_text(config.read_text().replace("monthly_gb = 1000", f"monthly_gb = {budget}"))
        vessel.start()
        fleet.recover()
        assert status(vessel)["month"]["used_bytes"] >= saved["used_bytes"] > exact / 2 and why(vessel) is None
        assert until(lambda: why(vessel) == "budget", EVIDENCE_S), status(vessel)
        assert until(lambda: "delayed" in shown(vessel, "p001/speed"), 10), status(vessel)
        write(platform, speed=2, alarm=2)
        assert until(lambda: shown(vessel, "p001/alarm").get("value") == 2, LIVE_WITHIN_S)
        assert metrics(vessel)["tidewatch_observed_authors_periodic"] == status(vessel)["observed_periodic"]["members"]
        over = f"OVER its budget of {budget:.1f} GB"
        expect_displays(
            fleet, vessel, [over, "every 240 s: its budget is too small"], [over, "240 s, because of its budget"]
        )
    return True, f"it counted {month['used_bytes'] - before} bytes of the kernel's {exact}"


@case
def a_forecast_is_shown_everywhere_and_acted_on(fleet):
    return steps_down_by_its_forecast(fleet, EVIDENCE_S - 45)


@case
def a_forecast_is_acted_on_after_ten_whole_minutes(fleet):
    return steps_down_by_its_forecast(fleet, None)


@case
def a_thin_link_steps_down_through_a_restart_and_up_again(fleet):
    *platforms, vessel = fleet.found(7, vessels=1, clocks=False)
    configure(vessel, top="down_kbit = 300")

    def report(node):
        return lambda: write(node, **{f"s{secrets.randbelow(100)}": secrets.token_hex(50) for _ in range(10)})

    def steps_down():
        assert until(lambda: why(vessel) == "link" and "delayed" in shown(vessel, "p001/s0"), 150), status(vessel)

    with fleet.polling(*map(report, platforms), gap=0.1):
        steps_down()
        expect_displays(fleet, vessel, ["its link is too thin for more"], ["because of its link"])
        for number in range(3):
            write(platforms[0], alarm=number)
            assert until(lambda number=number: shown(vessel, "p001/alarm").get("value") == number, LIVE_WITHIN_S)
            assert (alarm := shown(vessel, "p001/alarm"))["quality"] == "good", alarm
            time.sleep(6)
        with fleet.cut([vessel]):
            vessel.restart()
            for key in ["p001/s0", "p001/alarm"]:
                it = until(lambda key=key: shown(vessel, key), 30)
                assert "delayed" in it and it["quality"] == "uncertain", it
        fleet.recover()
        steps_down()
    assert until(lambda: shown(vessel, "p001/s0").get("quality") == "good", 240), status(vessel)
    return why(vessel) is None and shown(vessel, "p001/s0") == shown(platforms[0], "p001/s0"), "it stepped up again"


def alarms_under_load(fleet, updates_a_second):
    """Five nodes on geostationary links share the writing. Each batch also sets its node's alarm to the time."""
    nodes = fleet.found(5, vessels=1, geo=True, clocks=False)
    reader, ages = nodes[1], {True: [], False: []}

    def report(node):
        def send():
            began, keys = time.monotonic(), (random.randrange(30000) for _ in range(updates_a_second // 50))
            readings = {f"g{key % 100}/s{key}": random.randrange(10000) / 100 for key in keys}
            updates = [{"key": f"{node.name}/{key}", "set": it} for key, it in readings.items()]
            updates.append({"key": f"{node.name}/alarm", "set": time.time(), "quality": "good"})
            node.call("POST", "/v1/observed", body={"updates": updates}, raw=True)
            time.sleep(max(0, 0.1 - (time.monotonic() - began)))

        return send

    def alarms():
        """Whether each other platform's alarm is shown as current, and its age."""
        values = filter(None, (shown(reader, f"{name}/alarm") for name in ("p001", "p003", "p004")))
        return [("delayed" not in it, time.time() - it["value"]) for it in values]

    with fleet.polling(*map(report, nodes), gap=0):
        end = time.monotonic() + 140
        while time.monotonic() < end:
            for is_current, age in alarms():
                ages[is_current].append(age)
            time.sleep(1)
        restraint, last = why(reader), alarms()
    assert max(ages[True]) < 12, f"an alarm that was {max(ages[True]):.0f} s old was shown as current"
    assert len(last) == 3 and all(is_current for is_current, _ in last), f"alarms do not come live: {last}"
    return restraint, f"current alarms were {max(ages[True]):.1f} s old at most, and {len(ages[False])} were delayed"


@case
def a_node_on_a_wide_link_steps_down_under_ten_times_the_telemetry(fleet):
    restraint, seen = alarms_under_load(fleet, 50000)
    return restraint == "link", f"it stepped down for: {restraint}; {seen}"


@case
def a_node_on_a_wide_link_takes_the_usual_telemetry_live(fleet):
    restraint, seen = alarms_under_load(fleet, 5000)
    return restraint is None, f"it stepped down for: {restraint}; {seen}"


if __name__ == "__main__":
    sys.exit(0 if interests.main(*sys.argv[1:], CASES) else 1)
