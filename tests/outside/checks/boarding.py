"""No turbine is called free or safe to board when it is not."""

import bisect
import math
from collections import defaultdict, namedtuple

from . import after_episode, check, in_single_steps, with_register
from .history import where
from .rules import plain, replay

SILENCE_S = 60
Situation = namedtuple("Situation", "lockout crew people is_safe")


@check("L7", only=in_single_steps)
def boarding_is_safe(history):
    """Only a current list calls a turbine safe to board, with a register, a crew sent and its platform's word."""
    lists = defaultdict(list)
    # With no register no list may call a turbine safe, so each list is a case in point.
    for call in history.reads("/v1/lockouts") if history.has_register else history.each(history.reads("/v1/lockouts")):
        if safe := set(call.answer["safe_to_board"]):
            lists[call.answer["position"]].append(call)
            crewed = {one["turbine"] for one in call.answer["lockouts"] if one["dispatch"] and call.answer["current"]}
            if safe - crewed:
                yield f"{where(call)} calls {safe - crewed} safe to board"
    for position, (_, turbines) in enumerate(replay(history)):
        safe = lists[position] and {one["turbine"] for id, one in turbines.lockouts.items() if turbines.is_safe(id)}
        for call in history.each(lists[position]):
            if unsafe := set(call.answer["safe_to_board"]) - safe:
                yield f"{where(call)} calls {unsafe} safe to board, which position {position} does not"


@check("B19 C3 C17 L7 D23")
def lists_are_fresh(history):
    """A plain read of the lockouts shows all that any node had called final when it was sent."""
    for call in history.each(call for call in history.reads("/v1/lockouts") if "stale" not in call.query):
        if (shown := call.answer["position"]) < (due := history.position_due(call.sent)):
            age = call.sent - history.first_told(shown + 1)
            yield f"{where(call)} lists position {shown}, and {due} was final when it was sent. It is {age:.2f} s old"


def timelines(history):
    """For each turbine, the positions that changed it, and how each left it: None if free."""
    found, touched = defaultdict(lambda: ([0], [None])), []
    for position, (entry, turbines) in enumerate(replay(history)):
        for turbine in touched:
            positions, situations = found[plain(turbine)]
            id = turbines.lockout_at(turbine)
            crew = (turbines.crew_at(id) or {}).get("crew")
            positions.append(position)
            situations.append(id and Situation(id, crew, frozenset(turbines.locks_at(id)), turbines.is_safe(id)))
        about = [entry, *turbines.left_by(entry)] if entry and entry["status"] == "final" else []
        touched = [one["turbine"] for one in about if one.get("turbine")]
    return found


def fits(call, situation):
    """A node may hold `safe to board` back, as for a retraction that is pending. It may never add it."""
    answer = call.answer
    if call.status == 404:
        return situation is None
    if situation is None:
        return False
    if call.path.endswith("/permit"):
        return situation.is_safe and (answer["crew"], set(answer["people"])) == (situation.crew, situation.people)
    lockout = answer["lockout"]
    shown = lockout["id"], (lockout["dispatch"] or {}).get("crew"), {lock["person"] for lock in lockout["locks"]}
    return shown == situation[:3] and (situation.is_safe or not answer["safe_to_board"])


def unfitting(history, is_judged):
    """The plain reads of one turbine that show it as it never was between their sending and their answer."""
    lines = timelines(history)
    reads = (call for call in history.calls if call.path.startswith("/v1/lockouts/") and "stale" not in call.query)
    honest = (call for call in reads if not history.is_lying(call.node, call.at))
    for call in history.each(call for call in honest if call.status in (200, 404) and is_judged(call)):
        positions, situations = lines[plain(call.path.split("/")[3])]
        due, most = history.position_due(call.sent), history.position_possible(call.at)
        possible = situations[bisect.bisect(positions, due) - 1 : bisect.bisect(positions, max(due, most))]
        if not any(fits(call, situation) for situation in possible):
            answer = {field: value for field, value in call.answer.items() if field not in ("notice", "svg", "code")}
            yield f"from position {due} it was {possible}, and {where(call)} answers {call.path} with {answer}"


def is_permit(call):
    return call.path.endswith("/permit") and call.status == 200


@check("B19 C3 L7", only=in_single_steps)
def turbines_are_fresh(history):
    """A plain read of one turbine shows it as it was at some time between the request and the answer."""
    # In a fleet with no register, no permit fits any time.
    yield from unfitting(history, lambda call: not (is_permit(call) and history.has_register))


