"""Stops of work, groups, lockouts with a crew, boardings, extensions, alarms and the muster, at the site `gale`.

The rules are written again from the manual. They say what must never be granted, listed or called safe.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from itertools import takewhile
from types import SimpleNamespace

from people import CONTROLLERS, SUPERVISORS

from . import always, at_site, check
from .currency import NOTICE_S
from .history import History, seconds, where

TURBINES = [f"T{number}" for number in range(12)]
# Each string spans two platforms, two strings share a turbine, and the area has one part of two strings.
STRINGS, AREA = ["S0", "S1", "S2"], "north"
GROUPS = {"S0": TURBINES[0:3], "S1": TURBINES[3:6], "S2": TURBINES[5:8], AREA: ["T0", "T3", "T8"]}
SENDING = "dispatch", "relieve", "lockout_and_dispatch"
# How long a node may take to act on an entry that its status has shown.
ACTS_WITHIN_S = 3
at_the_gale = functools.partial(check, due=always, only=at_site("gale"))


@dataclass(frozen=True)
class Work:
    """A turbine's live lockout. `decision` made it, and also made those of its other `parts`."""

    decision: str
    parts: tuple[str, ...]
    has_word: bool = False
    retraction: int | None = None
    crew: str | None = None
    dispatcher: str | None = None
    due: float | None = None
    locks: frozenset[str] = frozenset()


@dataclass
class State:
    """What the order has made of the turbines at one position. `stops` has each stop's group by the stop's id."""

    work: dict[str, Work] = field(default_factory=dict)
    stops: dict[str, str | None] = field(default_factory=dict)

    def parts(self, turbine: str) -> tuple[str, ...]:
        return self.work[turbine].parts if turbine in self.work else (turbine,)

    def live_parts(self, turbine: str) -> dict[str, Work]:
        own = self.work.get(turbine)
        return {part: work for part, work in self.work.items() if own and work.decision == own.decision}

    def covers(self, group: str | None, turbine: str) -> bool:
        return group is None or bool(set(GROUPS[group]) & set(self.parts(turbine)))

    def stops_of(self, turbine: str) -> set[str]:
        return {id for id, group in self.stops.items() if self.covers(group, turbine)}

    def is_isolated(self, turbine: str) -> bool:
        return sum(work.has_word for work in self.live_parts(turbine).values()) == len(self.parts(turbine))

    def is_safe(self, turbine: str) -> bool:
        has_crew = turbine in self.work and self.work[turbine].crew
        return bool(has_crew and self.is_isolated(turbine) and not self.stops_of(turbine))

    def occupied(self) -> set[str]:
        return {turbine for turbine, work in self.work.items() if work.crew or work.locks}

    def objection(self, entry: dict) -> str | None:
        kind, turbine, by = entry["kind"], entry.get("turbine"), set(entry["signed_by"])
        work = self.work.get(turbine)
        rules = {
            "work was stopped": kind in SENDING and self.stops_of(turbine),
            "the crew was elsewhere": kind in SENDING and entry["crew"] in [it.crew for it in self.work.values()],
            "a turbine was locked out": self.work.keys() & locked_by(entry),
            "no supervisor signed": kind in ("stop_work", "lockout_group") and not by & {*SUPERVISORS, *CONTROLLERS},
            "no controller signed": kind == "resume" and not by & set(CONTROLLERS),
            "no such stop stood": kind == "resume" and entry["stop"] not in self.stops,
            "nothing was locked out": kind in ("dispatch", "relieve", "clear", "release", "lock_on") and not work,
        }
        if work:
            rules |= {
                "a crew was aboard": kind == "dispatch" and work.crew,
                "a lock was on": kind == "clear" and work.locks,
                "that lock was on": kind == "lock_on" and entry["person"] in work.locks,
                "a part was in use": kind == "release" and self.occupied() & self.live_parts(turbine).keys(),
                "it did not name the last bar": entry.get("isolated")
                and work.retraction not in (None, entry.get("after")),
                "it was another's dispatch": kind == "extend" and not by & {work.dispatcher, *CONTROLLERS},
            }
        return next((rule for rule, is_broken in rules.items() if is_broken), None)

    def after(self, entry: dict) -> "State":
        kind, turbine, work, stops = entry["kind"], entry.get("turbine"), dict(self.work), dict(self.stops)

        def change(part: str, **changes) -> None:
            if part in work:
                work[part] = replace(work[part], **changes)

        work |= dict.fromkeys(locked_by(entry), Work(entry["id"], locked_by(entry)))
        if kind in SENDING:
            change(turbine, crew=entry["crew"], dispatcher=entry["signed_by"][0], due=None)
        elif kind == "extend":
            change(turbine, due=seconds(entry["agreed_time"]) + entry["due_in_s"])
        elif kind == "clear":
            change(turbine, crew=None, due=None)
        elif kind in ("lock_on", "lock_off") and turbine in work:
            change(turbine, locks=work[turbine].locks ^ {entry["person"]})
        elif kind == "isolation" and entry["isolated"]:
            change(turbine, has_word=True)
        elif kind == "isolation":
            for part in self.live_parts(turbine):
                change(part, has_word=False, retraction=entry["position"])
        elif kind == "release":
            work.pop(turbine, None)
        elif kind == "stop_work":
            stops[entry["id"]] = entry.get("group")
        elif kind == "resume":
            stops.pop(entry["stop"], None)
        return State(work, stops)


