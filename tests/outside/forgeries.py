"""For each check, a way to falsify a true record so that the check must object.

Every run ends by trying them on its own record, for each check. One that finds nothing new in the forgery has gone
blind, and the run proves less than it seems to. near_misses.py has more.
"""

import copy
from types import SimpleNamespace as Note

from checks import access, batches, boarding, bursts, currency, observed, order, past, plant, refusals, rules
from checks.history import KINDS, History


def last_call(record, path, holds=lambda call: True, method="GET", status=200):
    """The last such call, replaced in the record by a copy that is safe to change."""
    for index in reversed(range(len(record.notes))):
        call = record.notes[index]
        if call.kind == "call" and (call.method, call.path, call.status) == (method, path, status) and holds(call):
            record.notes[index] = copy.deepcopy(call)
            return record.notes[index]
    raise LookupError(f"the run made no suitable call to {path}")


def last_page(record):
    return last_call(record, "/v1/order", lambda call: len(call.answer["entries"]) > 2).answer["entries"]


def append_entry(record, **changes):
    """One more entry: a copy of a lockout that is still live."""
    live = last_call(record, "/v1/lockouts").answer
    order, ids = History(record).order, {lockout["id"] for lockout in live["lockouts"]}
    entry = next(e for e in order.values() if e["id"] in ids and (e["reason"] or "").startswith("request "))
    last_page(record).append(entry | {"position": max(order) + 1} | changes)


def own_state(record, key_end):
    """A value in the last state of the first node."""
    node = record.of("ended")[0].nodes[0]

    def matching(call):
        return [value for value in call.answer["values"] if value["key"].endswith(key_end)]

    return matching(
        last_call(record, "/v1/observed", lambda c: c.node == node and not c.query["prefix"] and matching(c))
    )[-1]


def everyone_in_minority(record):
    ended = record.of("ended")[0]
    record.notes.append(Note(kind="minority", at=ended.at + 1000, since=-1000, nodes=ended.nodes, deaf=True, mute=True))


def late_grant(record):
    """A release turns out to have been saved an hour earlier. Its record is left as it is."""
    granted = {entry["id"] for entry in History(record).order.values() if entry["status"] == "final"}

    def is_granted_release(call):
        return call.body["kind"] == "release" and call.answer["id"] in granted

    call = last_call(record, "/v1/decisions", is_granted_release, method="POST", status=202)
    call.sent, call.at = call.sent - 3600, call.at - 3600


def blind_override(record):
    """A lock goes on, and then the first proposal of the run turns out to have been an override of it."""
    history = History(record)
    first, last = [call for call in history.proposals if call.status == 202][0], history.proposals[-1]
    append_entry(record, id="new")
    page = last_page(record)
    lock = page[-1] | {"kind": "lock_on", "lockout": "new", "person": "late", "reason": last.body["reason"]}
    page += [lock | {"id": "lock", "position": lock["position"] + 1}]
    page += [lock | {"id": first.answer["id"], "kind": "override", "position": lock["position"] + 2}]


def old_view(record, after_start):
    call = last_call(record, "/v1/lockouts", lambda call: call.answer["current"])
    call.answer["position"] = 0
    if after_start:
        record.notes.append(Note(kind="start", at=call.sent - 0.001, node=call.node))
    else:
        call.sent += currency.NOTICE_S


def lose_proposal(record):
    call = last_call(record, "/v1/decisions", method="POST", status=202)
    call.sent = record.of("ended")[0].at
    call.answer |= {"id": "lost", "status": "pending"}


def lose_batch(record):
    call = last_call(record, "/v1/observed", batches.sent_in, method="POST")
    call.sent = record.of("ended")[0].at
    call.body = {"updates": batches.updates(call.node, 10**9)}


def half_batch(record):
    call = last_call(record, "/v1/observed", lambda call: "/page" in call.query["prefix"] and call.answer["values"])
    call.answer["values"][-1]["value"] += 1


