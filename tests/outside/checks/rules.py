"""The rules of lockouts and personal locks, written again from the manual, and the order replayed through them."""

import functools
import re
from collections import defaultdict

from people import CONTROLLERS, SUPERVISORS

from . import check, in_single_steps, with_register
from .history import KINDS, seconds, unrepeated, where

CLOCK_SLACK_S = 1
CLOCK_ERROR_MAX_S = 60
LEAD_MAX_S = 5
STALL_SLACK_S = 5
OVERTAKING_SIGNATURES_MAX = 256
FREEING = "clear", "release", "lock_off", "override"
# How long each kind may wait, unless its request says. Granting a lockout, a lock or a retraction late harms nobody.
LIFETIMES_S = {"clear": 120, "release": 120, "lock_off": 120, "isolation": 120, "override": 300}
LIFETIMES_S |= {
    "dispatch": 600,
    "relieve": 600,
    "handover": 600,
    "lockout_and_dispatch": 600,
    "extend": 600,
    "resume": 120,
}
LEAVING = "remove", "expel"
# How long other nodes leave a replaced key's proposals to their author, less what a round may take.
FORWARDED_AFTER_S = 110
PERSONAL = "lock_on", "lock_off", "handover", "override"


@functools.cache
def plain(name):
    """Case, punctuation and leading zeros do not tell names apart."""
    for dropped in (r"(?<!\d)0+(?=\d)", r"[^a-z0-9]", r"(?<!\d)0+(?=\d)"):
        name = re.sub(dropped, "", name.lower())
    return name


def askers(entry):
    """The people who signed or, with no register, a token's name at one node."""
    return entry["signed_by"] or [(entry["author"], entry["operator"])]


def members_of(entry):
    return [name.strip() for name in entry["member"].split(",")]


