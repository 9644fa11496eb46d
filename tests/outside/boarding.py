"""Stories in which a turbine could be called free or safe when it is not. They set the scene, and the checks judge it."""

import contextlib
import re
import time
from concurrent.futures import ThreadPoolExecutor

from client import until
from faults import FINAL_WITHIN_S, apart, blocked, lose, minority, skew_by, spoil
from membership import AGREED_WITHIN_S, platform
from people import story_crew, story_turbine
from retirement import FLUSHED_S, rotate

# Past this, no vote that a node sent before it was cut off is still on its way.
SILENT_S = 7


def grant(trial, node, **request):
    call = node.propose(**request)
    trial.record.probe("progress", f"{request} at {node.name}", node.outcome(call, FINAL_WITHIN_S), "final")
    return call.answer["id"] if call.status == 202 else "0" * 64


def their_platform(trial):
    """The platform of the stories' turbines."""
    return trial.fleet.everyone[0]


def send_crew(trial, office):
    """A new turbine with a crew sent to it, and the ids of its lockout and its dispatch."""
    number = next(trial.stories)
    lockout = grant(trial, office, kind="lockout", turbine=story_turbine(number))
    dispatch = grant(trial, office, kind="dispatch", lockout=lockout, crew=story_crew(number))
    their_platform(trial).get(f"/v1/decisions/{dispatch}", wait=5)
    return story_turbine(number), lockout, dispatch


def alone(trial, nodes):
    return blocked(trial, "alone", *apart(nodes, trial.fleet.others(nodes)))


def try_permit(trial, code):
    """A code carries the last changes of roster. A checker that is given them anyway need not read those."""
    fleet, path, probe = trial.fleet, trial.fleet.folder / "permit.txt", trial.record.probe
    rosters = their_platform(trial).folder / "successions.json"
    given = ["--rosters", rosters] if rosters.exists() else []

    def verify(text, *more):
        path.write_text(text)
        checked = fleet.command("permit", "verify", path, "--genesis", fleet.genesis, *more)
        # Its age grows from one check to the next. The time at which it was granted is on another line.
        return checked.returncode, re.sub(r" \d+ \w+ ago", "", checked.stdout).splitlines()[:4]

    code_of_true, words = verify(code, *given)
    probe("permit", "a permit verifies", code_of_true, 0)
    for place in range(code.index(":") + 1, len(code) - 1, len(code) // 8):
        altered = code[:place] + ("B" if code[place] == "A" else "A") + code[place + 1 :]
        probe("permit", f"with letter {place} of {len(code)} changed it fails", verify(altered)[0], 1)
        exit_code, said = verify(altered, *given)
        probe("permit", "and with the rosters given, it fails or says the same", exit_code == 1 or said == words, True)


def get_a_permit(trial, node, turbine, lockout, within_s):
    """After its platform's word, a turbine has a permit if the fleet has a register, and otherwise has none."""
    giver, what = their_platform(trial), f"{node.name} gives a permit for {turbine}"
    giver.outcome(giver.say(turbine, lockout, isolated=True), FINAL_WITHIN_S)
    if node.people:
        permit = until(lambda: node.permit(turbine), within_s)
        trial.record.probe("permit", what, bool(permit), True)
        if permit:
            try_permit(trial, permit["code"])
    else:
        is_refused = until(lambda: node.call("GET", f"/v1/lockouts/{turbine}/permit").status == 409, within_s)
        trial.record.probe("permit", f"{what} with no register", not is_refused, False)


def overtaken(trial):
    """A node is cut off, or dozes and wakes cut off, while the rest free one turbine and lock out another."""
    for dozes in False, True:
        node, office = trial.chance.sample(trial.fleet.members, 2)
        (turbine, lockout, dispatch), other = send_crew(trial, office), story_turbine(next(trial.stories))
        get_a_permit(trial, node, turbine, lockout, FINAL_WITHIN_S)
        with alone(trial, [node]):
            if dozes:
                node.pause()
            locked = office.propose(kind="lockout", turbine=other)
            grant(trial, office, kind="clear", dispatch=dispatch)
            office.outcome(locked, FINAL_WITHIN_S)
            if dozes:
                node.resume()
            with ThreadPoolExecutor() as aside:
                aside.submit(node.permit, turbine)
                aside.map(node.get, ["/v1/lockouts", f"/v1/lockouts/{turbine}", f"/v1/lockouts/{other}"])
        grant(trial, office, kind="release", lockout=lockout)
        trial.recover()


def fast_clock_in_a_cut(trial):
    """Cut off with a fast clock, a platform saves a short-lived release and its word. Set right, it takes that back."""
    node = their_platform(trial)
    turbine, lockout, _ = send_crew(trial, node)
    idle = grant(trial, node, kind="lockout", turbine=story_turbine(next(trial.stories)))
    with alone(trial, [node]), minority(trial, [node]):
        with skew_by(node, 50):
            said = [node.say(turbine, lockout, isolated=True)] if node.people else []
            said += [node.propose(kind="release", lockout=idle, expires_in_s=2)]
        said += [node.say(turbine, lockout, isolated=False)] if node.people else []
        time.sleep(FLUSHED_S)
    for call in said:
        node.outcome(call, AGREED_WITHIN_S)
    node.get(f"/v1/lockouts/{turbine}")
    node.permit(turbine)


def withdrawn_in_the_dark(trial):
    """A node that is cut off saves a release and its withdrawal, and meanwhile gets a new key."""
    node = trial.chance.choice(trial.fleet.members)
    lockout = grant(trial, node, kind="lockout", turbine=story_turbine(next(trial.stories)))
    with alone(trial, [node]):
        time.sleep(SILENT_S)
        release = node.propose(kind="release", lockout=lockout)
        trial.record.probe("pending", f"{node.name} takes a release while cut off", release.status, 202)
        if release.status == 202:
            node.propose(kind="withdraw", decision=release.answer["id"])
        rotate(trial, node, platform(trial, trial.fleet.others([node])))


def replaced_machine(trial):
    """A lockout reaches one peer. Then its author's disk is destroyed, and the new machine gets a new key."""
    peer = platform(trial, trial.fleet.members)
    author = trial.chance.choice(trial.fleet.others([peer]))
    with contextlib.ExitStack() as later, alone(trial, [author, peer]):
        since = trial.record.now()
        time.sleep(SILENT_S)
        id = (author.lock_out_unused_turbine().answer or {}).get("id")

        def is_held():
            return any(record["id"] == id for record in peer.get_all("/v1/pending", "pending", stale="true") or [])

        trial.record.probe("pending", f"{peer.name} hears of it", until(is_held, FINAL_WITHIN_S), True)
        time.sleep(SILENT_S)
        author.kill()
        later.callback(author.start)
        spoil(trial, author, lose)
        trial.record.note("stranded", node=author.name, since=since)
        rotate(trial, author, platform(trial, trial.fleet.others([author, peer])))


STORIES = [overtaken, fast_clock_in_a_cut, withdrawn_in_the_dark, replaced_machine]