def stale_gauge(record):
    call = copy.copy(last_call(record, "/v1/observed"))
    state = bursts.state_after(50) | {"gauge000": bursts.state_after(10)["gauge000"]}
    call.query = {"prefix": "p001/burst0/"}
    call.answer = {"values": [{"key": "p001/burst0/" + key, "value": value} for key, value in state.items()]}
    record.notes.append(call)


def turn_away(record):
    call = last_call(record, "/v1/observed", method="POST")
    call.at, call.status, call.answer = record.of("ended")[0].at, 503, {"code": "not_current"}


def take_on_a_lost_disk(record):
    node, at = record.of("ended")[0].nodes[0], max(note.at for note in record.notes) + 1
    proposal = copy.copy(last_call(record, "/v1/decisions", method="POST", status=202))
    proposal.node, proposal.sent, proposal.at, proposal.status = node, at + 2, at + 3, 409
    proposal.body, proposal.answer = {"kind": "lockout", "turbine": "T1", "reason": "forged"}, {"code": "forged"}
    status = copy.copy(last_call(record, "/v1/status"))
    status.node, status.sent, status.at, status.answer = node, at + 4, at + 5, status.answer | {"has_been_live": False}
    lost = Note(kind="forget", at=at, node=node, how="lose")
    record.notes += [lost, Note(kind="start", at=at + 1, node=node), proposal, status]


def lagging_follower(record):
    spell = record.of("following")[-1]
    call = last_call(record, "/v1/status", lambda call: call.node in spell.nodes)
    call.sent = call.at = spell.at - 0.001
    call.answer["position"] = 0


def wide_margin(record):
    call = last_call(record, "/v1/status", lambda call: call.answer["state"] == "live")
    call.answer["weight"]["reachable"] = call.answer["weight"]["total"]
    record.notes.append(
        Note(kind="minority", at=call.at + 1, since=call.sent - 60, nodes=["absent"], deaf=True, mute=True)
    )


def stale_reading(record):
    """A gauge goes back to the first value that it had."""
    history = History(record)
    author = next(node for node in history.ended.nodes if not history.happened("forget", node))
    saved = [number for (by, number), call in observed.writes(history).items() if by == author and call.status == 200]
    first = batches.gauges(author, min(saved))[0]
    own_state(record, first["key"]).update(value=first["set"])


def shut_out_a_member(record):
    """It has every page of a member's last state, since one page may have only what was written just after a start."""
    history = History(record)
    for page in filter(lasts_in, history.last_reads("/v1/observed", history.ended.nodes[0])):
        record.notes.append(Note(**vars(page) | {"node": "intruder"}))
    record.notes.append(Note(kind="shut_out", at=history.calls[-1].at + 1, node="intruder", since=0, epoch=0))


def lasts_in(call):
    return [value for value in call.answer["values"] if value["key"].endswith("/last")]


def last_note(record, kind, holds):
    """As `last_call`, for any note."""
    index = max(index for index, note in enumerate(record.notes) if note.kind == kind and holds(note))
    record.notes[index] = copy.deepcopy(record.notes[index])
    return record.notes[index]


def after_the_end(record, call, **changes):
    """A copy of the call, made at a member once all else is over."""
    ended = record.of("ended")[0]
    when = {"node": ended.nodes[0], "sent": ended.at + 1000, "at": ended.at + 1001}
    record.notes.append(Note(**vars(copy.deepcopy(call)) | when | changes))
    return record.notes[-1]


def last_granted(record):
    history = History(record)
    entries = (history.by_id.get(call.answer["id"]) for call in reversed(history.proposals) if call.status == 202)
    entry = next(
        entry for entry in entries if entry and entry["status"] == "final" and entry["reason"] in history.saved
    )
    return history.saved[entry["reason"]]


def repeat_across_disks(record):
    first = last_granted(record)
    repeat = after_the_end(record, first, node=first.node, status=409, answer={"code": "turbine_locked"})
    record.notes.append(Note(kind="forget", at=repeat.sent - 1, node=first.node, how="lose"))


def false_refusal(record):
    live = last_call(record, "/v1/lockouts").answer["lockouts"][0]["id"]
    body = {"kind": "dispatch", "lockout": live, "crew": "C0", "reason": "forged"}
    after_the_end(record, last_granted(record), body=body, status=409, answer={"code": "no_such_lockout"})


