"""People's signatures, keys and passkeys, the register, and the alarms."""

import base64
import hashlib
import json

from boarding import alone, grant, send_crew, their_platform
from faults import FINAL_WITHIN_S
from people import CONTROLLERS, SUPERVISORS, TECHNICIANS, story_crew, story_turbine

from .common import comes_to, is_safe, lockouts, verdict

PRESENT, VERIFIED = 1, 4


def draft(node, **request):
    return node.call("POST", "/v1/drafts", body={"reason": f"draft {next(node.tags)}", **request}).answer


def sign(node, draft, person, **signature):
    """The decision that it comes to, if any."""
    signature = signature or {"signature": node.people.sign(person, draft)}
    return node.call("POST", f"/v1/drafts/{draft['id']}/signatures", body={"person": person, **signature}).answer.get(
        "decision"
    )


def outcome(node, id):
    return id and node.get(f"/v1/decisions/{id}", wait=9).get("status")


def signatures(trial, here, there):
    probe, person = trial.record.probe, TECHNICIANS[0]
    turbine, lockout, _ = send_crew(trial, here)
    request = {"kind": "lock_on", "lockout": lockout, "person": person, "reason": "one request"}
    there.get("/v1/lockouts")
    first = draft(here, **request)
    signature = here.people.sign(person, first)
    probe(
        "signatures",
        "it serves at another node",
        sign(there, draft(there, **request), person, signature=signature),
        None,
    )
    probe(
        "signatures",
        "it serves another person",
        sign(here, draft(here, **request | {"person": TECHNICIANS[1]}), TECHNICIANS[1], signature=signature),
        None,
    )
    lock = sign(here, first, person, signature=signature)
    probe("signatures", "it serves its own draft", outcome(here, lock), "final")
    probe(
        "signatures",
        "it takes the lock off",
        sign(here, draft(here, kind="lock_off", lock=lock), person, signature=signature),
        None,
    )
    grant(trial, here, kind="lock_off", lock=lock, by=[person])
    sign(here, first, person, signature=signature)
    probe(
        "signatures", "it serves a second time", sign(here, draft(here, **request), person, signature=signature), None
    )
    probe("signatures", "who then has a lock on", lockouts(there)[turbine][2], [])


def keys(trial, here, there):
    fleet, probe, person = trial.fleet, trial.record.probe, TECHNICIANS[1]
    turbine, lockout, dispatch = send_crew(trial, here)
    lock = grant(trial, here, kind="lock_on", lockout=lockout, person=person, by=[person])
    grant(trial, here, kind="revoke", person=person, by=CONTROLLERS[:1])
    probe("keys", "a revoked person's lock", lockouts(there)[turbine][2], [person])
    probe("keys", "a clear over it", verdict(here, here.propose(kind="clear", dispatch=dispatch)), "lock_on")
    probe(
        "keys",
        "the revoked key takes it off",
        verdict(here, here.propose(kind="lock_off", lock=lock, by=[person])),
        "bad_signature",
    )
    key, passphrase = trial.folder / "new.key", {"TIDEWATCH_PASSPHRASE": "a long passphrase"}
    fleet.command("new", "person", key, **passphrase).check_returncode()

    def enrol(node, controllers):
        files = [key, *(fleet.folder / f"people/{name}.key" for name in controllers)]
        signers = [word for file in files for word in ("--key", file)]
        node.get("/v1/lockouts")
        return fleet.command(
            "register", "enrol", person, f"{key}.pub", *signers, "--wait", 5, at=node, **passphrase
        ).returncode

    probe("keys", "a key is enrolled with no offer", enrol(there, CONTROLLERS[:2]), 1, 3)
    probe("keys", "it is offered", fleet.command("register", "offer", person, f"{key}.pub", at=here).returncode, 0)
    probe("keys", "it is enrolled at that same node", enrol(here, CONTROLLERS[:2]), 3)
    probe("keys", "at another, by one controller", enrol(there, CONTROLLERS[:1]), 4)
    probe("keys", "and by two", enrol(there, CONTROLLERS[:2]), 0)
    probe(
        "keys",
        "the new key takes the lock off",
        fleet.command("lock-off", turbine, "--key", key, at=there, **passphrase).returncode,
        0,
    )


PAGE = "http://sign.localhost:7399"


