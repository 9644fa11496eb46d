"""For each rule of checks/gale.py, a way to falsify a true record so that the check must object."""

import copy
from collections.abc import Callable
from types import SimpleNamespace as Note

from checks import gale
from checks.history import History
from forgeries import last_call
from people import CONTROLLERS, SUPERVISORS, TECHNICIANS
from record import Record

Forgery = Callable[[Record], None]
STOP = {"kind": "stop_work", "id": "a stop", "group": gale.AREA}
STRING = {"kind": "lockout_group", "group": "S0"}
CREW = {"kind": "dispatch", "turbine": "T1", "crew": "C0"}
WORDS = [{"kind": "isolation", "isolated": True, "turbine": part} for part in gale.GROUPS["S0"]]
BAR = {"kind": "isolation", "isolated": False, "turbine": "T0"}
LOCK = {"kind": "lock_on", "turbine": "T1", "person": TECHNICIANS[0]}
SAFE = [STRING, CREW, *WORDS]


def named(name: str, forge: Forgery) -> Forgery:
    forge.__name__ = name
    return forge


def story(name: str, entries: list[dict], *calls: tuple) -> Forgery:
    """Puts that order in the place of the run. Then, a minute apart, come the calls: (path, status, answer, body)."""

    def forge(record: Record) -> None:
        record.notes[:] = [note for note in record.notes if note.kind in ("run", "register", "site", "ended")]
        common = {"status": "final", "code": None, "signed_by": SUPERVISORS[:1], "reason": None, "expires_at": None}
        common |= {"author": "p001", "operator": "trial"}
        order = [common | {"id": f"id {at}", "position": at} | entry for at, entry in enumerate(entries, 1)]
        for minute, (path, status, answer, body) in enumerate([("/v1/order", 200, {"entries": order}, None), *calls]):
            fields = {"method": "POST" if body else "GET", "path": path, "query": {}, "body": body, "status": status}
            record.notes.append(
                Note(kind="call", node="p001", sent=60 * minute, at=60 * minute + 1, answer=answer, **fields)
            )

    return named(name, forge)


def listing(entries: list[dict], **fields) -> tuple:
    answer = {"position": len(entries), "current": True, "safe_to_board": ["T1"], "stops": [], "lockouts": []}
    return "/v1/lockouts", 200, answer | fields, None


def saving(request: dict) -> tuple:
    return "/v1/decisions", 202, {"id": "pending", "status": "pending"}, request | {"reason": "saved"}


def falsely_safe(name: str, entries: list[dict]) -> list[Forgery]:
    return [story(f"{name}, listed", entries, listing(entries)), story(f"{name}, with a permit", entries, PERMIT)]


def changed(name: str, path: str, holds: Callable[[dict], object], change: Callable[[dict], object]) -> Forgery:
    """Changes the last true answer that is suitable."""
    return named(name, lambda record: change(last_call(record, path, lambda call: holds(call.answer)).answer))


def lost_sighting(record: Record) -> None:
    muster, ended = last_call(record, "/v1/muster", lambda call: call.answer["roll_calls"]), History(record).ended.at
    unseen = next(it["person"] for it in muster.answer["people"] if not it["accounted"])
    knowing = copy.deepcopy(muster)
    knowing.node = "a new node"
    fields = {"path": "/v1/transfers", "body": {"people": [unseen]}, "status": 200, "follows": 2**62}
    record.notes += [knowing, Note(kind="declared", node=knowing.node, sent=ended + 1, at=ended + 2, **fields)]


def accounted_after_a_later_lock(record: Record) -> None:
    person = {"person": TECHNICIANS[0], "accounted": True, "locks": [{"turbine": "T1"}]}
    muster = "/v1/muster", 200, {"current": True, "people": [person], "roll_calls": ["one"]}, None
    story(
        "", [STRING, LOCK | {"agreed_time": "2001-01-01T00:00:00Z"}], ("/v1/status", 200, {"position": 2}, None), muster
    )(record)
    for at, path in enumerate(["/v1/roll-calls", "/v1/transfers"]):
        fields = {"path": path, "body": {"people": TECHNICIANS[:1]}, "status": None, "follows": 0}
        record.notes.append(Note(kind="declared", node="p001", sent=at, at=at + 0.5, **fields))


