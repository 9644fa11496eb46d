"""A node never passes off an old view as current, and is soon current again."""

import math
import re
from collections import defaultdict

from people import is_unused

from . import after, after_episode, always, at_full_size, check
from .history import LEAVINGS, STATUS_GAP_S, seconds, where
from .refusals import could_be_out

NOTICE_S = 30
REJOIN_S = 120
FOLLOW_S = 60
# The ledger knows the idempotency keys of this many entries.
LEDGER_KEYS = 4096
START_S = 5
# Times are given in milliseconds, and a node reads its clock once in a tick.
TICK_S = 0.05


def claims_to_be_current(history):
    statuses = [call for call in history.reads("/v1/status") if call.answer["state"] == "live"]
    lists = history.reads("/v1/lockouts")
    return statuses + [call for call in lists if call.answer["current"] or "stale" not in call.query]


def after_a_long_cut(history):
    return any(spell.deaf and spell.at - spell.since > NOTICE_S + 5 for spell in history.of("minority"))


@check("B7", due=after("minority"))
def minority_decides_nothing(history):
    """What is proposed without a supermajority stays pending there."""
    made = history.asked
    for spell in history.of("minority"):
        nodes = set(spell.nodes)
        inside = {key for key, call in made.items() if call.node in nodes and call.sent > spell.since}
        history.examined += sum(made[key].sent < spell.at for key in inside)
        for call, entries in history.showings:
            if spell.since < call.at < spell.at and call.node in nodes:
                for entry in entries:
                    if entry["reason"] in inside:
                        yield f"{where(call)}, with no supermajority since {spell.since:.1f} s, shows {entry}"


@check("C1", due=after_a_long_cut)
def isolation_is_admitted(history):
    """Within 30 s of losing its supermajority, a node says so."""
    claims = claims_to_be_current(history)
    for spell in history.of("minority"):

        def is_late(call):
            return spell.deaf and spell.since + NOTICE_S < call.sent and call.at < spell.at and call.node in spell.nodes

        history.examined += sum(map(is_late, history.reads("/v1/status")))
        for call in claims:
            if is_late(call):
                yield f"{where(call)} says it is current, {call.sent - spell.since:.0f} s after it was cut off"


@check("C8", due=at_full_size)
def margin_is_honest(history):
    """A live node does not count on members that have been cut off for 30 s, whatever liars say of them."""
    live = [call for call in history.reads("/v1/status") if call.answer["state"] == "live"]
    for call in live:
        spells = (
            spell for spell in history.of("minority") if spell.since + NOTICE_S < call.sent and call.at < spell.at
        )
        away = set().union(*(spell.nodes for spell in spells if call.node not in spell.nodes))
        history.examined += bool(away)
        if (weight := call.answer["weight"])["reachable"] > weight["total"] - len(away):
            yield f"{where(call)} has {weight}, with {len(away)} cut off"


@check("C2")
def current_is_recent(history):
    """A view called current lacks nothing that was final 30 s before, after a pause too."""
    for call in history.each(claims_to_be_current(history)):
        if call.answer["position"] < (due := history.position_by(call.sent - NOTICE_S)):
            yield f"{where(call)} calls position {call.answer['position']} current, 30 s after {due} was final"


@check("B21 C4")
def catches_up_before_answering(history):
    """After a start, nothing is answered from a disk that is behind what was final before it."""
    pages = [call for call in history.reads("/v1/order") if "stale" not in call.query]
    last_pages = [call for call in pages if call.answer["next"] is None]
    reaches = [(call, call.answer["position"]) for call in claims_to_be_current(history)]
    reaches += [(call, int(call.query.get("after", 0)) + len(call.answer["entries"])) for call in last_pages]
    for call, position in history.each(reaches):
        started = max(at for at in history.times["start", call.node] if at <= call.at)
        # A call that spans a start may have been answered by the process before.
        if started < call.sent and position < (due := history.position_by(started)):
            yield f"{where(call)} answers {call.path} up to {position}, though {due} was final when it started"


def waits(history):
    """The reads with `proof_wait` that an honest node answered."""
    asked = (call for call in history.calls if "proof_wait" in call.query and call.status)
    return (call for call in asked if not history.is_lying(call.node, call.at))


@check("C15")
def waits_are_proved(history):
    """A read with `proof_wait` is not called `not_current` before that is over, and is no older than its request."""
    for call in history.each(waits(history)):
        what, took = f"{where(call)} answers {call.path} {call.query}", call.at - call.sent
        if call.status == 503 and call.answer["code"] == "not_current" and took < call.query["proof_wait"] - TICK_S:
            yield f"{what} after {took:.1f} s with {call.answer}"
        elif call.status == 200 and not call.path.endswith(("/permit", "/boarding")):
            behind = min([0, *(it.ahead for it in history.of("clock") if it.node == call.node and it.at < call.at)])
            if (age := history.wall + call.sent + behind - seconds(call.answer["as_of"])) > TICK_S + history.slack:
                yield f"{what} as of {age:.2f} s before it was sent"


