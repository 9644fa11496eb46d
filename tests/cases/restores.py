#!/usr/bin/env python3
"""Stories of a node's readings through backups, lost disks and new keys. It is run as streams.py is, and needs nft."""

import shutil
import subprocess
import sys
import threading
import time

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
    return is_in_megawatts(site, key)


@case
def shared_unit_through_a_lost_disk_and_a_new_key(site):
    site.found(4), site.level()
    site.save(dict(key="fleet/power", set=5, unit="MW", stale_after_s=600)), site.level()
    site.cut([AUTHOR]), site.come_back(has_backup=False), site.make_key(), site.rotate()
    heal_under_bare_readings(site, "fleet/power")
    return is_in_megawatts(site, "fleet/power")


@case
def dark_holder_returns_after_a_carry_over(site):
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
    shown = site.value(count), site.value(power), site.reading(power).get("unit")
    return shown == (10101, 6, "MW"), f"it saved 1 + 100 + 10000 and 6 MW, and shows {shown}"


@case
def repeat_on_a_backup_from_before_a_new_key(site):
    keys = register, counter, alarms = [f"{AUTHOR}/{it}" for it in "rcs"]
    batch = {"updates": [dict(key=register, set=1), dict(key=counter, add=5), dict(key=alarms, insert="GAS")]}

    def send():
        until("the batch", lambda: site.call("POST", "/v1/observed", batch, AUTHOR, headers={"Idempotency-Key": "one"})[0] == 200)

    site.found(4), site.level(), site.make_key(), site.back_up(), send(), site.level()
    site.rotate(), site.await_switch(), site.level()
    site.save(dict(key=register, set=2), dict(key=counter, delete=True), dict(key=alarms, remove="GAS")), site.level()
    site.cut([AUTHOR]), site.come_back(), send(), site.heal(), site.await_switch()
    site.level(), time.sleep(8), site.level()
    shown = [site.value(key) for key in keys]
    return shown == [2, None, []], f"it should show [2, None, []], and shows {shown}"


def backup_alone_has_the_first(site, is_repeated):
    keys = register, counter, alarms = [f"{AUTHOR}/{it}" for it in "rcs"]
    batch = {"updates": [dict(key=register, set=1), dict(key=counter, add=5), dict(key=alarms, insert="GAS")]}

    def send():
        until("the batch", lambda: site.call("POST", "/v1/observed", batch, AUTHOR, headers={"Idempotency-Key": "one"})[0] == 200)

    site.found(4), site.level(), site.cut([AUTHOR]), send()
    site.save(dict(key=register, set=2), dict(key=counter, add=100), dict(key=alarms, remove="GAS")), site.back_up()
    site.come_back(has_backup=False), site.heal(), site.level()
    is_repeated and send()
    site.level(), site.come_back(), site.level(), time.sleep(8), site.level()
    shown = [site.value(key) for key in keys]
    return shown == [2, 105, []], f"it should show [2, 105, []], and shows {shown}"


@case
def backup_brings_the_first_after_the_fleet_has_the_repeat(site):
    return backup_alone_has_the_first(site, is_repeated=True)


@case
def control_backup_brings_a_batch_that_was_not_repeated(site):
    return backup_alone_has_the_first(site, is_repeated=False)


@case
def repeat_of_a_former_keys_batch_after_a_lost_disk(site):
    keys = f"{AUTHOR}/r", "fleet/r"
    batch = {"updates": [dict(key=key, set=1) for key in keys]}

    def send():
        until("the batch", lambda: site.call("POST", "/v1/observed", batch, AUTHOR, headers={"Idempotency-Key": "one"})[0] == 200)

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
    site.found(4), site.level()
    lockout = site.grant("p002", kind="lockout", turbine="T1")
    site.verdict(lockout), site.grant("p002", kind="dispatch", lockout=lockout, crew="C1")
    site.grant(kind="isolation", isolated=True, lockout=lockout)
    is_safe = lambda: "T1" in site.get("/v1/lockouts", "p002")["safe_to_board"]
    until("T1 to be safe", is_safe)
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
    is_heard = within(60, lambda: not is_safe())
    permit = site.call("GET", "/v1/lockouts/T1/permit", node="p002")[0]
    return bool(is_heard), (f"p001's disk had hung for {took:.0f} s when its plant said NOT isolated. "
                            f"p002 then answers {permit} for a permit, and p001 is {site.status('p001')['state']}")


@case
def retraction_after_a_thousand_others_on_a_hung_disk(site):
    return retraction_behind_a_hung_disk(site, 1200)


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


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=Site) if sys.argv[1:] else __doc__)
