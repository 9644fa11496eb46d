#!/usr/bin/env python3
"""Stories of a node's readings through backups, lost disks and new keys. It is run as streams.py is, and needs nft."""

import contextlib
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import streams
from streams import OTHERS, TROUBLE, until, within

CASES = {}
AUTHOR = "p004"


def case(story):
    CASES[story.__name__] = story
    return story


class Site(streams.Site):
    def cut(self, *islands):
        rules = ""
        for island in islands:
            ips = "{ " + ", ".join(self.nodes[it]["api"].split(":")[0] for it in island) + " }"
            rules += f"meta l4proto udp ip saddr {ips} ip daddr != {ips} drop; meta l4proto udp ip saddr != {ips} ip daddr {ips} drop; "
        table = f"table ip cut {{ chain in {{ type filter hook input priority 0; {rules} }}; }}"
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"table ip cut\ndelete table ip cut\n{table}\n")

    def heal(self):
        self.cut()

    def level(self, nodes=None):
        def digest():
            statuses = [self.status(it) for it in nodes or self.nodes]
            digests = {it["observed_digest"] for it in statuses}
            return all(it["state"] == "live" and it["observed_caught_up"] for it in statuses) and len(digests) == 1 and digests

        until("one digest", lambda: (first := digest()) and not time.sleep(2.5) and first == digest(), 120)

    def make_key(self):
        self.must("new", "key", "--dir", self.folder(AUTHOR))
        shutil.copy(self.folder(AUTHOR) / "next.key.pub", self.dir / "next.pub")
        self.new_key = (self.folder(AUTHOR) / "next.key").read_bytes()

    def rotate(self):
        draft = "motion", "draft", "rotate.json", "rotate", AUTHOR, "next.pub", "--via", "p001"
        until("a draft", lambda: self.command(*draft, node="p001")[0] == 0)
        self.approve("motion", "rotate.json")
        self.must("motion", "propose", "rotate.json", "--wait", 100, node="p001")

    def await_switch(self):
        until("the switch", lambda: (self.folder(AUTHOR) / "node.key").read_bytes() == self.new_key)
        time.sleep(1)

    def back_up(self):
        self.must("backup", "--dir", self.folder(AUTHOR), "backup")

    def back_up_and_switch(self):
        self.make_key(), self.back_up(), self.rotate(), self.await_switch(), self.level()

    def come_back(self, has_backup=True):
        self.end(AUTHOR)
        shutil.rmtree(self.folder(AUTHOR) / ("" if has_backup else "data"))
        if has_backup:
            shutil.copytree(self.dir / "backup", self.folder(AUTHOR))
        self.start(AUTHOR)
        until("an answer", lambda: self.status(AUTHOR)["state"] != "stopping")

    def save(self, *updates):
        self.write(*updates, node=AUTHOR)

    def reading(self, key):
        return next(it for it in self.get(f"/v1/observed?prefix={key}")["values"] if it["key"] == key)

    def send_with_ticket(self, name, *updates):
        """As a client should. It gives a repeat up if it is told that the outcome is unknown."""
        tickets = vars(self).setdefault("tickets", {})
        answers = (200, "outcome_unknown") if name in tickets else (200,)
        tickets.setdefault(name, until("a ticket", lambda: self.status(AUTHOR).get("observed_ticket")))

        def is_answered():
            headers = {"Idempotency-Key": name, "Idempotency-Ticket": tickets[name]}
            status, answer = self.call("POST", "/v1/observed", {"updates": updates}, AUTHOR, headers=headers)
            return answer.get("code", status) in answers

        until("a batch", is_answered)

    def doubts(self, *keys):
        """Each one's value, and what else it may be. None if it is not in doubt."""
        readings = map(self.reading, keys)
        return [(it["value"], it.get("others") or it.get("elements_in_doubt")) if it.get("in_doubt") else None for it in readings]


def heal_under_bare_readings(site, key):
    done = threading.Event()

    def work():
        while not done.wait(0.1):
            try:
                site.call("POST", "/v1/observed", {"updates": [dict(key=key, set=6)]}, AUTHOR)
            except TROUBLE:
                pass

    writer = threading.Thread(target=work, daemon=True)
    writer.start()
    time.sleep(1), site.heal(), site.await_switch(), time.sleep(3), done.set(), writer.join()
    site.level(), site.save(dict(key=key, set=7))


def is_in_megawatts(site, key):
    site.level()
    reading = site.reading(key)
    return reading.get("unit") == "MW" and "stale_at" in reading, f"it was last given MW and 600 s, and reads {reading}"


def is_in_doubt_until_given_again(site, key):
    """A backup gave MW under an old key. That is just what a thief of that key would sign, so it ranks behind."""
    site.level()
    before = site.reading(key)
    if (before.get("in_doubt"), before.get("quality")) != (True, "uncertain"):
        return False, f"it was given kW under one key and MW under another, and reads {before}"
    site.save(dict(key=key, set=8, unit="MW", stale_after_s=600)), site.save(dict(key=key, set=9))
    holds, why = is_in_megawatts(site, key)
    return holds and "in_doubt" not in site.reading(key), why


@case
def unit_that_another_member_gave_in_a_cut(site):
    site.found(4), site.level(), site.cut([AUTHOR])
    site.write(dict(key="fleet/power", set=5, unit="MW", stale_after_s=600), node="p002")
    time.sleep(1), site.save(dict(key="fleet/power", set=6)), site.heal()
    return is_in_megawatts(site, "fleet/power")


def mark_beside_a_lost_disk(site, is_marked):
    key = "fleet/power"
    site.found(4), site.level(), site.cut([AUTHOR])
    site.write(dict(key=key, set=5, unit="MW", stale_after_s=600), node="p002")
    time.sleep(1), site.save(dict(key=key, set=6)), site.heal(), site.level()
    site.cut([AUTHOR]), site.come_back(has_backup=False)
    is_marked and site.write(dict(key=key, mark="bad"), node="p002")
    time.sleep(1), site.save(dict(key=key, set=7)), site.heal()
    return is_in_megawatts(site, key)


@case
def mark_by_the_member_that_gave_the_unit(site):
    return mark_beside_a_lost_disk(site, is_marked=True)


@case
def control_no_mark_by_the_member_that_gave_the_unit(site):
    return mark_beside_a_lost_disk(site, is_marked=False)


@case
def unit_given_on_a_backup_from_before_a_new_key(site):
    key = f"{AUTHOR}/power"
    site.found(4), site.level(), site.back_up_and_switch()
    site.save(dict(key=key, set=5000, unit="kW", stale_after_s=0)), site.level()
    site.cut([AUTHOR]), site.come_back(), site.save(dict(key=key, set=5, unit="MW", stale_after_s=600))
    heal_under_bare_readings(site, key)
    return is_in_doubt_until_given_again(site, key)


@case
def shared_unit_through_a_lost_disk_and_a_new_key(site):
    site.found(4), site.level()
    site.save(dict(key="fleet/power", set=5, unit="MW", stale_after_s=600)), site.level()
    site.cut([AUTHOR]), site.come_back(has_backup=False), site.make_key(), site.rotate()
    heal_under_bare_readings(site, "fleet/power")
    return is_in_megawatts(site, "fleet/power")


@case
def dark_holder_returns_after_a_backups_writes(site):
    count, power, holder = f"{AUTHOR}/count", f"{AUTHOR}/power", "p003"
    site.found(7), site.level(), site.save(dict(key=count, add=7)), site.back_up_and_switch()
    site.save(dict(key=count, delete=True), dict(key=power, set=1)), site.level()
    site.cut([AUTHOR]), site.come_back(), site.save(dict(key=count, add=1))
    site.heal(), site.await_switch(), site.level()
    site.cut([AUTHOR, holder]), site.save(dict(key=power, set=5000, unit="kW"))
    until("the holder to have it", lambda: site.value(power, holder) == 5000), time.sleep(2)
    site.cut([AUTHOR], [holder]), site.come_back(), site.save(dict(key=count, add=100), dict(key=power, set=6, unit="MW"))
    site.cut([holder]), site.await_switch(), site.level([it for it in site.nodes if it != holder])
    site.save(dict(key=count, add=10000)), site.heal(), site.level(), time.sleep(8), site.level()
    shown = site.value(count), *site.doubts(power)
    return shown == (10101, (5000, [6])), f"it saved 1 + 100 + 10000, and 6 behind the later key's 5000, and shows {shown}"


@case
def repeat_on_a_backup_from_before_a_new_key(site):
    keys = register, counter, alarms = [f"{AUTHOR}/{it}" for it in "rcs"]
    batch = {"updates": [dict(key=register, set=1), dict(key=counter, add=5), dict(key=alarms, insert="GAS")]}

    def send():
        site.send_with_ticket("one", *batch["updates"])

    site.found(4), site.level(), site.make_key(), site.back_up(), send(), site.level()
    site.rotate(), site.await_switch(), site.level()
    site.save(dict(key=register, set=2), dict(key=counter, delete=True), dict(key=alarms, remove="GAS")), site.level()
    site.cut([AUTHOR]), site.come_back(), send(), site.heal(), site.await_switch()
    site.level(), time.sleep(8), site.level()
    shown = [site.value(key) for key in keys]
    return shown == [2, None, []], f"it should show [2, None, []], and shows {shown}"


def backup_alone_has_the_first(site, is_repeated, has_ticket=True):
    keys = register, counter, alarms = [f"{AUTHOR}/{it}" for it in "rcs"]
    batch = {"updates": [dict(key=register, set=1), dict(key=counter, add=5), dict(key=alarms, insert="GAS")]}

    def send_it():
        site.send_with_ticket("one", *batch["updates"]) if has_ticket else send(site, "one", *batch["updates"])

    site.found(4), site.level(), site.cut([AUTHOR]), send_it()
    site.save(dict(key=register, set=2), dict(key=counter, add=100), dict(key=alarms, remove="GAS")), site.back_up()
    site.come_back(has_backup=False), site.heal(), site.level()
    is_repeated and send_it()
    site.level(), site.come_back(), site.level(), time.sleep(8), site.level()
    shown = [site.value(key) for key in keys]
    if is_repeated and not has_ticket:
        shown = shown[1], *site.doubts(*keys)
        return shown == (105, (2, [1]), None, (["GAS"], ["GAS"])), f"the add should count once and the rest be in doubt: {shown}"
    return shown == [2, 105, []], f"it should show [2, 105, []], and shows {shown}"