class Turbines:
    """Each live lockout, dispatch and lock is kept as its entry, with its present `owner`."""

    def __init__(self, history):
        self.has_register = history.has_register
        self.platform_of = history.platform_of if history.has_register else lambda turbine: None
        self.lockouts, self.dispatches, self.locks = {}, {}, {}
        # The members that have been removed or expelled.
        self.out = set()
        # The turbines that a person has said to be NOT isolated. No proving or release ends that.
        self.reported = set()

    def crew_at(self, lockout):
        return next((one for one in self.dispatches.values() if one["lockout"] == lockout), None)

    def lockout_at(self, turbine):
        return next((id for id, one in self.lockouts.items() if plain(one["turbine"]) == plain(turbine)), None)

    def is_safe(self, lockout):
        return bool(self.has_register and self.crew_at(lockout) and self.lockouts[lockout].get("word"))

    def is_superseded(self, word):
        return self.lockouts.get(word["lockout"], {}).get("retraction") not in (None, word.get("after"))

    def left_by(self, entry):
        """The live lockouts whose platform this entry puts out."""
        gone = members_of(entry) if entry["kind"] in LEAVING else []
        return [one for one in self.lockouts.values() if self.platform_of(one["turbine"]) in gone] if gone else []

    def retract(self, turbine, position):
        if lockout := self.lockout_at(turbine):
            self.lockouts[lockout] |= {"word": False, "retraction": position}

    def change_roster(self, entry):
        """A platform's leaving is a retraction."""
        for lockout in self.left_by(entry):
            self.retract(lockout["turbine"], entry["position"])
        if entry["kind"] in LEAVING:
            self.out |= set(members_of(entry))
        elif entry["kind"] == "readmit":
            self.out.discard(entry["member"])

    def locks_at(self, lockout):
        return {one["person"]: one for one in self.locks.values() if one["lockout"] == lockout}

    def lockout_of(self, entry):
        part = self.dispatches.get(entry.get("dispatch")) or self.locks.get(entry.get("lock")) or {}
        return entry.get("lockout") or part.get("lockout") or entry.get("grant")

    def meaning(self, entry):
        """The turbine that an entry's ids stand for, and the crew that it sends or finds there."""
        lockout = self.lockout_of(entry)
        turbine, aboard = self.lockouts.get(lockout, {}).get("turbine"), self.crew_at(lockout) or {}
        return turbine, entry["crew"] if entry["kind"] in ("dispatch", "relieve") else aboard.get("crew")

    def has_done(self, request):
        """Whether things stand as if it had been granted."""
        kind, id = request.get("kind"), self.lockout_of(request)
        if id not in self.lockouts:
            return kind in (*FREEING, "relieve")
        if kind == "dispatch":
            return plain((self.crew_at(id) or {"crew": ""})["crew"]) == plain(request["crew"])
        if request.get("remove"):
            return bool(set(request["remove"]) - self.locks_at(id).keys())
        return kind in ("handover", "override") and self.lockouts[id]["owner"] == request.get("to")

    def objection_to_word(self, entry, lockout):
        if not self.has_register:
            is_anothers = lockout.get("word") and lockout["giver"] not in {entry["author"], *self.out}
            return is_anothers and "another member's word stood"
        takes_a_supervisor = entry["signed_by"] or plain(lockout["turbine"]) in self.reported
        is_a_supervisors = set(entry["signed_by"]) & set(SUPERVISORS + CONTROLLERS)
        return takes_a_supervisor and not is_a_supervisors and "no supervisor signed it"

    def objection(self, entry):
        kind, by, lockout = entry["kind"], askers(entry), self.lockout_of(entry)
        if entry["expires_at"] and seconds(entry["agreed_time"]) > seconds(entry["expires_at"]):
            return "it had expired"
        if entry["author"] in self.out:
            return "its author was out"
        if kind == "withdraw":
            return None  # `withdrawals_are_exact` has its rule.
        if kind == "isolation" and not entry["isolated"]:
            return None
        if kind in ("lockout", "dispatch", "relieve") and self.has_register and by[0] not in SUPERVISORS + CONTROLLERS:
            return "no supervisor signed it"
        if kind == "lockout":
            return self.lockout_at(entry["turbine"]) and "the turbine was locked out"
        if lockout not in self.lockouts:
            return "what it names was not live"
        if kind == "isolation" and self.is_superseded(entry):
            return "it did not name the last retraction"
        if kind == "isolation" and (objection := self.objection_to_word(entry, self.lockouts[lockout])):
            return objection
        locks, crews = self.locks_at(lockout), [plain(one["crew"]) for one in self.dispatches.values()]
        if kind in ("dispatch", "release") and self.crew_at(lockout):
            return "a crew was aboard"
        if kind in ("dispatch", "relieve") and plain(entry["crew"]) in crews:
            return "the crew was elsewhere"
        if kind in ("clear", "release") and locks:
            return "a lock was on"
        if kind in ("release", "handover") and self.lockouts[lockout]["owner"] not in by:
            return "another held it"
        if kind in ("clear", "relieve") and self.dispatches[entry["dispatch"]]["owner"] not in by:
            return "it was another's dispatch"
        if kind == "lock_on" and (entry["person"] not in by or entry["person"] in locks):
            return "that person had not signed, or had a lock on"
        if kind == "lock_off" and self.locks[entry["lock"]]["person"] not in by:
            return "it was another's lock"
        if kind == "handover" and (entry["to"] not in by or entry["to"] == self.lockouts[lockout]["owner"]):
            return "no new holder had signed"
        if kind == "override" and len(set(by) & set(CONTROLLERS)) < 2:
            return "two controllers had not signed"
        if kind == "override" and entry.get("release") and locks.keys() - set(entry.get("remove", [])):
            return "it left a lock on a free turbine"
        return None

    def grant(self, entry):
        kind, lockout = entry["kind"], self.lockout_of(entry)
        kept = entry | {"owner": askers(entry)[0]}
        if kind in ("clear", "relieve"):
            self.dispatches.pop(entry["dispatch"], None)
        if kind == "lockout":
            self.lockouts[entry["id"]] = kept
            if plain(entry["turbine"]) in self.reported:
                self.retract(entry["turbine"], entry["position"])
        elif kind in ("dispatch", "relieve"):
            self.dispatches[entry["id"]] = kept | {"lockout": lockout}
        elif kind == "release":
            self.lockouts.pop(lockout, None)
        elif kind == "lock_on":
            self.locks[entry["id"]] = kept
        elif kind == "lock_off":
            self.locks.pop(entry["lock"], None)
        elif kind == "isolation" and entry["isolated"] and lockout in self.lockouts:
            self.lockouts[lockout] |= {"word": True, "giver": entry["author"]}
            self.reported.discard(plain(self.lockouts[lockout]["turbine"]))
        elif kind == "isolation" and not entry["isolated"]:
            self.retract(entry["turbine"], entry["position"])
            if entry["signed_by"] or entry.get("by_hand"):
                self.reported.add(plain(entry["turbine"]))
        elif kind == "handover" and lockout in self.lockouts:
            self.lockouts[lockout]["owner"] = entry["to"]
        elif kind == "override" and lockout in self.lockouts:
            self.override(entry, self.crew_at(lockout) or {"id": None})

    def override(self, entry, dispatch):
        for person, lock in self.locks_at(entry["lockout"]).items():
            if person in entry.get("remove", []):
                del self.locks[lock["id"]]
        if entry.get("to"):
            self.lockouts[entry["lockout"]]["owner"] = dispatch["owner"] = entry["to"]
        if entry.get("release"):
            del self.lockouts[entry["lockout"]]
            self.dispatches.pop(dispatch["id"], None)

    def view(self):
        crews = {one["lockout"]: (one["id"], one["crew"]) for one in self.dispatches.values()}
        return {
            (
                id,
                one["turbine"],
                one["owner"] if self.has_register else one["author"],
                crews.get(id),
                frozenset((lock["id"], person) for person, lock in self.locks_at(id).items()),
            )
            for id, one in self.lockouts.items()
        }


