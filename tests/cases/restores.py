#!/usr/bin/env python3
"""Stories of a node's readings through backups, lost disks and new keys. It is run as streams.py is, and needs nft."""

import shutil
import subprocess
import sys
import threading
import time

import streams
from streams import TROUBLE, until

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


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=Site) if sys.argv[1:] else __doc__)
