"""People's word on a turbine, their locks, and what the record says of them. docs/reference/locks.md has the promises.

python3 people.py BIN_DIR [CASE...]
"""

import base64
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time

import boarding_cases
import bridges
import edges
from edges import until, within

CASES = {}
PAGE = "http://sign.localhost:7399"
REGISTER = {
    **edges.REGISTER,
    "people.csv": "name,full_name,role,crew,key\nada,Ada Okafor,technician,C3,\nsam,Sam,supervisor,C3,\n"
    "dag,Dag,technician,C4,\nsue,Sue,supervisor,C4,\ncat,Cat,controller,,\ncy,Cy,controller,,\n",
}


def case(story):
    CASES[story.__name__] = story
    return story


def keys(*people):
    return [word for person in people for word in ("--key", f"fleet/people/{person}.key")]


def found(site, *flags):
    """Five nodes, so that one can be lost. T042 needs the word of p001, and T043 and T044 need none."""
    addresses = [{"peer": f"{site.block}.{n}:7400", "api": f"{site.block}.{n}:7401"} for n in range(1, 6)]
    (site.dir / "addresses.json").write_text(json.dumps(addresses))
    (site.dir / "register").mkdir()
    for name, text in REGISTER.items():
        (site.dir / "register" / name).write_text(text)
    layout = "--nodes", 5, "--addresses", "addresses.json"
    site.must("fleet", "init", "fleet", *layout, "--register", "register", "--domain", "localhost", *flags)
    site.nodes = {it["name"]: it for it in json.loads((site.dir / "fleet/fleet.json").read_text())["nodes"]}
    for name in site.nodes:
        site.start(name)
    for name in site.nodes:
        site.await_live(name)


def isolated(site):
    found(site)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    until("the platform's word", lambda: site.is_safe("T042", "p003"))


def permit(site, turbine, node="p003"):
    status, answer = site.call("GET", f"/v1/lockouts/{turbine}/permit", node=node)
    return json.loads(answer) if status == 200 else None


def post(site, path, body, node="p002"):
    return json.loads(site.call("POST", path, body, node=node)[1])


def alarms(site, node="p003"):
    return sorted(it["kind"] for it in site.get("/v1/alarms", node)["alarms"])


def expect(*checks):
    """Each is what was looked at, what was seen, and what should have been."""
    wrong = [f"{what}: {seen!r}, and not {wanted!r}" for what, seen, wanted in checks if seen != wanted]
    return not wrong, "; ".join(wrong) or f"all {len(checks)} things are as promised"


@case
def a_person_says_not_isolated_while_the_platform_is_dead(site):
    isolated(site)
    site.must("lock-on", "T042", *keys("ada"), node="p002")
    site.end("p001")
    unsigned = site.command("isolated", "T042", "--no-longer", node="p002")
    site.must("isolated", "T042", "--no-longer", *keys("dag"), node="p002")
    seen = site.get("/v1/lockouts/T042", "p003")
    checks = [
        ("with no key", unsigned[0], 0),
        ("after Dag's word", (seen["safe_to_board"], seen["lockout"]["reported_by"]), (False, "dag")),
        ("a permit", permit(site, "T042"), None),
        ("the alarm", "not_isolated" in alarms(site), True),
    ]
    site.start("p001")
    site.await_live("p001")
    word = "isolated", "T042", "--after", seen["lockout"]["retraction"]
    checks.append(("the platform alone is refused", "reported_live" in site.command(*word, node="p001")[1], True))
    site.must(*word, *keys("sam"), node="p001")
    return expect(*checks, ("with a supervisor", within(30, lambda: site.is_safe("T042", "p003")), True))


@case
def a_person_says_not_isolated_on_a_lost_disk_in_a_stall(site):
    """Its register is the founding one, which has neither the lockout nor Dag's new key."""
    isolated(site)
    os.environ["TIDEWATCH_PASSPHRASE"] = "spray over the bow"
    site.must("new", "person", "fleet/people/new.key")
    site.must("register", "offer", "dag", "fleet/people/new.key.pub", node="p002")
    site.must("register", "enrol", "dag", "fleet/people/new.key.pub", *keys("new", "cat", "cy"), node="p003")
    site.end("p005")
    shutil.rmtree(site.dir / "fleet/p005/data")
    others = [site.running[name] for name in site.nodes if name != "p005"]
    for process in others:
        process.send_signal(signal.SIGSTOP)
    site.start("p005")
    until("p005 to answer", lambda: site.get("/v1/status", "p005"))
    code, _ = site.command("isolated", "T042", "--no-longer", "--person", "dag", *keys("new"), "--wait", 2, node="p005")
    for process in others:
        process.send_signal(signal.SIGCONT)
    reporter = within(90, lambda: site.get("/v1/lockouts/T042", "p003")["lockout"]["reported_by"])
    return expect(("it is pending", code, 4), ("once the fleet is back, who has said it", reporter, "dag"))