def replay(history):
    """Each entry, with the turbines as they stood before it."""
    turbines, position = Turbines(history), 1
    last_before_rules_8 = [note.position for note in history.of("moved to rules 8")]
    while entry := history.order.get(position):
        yield entry, turbines
        if entry["status"] == "final" and entry["kind"] in KINDS:
            turbines.grant(entry)
        elif entry["status"] == "final":
            turbines.change_roster(entry)
        if position in last_before_rules_8:
            for lockout in turbines.lockouts.values():
                turbines.retract(lockout["turbine"], position)
        position += 1
    yield None, turbines


def began_on_older_rules(history):
    return any(one["kind"] == "rules" for one in history.order.values())


def signature_was_spent(history, reason, entry=None):
    """A person signs once for each millisecond, and only so many later signatures may overtake one.
    With no entry, the request was turned away, and its twin may have been pending."""
    drafts = defaultdict(set)
    for call in history.calls:
        if (call.path, call.status) == ("/v1/drafts", 201):
            drafts[call.answer["request"]["consent"]["at"]].add(call.body["reason"])
    earlier = [one for one in history.order.values() if not entry or one["position"] < entry["position"]]
    theirs = [one for one in earlier if set(one["signed_by"]) & set(history.asked[reason].body["by"])]
    twins = set().union(*(reasons for reasons in drafts.values() if reason in reasons))
    overtaking = sum(seconds(one["made"]) > seconds(entry["made"]) for one in theirs) if entry else 0
    # Rules 6 gave this code for a try that went with a withdrawal too.
    return (
        any(one["reason"] in twins for one in theirs)
        or overtaking >= OVERTAKING_SIGNATURES_MAX
        or (began_on_older_rules(history) and signer_took_back(history, reason, entry))
    )


