"""A probe is one experiment of a story, noted with its outcome and those that the promise allows."""

from types import SimpleNamespace as Note

from . import always, check

# The promises of PROMISES.md that each kind of probe tries.
PROMISES = {
    "access": "M8 O8 S1",
    "admitted": "M5 M7",
    "backup": "K5",
    "burst": "O14",
    "deleted": "O6 O7",
    "expelled": "B10 B11",
    "flood": "D18",
    "flushed": "B1 K1",
    "limits": "O5 O21",
    "membership": "M5 M11",
    "mended": "K2",
    "new key": "M9",
    "pending": "B8",
    "permit": "L8",
    "portable": "D22",
    "progress": "D17",
    "rejoined": "B9 D17",
    "repeated": "B19 B21",
    "replaced": "O3 O7 O9",
    "retired key": "B3 O20",
    "returned": "B22 O4 O10",
    "saved": "B3",
    "settled": "D5 O13",
    "shares": "S2",
}
# These are about the run at full size itself.
OF_FULL_SIZE = {"power": "", "timetable": ""}
# Those that each site must try.
OF_SITES = {
    "refounding": {"refounded": "M13"},
    "upgrade": {"upgraded": "K7", "new rules": "M14"},
    "node by node": {"upgraded": "K7", "moved up": "K7", "new rules": "M14"},
    "mqtt": {"plant's state": "T4", "plant's word": "T5"},
    "opcua": {"plant's reading": "T3", "plant's state": "T4", "plant's word": "T5", "sessions": "T6"},
    "retention": {"retained": "B23 K3 O17"},
    "persons": {
        "signatures": "L3",
        "keys": "L9",
        "passkeys": "L10",
        "roles": "L11",
        "alarms": "L12",
        "names": "D15",
        "silence": "L13",
    },
    "office": {
        "names": "D15",
        "commands": "T2",
        "terminal": "T1",
        "motions": "M6",
        "stewards": "M12",
        "second process": "K6",
        "secrets": "S6",
        "steward's key": "S8",
        "no liar": "S9",
        "doctor": "T7",
        "described": "T8",
        "streams": "O18",
        "readings": "O19",
        "flushed elsewhere": "O12",
        "damage": "K4",
        "new machine": "M10",
        "brief link": "C10",
    },
    "liars": {"liars": "M4", "forgers": "D19", "misled": "C12", "forkers": "M2", "relays": "O22"},
    "captured": {"one fleet": "S5", "surrounded": "C13", "flooded": "M15", "old keys": "M3"},
    "narrows": {"follower": "C9", "stuck telemetry": "O15", "absence": "O16", "epochs": "C11"},
    "demo": {"demo": "T9"},
    "worksite": {"person's word": "L14", "proved dead": "L15", "stray locks": "L16", "plant's false": "L19"},
    "control_room": {"paged": "T10", "mustered": "T11"},
    "amnesia": {"tickets": "O23", "doubt": "O24"},
    "clocks": {"clocks": "D24"},
    "interests": {"delayed": "O25", "urgent": "O26"},
    "historian": {"exported": "O27"},
    "gale": {"stopped": "L20", "resumed": "L21 L22"},
    "guests": {"guest": "C9", "host": "C16"},
}


def of_kind(kind, promises):
    """A check of those probes, and its forgery."""

    @check(promises, only=always)
    def holds(history):
        for probe in history.each(probe for probe in history.of("probe") if probe.promise == kind):
            if probe.got not in probe.wanted:
                yield f"at {probe.at:.0f} s, {probe.what}: {probe.got}, not {probe.wanted}"

    def other_outcome(record):
        last = [probe for probe in record.of("probe") if probe.promise == kind][-1]
        record.notes[:] = record.of("run") + record.of("ended")
        record.notes.append(Note(**vars(last) | {"got": "another outcome"}))

    holds.__name__, holds.__doc__ = f"probe: {kind}", ""
    return holds, [other_outcome]


def checks(history):
    """One for each kind that was tried, or that should have been."""
    due = PROMISES if history.is_whole else OF_SITES.get(history.site, {})
    kinds = {probe.promise for probe in history.of("probe")} | set(due)
    return [of_kind(kind, (PROMISES | OF_FULL_SIZE | due)[kind]) for kind in sorted(kinds)]