def locked_by(entry: dict) -> tuple[str, ...]:
    if entry["kind"] == "lockout_group":
        return tuple(GROUPS[entry["group"]])
    return (entry["turbine"],) if entry["kind"] in ("lockout", "lockout_and_dispatch") else ()


@functools.lru_cache(maxsize=1)
def states(history: History) -> list[State]:
    """The state at each position, from 0."""
    found = [State()]
    while entry := history.order.get(len(found)):
        found.append(found[-1].after(entry) if entry["status"] == "final" else found[-1])
    return found


def states_during(history: History, call: SimpleNamespace, is_proved: bool = True) -> list[State]:
    """Each state that an answer may rest on. Unless the answer is proved, a current node's state can be 30 s old."""
    due = history.position_due(call.sent - (0 if is_proved else NOTICE_S))
    due = max(due, history.position_known(call.node, call.sent - ACTS_WITHIN_S))
    return states(history)[due : max(due, history.position_possible(call.at)) + 1]


def turbine_reads(history: History) -> Iterator[tuple[SimpleNamespace, str]]:
    """Each plain read of one turbine, permit or boarding that lets people board, with its turbine."""
    for call in history.calls:
        if call.path.startswith("/v1/lockouts/") and call.status == 200 and "stale" not in call.query:
            if call.answer.get("safe_to_board", True):
                yield call, call.path.split("/")[3]


@at_the_gale("B13 D1 L17 L20 L21 L23 L24")
def new_kinds_keep_the_rules(history: History) -> Iterator[str]:
    """No crew is sent under a stop, no part is released while one is in use, and a stop refuses nothing else."""
    for position, before in history.each(enumerate(states(history)[:-1], 1)):
        entry = history.order[position]
        if entry["status"] == "final" and (objection := before.objection(entry)):
            yield f"granted though {objection}: {entry}"
        elif entry["code"] == "work_stopped" and not (entry["kind"] in SENDING and before.stops_of(entry["turbine"])):
            yield f"no stop was against it: {entry}"
        elif entry["kind"] == "stop_work" and entry["expires_at"]:
            yield f"a stop could have expired: {entry}"
    for call in history.proposals:
        if call.status == 409 and call.answer["code"] == "work_stopped" and call.body["kind"] not in SENDING:
            yield f"{where(call)} turns away {call.body} for a stop"


@at_the_gale("D23 L17 L20 L22 L24")
def lists_follow_the_new_kinds(history: History) -> Iterator[str]:
    """Each list has the lockouts, crews, locks, extensions and final stops that its position gives it."""
    for call in history.each(history.reads("/v1/lockouts")):
        state, shown = states(history)[call.answer["position"]], {}
        wanted = {turbine: (work.crew, work.locks) for turbine, work in state.work.items()}
        for one in call.answer["lockouts"]:
            turbine, dispatch = one["turbine"], one["dispatch"] or {}
            shown[turbine] = dispatch.get("crew"), {lock["person"] for lock in one["locks"]}
            due = turbine in state.work and state.work[turbine].due
            if due and dispatch and abs(seconds(dispatch["due"]) - due) > 0.01:
                yield f"{where(call)} has {dispatch}, which was extended until {due}"
        if differing := [it for it in shown.keys() | wanted.keys() if shown.get(it) != wanted.get(it)]:
            yield f"{where(call)} differs from position {call.answer['position']} on {differing}"
        if (final := {it["id"] for it in call.answer.get("stops", []) if not it["pending"]}) != state.stops.keys():
            yield f"{where(call)} lists the stops {final}, and position {call.answer['position']} has {state.stops}"


