"""Losses and wrong answers that had been suspected, or were known with no test.

    suspected_losses.py BIN_DIR CASE

Each case needs a network namespace of its own.
In the register T042 needs its platform's word, T044 needs none, and both are p001's.
"""

import contextlib
import json
import os
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bridges
import edges
import interests
import networks
from edges import ADA, SAM, WORDS, Unplayable, until, within
from outside import sh

CASES, ON_A_SITE = {}, set()
CAT = ("--key", "fleet/people/cat.key")
OVER_A_MINUTE_S = 65


def on_a_fleet(story):
    """Makes a case of `story(fleet, True)`, and its control of `story(fleet, False)`."""
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda rig, trigger=trigger: story(rig, trigger)
        CASES[name].__doc__ = story.__doc__
    return story


def on_a_site(story):
    ON_A_SITE.update([story.__name__, story.__name__ + "_control"])
    return on_a_fleet(story)


# Safe to board


def never_safe(site, turbine, story, seconds=10, node="p003"):
    within(seconds, lambda: site.is_safe(turbine, node))
    state, is_safe, has_permit, alarms = until("a plain read", lambda: site.isolation(turbine, node))
    return not (
        is_safe or has_permit
    ), f"{story}. {node} has {turbine} {state}; safe to board: {is_safe}; permit: {has_permit}; alarms: {alarms}"


def plant_says_not_isolated(site, turbine):
    site.publish(f"isolated/{turbine}", b'{"isolated":false}', "-q", "1")
    site.repeat(f"isolated/{turbine}", '{"isolated":false}')


def move(site, *act, at="p002"):
    until("a draft", lambda: site.command("motion", "draft", "motion.json", *act, node=at)[0] == 0)
    for steward in 1, 2:
        site.must(
            "motion",
            "approve",
            "motion.json",
            "--key",
            f"fleet/stewards/steward{steward}.key",
            "--genesis",
            "fleet/genesis.json",
        )
    site.must("motion", "propose", "motion.json", node=at)
    (site.dir / "motion.json").unlink()


def send_crew(site, turbine, *key, by_hand=None):
    site.must("lockout", turbine, *key, node="p002")
    site.must("dispatch", turbine, "C3", *key, node="p002")
    site.try_a_word_by_hand(turbine, "p002", by_hand)


def remove(site, name):
    move(site, "remove", name)
    until("it to learn of its removal", lambda: site.get("/v1/status", name)["standing"] == "removed")


@on_a_site
def removed_node_takes_a_not_isolated_after_a_restart(site, trigger):
    """leads-4. A node that knows that it was removed is started again, and Ada says NOT isolated there. The control's
    is not."""
    site.found(5, register=True)
    send_crew(site, "T044", *SAM)
    remove(site, "p005")
    time.sleep(10)
    if trigger:
        site.end("p005", signal.SIGTERM)
        site.start("p005")
    time.sleep(35)
    standing = site.get("/v1/status", "p005")["standing"]
    code, printed = site.command("isolated", "T044", "--no-longer", *ADA, "--wait", 20, node="p005")
    holds, detail = never_safe(site, "T044", f"p005's standing is {standing}. The command gave {code}: {printed!r}", 3)
    return holds or code not in (0, 4) or "removed" in printed.lower(), detail


def bridge_with_a_wrong_token(site, trigger):
    site.start_broker()
    wrong = {"TIDEWATCH_TOKEN": site.nodes["p002"]["token"]} if trigger else {}
    site.spawn(
        "bridge",
        [edges.BIN / "tidewatch", "mqtt", "--broker", "{}:{}".format(*site.broker_at), *WORDS],
        site.bridge_env() | wrong,
    )
    plant_says_not_isolated(site, "T044")
    time.sleep(OVER_A_MINUTE_S)
    send_crew(site, "T044", *SAM, by_hand=False)
    return never_safe(
        site,
        "T044",
        f"the bridge's exit code is {site.running['bridge'].poll()}, and it logged {site.log('bridge')[-200:]!r}",
    )


@on_a_site
def plant_whose_bridge_never_came_is_not_safe_with_no_word(site, trigger):
    """leads-1. The bridge was installed with a wrong token, and the plant says NOT isolated. The control's token is
    right."""
    site.found(4, register=True)
    return bridge_with_a_wrong_token(site, trigger)