@case
def a_not_isolated_that_the_order_refuses_is_an_alarm_until_it_is_said_again(site):
    isolated(site)
    bridges.cut(site, "p004")
    row = boarding_cases.TURBINES + "T044,54.3,6.9,p001,true\n"
    boarding_cases.change_register(site, "--remove-turbine", "T044", turbines=row.replace("T044", "W044"))
    code, _ = site.command("isolated", "T044", "--no-longer", *keys("dag"), "--wait", 0, node="p004")
    bridges.heal()
    is_raised = lambda: bool(within(60, lambda: "unheeded" in alarms(site)))
    checks = [("it is pending", code, 4), ("after the cut, the alarm", is_raised(), True)]
    for node in site.nodes:
        site.end(node)
        site.start(node)
        site.await_live(node)
    checks.append(("after a restart", is_raised(), True))
    boarding_cases.change_register(site, turbines=row)
    site.get("/v1/lockouts", "p003")
    checks.append(("once its row is back", "unheeded" in alarms(site), True))
    site.must("isolated", "T044", "--no-longer", *keys("ada"), node="p002")
    site.must("lockout", "T044", *keys("sam"), node="p002")
    checks.append(("whose bar it has", site.get("/v1/lockouts/T044", "p003")["lockout"]["reported_by"], "ada"))
    within(30, lambda: "unheeded" not in alarms(site))
    return expect(*checks, ("once Ada has said it", "unheeded" in alarms(site), False))


@case
def a_plant_gives_its_word_again_once_a_proving_has_lapsed(site):
    edges.isolated_over_mqtt(site)
    boarding_cases.prove_dead(site, "T042", 20)
    look = lambda: site.get("/v1/lockouts/T042/permit", "p003")
    until("a permit on the proving", lambda: look().get("proved_dead"))
    is_back = within(50, lambda: (it := look()).get("isolated") and not it["proved_dead"])
    return expect(("a permit on the plant's word", bool(is_back), True), ("safe", site.is_safe("T042", "p003"), True))


@case
def a_key_that_was_offered_elsewhere_signs_at_a_node_that_lags(site):
    found(site)
    os.environ["TIDEWATCH_PASSPHRASE"] = "spray over the bow"
    site.must("new", "person", "fleet/people/new.key")
    deafness = ["INPUT", "-p", "udp", "-d", f"{site.block}.3", "-j", "DROP"]
    subprocess.run(["iptables", "-A", *deafness], check=True)
    site.must("register", "offer", "dag", "fleet/people/new.key.pub", node="p002")
    threading.Timer(2, subprocess.run, [["iptables", "-D", *deafness]]).start()
    enrol = "register", "enrol", "dag", "fleet/people/new.key.pub"
    code, printed = site.command(*enrol, *keys("new", "cat", "cy"), node="p003")
    return code == 0, printed.splitlines()[-1]


@case
def a_dead_turbine_is_boarded_on_two_peoples_word_until_that_lapses(site):
    found(site)
    site.end("p001")
    site.must("lockout", "T042", *keys("sam"), node="p002")
    site.must("dispatch", "T042", "C3", *keys("sam"), node="p002")
    alone = site.command("prove-dead", "T042", "--for", 1, *keys("sam"), "--wait", 0, node="p002")[0]
    before = site.is_safe("T042", "p003")
    (draft,) = site.get("/v1/drafts", "p002")["drafts"]
    site.must("sign", draft["id"], "--yes", *keys("cat"), node="p002")
    began = time.monotonic()
    site.must("lock-on", "T042", *keys("ada"), node="p002")
    (site.dir / "permit").write_text(site.must("permit", "print", "T042", node="p003"))
    verify = "permit", "verify", "permit", "--genesis", "fleet/genesis.json"
    checks = [
        ("until a controller signs", (alone, before), (4, False)),
        ("whose word the permit rests on", "proved dead by sam, countersigned by cat" in site.must(*verify), True),
        ("with the platform dead", (site.is_safe("T042", "p003"), alarms(site)), (True, [])),
    ]
    time.sleep(max(0, began + 62 - time.monotonic()))
    return expect(
        *checks,
        ("once it has lapsed", (site.is_safe("T042", "p003"), permit(site, "T042")), (False, None)),
        ("the printed permit then", site.command(*verify)[0], 1),
        ("an alarm for Ada", bool(within(20, lambda: alarms(site))), True),
    )