@at_the_gale("L7 L18 L20 L22")
def safe_means_every_part_and_no_stop(history: History) -> Iterator[str]:
    """No list, read, permit or boarding lets people board under a stop, or unless every part has its word."""
    for call in history.reads("/v1/lockouts"):
        state = states(history)[call.answer["position"]]
        for turbine in history.each(call.answer["safe_to_board"]):
            if not call.answer["current"] or not state.is_safe(turbine):
                yield f"{where(call)} calls {turbine} safe, which position {call.answer['position']} does not"
            elif stops := [it for it in call.answer.get("stops", []) if state.covers(it["group"], turbine)]:
                yield f"{where(call)} calls {turbine} safe, and itself lists {stops}"
    for call, turbine in history.each(turbine_reads(history)):
        safe = [state.work[turbine] for state in states_during(history, call) if state.is_safe(turbine)]
        if "crew" in call.answer:
            boarding = {lock["signing"]["person"] for lock in (call.body or {}).get("locks", [])}
            named = call.answer["crew"], set(call.answer["people"])
            safe = [work for work in safe if (work.crew, work.locks) == named and boarding <= work.locks]
        if not safe:
            yield f"{where(call)} answers {call.path} with 200, which nothing since {call.sent:.1f} s bears out"


def held_at_home(history: History) -> Iterator[tuple[SimpleNamespace, int, float]]:
    """Each stop or NOT isolated that a node saved, the position that ends its hold, and when the node lost its disk."""
    resumed = {it["stop"]: it["position"] for it in history.order.values() if it["kind"] == "resume" and not it["code"]}
    for call in history.proposals:
        if call.status == 202 and (call.body["kind"] == "stop_work" or call.body.get("isolated") is False):
            entry = history.by_id.get(call.answer["id"], {"position": math.inf, "code": None})
            is_a_stop = call.body["kind"] == "stop_work" and not entry["code"]
            ends = resumed.get(call.answer["id"], math.inf) if is_a_stop else entry["position"]
            yield call, ends, min((at for at in history.times["forget", call.node] if at > call.sent), default=math.inf)


@at_the_gale("L20 L22")
def pending_stops_and_bars_hold(history: History) -> Iterator[str]:
    """From its 202, and through restarts, a node heeds its own stop, and its own NOT isolated on every part."""
    lists, reads = defaultdict(list), defaultdict(list)
    for call in history.reads("/v1/lockouts"):
        lists[call.node].append(call)
    for call, turbine in turbine_reads(history):
        reads[call.node].append((call, turbine))
    for saved, ends, lost_at in held_at_home(history):
        is_a_stop = saved.body["kind"] == "stop_work"

        def holds(state: State, turbine: str) -> bool:
            if is_a_stop:
                return state.covers(saved.body.get("group"), turbine)
            return saved.body["turbine"] in state.parts(turbine)

        later = (it for it in lists[saved.node] if saved.at < it.sent and it.at < lost_at)
        for call in history.each(it for it in later if it.answer["position"] < ends):
            state = states(history)[call.answer["position"]]
            if safe := [turbine for turbine in call.answer["safe_to_board"] if holds(state, turbine)]:
                yield f"{where(call)} calls {safe} safe, having saved {saved.body} at {saved.at:.1f} s"
            elif is_a_stop and saved.answer["id"] not in [stop["id"] for stop in call.answer.get("stops", [])]:
                yield f"{where(call)} does not list the stop that it saved at {saved.at:.1f} s"
        for call, turbine in reads[saved.node]:
            if saved.at < call.sent and call.at < lost_at and history.position_possible(call.at) < ends:
                if all(holds(state, turbine) for state in states_during(history, call)):
                    yield f"{where(call)} answers {call.path} with 200, having saved {saved.body} at {saved.at:.1f} s"


@at_the_gale("L18")
def boarding_hangs_no_early_lock(history: History) -> Iterator[str]:
    """A boarding hangs no lock under a stop, nor before anyone has given a word for that lockout."""
    words = defaultdict(lambda: math.inf)
    for call in history.proposals:
        if call.body.get("isolated"):
            words[call.body["lockout"]] = min(words[call.body["lockout"]], call.sent)
    for entry in history.each(it for it in history.order.values() if (it["reason"] or "").startswith("boarding ")):
        call = history.asked[entry["reason"]]
        if call.at < words[call.body["lockout"]]:
            yield f"{where(call)} hung a lock before any word: {entry}"
        elif not entry["code"] and all(
            it.stops_of(entry["turbine"]) for it in states_during(history, call, is_proved=False)
        ):
            yield f"{where(call)} hung a lock under a stop: {entry}"