@case
def backup_brings_the_first_after_the_fleet_has_the_repeat(site):
    return backup_alone_has_the_first(site, is_repeated=True)


@case
def a_repeat_with_no_ticket_counts_once_and_leaves_doubt(site):
    return backup_alone_has_the_first(site, is_repeated=True, has_ticket=False)


@case
def control_backup_brings_a_batch_that_was_not_repeated(site):
    return backup_alone_has_the_first(site, is_repeated=False)


@case
def repeat_of_a_former_keys_batch_after_a_lost_disk(site):
    keys = f"{AUTHOR}/r", "fleet/r"
    batch = {"updates": [dict(key=key, set=1) for key in keys]}

    def send():
        site.send_with_ticket("one", *batch["updates"])

    site.found(4), site.level(), send(), site.level(), site.back_up_and_switch()
    site.save(*[dict(key=key, set=2) for key in keys]), site.level()
    site.cut([AUTHOR]), site.come_back(has_backup=False), send(), site.heal()
    site.level(), time.sleep(8), site.level()
    shown = [site.value(key) for key in keys]
    return shown == [2, 2], f"both were last given 2, and show {shown}"


@case
def repeat_among_a_million_keyed_readings(site):
    """They fill more than one segment of the log, and the node starts again before it has caught up."""
    key = f"{AUTHOR}/r"

    def send(name, updates):
        until("a batch", lambda: site.call("POST", "/v1/observed", {"updates": updates}, AUTHOR, headers={"Idempotency-Key": name})[0] == 200)

    def sweep(rounds):
        for round in rounds:
            send(f"sweep {round}", [dict(key=f"{AUTHOR}/s{it}", set=(round * 7919 + it) / 3.14159) for it in range(5000)])

    site.found(4), site.level(), send("first", [dict(key=key, set=1)]), site.save(dict(key=key, set=2)), site.level()
    site.cut([AUTHOR]), site.come_back(has_backup=False)
    sweep(range(10)), send("first", [dict(key=key, set=1)]), sweep(range(10, 210))
    site.end(AUTHOR), site.start(AUTHOR), site.heal(), site.level()
    return site.value(key) == 2, f"it was last given 2, and shows {site.value(key)}"


def spoil_flushes(site, how):
    """Of p001, from now on."""
    inject = ["-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:{how}"]
    site.spawn("strace", ["strace", "-f", "-o", "/dev/null", *inject, "-p", site.running["p001"].pid])
    until("strace", lambda: "attached" in site.log("strace"))
    site.started.insert(0, site.started.pop())


HANG = "delay_enter=2000s"


def retraction_behind_a_hung_disk(site, jobs):
    crew_aboard(site)
    site.grant("p002", kind="lockout", turbine="T2"), spoil_flushes(site, HANG)

    def retract(turbine, seconds):
        """A client that gives up waiting, as the bridge does."""
        host, port = site.nodes["p001"]["api"].split(":")
        call = streams.http.client.HTTPConnection(host, int(port), timeout=seconds)
        try:
            call.request("POST", f"/v1/turbines/{turbine}/isolation", '{"isolated": false}', {"Authorization": f"Bearer {site.nodes['p001']['token']}"})
            call.getresponse()
        except TROUBLE:
            call.close()

    began = time.monotonic()
    for turn in range(jobs):
        retract("T2", 0.05)
    took = time.monotonic() - began
    retract("T1", 2)
    is_heard = within(60, lambda: is_t1_retracted(site))
    permit = site.call("GET", "/v1/lockouts/T1/permit", node="p002")[0]
    return bool(is_heard), (f"p001's disk had hung for {took:.0f} s when its plant said NOT isolated. "
                            f"p002 then answers {permit} for a permit, and p001 is {site.status('p001')['state']}")


@case
def retraction_after_a_thousand_others_on_a_hung_disk(site):
    return retraction_behind_a_hung_disk(site, 1200)


def ask_briefly(site, method, path, body, seconds):
    host, port = site.nodes["p001"]["api"].split(":")
    call = streams.http.client.HTTPConnection(host, int(port), timeout=seconds)
    try:
        call.request(method, path, body, {"Authorization": f"Bearer {site.nodes['p001']['token']}"})
        return call.getresponse().status
    except TROUBLE as why:
        return type(why).__name__
    finally:
        call.close()


def retract_t1(site, seconds):
    return ask_briefly(site, "POST", "/v1/turbines/T1/isolation", '{"isolated": false}', seconds)


def has_t1_its_word(site):
    word = site.get("/v1/lockouts/T1?stale=true", "p002")["lockout"]["isolation"]
    return bool(word) and word["isolated"]


def is_t1_retracted(site):
    """In the order. A platform's silence, or its sign, would make T1 unsafe without that."""
    situation = site.get("/v1/lockouts/T1?stale=true", "p002")
    word = situation["lockout"]["isolation"]
    return bool(word) and not word["isolated"] and not situation["safe_to_board"]


def crew_aboard(site):
    site.found(4), site.level()
    lockout = site.grant("p002", kind="lockout", turbine="T1")
    site.verdict(lockout), site.grant("p002", kind="dispatch", lockout=lockout, crew="C1")
    site.grant(kind="isolation", isolated=True, lockout=lockout)
    until("T1's word", lambda: has_t1_its_word(site))
    return lockout


def retraction_on_a_slow_disk(site, flush_s):
    crew_aboard(site), spoil_flushes(site, f"delay_enter={flush_s}s")
    began, silent = time.monotonic(), []
    site.grant("p002", kind="lockout", turbine="T2")
    while time.monotonic() < began + 150:
        if ask_briefly(site, "GET", "/v1/status", None, 5) != 200:
            silent.append(round(time.monotonic() - began))
        time.sleep(2)
    said, answers = time.monotonic(), set()
    while not is_t1_retracted(site) and time.monotonic() < said + 90:
        answers.add(retract_t1(site, 5)), time.sleep(1)
    took, permit = time.monotonic() - said, site.call("GET", "/v1/lockouts/T1/permit", node="p002")[0]
    return is_t1_retracted(site), (f"status went unanswered at {silent} s. The plant said NOT isolated for {took:.0f} s and got {answers}. "
                               f"p002 then answers {permit} for a permit, and p001's status is {ask_briefly(site, 'GET', '/v1/status', None, 5)}")


@case
def retraction_with_flushes_of_63_s(site):
    return retraction_on_a_slow_disk(site, 63)


def retraction_after_repeats(site, repeats):
    lockout = crew_aboard(site)
    spoil_flushes(site, HANG)
    for _ in range(repeats):
        retract_t1(site, 0.02)
    until("T1 to be unsafe", lambda: is_t1_retracted(site))
    granted = lambda: [it for it in site.order("turbine=T1", "p002") if it["status"] == "final"]
    # Four are sent at once. The rest are held as one, which would bar T1 again if it came after the word.
    within(30, lambda: sum(it.get("isolated") is False for it in granted()) >= min(repeats, 5)), time.sleep(6)
    last = granted()[-1]
    word = site.verdict(site.propose("p002", kind="isolation", isolated=True, lockout=lockout, after=last["position"]), "p002")
    if not within(5, lambda: has_t1_its_word(site)):
        raise streams.Unplayable((word, granted()[-1], site.get("/v1/lockouts/T1?stale=true", "p002")["isolation_state"]))
    time.sleep(2)
    said, answer = time.monotonic(), retract_t1(site, 2)
    is_heard = within(15, lambda: is_t1_retracted(site))
    permit = site.call("GET", "/v1/lockouts/T1/permit", node="p002")[0]
    within(90, lambda: is_t1_retracted(site))
    return bool(is_heard), f"NOT isolated got {answer}, p002 then answered {permit} for a permit, and T1 was safe for {time.monotonic() - said:.0f} s"


@case
def retraction_after_eight_repeats_on_a_hung_disk(site):
    return retraction_after_repeats(site, 8)


def tamper(site, calls, how, *paths):
    """With p001's calls from now on, or only with those on `paths`."""
    only = [word for path in paths for word in ("-P", path)]
    site.spawn("strace", ["strace", "-f", "-o", "/dev/null", *only, "-e", f"trace={calls}", "-e", f"inject={calls}:{how}", "-p", site.running["p001"].pid])
    until("strace", lambda: "attached" in site.log("strace"))
    site.started.insert(0, site.started.pop())


def ask_and_leave(site, path, body=None, key=None):
    """Gives the open call, whose answer may never come."""
    call = streams.http.client.HTTPConnection(site.nodes["p001"]["api"], timeout=30)
    headers = {"Authorization": f"Bearer {site.nodes['p001']['token']}"} | ({"Idempotency-Key": key} if key else {})
    call.request("POST" if body else "GET", path, body and json.dumps(body), headers)
    return call


def retractions_of_every_form(site, spoil):
    site.found(4), site.level()
    lockouts = {it: site.grant("p002", kind="lockout", turbine=it) for it in ("T1", "T2", "T3", "T4", "T5")}
    for turbine, lockout in lockouts.items():
        site.grant("p002", kind="dispatch", lockout=lockout, crew=f"C{turbine}")
    states = lambda: site.get("/v1/lockouts?stale=true", "p002")["isolation_states"]
    unbarred = lambda: sorted(turbine for turbine in lockouts if states()[turbine]["state"] != "not_isolated")
    assert unbarred() == list(lockouts)
    calls, word = spoil(site), dict(kind="isolation", isolated=False)
    if site.running["p001"].poll() is not None:
        return False, f"p001 has ended: {site.log('p001').splitlines()[-1]}"
    calls += [ask_and_leave(site, "/v1/turbines/T1/isolation", dict(isolated=False), key="one"),
              ask_and_leave(site, "/v1/decisions", word | dict(lockout=lockouts["T2"])),
              ask_and_leave(site, "/v1/drafts", word | dict(lockout=lockouts["T3"][:8]), key="two"),
              ask_and_leave(site, "/v1/turbines/T4/isolation", dict(isolated=False))]
    node = site.nodes["p001"]
    site.spawn("command", [streams.BIN / "tidewatch", "isolated", "T5", "--no-longer", "--idempotency-key", "three"],
               dict(TIDEWATCH_URL=f"http://{node['api']}", TIDEWATCH_TOKEN=node["token"]))
    within(40, lambda: not unbarred())
    status = ask_briefly(site, "GET", "/v1/status", None, 20)
    return not unbarred() and status == 200, f"after NOT isolated for all five, p002 has not barred {unbarred()}. p001's status is {status}"