@check("B19 L7", only=with_register, due=after_episode("overtaken"))
def permits_are_true(history):
    """A permit is given only for a turbine that was safe to board, for that crew, after it was asked for."""
    yield from unfitting(history, is_permit)


def called_safe_after(history, turbine, since):
    """A list that has the turbine safe to board, from that position until the next `true` that is granted."""
    words = (one for one in history.order.values() if one.get("isolated") and not one["code"])
    later = [one["position"] for one in words if one["position"] > since and plain(one["turbine"]) == turbine]
    lists = (
        call
        for call in history.reads("/v1/lockouts")
        if since <= call.answer["position"] < min(later, default=math.inf)
    )
    return next((call for call in lists if turbine in map(plain, call.answer["safe_to_board"])), None)


@check("L13", only=with_register)
def silence_is_not_safe(history):
    """A minute after a platform took a retraction, no node calls its turbine safe, though the order there lacks it."""
    words = [one for one in history.order.values() if one.get("isolated") or one["kind"] == "prove_dead"]
    lists = [call for call in history.reads("/v1/lockouts") if call.answer["safe_to_board"]]
    for call, entry in history.each(platforms_retractions(history)):
        turbine = plain(entry["turbine"])
        later = (one["position"] for one in words if not one["code"] and plain(one["turbine"]) == turbine)
        until = min((position for position in later if position > entry["position"]), default=math.inf)
        for read in lists:
            is_judged = read.sent > call.at + SILENCE_S + history.slack and read.answer["position"] < until
            if is_judged and turbine in map(plain, read.answer["safe_to_board"]):
                yield f"{where(read)} calls {turbine} safe, {read.sent - call.at:.0f} s after its retraction"
                break


def platforms_retractions(history):
    """Those that became final in the end, each with the call that it was first saved by."""
    for entry in history.order.values():
        call = history.saved_ids.get(entry["id"])
        if call and entry.get("isolated") is False and not entry["code"] and entry.get("turbine"):
            if entry["author"] == history.platform_of(entry["turbine"]):
                yield call, entry


def swallowed_retractions(history):
    """Those that are answered with an entry from before a `true` that had been saved, and is granted."""
    words = defaultdict(list)
    for entry in history.order.values():
        if entry.get("isolated") and not entry["code"] and (saved := history.saved_ids.get(entry["id"])):
            words[plain(entry["turbine"])].append((saved.at, entry["position"]))
    for call in history.proposals:
        if call.status == 202 and call.body.get("isolated") is False:
            stands_at = history.by_id.get(call.answer.get("renewal") or call.answer["id"], {}).get("position", math.inf)
            if later := [
                place for at, place in words[plain(call.body["turbine"])] if at < call.sent and place > stands_at
            ]:
                yield f"{where(call)} answers a retraction with position {stands_at}, before the earlier word at {later[0]}"


@check("L6 C5", only=with_register)
def the_latest_word_stands(history):
    """A platform's retraction is always taken and always final, and nothing that it said before undoes it."""
    for call in history.each(call for call in history.proposals if call.body.get("isolated") is False):
        if 400 <= (call.status or 0) < 500:
            yield f"{where(call)} turns away a retraction: {call.answer}"
    yield from swallowed_retractions(history)
    retractions = defaultdict(list)
    for entry, turbines in replay(history):
        if (
            not entry
            or entry["kind"] != "isolation"
            or not (said := history.renewals.get(entry["id"]) or history.asked.get(entry["reason"]))
        ):
            continue
        earlier = retractions[said.body["turbine"]]
        if not entry["isolated"]:
            earlier.append((said.sent, entry["position"]))
            # M8: a platform that is out is not heard. Its leaving must then do what the retraction would have done.
            if entry["code"] == "not_a_member" and entry["author"] in turbines.out:
                if call := called_safe_after(history, plain(said.body["turbine"]), entry["position"]):
                    yield f"{where(call)} calls its turbine safe to board, after this was refused: {entry}"
            elif entry["status"] != "final":
                yield f"a retraction is refused: {entry}"
        elif entry["status"] == "final" and (undone := [position for sent, position in earlier if sent > said.sent]):
            yield f"a word at {entry['position']} undoes the retraction at {undone[0]}, which was said after it: {entry}"
        elif entry["code"] == "superseded" and not turbines.is_superseded(entry):
            yield f"no retraction came after the one that it names, and yet it is superseded: {entry}"
