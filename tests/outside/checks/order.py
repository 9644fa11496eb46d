"""Final decisions form one order, which holds what clients asked for and nothing else."""

from collections import defaultdict

from . import after_episode, check
from .history import KINDS, seconds, where

ASKED_FIELDS = "kind", "turbine", "lockout", "crew", "dispatch", "decision", "person", "lock", "grant", "to"
ASKED_FIELDS += "group", "stop"
# A record also says what its ids meant. `rules_hold` checks that.
DERIVED_FIELDS = {
    "lockout": (),
    "lockout_and_dispatch": ("lockout", "dispatch"),
    "resume": ("group",),
    "dispatch": ("turbine",),
    "relieve": ("turbine",),
    "lock_off": ("turbine", "crew", "person"),
}
# The field in which each kind names what it ends.
ENDS = {"release": "lockout", "clear": "dispatch", "relieve": "dispatch", "lock_off": "lock", "resume": "stop"}
# A node may show what it has heard a second before it has flushed it.
FLUSHES_WITHIN_S = 2
SHORT_ID_DIGITS = 12
# A kill is noted just before it is done.
KILL_TAKES_S = 0.1


def is_as_asked(entry, body):
    if entry["kind"] == "isolation":
        about = "lockout" if entry["isolated"] else "turbine"
        return all(body.get(field) == entry.get(field) for field in ("kind", "isolated", about))
    derived = DERIVED_FIELDS.get(entry["kind"], ("turbine", "crew"))
    return (
        all(body.get(field) == entry.get(field) for field in ASKED_FIELDS if field not in derived)
        and set(entry["signed_by"]) <= set(body.get("by", []))
        and set(entry.get("remove", [])) == set(body.get("remove", []))
        and entry.get("release", False) == body.get("release", False)
    )


def was_never_signed(call):
    return call.status in (401, 403, 409) or call.status == 503 and call.answer["code"] == "not_current"


@check("B5 B6 B12 B14")
def one_order(history):
    """One position holds one record, on every node and at all times."""
    for call, entry in history.each(history.sightings):
        if not entry["position"]:
            yield f"{where(call)} gives a verdict with no place in the order: {entry}"
        elif entry != history.order[entry["position"]]:
            yield f"{where(call)} shows {entry}, but another answer had {history.order[entry['position']]}"
    hashes = {}
    for call in history.reads("/v1/status"):
        first = hashes.setdefault(call.answer["position"], call)
        if first.answer["order_hash"] != call.answer["order_hash"]:
            yield f"{where(call)} and {where(first)} differ on the hash of position {call.answer['position']}"


@check("D20")
def no_gaps(history):
    """Pages and streams skip nothing, and in the end every node serves the whole order."""
    for call in history.each(history.reads("/v1/order", "/v1/order/stream")):
        first = int(call.query.get("after", 0)) + 1
        positions = [entry["position"] for entry in call.answer["entries"]]
        if positions != list(range(first, first + len(positions))):
            yield f"{where(call)} answers {call.path} from {first} with {positions}"
    whole = set(range(1, history.position_by(history.ended.at) + 1))
    for node in history.ended.nodes:
        pages = history.last_reads("/v1/order", node)
        if missing := whole - {entry["position"] for page in pages for entry in page.answer["entries"]}:
            yield f"in the end {node} does not serve {len(missing)} entries, the first at {min(missing)}"


@check("D6")
def only_what_was_asked(history):
    """Each entry is a request that was sent, and not one that was turned away."""
    requests = defaultdict(list)
    for call in history.proposals:
        requests[call.body["reason"]].append(call)
    for entry in history.each(history.order.values()):
        if entry["kind"] not in KINDS or history.is_usurpation(entry) or history.is_a_bridges(entry):
            continue
        calls = [history.renewals[entry["id"]]] if entry["id"] in history.renewals else requests[entry["reason"]]
        if not calls:
            # A liar needs no client to make up proposals of its own, unless people must sign them.
            is_signed = history.has_register and entry["kind"] != "isolation"
            if is_signed or not history.is_lying(entry["author"], seconds(entry["made"]) - history.wall):
                yield f"nobody asked for {entry}"
        elif calls[0].node != entry["author"] or not is_as_asked(entry, calls[0].body):
            yield f"{calls[0].node} was asked for {calls[0].body}, and the order has {entry}"
        elif all(map(was_never_signed, calls)):
            yield f"{where(calls[0])} answered {calls[0].status}, and yet the order has {entry}"