def signer_took_back(history, reason, entry=None):
    earlier = (one for one in history.order.values() if not entry or one["position"] < entry["position"])
    signers = set(history.asked[reason].body.get("by", []))
    return any(withdraws_its_like(history, one, reason) for one in earlier if signers & set(one["signed_by"]))


def protects(request):
    return request["kind"] in ("lockout", "lock_on") or request.get("isolated") is False


def withdraws_its_like(history, entry, reason):
    """The entry takes back the same kind of request on the same grant, and the node that drafted this may not have known."""
    call, target = history.asked[reason], history.by_id.get(entry.get("decision"), {})
    # One that is too late only for another request's sake voids its like too.
    is_first = entry["code"] in (None, "too_late") and target.get("position", 0) > entry["position"]
    if entry["kind"] != "withdraw" or not is_first or target.get("reason") not in history.asked:
        return False
    body, fields = history.asked[target["reason"]].body, ("kind", "lockout", "dispatch", "lock", "grant", "isolated")
    is_alike = all(body.get(field) == call.body.get(field) for field in fields)
    drafts = (it for it in history.calls if (it.path, it.status) == ("/v1/drafts", 201) and it.body["reason"] == reason)
    drafts = drafts if entry["signed_by"] else [call]
    is_news = any(entry["position"] > history.position_known(it.node, it.sent) for it in drafts)
    return is_alike and is_news and not protects(call.body)


def was_taken_back(history, entry):
    """A request whose like was withdrawn by one who signed it or, if it is a token's, at the same node."""
    if entry["signed_by"]:
        return entry["reason"] in history.asked and signer_took_back(history, entry["reason"], entry)
    earlier = (one for one in history.order.values() if one["position"] < entry["position"])
    own = (one for one in earlier if one["author"] == entry["author"] and not one["signed_by"])
    return entry["reason"] in history.asked and any(withdraws_its_like(history, one, entry["reason"]) for one in own)


def was_left_to_others(history, entry):
    """It makes nobody safer, and was signed by a key that was replaced two minutes before. Its node could not sign it
    again, since that lost its disk or stayed away."""
    node, call, agreed = entry["author"], history.asked.get(entry["reason"]), seconds(entry["agreed_time"])
    # A thief of the old key must not take back what protects, so only such a withdrawal makes nobody safer.
    target = history.saved_ids.get(entry.get("decision"))
    if protects(entry) or entry["kind"] == "withdraw" and not (target and protects(target.body)):
        return False
    if not call:
        return history.happened("liar", node)
    for new_key in history.new_keys(node):
        taken_up, due = history.took_up(new_key), seconds(new_key["agreed_time"]) + FORWARDED_AFTER_S
        could_not = history.happened("forget", node, call.sent, agreed - history.wall) or history.wall + taken_up > due
        if call.sent < taken_up and due <= agreed and could_not:
            return True
    return False


def is_second_across_disks(history, entry):
    """It, or what it withdraws, has the key of an earlier entry, and its node lost a disk between two requests."""
    saved = history.saved_ids.get(entry.get("decision"))
    ids = {entry["reason"]: entry["id"]} | ({saved.body["reason"]: entry["decision"]} if saved else {})
    for first in history.order.values() if entry.get("isolated") is not False else []:
        if first["position"] < entry["position"] and ids.get(first["reason"], first["id"]) != first["id"]:
            calls = [call for call in history.proposals if call.body["reason"] == first["reason"]]
            if calls and history.happened("forget", first["author"], calls[0].sent, calls[-1].at):
                return True
    return False