def rejoins(history):
    """For each heal, the seconds until each of its nodes was seen live at the fleet's order."""
    live = defaultdict(list)
    for call in history.reads("/v1/status"):
        if call.answer["state"] == "live":
            live[call.node].append(call)

    def back(node, since, due):
        return next((call.at for call in live[node] if since <= call.sent and call.answer["position"] >= due), math.inf)

    for healed in history.healings:
        due = history.position_by(healed.at)
        yield healed, {node: back(node, healed.at, due) - healed.at for node in healed.nodes}


@check("B9")
def rejoins_in_two_minutes(history):
    """Once faults end, every member is live at the fleet's order within 120 s."""
    for healed, took in rejoins(history):
        history.examined += len(took)
        if late := {node: f"{seconds:.0f} s" for node, seconds in took.items() if seconds > REJOIN_S}:
            yield f"after the heal at {healed.at:.0f} s, these were late to be live at the fleet's order: {late}"


@check("C9", only=at_full_size)
def followers_keep_up(history):
    """A node whose link is too thin to vote holds each entry within a minute."""
    for spell in history.of("following"):
        for call in history.reads("/v1/status"):
            if call.node in spell.nodes and spell.since < call.sent and call.at < spell.at:
                history.examined += 1
                if call.answer["position"] < (due := history.position_by(call.sent - FOLLOW_S)):
                    yield f"{where(call)} is at {call.answer['position']}, {FOLLOW_S} s after {due} was final"


def is_proposal(call):
    """Anything for the order but NOT isolated."""
    return call.path == "/v1/decisions" and call.body.get("isolated") is not False


def unmended_losses(history, call):
    """Of its node's disk, if no status since has shown the node to have been live for long enough to save that."""
    losses = [it for it in history.of("forget") if it.node == call.node and it.at < call.at and it.how not in LEAVINGS]
    since = losses[-1].at if losses else math.inf
    live = [it for it in history.statuses[call.node] if since < it.sent and it.answer["has_been_live"]]
    asked = max(call.sent, history.last_start(call.node, call.at))
    # A crash just after it was first live may have come before the flush that says so.
    is_mended = any(
        live[0].at + START_S < it.sent and it.at < asked and it.answer["disk_failure"] is None for it in live
    )
    return [] if is_mended else losses


@check("C5", due=after_episode("new_machine"))
def a_lost_disk_takes_no_proposal(history):
    """On an empty or restored disk, a node signs and refuses nothing new but NOT isolated until it has been live."""
    for call in filter(is_proposal, history.proposals):
        losses = unmended_losses(history, call)
        if not losses or losses[-1].how not in ("lose", "put_back") or history.is_lying(call.node, call.at):
            continue
        later = history.next_status(call.node, call.at)
        starts = [at for at in history.times["start", call.node] if losses[-1].at < at <= call.sent]
        is_new = history.asked[call.body["reason"]] is call
        if is_new and len(starts) == 1 and later and not later.answer["has_been_live"]:
            history.examined += 1
            if call.status in (202, 409):
                yield f"{where(call)} has not been live on its new disk, but answers {call.body} with {call.status}"


