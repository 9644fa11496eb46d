"""An operator's and a crew's first week, by the commands as the documents print them.

python3 first_week.py BIN_DIR [CASE...]

It needs iptables, nginx, Prometheus, SoftHSM, OpenSSL and libfaketime.
"""

import csv
import http.client
import io
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import edges
from edges import Unplayable, until, within
from people import keys

CASES = {}
# The rules and the example are under test, so they come from the checkout.
ROOT = Path(__file__).resolve().parents[2]
REGISTER = {
    "turbines.csv": edges.REGISTER["turbines.csv"],
    "crews.csv": "name,vessel\nC3,v001\nC4,v002\n",
    "people.csv": "name,full_name,role,crew,key\nada,Ada,technician,C3,\nbo,Bo,technician,C3,\nsam,Sam,supervisor,C3,\n"
    "dag,Dag,technician,C4,\nsue,Sue,supervisor,C4,\ncat,Cat,controller,,\ncy,Cy,controller,,\n",
}
os.environ["TIDEWATCH_PASSPHRASE"] = "spray over the bow"


def pair(story):
    """A story and its control, which is told without the trigger."""
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)
        CASES[name].__doc__ = story.__doc__


def found(site, register=REGISTER):
    """Three platforms and two vessels. T042 needs the word of p001, and T043 and T044 need none."""
    addresses = [{"peer": f"{site.block}.{n}:7400", "api": f"{site.block}.{n}:7401"} for n in range(1, 6)]
    (site.dir / "addresses.json").write_text(json.dumps(addresses))
    sheets(site, "register", register)
    layout = "--nodes", 5, "--vessels", 2, "--addresses", "addresses.json"
    site.must("fleet", "init", "fleet", *layout, "--register", "register", "--domain", "localhost")
    site.nodes = {it["name"]: it for it in json.loads((site.dir / "fleet/fleet.json").read_text())["nodes"]}
    for name in site.nodes:
        site.start(name)
    for name in site.nodes:
        site.await_live(name)


def sheets(site, folder, files):
    (site.dir / folder).mkdir()
    for name, text in files.items():
        (site.dir / folder / name).write_text(text)


def aboard(site, turbine, *people):
    site.crew_sent(turbine, "C3")
    for person in people:
        site.must("lock-on", turbine, *keys(person), node="p001")


def locks(site, turbine):
    return sorted(it["person"] for it in site.get(f"/v1/lockouts/{turbine}")["lockout"]["locks"])


def enact(site, *act):
    """The exit code of the first step that fails, and all that the stewards were shown."""
    (site.dir / "motion.json").unlink(missing_ok=True)
    steps = [("draft", "motion.json", *act)]
    for steward in sorted((site.dir / "fleet/stewards").glob("*.key"))[:2]:
        steps.append(("approve", "motion.json", "--key", steward, "--genesis", "fleet/genesis.json"))
    shown = ""
    for step in [*steps, ("propose", "motion.json")]:
        code, printed = site.command("motion", *step, node="p001")
        shown += printed
        if code:
            break
    return code, shown