def deny_decision(record):
    after_the_end(
        record, last_call(record, "/v1/status"), status=404, path=f"/v1/decisions/{last_page(record)[0]['id']}"
    )


def call_it_free(record):
    call = last_call(record, "/v1/lockouts")
    after_the_end(record, call, status=404, query={}, path=f"/v1/lockouts/{call.answer['lockouts'][0]['turbine']}")


def false_permit(record):
    call = last_call(record, "/v1/lockouts")
    path = f"/v1/lockouts/{call.answer['lockouts'][0]['turbine']}/permit"
    after_the_end(record, call, query={}, path=path, answer={"crew": "another", "people": []})


def old_list(record):
    last_call(record, "/v1/lockouts", lambda call: "stale" not in call.query).answer["position"] -= 1


def undo_retraction(record):
    """The platform's first word turns out to have been granted again, after all that it said since."""
    history = History(record)
    words = [entry for entry in history.order.values() if entry["kind"] == "isolation" and entry.get("turbine")]
    # A renewal has a reason of its node's own.
    last = next(entry for entry in reversed(words) if not entry["isolated"] and entry["reason"] in history.asked)
    asked = history.asked[last["reason"]]
    earlier = after_the_end(record, asked, sent=0, body=asked.body | {"isolated": True, "reason": "forged"})
    append_entry(record, id="new", kind="isolation", isolated=True, reason=earlier.body["reason"])


def safe_on_silence(record):
    """A list from before a retraction turns out to have been given over a minute after it."""
    *_, (call, entry) = boarding.platforms_retractions(History(record))
    read = last_call(record, "/v1/lockouts")
    read.sent = call.at + 2 * boarding.SILENCE_S
    read.answer |= {"position": entry["position"] - 1, "safe_to_board": [entry["turbine"]]}


def lose_held_proposal(record):
    history = History(record)

    def is_owed(one):
        return one["kind"] in KINDS and not history.happened("liar", one["author"])

    call = last_call(
        record, "/v1/pending", lambda c: any(map(is_owed, c.answer["pending"])) and order.keeps(history, c)
    )
    next(filter(is_owed, call.answer["pending"]))["id"] = "lost"


def blank_after_start(record):
    ended = record.of("ended")[0]
    page = last_call(record, "/v1/observed", lambda call: "/page" in call.query["prefix"] and call.answer["values"])
    for node in ended.nodes[1:]:
        after_the_end(record, page, node=node, sent=ended.at + 1, at=ended.at + 2)
    record.notes.append(Note(kind="start", at=ended.at + 3, node=ended.nodes[0]))
    after_the_end(record, page, query={"prefix": page.query["prefix"]}, answer={"values": []})


def last_review(record, field):
    judged = {id(note) for note in past.reviews(History(record))}
    return last_note(record, "review", lambda note: id(note) in judged and note.shown and getattr(note, field))


def list_twice(record):
    review = last_review(record, "listed")
    review.listed.append(review.listed[0])


def export_too_little(record):
    review = last_review(record, "exported")
    review.exported, review.export_gaps = [number for number in review.exported if number != review.shown[0]], []


def last_wait(record):
    judged = {id(call) for call in currency.waits(History(record))}
    return last_call(record, "/v1/lockouts", lambda call: id(call) in judged)


def count_twice(record):
    last_review(record, "buckets").buckets[0] |= {"count": 2 * batches.PER_PAGE, "mean": 0}


def last_told(record, topic):
    return last_note(
        record, "told", lambda note: note.topic.startswith(topic) and note.message.get("state") != "unknown"
    )


def free_with_a_crew(record):
    last_note(
        record, "told", lambda note: note.topic.startswith(plant.STATES) and note.message.get("crew")
    ).message.update(state="free")


def skip_a_decision(record):
    skipped = last_told(record, plant.DECISIONS).message["previous"]
    record.notes[:] = [note for note in record.notes if note.kind != "told" or note.message.get("position") != skipped]


