"""How one machine plays its part of each fault in the timetable, and the probes that go with it."""

import contextlib
import random

import faults
import intruders
import membership
from checks.history import MENDS_WITHIN_S
from client import until

from .timetable import CUTS, DISKS

# A cut counts from this long after its time. A machine that makes it later fails the run.
SLACK_S = 3
ISLAND_HEARS_S = 35
VOTES_WITHIN_S = 240
# A liar's first proposals may be dated by the fleet's time, which is a little behind ours.
CUE_AFTER_S = 5


def play(part, fault, name):
    here = part.fleet.here(fault.nodes)
    if fault.kind == "power_cut":
        return
    if fault.kind in DISKS:
        return spoil_disks(part, fault, name, here)
    part.sleep_until(fault.start)
    if fault.kind in (*CUTS, "split"):
        return cut(part, fault, name, here)
    if fault.kind == "restart_all":
        return restart_all(part, fault, here)
    if fault.kind == "full_disk":
        return fill_disks(part, fault, here)
    if story := STORIES.get(fault.kind):
        return [story(part, fault, node) for node in here]
    with faults.LOCAL[fault.kind](part, here):
        part.sleep_until(fault.end)


@contextlib.contextmanager
def blocked(part, fault, name, *pairs):
    with faults.blocked(part, name, *pairs):
        late = part.record.now() - fault.start
        # After a power cut, a machine makes the cuts that it has missed before it starts any node.
        if fault.start > part.began:
            part.record.probe("timetable", f"{name} is {late:.1f} s late", late < SLACK_S, True)
        yield


def cut(part, fault, name, here):
    rest = [one for one in part.timetable.everyone if one not in fault.nodes]
    sides = fault.how.get("sides", [fault.nodes, rest])
    pairs = {"deaf": [(rest, fault.nodes)], "mute": [(fault.nodes, rest)]}.get(fault.kind, faults.apart(*sides))
    if fault.kind == "flap":
        chance, at = random.Random(fault.start), fault.start
        while at < fault.end:
            with faults.blocked(part, name, *pairs):
                part.sleep_until(min(at := at + chance.uniform(0, 8), fault.end))
            part.sleep_until(min(at := at + chance.uniform(0, 8), fault.end))
        return
    since = fault.start + SLACK_S
    with blocked(part, fault, name, *pairs):
        if part.clerk and (fault.kind == "split" or fault.how.get("island")):
            for side in sides if fault.kind == "split" else sides[:1]:
                part.aside(try_conflict, part, fault, side)
        part.sleep_until(fault.end)
    if part.clerk and part.clerk.name == part.timetable.clerks[0]:
        ways = {"deaf": fault.kind != "mute", "mute": fault.kind != "deaf"}
        spell = part.record.note("minority", nodes=fault.nodes, since=since, **ways)
        # Another machine's clock may be a little ahead.
        spell.at = fault.end - 0.5


def play_weather(part):
    for fade in part.timetable.fades:
        if fade.end > part.began:
            part.sleep_until(fade.start)
            part.fleet.fade(fade.nodes, fade.how)
            part.sleep_until(fade.end)
            part.fleet.fade(fade.nodes, {})


def try_conflict(part, fault, side):
    peace = fault.start - 60, fault.end
    well = [node for node in part.fleet.here(side) if node in part.fleet.members and not node.is_vessel]
    well = [node for node in well if part.timetable.is_undisturbed([node.name], *peace, but=fault)]
    if not well:
        return
    part.sleep_until(fault.start + 15)
    first, probe = well[0].lock_out_unused_turbine(), part.record.probe
    probe("pending", f"{well[0].name} takes a proposal while cut off", first.status, 202)
    rival = {"kind": "lockout", "turbine": first.body["turbine"]}
    probe("pending", f"{well[0].name} refuses its rival", well[0].propose(**rival).status, 409)
    part.sleep_until(first.at + ISLAND_HEARS_S)
    probe("pending", f"{well[-1].name}, on the same island, refuses it too", well[-1].propose(**rival).status, 409)


