"""The record, sorted for the checks."""

import bisect
import itertools
import math
from collections import defaultdict
from datetime import datetime
from functools import cached_property
from types import SimpleNamespace

# The decisions that clients ask for.
KINDS = "lockout dispatch clear release relieve withdraw lock_on lock_off handover override isolation".split()
KINDS += "lockout_and_dispatch lockout_group extend stop_work resume".split()
# Several machines keep their clocks this close.
MACHINES_SLACK_S = 0.1
MENDS_WITHIN_S = 30
RENEWAL = "repeat of "
# Clients read a status more often than this, and after each proposal that is answered 503.
STATUS_GAP_S = 5
# The ways in which a node may `forget` that leave its disk alone.
LEAVINGS = "removed", "expelled", "turned liar"


def seconds(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def where(call):
    return f"{call.node} at {call.at:.1f} s"


def at_of(note):
    return note.at


def decided_in(call):
    if call.path.startswith("/v1/order"):
        return call.answer["entries"]
    is_record = call.path.startswith("/v1/decisions") and not call.path.endswith("/proof")
    if not is_record or call.answer["status"] == "pending":
        return []
    return [{field: value for field, value in call.answer.items() if field not in ("renewal", "ended")}]


def unrepeated(pairs):
    """Of (call, list) pairs, the first with each list. The record keeps equal lists once."""
    first = {}
    for call, items in pairs:
        first.setdefault(id(items), (call, items))
    return first.values()


class History:
    def __init__(self, record):
        self.notes, self.times = defaultdict(list), defaultdict(list)
        for note in record.notes:
            self.notes[note.kind].append(note)
            if note.kind != "call" and hasattr(note, "node"):
                self.times[note.kind, note.node].append(note.at)
        self.wall = self.of("run")[0].wall
        self.slack = MACHINES_SLACK_S if len(self.of("run")) > 1 else 0
        self.examined = 0
        self.has_register = bool(self.of("register"))
        self.is_whole, self.is_full_size = bool(self.of("whole")), bool(self.of("full_size"))
        self.site = next((note.name for note in self.of("site")), None)
        self.is_loaded = all(note.is_loaded for note in self.of("site"))
        endings = self.of("ended")
        self.ended = SimpleNamespace(
            at=endings[0].at,
            nodes=[node for note in endings for node in note.nodes],
            followers=[node for note in endings for node in note.followers],
        )
        self.healings = self.of("healed")
        self.calls = sorted(self.of("call"), key=lambda call: call.at)
        honest = [call for call in self.calls if call.status in (200, 202) and not self.is_lying(call.node, call.at)]
        self.answers, self.last_answers = defaultdict(list), defaultdict(list)
        ended_at = {node: note.at for note in endings for node in note.nodes}
        for call in honest:
            self.answers[call.method, call.path].append(call)
            if call.sent >= ended_at.get(call.node, math.inf):
                self.last_answers[call.method, call.path, call.node].append(call)
        self.proposals = [call for call in self.calls if (call.method, call.path) == ("POST", "/v1/decisions")]
        # Each request by its reason, as it was first sent and as it was first saved.
        self.asked = {call.body["reason"]: call for call in reversed(self.proposals)}
        self.saved = {call.body["reason"]: call for call in reversed(self.proposals) if call.status == 202}
        self.saved_ids = {call.answer["id"]: call for call in reversed(self.proposals) if call.status == 202}

        self.showings = [(call, entries) for call in honest if (entries := decided_in(call))]
        # Each entry of each list, at the first call that showed that list.
        self.sightings = [(call, entry) for call, entries in unrepeated(self.showings) for entry in entries]
        self.order = {}
        for _, entry in self.sightings:
            if entry["position"]:
                self.order.setdefault(entry["position"], entry)
        self.by_id = {entry["id"]: entry for entry in self.order.values()}
        self.places = {entry["reason"]: position for position, entry in self.order.items()}
        self.operators = {
            entry["author"]: entry["operator"] for entry in self.order.values() if entry["reason"] in self.asked
        }
        positions = [(call.at, call.answer["position"]) for call in self.reads("/v1/status", "/v1/lockouts")]
        positions = sorted(positions + [(call.at, entry["position"] or 0) for call, entry in self.sightings])
        self.instants = [at for at, _ in positions]
        self.furthest = list(itertools.accumulate((position for _, position in positions), max))

    def of(self, kind):
        return self.notes[kind]

    def platform_of(self, turbine):
        return self.of("register")[0].platforms.get(turbine, "p001")

    def each(self, things):
        """Counts what a check judges."""
        for thing in things:
            self.examined += 1
            yield thing

    def reads(self, *paths):
        """What honest nodes answered."""
        return [call for path in paths for call in self.answers["GET", path]]

    def last_reads(self, path, node):
        return self.last_answers["GET", path, node]

    def happened(self, kind, node, since=-math.inf, until=math.inf):
        return any(since <= at <= until for at in self.times[kind, node])

    def is_lying(self, node, at):
        """From when it turned liar until it was next counted as a member."""
        if not self.times["liar", node]:
            return False
        turned = [time for time in self.times["liar", node] if time <= at]
        return bool(turned) and not any(turned[-1] < note.at <= at and node in note.nodes for note in self.healings)

    def is_usurpation(self, entry):
        """Where people sign, a liar may propose anything under their names, so long as it is refused."""
        is_own = entry["id"] not in self.saved_ids and self.happened("liar", entry["author"])
        return self.has_register and entry["status"] == "refused" and is_own

    def is_a_bridges(self, entry):
        """A word that a bridge was there to give. No client asks for those."""
        return entry["kind"] == "isolation" and any(
            (entry["author"], entry["operator"]) == (it.node, it.token) and entry["turbine"] in it.turbines
            for it in self.of("bridged")
        )

    def position_by(self, at):
        """How far any client had seen the order reach."""
        index = bisect.bisect(self.instants, at)
        return self.furthest[index - 1] if index else 0

    def position_due(self, at):
        """The same, for certain, whichever machine's client had seen it."""
        return self.position_by(at - self.slack)

    def first_told(self, position):
        return self.instants[bisect.bisect_left(self.furthest, position)]

    @cached_property
    def renewals(self):
        """A repeat of a retraction gets the first's record, and is said again. By the id of each such entry, the repeat
        that made it: one whose 202 named it, or else one of its own that got no 202. A retraction that was held
        stands for others, so its own are those under any key that was answered with it."""
        calls, keys, found = defaultdict(list), defaultdict(set), {}
        for call in (call for call in self.proposals if call.body.get("isolated") is False):
            if calls[call.body["reason"]] and call.status == 202 and call.answer.get("renewal"):
                found.setdefault(call.answer["renewal"], call)
            calls[call.body["reason"]].append(call)
            if call.status == 202:
                keys[call.answer["id"]].add(call.body["reason"])
        unanswered = {key: [call for call in made[1:] if call.status != 202] for key, made in calls.items()}
        for _, entry in sorted(self.order.items()):
            if entry["id"] not in found and (reason := entry["reason"] or "").startswith(RENEWAL):
                id = reason.removeprefix(RENEWAL)
                own = keys[id] or [self.by_id.get(id, {}).get("reason")]
                if repeats := [unanswered[key] for key in own if unanswered.get(key)]:
                    found[entry["id"]] = min(repeats, key=lambda made: made[0].sent).pop(0)
        return found

    @cached_property
    def all_asked_by(self):
        """For each position, when the last of the requests up to it was first sent."""
        calls = (self.asked.get(entry["reason"]) for _, entry in sorted(self.order.items()))
        return list(itertools.accumulate((call.sent if call else -math.inf for call in calls), max))

    def position_possible(self, at):
        """How far the order can have reached: not to a request that had yet to be sent."""
        return bisect.bisect(self.all_asked_by, at + self.slack)

    @cached_property
    def statuses(self):
        found = defaultdict(list)
        for call in self.reads("/v1/status"):
            found[call.node].append(call)
        return found

    def last_start(self, node, by):
        return max((at for at in self.times["start", node] if at <= by), default=-math.inf)

    def last_status(self, node, by):
        """The last that it had given since it was started, if any."""
        index = bisect.bisect(self.statuses[node], by, key=at_of)
        last = self.statuses[node][index - 1] if index else None
        return last if last and last.sent > self.last_start(node, by) else None

    def next_status(self, node, since):
        """The first that it gave before it was started again, if any."""
        later = itertools.islice(self.statuses[node], bisect.bisect(self.statuses[node], since, key=at_of), None)
        first = next((status for status in later if status.sent >= since), None)
        return first if first and not self.happened("start", node, since, first.at) else None

    def was_still(self, call, holds):
        """For what is true of a status from a start until some time: it was seen true after the call, or just before."""
        before, after = self.last_status(call.node, call.sent), self.next_status(call.node, call.at)
        if after and holds(after.answer):
            return True
        if before and not self.happened("start", call.node, before.sent, call.at):
            return holds(before.answer) and call.sent - before.at < STATUS_GAP_S
        return call.sent - self.last_start(call.node, call.at) < STATUS_GAP_S

    def is_refilling(self, call):
        """Its node is on a lost, old or damaged disk, and has yet to be seen live with the whole order."""

        def lacks_entries(status):
            return not status["has_been_live"] or status["behind"]["history_entries"] > 0

        losses = [note for note in self.of("forget") if note.node == call.node and note.at < call.at]
        if not (lost := [note.at for note in losses if note.how not in LEAVINGS]):
            return False
        since = (status for status in self.statuses[call.node] if lost[-1] < status.sent and status.at < call.sent)
        return all(lacks_entries(status.answer) for status in since) and self.was_still(call, lacks_entries)

    def position_known(self, node, at):
        """What a node that has been live must hold: all that it has shown, and all that was final when it started."""
        status = self.last_status(node, at)
        return max(self.position_due(self.last_start(node, at)), status.answer["position"] if status else 0)

    def ran(self, node, since, until):
        """It had been started or resumed before that time, and was neither killed nor paused in it."""

        def last(*kinds, by):
            return max((at for kind in kinds for at in self.times[kind, node] if at <= by), default=-math.inf)

        return last("start", by=since) > last("kill", by=until) and last("start", "resume", by=since) > last(
            "pause", by=until
        )

    def is_full(self, node, at):
        """From when its disk was filled until it was mended, or else until its next start."""
        filled = [time for time in self.times["fill", node] if time <= at]
        if not filled:
            return False
        refilled = min((time for time in self.times["fill", node] if time > at), default=math.inf)
        mended = [time for time in self.times["mended", node] if filled[-1] < time < refilled]
        return at < mended[0] if mended else not self.happened("start", node, filled[-1], at)

    def is_mending(self, node, at):
        """Its full disk has just got room, so it starts itself again."""
        return self.happened("mended", node, at, at + MENDS_WITHIN_S)

    def is_handing_over(self, node, since, until):
        return any(it.node == node and it.since <= until and since <= it.at for it in self.of("handover"))

    def new_keys(self, node):
        """The entries that gave it one."""
        granted = (entry for _, entry in sorted(self.order.items()) if not entry["code"])
        return [entry for entry in granted if entry["kind"] in ("rotate", "readmit") and entry["member"] == node]

    def took_up(self, new_key):
        """When the member was first seen to vote after the epoch of that entry."""
        earlier = (status.answer for status in self.reads("/v1/status"))
        epoch = max(
            (
                status["epoch"]
                for status in earlier
                if 0 < status["position"] < new_key["position"] and status["voting"]
            ),
            default=0,
        )
        later = (status for status in self.statuses[new_key["member"]] if status.answer["epoch"] > epoch)
        return next((status.at for status in later if status.answer["voting"]), math.inf)

    def is_changing_key(self, node, at):
        """From when it made a new key until it had taken it up, or the fleet had next recovered."""
        recoveries = [probe.at for probe in self.of("probe") if probe.promise == "rejoined" and probe.at <= at]
        recoveries += [time for time in self.times["rekeyed", node] if time <= at]
        return self.happened("rekey", node, max(recoveries, default=0), at)