def against_the_rules(history, kinds):
    for entry, turbines in replay(history):
        if entry is None or entry["kind"] not in kinds or history.is_usurpation(entry):
            continue
        history.examined += 1
        kind, objection = entry["kind"], turbines.objection(entry)
        cites = kind not in ("lockout", "withdraw", "isolation")
        if cites and (entry.get("turbine"), entry.get("crew")) != turbines.meaning(entry):
            yield f"it is about {turbines.meaning(entry)}, and does not say so: {entry}"
        if kind == "lock_off" and entry["status"] == "final" and entry.get("person") not in (None, *entry["signed_by"]):
            yield f"it names another than the lock's owner: {entry}"
        is_granted_word = kind == "isolation" and entry["status"] == "final" and history.has_register
        is_a_persons_retraction = entry["signed_by"] and entry.get("isolated") is False
        if is_granted_word and not is_a_persons_retraction and entry["author"] != history.platform_of(entry["turbine"]):
            objection = "it is not the turbine's platform"
        is_on_the_instant = entry["code"] == "expired" and entry["agreed_time"] == entry["expires_at"]
        is_checked_apart = entry["code"] == ("too_late" if kind == "withdraw" else "withdrawn") or kind == "override"
        is_checked_apart &= entry.get("isolated") is not False
        if kind in FREEING and not entry["expires_at"]:
            yield f"it frees a turbine, and could have waited for ever: {entry}"
        is_ahead = seconds(entry["made"]) - seconds(entry["agreed_time"]) > CLOCK_ERROR_MAX_S
        objection = objection or (is_ahead and entry["expires_at"] and kind != "lockout" and "it was dated ahead")
        objection = objection or (
            entry["code"] == "signature_used" and signature_was_spent(history, entry["reason"], entry)
        )
        objection = objection or (entry["code"] == "taken_back" and was_taken_back(history, entry))
        objection = objection or (entry["code"] == "key_replaced" and was_left_to_others(history, entry))
        objection = objection or (entry["code"] == "repeated" and is_second_across_disks(history, entry))
        # A liar may try to withdraw what is not its own, or what never gets an entry.
        is_checked_apart |= kind == "withdraw" and history.happened("liar", entry["author"])
        if entry["status"] == "final" and objection:
            yield f"granted though {objection}: {entry}"
        elif entry["status"] != "final" and not (objection or is_on_the_instant or is_checked_apart):
            yield f"refused though no rule is against it: {entry}"


@check("B13 D1 D2 D3 D4 D9 D16", only=in_single_steps)
def rules_hold(history):
    """Nothing is granted against a rule, or refused without one."""
    yield from against_the_rules(history, set(KINDS) - set(PERSONAL if history.has_register else []))


@check("D4 L1 L2 L4 L5", only=with_register)
def personal_rules_hold(history):
    """The same for locks, handovers and overrides, which only a fleet with a register has."""
    yield from against_the_rules(history, PERSONAL if history.has_register else [])


@check("D11", only=in_single_steps)
def withdrawals_are_exact(history):
    """Of a proposal and its withdrawal the first stands, and nothing else is called withdrawn."""
    done = {
        entry["position"]
        for entry, turbines in replay(history)
        if entry and entry["kind"] == "withdraw" and turbines.has_done(history.by_id.get(entry["decision"], {}))
    }
    for position, entry in history.order.items():
        if entry["kind"] == "withdraw":
            history.examined += 1
            target = history.by_id.get(entry["decision"], {})
            if entry["status"] == "final" and (target.get("position"), target.get("code")) != (
                position + 1,
                "withdrawn",
            ):
                yield f"position {position} withdraws {target or entry['decision']}"
            elif entry["status"] == "final" and not set(askers(entry)) & set(askers(target)):
                yield f"position {position} withdraws another's {target}"
            elif entry["status"] == "final" and position in done and not began_on_older_rules(history):
                yield f"position {position} withdraws what another request had done: {target}"
            elif entry["code"] == "too_late" and position not in done and target.get("position", position) >= position:
                yield f"position {position} is too late for {target or entry['decision']}, which was not before it"
            elif entry["code"] == "not_withdrawable" and not history.happened("liar", entry["author"]):
                yield f"position {position} could not withdraw {target or entry['decision']}"
        before = history.order.get(position - 1, {})
        if entry["code"] == "withdrawn" and (before.get("decision"), before.get("status")) != (entry["id"], "final"):
            yield f"nobody withdrew {entry}"