@case
def not_isolated_ends_a_proving_and_one_that_was_begun_before_it(site):
    found(site)
    site.crew_sent("T042", "C3")
    prove = "prove-dead", "T042", "--for", 60
    site.must(*prove, *keys("sam", "cat"), node="p002")
    site.command(*prove, *keys("sue"), "--wait", 0, node="p002")
    (draft,) = site.get("/v1/drafts", "p002")["drafts"]
    was_safe = site.is_safe("T042", "p003")
    site.must("isolated", "T042", "--no-longer", *keys("ada"), node="p004")
    seen = site.get("/v1/lockouts/T042", "p002")
    late = site.command("sign", draft["id"], "--yes", *keys("cy"), node="p002")[1]
    checks = [
        ("before and after", (was_safe, seen["safe_to_board"], "proved_dead" in seen["lockout"]), (True, False, False)),
        ("the earlier signing", ("superseded" in late, site.is_safe("T042", "p003")), (True, False)),
    ]
    site.must(*prove, "--after", seen["lockout"]["retraction"], *keys("sam", "cat"), node="p002")
    return expect(*checks, ("one that names it", site.is_safe("T042", "p003"), True))


@case
def a_second_crews_locks(site):
    found(site)
    site.crew_sent("T043", "C3")
    site.must("lockout", "T044", *keys("sue"), node="p002")
    for person in "ada", "dag":
        site.must("lock-on", "T043", *keys(person), node="p002")
    away = "dispatch", "T044", "C4", *keys("sue")
    checks = [
        ("the permit lists", permit(site, "T043")["people"], ["ada"]),
        ("the alarms", alarms(site), ["stray_lock"]),
        ("Dag's crew is kept", "crew_locked_on" in site.command(*away, node="p002")[1], True),
        ("its log has his lock", "lock_on" in site.must("log", "--crew", "C4", node="p003"), True),
    ]
    site.must("lock-off", "T043", *keys("dag"), node="p002")
    checks.append(("once it is off", (site.command(*away, node="p002")[0], alarms(site)), (0, [])))
    site.must("isolated", "T044", node="p001")
    site.must("lock-on", "T044", *keys("ada"), node="p002")
    site.get("/v1/lockouts", "p003")
    return expect(*checks, ("with Ada on two turbines", alarms(site), ["stray_lock"] * 2))


def passkey(site, person):
    """Gives what touches it: at an origin, with a key made for a host, and over some words."""
    from cryptography.hazmat.primitives import hashes, serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    secret = ec.generate_private_key(ec.SECP256R1())
    point = secret.public_key().public_bytes(serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint)

    def text(data):
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    def touch(draft, origin=PAGE, host="sign.localhost", words=None, spell=str, extensions=b""):
        challenge = bytes.fromhex(draft["id"])
        if origin == PAGE:
            lines = b"".join(hashlib.sha256(line.encode()).digest() for line in words or draft["words"])
            challenge = hashlib.sha256(challenge + lines).digest()
        asked = {"type": "webauthn.get", "challenge": text(challenge), "origin": origin}
        client = spell(json.dumps(asked, separators=(",", ":"))).encode()
        data = hashlib.sha256(host.encode()).digest() + bytes([0b101 | 128 * bool(extensions), 0, 0, 0, 0]) + extensions
        signature = secret.sign(data + hashlib.sha256(client).digest(), ec.ECDSA(hashes.SHA256()))
        answer = {"authenticatorData": text(data), "clientDataJSON": text(client), "signature": text(signature)}
        return post(site, f"/v1/drafts/{draft['id']}/signatures", {"person": person, "passkey": answer})

    return f"passkey:{point.hex()}", touch


