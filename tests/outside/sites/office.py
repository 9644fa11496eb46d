"""What an operator does by hand: commands, motions, secrets, a replaced machine, and following readings."""

import contextlib
import json
import os
import re
import shutil
import time
from datetime import datetime, timedelta, timezone

from boarding import alone, grant, send_crew
from checks.currency import NOTICE_S
from client import NO_ANSWER, until
from faults import FINAL_WITHIN_S, await_mending, damage, lose, spoil, stopped
from membership import approve, move

from .common import Program, comes_to, lockouts, order, save, value, verdict

# Where docs/reference/observed-state.md says "about four".
FLUSHED_ELSEWHERE_S = 5
LINK_S, DARK_S = 20, 35


@contextlib.contextmanager
def other_addresses(node, api_host="127.9.0.2"):
    """So that a second process is not refused for its ports."""
    config = node.folder / "config.toml"
    text = config.read_text()
    config.write_text(text.replace(node.peer, "127.9.0.1:7500").replace(node.address, f"{api_host}:7501"))
    yield
    config.write_text(text)


def names(trial, here, there):
    probe = trial.record.probe
    lockout, other = (grant(trial, here, kind="lockout", turbine=name) for name in ("T042", "T420"))
    grant(trial, here, kind="dispatch", lockout=lockout, crew="C3")
    there.get("/v1/lockouts")
    for name in "t042", "T42", "t-42", "T_0042", "T 042", "T.0.42":
        probe(
            "names",
            f"a lockout of {name}, beside T042",
            verdict(there, there.propose(kind="lockout", turbine=name)),
            "turbine_locked",
        )
    for name in "c3", "C-03":
        call = there.propose(kind="dispatch", lockout=other, crew=name)
        probe("names", f"a dispatch of {name}, beside C3", verdict(there, call), "crew_busy")


def commands(trial, here, there):
    def expect(what, code, *words, at=here):
        done = trial.fleet.command(*words, at=at)
        trial.record.probe("commands", f"{what}: {done.stdout} {done.stderr}", done.returncode, *code)
        return done.stdout + done.stderr

    expect("a lockout", [0], "lockout", "M1")
    expect("its rival", [3], "lockout", "M1", at=there)
    expect("another lockout", [0], "lockout", "M4")
    meant = here.get("/v1/lockouts/M4")["lockout"]["id"][:12]
    with alone(trial, [here]):
        until(lambda: here.get("/v1/status")["state"] != "live", NOTICE_S)
        expect("a lockout in a cut", [4], "lockout", "M2", "--wait", 2)
        expect("a rival of that, which wins", [0], "lockout", "M2", at=there)
        said = expect("a release by name in a cut", [4], "release", "M4", "--wait", 2)
        trial.record.probe("commands", "it says what the name meant", f"M4 means the lockout {meant}" in said, True)
        expect("the lockouts in a cut", [1], "lockouts")
        pending = here.get_all("/v1/pending", "pending", stale="true")
        kinds = sorted(one["kind"] for one in pending)
        trial.record.probe("commands", "what those proposed", kinds, ["lockout", "release"])
    ids = {one["kind"]: one["id"] for one in pending}
    expect("a wait for the one that lost", [3], "wait", ids["lockout"])
    expect("a wait for the release", [0], "wait", ids["release"])
    trial.recover()
    expect("a release by name", [0], "release", "M1")
    save(there, {"key": "fleet/text", "set": "\x1b]0;title\x07\x9b2J"})
    there.propose(kind="lockout", turbine="M3", reason="\x1b[2J\x07\x9b2J\rfree")
    until(lambda: value(here, "fleet/text"), FINAL_WITHIN_S)
    for words in ["log"], ["log", "--csv"], ["lockouts"], ["observed", "list", "fleet/"]:
        printed = expect(" ".join(words), [0], *words)
        trial.record.probe(
            "terminal", f"others' control characters in {words}", sorted(set(printed) & set("\x1b\x07\x9b")), []
        )