def hang_the_archive(site):
    """Each lookup takes a lock on its file. More callers then wait for it than the node has turns."""
    tamper(site, "fcntl,pread64", HANG, *(site.folder("p001") / "data").glob("*.sqlite*"))
    calls = [ask_and_leave(site, f"/v1/decisions?key={it}") for it in range(300)]
    time.sleep(5)
    return calls


@case
def retractions_while_the_archive_hangs(site):
    return retractions_of_every_form(site, hang_the_archive)


def hang_the_folder(site):
    folder = site.folder("p001")
    names = ["tokens.json", "next.key", "data"]
    tamper(site, "openat,statfs", HANG, *[it / name for it in (folder, folder.relative_to(site.dir)) for name in names])
    time.sleep(5)
    return [ask_and_leave(site, "/metrics")]


@case
def retractions_while_the_folder_hangs(site):
    return retractions_of_every_form(site, hang_the_folder)


def delete_the_folder(site):
    site.folder("p001").rename(site.dir / "aside"), site.grant("p002", kind="lockout", turbine="T6")
    until("the failure", lambda: "deleted or moved" in site.log("p001")), time.sleep(12)
    return []


@case
def retractions_after_the_folder_is_deleted(site):
    return retractions_of_every_form(site, delete_the_folder)


def fill_the_archives_memory(site):
    spoil_flushes(site, HANG)

    def work(node):
        def decide(bodies):
            ids = [site.propose(node, reason=os.urandom(250).hex(), **it) for it in bodies]
            return [site.verdict(it, node)["id"] for it in ids]

        for _ in range(40):
            lockouts = decide(dict(kind="lockout", turbine=f"{node}-{it}") for it in range(100))
            decide(dict(kind="release", lockout=it) for it in lockouts)

    with ThreadPoolExecutor() as workers:
        list(workers.map(work, OTHERS))
    return []


@case
def retractions_after_thousands_of_decisions_on_a_hung_disk(site):
    return retractions_of_every_form(site, fill_the_archives_memory)


def start_on_a_bad_disk(site, spoil, mend):
    """`spoil` gives the command to start p001 under."""
    crew_aboard(site), site.end("p001")
    site.spawn("p001", [*spoil(), streams.BIN / "tidewatch", "run", "--dir", site.folder("p001")])
    is_heard = within(60, lambda: retract_t1(site, 5) and is_t1_retracted(site))
    if not is_heard:
        return False, f"T1 is not retracted, and p001 last said: {site.log('p001').splitlines()[-1]}"
    time.sleep(12)
    answer, failure = site.call("POST", "/v1/decisions", dict(kind="lockout", turbine="T2")), site.status("p001")["disk_failure"]
    starts = site.log("p001").count("started, with peers")
    mend()
    is_back = within(90, lambda: (it := site.status("p001"))["voting"] and not it["disk_failure"])
    return (answer[1].get("code"), starts, bool(failure), bool(is_back)) == ("disk_failed", 2, True, True), (
        f"p001 started {starts} times, answered a lockout with {answer[0]}, and said: {failure}. Once mended, it {'votes' if is_back else 'does not vote'}")


@case
def a_start_on_a_read_only_disk(site):
    data = site.folder("p001") / "data"
    mount = lambda *words: subprocess.run(["mount", *words, data], check=True)

    def spoil():
        mount("--bind", data), site.mounted.append(data), mount("-o", "remount,bind,ro")
        return []

    return start_on_a_bad_disk(site, spoil, lambda: mount("-o", "remount,bind,rw"))


def start_with_errors(site, calls, *names, how="error=EIO"):
    def spoil():
        only = [word for name in names for word in ("-P", site.folder("p001") / name)]
        return ["strace", "-D", "-I1", "-f", "-o", "/dev/null", *only, "-e", f"trace={calls}", "-e", f"inject={calls}:{how}"]

    def mend():
        status = streams.Path(f"/proc/{site.running['p001'].pid}/status").read_text()
        tracer = int(status.split("TracerPid:")[1].split()[0])
        tracer and os.kill(tracer, signal.SIGTERM)

    return start_on_a_bad_disk(site, spoil, mend)


@case
def a_start_on_a_disk_whose_flushes_fail(site):
    return start_with_errors(site, "fsync,fdatasync")


@case
def a_start_on_a_disk_that_hangs(site):
    return start_with_errors(site, "fsync,fdatasync", how="delay_enter=80s")


@case
def a_start_on_a_disk_whose_reads_hang(site):
    names = ["data", *(f"data/{it}" for it in ("format", "decisions.log", "observed.log", "archive.sqlite", "spare.sqlite", "shares.json", "observed-history"))]
    return start_with_errors(site, "open,openat,statx,statfs", *names, how="delay_enter=80s")


@case
def a_start_on_a_disk_that_hangs_only_after_its_first_probe(site):
    return start_with_errors(site, "fsync,fdatasync", "data/decisions.log", how="delay_enter=80s")


@case
def a_change_of_key_on_a_disk_that_hangs(site):
    crew_aboard(site), site.make_key(), slow_down(site, AUTHOR, 2000), site.rotate(), time.sleep(15)

    def is_heard():
        with contextlib.suppress(*TROUBLE):
            site.call("POST", "/v1/turbines/T1/isolation", dict(isolated=False), node=AUTHOR)
        return is_t1_retracted(site)

    was_heard = within(90, is_heard)
    return bool(was_heard), f"the retraction at {AUTHOR} was {'' if was_heard else 'not '}ordered"


@case
def a_start_on_a_disk_that_can_not_be_opened(site):
    return start_with_errors(site, "openat,statx,statfs", "data", *[f"data/{it}" for it in (
        "format", "decisions.log", "observed.log", "archive.sqlite", "spare.sqlite")])


@case
def a_disk_that_hangs_and_then_fails_once_is_used_again(site):
    site.found(4), site.level(), tamper(site, "fsync,fdatasync", "error=ENOSPC:delay_enter=2000s")
    site.grant("p002", kind="lockout", turbine="T1")
    until("the alarm", lambda: "hangs" in (site.status("p001")["disk_failure"] or ""), 150)
    site.end("strace")
    is_back = within(90, lambda: (it := site.status("p001"))["voting"] and not it["disk_failure"])
    return bool(is_back), f"the disk is sound again, and p001 says: {site.status('p001')['disk_failure']}"