@on_a_site
def lost_disk_forgets_a_dead_bridge(site, trigger):
    """leads-3, K11. The bridge is dead and its plant says NOT isolated. The node loses data/, or in the control only
    restarts."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    time.sleep(5)
    send_crew(site, "T044", *SAM)
    until("it to be safe", lambda: site.is_safe("T044", "p003"))
    site.end("bridge")
    site.end("p001")
    if trigger:
        shutil.rmtree(site.dir / "fleet/p001/data")
    site.start("p001")
    site.await_live("p001")
    plant_says_not_isolated(site, "T044")
    time.sleep(OVER_A_MINUTE_S)
    return never_safe(site, "T044", "the bridge has been dead for 65 s, and the plant says NOT isolated")


@on_a_site
def not_isolated_under_a_forgotten_id_bars_nothing(site, trigger):
    """leads-7, K25. A cut-off node is given the id of a lockout that it has missed, or in the control that lockout's
    turbine. The lockout is released in the cut. The id must be refused plainly, and the name must bar the next."""
    site.found(4)
    bridges.cut(site)
    site.must("lockout", "T044", node="p002")
    lockout = site.get("/v1/lockouts/T044", "p002")["lockout"]["id"]
    named = {"lockout": lockout} if trigger else {"turbine": "T044"}
    status, answer = site.call("POST", "/v1/decisions", {"kind": "isolation", "isolated": False, **named})
    if trigger:
        pending = site.get("/v1/pending?stale=true")["pending"]
        return status == 409 and not pending, f"it got {status}, and {len(pending)} are pending"
    site.must("release", "T044", node="p002")
    bridges.heal()
    until("its verdict", lambda: site.get(f"/v1/decisions/{json.loads(answer)['id']}?wait=5")["status"] == "final")
    send_crew(site, "T044")
    state = site.states("p003")["T044"]
    return state == "not_isolated", f"a NOT isolated of T044 is final, and p003 has T044 as {state}"


@on_a_site
def readmitted_platform_can_not_end_a_proving(site, trigger):
    """leads-6. p001 was expelled for forked proposals, and is back with no weight. In the control it forked beats."""
    site.found(4, register=True)
    site.end("p001", signal.SIGTERM)
    site.spawn(
        "p001",
        [edges.BIN / "tidewatch-lab", "liar", "--as", "fork-proposal" if trigger else "fork", "--dir", "fleet/p001"],
    )
    until(
        "the expulsion", lambda: all(site.get("/v1/status", it)["epoch"] == 1 for it in ("p002", "p003", "p004")), 120
    )
    site.end("p001", signal.SIGTERM)
    site.must("new", "key", "--dir", "fleet/p001")
    move(site, "readmit", "p001", "fleet/p001/next.key.pub", "--weight", 0)
    site.start("p001")
    send_crew(site, "T042", *SAM)
    site.must("prove-dead", "T042", "--for", 60, *SAM, *CAT, node="p002")
    until("p001 to call it safe", lambda: site.is_safe("T042"), 120)
    site.start_broker()
    site.start_bridge(*WORDS)
    plant_says_not_isolated(site, "T042")
    time.sleep(OVER_A_MINUTE_S)
    return never_safe(
        site, "T042", f"for 65 s the plant has said NOT isolated at p001, which has {site.isolation('T042', 'p001')}", 3
    )


@on_a_site
def plant_behind_a_metered_vessel_can_not_end_a_proving(site, trigger):
    """leads-5. p005 has no weight, and its only way out is a metered vessel. Nothing restarts. The control's vessel
    is not metered."""
    (site.dir / "register").mkdir()
    for name, text in edges.REGISTER.items():
        (site.dir / "register" / name).write_text(text.replace("6.2,p001", "6.2,p005"))
    sea = networks.Sea(site, platforms=6, vessels=1)
    sea.found(first={"v001": "metered = true" * trigger}, flags=["--register", "register", "--domain", "localhost"])
    sea.await_live()
    move(site, "weight", "p005", 0)
    send_crew(site, "T042", *SAM)
    site.must("prove-dead", "T042", "--for", 60, *SAM, *CAT, node="p002")
    over = threading.Event()

    def keep_busy():
        for act in ["lockout", "release"] * 200:
            over.wait(0.7) or site.command(act, "T044", *SAM, node="p004")

    (busy := threading.Thread(target=keep_busy, daemon=True)).start()
    sea.lan("p005", "v001")
    farm = '{ "p005-up1", "p006-up1" }'
    networks.sh(
        f"nft 'add rule inet sky pass iifname {farm} oifname != {farm} drop; add rule inet sky pass iifname != "
        f"{farm} oifname {farm} drop'"
    )
    until("the cut", lambda: list(networks.links(site, "p005")) == ["p006", "v001"])
    time.sleep(30)
    began, statuses = time.monotonic(), set()
    while time.monotonic() < began + 130 and site.is_safe("T042", "p003"):
        statuses.add(site.call("POST", "/v1/turbines/T042/isolation", {"isolated": False}, "p005")[0])
        time.sleep(3)
    said = never_safe(
        site, "T042", f"for {time.monotonic() - began:.0f} s NOT isolated has got {statuses} at its platform", 3
    )
    over.set(), busy.join()
    return said


@on_a_site
def open_quote_in_a_sheet_with_carriage_returns(site, trigger):
    """leads-9. A note's quote is left open, and the sheet's lines end in a carriage return. The control's end in a
    line feed."""
    site.found(4, register=True)
    (site.dir / "rows").mkdir()
    lines = [
        "name,latitude,longitude,platform,needs_isolation,note,groups",
        'T043,54.3,6.3,p001,true,"new switchgear',
        "T044,54.3,6.4,p001,true,",
        "",
    ]
    (site.dir / "rows/turbines.csv").write_bytes(("\r" if trigger else "\n").join(lines).encode())
    code, printed = site.command(
        "register", "change", "--register", "rows", *CAT, "--key", "fleet/people/cy.key", node="p002"
    )
    if code:
        return True, f"it was refused: {printed!r}"
    send_crew(site, "T044", *SAM, by_hand=False)
    return never_safe(site, "T044", f"a sheet that has T044 need a word gave {printed!r}. No word was given")


@on_a_site
def not_isolated_with_a_malformed_lockout(site, trigger):
    """leads-28. A decision names its turbine, and an empty lockout. The control sends the same to the turbine's
    path."""
    site.found(4, register=True)
    send_crew(site, "T044", *SAM)
    word = {"kind": "isolation", "isolated": False, "turbine": "T044", "lockout": ""}
    status, answer = site.call("POST", "/v1/decisions" if trigger else "/v1/turbines/T044/isolation", word)
    time.sleep(5)
    return never_safe(site, "T044", f"NOT isolated got {status} {json.loads(answer).get('detail')}")


@on_a_site
def not_isolated_under_a_longer_topic(site, trigger):
    """leads-8. The plant publishes at isolated/T044/state, and the control's at isolated/T044."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    send_crew(site, "T044", *SAM)
    plant_says_not_isolated(site, "T044/state" if trigger else "T044")
    time.sleep(OVER_A_MINUTE_S)
    return never_safe(
        site, "T044", f"for 65 s the plant has said NOT isolated. The bridge logged {site.log('bridge')[-250:]!r}", 3
    )