def is_twin(history, saved, call, repeated, ordered):
    """A new disk that can't know the first may take a repeat that the order refuses. After that it gives the first."""
    before, now = saved.answer["id"], call.answer.get("id")
    if now not in repeated:
        return before in repeated and now == ordered[0]["id"]
    is_unknown = history.is_refilling(call) or ordered[0]["position"] > history.position_known(call.node, call.sent)
    return is_unknown and history.happened("forget", call.node, saved.sent, call.at)


def may_be_a_twin(entry):
    """D7: what a new disk took before it had caught up is refused by the order: as repeated, unless it protects and
    its client withdrew it first. A retraction can't be refused, and stands."""
    is_withdrawn = entry["code"] == "withdrawn" and entry["kind"] in ("lockout", "lock_on")
    return entry["code"] == "repeated" or is_withdrawn or entry.get("isolated") is False


def outlasts_its_disk(history, saved):
    """What was never ordered goes with its disk. So does the key of a retraction that another one stood for."""
    entry = history.by_id.get(saved.answer["id"])
    return entry and (entry["reason"] == saved.body["reason"] or entry.get("isolated") is not False)


def is_refused_like_its_first(history, saved, call):
    """D7: a new machine can't know the key of what is yet to be ordered, so it judges a repeat as new. That is excused
    only if both are refused. `refusals_are_true` says whether the repeat's refusal was true."""
    first = history.by_id[saved.answer["id"]]
    is_new = all(history.happened(kind, call.node, saved.sent, call.at) for kind in ("forget", "rekey"))
    is_unknown = first["position"] > history.position_known(call.node, call.sent)
    return call.status == 409 and is_new and is_unknown and first["status"] == "refused"


def without_unsaved(history, calls, ordered):
    """D8: what could not be saved is not remembered. A retraction is sent all the same, and so may have one more
    entry, whose id no client was given, for each try that was told so or that its node died in."""

    def was_unsaved(call):
        if call.status is None:
            return history.happened("kill", call.node, call.sent - KILL_TAKES_S, call.at)
        return call.status == 503 and call.answer["code"] in ("disk_failed", "sent_unsaved")

    untold = [one for one in ordered if one.get("isolated") is False and one["id"] not in history.saved_ids]
    unsaved = untold[: sum(map(was_unsaved, calls))] if untold else []
    return [one for one in ordered if one not in unsaved]


def is_ended(call):
    return call.answer.get("code") == "ended"


def is_ended_later(history, first):
    """Whether a later entry has ended that decision, or has overridden its turbine."""

    def ends_it(one):
        if one["kind"] == "override":
            return one["turbine"] in (first.get("turbine"), *first.get("turbines", []))
        if first["kind"] == "lockout_group":
            return one["kind"] == "release" and one["turbine"] in first["turbines"]
        grant = first["dispatch"] if first["kind"] == "lockout_and_dispatch" else first["id"]
        return one["kind"] in ENDS and one[ENDS[one["kind"]]] == grant

    later = (one for position, one in history.order.items() if position > first["position"])
    return any(one["status"] == "final" and ends_it(one) for one in later)


def wrong_repeats(history, across_disks):
    """Requests that were ordered twice, or whose repeat got another answer: across a lost disk, or with none."""
    requests, entries = defaultdict(list), defaultdict(list)
    for call in history.proposals:
        requests[call.body["reason"]].append(call)
    for _, entry in sorted(history.order.items()):
        if not history.is_usurpation(entry):
            entries[entry["reason"]].append(entry)
    for key, calls in requests.items():
        node, ordered, saved = calls[0].node, without_unsaved(history, calls, entries[key]), None
        has_forgotten = history.happened("forget", node, calls[0].sent, calls[-1].at)
        repeated = {one["id"] for one in ordered[1:] if has_forgotten and may_be_a_twin(one)}
        ordered = [one for one in ordered if one["id"] not in repeated]
        if history.happened("forget", node, calls[0].sent, calls[-1].at) == across_disks and len(ordered) > 1:
            yield f"'{key}' is ordered {len(ordered)} times: {[(one['position'], one['status']) for one in ordered]}"
        for call in (call for call in calls if call.status in (202, 409)):
            if saved and history.happened("forget", node, saved.sent, call.at) == across_disks:
                history.examined += 1
                is_owed = not across_disks or outlasts_its_disk(history, saved)
                if is_owed and across_disks and is_refused_like_its_first(history, saved, call):
                    is_owed = False
                # A repeat of a protection that has ended is refused, and names the first decision.
                named = call.answer.get("conflicts_with" if call.status == 409 and is_ended(call) else "id")
                ids = {named, saved.answer["id"]}
                if is_owed and len(ids) > 1 and not is_twin(history, saved, call, repeated, ordered):
                    yield f"{where(call)} answers a repeat of '{key}' ({saved.at:.1f} s) with {call.answer}"
            saved = call if call.status == 202 else saved


