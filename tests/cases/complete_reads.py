"""Telemetry that is old or incomplete says so: in pages, history, trends and exports. It takes BIN_DIR and CASE.

Each case has a control, which tells the same story without the fault.
"""

import contextlib
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import interests
from outside import sh, until

CASES = {}
MODE, GAS = "fleet/mode", "p001/gas"


def pair(story):
    """Makes a case of `story(fleet, True)`, and its control of `story(fleet, False)`."""
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda fleet, trigger=trigger: story(fleet, trigger)
        CASES[name].__doc__ = story.__doc__
    return story


def get(node, path="", **query):
    answer = until(lambda: node.call("GET", "/v1/observed" + path, query, raw=True), 90, 0.3)
    assert answer, f"{node.name} does not answer {path} {query}"
    return answer


def save(node, *updates):
    call = node.call("POST", "/v1/observed", body={"updates": list(updates)}, patience=90)
    assert call.status == 200, f"{node.name} answers a write with {call.status} {call.answer}"


def save_a_log(node, kilobytes):
    """It stands for what a platform writes while a vessel is away."""
    for part in range(kilobytes // 200):
        save(node, *({"key": f"{node.name}/log/{part}/{line}", "set": os.urandom(2000).hex()} for line in range(50)))


def shown(node, key):
    return next(iter(get(node, key=key)["values"]), {})


def reaches(nodes, key, value, seconds=60):
    for node in nodes:
        assert until(lambda: shown(node, key).get("value") == value, seconds, 0.02), (
            f"{node.name} has {shown(node, key)}"
        )


def instant(seconds=None):
    return datetime.fromtimestamp(seconds or time.time(), UTC).isoformat(timespec="milliseconds")


def narrow(node, rate):
    """Its downlink."""
    sh("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    sh("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", rate)
    sh("tc", "qdisc", "add", "dev", "lo", "parent", "1:1", "pfifo", "limit", 40)
    match = "match", "ip", "dst", node.peer.split(":")[0], "match", "ip", "protocol", 17, "0xff"
    sh("tc", "filter", "add", "dev", "lo", "parent", "1:", "u32", *match, "flowid", "1:1")


def is_sure(page):
    marks = [it.get("in_doubt") or it.get("delayed") for it in page["values"]]
    return not any([page.get("delayed"), page.get("incomplete"), *marks])


def answers(node, key, last):
    """Each [value, whether it is sure, seconds] that plain reads give, until the value is `last`. None is no key."""
    seen, deadline, before = [], time.monotonic() + 300, time.monotonic()
    while time.monotonic() < deadline:
        page = get(node, key=key)
        answer = [next((it["value"] for it in page["values"]), None), is_sure(page)]
        if not seen or seen[-1][:2] != answer:
            seen.append([*answer, 0])
        seen[-1][2], before = seen[-1][2] + time.monotonic() - before, time.monotonic()
        if answer[0] == last:
            return seen
        time.sleep(0.1)
    raise AssertionError(f"{node.name} never catches up: {seen}")


def told(seen):
    return ", then ".join(
        f"{'no key' if value is None else value} {'as sure' if sure else 'with a warning'} for {seconds:.0f} s"
        for value, sure, seconds in seen
    )


def take_turns(first, second, turns):
    """Each reads the other's value of the register, and replaces it. The second has the last word."""
    for _ in range(turns):
        for node, other, value in (first, second, "running"), (second, first, "curtailed"):
            save(node, {"key": MODE, "set": value})
            reaches([other], MODE, value)


def vessel_returns(fleet, before, replacement, afterwards, allowed):
    """While a vessel is away, p002 saves 800 kB and then `replacement`, and p001 does something `afterwards`. The
    vessel returns on 256 kbit/s. The `allowed` values are those that the key has had, the present one last."""
    p001, p002, p003, _, vessel = nodes = fleet.found(5, vessels=1, clocks=False)
    key = replacement[0]["key"]
    before(p001, p003)
    save(p002, {"key": "p002/speed", "set": 1})
    reaches(nodes, key, allowed[0])
    reaches(nodes, "p002/speed", 1)
    with fleet.cut([vessel]):
        save_a_log(p002, 800)
        save(p002, *replacement)
        reaches([p001, p003], key, allowed[1])
        afterwards(p001)
        time.sleep(25)
        save(p001, {"key": "p001/speed", "set": 1})
        narrow(vessel, "256kbit")
    seen = answers(vessel, key, allowed[-1])
    return all(value in allowed for value, sure, _ in seen if sure), f"the vessel showed {told(seen)}"


@pair
def shared_register_vanishes_only_with_a_warning_at_a_returning_vessel(fleet, trigger):
    """p001 restarts after p002 has replaced its value. The control's does not."""
    before = lambda p001, _: save(p001, {"key": MODE, "set": "curtailed"})
    afterwards = lambda p001: trigger and p001.restart()
    return vessel_returns(fleet, before, [{"key": MODE, "set": "stopped"}], afterwards, ["curtailed", "stopped"])


@pair
def shared_set_lacks_its_alarm_only_with_a_warning_at_a_returning_vessel(fleet, trigger):
    """One batch of p002's turns p001's alarm into a worse one. p001 then adds another, and the control's does not."""
    key = "fleet/alarms"
    before = lambda p001, _: save(p001, {"key": key, "insert": "GAS_LOW"})
    swap = [{"key": key, "insert": "GAS_HIGH"}, {"key": key, "remove": "GAS_LOW"}]
    afterwards = lambda p001: trigger and save(p001, {"key": key, "insert": "ICE"})
    allowed = [["GAS_LOW"], ["GAS_HIGH"], *trigger * [["GAS_LOW", "ICE"], ["GAS_HIGH", "ICE"]]]
    return vessel_returns(fleet, before, swap, afterwards, allowed)


@pair
def replaced_value_is_never_sure_at_a_returning_vessel(fleet, trigger):
    """p001 and p003 have replaced each other's value 20 times, and p001 restarts. The control's does not."""
    before = lambda p001, p003: take_turns(p003, p001, 20)
    afterwards = lambda p001: trigger and p001.restart()
    return vessel_returns(fleet, before, [{"key": MODE, "set": "stopped"}], afterwards, ["curtailed", "stopped"])


@pair
def replaced_value_is_never_sure_after_a_deletion_on_a_new_disk(fleet, trigger):
    """p001 and p002 replace each other's value 20 times, and the control's once. p001 then deletes the key on
    a new disk, before it has a link."""
    p001, p002, *_ = nodes = fleet.found(4, clocks=False)
    take_turns(p002, p001, 20 if trigger else 1)
    reaches(nodes, MODE, "curtailed")
    with fleet.cut([p001]):
        p001.restart("empty")
        save(p001, {"key": MODE, "delete": True}, {"key": "p001/done", "set": 1})
    reaches(nodes, "p001/done", 1)
    time.sleep(20)
    seen = [shown(it, MODE) for it in nodes]
    is_right = all(not it or it.get("in_doubt") for it in seen)
    return is_right, f"{seen.count(seen[0])} of 4 nodes show {seen[0] or 'no key'}"


def exported(node, begins, ends):
    """The values that an export of the gas reading lists, and its warnings."""
    values, warnings, query = [], {}, {"prefix": GAS, "from": begins, "to": ends}
    while True:
        page = get(node, "/export", **query)
        values += [it["update"]["set"] for it in page["updates"]]
        warnings |= {it: page[it] for it in ("gaps", "absent", "incomplete", "unordered") if page.get(it)}
        if not page["next"]:
            return values, warnings
        query["after"] = page["next"]


def accounts_for_both(reader, first, middle):
    reaches([reader], GAS, 2, 200)
    time.sleep(15)
    second = exported(reader, middle, instant())
    story = f"1 and 2 were saved, and 2 is dated {shown(reader, GAS)['time']}. "
    story += f"The export up to {middle} had {first}, and the next had {second}"
    return first[0] + second[0] == [1, 2] or "gaps" in first[1] | second[1], story


@contextlib.contextmanager
def slow_flushes(node, seconds):
    calls, pid = "fsync,fdatasync", node.process.pid
    flags = "-qqf", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter={seconds}s"
    tracer = subprocess.Popen(["strace", *flags, "-p", str(pid)])
    is_traced = lambda status: f"TracerPid:\t{tracer.pid}\n" in status.read_text()
    assert until(lambda: all(map(is_traced, Path(f"/proc/{pid}/task").glob("*/status"))), 10)
    try:
        yield
    finally:
        tracer.terminate(), tracer.wait()


@pair
def adjoining_exports_account_for_a_write_on_a_slow_disk(fleet, trigger):
    """The author's flush takes 15 s, and the control's 3 s."""
    author, reader, *_ = nodes = fleet.found(4, clocks=False)
    begins = instant(time.time() - 60)
    save(author, {"key": GAS, "set": 1})
    reaches(nodes, GAS, 1)
    time.sleep(15)
    with ThreadPoolExecutor() as aside, slow_flushes(author, 15 if trigger else 3):
        saving = aside.submit(save, author, {"key": GAS, "set": 2})
        time.sleep(0.5)
        first = exported(reader, begins, middle := instant())
        saving.result()
    return accounts_for_both(reader, first, middle)


def burst_on_a_narrow_link(fleet, has_relay, quiet_s=0):
    """A vessel has 512 kbit/s, or only a relay that has that. p001 saves 1, is quiet, and saves 1 MB and then 2."""
    author, *others, relay, vessel = nodes = fleet.found(6, vessels=1, clocks=False)
    if has_relay:
        fleet.block("no uplink", [([vessel], [author, *others]), ([author, *others], [vessel])])
    narrow(relay if has_relay else vessel, "512kbit")
    time.sleep(40)
    save(author, {"key": GAS, "set": 1})
    reaches(nodes, GAS, 1)
    time.sleep(quiet_s)
    save_a_log(author, 1000)
    save(author, {"key": GAS, "set": 2})
    time.sleep(0.1)
    return vessel


@pair
def adjoining_exports_account_for_a_write_behind_a_relay(fleet, trigger):
    """The narrow link is the relay's, and in the control the vessel's own."""
    begins = instant()
    vessel = burst_on_a_narrow_link(fleet, trigger)
    first = exported(vessel, begins, middle := instant())
    return accounts_for_both(vessel, first, middle)


@pair
def adjoining_exports_account_for_a_write_after_a_start_on_a_slow_clock(fleet, trigger):
    """The author restarts with its clock 25 s slow, and the control's with a right clock."""
    author, reader, *_ = nodes = fleet.found(4)
    begins = instant(time.time() - 60)
    save(author, {"key": GAS, "set": 1})
    reaches(nodes, GAS, 1)
    time.sleep(45)
    first = exported(reader, begins, middle := instant())
    author.restart(clock=-25 if trigger else 0)
    save(author, {"key": GAS, "set": 2})
    return accounts_for_both(reader, first, middle)


@pair
def old_value_is_delayed_behind_a_relay_that_says_it_is_behind(fleet, trigger):
    """The author was writing just before its burst, and the control's had been quiet for 25 s."""
    seen = answers(burst_on_a_narrow_link(fleet, True, 0 if trigger else 25), GAS, 2)
    return sum(seconds for value, sure, seconds in seen if sure and value == 1) < 15, f"the vessel showed {told(seen)}"


@pair
def page_that_lacks_a_members_first_writes_is_incomplete(fleet, trigger):
    """A returning vessel knows that it is behind on p002, of which it has nothing. The control's has a batch."""
    p001, p002, *_, vessel = nodes = fleet.found(5, vessels=1, clocks=False)
    save(p001, {"key": "fleet/alarms", "insert": "ICE"})
    if not trigger:
        save(p002, {"key": "p002/speed", "set": 1}, {"key": "fleet/alarms", "insert": "ICE"})
        reaches(nodes, "p002/speed", 1)
    reaches(nodes, "fleet/alarms", ["ICE"])
    with fleet.cut([vessel]):
        save_a_log(p002, 800)
        save(p002, {"key": "fleet/alarms", "insert": "GAS"}, {"key": "p002/alarm", "set": True})
        time.sleep(20)
        narrow(vessel, "256kbit")
    is_behind = lambda: vessel.call("GET", "/v1/status", raw=True)["observed_behind"]
    assert until(is_behind, 60)
    time.sleep(15)
    pages = [get(vessel, prefix="p002/"), get(vessel, prefix="fleet/")]
    assert is_behind()
    return not any(map(is_sure, pages)), f"15 s after its status said that it is behind, the vessel gave {pages}"


@pair
def trend_counts_a_backfill_once(fleet, trigger):
    """Three of six readings were written live. The backfill has all six, and the control's only the others."""
    author, reader, *_ = fleet.found(4, clocks=False)
    key, begins = "p001/power", int(time.time()) - 600
    readings = [
        {"key": key, "set": it, "source_time": instant(begins + at)} for at, it in enumerate([90] * 3 + [0] * 3)
    ]
    for it in readings[:3]:
        save(author, it)
        time.sleep(0.05)
    save(author, *readings[0 if trigger else 3 :])
    reaches([reader], key, 0)
    span = {"from": instant(begins), "to": instant(begins + 60)}
    bucket = get(reader, "/trend", key=key, bucket_s=60, **span)["buckets"][0]
    is_right = (bucket["count"], round(bucket["mean"])) == (6, 45)
    return is_right, f"six readings with a mean of 45 are summed up as {bucket}"


@pair
def export_gives_no_reading_the_unit_of_a_deleted_key(fleet, trigger):
    """After p002's deletion, p001 marks an unrelated key, which sets off a sweep. The control's does not."""
    p001, p002, *_ = nodes = fleet.found(4, clocks=False)
    key = "fleet/swell"
    reaches(nodes, key, None)
    time.sleep(15)
    save(p001, {"key": key, "set": 9, "unit": "ft"}, {"key": "p001/wind", "set": 3})
    reaches(nodes, key, 9)
    save(p002, {"key": key, "delete": True})
    reaches(nodes, key, None)
    if trigger:
        save(p001, {"key": "p001/wind", "mark": "bad"})
    time.sleep(15)
    save(p001, {"key": key, "set": 2, "stale_after_s": 600})
    save(p001, {"key": key, "set": 3})
    reaches(nodes, key, 3)
    last = get(p002, "/export", prefix=key, author="p001")["updates"][-1]["update"]
    return "unit" not in last, f"a read gives {shown(p002, key)}, and the export has {last}"


@pair
def value_written_after_a_deletion_in_its_batch_is_sure(fleet, trigger):
    """p001's clock is fast. p004 deletes the key and sets it in one batch, and the control only sets it."""
    p001, p002, p003, p004 = nodes = fleet.found(4)
    p001.set_clock(20)
    take_turns(p002, p001, 20)
    reaches(nodes, MODE, "curtailed")
    save(p003, {"key": MODE, "delete": True})
    reaches(nodes, MODE, None)
    save(p004, *trigger * [{"key": MODE, "delete": True}], {"key": MODE, "set": "stopped"})
    reaches(nodes, MODE, "stopped")
    time.sleep(40)
    seen = [shown(it, MODE) for it in nodes]
    return not any(it.get("in_doubt") for it in seen), f"40 s later, {seen.count(seen[0])} of 4 nodes show {seen[0]}"


@pair
def node_remembers_that_it_is_behind_when_its_link_drops(fleet, trigger):
    """A vessel is linked for a while, is behind on p001, and loses the link. In the control a client reads first."""
    author, *_, vessel = nodes = fleet.found(5, vessels=1, clocks=False)
    save(author, {"key": GAS, "set": 1, "quality": "good"})
    reaches(nodes[:-1], GAS, 1)
    time.sleep(5)
    with fleet.cut([vessel]):
        save_a_log(author, 1600)
        save(author, {"key": GAS, "set": 90, "quality": "good"})
        time.sleep(20)
        narrow(vessel, "256kbit")
    is_behind = lambda: vessel.call("GET", "/v1/status", raw=True)["observed_behind"]
    assert until(is_behind, 60)
    time.sleep(15)
    for _ in range(3):
        assert trigger or "delayed" in shown(vessel, GAS)
        time.sleep(2)
    assert is_behind()
    with fleet.cut([vessel]):
        time.sleep(45)
        value = shown(vessel, GAS)
    return "delayed" in value, f"the vessel had been behind on p001 for 21 s, and in the next cut it shows {value}"


@pair
def old_alarm_is_delayed_at_a_vessel_with_interests_after_its_author_restarts(fleet, trigger):
    """The vessel has 256 kbit/s, and p003 has changed 800 kB in this period. The control's p003 does not restart."""
    *platforms, vessel = fleet.found(7, vessels=1, clocks=False)
    author, key = platforms[2], "p003/alarm"
    for speed in range(30):
        save(author, {"key": "p003/speed", "set": speed}, {"key": key, "set": False, "quality": "good"})
    reaches(fleet.nodes, "p003/speed", 29)
    interests.configure(vessel, tables='[interests]\nprefixes = ["p001/"]\nperiod_s = 36000\n')
    assert until(lambda: "delayed" in shown(vessel, "p003/speed") and "delayed" not in shown(vessel, key), 60)
    narrow(vessel, "256kbit")
    save_a_log(author, 800)
    time.sleep(20)
    assert shown(vessel, key)["quality"] == "good"
    if trigger:
        author.restart()
    save(author, {"key": key, "set": True, "quality": "good"})
    seen = answers(vessel, key, True)
    return sum(seconds for value, sure, seconds in seen if sure and not value) < 15, f"the vessel showed {told(seen)}"


@pair
def alarm_that_only_a_vessel_had_when_its_author_lost_its_disk_is_shown_everywhere(fleet, trigger):
    """Only a vessel with interests hears p002's last batch, and takes only its alarm. The control keeps the disk."""
    reader, author, *others, vessel = nodes = fleet.found(7, vessels=1, clocks=False)
    key = "p002/alarm"
    save(author, {"key": key, "set": False}, {"key": "p002/speed", "set": 1})
    reaches(nodes, key, False)
    interests.configure(vessel, tables='[interests]\nprefixes = ["p001/"]\nperiod_s = 36000\n')
    assert until(lambda: "delayed" in shown(vessel, "p002/speed") and "delayed" not in shown(vessel, key), 60)
    time.sleep(20)
    # Nobody reads at the vessel meanwhile, or it would fetch the whole batch.
    fleet.block("unheard", [([author], [reader, *others])])
    save(author, {"key": key, "set": True}, {"key": "p002/speed", "set": 2})
    time.sleep(0.5)
    author.kill()
    fleet.block("unheard", [])
    author.restart("empty" if trigger else "same")
    save(author, {"key": "p002/wind", "set": 3})
    reaches([reader], "p002/wind", 3)
    time.sleep(60)
    seen = [(it["value"], bool(it.get("in_doubt"))) for it in (shown(node, key) for node in nodes)]
    has_its_batch = shown(reader, "p002/speed")["value"] == 2
    allowed = [(True, False)] if has_its_batch else [(True, True), (False, False)] if trigger else []
    return len(set(seen)) == 1 and seen[
        0
    ] in allowed, f"the nodes show the alarm, and whether it is in doubt, as {seen}"


def replace_an_alarm_unheard(fleet, has_interests):
    """All hold p001's gas alarm. p002 replaces it by a worse one, while its packets reach only p001."""
    p001, p002, *others = nodes = fleet.found(7, clocks=False)
    save(p002, {"key": "p002/wind", "set": 1})
    save(p001, {"key": "fleet/alarms", "insert": "GAS_LOW"})
    reaches(nodes, "fleet/alarms", ["GAS_LOW"])
    if has_interests:
        interests.configure(p001, tables='[interests]\nprefixes = ["p003/"]\nperiod_s = 36000\n')
        assert until(lambda: "delayed" in shown(p001, "p002/wind"), 60)
    time.sleep(20)
    fleet.block("unheard", [([p002], others)])
    save(p002, {"key": "fleet/alarms", "insert": "GAS_HIGH"}, {"key": "fleet/alarms", "remove": "GAS_LOW"})
    time.sleep(0.5)
    p002.kill()
    return p001, p002, others


def all_have_a_gas_alarm(nodes):
    seen = {it.name: shown(it, "fleet/alarms").get("value", []) for it in nodes}
    return all({"GAS_LOW", "GAS_HIGH"} & set(it) for it in seen.values()), f"nobody ended the gas alarm: {seen}"


@pair
def shared_alarm_outlasts_a_crash_beside_a_node_with_interests(fleet, trigger):
    """p001 has only the urgent part of p002's last batch, and adds an alarm. The control's p001 has no interests."""
    p001, _, others = replace_an_alarm_unheard(fleet, trigger)
    fleet.block("unheard", [])
    save(p001, {"key": "fleet/alarms", "insert": "ICE"})
    assert until(lambda: all("ICE" in shown(it, "fleet/alarms")["value"] for it in others), 60)
    return all_have_a_gas_alarm(others)


@pair
def history_is_fetched_from_an_author_four_hops_away(fleet, trigger):
    """Six nodes form a chain. The reader misses some updates, four hops from p001, and the control's three."""
    nodes = fleet.found(6, clocks=False)
    author, reader, begins = nodes[0], nodes[4 if trigger else 3], instant()
    fleet.block("chain", [([a], [b for j, b in enumerate(nodes) if abs(i - j) > 1]) for i, a in enumerate(nodes)])
    time.sleep(45)
    save(author, {"key": GAS, "set": 0})
    reaches(nodes, GAS, 0)
    save_a_log(author, 200)
    time.sleep(5)
    reader.kill()
    for gas in 1, 2, 3:
        for _ in range(20):
            save(author, *({"key": f"p001/text/{line}", "set": os.urandom(200).hex()} for line in range(10)))
        save(author, {"key": GAS, "set": gas})
    time.sleep(3)
    reader.start()
    reaches(nodes, GAS, 3)
    time.sleep(30)
    found = [exported(reader, begins, instant(time.time() - 20)) for _ in range(2)][-1]
    return found == ([0, 1, 2, 3], {}), f"0 to 3 were saved, all nodes show 3, and a second export has {found}"


if __name__ == "__main__":
    sys.exit(int(not interests.main(*sys.argv[1:], cases=CASES)) if len(sys.argv) == 3 else __doc__)