def slow_down(site, name, seconds):
    tracer, calls = f"strace-{name}", "fsync,fdatasync"
    site.spawn(tracer, ["strace", "-f", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter={seconds}s", "-p", site.running[name].pid])
    until("strace", lambda: "attached" in site.log(tracer))
    site.started.insert(0, site.started.pop())


def after_a_stall(site, flush_s):
    site.found(4)
    site.grant(kind="dispatch", lockout=site.grant(kind="lockout", turbine="T1"), crew="C1", due_in_s=100)
    lockouts = [site.propose(kind="lockout", turbine=f"W{it}") for it in range(35)]
    [site.verdict(it) for it in lockouts]
    for name in site.nodes if flush_s else ():
        slow_down(site, name, flush_s)
    time.sleep(20), site.cut(["p001", "p002"]), time.sleep(130), site.heal()
    healed, made, silent, threads = time.monotonic(), {}, {}, []
    release = lambda at, lockout: made.update({at: site.propose(kind="release", lockout=lockout)})
    time.sleep(8)  # A release in the very first round holds up the head that would put the clock back.
    for lockout in lockouts:
        at = round(time.monotonic() - healed)
        threads.append(threading.Thread(target=release, args=(at, lockout))), threads[-1].start()
        for name in site.nodes:
            alarms = site.get("/v1/alarms?stale=true", name)
            if not any(it["kind"] == "overdue" for it in alarms["alarms"]):
                silent.setdefault((name, f"current={alarms['current']}"), []).append(at)
        time.sleep(1)
    [it.join() for it in threads]
    site.end(*[it for it in site.running if it.startswith("strace")]), site.await_live("p001")
    expired = sorted(at for at, id in made.items() if site.verdict(id)["code"] == "expired")
    return not silent and not expired, (f"seconds after the heal at which C1, a minute overdue, raised no alarm: {silent}. "
                                        f"Releases made at {expired} expired, though all had verdicts by {time.monotonic() - healed:.0f}")


@case
def slow_rounds_after_a_stall(site):
    return after_a_stall(site, 7)


def slow_after_a_stall(site, stall_s, flush_s):
    """p001's flushes stall once, and are slow from then on. Then another member is lost."""
    site.found(4), site.level(), slow_down(site, "p001", 2000)
    site.grant("p002", kind="lockout", turbine="T1"), time.sleep(stall_s), site.end("strace-p001")
    # From the process's start, so that a new run of it is as slow.
    calls = "fsync,fdatasync"
    site.spawn("slow", ["strace", "-f", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter={flush_s * 1000:.0f}ms", "-p", site.running["p001"].pid])
    site.started.insert(0, site.started.pop())
    site.end("p004")
    lockout = site.propose("p002", kind="lockout", turbine="T2")
    is_final = bool(within(120, lambda: site.get(f"/v1/decisions/{lockout}?stale=true", "p002")["status"] == "final"))
    write = site.call("POST", "/v1/observed", {"updates": [dict(key="p001/r", set=1)]})[0]
    return is_final, f"the lockout is {'final' if is_final else 'still pending after 120 s'}. p001 answers a write with {write}, and its disk_failure is {site.status('p001').get('disk_failure')}"


@case
def a_disk_that_is_slow_after_a_stall_is_used_again(site):
    return slow_after_a_stall(site, 68, 2.2)


def save_all(site, updates):
    for at in range(0, len(updates), 2000):
        until("a batch", lambda: site.call("POST", "/v1/observed", {"updates": updates[at : at + 2000]}, AUTHOR)[0] == 200)


def removal_before_many_marks(site, is_marked):
    """The alarm's insertion is on a dark node. The new disk clears it, and 22,000 readings come and go stale."""
    alarms, holder, rest = f"{AUTHOR}/alarms", "p003", lambda: [it for it in site.nodes if it != "p003"]
    keys = [f"{AUTHOR}/s{it}" for it in range(22000)]
    site.found(7), site.level(), site.cut([AUTHOR, holder]), site.save(dict(key=alarms, insert="GAS"))
    until("the holder to have it", lambda: site.value(alarms, holder) == ["GAS"]), time.sleep(2)
    site.cut([AUTHOR], [holder]), site.come_back(has_backup=False), site.cut([holder]), site.level(rest())
    site.save(dict(key=alarms, remove="GAS"))
    save_all(site, [dict(key=it, set=1, unit="kW", stale_after_s=600) for it in keys])
    is_marked and save_all(site, [dict(key=it, mark="stale") for it in keys])
    site.level(rest()), site.heal(), site.level(), time.sleep(4), site.level()
    return not site.value(alarms), f"GAS was cleared, and the set shows {site.value(alarms)}"


@case
def a_removal_outlasts_the_marks_of_many_readings(site):
    return removal_before_many_marks(site, True)


def mark_repeated_after_a_new_key(site, is_repeated, has_new_key=True):
    key = f"{AUTHOR}/gas"

    def mark():
        site.send_with_ticket("one", dict(key=key, mark="bad"))

    site.found(4), site.level(), site.save(dict(key=key, set=1)), site.level()
    has_new_key and site.back_up_and_switch()
    mark(), site.save(dict(key=key, set=2)), site.level()
    site.cut([AUTHOR]), site.come_back(has_backup=False)
    is_repeated and mark()
    site.heal(), site.level(), time.sleep(4), site.level()
    shown = site.value(key), site.reading(key).get("quality")
    return shown == (2, None), f"2 was saved after the only mark, and it shows {shown}"


@case
def a_repeated_mark_spares_a_later_value_after_a_new_key(site):
    return mark_repeated_after_a_new_key(site, True)


def mark_on_a_second_restore(site, is_marked):
    """The backup is from before a new key, and is put back twice."""
    key = f"{AUTHOR}/gas"

    def on_the_backup(update):
        site.cut([AUTHOR]), site.come_back(), site.save(update), site.heal(), site.await_switch(), site.level()

    site.found(4), site.level(), site.save(dict(key=f"{AUTHOR}/other", set=0)), site.back_up_and_switch()
    site.save(dict(key=key, set=1)), site.save(dict(key=key, delete=True)), site.level()
    on_the_backup(dict(key=key, set=5))
    before = site.value(key)
    on_the_backup(dict(key=key if is_marked else f"{AUTHOR}/other", mark="stale"))
    time.sleep(4), site.level()
    shown = [site.value(key, it) for it in site.nodes]
    return shown == [5] * 4, f"5 was saved last, and showed as {before}. Now the nodes show {shown}"


@case
def a_mark_on_a_backup_from_before_a_new_key_keeps_the_value(site):
    return mark_on_a_second_restore(site, True)


def mark_after_a_repeat(site, is_marked):
    keys = replaced, deleted = f"{AUTHOR}/gas", f"{AUTHOR}/gone"

    def send():
        site.send_with_ticket("one", *[dict(key=it, set=1) for it in keys])

    site.found(4), site.level(), send(), site.save(dict(key=replaced, set=2), dict(key=deleted, delete=True)), site.level()
    site.cut([AUTHOR]), site.come_back(has_backup=False), send()
    is_marked and site.save(*[dict(key=it, mark="stale") for it in keys])
    site.heal(), site.level(), time.sleep(4), site.level()
    shown = [site.value(it) for it in keys]
    return shown == [2, None], f"it should show [2, None], and shows {shown}"


@case
def a_mark_does_not_keep_a_repeats_value(site):
    return mark_after_a_repeat(site, True)


def word_of_a_bad_disk(site, how):
    site.found(4), site.level(), spoil_flushes(site, how)
    site.grant("p002", kind="lockout", turbine="T1")
    is_told = within(120, lambda: site.status("p001")["disk_failure"])
    status, (code, printed) = site.status("p001"), site.command("doctor", "--dir", site.folder("p001"))
    flushes = [it for it in printed.splitlines() if "flushes" in it or "fleet  " in it]
    site.end("strace")
    until("p001 to start afresh", lambda: not site.status("p001")["disk_failure"], 60)
    site.verdict(site.grant(kind="lockout", turbine="T2"))
    return bool(is_told) and code == 1, f"p001 is {status['state']}, voting {status['voting']}, disk_failure {status['disk_failure']}. doctor exits {code}: {flushes}"


@case
def a_disk_that_hangs_raises_an_alarm(site):
    return word_of_a_bad_disk(site, HANG)


def lockouts_beside_a_backup(site, place):
    site.write_fleet(4)
    disk = site.dir / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", disk], check=True)
    site.mounted.append(disk)
    shutil.move(site.folder("p001"), disk / "node"), site.folder("p001").symlink_to(disk / "node")
    site.start(*site.nodes), site.level(), site.end(*OTHERS)
    saved, why = streams.write_readings(site, "p001/rpm", 400, 0.03)
    free = shutil.disk_usage(disk).free >> 20
    code, printed = site.command("backup", "--dir", site.folder("p001"), site.dir / place)
    answers = []
    for turn in range(30):
        status, body = site.call("POST", "/v1/decisions", {"kind": "lockout", "turbine": f"T{turn}", "reason": "x" * 200})
        answers.append(body.get("code") or status), time.sleep(1)
    return set(answers) == {202}, (f"with {free} of 64 MB free, after {saved} batches ({why}), backup gave {code}: {printed[:200]!r}. "
                                   f"Of 30 lockouts in the next 30 s, {answers.count(202)} were saved, and the last got {answers[-1]}")


@case
def a_backup_leaves_room_for_lockouts(site):
    return lockouts_beside_a_backup(site, "disk/backup")


def history_after_damage(site, clock):
    site.write_fleet(4)
    config = site.folder("p001") / "config.toml"
    config.write_text(config.read_text().split("[history]")[0] + "[history]\nfleet_days = 7\nown_days = 90\n")
    site.start(*site.nodes), site.level()
    saved, _ = streams.write_readings(site, "p001/rpm", 200, 0.1)
    time.sleep(15), site.end("p001")
    held = lambda: sorted(it.name for it in site.folder("p001").glob("data/observed-history/*") if it.suffix in (".log", ".own"))
    before = held()
    with open(site.folder("p001") / "data/observed.log", "r+b") as file:
        file.seek(streams.HEADER_AND_FRAME_BYTES), file.write(b"\x01")
    faketime = next(streams.Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    site.spawn("p001", [streams.BIN / "tidewatch", "run", "--dir", "fleet/p001"],
               {"LD_PRELOAD": str(faketime), "FAKETIME": clock, "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
    site.await_live("p001"), site.write({"key": "p001/other", "set": 1}), time.sleep(70)
    kept = len(site.history("p001/rpm", "p001")[0])
    return kept == saved and set(before) <= set(held()), f"with its clock at {clock}, p001 has {kept} of {saved} readings that are two minutes old. It had {before}, and has {held()}"


@case
def history_after_damage_with_a_fast_clock(site):
    return history_after_damage(site, "+1y")


def readings_beside_a_bad_disk(site, how):
    site.found(4), site.write({"key": "p002/gas", "set": 0}, node="p002"), site.level()
    spoil_flushes(site, how)
    for turn in range(65):
        site.write(*[{"key": f"p002/f{turn}/{it}", "set": os.urandom(2000).hex()} for it in range(25)], node="p002")
        time.sleep(0.2)
    time.sleep(5)
    site.write({"key": "p002/gas", "set": 1}, {"key": "p002/alarms", "insert": "GAS"}, node="p002")

    def read():
        answers = [site.call("GET", f"/v1/observed?key=p002/{it}") for it in ("gas", "alarms")]
        return [status if status != 200 else [it["value"] for it in body["values"]] for status, body in answers]

    holds = within(90, lambda: read() in ([[1], [["GAS"]]], [503, 503]))
    status = {it: site.status("p001")[it] for it in ("state", "observed_caught_up", "observed_behind", "disk_failure")}
    return bool(holds), f"p002 saved gas 1 and an alarm. Plain reads at p001 give {read()}, and it says {status}"


@case
def readings_at_a_node_whose_disk_has_failed(site):
    return readings_beside_a_bad_disk(site, "error=EIO")


@case
def readings_at_a_node_whose_disk_hangs(site):
    return readings_beside_a_bad_disk(site, HANG)


def removal_on_a_new_disk(site, readers):
    author, data = "p004", site.dir / "fleet/p004/data"
    site.found(4)
    site.save({"key": "p004/alarms", "insert": "GAS"}, {"key": "p004/gone", "set": 1}), site.level()
    site.cut([author]), site.end(author), shutil.rmtree(data), data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", data], check=True)
    site.mounted.append(data), site.start(author)
    site.save({"key": "p004/alarms", "remove": "GAS"}, {"key": "p004/gone", "delete": True}, {"key": "p004/done", "set": True})
    subprocess.run(["dd", "if=/dev/zero", f"of={data}/ballast", "bs=64k"], capture_output=True)
    until("a failed write", lambda: site.call("POST", "/v1/observed", {"updates": [{"key": "p004/f", "set": os.urandom(2000).hex()}]}, author)[0] == 503)
    site.heal(), site.await_live(author), time.sleep(45)
    shown = {}
    for name in readers:
        status, body = site.call("GET", "/v1/observed?prefix=p004/", node=name)
        shown[name] = status == 200 and {it["key"][5:]: it["value"] for it in body["values"] if it["key"] != "p004/f"}
    is_wrong = lambda it: it and "done" in it and (it.get("alarms") or "gone" in it)
    return not any(map(is_wrong, shown.values())), f"one saved batch removed GAS, deleted `gone` and set `done`. 45 s after p004 was live, plain reads give {shown}"


@case
def removal_on_a_new_disk_that_then_fills(site):
    return removal_on_a_new_disk(site, [AUTHOR])


@case
def the_same_at_another_node(site):
    return removal_on_a_new_disk(site, ["p001"])


def unit_given_two_keys_ago(site, has_second_key):
    author, key = "p004", "p004/power"

    def switch_by_the_chain():
        """As docs/how-to/recovery.md has it for a backup."""
        epoch = site.status("p001")["epoch"]
        chain = site.folder("p001") / "successions.json"
        until("the chain", lambda: len(streams.json.loads(chain.read_text())) == epoch)
        site.end(author), shutil.copy(chain, site.folder(author)), site.start(author), site.await_switch()

    site.found(4), site.save(dict(key=key, set=1, unit="W")), site.level(), site.back_up_and_switch()
    site.save(dict(key=key, set=2, unit="kW")), site.level()
    site.cut([author]), site.come_back(), site.save(dict(key=key, set=3, unit="MW", stale_after_s=600))
    switch_by_the_chain(), site.save(dict(key=key, set=4))
    if has_second_key:
        site.make_key(), (site.dir / "rotate.json").unlink(), site.rotate(), switch_by_the_chain(), site.save(dict(key=key, set=5))
    site.heal(), site.level(), site.save(dict(key=key, set=6))
    return is_in_doubt_until_given_again(site, key)


@case
def unit_given_on_a_backup_two_keys_ago(site):
    return unit_given_two_keys_ago(site, True)


def send(site, name, *updates):
    until("a batch", lambda: site.call("POST", "/v1/observed", {"updates": updates}, AUTHOR, headers={"Idempotency-Key": name})[0] == 200)


POWERS = f"{AUTHOR}/power", "fleet/power"


def are_in_megawatts(site):
    site.level(), time.sleep(4), site.level()
    shown = [(it["value"], it.get("unit"), "stale_at" in it) for it in map(site.reading, POWERS)]
    return shown == [(6, "MW", True)] * 2, f"(value, unit, turns stale) should be (6, 'MW', True), and are {shown}"


def unit_from_before(site, is_repeated):
    bare = [dict(key=key, set=6) for key in POWERS]
    site.found(4), site.level(), site.save(*[dict(key=key, set=5, unit="MW", stale_after_s=600) for key in POWERS]), site.level()
    site.cut([AUTHOR]), site.come_back(has_backup=False), send(site, "one", *bare), site.back_up()
    site.come_back(has_backup=False), site.heal(), site.level()
    is_repeated and send(site, "one", *bare)
    site.level(), site.come_back()
    return are_in_megawatts(site)


@case
def a_repeat_takes_the_unit_that_it_had_kept(site):
    return unit_from_before(site, True)


def deletion_repeated(site, is_repeated=True, in_parts=True):
    holder, keys = "p003", [f"{AUTHOR}/r", f"{AUTHOR}/c", f"{AUTHOR}/s", "fleet/r"]
    rest, deletion = ["p001", "p002", "p005"], [dict(key=key, delete=True) for key in keys]
    site.found(5), site.level(), site.save(dict(key=f"{AUTHOR}/other", set=0)), site.level()
    in_parts and site.cut([AUTHOR, holder])
    site.send_with_ticket("one", *deletion, dict(key=f"{AUTHOR}/other", set=1))
    until("the holder to have it", lambda: site.value(f"{AUTHOR}/other", holder) == 1), time.sleep(3)
    site.cut([AUTHOR], [holder]), site.come_back(has_backup=False)
    site.save(dict(key=keys[0], set=2), dict(key=keys[1], add=5), dict(key=keys[2], insert="GAS"), dict(key=keys[3], set=2))
    is_repeated and site.send_with_ticket("one", *deletion, dict(key=f"{AUTHOR}/other", set=1))
    site.cut([holder])
    until("the join", lambda: len({site.status(it)["observed_digest"] for it in [*rest, AUTHOR]}) == 1), time.sleep(3)
    site.heal(), site.level(), time.sleep(4), site.level()
    shown = [site.value(key) for key in keys]
    return shown == [2, 5, ["GAS"], 2], f"it should show [2, 5, ['GAS'], 2], and shows {shown}"


@case
def a_repeated_deletion_and_a_branch_in_two_parts(site):
    return deletion_repeated(site)


def two_marks(site, ahead_s, marks=("p002", AUTHOR)):
    key, env = "fleet/power", {}
    if ahead_s:
        library = next(streams.Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        env = dict(LD_PRELOAD=str(library), FAKETIME=f"+{ahead_s}", FAKETIME_DONT_FAKE_MONOTONIC="1")
    site.write_fleet(4), site.start("p001", "p002", "p003")
    site.spawn(AUTHOR, [streams.BIN / "tidewatch", "run", "--dir", f"fleet/{AUTHOR}"], env), site.level(), site.cut([AUTHOR])
    site.write(dict(key=key, set=5), node="p002"), time.sleep(1), site.save(dict(key=key, set=7000, unit="kW"))
    site.heal(), site.level()
    seen = [site.reading(key)]
    for node in marks:
        site.write(dict(key=key, mark="stale"), node=node), site.level(), seen.append(site.reading(key))
    seen = [(it["value"], it.get("unit"), it.get("quality")) for it in seen]
    return seen[-1] == (7000, "kW", "stale"), f"before and after each mark it read {seen}"


@case
def marks_put_an_older_value_back(site):
    return two_marks(site, 60)


def taken_after_the_repeat(site, is_repeated=True, backup_writes=True):
    keys = register, counter, alarms, shared = f"{AUTHOR}/r", f"{AUTHOR}/c", f"{AUTHOR}/s", "fleet/c"
    batch = dict(key=register, set=1), dict(key=counter, add=5), dict(key=alarms, insert="GAS"), dict(key=shared, add=5)
    site.found(4), site.level(), site.cut([AUTHOR])
    is_repeated and send(site, "one", *batch)
    site.save(dict(key=f"{AUTHOR}/other", set=0)), site.back_up()
    site.come_back(has_backup=False), site.heal(), site.level(), send(site, "one", *batch), site.level()
    site.save(*[dict(key=key, delete=True) for key in (register, counter, shared)], dict(key=alarms, remove="GAS"))
    site.save(dict(key=counter, add=100)), site.level()
    site.cut([AUTHOR]), site.come_back()
    backup_writes and site.save(dict(key=f"{AUTHOR}/other", set=1))
    site.heal(), site.level(), time.sleep(4), site.level()
    shown = [site.value(key) for key in keys]
    return shown == [None, 100, [], None], f"it should show [None, 100, [], None], and shows {shown}"


@case
def a_backup_that_writes_brings_back_what_was_taken_after_the_repeat(site):
    return taken_after_the_repeat(site)


@case
def so_does_one_that_writes_nothing(site):
    return taken_after_the_repeat(site, backup_writes=False)


def two_alarms(site, again):
    alarms, doors = f"{AUTHOR}/alarms", f"{AUTHOR}/doors"
    batch = dict(key=alarms, insert="GAS"), dict(key=doors, insert="D1")
    site.found(4), site.level(), site.cut([AUTHOR]), site.send_with_ticket("one", *batch)
    site.save(dict(key=alarms, remove="GAS")), site.back_up()
    site.come_back(has_backup=False), site.heal(), site.level()
    site.save(dict(key=doors, insert=again)), site.send_with_ticket("one", *batch)
    site.level(), site.come_back(), site.level(), time.sleep(4), site.level()
    return site.value(alarms) == [], f"GAS was removed after its one insertion, and the alarms are {site.value(alarms)}"


@case
def an_element_of_another_set_keeps_the_repeats_insertion(site):
    return two_alarms(site, "D1")


def removed_twice(site, is_repeated=True, has_first=True, pause=0):
    alarms, counter = "fleet/alarms", "fleet/count"
    batch = dict(key=alarms, remove="GAS"), dict(key=counter, delete=True)
    site.found(4), site.level(), site.cut([AUTHOR])
    site.write(dict(key=alarms, insert="GAS"), dict(key=counter, add=5), node="p002")
    has_first and send(site, "one", *batch)
    site.back_up(), site.come_back(has_backup=False), site.heal(), site.level()
    is_repeated and send(site, "one", *batch)
    site.level(), site.write(*batch, node="p003"), site.level(), time.sleep(pause)
    before = site.value(alarms) or [], site.value(counter)
    site.come_back(), site.level(), time.sleep(4), site.level()
    shown = site.value(alarms) or [], site.value(counter)
    return shown == ([], None), f"p003 removed GAS and deleted the counter. They read {before}, and with the backup {shown}"


@case
def another_members_removal_goes_with_the_repeat(site):
    return removed_twice(site)


def mark_in_a_cut(site, loses_disk):
    key = f"{AUTHOR}/power"
    site.found(4), site.save(dict(key=key, set=5, quality="good")), site.level(), site.cut([AUTHOR])
    if loses_disk:
        site.come_back(has_backup=False)
    site.save(dict(key=key, mark="bad")), site.heal(), site.level()
    reading = site.reading(key)
    return reading.get("quality") == "bad", f"its mark was saved, and it reads {reading}"


@case
def mark_on_an_empty_disk(site):
    return mark_in_a_cut(site, True)


def removal_on_a_second_disk(site, loses_second_disk):
    key, count = f"{AUTHOR}/alarms", f"{AUTHOR}/cleared"
    site.found(4), site.level(), site.cut(["p003"]), site.save(dict(key=key, insert="GAS")), time.sleep(5)
    site.cut([AUTHOR], ["p003"]), site.come_back(has_backup=False), site.cut([AUTHOR, "p003"])
    site.save(dict(key=key, remove="GAS"), dict(key=count, add=1))
    streams.until("p003 to hold it", lambda: site.call("GET", f"/v1/observed?key={count}&stale=true", None, "p003")[1]["values"])
    time.sleep(3)
    if loses_second_disk:
        site.come_back(has_backup=False)
    site.heal(), site.level()
    return not site.value(key), f"the batch counts {site.value(count)}, and the set shows {site.value(key)}"


@case
def removal_between_two_lost_disks(site):
    return removal_on_a_second_disk(site, True)


def on_small_disks(site, megabytes):
    """Each node's folder, and its place for backups, are on one disk, as the package has them."""
    site.write_fleet(4)
    for name in site.nodes:
        disk = site.dir / f"disk-{name}"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "tmpfs", disk], check=True)
        site.mounted.append(disk)
        shutil.move(site.folder(name), disk / "node")
        site.folder(name).symlink_to(disk / "node")
    site.start(*site.nodes), site.level()


def anywhere(site, saved):
    """Reading what only keepers have takes a minute, so no more nodes are asked than it takes."""
    found = set()
    for name in site.nodes:
        if len(found) < saved:
            found |= {it["set"] for it in site.history("p001/rpm", name)[0]}
    return found


def await_sharing(site):
    history = site.folder("p001") / "data/observed-history"
    last = lambda kind: max(int(it.stem) for it in history.glob(f"*.{kind}"))
    until("history to be shared", lambda: last("shared") > last("log")), site.level()


def disks_run_short(site, names):
    on_small_disks(site, 160)
    saved, _ = streams.write_readings(site, "p001/rpm", 200, 0.1)
    await_sharing(site)
    before = len(anywhere(site, saved))
    for name in names:
        # 4 MB stay free, so no write fails. The file is gone before the next node's turn.
        disk = os.statvfs(site.folder(name))
        ballast = site.dir / f"disk-{name}/ballast"
        with open(ballast, "wb") as file:
            for _ in range(8):
                disk = os.statvfs(site.folder(name))
                file.write(bytes(max(0, disk.f_bavail * disk.f_frsize - (4 << 20)))), file.flush(), time.sleep(0.5)
        ballast.unlink(), time.sleep(20)
    after = len(anywhere(site, saved))
    return after == saved, f"{saved} readings were saved, and {before} were in some node's history. After {names} each ran short for 4 s, {after} are"


@case
def history_outlasts_disks_that_run_short_one_at_a_time(site):
    return disks_run_short(site, ["p001", "p002", "p003", "p004"])


@case
def history_that_every_disk_has_given_up_is_listed_as_a_gap(site):
    site.found(4), site.level()
    saved, _ = streams.write_readings(site, "p001/rpm", 200, 0.1)
    await_sharing(site)
    pages = site.pages("/v1/observed/history?key=p001/rpm", "p001")
    times = {it["update"]["set"]: it["time"] for page in pages for it in page["updates"]}
    for name in site.nodes:
        for segment in (site.folder(name) / "data/observed-history").iterdir():
            if segment.suffix != ".shared":
                segment.unlink(missing_ok=True)
    for name in ["p001", "p002"]:
        updates, gaps = site.history("p001/rpm", name)
        lost = times.keys() - {it["set"] for it in updates}
        untold = [it for it in lost if not any(gap["from"] <= times[it] <= gap["to"] for gap in gaps)]
        if len(times) != saved or not lost or untold:
            return False, f"{name} lacks {len(lost)} of {len(times)} readings, and {untold} are in none of {gaps}"
    return True, "each reading that is lost lies in a gap"


@case
def telemetry_goes_on_in_a_fleet_of_small_disks(site):
    """Each node writes more than its disk holds, and is sent twice that in copies, no faster than they are taken."""

    def unshared(name):
        files = list((site.folder(name) / "data/observed-history").glob("[1-9]*"))
        shared = max((int(it.stem) for it in files if it.suffix == ".shared"), default=0)
        return sum(it.suffix in (".log", ".own") and int(it.stem) >= shared for it in files)

    on_small_disks(site, 80)
    for batch in range(850):
        if not within(180, lambda: all(unshared(it) < 3 for it in site.nodes)):
            return False, f"history was shared no more, after {batch} batches"
        for name in site.nodes:
            updates = [{"key": f"{name}/f{it}", "set": os.urandom(2000).hex()} for it in range(25)]
            if not within(60, lambda: site.call("POST", "/v1/observed", {"updates": updates}, node=name)[0] == 200):
                return False, f"{name} saved nothing for a minute, after {batch} batches"
        time.sleep(0.06)
    site.grant(kind="lockout", turbine="T1")
    filled = [it for it in site.nodes if "The disk is full" in site.log(it)]
    return not filled, f"these disks filled: {filled}"


def fill(path):
    subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=4k"], capture_output=True)


@case
def a_token_is_revoked_on_a_full_disk(site):
    on_small_disks(site, 48)
    folder = site.folder("p001")
    site.must("token", "issue", "leaver", "--role", "viewer", "--dir", folder)
    fill(site.dir / "disk-p001/ballast")
    said = site.command("token", "revoke", "leaver", "--dir", folder)
    left = site.command("token", "list", "--dir", folder)
    return said[0] == left[0] == 0 and "leaver" not in str(left), f"revoke says {said}, and list {left}"


@case
def a_stop_amid_a_change_of_key_is_obeyed(site):
    site.found(4), site.make_key()
    node = site.running[AUTHOR]
    renames = "?rename,?renameat,renameat2"
    slow = ["-P", f"fleet/{AUTHOR}/next.key", "-e", f"trace={renames}", "-e", f"inject={renames}:delay_exit=10s"]
    site.spawn("strace", ["strace", "-f", "-o", "/dev/null", *slow, "-p", node.pid])
    until("strace", lambda: "attached" in site.log("strace"))
    site.started.insert(0, site.started.pop())
    site.rotate(), site.await_switch()
    site.signal(signal.SIGTERM, AUTHOR)
    return bool(within(40, lambda: node.poll() is not None)), f"after SIGTERM, its exit code is {node.poll()}"


def switch_on_a_full_disk(site, error):
    site.write_fleet(4)
    data = site.folder(AUTHOR) / "data"
    log = (data / "decisions.log").read_bytes()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m,mode=700", "tmpfs", data], check=True)
    site.mounted.append(data), (data / "decisions.log").write_bytes(log)
    site.start(*site.nodes), site.level(), site.make_key()
    site.grant(AUTHOR, kind="lockout", turbine="T1")
    fill(data / "ballast")
    inject = ["-e", "trace=pwrite64", "-e", f"inject=pwrite64:error={error}"]
    site.spawn("strace", ["strace", "-f", "-o", "/dev/null", *inject, "-p", site.running[AUTHOR].pid])
    until("strace", lambda: "attached" in site.log("strace")), site.rotate()
    node, is_switched = site.running[AUTHOR], lambda: (site.folder(AUTHOR) / "node.key").read_bytes() == site.new_key
    until("the switch", lambda: is_switched() or node.poll() is not None)
    site.end("strace"), (data / "ballast").unlink()
    until("its return", lambda: node.poll() is not None or site.status(AUTHOR)["voting"])
    return node.poll() is None, f"its exit code is {node.poll()}, and its log ends {site.log(AUTHOR)[-300:]}"


@case
def a_key_is_switched_though_the_disk_fills_just_then(site):
    return switch_on_a_full_disk(site, "ENOSPC")


@case
def a_quota_that_sqlite_meets_is_a_full_disk(site):
    return switch_on_a_full_disk(site, "EDQUOT")


@case
def join_uses_a_next_key_that_the_fleet_has_taken(site):
    site.found(4), site.make_key(), site.end(AUTHOR), site.rotate()
    said = site.command("join", "--dir", site.folder(AUTHOR), "--via", f"{site.block}.1:7400", "--wait", 10)
    site.start(AUTHOR), site.await_switch(), site.await_live(AUTHOR)
    return said[0] == 0, f"join says {said}"


def between_two_removals(site, repeats):
    keys = f"{AUTHOR}/alarms", "fleet/alarms"
    removal = [dict(key=key, remove="GAS") for key in keys]
    site.found(4), site.level(), site.save(dict(key=f"{AUTHOR}/other", set=0)), site.make_key(), site.back_up()
    site.send_with_ticket("old", *removal), site.level(), site.rotate(), site.await_switch(), site.send_with_ticket("new", *removal), site.level()
    site.cut([AUTHOR]), site.come_back()
    "new" in repeats and site.send_with_ticket("new", *removal)
    site.save(*[dict(key=key, insert="GAS") for key in keys])
    "old" in repeats and site.send_with_ticket("old", *removal)
    site.heal(), site.await_switch(), site.level(), time.sleep(4), site.level()
    shown = [site.value(key) for key in keys]
    return shown == [["GAS"]] * 2, f"GAS was inserted after both removals, and the sets are {shown}"


@case
def an_insertion_between_two_repeated_removals(site):
    return between_two_removals(site, ["new", "old"])


def repeat_of_the_new_keys(site, old_key_writes=True, is_repeated=True):
    keys = register, counter, alarms, power = [f"{AUTHOR}/{it}" for it in "rcsp"]
    batch = *[dict(key=key, delete=True) for key in keys[:3]], dict(key=power, set=6)
    describe = lambda: site.save(dict(key=power, set=5, unit="MW"))
    site.found(4), site.level()
    old_key_writes or describe()
    site.make_key(), site.back_up()
    old_key_writes and describe()
    site.level(), site.rotate(), site.await_switch(), site.send_with_ticket("one", *batch), site.level()
    site.cut([AUTHOR]), site.come_back()
    site.save(dict(key=register, set=2), dict(key=counter, add=5), dict(key=alarms, insert="GAS"))
    is_repeated and site.send_with_ticket("one", *batch)
    site.heal(), site.await_switch(), site.level(), time.sleep(4), site.level()
    shown = [*map(site.value, keys), site.reading(power).get("unit")]
    return shown == [2, 5, ["GAS"], 6, "MW"], f"it should show [2, 5, ['GAS'], 6, 'MW'], and shows {shown}"


@case
def a_repeat_of_the_new_keys_batch_on_an_earlier_backup(site):
    return repeat_of_the_new_keys(site)


def both_take_it_out(site, is_backup, behind_s=0, writes=False, second_meets_the_first=True):
    holder, rest, data = "p003", ["p001", "p002", "p005"], site.dir / "fleet" / AUTHOR / "data"
    keys = register, counter, alarms = [f"{AUTHOR}/{it}" for it in "rcs"]
    batch = dict(key=register, set=1), dict(key=counter, add=5), dict(key=alarms, insert="GAS")

    def meet(*nodes):
        until("one digest", lambda: len({site.status(it)["observed_digest"] for it in [*nodes, AUTHOR]}) == 1), time.sleep(4)

    site.found(5), site.level(), site.cut([AUTHOR, holder]), send(site, "one", *batch), meet(holder)
    is_backup and site.back_up()
    site.cut([AUTHOR], [holder]), site.end(AUTHOR), data.rename(site.dir / "aside")
    library = next(streams.Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    env = dict(LD_PRELOAD=str(library), FAKETIME=f"-{behind_s}", FAKETIME_DONT_FAKE_MONOTONIC="1") if behind_s else {}
    site.spawn(AUTHOR, [streams.BIN / "tidewatch", "run", "--dir", f"fleet/{AUTHOR}"], env), send(site, "one", *batch)
    site.cut([holder]), meet(*rest)
    if second_meets_the_first:
        site.cut([AUTHOR, holder]), meet(holder)
    site.cut([AUTHOR], [holder])
    if is_backup:
        site.come_back()
    else:
        site.end(AUTHOR), shutil.rmtree(data), (site.dir / "aside").rename(data), site.start(AUTHOR)
    writes and site.save(dict(key=f"{AUTHOR}/other", set=1))
    site.cut([holder]), time.sleep(1), meet(*rest), site.heal(), site.level(), time.sleep(4), site.level()
    shown = [site.value(key) for key in keys]
    return shown == [1, 5, ["GAS"]], f"it should show [1, 5, ['GAS']], and shows {shown}"


@case
def a_backup_after_a_disk_with_a_slow_clock(site):
    return both_take_it_out(site, True, 120)


@case
def and_one_that_writes_after_such_a_disk(site):
    return both_take_it_out(site, True, 120, writes=True)


@case
def a_crew_outlives_a_power_cut_at_a_survivor_with_no_vote(site):
    vessel, lost = "p005", ["p002", "p003", "p004"]
    site.found(5), site.must("motion", "draft", "m.json", "weight", vessel, 0, "--via", "p001")
    site.approve("motion", "m.json"), site.must("motion", "propose", "m.json", node="p001")
    lockout = site.grant(vessel, kind="lockout", turbine="T1")
    time.sleep(8), site.await_live(*site.nodes), site.end("p001", how=signal.SIGTERM)
    dispatch = site.verdict(site.propose(vessel, kind="dispatch", lockout=lockout, crew="C1"), vessel)
    until("a certificate", lambda: site.status(vessel)["certified_position"] >= dispatch["position"])
    until("a proof", lambda: site.call("GET", f"/v1/decisions/{dispatch['id']}/proof", node=vessel)[0] == 200)
    site.end(*lost), time.sleep(30), site.end(vessel, how=signal.SIGKILL)

    site.start("p001", vessel), time.sleep(10)
    site.must("refound", "draft", "new.json", "--genesis", "fleet/genesis.json", "--lost", *lost, node=vessel)
    site.end("p001", vessel, how=signal.SIGTERM)
    for name in "p001", vessel:
        site.must("refound", "extend", "new.json", "--dir", site.folder(name))
    site.approve("refound", "new.json", "--accept-risk")
    said = [site.must("refound", "adopt", "new.json", "--dir", site.folder(name)) for name in ("p001", vessel)][-1]
    site.start("p001", vessel), site.await_live("p001", vessel), time.sleep(3)
    [live] = site.get("/v1/lockouts")["lockouts"]
    asked = site.call("GET", f"/v1/decisions/{dispatch['id']}", node=vessel)[0]
    status, release = site.call("POST", "/v1/decisions", {"kind": "release", "lockout": lockout}, vessel)
    release = site.verdict(release["id"], vessel)["status"] if status == 202 else release["code"]
    listed = [it for it in said.splitlines() if "C1" in it or it.startswith("These")]
    return bool(live["dispatch"] or live.get("holds")), (
        f"{vessel} had called C1's dispatch {dispatch['status']} and given its proof, 30 s before it went down. In the new fleet T1 has "
        f"the crew {live['dispatch'] and live['dispatch']['crew']}, the dispatch gets {asked}, and a release is {release}. adopt said {listed}")


def refound_beside_a_failed_disk(site, drafter):
    survivors, lost = ["p001", "p005"], ["p002", "p003", "p004"]
    site.found(5), site.must("motion", "draft", "m.json", "weight", "p001", 0, "--via", "p002")
    site.approve("motion", "m.json"), site.must("motion", "propose", "m.json", node="p002")
    lockout = site.grant("p002", kind="lockout", turbine="T1")
    time.sleep(8), site.await_live(*site.nodes), site.end("p005", how=signal.SIGTERM)
    tamper(site, "pwrite64", "error=EIO")
    until("the failure", lambda: site.call("POST", "/v1/decisions", dict(kind="lockout", turbine="T2"))[1].get("code") == "disk_failed")
    site.grant("p002", kind="dispatch", lockout=lockout, crew="C1")
    dispatch = until("the crew", lambda: site.get("/v1/lockouts/T1")["lockout"]["dispatch"])["id"]
    is_final = site.call("GET", f"/v1/decisions/{dispatch}")[1].get("status") == "final"
    is_vouched = is_final or "T1" in site.get("/v1/lockouts")["safe_to_board"]
    site.end(*lost), site.start("p005"), until("p005", lambda: site.status("p005"))
    site.must("refound", "draft", "new.json", "--genesis", "fleet/genesis.json", "--lost", *lost, node=drafter)
    site.end(*survivors), site.end("strace")
    for name in survivors:
        site.must("refound", "extend", "new.json", "--dir", site.folder(name))
    site.approve("refound", "new.json", "--accept-risk")
    for name in survivors:
        site.must("refound", "adopt", "new.json", "--dir", site.folder(name))
    site.start(*survivors), site.await_live(*survivors)
    live = site.get("/v1/lockouts/T1")
    has_crew = "C1" in json.dumps(live)
    said = f"p001 had called C1's dispatch final or safe: {is_vouched}. The new fleet has {'that' if has_crew else 'no'} crew there"
    return not is_vouched and (has_crew or drafter != "p001"), said


@case
def a_crew_that_only_a_survivor_with_a_failed_disk_knows_of(site):
    return refound_beside_a_failed_disk(site, drafter="p005")


@case
def a_refounding_is_drafted_at_a_survivor_with_a_failed_disk(site):
    return refound_beside_a_failed_disk(site, drafter="p001")


@case
def doctor_fails_while_telemetry_is_refused_for_want_of_room(site):
    """The disk is said to have 1.5 GiB free of 100, and history that is not shared takes 3."""
    site.found(1)
    history = site.folder("p001") / "data/observed-history"
    history.mkdir(exist_ok=True), site.end("p001")
    with open(history / "1.log", "wb") as segment:
        segment.truncate(3 << 30)
    disk = struct.pack("10q", 0xEF53, 4096, 100 << 18, 3 << 17, 3 << 17, 1000, 1000, 0, 255, 4096).hex()
    under = ["strace", "-f", "-o", "/dev/null", "-e", "trace=statfs", "-e", f"inject=statfs:poke_exit=@arg2={disk}"]
    said = subprocess.run([*under, streams.BIN / "tidewatch", "doctor", "--dir", site.folder("p001")], capture_output=True, text=True).stdout
    [line] = [it for it in said.splitlines() if it.split()[1] == "disk"]
    return line.startswith("FAIL") and "1.6 GB" in line, line


@case
def a_node_keeps_its_key_when_its_next_is_given_to_another_member(site):
    site.found(4), site.grant(kind="lockout", turbine="T1")
    keys = {}
    for name in "p003", "p004":
        site.must("new", "key", "--dir", site.folder(name))
        keys[name] = (site.folder(name) / "node.key").read_text()
    site.must("motion", "draft", "m.json", "rotate", "p004", site.folder("p003") / "next.key.pub", "--via", "p001")
    site.approve("motion", "m.json"), site.must("motion", "propose", "m.json", node="p001")
    time.sleep(20), site.end("p003"), site.start("p003"), time.sleep(10)
    has_key = any(it.is_file() and it.read_bytes() == keys["p003"].encode() for it in site.folder("p003").iterdir())
    lockout = site.propose(kind="lockout", turbine="T2")
    is_final = within(60, lambda: site.get(f"/v1/decisions/{lockout}?stale=true")["status"] == "final")
    return has_key and bool(is_final), (
        f"no motion named p003. It {'has' if has_key else 'has DESTROYED'} its key, its exit code is {site.running['p003'].poll()}, and a lockout at p001 is "
        f"{'final' if is_final else 'still pending after a minute'}. Its log ends {site.log('p003').strip().splitlines()[-2:]}")


def rotate_behind_a_filter(site):
    site.found(4)
    table = f"table ip wall {{ chain in {{ type filter hook input priority 0; ip daddr {site.block}.4 udp dport != 7400 drop; }}; }}\n"
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)
    site.make_key(), site.grant(AUTHOR, kind="lockout", turbine="T1"), site.rotate()
    return lambda: (site.folder(AUTHOR) / "node.key").read_bytes() == site.new_key


@case
def a_node_joins_with_one_udp_port_open(site):
    has_switched = rotate_behind_a_filter(site)
    time.sleep(5), site.end(AUTHOR)
    code, *said = site.command("join", "--dir", site.folder(AUTHOR), "--via", f"{site.block}.1:7400", "--wait", 10)
    site.start(AUTHOR)
    return code == 0 and bool(within(30, has_switched)), f"join exits {code}: {said}"


@case
def a_key_is_switched_with_one_udp_port_open(site):
    has_switched = within(120, rotate_behind_a_filter(site))
    return bool(has_switched), f"p004 has {'' if has_switched else 'not '}switched"


def crew_out(site):
    (site.dir / "register").mkdir()
    for name, text in (streams.REGISTER | {"crews.csv": "name,vessel\nC3,v001\n"}).items():
        (site.dir / "register" / name).write_text(text)
    site.must("fleet", "init", "fleet", "--nodes", 7, "--vessels", 1, "--register", "register", "--domain", "localhost")
    site.nodes = {it["name"]: it for it in json.loads((site.dir / "fleet/fleet.json").read_text())["nodes"]}
    site.start(*site.nodes), site.await_live(*site.nodes)
    for *words, person in ("lockout", "T043", "sam"), ("dispatch", "T043", "C3", "sam"), ("lock-on", "T043", "ada"):
        site.must(*words, "--key", f"fleet/people/{person}.key", node="p001")


def watch_alarms(site, died):
    """For 25 s: when p001 is current and raises no alarm, and what it shows a controller."""
    began, silent = time.monotonic(), []
    while time.monotonic() < began + 25:
        with contextlib.suppress(*TROUBLE):
            alarms = site.get("/v1/alarms")
            if alarms["current"] and not alarms["alarms"]:
                silent.append(round(time.monotonic() - began, 1))
        time.sleep(0.25)
    vessel = site.get("/v1/lockouts/T043")["people"][0]["vessel"]
    heard = vessel["last_heard"] and datetime.fromisoformat(vessel["last_heard"]).timestamp() - died
    holds = not silent and (heard or 0) < 10 and alarms["current"] and alarms["alarms"] != []
    return holds, f"current, with no alarm, at {silent} s. The vessel was last heard {heard and round(heard)} s after it died, by {alarms}"


def lose_vessel(site):
    site.end("v001")
    died = time.time()
    until("the alarm", lambda: site.get("/v1/alarms", "p002")["alarms"]), time.sleep(30)
    return died


@case
def vessel_dark_after_a_start(site):
    crew_out(site)
    died = lose_vessel(site)
    site.end("p001"), site.start("p001")
    return watch_alarms(site, died)


@case
def vessel_that_died_during_a_pause(site):
    crew_out(site), site.signal(signal.SIGSTOP, "p001"), time.sleep(1)
    died = lose_vessel(site)
    site.signal(signal.SIGCONT, "p001")
    return watch_alarms(site, died)


def set_clocks(site, names, ahead):
    for name in names:
        (site.dir / "draft").write_text(f"{ahead:+}")
        (site.dir / "draft").replace(site.dir / f"{name}.clock")


def start_with_clock(site, *names):
    library = next(streams.Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    for name in names:
        site.spawn(name, [streams.BIN / "tidewatch", "run", "--dir", f"fleet/{name}"], {
            "LD_PRELOAD": str(library), "FAKETIME_TIMESTAMP_FILE": str(site.dir / f"{name}.clock"),
            "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})


@case
def two_clocks_of_four_were_a_day_fast_for_15_s(site):
    names = ["p002", "p003"]
    site.write_fleet(4), set_clocks(site, site.nodes, 0), start_with_clock(site, *site.nodes)
    site.await_live(*site.nodes)
    old, other = site.grant("p004", kind="lockout", turbine="T1"), site.grant(kind="lockout", turbine="T2")
    set_clocks(site, names, 86400), time.sleep(15), set_clocks(site, names, 0), time.sleep(5)
    site.await_live(*site.nodes), site.cut(["p004"]), time.sleep(1)
    asked, stale = time.monotonic(), site.propose("p004", kind="release", lockout=old)
    time.sleep(200), site.heal()
    stale, waited = site.verdict(stale, "p004"), time.monotonic() - asked
    fresh = site.verdict(site.propose(kind="release", lockout=other))
    return (stale["code"], fresh["status"]) == ("expired", "final"), (
        f"every clock is right again. A release that had waited {waited:.0f} s in a cut is {stale['code'] or stale['status']}, "
        f"and a fresh one at a live node is {fresh['code'] or fresh['status']}")


def dies_in_a_second_pause(site, awake_s):
    crew_out(site), site.signal(signal.SIGSTOP, "p001"), time.sleep(10), site.signal(signal.SIGCONT, "p001"), time.sleep(awake_s)
    site.signal(signal.SIGSTOP, "p001"), time.sleep(1)
    died = lose_vessel(site)
    site.signal(signal.SIGCONT, "p001")
    return watch_alarms(site, died)


@case
def vessel_that_died_during_a_second_pause(site):
    return dies_in_a_second_pause(site, 3)


def follower_started_with(site, ahead):
    site.write_fleet(5), set_clocks(site, site.nodes, 0)
    config = site.folder("p005") / "config.toml"
    config.write_text("down_kbit = 24\nup_kbit = 24\n" + config.read_text())
    site.start("p001", "p002", "p003", "p004"), site.await_live("p001")
    site.grant(kind="dispatch", lockout=site.grant(kind="lockout", turbine="T1"), crew="C1"), time.sleep(45)
    start_with_clock(site, "p005"), time.sleep(45), site.end("p005")
    set_clocks(site, ["p005"], ahead), start_with_clock(site, "p005"), time.sleep(3), set_clocks(site, ["p005"], 0)
    time.sleep(60), site.end("p005"), start_with_clock(site, "p005"), time.sleep(60)
    if not site.status("p005")["lean"]:
        raise streams.Unplayable("it is not lean")
    alarms = [it["detail"] for it in site.get("/v1/alarms?stale=true", "p005")["alarms"]]
    return not alarms, f"two minutes and a restart after its clock was put right, the follower says {alarms} of a crew with 12 h to go"


@case
def a_follower_whose_clock_was_fast_for_three_seconds(site):
    return follower_started_with(site, 86400)


def signed_lockout_on_an_empty_disk(site, clock):
    """Sam has worked at p004, and two days pass for the whole fleet. Then p004 gets a new disk."""
    founded = time.time()
    site.write_fleet(4, register=True), set_clocks(site, site.nodes, 0), start_with_clock(site, *site.nodes), site.await_live(*site.nodes)
    sam, later = ("--key", "fleet/people/sam.key"), 2 * 86400

    def job():
        site.must("lockout", "T043", *sam, node="p004"), site.must("release", "T043", *sam, node="p004")

    time.sleep(20), job(), job(), job()
    library = next(streams.Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    os.environ.update(LD_PRELOAD=str(library), FAKETIME_TIMESTAMP_FILE=str(site.dir / "p001.clock"), FAKETIME_DONT_FAKE_MONOTONIC="1")  # Sam's own
    site.end(*site.nodes), set_clocks(site, site.nodes, later), start_with_clock(site, *site.nodes)
    time.sleep(15), site.await_live(*site.nodes), job()
    site.end("p004"), shutil.rmtree(site.folder("p004") / "data"), site.cut(["p004"])
    set_clocks(site, ["p004"], round(clock(founded, later) - time.time())), start_with_clock(site, "p004"), until("an answer", lambda: site.status("p004"))
    code, printed = site.command("lockout", "T042", *sam, "--wait", 1, node="p004")
    if "Ask another node" not in printed or site.get("/v1/pending?stale=true", "p004")["pending"] != []:
        return False, f"on an empty disk, a lockout exits {code}: {printed}"
    site.heal(), site.await_live("p004")
    code, printed = site.command("lockout", "T042", *sam, "--wait", 60, node="p004")
    del os.environ["LD_PRELOAD"]
    return code == 0, f"once its node has been live, with the same clock, the lockout exits {code}: {printed}"


@case
def a_signed_lockout_on_an_empty_disk_with_an_unset_clock(site):
    return signed_lockout_on_an_empty_disk(site, lambda founded, _: founded - 5 * 365 * 86400)


@case
def control_a_signed_lockout_on_an_empty_disk_with_a_true_clock(site):
    return signed_lockout_on_an_empty_disk(site, lambda _, later: time.time() + later)


@case
def a_signed_lockout_on_an_empty_disk_with_a_clock_two_days_slow(site):
    return signed_lockout_on_an_empty_disk(site, lambda founded, _: founded - 20)


def dated_ahead_in_slow_rounds(site, ahead):
    """p004's clock is wrong for one start. Every flush in the fleet takes six seconds."""
    site.write_fleet(4), set_clocks(site, site.nodes, 0), start_with_clock(site, *site.nodes), site.await_live(*site.nodes)
    lockout = site.grant(kind="lockout", turbine="T1")
    site.grant(kind="dispatch", lockout=lockout, crew="C1")
    site.end("p004"), site.cut(["p004"]), set_clocks(site, ["p004"], ahead), start_with_clock(site, "p004")
    until("an answer", lambda: site.status("p004"))
    own = [site.propose("p004", kind="lockout", turbine="T2"), site.propose("p004", kind="isolation", isolated=False, turbine="T1")]
    set_clocks(site, ["p004"], 0)
    for name in site.nodes:
        slow_down(site, name, 6)
    time.sleep(30), site.heal()
    healed, others = time.monotonic(), []
    while time.monotonic() < healed + 200:
        began = time.monotonic()
        site.verdict(site.propose(kind="lockout", turbine=f"U{len(others)}"))
        others.append(round(time.monotonic() - began))
    status = [site.get(f"/v1/decisions/{it}?stale=true", "p004")["status"] for it in own]
    states, waited = [site.status(it)["state"] for it in site.nodes], time.monotonic() - healed
    heard = [site.get(f"/v1/decisions/{it}?stale=true").get("status") for it in own]
    site.end(*(f"strace-{it}" for it in site.nodes))
    after = [site.verdict(it, "p004")["status"] for it in own]
    return status == ["final"] * 2, (f"{waited:.0f} s after the cut, the lockout and the retraction are {status}, and at p001 {heard}. Nodes are {states}, "
                                     f"and p001's lockouts took {others} s. With quick disks again they are {after}")


@case
def a_fast_clocks_lockout_in_slow_rounds(site):
    return dated_ahead_in_slow_rounds(site, 3600)


def distant_follower_with_a_clock(site, ahead):
    """The crew's vessel follows, and has no link of its own to p001, as is usual in a large fleet."""
    (site.dir / "register").mkdir()
    for name, text in (streams.REGISTER | {"crews.csv": "name,vessel\nC3,v001\n"}).items():
        (site.dir / "register" / name).write_text(text)
    addresses = [{"peer": f"{site.block}.{n}:7400", "api": f"{site.block}.{n}:7401"} for n in range(1, 7)]
    (site.dir / "addresses.json").write_text(json.dumps(addresses))
    site.must("fleet", "init", "fleet", "--nodes", 6, "--vessels", 1, "--register", "register", "--domain", "localhost", "--addresses", "addresses.json")
    site.nodes = {it["name"]: it for it in json.loads((site.dir / "fleet/fleet.json").read_text())["nodes"]}
    config = site.folder("v001") / "config.toml"
    config.write_text("down_kbit = 40\nup_kbit = 40\n" + config.read_text())
    pair = f"{{ {site.block}.1, {site.block}.6 }}"
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        f"table ip pair {{ chain in {{ type filter hook input priority 0; meta l4proto udp ip saddr {pair} ip daddr {pair} drop; }}; }}\n"))
    platforms = list(site.nodes)[:5]
    site.start(*platforms), site.await_live(*platforms)
    for words in ("lockout", "T043"), ("dispatch", "T043", "C3"):
        site.must(*words, "--key", "fleet/people/sam.key", node="p001")
    time.sleep(40), set_clocks(site, ["v001"], ahead), start_with_clock(site, "v001"), time.sleep(80)
    if not site.status("v001")["lean"]:
        raise streams.Unplayable("it is not lean")
    dark = {"p001": 0, "p003": 0}
    for _ in range(60):
        for name in dark:
            dark[name] += bool(site.get("/v1/alarms", name)["alarms"])
        time.sleep(1)
    return not any(dark.values()), f"of 60 s, the vessel, which is there, was called dark for {dark}"


@case
def a_follower_whose_clock_is_three_minutes_fast(site):
    return distant_follower_with_a_clock(site, 180)


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=Site) if sys.argv[1:] else __doc__)