def spoil_disks(part, fault, name, here):
    chance = random.Random(fault.start)
    if fault.kind.startswith("put_back"):
        part.sleep_until(fault.start - chance.uniform(5, 55))
        for node in here:
            node.copy_disk(part.old_disk(node))
    part.sleep_until(fault.start - 1)
    for author in fault.nodes:
        part.aside(part.load.witness, part.side_chance.choice(part.fleet.members), author)
    part.sleep_until(fault.start)
    rest = [one for one in part.timetable.everyone if one not in fault.nodes]
    # Alone, it comes back where nothing can tell it what it has lost.
    with faults.blocked(part, name, *(faults.apart(fault.nodes, rest) if fault.how.get("alone") else [])):
        with faults.stopped(here):
            for node in here:
                faults.spoil(part, node, getattr(faults, fault.kind))
            part.sleep_until(fault.start + 5 if fault.how.get("alone") else fault.end)
        part.sleep_until(fault.end)


def fill_disks(part, fault, here):
    """Nobody restarts them: once there is room, they must come back by themselves."""
    for node in here:
        part.record.note("fill", node=node.name)
        node.fill_disk()
    part.sleep_until(fault.end)
    for node in here:
        node.free_disk()
    part.sleep_until(fault.end + MENDS_WITHIN_S)
    for node in here:
        part.record.note("mended", node=node.name)


def restart_all(part, fault, here):
    for node in here:
        node.pause()
    for node in here:
        node.kill()
    times = sorted(part.side_chance.uniform(fault.start + 5, fault.end) for _ in here)
    for at, node in zip(times, part.side_chance.sample(here, len(here))):
        part.sleep_until(at)
        node.start()


def liar(part, fault, node):
    part.fleet.members.remove(node)
    with faults.stopped([] if fault.how["on_cue"] else [node]):
        part.record.note("liar", node=node.name)
        part.record.note("forget", node=node.name, how="turned liar")
        part.sleep_until(fault.start + (CUE_AFTER_S if fault.how["on_cue"] else 0))
        node.begin_to_lie(fault.how["as"])
    part.sleep_until(fault.end)
    node.kill()


def votes_again(part, node, epoch):
    def votes():
        status = node.get("/v1/status")
        return status.get("voting") and status["epoch"] >= epoch

    part.record.probe("membership", f"{node.name} votes in epoch {epoch}", bool(until(votes, VOTES_WITHIN_S)), True)
    part.record.note("rekeyed", node=node.name)


def give_new_key(part, act, node, stolen=False):
    epoch = part.clerk.get("/v1/status").get("epoch", 0) + 1
    code = membership.give_new_key(part, act, node, part.clerk, stolen)
    part.record.probe("membership", f"{act} {node.name}", code, 0)
    return epoch


def rotate(part, fault, node):
    votes_again(part, node, give_new_key(part, "rotate", node, **fault.how))


def remove(part, fault, node):
    part.record.probe("membership", f"remove {node.name}", membership.move(part, part.clerk, "remove", node.name), 0)
    part.fleet.members.remove(node)
    part.sleep_until(part.record.now() + 20)
    part.record.note("forget", node=node.name, how="removed")
    intruders.try_node(part, node, "a removed member", [part.clerk])
    epoch = give_new_key(part, "readmit", node)
    part.fleet.members.append(node)
    votes_again(part, node, epoch)


def admit(part, fault, node):
    fleet, probe = part.fleet, part.record.probe
    node.token = fleet.issue_token(node, "trial", "operator")
    probe("membership", f"admit {node.name}", membership.move(part, part.clerk, "admit", node.folder / "card.json"), 0)
    joined = fleet.command("join", "--dir", node.folder, "--genesis", fleet.genesis, "--via", part.clerk.peer)
    probe("membership", f"{node.name} joins {joined.stderr}", joined.returncode, 0)
    node.start()
    fleet.members.append(node)
    part.load.add(node)
    votes_again(part, node, 1)


STORIES = {story.__name__: story for story in [liar, rotate, remove, admit]}