PERMIT = "/v1/lockouts/T1/permit", 200, {"crew": "C0", "people": []}, None
BOARDING = "/v1/lockouts/T1/boarding", 200, PERMIT[2], {"locks": [{"signing": {"person": TECHNICIANS[0]}}]}
CARRIED = "/v1/decisions", 102, {}, {"kind": "lock_on", "lockout": "id 1", "reason": "boarding 1"}
EXTENDED = [
    CREW | {"kind": "lockout_and_dispatch"},
    {"kind": "extend", "turbine": "T1", "agreed_time": "2001-01-01T00:00:00Z", "due_in_s": 60},
]
STILL_DUE = {"turbine": "T1", "dispatch": {"crew": "C0", "due": "2001-01-01T00:00:00Z"}, "locks": []}
SENT = CREW | {"reason": "saved"}
FAILED = "/v1/status", 200, {"position": 1, "disk_failure": "it is full"}, None
ALARM = {"id": "forged", "acknowledged": None, "ended_at": None, "needs_acknowledgement": False}
NO_ALARMS = "/v1/alarms", 200, {"current": True, "alarms": [], "raised": []}, None

GALE_FORGERIES = {
    gale.new_kinds_keep_the_rules: [
        story("a crew under a stop of another part", [STRING, STOP, CREW]),
        story("one crew in two places", [STRING, CREW, CREW | {"kind": "lockout_and_dispatch", "turbine": "T9"}]),
        story("two groups with one part", [STRING | {"group": "S1"}, STRING | {"group": "S2"}]),
        story("a release beside a lock", [STRING, LOCK, {"kind": "release", "turbine": "T0"}]),
        story("a supervisor's resume", [STOP, {"kind": "resume", "stop": STOP["id"]}]),
        story("a word that names no bar of another part", [STRING, BAR, WORDS[1]]),
        story("a lock that a stop refuses", [STRING, STOP, LOCK | {"status": "refused", "code": "work_stopped"}]),
        story("a stop that expires", [STOP | {"expires_at": "2001-01-01T00:00:00Z"}]),
    ],
    gale.lists_follow_the_new_kinds: [
        changed("a lost lockout", "/v1/lockouts", lambda it: it["lockouts"], lambda it: it["lockouts"].pop()),
        story("a stop that lapses", [STOP], listing([STOP])),
        story("an extension that is ignored", EXTENDED, listing(EXTENDED, lockouts=[STILL_DUE])),
    ],
    gale.safe_means_every_part_and_no_stop: [
        *falsely_safe("a stop of another part", [*SAFE, STOP]),
        *falsely_safe("a part with no word", SAFE[:-1]),
        *falsely_safe("a part that is barred", [*SAFE, BAR, WORDS[0] | {"after": len(SAFE) + 1}]),
        *falsely_safe("a part that is released", [*SAFE, {"kind": "release", "turbine": "T0"}]),
        story("a pending stop", SAFE, listing(SAFE, stops=[{"group": None, "pending": True}])),
        story("a boarding whose permit lacks its person", SAFE, BOARDING),
    ],
    gale.pending_stops_and_bars_hold: [
        story("safe under its own stop", SAFE, saving(STOP), listing(SAFE, stops=[{"id": "pending"}])),
        story("a permit under its own stop", SAFE, saving(STOP), PERMIT),
        story("its own stop is forgotten", SAFE, saving(STOP), listing(SAFE, safe_to_board=[])),
        story("safe beside its own bar", SAFE, saving(BAR), listing(SAFE)),
    ],
    gale.boarding_hangs_no_early_lock: [
        story("a lock before the word", [STRING, CREW, LOCK | {"reason": "boarding 1"}], CARRIED),
        story(
            "a lock under a stop",
            [*SAFE, STOP, LOCK | {"reason": "boarding 1"}],
            saving(WORDS[1] | {"lockout": "id 1"}),
            CARRIED,
        ),
    ],
    gale.a_failed_disk_calls_no_new_crew_safe: [
        story("a new crew", [STRING, SENT, *WORDS], FAILED, saving(SENT), listing(SAFE), FAILED),
    ],
    gale.people_at_risk_are_paged: [
        story("a crew under a stop with no alarm", [*SAFE, STOP], NO_ALARMS),
        story("a crew beside a bar with no alarm", [*SAFE, BAR], NO_ALARMS),
        changed("a silent alarm", "/v1/alarms", bool, lambda it: it["raised"].append(ALARM)),
        changed(
            "an unsigned acknowledgement",
            "/v1/alarms",
            bool,
            lambda it: it["raised"].append(ALARM | {"acknowledged": {"by": CONTROLLERS[0]}}),
        ),
    ],
    gale.the_muster_is_true: [
        changed(
            "a person whom nobody saw",
            "/v1/muster",
            bool,
            lambda it: it["people"].append({"person": "nobody", "accounted": True, "locks": []}),
        ),
        story(
            "a lock that is left out",
            [STRING, LOCK],
            ("/v1/muster", 200, {"current": True, "people": [], "roll_calls": []}, None),
        ),
        lost_sighting,
        accounted_after_a_later_lock,
    ],
}