def motions(trial, here, there):
    fleet, probe = trial.fleet, trial.record.probe

    def code_of(*act):
        code = move(trial, here, "--reason", "a trial", *act)
        return here.get_all("/v1/order", "entries")[-1]["code"] if code == 3 else code

    def weights():
        return [member["weight"] for member in here.get("/v1/members").get("members", [])]

    before = weights()
    probe("motions", "one that moves over a third", code_of("weight", there.name, sum(before)), "too_much_weight")
    motion = approve(trial, here, "weight", there.name, before[0] * 2)
    probe(
        "motions",
        "one at another member than it names",
        fleet.command("motion", "propose", motion, at=there).returncode,
        1,
        3,
    )
    probe("motions", "the weights after those", weights(), before)
    probe("motions", "the same at its own", fleet.command("motion", "propose", motion, at=here).returncode, 0)
    probe("motions", "one that takes it back", code_of("weight", there.name, before[0]), 0)
    trial.recover()
    fleet.command("motion", "propose", motion, at=here)
    comes_to(trial, "motions", "the weights once the first is proposed again", weights, before)

    turbine, lockout, dispatch = send_crew(trial, there)
    probe("stewards", "an override with a crew aboard", code_of("override", lockout), "crew_aboard")
    probe("stewards", "a handover", code_of("handover", lockout, here.name), 0)
    probe("stewards", "the grants after those", lockouts(there)[turbine], [lockout, dispatch, []])
    probe("stewards", "an override of the dispatch", code_of("override", dispatch), 0)
    there.get("/v1/lockouts")
    probe(
        "stewards",
        "a release by the old holder",
        verdict(there, there.propose(kind="release", lockout=lockout)),
        "not_holder",
    )
    probe("stewards", "and by the new", verdict(here, here.propose(kind="release", lockout=lockout)), "final")


def secrets(trial, here, there):
    fleet, probe, run = (
        trial.fleet,
        trial.record.probe,
        [trial.fleet.programs / "tidewatch", "run", "--dir", here.folder],
    )
    with other_addresses(here):
        probe("second process", "one on a folder that is in use", Program(trial, *run).exit_code(10), 1)
    probe("second process", "the first goes on", verdict(here, here.lock_out_unused_turbine()), "final")
    with stopped([here]), other_addresses(here, api_host="0.0.0.0"):
        probe("secrets", "a start with plain HTTP beyond loopback", Program(trial, *run).exit_code(10), 1)
    trial.recover()
    holding = [
        str(path)
        for path in here.folder.rglob("*")
        if path.is_file() and here.token.removeprefix("tw_").encode() in path.read_bytes()
    ]
    probe("secrets", "files that hold its token", holding, [])
    probe(
        "secrets",
        "who else may read the tokens and the key",
        [(here.folder / name).stat().st_mode & 0o77 for name in ("tokens.json", "node.key")],
        [0, 0],
    )
    metrics = (
        here.using(None)
        .call("GET", "/metrics", read=lambda response: {"text": response.read().decode()})
        .answer["text"]
    )
    probe(
        "secrets",
        "names in the metrics",
        [name for name in ["tidewatch_", "T042", "C3", *fleet.names()] if name in metrics],
        ["tidewatch_"],
    )

    key, motion = trial.folder / "steward.key", approve(trial, here, "weight", there.name, 1, stewards=())
    fleet.command("new", "steward", key, TIDEWATCH_PASSPHRASE="a long and right passphrase").check_returncode()
    probe("steward's key", "its first line", key.read_text().splitlines()[0], "-----BEGIN ENCRYPTED PRIVATE KEY-----")
    travelling = [
        fleet.genesis,
        motion,
        approve(trial, here, "weight", there.name, 1),
        here.folder / "successions.json",
    ]
    keys = [path.read_text().strip() for path in [here.folder / "node.key", *fleet.folder.glob("stewards/*.key")]]
    probe(
        "steward's key",
        "files that travel with a secret key",
        [path.name for path in travelling if any(one in path.read_text() for one in keys)],
        [],
    )
    programs = [
        name for name in ("tidewatch", "tidewatch-lab") if b"fork-attestation" in (fleet.programs / name).read_bytes()
    ]
    probe("no liar", "programs that know a liar by name", programs, ["tidewatch-lab"])


