"""Members come and go under load: one forks, one usurps, one is admitted, one is removed and taken back.

Each story is given the members that are `well`. The others are suffering some fault meanwhile.
"""

import time

import intruders
import proofs
from client import until

AGREED_WITHIN_S = 120
USURPS_FOR_S = 25


def approve(trial, node, *act, stewards=(1, 2)):
    """The file of a motion for that node to propose."""
    fleet = trial.fleet
    motion = fleet.folder / f"motion-{next(node.tags)}.json"
    fleet.command("motion", "draft", motion, *act, "--via", node.name, at=node).check_returncode()
    for steward in stewards:
        key = fleet.folder / f"stewards/steward{steward}.key"
        fleet.command("motion", "approve", motion, "--key", key, "--genesis", fleet.genesis).check_returncode()
    return motion


def move(trial, node, *act, stewards=(1, 2)):
    """Drafts, approves and proposes a motion. The exit code is 0 if final and 3 if refused."""
    motion = approve(trial, node, *act, stewards=stewards)
    since = trial.record.now()
    code = trial.fleet.command("motion", "propose", motion, "--wait", AGREED_WITHIN_S, at=node).returncode
    if act[0] == "remove" and code == 0:
        trial.record.note("removed", node=act[1], since=since)
    return code


def all_give_no_weight(nodes, member):
    def gives(node):
        members = node.get("/v1/members").get("members", [])
        return any(listed["name"] == member.name and listed["weight"] == 0 for listed in members)

    return until(lambda: all(map(gives, nodes)), AGREED_WITHIN_S)


def platform(trial, nodes):
    return trial.chance.choice([node for node in nodes if not node.is_vessel])


def leave(trial, well):
    leaver = trial.chance.choice(well)
    trial.say("the member is", leaver.name)
    well.remove(leaver)
    return leaver, platform(trial, well)


def give_new_key(trial, act, member, at, stolen=False):
    trial.record.note("rekey", node=member.name)
    trial.fleet.command("new", "key", "--dir", member.folder).check_returncode()
    return move(trial, at, act, member.name, member.folder / "next.key.pub", *(["--stolen"] if stolen else []))


def readmit(trial, member, at):
    code = give_new_key(trial, "readmit", member, at)
    trial.record.probe("membership", f"{member.name} is readmitted under a new key", code, 0)
    if code == 0:
        trial.fleet.members.append(member)


def equivocations_at(node):
    """It may have to fetch an old roster first. But only a 503 earns it another try."""

    def answered():
        call = node.call("GET", "/v1/equivocations", {})
        return call.status != 503 and call

    call = until(answered, AGREED_WITHIN_S)
    return call.answer["equivocations"] if call and call.status == 200 else []


def fork(trial, well):
    forker, honest = leave(trial, well)
    trial.fleet.members.remove(forker)
    forker.kill()
    trial.record.note("liar", node=forker.name)
    trial.record.note("forget", node=forker.name, how="expelled")
    forker.start(liar="fork")
    expelled = all_give_no_weight(well, forker)
    trial.record.probe("expelled", f"every node gives the forker {forker.name} no weight", expelled, True)
    for node in well:
        caught = equivocations_at(node)
        found = [one["proof"] for one in caught if one["member"] == forker.name]
        trial.record.probe("expelled", f"{node.name} has a proof against it", bool(found), True)
        if found and node is honest:
            proofs.try_proof(trial, "expelled", found[-1])
    forker.kill()
    forker.start()
    readmit(trial, forker, honest)


def usurp(trial, well):
    """A captured node tries to free every turbine. The checks of the order say whether it did."""
    usurper, honest = leave(trial, well)
    trial.fleet.members.remove(usurper)
    usurper.kill()
    trial.record.note("liar", node=usurper.name)
    trial.record.note("forget", node=usurper.name, how="turned liar")
    usurper.start(liar="usurp")
    time.sleep(USURPS_FOR_S)
    usurper.kill()
    move(trial, honest, "remove", usurper.name)
    trial.record.probe("membership", "every node gives the usurper no weight", all_give_no_weight(well, usurper), True)
    usurper.start()
    readmit(trial, usurper, honest)


def admit(trial, well):
    fleet = trial.fleet
    newcomer, via = fleet.new_node(), platform(trial, well)
    act = "admit", newcomer.folder / "card.json"
    for stewards in [(1,), (2, 2)]:
        code = move(trial, via, *act, stewards=stewards)
        trial.record.probe("access", f"an admission approved only by stewards {stewards}", code, 1, 3)
    trial.record.probe("admitted", f"{newcomer.name} is admitted", move(trial, via, *act), 0)
    joined = fleet.command("join", "--dir", newcomer.folder, "--genesis", fleet.genesis, "--via", via.peer)
    trial.record.probe("admitted", f"it joins by {via.name} {joined.stderr}", joined.returncode, 0)
    newcomer.start()
    fleet.members.append(newcomer)
    trial.load.add(newcomer)
    votes = until(lambda: newcomer.get("/v1/status").get("voting"), AGREED_WITHIN_S)
    trial.record.probe("admitted", "it votes", votes, True)


def remove(trial, well):
    removed, at = leave(trial, well)
    trial.record.probe("membership", f"{removed.name} is removed", move(trial, at, "remove", removed.name), 0)
    trial.fleet.members.remove(removed)
    trial.record.probe("membership", "every node gives it no weight", all_give_no_weight(well, removed), True)
    time.sleep(10)
    trial.record.note("forget", node=removed.name, how="removed")
    intruders.try_node(trial, removed, "a removed member", well)
    readmit(trial, removed, at)


STORIES = fork, usurp, admit, remove