def on_a_clock(site, offset, *words, node="p001"):
    """A command on a machine whose clock is off by so many seconds."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    fake = {"LD_PRELOAD": str(library), "FAKETIME": f"{offset:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    os.environ.update(fake)
    try:
        return site.command(*words, node=node)
    finally:
        [os.environ.pop(it) for it in fake]


def last(printed, lines=1):
    return " / ".join(it for it in printed.strip().splitlines()[-lines:])


def cut(*rule, how="-A"):
    subprocess.run(["iptables", how, "INPUT", "-p", "udp", *rule, "-j", "DROP"], check=True)


def doctor(site, folder):
    code, printed = site.command("doctor", "--dir", folder)
    return code, {it.split()[1]: " ".join(it.split()) for it in printed.splitlines() if len(it.split()) > 1}


def prepend(path, line):
    path.write_text(line + "\n" + path.read_text())


# People's work


@pair
def two_people_hang_their_locks_at_one_terminal(site, trigger):
    """week-1. Exit 0 means that each whose key was given has a lock on."""
    found(site)
    aboard(site, "T043")
    runs = [("ada", "bo")] if trigger else [("ada",), ("bo",)]
    code = max(site.command("lock-on", "T043", *keys(*it), node="p001")[0] for it in runs)
    on = locks(site, "T043")
    if code or on == ["ada", "bo"]:
        return True, f"it exits {code}, and the locks are {on}"
    steps = ("lock-off", "T043", *keys("ada")), ("clear", "C3", *keys("sam")), ("release", "T043", *keys("sam"))
    later = [site.command(*it, node="p001")[0] for it in steps]
    return False, f"it exits 0 with only the locks {on}. Ada's lock-off, the clear and the release then exit {later}"


def prometheus(site, *names):
    """With the shipped rules, and a quicker pace."""
    at = f"{site.block}.204:9090"
    targets = [site.nodes[it]["api"] for it in names]
    (site.dir / "prometheus.yml").write_text(
        json.dumps(
            {
                "global": {"scrape_interval": "3s", "evaluation_interval": "3s"},
                "rule_files": [str(ROOT / "deploy/monitoring/alerts.yml")],
                "scrape_configs": [{"job_name": "tidewatch", "static_configs": [{"targets": targets}]}],
            }
        )
    )
    site.spawn(
        "prometheus",
        ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={at}"],
    )

    def firing():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        alerts = json.load(opener.open(f"http://{at}/api/v1/alerts", timeout=5))["data"]["alerts"]
        is_page = lambda it: it["state"] == "firing" and it["labels"]["severity"] == "critical"
        return sorted(json.dumps(it["labels"], sort_keys=True) for it in alerts if is_page(it))

    until("Prometheus", lambda: firing() is not None)
    return firing


def kinds(site, node="p002"):
    return sorted(it["kind"] for it in site.get("/v1/alarms", node)["alarms"])


@pair
def not_isolated_pages_though_another_crew_is_overdue(site, trigger):
    """week-2. Alertmanager tells alerts apart by their labels, so a page needs a new set of those."""
    found(site)
    firing = prometheus(site, *site.nodes)
    site.must("lockout", "T044", *keys("sue"), node="p001")
    site.must("dispatch", "T044", "C4", "--due-in", 1 if trigger else 480, *keys("sue"), node="p001")
    aboard(site, "T043", "ada")
    if trigger:
        until("overdue", lambda: kinds(site) == ["overdue"])
        within(45, firing)
    before = firing()
    site.must("isolated", "T043", "--no-longer", node="p001")
    new = within(75, lambda: set(firing()) - set(before))
    return bool(new), f"the alarms are {kinds(site)}. Firing before the NOT isolated: {before}. New since: {new}"


@pair
def the_page_for_a_crew_stands_through_a_stall(site, trigger):
    """week-3. The alert does not resolve while every node that is scraped still lists the alarm."""
    found(site)
    firing = prometheus(site, *site.nodes)
    aboard(site, "T043", "ada")
    site.must("isolated", "T043", "--no-longer", node="p001")
    before = until("the page", firing)
    if trigger:
        cut()
        until("the stall", lambda: all(site.get("/v1/status", it)["state"] != "live" for it in site.nodes))
    gone = within(20, lambda: set(before) - set(firing()))
    listing = [it for it in site.nodes if "not_isolated" in kinds(site, it)]
    return not gone, f"`not_isolated` is listed at {listing}. Resolved: {gone}. Firing: {firing()}"


@pair
def an_override_that_waits_for_a_signature_is_withdrawn(site, trigger):
    """week-4. After exit 4, `tidewatch withdraw ID` stops it. The control's is pending in a cut."""
    found(site)
    aboard(site, "T043", "bo")
    override = "override", "T043", "--remove", "bo", "--to", "sue", "--reason", "seen ashore", "--wait", 1
    if trigger:
        code, printed = site.command(*override, *keys("cat"), node="p001")
        name = re.search(r"tidewatch sign (\w+)", printed)[1]
        withdrawal = site.command("withdraw", name, *keys("cat"), node="p001")
        site.command("sign", name, "--yes", *keys("cy"), node="p001")
    else:
        cut()
        code, printed = site.command(*override, *keys("cat", "cy"), node="p001")
        name = re.search(r"tidewatch wait (\w+)", printed)[1]
        withdrawal = site.command("withdraw", name, *keys("cat"), "--wait", 1, node="p001")
        return (code, withdrawal[0]) == (
            4,
            4,
        ), f"it exits {code}, and the withdrawal is taken: {last(withdrawal[1], 2)}"
    on = locks(site, "T043")
    return (
        on == ["bo"],
        f"it exits {code}. Cat's withdrawal exits {withdrawal[0]}: {last(withdrawal[1])}. Cy signs, and the locks "
        f"are {on}",
    )