def doctor(trial, here, there):
    node = next(node for node in trial.fleet.members if node.is_mounted)

    def examine():
        done = trial.fleet.command("doctor", "--dir", node.folder)
        return done.returncode, set((done.stdout + done.stderr).lower().splitlines())

    def expect(fault, word):
        code, lines = examine()
        said = [line for line in lines - when_well if word in line]
        trial.record.probe(
            "doctor", f"with {fault} it fails, and says so: {lines - when_well}", [code, bool(said)], [1, True]
        )

    _, when_well = examine()
    (node.folder / "node.key").chmod(0o644)
    expect("a key that all may read", "node.key")
    (node.folder / "node.key").chmod(0o600)
    trial.record.note("fill", node=node.name)
    node.fill_disk()

    def has_alarm():
        save(node, {"key": f"{node.name}/filler", "set": os.urandom(2000).hex()})
        return bool(node.get("/v1/status").get("disk_failure"))

    comes_to(trial, "doctor", "a node that can save nothing says so", has_alarm, True)
    expect("a full disk", "disk")
    node.free_disk()
    await_mending(trial, node)


def described(trial, here, there):
    """Each route that this site has used is in `/openapi.json`, with every field of its answers."""
    document = here.get("/openapi.json")

    def fields_of(schema):
        schema = document["components"]["schemas"][schema["$ref"].split("/")[-1]] if "$ref" in schema else schema
        return set(schema.get("properties", [])).union(
            *map(fields_of, schema.get("allOf", []) + schema.get("oneOf", []))
        )

    lacking = set()
    for call in trial.record.of("call"):
        if call.status in (200, 202) and call.path.startswith("/v1") and not call.path.endswith("/stream"):
            routes = [route for route in document["paths"] if re.fullmatch(re.sub(r"{\w+}", "[^/]+", route), call.path)]
            answers = document["paths"][routes[0]][call.method.lower()]["responses"] if routes else {}
            body = answers.get(str(call.status), {}).get("content", {}).get("application/json", {})
            lacking |= {
                f"{call.method} {routes}: {field}" for field in call.answer.keys() - fields_of(body.get("schema", {}))
            }
    trial.record.probe("described", "fields that were given, and are not described", sorted(lacking), [])


def follow(node, last_id=None, seconds=3, meanwhile=lambda: None):
    """The events of the observed stream as (id, kind, key), and whether it ended by itself."""

    def read(response):
        meanwhile()
        events, event, deadline = [], {}, time.monotonic() + seconds
        with contextlib.suppress(*NO_ANSWER):
            while time.monotonic() < deadline and (line := response.readline().decode()):
                field, _, text = line.strip().partition(":")
                event[field] = text.strip()
                if not line.strip():
                    events += (
                        [[event.get("id"), event.get("event"), json.loads(event["data"]).get("key")]]
                        if "data" in event
                        else []
                    )
                    event = {}
        return {"events": events, "has_ended": time.monotonic() < deadline}

    headers = {"Last-Event-ID": last_id} if last_id else {}
    return node.call("GET", "/v1/observed/stream", {"prefix": "fleet/followed/"}, headers=headers, read=read).answer


def streams(trial, here, there):
    probe, keys = trial.record.probe, [f"fleet/followed/{number}" for number in range(4)]

    def write(keys):
        for key in keys:
            save(there, {"key": key, "set": 1})
            until(lambda: value(here, key), FINAL_WITHIN_S)

    first = follow(here, meanwhile=lambda: write(keys[:1]))["events"]
    probe("streams", "a subscriber gets", [key for _, _, key in first if key], keys[:1])
    write(keys[1:3])
    second = follow(here, first[-1][0])["events"]
    probe("streams", "when it resumes it gets", [key for _, _, key in second if key], keys[1:3])
    write(keys[3:])
    with stopped([here]):
        pass
    trial.recover()
    until(lambda: value(here, keys[0]), FINAL_WITHIN_S)
    probe(
        "streams",
        "and across a restart",
        [kind for _, kind, _ in follow(here, second[-1][0])["events"]][:1],
        ["lagged"],
    )
    viewer = here.using(trial.fleet.issue_token(here, "vera", "viewer"))
    ended = follow(
        viewer, seconds=8, meanwhile=lambda: trial.fleet.command("token", "revoke", "vera", "--dir", here.folder)
    )
    probe("access", "a revoked token's stream ends", ended["has_ended"], True)