def passkeys(trial, here, there):
    from cryptography.hazmat.primitives import hashes, serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    def text(data):
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    def touch(draft, origin=PAGE, domain="sign.localhost", flags=PRESENT | VERIFIED, kind="webauthn.get", words=None):
        challenge = bytes.fromhex(draft["id"])
        if domain != "localhost":
            lines = b"".join(hashlib.sha256(line.encode()).digest() for line in words or draft["words"])
            challenge = hashlib.sha256(challenge + lines).digest()
        asked = {"type": kind, "challenge": text(challenge), "origin": origin}
        client = json.dumps(asked, separators=(",", ":")).encode()
        data = hashlib.sha256(domain.encode()).digest() + bytes([flags, 0, 0, 0, 0])
        signature = secret.sign(data + hashlib.sha256(client).digest(), ec.ECDSA(hashes.SHA256()))
        return {"authenticatorData": text(data), "clientDataJSON": text(client), "signature": text(signature)}

    probe, person, secret = trial.record.probe, TECHNICIANS[2], ec.generate_private_key(ec.SECP256R1())
    point = secret.public_key().public_bytes(serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint)
    about = {"person": person, "key": f"passkey:{point.hex()}"}
    grant(trial, here, kind="offer_key", **about)
    turbine, lockout, _ = send_crew(trial, there)
    enrolment = draft(there, kind="enrol", **about)
    sign(there, enrolment, person, passkey=touch(enrolment))
    probe(
        "passkeys",
        "one is enrolled",
        outcome(there, [sign(there, enrolment, name) for name in CONTROLLERS[:2]][-1]),
        "final",
    )
    lock = draft(there, kind="lock_on", lockout=lockout, person=person)
    wrongs = [
        {"origin": origin, "domain": domain}
        for origin in ("https://example.com", "https://notlocalhost", "https://localhost.example.com")
        for domain in ("localhost", "sign.localhost")
    ]
    for wrong in [
        *wrongs,
        {"domain": "example.com"},
        {"origin": "http://localhost:7401"},
        {"words": ["Something else."]},
        {"flags": PRESENT},
        {"flags": VERIFIED},
        {"kind": "webauthn.create"},
    ]:
        probe("passkeys", f"it counts with {wrong}", sign(there, lock, person, passkey=touch(lock, **wrong)), None)
    probe("passkeys", "it counts for another draft", sign(there, lock, person, passkey=touch(enrolment)), None)
    hung = sign(there, lock, person, passkey=touch(lock))
    probe("passkeys", "unlocked on the signing page", outcome(there, hung), "final")
    probe("passkeys", "who then has a lock on", lockouts(here)[turbine][2], [person])
    off = draft(there, kind="lock_off", lock=hung)
    at_a_console = touch(off, "http://localhost:7401", "localhost")
    probe("passkeys", "a console takes a lock off", sign(there, off, person, passkey=at_a_console), None)


def register(trial, here, there):
    def probe(what, wanted, **request):
        trial.record.probe("roles", what, verdict(here, here.propose(**request)), *wanted.split())

    number = next(trial.stories)
    turbine, crew, spare = story_turbine(number), story_crew(number), story_turbine(next(trial.stories))
    probe("a technician locks out", "not_supervisor", kind="lockout", turbine=turbine, by=TECHNICIANS[3:4])
    lockout = grant(trial, here, kind="lockout", turbine=turbine)
    grant(trial, here, kind="dispatch", lockout=lockout, crew=crew)
    grant(trial, here, kind="lock_on", lockout=lockout, person=TECHNICIANS[3], by=TECHNICIANS[3:4])
    override = {"kind": "override", "lockout": lockout, "remove": TECHNICIANS[3:4]}
    probe("supervisors override", "not_controller", **override, by=SUPERVISORS[:2])
    probe(
        "a technician revokes another",
        "not_controller not_owner",
        kind="revoke",
        person=TECHNICIANS[3],
        by=TECHNICIANS[4:5],
    )
    in_use = [("turbines", turbine), ("crews", crew), ("people", SUPERVISORS[0]), ("people", TECHNICIANS[3])]
    for table, name in in_use:
        probe(
            f"{name} is removed, and in use",
            "unsound_register",
            kind="register",
            changes={f"remove_{table}": [name]},
            by=CONTROLLERS[:2],
        )
    change = {"kind": "register", "changes": {"remove_turbines": [spare]}}
    probe("supervisors change the register", "not_controller", **change, by=SUPERVISORS[:2])
    probe("controllers remove an idle turbine", "final", **change, by=CONTROLLERS[:2])
    for request in {"kind": "lockout", "turbine": spare}, {"kind": "dispatch", "lockout": lockout, "crew": "nobody"}:
        trial.record.probe("names", f"{request}, which the register lacks", here.propose(**request).status, 422)


def alarms(trial, here, there):
    fleet, giver, number = trial.fleet, their_platform(trial), next(trial.stories)
    turbine, vessel = story_turbine(number), fleet.members[-1]

    def expect(when, *kinds, nodes=fleet.members, within_s=30):
        for node in nodes:

            def raised():
                listed = node.get("/v1/alarms").get("alarms")
                return listed if listed is None else sorted(one["kind"] for one in listed if one["turbine"] == turbine)

            comes_to(trial, "alarms", f"{when}, at {node.name}", raised, sorted(kinds), within_s)

    lockout = grant(trial, giver, kind="lockout", turbine=turbine)
    giver.outcome(giver.say(turbine, lockout, isolated=True), FINAL_WITHIN_S)
    dispatch = grant(trial, here, kind="dispatch", lockout=lockout, crew=story_crew(number))
    expect("while all is well")
    with alone(trial, [vessel]):
        expect("with the crew's vessel cut off", "vessel_dark", nodes=fleet.others([vessel]))
    expect("once it is back")
    with alone(trial, [giver]):
        expect("with its platform cut off", "isolation_unknown", nodes=fleet.others([giver]), within_s=60)
        for node in fleet.others([giver]):
            trial.record.probe("silence", f"safe to board at {node.name}", is_safe(node, turbine), False)
    expect("once its platform is back")
    comes_to(trial, "silence", "safe again, with no new word", lambda: is_safe(vessel, turbine), True, 30)
    giver.say(turbine, lockout, isolated=False)
    expect("after a retraction", "not_isolated")
    relief = grant(trial, here, kind="relieve", dispatch=dispatch, crew=story_crew(next(trial.stories)), due_in_s=2)
    expect("once the crew's time is up", "not_isolated", "overdue")
    grant(trial, here, kind="clear", dispatch=relief)
    expect("once it has left")


def persons(trial):
    for story in signatures, keys, passkeys, register, alarms:
        trial.say(story.__name__)
        story(trial, *trial.chance.sample(trial.fleet.members, 2))