@check("L5", only=with_register)
def overrides_saw_every_lock(history):
    """No override is granted over a lock that was asked for after its controllers had signed."""
    first_sent, last_answered = {}, {}
    for call in history.proposals:
        first_sent.setdefault(call.body["reason"], call.sent)
        if call.status == 202:
            last_answered.setdefault(call.answer["id"], call.at)
    for entry, turbines in replay(history):
        if entry and (entry["kind"], entry["status"]) == ("override", "final") and entry["id"] in last_answered:
            history.examined += 1
            for lock in turbines.locks_at(entry["lockout"]).values():
                if first_sent.get(lock["reason"], 0) > last_answered[entry["id"]]:
                    yield f"{lock['person']} locked on at {lock['position']}, unknown to {entry}"


def expiry_of(history, entry):
    """When it ran out, in seconds of the run: by its record, or by our own clock from when it was saved if sooner."""
    expiries = [seconds(entry["expires_at"]) - history.wall] if entry["expires_at"] else []
    saved = history.saved.get(entry["reason"])
    if saved and saved.answer["id"] == entry["id"] and entry["kind"] in LIFETIMES_S and entry.get("isolated", True):
        expiries.append(saved.at + saved.body.get("expires_in_s", LIFETIMES_S[entry["kind"]]))
    return min(expiries, default=None)


@check("D9 D10 D14")
def nothing_is_granted_late(history):
    """What had run out is refused, whatever its node's clock said, and however the fleet's time stood still."""
    spells = [spell for spell in history.of("minority") if spell.mute]
    for entry in history.order.values():
        call = history.asked.get(entry["reason"])
        if call and entry["status"] == "final" and (expiry := expiry_of(history, entry)) is not None:
            history.examined += 1
            if expiry + LEAD_MAX_S < (agreed := seconds(entry["agreed_time"]) - history.wall):
                yield f"it ran out at {expiry:.1f} s, and is granted at {agreed:.1f} s: {entry}"
            for spell in spells:
                if spell.since < call.sent and expiry + STALL_SLACK_S < spell.at and call.node in spell.nodes:
                    yield f"it ran out at {expiry:.1f} s, unheard until {spell.at:.1f} s, and is granted: {entry}"


@check("D23", only=in_single_steps)
def lockouts_follow_order(history):
    """Any list of lockouts and locks is what the order makes it at that position, so none ever lapses."""
    lists = defaultdict(list)
    for call in history.reads("/v1/lockouts"):
        lists[call.answer["position"]].append((call, call.answer["lockouts"]))
    for position, (_, turbines) in enumerate(replay(history)):
        for call, lockouts in history.each(unrepeated(lists[position])):
            wanted = turbines.view()
            shown = {
                (
                    one["id"],
                    one["turbine"],
                    one["holder"],
                    (dispatch := one["dispatch"]) and (dispatch["id"], dispatch["crew"]),
                    frozenset((lock["id"], lock["person"]) for lock in one["locks"]),
                )
                for one in lockouts
            }
            if shown != wanted:
                yield f"{where(call)}, position {position}, lacks {wanted - shown} and adds {shown - wanted}"


@check("D12 D13")
def time_is_sound(history):
    """Agreed time never runs backwards, and wrong clocks can't take it into the future."""
    for position, entry in history.each(history.order.items()):
        before = history.order.get(position - 1)
        if before and seconds(entry["agreed_time"]) < seconds(before["agreed_time"]):
            yield f"agreed time falls at position {position}"
        # Any further ahead, and the author's clock is taken to be wrong.
        if 0 < seconds(entry["made"]) - seconds(entry["agreed_time"]) < LEAD_MAX_S / 2:
            yield f"position {position} is agreed before it was proposed"
    for call, entry in history.sightings:
        if seconds(entry["agreed_time"]) > history.wall + call.at + CLOCK_SLACK_S:
            yield f"{where(call)} shows position {entry['position']} agreed at {entry['agreed_time']}, in the future"