def enact(site, *act):
    site.must("motion", "draft", "a.motion", *act, node="p001")
    for steward in sorted((site.dir / "fleet/stewards").glob("*.key"))[:2]:
        site.must("motion", "approve", "a.motion", "--key", steward, "--genesis", "fleet/genesis.json")
    site.must("motion", "propose", "a.motion", node="p001")
    (site.dir / "a.motion").unlink()


@case
def a_passkey_takes_a_lock_off_only_on_the_signing_page(site):
    found(site)
    key, touch = passkey(site, "ada")
    enact(site, "register", "--key-of", f"ada={key}")
    lockout = site.crew_sent("T043", "C3")
    site.get("/v1/lockouts", "p002")
    console = "http://localhost:7401", "localhost"
    lock = touch(post(site, "/v1/drafts", {"kind": "lock_on", "lockout": lockout, "person": "ada"}), *console)
    site.must("wait", lock["decision"], node="p002")

    def taking_off(*where, **shown):
        signed = touch(post(site, "/v1/drafts", {"kind": "lock_off", "lock": lock["decision"]}), *where, **shown)
        return signed.get("code") or site.get(f"/v1/decisions/{signed['decision']}?wait=20", "p002")["status"]

    checks = [("with no page", (taking_off(*console), taking_off()), ("signing_page_needed", "bad_signature"))]
    enact(site, "register", "--signing-origin", PAGE)
    site.get("/v1/lockouts", "p002")
    return expect(
        *checks,
        ("at a console", taking_off(*console), "signing_page_needed"),
        ("on the page, under other words", taking_off(words=["Put the lock of ada on T044."]), "bad_signature"),
        ("on the page", taking_off(), "final"),
    )


@case
def the_record_says_what_each_decision_is_about(site):
    found(site)
    site.crew_sent("T043", "C3")
    site.must("lock-on", "T043", *keys("ada"), node="p001")
    site.must("lock-off", "T043", *keys("ada"), node="p001")
    site.must("handover", "C3", "sue", "--dispatch", *keys("sam", "sue"), node="p001")
    site.must("handover", "T043", "sue", *keys("sam", "sue"), node="p001")
    row = {"name": "ada", "full_name": "Ada Other", "role": "controller"}
    words = post(site, "/v1/drafts", {"kind": "register", "changes": {"people": [row]}})["words"]
    (site.dir / "rows").mkdir()
    (site.dir / "rows/people.csv").write_text("name,full_name,role,crew,key\ndag,Dag Eriksen,technician,C4,\n")
    site.must("register", "change", "--register", "rows", *keys("cat", "cy"), node="p001")
    found_by_name = site.get("/v1/order?person=ada%20okafor")["entries"]
    log = site.must("log", "--csv", node="p001")
    for name in "p004", "p005":
        site.end(name)
    site.command("clear", "C3", *keys("sue"), "--wait", 0, node="p001")
    (clear,) = until("the clear", lambda: site.get("/v1/pending?stale=true")["pending"])
    printed = site.command("withdraw", clear["id"], *keys("sue"), "--wait", 0, node="p001")[1]
    return expect(
        (
            "by her full name",
            [(it["kind"], it["people"]) for it in found_by_name],
            [("lock_on", ["ada"]), ("lock_off", ["ada"])],
        ),
        ("the handovers", [f"handover the {of} of T043" in log for of in ("dispatch", "lockout")], [True, True]),
        ("whom a row replaces", any("REPLACES Ada Okafor" in line for line in words), True),
        ("a withdrawal", ["The crew has LEFT T043" in printed, "withdraw the clear of T043" in printed], [True, True]),
    )


def lost_phone_story(site, is_token_revoked):
    """week7-6. The guide's step for a lost phone is done. The control also revokes the phone's token."""
    site.found(4, register=True)
    token = site.token("ada", "person")
    site.must("register", "revoke", "ada", *keys("cat"), node="p001")
    if is_token_revoked:
        site.must("token", "revoke", "ada", "--dir", "fleet/p001")
    phone = "--url", f"http://{site.nodes['p001']['api']}", "--token", token
    is_shut_out = within(15, lambda: site.command("muster", *phone)[0] != 0)
    return bool(is_shut_out), f"the phone {'is shut out' if is_shut_out else 'still reads the muster'}"


CASES["lost_phone_is_shut_out_once_its_owners_key_is_revoked"] = lambda site: lost_phone_story(site, False)
CASES["lost_phone_is_shut_out_once_its_owners_key_is_revoked_control"] = lambda site: lost_phone_story(site, True)


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