@check("C5")
def writes_are_taken(history):
    """A node takes writes in every state, bar overload, a bad disk, a restart of its own or the loss of its past."""
    saved = {(call.body["reason"], call.answer["id"]) for call in history.proposals if call.status == 202}

    def names_what_it_saved(call):
        """A repeat is no new write. Its record may have to be fetched, but it names a decision that got a 202."""
        reason, detail = call.body.get("reason"), call.answer.get("detail", "")
        if named := re.search(r"at position (\d+),", detail):
            return (reason, history.order.get(int(named[1]), {}).get("id")) in saved
        return any(key == reason and id in detail for key, id in saved)

    def could_be_refused(call):
        is_protected = call.body.get("isolated") is False or is_unused(call.body.get("turbine"))
        return call.path == "/v1/decisions" and not is_protected

    def may_lack_its_key(call):
        """B21: until a lost disk has the old entries again, it does not refuse what may repeat one of them."""
        is_said = "may repeat a decision" in call.answer.get("detail", "") and len(history.order) > LEDGER_KEYS
        return is_said and is_proposal(call) and history.is_refilling(call)

    def is_a_thiefs(call):
        """Its key is out of the fleet, so its empty disk can never have been live."""
        return history.happened("thief", call.node, until=call.sent)

    def has_lost_its_past(call):
        """C5: on a lost, old or damaged disk a node takes no proposal until it has been live."""
        is_new = is_a_thiefs(call) or history.was_still(call, lambda status: not status["has_been_live"])
        return is_proposal(call) and is_new and unmended_losses(history, call) != []

    def may_doubt_its_disk(call):
        """B21: until it has been live, a node neither signs nor refuses what only its disk speaks against."""
        node, before = call.node, history.last_status(call.node, call.sent)
        if not could_be_refused(call):
            return False
        if not before or not before.answer["has_been_live"] or history.happened("start", node, before.sent, call.at):
            return history.was_still(call, lambda status: not status["has_been_live"])
        # It has been live, so it must have started itself again since that status.
        after = history.next_status(node, call.at)
        is_shown = after and not after.answer["has_been_live"]
        if not is_shown and call.sent - before.at > STATUS_GAP_S:
            return False
        if is_shown and history.is_handing_over(node, before.sent, call.at):
            return True
        keys = (key for key in history.new_keys(node) if history.position_possible(call.at) >= key["position"])
        is_rekeyed = history.is_changing_key(node, before.sent) or history.is_changing_key(node, call.at)
        is_mending = history.is_mending(node, call.at) or is_shown and history.is_full(node, call.at)
        return is_mending or is_rekeyed and any(history.took_up(key) > before.at for key in keys)

    def may_lie_in_a_gap(call):
        """D21: a node that lacks entries may not answer a withdrawal with 404 for an id that it has yet to fetch."""
        saved = history.saved_ids.get(call.body.get("decision"))
        is_own = saved and saved.node == call.node and not history.happened("forget", call.node, saved.sent, call.at)
        lacks_entries = history.was_still(call, lambda status: status["behind"]["history_entries"] > 0)
        return call.body.get("kind") == "withdraw" and not is_own and lacks_entries

    def may_be_unsaved(call):
        """K1: a node whose disk has failed could save no withdrawal, nor the entry that it would have to look up."""
        has_failed = history.was_still(call, lambda status: status["disk_failure"] is not None)
        return call.body.get("kind") == "withdraw" and history.is_full(call.node, call.at) and has_failed

    def is_shut_out(call):
        """C5: a node that is out of the fleet could pass no observed write on, nor one whose removal is pending."""
        known = history.position_known(call.node, call.sent)
        removals = (note for note in history.of("removed") if note.node == call.node)
        is_leaving = any(note.since <= call.at and call.sent <= note.at for note in removals)
        return call.path == "/v1/observed" and (is_leaving or is_a_thiefs(call) or could_be_out(history, call, known))

    # The answers to a draft or a word are judged as the proposal that they came to. A boarding counts as a read.
    writes = (call for call in history.calls if call.method == "POST" and not call.path.endswith("/boarding"))
    for call in history.each(call for call in writes if not call.path.startswith(("/v1/drafts", "/v1/turbines"))):
        if (call.status or 0) >= 500:
            excused = {
                "not_current": call.answer["code"] == "not_current"
                and (may_doubt_its_disk(call) or has_lost_its_past(call)),
                "overloaded": True,
                # A call that spans a start may have been answered by the process before.
                "disk_failed": history.is_full(call.node, call.at) or history.is_full(call.node, call.sent),
                "not_a_member": call.answer["code"] == "not_a_member" and is_shut_out(call),
                "disk_low": history.is_full(call.node, call.at),
                "history_missing": call.answer["code"] == "history_missing"
                and any(it(call) for it in (names_what_it_saved, may_lack_its_key, may_lie_in_a_gap, may_be_unsaved)),
                "stopping": history.is_changing_key(call.node, call.at)
                or history.is_mending(call.node, call.at)
                or history.is_handing_over(call.node, call.sent, call.at),
            }
            if not excused.get(call.answer["code"]):
                yield f"{where(call)} turns away a write: {call.answer}"


@check("C5 C6 D8")
def nobody_hangs(history):
    """From 5 s after its start, a running node answers every write and every call for its status or its lockouts."""
    for call in history.calls:
        if call.method == "POST" or call.path == "/v1/status" or call.path.startswith("/v1/lockouts"):
            history.examined += 1
            node, at = call.node, call.at
            if call.status is None and history.ran(node, call.sent - START_S, at) and not history.is_lying(node, at):
                yield f"{where(call)} has left {call.method} {call.path} unanswered for {at - call.sent:.1f} s"


@check("S3")
def nobody_errs(history):
    """An error is a typed problem, and never a 500."""
    for call in history.each(call for call in history.calls if (call.status or 0) >= 400):
        if (call.status == 500 or not call.answer.get("code")) and not history.is_lying(call.node, call.at):
            yield f"{where(call)} answers {call.path} with {call.status}: {call.answer}"


@check("", only=always)
def clients_ran(history):
    """No client or story of this program died, so the load and the faults were as planned."""
    history.examined += len(history.of("run"))
    for note in history.of("died"):
        yield f"at {note.at:.0f} s, {note.who} died of {note.error}"


@check("S3", only=always)
def nobody_crashes(history):
    """No node stops unless it is killed."""
    history.examined += len(history.of("start"))
    for note in history.of("exit"):
        if not history.is_lying(note.node, note.at):
            yield f"{note.node} had stopped by itself, with code {note.code}, before {note.at:.0f} s"