def readings(trial, here, there):
    key, measured = f"{here.name}/rpm", datetime.now(timezone.utc).replace(microsecond=0) - timedelta(seconds=5)
    reading = {"quality": "uncertain", "unit": "rpm"}
    save(here, {"key": key, "set": 11.4, "source_time": measured.isoformat(), "stale_after_s": 20, **reading})

    def shown():
        one = value(there, key)
        is_dated = bool(one) and datetime.fromisoformat(one["source_time"].replace("Z", "+00:00")) == measured
        return {field: one.get(field) for field in ("value", "stale", *reading)} | {"is_dated": is_dated}

    wanted = reading | {"value": 11.4, "is_dated": True}
    comes_to(trial, "readings", "a reading at another node", shown, wanted | {"stale": False}, 10)
    time.sleep(max(0, 21 - (datetime.now(timezone.utc) - measured).total_seconds()))
    trial.record.probe("readings", "once its source is quiet", shown(), wanted | {"stale": True})

    save(here, {"key": key, "set": 12.5})
    time.sleep(FLUSHED_ELSEWHERE_S)
    with stopped(trial.fleet.members):
        spoil(trial, here, lose)
    trial.recover()
    comes_to(
        trial,
        "flushed elsewhere",
        "an update, after all were killed and its disk was lost",
        lambda: value(there, key).get("value"),
        12.5,
    )


def tear(trial, node):
    for path in node.data.glob("*.log"):
        with open(path, "ab") as log:
            log.write(path.read_bytes()[-100:-40])


def disks(trial, here, there):
    def holdings(node):
        values = until(lambda: node.get_all("/v1/observed", "values", prefix=""), FINAL_WITHIN_S) or []
        return [order(node), lockouts(node), {one["key"]: one["value"] for one in values}]

    with alone(trial, [here]):
        lockout = here.lock_out_unused_turbine()
        save(here, {"key": f"{here.name}/untorn", "set": True})
        with stopped([here]):
            tear(trial, here)
    trial.recover()
    trial.record.probe("damage", "a lockout that only a torn log held", verdict(here, lockout), "final")
    comes_to(trial, "damage", "and an update", lambda: value(there, f"{here.name}/untorn").get("value"), True)
    time.sleep(FLUSHED_ELSEWHERE_S)
    with stopped([here]):
        spoil(trial, here, damage)
    trial.recover()
    comes_to(trial, "damage", "what a damaged node holds", lambda: holdings(here), holdings(there), 120)


def machine(trial, here, there):
    """A platform is destroyed, and a new one takes its name."""
    fleet, probe = trial.fleet, trial.record.probe
    node = next(node for node in fleet.others([there]) if not node.is_mounted and not node.is_vessel)
    via, card = next(one for one in fleet.others([node]) if not one.is_vessel), node.folder / "card.json"
    turbine, lockout, dispatch = send_crew(trial, node)
    with stopped([node]):
        shutil.rmtree(node.folder)
        fleet.command(
            "new", "node", node.name, "--dir", node.folder, "--peer", node.peer, "--api", node.address
        ).check_returncode()
        probe("new machine", "it is given the name", move(trial, via, "rotate", node.name, card), 0)
        joined = fleet.command("join", "--dir", node.folder, "--genesis", fleet.genesis, "--via", via.peer)
        probe("new machine", f"it joins {joined.stderr}", joined.returncode, 0)
        node.token = fleet.issue_token(node, "trial", "operator")
    trial.recover()
    probe("new machine", "its grants", lockouts(node)[turbine], [lockout, dispatch, []])
    probe("new machine", "it clears its crew", verdict(node, node.propose(kind="clear", dispatch=dispatch)), "final")


def brief_links(trial, here, there):
    vessel, office = trial.fleet.members[-1], trial.fleet.members[0]
    with alone(trial, [vessel]):
        time.sleep(DARK_S)
        theirs, ours = vessel.lock_out_unused_turbine(), office.lock_out_unused_turbine()
        save(vessel, {"key": f"{vessel.name}/position", "set": "at sea"})
    time.sleep(LINK_S)
    with alone(trial, [vessel]):
        known = [
            node.get(f"/v1/decisions/{one.answer['id']}", stale="true").get("status")
            for node in (vessel, office)
            for one in (theirs, ours)
        ]
        trial.record.probe("brief link", "what each side knows of the two lockouts", known, ["final"] * 4)
        trial.record.probe(
            "brief link", "the vessel's state", value(office, f"{vessel.name}/position").get("value"), "at sea"
        )


def office(trial):
    for story in names, commands, motions, secrets, doctor, streams, readings, disks, machine, brief_links, described:
        trial.say(story.__name__)
        story(trial, *trial.chance.sample(trial.fleet.members, 2))
        trial.recover()
