"""A 409 tells a client that a rule is against its request, and a client acts on that. So it must be true.

A node that is cut off can't know the latest order. But it knows all that it has shown, and it refuses on its disk's
word only once it has been live, so it knows all that was final when it started. Between there and the furthest that
the order can have come, the refusal must be true somewhere.
"""

from collections import defaultdict

from . import check, in_single_steps
from .history import where
from .rules import plain, replay, signature_was_spent, signer_took_back

CITING_FIELDS = "lockout", "dispatch", "lock", "grant"


def turbine_of(history, request):
    if turbine := request.get("turbine"):
        return plain(turbine)
    cited = next((history.by_id[request[field]] for field in CITING_FIELDS if request.get(field) in history.by_id), {})
    return cited and turbine_of(history, cited)


def are_rivals(history, request, other):
    if request["kind"] == "withdraw":
        return request["decision"] in (other["id"], other.get("decision"))
    turbines = [turbine_of(history, one) for one in (request, other)]
    crews = [plain(one.get("crew") or "") for one in (request, other)]
    return not all(turbines) or turbines[0] == turbines[1] or crews[0] == crews[1] != ""


def rival_is_real(history, call, turbines, known):
    """What it `conflicts_with` is about the same thing, and was in force or could be pending."""
    id = call.answer["conflicts_with"]
    if not (rival := history.by_id.get(id)):
        # It was lost with a disk. `proposals_survive` says whether it may be.
        return bool(history.of("forget"))
    if not are_rivals(history, call.body, rival):
        return False
    if call.answer["code"] == "too_late":
        # Its signatures may count as spent before it has an entry. Then it can only be refused.
        return rival["position"] <= history.position_possible(call.at) or rival["code"] == "signature_used"
    if rival["position"] > known:
        return rival["reason"] not in history.asked or history.asked[rival["reason"]].sent < call.at + history.slack
    return any(id in live for live in (turbines.lockouts, turbines.dispatches, turbines.locks))


def could_be_overtaken(history, call, known):
    """A refusal that cites nothing may be for a change to its turbine that was pending, or came while people signed."""
    turbine = turbine_of(history, call.body)
    renewals = [(history.by_id.get(id, {}).get("position", known + 1), one) for id, one in history.renewals.items()]
    if any(
        place > known and one.sent < call.at and turbine_of(history, one.body) == turbine for place, one in renewals
    ):
        return True
    return any(
        call.body["reason"] != reason
        and asked.sent < call.at
        and history.places.get(reason, known + 1) > known
        and (call.answer["code"] != "superseded" or asked.body.get("isolated") is False)
        and turbine_of(history, asked.body) == turbine
        for reason, asked in history.asked.items()
        if reason in history.places or asked.status != 409
    )


def could_be_out(history, call, known):
    """It had been removed or expelled as far as it must know, or as far as it can."""
    changes = [
        (position, entry["kind"] != "readmit")
        for position, entry in sorted(history.order.items())
        if entry["kind"] in ("remove", "expel", "readmit") and entry["member"] == call.node and not entry["code"]
    ]
    was_out = [is_out for position, is_out in changes if position <= known][-1:]
    most = history.position_possible(call.at)
    return any(was_out + [is_out for position, is_out in changes if known < position <= most])


def has_ended(history, call, turbines, position):
    """The same request had been granted by this position, and was no longer in force."""
    first = history.by_id.get(call.answer["conflicts_with"])
    is_granted = first and first["status"] == "final" and first["position"] <= position
    is_live = is_granted and any(first["id"] in it for it in (turbines.lockouts, turbines.dispatches, turbines.locks))
    return is_granted and first["reason"] == call.body["reason"] and not is_live


def rule_is_against(history, call, turbines, position):
    body, code = call.body, call.answer["code"]
    if code == "ended":
        return has_ended(history, call, turbines, position)
    who = {"author": call.node, "operator": history.operators.get(call.node), "signed_by": body.get("by", [])}
    if body["kind"] == "withdraw":
        return False
    if code == "superseded":
        return body.get("isolated") and turbines.is_superseded(body)
    if code == "no_such_lock" and body["kind"] == "override":
        return set(body["remove"]) - turbines.locks_at(body["lockout"]).keys()
    if code.startswith("no_such_"):
        return body.get("isolated") is not False and turbines.lockout_of(body) not in turbines.lockouts
    return turbines.objection(body | who | {"expires_at": None})


@check("B8 B21 C5 D4 D6", only=in_single_steps)
def refusals_are_true(history):
    """Each 409 is true of an order that its node could hold, or of a proposal that could be pending there."""
    waiting, open_calls = defaultdict(list), []
    for call in history.proposals:
        if call.status == 409 and not history.is_lying(call.node, call.at):
            waiting[history.position_known(call.node, call.sent)].append(call)
    for position, (entry, turbines) in enumerate(replay(history)):
        for call in history.each(waiting[position]):
            code = call.answer["code"]
            if call.answer.get("conflicts_with") and code != "ended":
                if not rival_is_real(history, call, turbines, position):
                    yield f"{where(call)}, which knew position {position}, refuses {call.body} with {call.answer}"
            elif code == "signature_used" and signature_was_spent(history, call.body["reason"]):
                pass
            elif code == "taken_back" and signer_took_back(history, call.body["reason"]):
                pass
            elif code == "not_a_member" and could_be_out(history, call, position):
                pass
            elif code not in ("not_as_signed", "superseded") or not could_be_overtaken(history, call, position):
                open_calls.append((call, position, history.position_possible(call.at)))
        open_calls = [one for one in open_calls if not rule_is_against(history, one[0], turbines, position)]
        for call, known, most in open_calls:
            if most <= position or entry is None:
                yield f"{where(call)} refuses {call.body} as {call.answer['code']}, untrue from {known} to {position}"
        open_calls = [(call, known, most) for call, known, most in open_calls if most > position]