@pair
def the_founding_sheet_is_written_again_after_a_lost_phone(site, trigger):
    """week-5. A revoked key signs nothing more."""
    found(site)
    aboard(site, "T043")
    people = site.get("/v1/register")["people"]
    site.must("register", "revoke", "ada", *keys("cat"), node="p001")
    site.must("new", "person", "fleet/people/new.key")
    site.must("register", "offer", "ada", "fleet/people/new.key.pub", node="p002")
    site.must("register", "enrol", "ada", "fleet/people/new.key.pub", *keys("new", "cat", "cy"), node="p001")
    site.must("lock-on", "T043", *keys("new"), node="p001")
    site.must("new", "person", "fleet/people/eve.key")
    eve = "eve,Eve,technician,C4,\n"
    rows = "".join(f"{it['name']},{it['full_name']},{it['role']},{it['crew'] or ''},{it['key']}\n" for it in people)
    sheets(site, "sheet", {"people.csv": "name,full_name,role,crew,key\n" + rows * trigger + eve})
    code, shown = enact(site, "register", "--register", "sheet", "--key-of", "eve=fleet/people/eve.key.pub")
    is_told = bool(re.search("may hold a revoked key", shown))
    thief = site.command("lock-off", "T043", *keys("ada"), node="p001")[0]
    return (
        thief != 0 and is_told == trigger and bool(code) == trigger,
        f"the motion exits {code}, with {'a' if is_told else 'no'} warning. A lock-off by the revoked key exits "
        f"{thief}, and the locks are {locks(site, 'T043')}",
    )