@on_a_site
def damaged_ties_make_the_node_forget_its_dead_bridge(site, trigger):
    """leads-11. T042 is unknown for a dead bridge. A bit flips in both copies of the record that names the bridge, or
    in the control in one."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    time.sleep(5)
    send_crew(site, "T042", *SAM)
    site.must("isolated", "T042", node="p001")
    site.end("bridge")
    plant_says_not_isolated(site, "T042")
    until("it to be unknown", lambda: not site.is_safe("T042", "p003"))
    site.end("p001", signal.SIGTERM)
    holders = [
        it for it in (site.dir / "fleet/p001/data").rglob("*") if it.is_file() and b"mqtt.p001" in it.read_bytes()
    ]
    if not holders:
        raise Unplayable("no file names the bridge")
    for path in holders[: None if trigger else 1]:
        path.write_bytes(path.read_bytes().replace(b"mqtt.p001", b"\xedqtt.p001"))
    site.start("p001")
    site.await_live("p001")
    time.sleep(20)
    return never_safe(site, "T042", "the bridge is dead, and the plant says NOT isolated")


@on_a_site
def not_isolated_for_a_name_with_a_slash_behind_nginx(site, trigger):
    """leads-10. N/7 is proved dead. Its bridge reaches the node through nginx, whose proxy_pass ends in a slash. The
    control's does not."""
    edges.REGISTER["turbines.csv"] += "N/7,54.3,6.5,p001,false\n"
    site.found(4, register=True)
    site.start_broker()
    temporary = "".join(
        f"{it}_temp_path {site.dir}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (site.dir / "nginx.conf").write_text(f"""daemon off; master_process off; pid {site.dir}/nginx.pid; events {{}}
        http {{ access_log off; {temporary} server {{ listen {site.block}.201:80;
        location / {{ proxy_pass http://{site.nodes["p001"]["api"]}{"/" * trigger}; proxy_buffering off; }} }} }}""")
    site.spawn("nginx", ["nginx", "-e", "stderr", "-c", site.dir / "nginx.conf"])
    time.sleep(1)
    by_nginx = site.bridge_env() | {"TIDEWATCH_URL": f"http://{site.block}.201"}
    site.spawn(
        "bridge", [edges.BIN / "tidewatch", "mqtt", "--broker", "{}:{}".format(*site.broker_at), *WORDS], by_nginx
    )
    time.sleep(5)
    send_crew(site, "N/7", *SAM)
    site.must("prove-dead", "N/7", "--for", 60, *SAM, *CAT, node="p002")
    plant_says_not_isolated(site, "N/7")
    time.sleep(OVER_A_MINUTE_S)
    return never_safe(
        site, "N%2F7", f"for 65 s the plant has said NOT isolated. The bridge logged {site.log('bridge')[-250:]!r}", 3
    )


# Bridges


@on_a_site
def history_has_no_gap_for_readings_that_the_bridge_lost(site, trigger):
    """leads-20. The broker's queue of 1,000 overflows while the bridge is away. In the control it has room."""
    site.found(4)
    site.start_broker(queue_max=1000)
    work, since = ("--map", "scada/=p001/"), time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    site.start_bridge(*work)
    site.publish("scada/gas", b"1", "-q", "1")
    until("the reading", lambda: bridges.reading(site, "p001/gas", "p002"))
    site.end("bridge", signal.SIGTERM)
    site.mosquitto("mosquitto_pub", "scada/speed", "-q", "1", "-l", payload=b"11.4\n" * (1100 if trigger else 900))
    site.publish("scada/gas", b"90", "-q", "1")
    site.start_bridge(*work)
    time.sleep(15)
    site.publish("scada/gas", b"2", "-q", "1")
    until("the last reading", lambda: bridges.reading(site, "p001/gas", "p002")["value"] == 2)
    history = site.get("/v1/observed/history?key=p001/gas", "p002")
    (bucket,) = site.get(f"/v1/observed/trend?key=p001/gas&bucket_s=3600&from={since}", "p002")["buckets"]
    updates = [it["update"] for it in history["updates"]]
    return bucket["max"] == 90 or bucket[
        "gap"
    ], f"the plant said 1, 90 and 2. History has {updates} and the gaps {history['gaps']}, and the trend {bucket}"


@on_a_site
def removed_node_confirms_readings_that_reach_nobody(site, trigger):
    """leads-12. A platform is removed and knows it, and its bridge and a client go on. In the control it only loses
    its weight."""
    site.found(5)
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/")
    site.publish("scada/gas", b"0", "-q", "1")
    until("the reading", lambda: bridges.reading(site, "p001/gas", "p002"))
    remove(site, "p001") if trigger else move(site, "weight", "p001", 0)
    time.sleep(15)
    site.publish("scada/gas", b"90", "-q", "1")
    add = lambda: site.call("POST", "/v1/observed", {"updates": [{"key": "fleet/transfers", "add": 1}]})[0]
    confirmed = sum(add() == 200 for _ in range(100))
    code, printed = site.command("observed", "add", "fleet/transfers", 1, node="p001")
    confirmed += code == 0
    count = lambda: bridges.reading(site, "fleet/transfers", "p002").get("value", 0)
    holds = within(60, lambda: count() == confirmed)
    history = site.get("/v1/observed/history?key=p001/gas", "p002")
    return holds, (
        f"p001 confirmed {confirmed} adds, the last by a command that gave {code} and {printed!r}, and p002 counts "
        f"{count()}. The bridge's "
        f"reading is {bridges.reading(site, 'p001/gas').get('value')} at p001. p002's history of it is {history}"
    )


@on_a_site
def one_message_makes_a_set_current_that_lost_an_alarm(site, trigger):
    """leads-18, K18. The bridge is away while GAS is raised, and the broker's queue is full. In the control it has
    room."""
    site.found(4)
    site.start_broker(queue_max=1000)
    work = "--map", "scada/=p001/"
    alarms = lambda: bridges.reading(site, "p001/alarms", "p002")
    site.start_bridge(*work)
    site.publish("scada/alarms", b'{"elements":["DOOR"]}', "-q", "1")
    until("the set", lambda: alarms().get("stale") is False)
    site.end("bridge", signal.SIGTERM)
    site.mosquitto("mosquitto_pub", "scada/speed", "-q", "1", "-l", payload=b"11.4\n" * (1100 if trigger else 900))
    site.publish("scada/alarms", b'{"insert":"GAS"}', "-q", "1")
    site.start_bridge(*work)
    time.sleep(15)
    before = alarms()
    site.publish("scada/alarms", b'{"remove":"DOOR"}', "-q", "1")
    is_wrong = lambda it: (
        it.get("stale") is False
        and not it.get("in_doubt")
        and it.get("quality", "good") == "good"
        and "GAS" not in it["value"]
    )
    return not within(
        20, lambda: is_wrong(alarms())
    ), f"the plant's alarms are GAS alone. p002 had {before}, and once DOOR was cleared {alarms()}"


@on_a_site
def backlog_that_comes_newest_first_shows_an_old_reading(site, trigger):
    """leads-21. A gateway sends three dated readings newest first. The control's sends them in order."""
    site.found(4)
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/")
    time.sleep(3)
    backlog = [
        {"value": value, "timestamp": int((time.time() - age) * 1000)} for value, age in ((0, 300), (40, 150), (90, 0))
    ]
    for it in backlog[:: -1 if trigger else 1]:
        site.publish("scada/gas", json.dumps(it | {"quality": "good"}).encode(), "-q", "1")
    time.sleep(10)
    it = bridges.reading(site, "p001/gas", "p002")
    return it["value"] == 90 or it["quality"] != "good", f"the latest reading is 90, and p002 has {it}"


@on_a_site
def field_that_drops_out_of_its_message_stays_good(site, trigger):
    """leads-22. A gateway leaves a failed tag out of its messages. The control's gives it as null."""
    site.found(4)
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/;field=/gas;field=/kw")
    time.sleep(3)
    site.publish("scada/t1", b'{"gas":0,"kw":5}', "-q", "1")
    gas = lambda: bridges.reading(site, "p001/t1/gas", "p002")
    until("the reading", gas)
    site.repeat("scada/t1", '{"kw":6}' if trigger else '{"gas":null,"kw":6}', 1)
    return within(
        OVER_A_MINUTE_S, lambda: (it := gas())["stale"] or it.get("quality", "good") != "good"
    ), f"p002 has {gas()}"


# Observed state


def ask(node, path, **query):
    return until(f"{node.name} to answer {path}", lambda: node.call("GET", path, query, raw=True), 120)


def save(node, *updates, key=None, **more):
    return until(
        f"a write at {node.name}",
        lambda: node.call("POST", "/v1/observed", body={"updates": list(updates), **more}, key=key, raw=True),
    )


def shown(node, key, **query):
    return next(iter(ask(node, "/v1/observed", key=key, **query)["values"]), {})


def reaches(nodes, key, value):
    for node in nodes:
        until(f"{key} to be {value} at {node.name}", lambda: shown(node, key).get("value") == value)


def save_a_log(node, kilobytes):
    for part in range(kilobytes // 200):
        save(node, *({"key": f"{node.name}/log/{part}/{line}", "set": os.urandom(2000).hex()} for line in range(100)))


def islands(fleet, *groups):
    """Replaces the cuts in one step."""
    fleet.block("islands", [(ours, theirs) for ours in groups for theirs in groups if ours is not theirs])


def narrow(node, way, rate):
    """`way` is src for its uplink, and dst for its downlink."""
    sh("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    sh("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", rate)
    sh("tc", "qdisc", "add", "dev", "lo", "parent", "1:1", "pfifo", "limit", 40)
    sh(
        "tc",
        "filter",
        "add",
        "dev",
        "lo",
        "parent",
        "1:",
        "u32",
        "match",
        "ip",
        way,
        node.peer.split(":")[0],
        "match",
        "ip",
        "protocol",
        17,
        "0xff",
        "flowid",
        "1:1",
    )


def twin_of(node, peer="127.1.9.9:7400"):
    """A backup of it, ready to start on another machine."""
    fleet = node.fleet
    fleet.command("backup", "--dir", node.folder, fleet.folder / "twin").check_returncode()
    twin = type(node)(fleet, "twin", peer, "127.1.9.9:7401", node.token)
    config = twin.folder / "config.toml"
    config.write_text(config.read_text().replace(node.peer, twin.peer).replace(node.api, twin.api))
    fleet.nodes = [*fleet.nodes, twin]
    return twin


def is_shown_or_doubted(node, key, value, story):
    holds = within(60, lambda: (it := shown(node, key))["value"] == value or value in it.get("others", []))
    return holds, f"{story}. {node.name} has {shown(node, key)}"


@on_a_fleet
def dark_originals_later_write_loses_to_its_backups(fleet, trigger):
    """leads-14, K4. A dark platform's backup is started. The original writes later, and dies. In the control its link
    returns first."""
    reader, *others, original, vessel = fleet.found(7, vessels=1, clocks=False)
    key = f"{original.name}/gas"
    save(original, {"key": key, "set": 1})
    reaches(fleet.nodes, key, 1)
    twin = twin_of(original)
    islands(fleet, [reader, *others, twin], [original, vessel])
    time.sleep(15)
    twin.start()
    shown(twin, key)
    save(twin, {"key": key, "set": 0, "quality": "good"})
    reaches([reader], key, 0)
    time.sleep(10)
    save(original, {"key": key, "set": 90, "quality": "good"}, {"key": f"{original.name}/done", "set": True})
    reaches([vessel], key, 90)
    time.sleep(2)
    if trigger:
        original.kill()
    islands(fleet)
    reaches([reader], f"{original.name}/done", True)
    return is_shown_or_doubted(
        reader, key, 90, "the copy saved 0, and 10 s later the original saved 90. That batch has come"
    )


@on_a_fleet
def running_originals_later_write_is_dropped_for_its_slow_clock(fleet, trigger):
    """leads-14, K4. The same, but the original returns and hears of its copy. Its clock is a minute slow, and the
    control's is right."""
    reader, *others, original, vessel = fleet.found(7, vessels=1)
    key = f"{original.name}/gas"
    original.set_clock(-60 if trigger else 0)
    save(original, {"key": key, "set": 1})
    reaches(fleet.nodes, key, 1)
    twin = twin_of(original)
    islands(fleet, [reader, *others, twin], [original, vessel])
    time.sleep(15)
    twin.start()
    shown(twin, key)
    save(twin, {"key": key, "set": 0, "quality": "good"})
    reaches([reader], key, 0)
    time.sleep(10)
    save(original, {"key": key, "set": 90, "quality": "good"}, {"key": f"{original.name}/done", "set": 1})
    reaches([vessel], key, 90)
    islands(fleet, [reader, *others, twin, vessel], [original])
    reaches([reader, twin], f"{original.name}/done", 1)
    time.sleep(30)
    twin.kill()
    islands(fleet)
    time.sleep(20)
    save(original, {"key": f"{original.name}/back", "set": 1})
    reaches([reader], f"{original.name}/back", 1)
    return is_shown_or_doubted(
        reader, key, 90, f"the copy saved 0, and 10 s later the original saved 90. It has {shown(original, key)}"
    )


def dead_bridge_behind_a_backlog(fleet, restarts, clock):
    author, *_, reader = fleet.found(7)[::-1]
    key, over = f"{author.name}/gas", threading.Event()

    def report():
        body = {"bridge": "own", "turbines": [], "sessions": [91823]}
        while not over.wait(0.5):
            answer = author.call("POST", "/v1/listening", body=body, raw=True, patience=3)
            body |= {"ticket": answer["ticket"]} if answer else {}

    islands(fleet, [author], [reader])
    author.set_clock(clock)
    threading.Thread(target=report, daemon=True).start()
    save(author, {"key": key, "set": 0, "quality": "good"}, session=91823)
    until("a good reading", lambda: shown(reader, key).get("stale") is False)
    author.set_clock(0)
    narrow(author, "src", "512kbit")
    time.sleep(15)
    save_a_log(author, 3000)
    over.set()
    died = time.monotonic()
    time.sleep(OVER_A_MINUTE_S)
    before = shown(reader, key)["quality"]
    if restarts:
        reader.restart()
    good = []
    while time.monotonic() < died + 130:
        page = reader.call("GET", "/v1/observed", {"key": key}, raw=True, patience=5) or {"values": []}
        good += [
            (round(time.monotonic() - died), page)
            for it in page["values"]
            if it["quality"] == "good" and not page.get("incomplete")
        ]
        time.sleep(1)
    return not good, f"65 s after the bridge died its reading was {before}." + (
        f" It was good from {good[0][0]} s to {good[-1][0]} s: {good[-1][1]}" if good else ""
    )


@on_a_fleet
def dead_bridges_reading_is_good_after_its_reader_restarts(fleet, trigger):
    """leads-16, K13. A platform's updates wait behind 3 MB on its 512 kbit/s uplink, and its bridge dies. The
    control's reader runs on."""
    return dead_bridge_behind_a_backlog(fleet, restarts=trigger, clock=0)


@on_a_fleet
def dead_bridges_reading_is_good_after_its_clock_is_put_right(fleet, trigger):
    """leads-16, K13. The same with no restart. The platform's clock was ten minutes fast when the bridge began, or in
    the control slow."""
    return dead_bridge_behind_a_backlog(fleet, restarts=False, clock=600 if trigger else -600)


@on_a_fleet
def update_that_a_second_node_showed_is_lost(fleet, trigger):
    """leads-15, K9. The author is lost, and the only node that showed its update is killed at once. The control's is
    killed 3 s later."""
    reader, *others, author, vessel = fleet.found(7, vessels=1, clocks=False)
    key = f"{author.name}/count"
    reaches(fleet.nodes, key, None)
    islands(fleet, [reader, *others], [author, vessel])
    time.sleep(20)
    for count in range(1, 6):
        save(author, {"key": key, "add": 1})
        while shown(vessel, key).get("value") != count:
            time.sleep(0.005)
    time.sleep(0 if trigger else 3)
    vessel.kill(), author.kill()
    islands(fleet)
    vessel.start()
    holds = within(60, lambda: shown(reader, key).get("value") == 5)
    return (
        holds,
        f"the vessel showed 5. It now has {shown(vessel, key).get('value')}, and p001 has "
        f"{shown(reader, key).get('value')}",
    )


@on_a_fleet
def alarm_that_a_vessel_with_interests_showed_is_lost(fleet, trigger):
    """leads-13, K9. A vessel shows an alarm for 30 s, and its farm is then lost. The control's vessel has no
    interests."""
    reader, *others, relay, author, vessel = fleet.found(10, vessels=1, clocks=False)
    key = f"{author.name}/alarm"
    save(author, {"key": key, "set": False}, {"key": f"{author.name}/speed", "set": 1})
    reaches(fleet.nodes, key, False)
    if trigger:
        interests.configure(vessel, tables='[interests]\nprefixes = ["p001/"]\nperiod_s = 36000\n')
        until(
            "its period to begin",
            lambda: "delayed" in shown(vessel, f"{author.name}/speed") and "delayed" not in shown(vessel, key),
        )
    islands(fleet, [reader, *others], [relay, author, vessel])
    fleet.block("apart", [([author], [vessel]), ([vessel], [author])])
    time.sleep(30)
    save(author, {"key": key, "set": True}, {"key": f"{author.name}/speed", "set": 2})
    reaches([vessel], key, True)
    time.sleep(30)
    author.kill(), relay.kill()
    islands(fleet)
    holds = within(120, lambda: shown(reader, key)["value"])
    there = shown(vessel, key)
    vessel.restart()
    return (
        holds,
        f"two minutes after the vessel is back it has {there}, and p001 has {shown(reader, key)}. After a restart "
        f"it has {shown(vessel, key)}",
    )


@on_a_fleet
def removed_alarm_comes_back(fleet, trigger):
    """leads-17, K24. A vessel that has seen an alarm cleared returns for 20 s, while its raiser has 3 MB of news. In
    the control it has none."""
    remover, *others, author, vessel = fleet.found(7, vessels=1, clocks=False)
    key, rest = "fleet/alarms", [remover, *others]
    save(author, {"key": key, "insert": "GAS"})
    reaches(fleet.nodes, key, ["GAS"])
    save(remover, {"key": key, "remove": "GAS"})
    reaches(fleet.nodes, key, [])
    islands(fleet, [*rest, author], [vessel])
    time.sleep(30)
    save_a_log(author, 3000 if trigger else 0)
    save(author, {"key": key, "insert": "FOG"})
    reaches(rest, key, ["FOG"])
    time.sleep(5)
    save(remover, {"key": key, "remove": "FOG"}, {"key": "p001/done", "set": True})
    narrow(vessel, "dst", "512kbit")
    islands(fleet)
    reaches([vessel], "p001/done", True)
    time.sleep(20)
    islands(fleet, [*rest, author], [vessel])
    time.sleep(40)
    page = ask(vessel, "/v1/observed", key=key)
    is_wrong = any("GAS" in it["value"] and not it.get("in_doubt") and "delayed" not in it for it in page["values"])
    return not is_wrong or page.get(
        "incomplete"
    ), f"the vessel had shown GAS as removed. 40 s after its link ended it has {page}"


@on_a_fleet
def repeat_on_a_new_disk_counts_twice_after_other_adds(fleet, trigger):
    """leads-19. A cut-off new disk takes 100 keyed readings, the repeat of its last add, and 300 other adds. The
    control's takes 100."""
    reader, author, *_ = fleet.found(4, clocks=False)
    add = {"key": "fleet/transfers", "add": 7}
    save(author, add, key="transfer-17")
    reaches(fleet.nodes, add["key"], 7)
    time.sleep(2)
    with fleet.cut([author]):
        author.restart("empty")
        for number in range(100):
            save(author, {"key": "p002/speed", "set": number}, key=f"reading-{number}")
        save(author, add, key="transfer-17")
        for number in range(300 if trigger else 100):
            save(author, {"key": "p002/pulses", "add": 1}, key=f"pulse-{number}")
        save(author, {"key": "p002/done", "set": True})
    fleet.recover()
    reaches(fleet.nodes, "p002/done", True)
    holds = within(30, lambda: (it := shown(reader, add["key"]))["value"] == 7 or it.get("in_doubt"))
    return holds, f"7 was added once, and p001 has {shown(reader, add['key'])}"


@on_a_fleet
def vessel_lacks_a_dark_authors_last_write_for_many_periods(fleet, trigger):
    """leads-30, K2. A vessel with a period of 30 s returns to a host with a long one. The author has gone dark, or in
    the control has not."""
    author, *others, host, vessel = fleet.found(7, vessels=1, clocks=False)
    key = "p001/gas"
    save(author, {"key": key, "set": 0})
    reaches(fleet.nodes, key, 0)
    for node, period in (host, 36000), (vessel, 30):
        interests.configure(node, tables=f'[interests]\nprefixes = ["p005/"]\nperiod_s = {period}\n')
        until("its period to begin", lambda: "delayed" in shown(node, key))
    islands(fleet, [author, *others, host], [vessel])
    time.sleep(40)
    save(author, {"key": key, "set": 90})
    reaches(others, key, 90)
    if trigger:
        author.kill()
    time.sleep(30)
    islands(fleet, [author, *others], [vessel])
    until("the vessel", vessel.is_back)
    holds = within(150, lambda: shown(vessel, key)["value"] == 90)
    return (
        holds,
        f"p002 has 90. Up to five periods after its return, the vessel is {vessel.status()['state']} and has "
        f"{shown(vessel, key)}",
    )


# Decisions


def pending_release(node, lockout):
    call = node.propose(kind="release", lockout=lockout)
    return call.answer["id"] if call.status == 202 else None


@on_a_fleet
def release_outlives_an_outage_that_the_clocks_missed(fleet, trigger):
    """leads-24, K16. All are down for 150 s with a release pending, and start at the time of their shutdown. The
    control's clocks are right."""
    first, *_ = fleet.found(4)
    lockout = first.decide(kind="lockout", turbine="T1")
    with fleet.cut([first]):
        release = pending_release(first, lockout)
        for node in fleet.nodes:
            node.kill()
    time.sleep(150)
    for node in fleet.nodes:
        node.restart(clock=-150 if trigger else 0)
    fleet.recover()
    record = ask(first, f"/v1/decisions/{release}", wait=30)
    said = fleet.command("wait", release, at=first)
    return (
        record["status"] != "final" or "LATE" in said.stderr,
        f"a release that waited 150 s is {record['code'] or record['status']}. `wait` prints "
        f"{said.stdout + said.stderr!r}",
    )


@on_a_fleet
def release_granted_after_a_stall_is_not_called_late(fleet, trigger):
    """leads-23, K16. Releases meet a stall of 150 s. `wait` is run once it is over, or in the control during it."""
    first, *_ = nodes = fleet.found(4, clocks=False)
    with ThreadPoolExecutor(20) as pool:
        lockouts = list(pool.map(lambda it: first.decide(kind="lockout", turbine=f"T{it}x"), range(40)))
    cut = threading.Timer(1.6, lambda: islands(fleet, *([it] for it in nodes)))
    cut.start()
    releases = [time.sleep(0.05) or pending_release(first, it) for it in lockouts]
    time.sleep(150)
    status = lambda node, id: (node.call("GET", f"/v1/decisions/{id}", {"stale": "true"}, raw=True) or {}).get("status")
    held_up = [id for id in releases if id and not any(status(node, id) == "final" for node in nodes)]
    wait = lambda id: fleet.command("wait", id, at=first)
    with ThreadPoolExecutor(40) as pool:
        waits = None if trigger else pool.map(wait, held_up)
        time.sleep(3)
        islands(fleet)
        fleet.recover()
        until("the verdicts", lambda: first.status()["pending"] == 0)
        granted = [it.stdout + it.stderr for it in waits or map(wait, held_up) if it.returncode == 0]
    unmarked = [it for it in granted if "LATE" not in it]
    return (
        not unmarked,
        f"of {len(held_up)} that were final nowhere after 150 s, {len(granted)} were granted, and {len(unmarked)} "
        f"with no LATE: {unmarked[:1]}",
    )


class Snapshot:
    """Of a node's folder, as its file system or its virtual machine would take one: it comes back as the very same
    files."""

    def __init__(self, node):
        self.node, self.files = node, []
        node.pause()
        for number, path in enumerate(it for it in node.folder.rglob("*") if it.is_file()):
            os.link(path, same := node.fleet.root / f"snapshot-{number}")
            self.files.append((path, same, path.read_bytes(), {it: os.getxattr(path, it) for it in os.listxattr(path)}))
        node.resume()

    def restore(self):
        self.node.kill()
        for path in [it for it in self.node.folder.rglob("*") if it.is_file()]:
            path.unlink()
        for path, same, content, attributes in self.files:
            os.link(same, path)
            path.write_bytes(content)
            for name in os.listxattr(path):
                os.removexattr(path, name)
            for name, value in attributes.items():
                os.setxattr(path, name, value)


def way_back(node, is_snapshot):
    """Gives what stops the node and puts its disk back: a snapshot, or else a copy."""
    if is_snapshot:
        return Snapshot(node).restore
    node.copy_disk()
    return lambda: (node.kill(), node.swap_disk("old"))


@on_a_fleet
def old_repeat_is_granted_again_after_a_snapshot(fleet, trigger):
    """leads-25, K22. A node is put back to a snapshot in a cut, and a request from 4,300 decisions ago is repeated.
    The control's disk is a copy."""
    reader, *_, node = nodes = fleet.found(4, clocks=False)
    put_back = way_back(node, trigger)
    request = lambda: node.call("POST", "/v1/decisions", body={"kind": "lockout", "turbine": "T1"}, key="work-order-17")
    assert node.verdict(first := request()) == "final"
    node.decide(kind="release", lockout=first.answer["id"])
    for number in range(4300):
        at = node if number < 40 else nodes[number % 4]
        until("room", lambda: at.propose(kind="lockout", turbine=f"F{number}x").status == 202)
        if number % 500 == 39 or number == 4299:
            until("the order", lambda: all(it.status()["pending"] == 0 for it in nodes), 200)
    with fleet.cut([node]):
        put_back()
        node.start()
        until("its API", node.status)
        repeat = request()
    fleet.recover()
    verdict = node.verdict(repeat)
    grants = [
        it["position"]
        for it in ask(reader, "/v1/order", turbine="T1")["entries"]
        if (it["kind"], it["status"]) == ("lockout", "final")
    ]
    return verdict != "final" or repeat.answer["id"] == first.answer[
        "id"
    ], f"the repeat got {verdict}, and the request is granted at {grants}"


@on_a_fleet
def snapshot_in_a_stall_harms_no_order_and_its_operator_is_told(fleet, trigger):
    """leads-27, K51. Only p003 has p004's last votes, and is dark when p004 is put back to a snapshot. So p004
    may sign twice, which is a limit. The control's disk is a copy, and must not be expelled."""
    p1, p2, p3, p4 = fleet.found(4, clocks=False)
    for turn in range(4 if trigger else 1):
        p1.decide(kind="lockout", turbine=f"A{turn}")
        islands(fleet, [p1, p2, p3], [p4])
        for it in fleet.root.glob("snapshot-*"):
            it.unlink()
        put_back = way_back(p4, trigger)
        for number in range(8):
            p1.decide(kind="lockout", turbine=f"B{turn}x{number}"), time.sleep(2)
        islands(fleet, [p1, p2], [p3, p4])
        p4.propose(kind="lockout", turbine=f"C{turn}")
        time.sleep(30)
        put_back()
        islands(fleet, [p1, p2, p4], [p3])
        p4.start()
        until("its API", p4.status)
        p4.propose(kind="lockout", turbine=f"D{turn}")
        within(40, lambda: p4.status()["voting"])
        time.sleep(5)
        islands(fleet)
        if within(45, lambda: p1.status()["epoch"] > 0):
            break
    p3.decide(kind="lockout", turbine="Afterwards")
    until("one order", lambda: len({it.status()["order_hash"] for it in (p1, p2, p3)}) == 1)
    out = [it["name"] for it in ask(p1, "/v1/members")["members"] if it["status"] != "active"]
    if out != ["p004"] or not trigger:
        return not out, f"after {turn + 1} such, these members are out: {out}"
    is_told = within(60, lambda: "have the stewards readmit it" in fleet.command("status", at=p4).stdout)
    return bool(is_told), f"p004 is expelled, and its status says {fleet.command('status', at=p4).stdout!r}"


@on_a_fleet
def backup_beside_its_original_has_the_member_expelled(fleet, trigger):
    """leads-26, K51. A backup is started while its original reaches only half of the others. In the control it
    reaches all."""
    reader, *others, original = fleet.found(7, clocks=False)
    time.sleep(5)
    twin = twin_of(original)
    if trigger:
        islands(fleet, [original], [reader, *others[:2]])
    with fleet.polling(lambda: reader.propose(kind="lockout", turbine=f"T{next(fleet.tags)}x"), gap=0.5):
        twin.start()
        within(240, lambda: reader.status()["epoch"] > 0)
    standing = {it["name"]: it["status"] for it in ask(reader, "/v1/members")["members"]}[original.name]
    return standing == "active", f"{original.name} is {standing}"


@on_a_fleet
def clean_stop_forgets_where_the_others_moved(fleet, trigger):
    """leads-29. Three platforms get new addresses in turn, each just after the last is linked again. The control
    waits 15 s."""
    nodes = fleet.found(3, clocks=False)
    time.sleep(2)
    for number, node in enumerate(nodes, 1):
        until("every link", lambda: all(ask(it, "/v1/status")["peers"] == 2 for it in nodes))
        time.sleep(0.3 if trigger else 15)
        node.process.terminate(), node.process.wait()
        config = node.folder / "config.toml"
        config.write_text(config.read_text().replace(node.peer, f"127.1.7.{number}:7400"))
        node.start()
    holds = within(150, nodes[-1].is_back)
    return (
        holds,
        "their states and peers are "
        f"{[(it['state'], it['peers']) for it in (ask(node, '/v1/status') for node in nodes)]}",
    )


def main(programs, name):
    if name not in ON_A_SITE:
        return interests.main(programs, name, cases=CASES)
    edges.BIN = Path(programs).resolve()
    with contextlib.closing(edges.Site()) as site:
        holds, detail = CASES[name](site)
    print(f"{'held' if holds else 'BROKEN'} {name}: {detail}")
    return holds


if __name__ == "__main__":
    sys.exit(int(not main(*sys.argv[1:])) if len(sys.argv) == 3 else __doc__)