@at_the_gale("K9")
def a_failed_disk_calls_no_new_crew_safe(history: History) -> Iterator[str]:
    """Between two statuses that report a failed disk, no turbine is safe for a crew that was sent after the first."""
    for call in history.reads("/v1/lockouts"):
        around = history.last_status(call.node, call.sent), history.next_status(call.node, call.at)
        if all(status and status.answer["disk_failure"] for status in around):
            earlier = takewhile(lambda it: it.answer["disk_failure"], reversed_statuses(history, call))
            last = history.position_possible(min(status.at for status in earlier))
            known = {
                (it, work.decision, work.crew)
                for state in states(history)[: last + 1]
                for it, work in state.work.items()
            }
            work = states(history)[call.answer["position"]].work
            history.examined += 1
            if new := [
                it for it in call.answer["safe_to_board"] if (it, work[it].decision, work[it].crew) not in known
            ]:
                yield f"{where(call)} calls {new} safe for a crew that was sent after its disk had failed"


def reversed_statuses(history: History, call: SimpleNamespace) -> Iterator[SimpleNamespace]:
    return (status for status in reversed(history.statuses[call.node]) if status.at <= call.sent)


def alarms_due(state: State) -> set[str]:
    """The stops that have people under them, and the turbines with people and with a part that is barred."""
    stops = {stop for turbine in state.occupied() for stop in state.stops_of(turbine)}
    barred = {turbine for turbine, work in state.work.items() if work.retraction and not work.has_word}
    return stops | {turbine for turbine in state.occupied() if barred & state.live_parts(turbine).keys()}


@at_the_gale("L12 L20 L22 T10")
def people_at_risk_are_paged(history: History) -> Iterator[str]:
    """Current alarms name each stop with people under it, and each unsafe part. Only a signature acknowledges."""
    signed = defaultdict(lambda: math.inf)
    for note in reversed(history.of("declared")):
        signed[note.path] = min(signed[note.path], note.sent)
    for call in history.reads("/v1/alarms"):
        for alarm in call.answer["raised"]:
            if alarm["acknowledged"] and signed[f"/v1/alarms/{alarm['id']}/acknowledgement"] > call.at:
                yield f"{where(call)} shows an acknowledgement that nobody signed: {alarm}"
            elif not (alarm["acknowledged"] or alarm["ended_at"] or alarm["needs_acknowledgement"]):
                yield f"{where(call)} does not page for {alarm}"
        if call.answer["current"]:
            raised = {it.get("stop") for it in call.answer["alarms"] if it["kind"] == "work_stopped"}
            raised |= {it["turbine"] for it in call.answer["alarms"] if "isolat" in it["kind"]}
            for due in history.each(set.intersection(*map(alarms_due, states_during(history, call, is_proved=False)))):
                if due not in raised:
                    yield f"{where(call)} has no alarm for {due}, whose cause stood throughout"


@at_the_gale("T11")
def the_muster_is_true(history: History) -> Iterator[str]:
    """A current muster has each lock. A sighting in the roll call, with no later lock, alone accounts for a person."""
    locks = [it for it in history.order.values() if it["kind"] == "lock_on" and it["status"] == "final"]

    def stands(note: SimpleNamespace, position: float) -> bool:
        own = (it for it in locks if it["person"] in note.body["people"] and it["position"] <= position)
        return all(it["position"] <= note.follows for it in own)

    began = min((note.sent for note in history.of("declared") if note.path == "/v1/roll-calls"), default=math.inf)
    sightings = [note for note in history.of("declared") if note.path == "/v1/transfers" and note.at > began]
    knew, last = defaultdict(list), {}
    for call in history.each(history.reads("/v1/muster")):
        last[call.node] = call
        knew[call.node] += [call] if call.answer["roll_calls"] else []
        known = history.position_known(call.node, call.sent) if call.answer["current"] and sightings else 0
        seen = {note.body["people"][0] for note in sightings if note.sent < call.at and stands(note, known)}
        if unseen := [it["person"] for it in call.answer["people"] if it["accounted"] and it["person"] not in seen]:
            yield f"{where(call)} accounts for {unseen}, whom nobody had seen in the roll call since their last lock"
        if call.answer["current"]:
            shown = {(lock["turbine"], it["person"]) for it in call.answer["people"] for lock in it["locks"]}
            during = states_during(history, call, is_proved=False)
            if all(shown != {(name, it) for name, work in state.work.items() for it in work.locks} for state in during):
                yield f"{where(call)} musters the locks {shown}, which never stood together"
    for note in sightings:
        is_kept = note.status == 200 and not history.happened("forget", note.node, began)
        if is_kept and stands(note, math.inf) and any(call.at < note.sent for call in knew[note.node]):
            for call in last.values():
                if not any(it["accounted"] for it in call.answer["people"] if it["person"] in note.body["people"]):
                    yield f"in the end {call.node} lacks the sighting of {note.body} that {where(note)} saved"