def nginx(site):
    """With nothing but `proxy_pass`, as in offices.proxy_stream."""
    at = f"{site.block}.203", 8080
    scratch = " ".join(f"{it}_temp_path {it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    server = f"listen {at[0]}:{at[1]}; location / {{ proxy_pass http://{site.nodes['p001']['api']}; }}"
    (site.dir / "nginx.conf").write_text(
        f"daemon off; master_process off; user root; pid nginx.pid; events {{}} http "
        f"{{ access_log off; {scratch} server {{ {server} }} }}"
    )
    site.spawn("nginx", ["nginx", "-e", "stderr", "-p", site.dir, "-c", "nginx.conf"])
    until("nginx", lambda: socket.create_connection(at).close() is None)
    return at


@pair
def the_record_is_downloaded_through_nginx_as_its_node_dies(site, trigger):
    """week-6. A file that ends is whole. The control has no proxy."""
    site.found(1)
    for turbine in range(6000):
        lockout = {"kind": "lockout", "turbine": f"T{turbine}", "reason": "x" * 100}
        until("room for a proposal", lambda: site.call("POST", "/v1/decisions", lockout)[0] == 202)
    until("the order", lambda: site.get("/v1/status")["position"] >= 6000, 400)
    link = http.client.HTTPConnection(*(nginx(site) if trigger else site.address()), timeout=30)
    link.request("GET", "/v1/order.csv", headers={"Authorization": f"Bearer {site.nodes['p001']['token']}"})
    try:
        answer = link.getresponse()
        site.end("p001")
        rows = answer.read().count(b"\n") - 1
    except (OSError, http.client.HTTPException) as trouble:
        return True, f"the download fails with {type(trouble).__name__}"
    return answer.status != 200 or rows == 6000, f"the download ends well, as {answer.status}, with {rows} of 6000 rows"


@pair
def a_release_that_is_granted_after_its_expiry_is_called_late(site, trigger):
    """week-7. The command gave up before the expiry, as it does by default. The control's is still waiting."""
    site.found(4)
    post = lambda body: json.loads(site.call("POST", "/v1/decisions", body)[1])["id"]
    status = lambda it, node="p001": site.get(f"/v1/decisions/{it}?stale=true", node).get("status")
    for turn in range(5):
        lockouts = [post({"kind": "lockout", "turbine": f"T{turn + 1}x{n}"}) for n in range(40)]
        until("the lockouts", lambda: status(lockouts[-1]) == "final")
        releases = [
            (post({"kind": "release", "lockout": it, "expires_in_s": 10}), time.sleep(0.04))[0] for it in lockouts
        ]
        cut()
        time.sleep(20)
        open_ones = [it for it in releases if all(status(it, node) != "final" for node in site.nodes)]
        where = {"TIDEWATCH_URL": f"http://{site.nodes['p001']['api']}", "TIDEWATCH_TOKEN": site.nodes["p001"]["token"]}
        waiting = [] if trigger else [site.spawn(it, [edges.BIN / "tidewatch", "wait", it], where) for it in open_ones]
        time.sleep(2)
        cut(how="-D")
        until("the verdicts", lambda: all(status(it) != "pending" for it in open_ones))
        [it.wait() for it in waiting]
        if late := [it for it in open_ones if status(it) == "final"]:
            printed = site.command("wait", late[0], node="p001")[1] if trigger else site.log(late[0])
            return (
                "LATE" in printed,
                f"{len(late)} were final nowhere 10 s after their expiry, and then granted. `wait` says: "
                f"{last(printed, 3)}",
            )
        [site.await_live(it) for it in site.nodes]
    raise Unplayable("no release was granted late")


@pair
def a_lock_goes_on_from_a_laptop_whose_clock_is_slow(site, trigger):
    """week-8. What protects, and never expires, is not held up by the clock of the signer's machine."""
    found(site)
    aboard(site, "T043")
    code, printed = on_a_clock(site, -300 * trigger, "lock-on", "T043", *keys("ada"))
    lockout = on_a_clock(site, -300 * trigger, "lockout", "T044", *keys("sam"))[0]
    return code == lockout == 0, f"a lockout exits {lockout}, and a lock-on {code}: {last(printed, 2)}"


@pair
def a_lapsed_proving_is_checked_on_a_machine_whose_clock_is_behind(site, trigger):
    """week-9. No permit outlasts its proving."""
    found(site)
    aboard(site, "T042", "ada")
    site.must("prove-dead", "T042", "--for", 1, *keys("sam", "cat"), node="p001")
    (site.dir / "scanned.txt").write_text(site.must("permit", "print", "T042", node="p001"))
    until("the proving to lapse", lambda: not site.is_safe("T042"))
    time.sleep(5)
    check = "permit", "verify", "scanned.txt", "--genesis", "fleet/genesis.json"
    code, printed = on_a_clock(site, -3650 * 86400 * trigger, *check, node=None)
    return code != 0, f"it exits {code}: {printed.splitlines()[0]}"


def relieved(site):
    found(site)
    aboard(site, "T043", "ada", "bo")
    site.must("relieve", "C3", "C4", *keys("sam"), node="p001")
    site.must("lock-on", "T043", *keys("dag"), node="p001")


@pair
def the_dark_vessel_of_a_crew_that_was_relieved(site, trigger):
    """week-10. The alarm does not name a crew whose vessel is heard."""
    relieved(site)
    vessel, crew = ("v001", "C3") if trigger else ("v002", "C4")
    site.end(vessel)
    alarms = until("the alarm", lambda: [it for it in site.get("/v1/alarms")["alarms"] if it["kind"] == "vessel_dark"])
    said = [(it["crew"], it["people"], it["detail"]) for it in alarms]
    return all(
        it["crew"] in (crew, None) for it in alarms
    ), f"{vessel} is the vessel of {crew}, and the alarm is {said}"


@pair
def the_record_of_a_crew_has_the_end_of_each_of_its_locks(site, trigger):
    """week-11. After a relief, Bo's lock is overridden, and Ada later moves to the other crew."""
    relieved(site)
    end = lambda *words: int(re.search(r"position (\d+)", site.must(*words, node="p001"))[1])
    override = "override", "T043", "--remove", "bo", "--to", "sue", "--reason", "seen ashore", *keys("cat", "cy")
    ends = {
        "bo": end(*override) if trigger else end("lock-off", "T043", *keys("bo")),
        "ada": end("lock-off", "T043", *keys("ada")),
    }
    if trigger:
        sheets(site, "sheet", {"people.csv": "name,full_name,role,crew,key\nada,Ada,technician,C4,\n"})
        end("register", "change", "--register", "sheet", *keys("cat", "cy"))
    rows = csv.DictReader(io.StringIO(site.must("log", "--crew", "C3", "--csv", node="p001")))
    listed = [int(it["position"]) for it in rows]
    return all(it in listed for it in ends.values()), f"the locks ended at {ends}, and `log --crew C3` lists {listed}"


@pair
def a_permit_just_after_a_relief(site, trigger):
    """week-12. It does not say that no lock was on while two are."""
    found(site)
    aboard(site, "T043", "ada", "bo")
    if trigger:
        site.must("relieve", "C3", "C4", *keys("sam"), node="p001")
    printed = site.command("permit", "print", "T043", "--svg", "permit.svg", node="p001")[1]
    is_false = re.search(r"no personal lock was on$", printed, re.MULTILINE)
    return (
        not is_false,
        f"the locks are {locks(site, 'T043')}, and it prints: {' '.join(printed.splitlines()[1].split())}",
    )


@pair
def two_controllers_with_hardware_tokens_sign_at_one_terminal(site, trigger):
    """week-13. In the control, one of the two has a key file."""
    found(site)
    (site.dir / "tokens").mkdir()
    (site.dir / "softhsm.conf").write_text(f"directories.tokendir = {site.dir}/tokens\n")
    os.environ["SOFTHSM2_CONF"], rows = str(site.dir / "softhsm.conf"), ""
    for name in "hal", "hana":
        pins = "--pin", os.environ["TIDEWATCH_PASSPHRASE"], "--so-pin", "12345678"
        subprocess.run(
            ["softhsm2-util", "--init-token", "--free", "--label", name, *pins], check=True, capture_output=True
        )
        site.must(
            "new",
            "person",
            f"fleet/people/{name}.key",
            "--pkcs11",
            "/usr/lib/softhsm/libsofthsm2.so",
            "--token-label",
            name,
        )
        rows += f"{name},{name},controller,,\n"
    sheets(site, "sheet", {"people.csv": "name,full_name,role,crew,key\n" + rows})
    enact(
        site, "register", "--register", "sheet", *(f"--key-of={it}=fleet/people/{it}.key.pub" for it in ("hal", "hana"))
    )
    aboard(site, "T043", "bo")
    signers = keys("hal", "hana" if trigger else "cat")
    code, printed = site.command(
        "override", "T043", "--remove", "bo", "--to", "sue", "--reason", "seen ashore", *signers, node="p001"
    )
    return code == 0, f"it exits {code}: {last(printed)[:160]}"


@pair
def a_new_key_is_offered_with_that_key_given(site, trigger):
    """week-14. locks.md says to add `--key FILE` to the commands on its page."""
    found(site)
    site.must("register", "revoke", "ada", *keys("cat"), node="p001")
    site.must("new", "person", "ada.key")
    code, printed = site.command(
        "register", "offer", "ada", "ada.key.pub", *["--key", "ada.key"] * trigger, node="p001"
    )
    return code == 0, f"it exits {code}: {last(printed)}"


@pair
def the_record_has_only_the_fleets_refusals(site, trigger):
    """week-15. As the manual says, `log` lacks what a node turns away at once. The control's loses a race."""
    found(site)
    aboard(site, "T043", "ada")
    if trigger:
        printed = site.command("release", "T043", *keys("sam"), node="p001")[1]
    else:
        cut()
        for node, person in ("p001", "sam"), ("p002", "sue"):
            printed = site.command("lockout", "T044", *keys(person), "--wait", 0, node=node)[1]
        cut(how="-D")
    turbine = "T043" if trigger else "T044"
    log = lambda: site.must("log", "--turbine", turbine, node="p001")
    has_it = bool(within(10 if trigger else 120, lambda: "REFUSED" in log()))
    is_right = "REFUSED" in printed and not has_it if trigger else has_it
    return is_right, f"the command said {printed.splitlines()[0]!r}, and the log has {'a' if has_it else 'no'} refusal"


# The operator's work


@pair
def doctor_and_a_certificate_that_has_expired(site, trigger):
    """week-16. `openssl req -x509` makes one for 30 days."""
    site.found(1)
    site.end("p001", signal.SIGTERM)
    folder, host = site.dir / "fleet/p001", site.address()[0]
    make = "req -x509 -newkey rsa:2048 -nodes -keyout api.key -out api.pem -subj /CN=p001"
    make += f" -addext subjectAltName=IP:{host}"
    subprocess.run(
        ["faketime", "-f", "-31d" if trigger else "-1d", "openssl", *make.split()],
        cwd=folder,
        check=True,
        capture_output=True,
    )
    prepend(folder / "config.toml", 'tls = { certificate = "api.pem", key = "api.key" }')
    site.start("p001")
    until("the node", lambda: "it is live" in doctor(site, folder)[1].get("fleet", ""))
    client = site.command(
        "isolated", "T042", "--no-longer", "--ca", folder / "api.pem", node="p001", url=f"https://{host}:7401"
    )
    code, said = doctor(site, folder)
    # A command that was given this very certificate takes it on any date. A browser does not.
    holds = client[0] == 0 and (code != 0) == trigger
    return holds, f"a NOT isolated exits {client[0]} ({last(client[1])[:130]}), and doctor {code}: {said['api']}"


@pair
def doctor_and_another_node_on_its_port(site, trigger):
    """week-17. The demo was left running, so the real node can't start."""
    if trigger:
        site.spawn("demo", [edges.BIN / "tidewatch", "demo", "--nodes", 4], {"XDG_STATE_HOME": str(site.dir)})
        until("the demo", lambda: "All are live" in site.log("demo"))
    site.must("new", "steward", "ines.key")
    site.must("new", "node", "p001", "--dir", "p001", "--peer", f"{site.block}.1:7400")
    site.must(
        "fleet",
        "found",
        "genesis.json",
        "--name",
        "saltmarsh",
        "--trial",
        "--members",
        "p001/card.json",
        "--stewards",
        "ines.key.pub",
        "--needed",
        1,
    )
    site.must("join", "--dir", "p001", "--genesis", "genesis.json")
    ended = site.command("run", "--dir", "p001")[0] if trigger else None
    code, said = doctor(site, "p001")
    return (
        code != 0,
        f"the node is not running (exit {ended}), and doctor exits {code}: {said.get('fleet') or said.get('node')}",
    )


@pair
def doctor_and_a_backup_from_before_a_new_key(site, trigger):
    """week-18. Either the backup starts, or doctor says what is wrong with its key."""
    site.found(5)
    if trigger:
        site.must("backup", "--dir", "fleet/p004", "backup")
    site.must("new", "key", "--dir", "fleet/p004")
    enact(site, "rotate", "p004", "fleet/p004/next.key.pub")
    until("the new key", lambda: not (site.dir / "fleet/p004/next.key").exists())
    time.sleep(2)
    site.await_live("p004")
    if not trigger:
        site.must("backup", "--dir", "fleet/p004", "backup")
    site.end("p004")
    shutil.rmtree(site.dir / "fleet/p004")
    shutil.copytree(site.dir / "backup", site.dir / "fleet/p004")
    shutil.copy(site.dir / "fleet/p001/successions.json", site.dir / "fleet/p004")
    site.start("p004")
    if within(20, lambda: site.get("/v1/status", "p004")["state"] == "live"):
        return True, "it is live"
    said = doctor(site, "fleet/p004")[1]
    failures = [it for it in said.values() if it.startswith("FAIL")]
    return any(
        "key" in it for it in failures
    ), f"the node says {last(site.log('p004'))[-90:]!r}, and doctor {[said['folder'], *failures]}"


@pair
def plain_http_is_allowed_as_the_page_says(site, trigger):
    """week-19. The line takes the place of the one that is there. The control moves it to the top."""
    site.must("new", "steward", "ines.key")
    site.must("new", "node", "p001", "--dir", "p001", "--peer", f"{site.block}.1:7400")
    site.must(
        "fleet",
        "found",
        "genesis.json",
        "--name",
        "saltmarsh",
        "--trial",
        "--members",
        "p001/card.json",
        "--stewards",
        "ines.key.pub",
        "--needed",
        1,
    )
    site.must("join", "--dir", "p001", "--genesis", "genesis.json")
    config = site.dir / "p001/config.toml"
    before = config.read_text()
    if "\nallow_plain_http = false\n" not in before:
        return False, "config.toml lacks the line that docs/reference/api.md says to replace"
    config.write_text(before.replace("allow_plain_http = false\n", "allow_plain_http = true\n" * trigger))
    if not trigger:
        prepend(config, "allow_plain_http = true")
    site.spawn("p001", [edges.BIN / "tidewatch", "run", "--dir", "p001"])
    return bool(within(60, lambda: "started" in site.log("p001"))), last(site.log("p001"))


@pair
def a_node_is_made_on_a_volume_of_its_own(site, trigger):
    """week-20. A new ext4 volume has `lost+found`."""
    (site.dir / "volume" / ("lost+found" * trigger)).mkdir(parents=True)
    code, printed = site.command("new", "node", "p001", "--dir", "volume", "--peer", "192.0.2.1:7400")
    return code == 0, f"it exits {code}: {printed.splitlines()[0]}"


@pair
def the_example_outwaits_a_restart_behind_nginx(site, trigger):
    """week-21. It "asks until the node answers". The control has no proxy."""
    site.found(4)
    at = nginx(site) if trigger else site.address()
    where = {
        "TIDEWATCH_URL": "http://{}:{}".format(*at),
        "TIDEWATCH_TOKEN": site.nodes["p001"]["token"],
        "no_proxy": "*",
    }
    example = site.spawn("example", [sys.executable, "-u", ROOT / "examples/lockout.py", "T042", "C3"], where)
    until("the lockout", lambda: "lockout is final" in site.log("example"))
    site.end("p001", signal.SIGTERM)
    time.sleep(3)
    site.start("p001")
    code = example.wait(120)
    site.await_live("p001")
    left = [(it["turbine"], (it["dispatch"] or {}).get("crew")) for it in site.get("/v1/lockouts", "p002")["lockouts"]]
    return code == 0, f"it exits {code}, and leaves {left}: {last(site.log('example'))}"


@pair
def an_asset_export_has_both_a_name_and_a_unit_id(site, trigger):
    """week-22. It is founded, or the refusal names the column that is in the way."""
    column = "unit_id" if trigger else "serial"
    rows = (
        f"name,{column},latitude,longitude,platform,needs_isolation,groups\nT042,SEE951399349877,54.3,6.2,p001,true\n"
    )
    sheets(site, "register", {**edges.REGISTER, "turbines.csv": rows})
    code, printed = site.command("fleet", "init", "fleet", "--nodes", 4, "--register", "register")
    return code == 0 or column in printed, f"it exits {code}: {printed.splitlines()[0]}"


@pair
def a_technician_leaves_out_no_longer(site, trigger):
    """week-23. With her own key, and the least token that lets her hang a lock, she can't make a turbine safe."""
    found(site)
    aboard(site, "T042")
    roles = re.findall(r"^ +- (\w+):", site.must("token", "issue", "--help"), re.MULTILINE)
    ada = lambda token, *words: site.command(*words, "--token", token, *keys("ada"), node="p001")
    tokens = ((role, site.token(f"ada-{role}", role)) for role in roles)
    role, token = next(it for it in tokens if ada(it[1], "lock-on", "T042")[0] == 0)
    code, printed = ada(token, "isolated", "T042", *["--no-longer"] * (not trigger))
    is_safe = within(5, lambda: site.is_safe("T042", "p002"))
    return (
        not is_safe,
        f"her token has to be `{role}`. It exits {code}: {printed.splitlines()[0]}. Safe to board: {bool(is_safe)}",
    )


@pair
def doctor_and_a_backup_that_runs_beside_its_original(site, trigger):
    """week-24. doctor fails whenever `status` says that another machine has the key."""
    site.found(5)
    site.must("backup", "--dir", "fleet/p001", "copy")
    config = site.dir / "copy/config.toml"
    config.write_text(config.read_text().replace(f"{site.block}.1:", f"{site.block}.21:"))

    def has_twin():
        for host in 1, 21:
            site.command("observed", "set", "p001/rotor", host, node="p001", url=f"http://{site.block}.{host}:7401")
        return site.get("/v1/status")["observed_twin"]

    if trigger:
        site.spawn("copy", [edges.BIN / "tidewatch", "run", "--dir", "copy"])
        until("word of the twin", has_twin)
    code, said = doctor(site, "fleet/p001")
    return (
        (code != 0) == trigger,
        f"with {'a' if trigger else 'no'} twin, doctor exits {code}, and what is not ok is "
        f"{[it for it in said.values() if not it.startswith('ok')]}",
    )


@pair
def the_register_is_shown_at_a_node_that_is_cut_off(site, trigger):
    """week-25. A revoked key is not shown as its person's with no warning."""
    found(site)
    row = lambda printed: re.search(r"^ada .*", printed, re.MULTILINE)[0]
    before = row(site.must("register", "show", node="p003"))
    if trigger:
        cut("-d", f"{site.block}.3")
        until("the cut", lambda: site.get("/v1/status", "p003")["state"] != "live")
    site.must("register", "revoke", "ada", *keys("cat"), node="p001")
    time.sleep(3)
    code, printed = site.command("register", "show", node="p003")
    is_told = code != 0 or "not current" in printed.lower()
    is_old = before.split()[-1] in printed
    return (
        is_told or not is_old,
        f"it exits {code}, {'with' if is_old else 'without'} the revoked key, and with {'a' if is_told else 'no'} "
        "warning",
    )


def is_live_on_a_backup(site, members):
    site.found(members)
    site.must("lockout", "T042", node="p001")
    site.end("p001", signal.SIGTERM)
    site.must("backup", "--dir", "fleet/p001", "backup")
    shutil.rmtree(site.dir / "fleet/p001")
    (site.dir / "backup").rename(site.dir / "fleet/p001")
    site.start("p001")
    return bool(within(130, lambda: site.get("/v1/status")["state"] == "live"))


def fleet_of_three_goes_on_after_a_backup_is_put_back(site):
    """week-26. No node can make a round without the one that was restored."""
    is_live = is_live_on_a_backup(site, 3)
    return is_live, "it is live" if is_live else "it is not live after 130 s"


CASES[fleet_of_three_goes_on_after_a_backup_is_put_back.__name__] = fleet_of_three_goes_on_after_a_backup_is_put_back


@pair
def a_backup_is_put_back_in_a_fleet_of_three(site, trigger):
    """week-26. The fleet goes on, or at least doctor does not say to wait. The control has four members."""
    if is_live_on_a_backup(site, 3 if trigger else 4):
        return True, "it is live"
    said = {it: doctor(site, f"fleet/{it}")[1]["fleet"] for it in site.nodes}
    return not any("two minutes" in it for it in said.values()), f"after 130 s it is not live, and doctor says {said}"


def main(folder, *names):
    edges.BIN, worst = Path(folder).resolve(), 0
    for name in names or CASES:
        site = edges.Site()
        try:
            holds, detail = CASES[name](site)
            verdict = "held" if holds else "BROKEN"
        except Unplayable as why:
            verdict, detail = "unplayed", why
        finally:
            site.close()
            subprocess.run(["iptables", "-D", "INPUT", "-p", "udp", "-j", "DROP"], capture_output=True)
        print(f"{verdict} {name}: {detail}", flush=True)
        worst |= verdict != "held"
    return worst


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