def stay_known(record):
    last_told(record, plant.STATES).at = record.of("blind")[-1].at - 0.001


FORGERIES = {
    order.one_order: lambda record: last_page(record)[0].update(status="overturned"),
    order.no_gaps: lambda record: last_page(record).pop(1),
    order.only_what_was_asked: lambda record: append_entry(record, id="new", turbine="another"),
    order.once: append_entry,
    order.once_across_disks: repeat_across_disks,
    order.proposals_survive: lose_proposal,
    order.held_proposals_survive: lose_held_proposal,
    order.nothing_final_is_denied: deny_decision,
    order.nobody_framed: lambda r: (
        last_call(r, "/v1/equivocations").answer["equivocations"].append({"member": "honest"})
    ),
    rules.rules_hold: lambda record: append_entry(record, id="new", expires_at=None),
    rules.personal_rules_hold: lambda record: append_entry(record, id="new", kind="lock_off", lock="another's"),
    rules.overrides_saw_every_lock: blind_override,
    rules.lockouts_follow_order: lambda record: last_call(record, "/v1/lockouts").answer["lockouts"].pop(),
    rules.withdrawals_are_exact: lambda record: append_entry(record, id="new", code="withdrawn"),
    rules.nothing_is_granted_late: late_grant,
    rules.time_is_sound: lambda record: append_entry(record, agreed_time="2001-01-01T00:00:00Z"),
    refusals.refusals_are_true: false_refusal,
    boarding.boarding_is_safe: lambda record: last_call(record, "/v1/lockouts").answer["safe_to_board"].append("free"),
    boarding.lists_are_fresh: old_list,
    boarding.turbines_are_fresh: call_it_free,
    boarding.permits_are_true: false_permit,
    boarding.silence_is_not_safe: safe_on_silence,
    boarding.the_latest_word_stands: undo_retraction,
    currency.minority_decides_nothing: everyone_in_minority,
    currency.isolation_is_admitted: everyone_in_minority,
    currency.margin_is_honest: wide_margin,
    currency.current_is_recent: lambda record: old_view(record, after_start=False),
    currency.catches_up_before_answering: lambda record: old_view(record, after_start=True),
    currency.rejoins_in_two_minutes: lambda record: record.notes.append(Note(kind="healed", at=1, nodes=["absent"])),
    currency.waits_are_proved: lambda record: last_wait(record).answer.update(as_of="2001-01-01T00:00:00Z"),
    currency.followers_keep_up: lagging_follower,
    currency.writes_are_taken: turn_away,
    currency.a_lost_disk_takes_no_proposal: take_on_a_lost_disk,
    currency.nobody_hangs: lambda record: setattr(last_call(record, "/v1/status"), "status", None),
    currency.nobody_errs: lambda record: setattr(last_call(record, "/v1/status"), "status", 500),
    currency.nobody_crashes: lambda record: record.notes.append(Note(kind="exit", at=1, node="p001", code=101)),
    currency.clients_ran: lambda record: record.notes.append(Note(kind="died", at=1, who="a client", error="a bug")),
    observed.updates_survive: lose_batch,
    observed.same_state: lambda record: own_state(record, "/last").update(time="another"),
    observed.batches_are_whole: half_batch,
    bursts.bursts_are_exact: stale_gauge,
    observed.merges_are_right: lambda record: own_state(record, "fleet/total").update(value=None),
    observed.gauges_are_right: stale_reading,
    observed.reads_wait_for_a_start: blank_after_start,
    past.history_is_exact: list_twice,
    past.exports_are_exact: export_too_little,
    past.trends_are_exact: count_twice,
    access.outsiders_leave_no_trace: lambda record: record.notes.append(
        Note(kind="outsider", at=1, node=last_page(record)[0]["author"])
    ),
    access.intruders_hear_nothing: shut_out_a_member,
    plant.reports_are_saved: lambda record: record.notes.append(
        Note(kind="reported", at=1, element="lost", is_taken=True)
    ),
    plant.decisions_are_published: skip_a_decision,
    plant.states_are_current: free_with_a_crew,
    plant.blindness_is_admitted: stay_known,
}
