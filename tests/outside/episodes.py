"""What is done to the fleet between one recovery and the next.

A *local* episode runs faults on no more members than the fleet can spare, so decisions must go on
meanwhile. The others take the whole fleet, or change its roster.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import boarding
import deletions
import limits
import membership
import overload
import retirement
import returns
import shares
from client import until
from faults import (
    FINAL_WITHIN_S,
    LOCAL,
    apart,
    blocked,
    can_suffer,
    damage,
    lose,
    minority,
    names,
    put_back,
    put_back_in_place,
    repeated,
    spoil,
    stopped,
    try_conflict,
)

# Past the 30 s in which a cut-off node must say so.
LONG_S = 40
# More starts than the fleet remembers of one member.
LIVES = 40


def local(trial, first):
    """This fault, and often another beside it, on as many members as can be spared."""
    chance, fleet = trial.chance, trial.fleet
    spare = fleet.spare()
    share = chance.randint(1, spare)
    second = chance.choice([fault for fault in LOCAL if fault != first])
    healthy = list(fleet.members)
    with contextlib.ExitStack() as stack:
        for fault, count in [(first, share), (second, spare - share)]:
            able = [node for node in healthy if can_suffer(fault, node)]
            if victims := chance.sample(able, min(count, len(able))):
                trial.say(fault, *names(victims))
                healthy = [node for node in healthy if node not in victims]
                stack.enter_context(LOCAL[fault](trial, victims))
        time.sleep(LONG_S if first in ("cut", "deaf", "pause") else chance.uniform(3, 20))
        node = chance.choice(healthy)
        outcome = node.outcome(node.lock_out_unused_turbine(), FINAL_WITHIN_S)
        trial.record.probe("progress", f"a lockout at {node.name} despite {first} and {second}", outcome, "final")


def restart_all(trial):
    """Everything dies at once. Some disks are spoiled, and they start again in any order."""
    chance, members = trial.chance, trial.fleet.members
    for node in members:
        node.pause()
    for node in members:
        node.kill()
    for node in chance.sample(members, chance.randint(0, trial.fleet.spare())):
        how = chance.choice([lose, put_back, put_back_in_place, damage])
        trial.say(how.__name__, node.name)
        spoil(trial, node, how)
    for node in chance.sample(members, len(members)):
        time.sleep(chance.choice([0, 0, 0.1, 2]))
        node.start()


def one_too_many(trial):
    victims = trial.chance.sample(trial.fleet.members, trial.fleet.spare() + 1)
    rest = trial.fleet.others(victims)
    with stopped(victims[1:]):
        with stopped(victims[:1]), minority(trial, rest):
            time.sleep(LONG_S)
        outcome = rest[0].outcome(rest[0].lock_out_unused_turbine(), 120)
        trial.record.probe("progress", "a lockout once one returns, with none to spare", outcome, "final")


def split(trial):
    """No side has a supermajority. Half the time, one is a single member short."""
    members = trial.chance.sample(trial.fleet.members, len(trial.fleet.members))
    size = trial.chance.choice([trial.fleet.spare() + 1, len(members) // 2])
    sides = members[:size], members[size:]
    with blocked(trial, "split", *apart(*sides)), minority(trial, members):
        time.sleep(LONG_S)
        for side in sides:
            try_conflict(trial, side)


def lost_author(trial):
    """An author's last updates reach one peer, and then its disk is destroyed."""
    peer = membership.platform(trial, trial.fleet.members)
    author = trial.chance.choice(trial.fleet.others([peer]))
    pair, rest = [author, peer], trial.fleet.others([author, peer])
    with blocked(trial, "pair", *apart(pair, rest)):
        time.sleep(15)
        trial.load.witness(peer, author)
        author.kill()
        spoil(trial, author, lose)

    def has_spread():
        held = trial.load.witness(peer, author)
        return bool(held) and all(trial.load.witness(node, author) == held for node in rest)

    spread = until(has_spread, 120)
    trial.record.probe("saved", f"what {peer.name} held of {author.name} reaches all without it", spread, True)
    author.start()


def storm(trial):
    """Nodes die and restart faster than they recover, far past a third, while a key is replaced."""
    rotated, at = trial.chance.sample(trial.fleet.members, 2)
    chance = trial.side_chance

    def strike():
        with stopped(chance.sample(trial.fleet.others([at]), chance.randint(1, len(trial.fleet.members) // 2))):
            time.sleep(chance.uniform(0, 1))

    with ThreadPoolExecutor() as aside:
        with repeated(trial, strike, 4):
            time.sleep(trial.chance.uniform(0, 10))
            code = aside.submit(membership.give_new_key, trial, "rotate", rotated, at)
            time.sleep(20)
        trial.record.probe("membership", f"{rotated.name} is given a new key in a storm", code.result(), 0)


def new_machine(trial):
    """After a long life of restarts, a member gets an empty disk and a clock that nobody has set."""
    node = trial.chance.choice([node for node in trial.fleet.members if can_suffer("skew", node)])
    trial.say("the member is", node.name)

    def saved_proposal():
        proposal = node.lock_out_unused_turbine()
        return proposal if proposal.status == 202 else None

    proposals = []
    for _ in range(LIVES):
        with stopped([node]):
            pass
        proposals.append(until(saved_proposal, FINAL_WITHIN_S))
    decided = until(lambda: all(node.outcome(one, 0) in ("final", "refused") for one in proposals), 120)
    trial.record.probe("saved", f"what {node.name} proposed in each short life is decided", decided, True)
    with blocked(trial, "alone", *apart([node], trial.fleet.others([node]))):
        with stopped([node]):
            spoil(trial, node, lose)
            node.set_clock(-86400)
        until(lambda: node.get("/v1/status"), FINAL_WITHIN_S)
        early = node.lock_out_unused_turbine()
        trial.record.probe("progress", f"what {node.name} is asked before it has caught up", early.status, 503)
    proposal = until(saved_proposal, 120)
    outcome = proposal and node.outcome(proposal, FINAL_WITHIN_S)
    trial.record.probe("progress", f"what {node.name} proposes as soon as it can", outcome, "final", "refused")
    node.set_clock(0)


def change_roster(trial, story):
    """Some members miss the change. One more, whom the change is about, is away too."""
    # A newcomer would bridge a cut that was made without it, so there is no lasting cut here.
    fault = trial.chance.choice([fault for fault in LOCAL if fault not in ("cut", "deaf", "mute")])
    able = [node for node in trial.fleet.members if can_suffer(fault, node)]
    victims = trial.chance.sample(able, min(len(able), trial.fleet.spare() - 1))
    trial.say(fault, *names(victims))
    with LOCAL[fault](trial, victims):
        story(trial, trial.fleet.others(victims))


SHUFFLED = {
    **{name: partial(local, first=name) for name in LOCAL},
    **{fault.__name__: fault for fault in [restart_all, one_too_many, split, lost_author, storm, new_machine]},
    **{story.__name__: partial(change_roster, story=story) for story in membership.STORIES},
    **{story.__name__: story for story in [overload.burst, overload.flood, limits.limits]},
    **{story.__name__: story for story in [deletions.deletions, shares.greedy_token]},
    **{story.__name__: story for story in retirement.STORIES},
}
# Each was written for a bug that the others missed. They come last, so that an old seed still tells its story first.
IN_TURN = {story.__name__: story for story in boarding.STORIES + returns.STORIES}
ALL = SHUFFLED | IN_TURN