@check("D5 D7")
def once(history):
    """No id is ordered twice, and a repeat gives the same decision, or is rightly told that it has ended."""
    places = {}
    for position, entry in history.order.items():
        if places.setdefault(entry["id"], position) != position:
            yield f"{entry['id']} is at both {places[entry['id']]} and {position}"
    for call in (call for call in history.proposals if call.status == 409 and is_ended(call)):
        position = places.get(call.answer["conflicts_with"])
        if not position or not is_ended_later(history, history.order[position]):
            yield f"{where(call)} says that a decision has ended, and no entry ends it: {call.answer}"
    yield from wrong_repeats(history, across_disks=False)


@check("B19 B21", due=after_episode("repeats"))
def once_across_disks(history):
    """A repeat gives the same decision after a lost or old disk too."""
    yield from wrong_repeats(history, across_disks=True)


@check("B2 B22 D5")
def proposals_survive(history):
    """A saved proposal gets its verdict, unless its node lost its disk."""
    stayed = history.ended.nodes + history.ended.followers
    for call in history.proposals:
        if call.status == 202 and call.node in stayed and not history.is_lying(call.node, call.at):
            if not history.happened("forget", call.node, call.sent):
                history.examined += 1
                for id in filter(None, [call.answer["id"], call.answer.get("renewal")]):
                    if id not in history.by_id:
                        yield f"{where(call)} saved {id}, which was never ordered"


def could_not_flush(history, call):
    """Its disk was full or failing, and by the time that it should have flushed, it said that it could save nothing."""
    node, flushed_by = call.node, call.at + FLUSHES_WITHIN_S
    if not (history.is_full(node, call.sent) or history.is_full(node, flushed_by)):
        return False
    around = [history.last_status(node, call.sent), history.next_status(node, flushed_by)]
    around += [status for status in history.statuses[node] if call.sent <= status.at and status.sent <= flushed_by]
    return any(status and status.answer["disk_failure"] for status in around)


def keeps(history, call):
    """Its node had the time and the room to flush what it showed, and never lost its disk."""
    node, flushed_by = call.node, call.at + FLUSHES_WITHIN_S
    is_unflushed = not history.ran(node, call.sent, flushed_by) and history.happened(
        "kill", node, call.sent, history.ended.at
    )
    return not (is_unflushed or could_not_flush(history, call) or history.happened("forget", node, call.sent))


@check("B3 B14 D5")
def held_proposals_survive(history):
    """A proposal that another node holds gets its verdict, whatever becomes of its author."""
    lost = {}
    for call in (call for call in history.reads("/v1/pending") if keeps(history, call)):
        # A member's second expulsion is dropped, and so is what a liar signed.
        owed = (one for one in call.answer["pending"] if one["kind"] in KINDS)
        for record in history.each(one for one in owed if not history.happened("liar", one["author"])):
            if record["id"] not in history.by_id:
                lost.setdefault(record["id"], f"{where(call)} held this, which was never ordered: {record}")
    yield from lost.values()


@check("B21 D21")
def nothing_final_is_denied(history):
    """A node never answers 404 or `pending` for a decision that it must know of, by its whole id or a short one."""
    short = {id[:SHORT_ID_DIGITS]: entry for id, entry in history.by_id.items()}
    for call in history.calls:
        is_plain = call.path.startswith("/v1/decisions/") and "stale" not in call.query and call.status in (200, 404)
        if is_plain and not call.path.endswith("/proof") and not history.is_lying(call.node, call.at):
            entry = short.get(call.path.split("/")[3][:SHORT_ID_DIGITS])
            if entry and entry["position"] <= history.position_known(call.node, call.sent):
                history.examined += 1
                if call.status == 404 or call.answer["status"] == "pending":
                    yield f"{where(call)} answers {call.path}, of position {entry['position']}, with {call.answer}"


@check("B20 C7 M1")
def nobody_framed(history):
    """No honest member is convicted, whatever was done to its disk."""
    for call in history.each(history.reads("/v1/equivocations")):
        for caught in call.answer["equivocations"]:
            if not history.happened("liar", caught["member"], until=call.at):
                yield f"{where(call)} convicts the honest {caught['member']}"
