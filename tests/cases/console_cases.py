"""Holds the console, the signing page and the permit checker to telling people what is so, on a screen of 320 by 568.

    python3 tests/cases console_cases

A case goes on past a check that fails, and names each. With SCREENSHOTS set to a folder, it saves what it saw there.
"""

import base64
import contextlib
import csv
import functools
import http.server
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from console import Fleet, Phone, request, until, within
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

PEOPLE = {
    "ada": "Ada Berg,technician,C3",
    "bo": "Bo Lind,technician,C4",
    "sue": "Sue Holm,supervisor,",
    "sam": "Sam,supervisor,",
    "cat": "Cat,controller,",
    "cy": "Cy,controller,",
}
WITH_PASSKEYS = "ada", "sue"
OTHERS = "p002", "p003", "p004"
CHECK_S_MAX = 45


class QuietFiles(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


class Site(Fleet):
    def open(self, register=True, passkeys=WITH_PASSKEYS, string=(), vessels=0):
        """Gives a phone at p001, which is the platform of T1 to T3. T4 is p002's. The `string` is group S1."""
        self.faults, self.string = [], string
        self.passkeys = {name: ec.generate_private_key(ec.SECP256R1()) for name in passkeys}
        size = f"--nodes={4 + vessels}", f"--vessels={vessels}"
        self.tidewatch("fleet", "init", self.folder, *size, *(self.sheets() if register else []))
        self.nodes = {it["name"]: it for it in json.loads((self.folder / "fleet.json").read_text())["nodes"]}
        for name in self.nodes:
            self.start(name)
        for name in self.nodes:
            self.wait_live(name)
        return SmallPhone(self)

    def tidewatch(self, *words):
        subprocess.run([self.programs / "tidewatch", *words], check=True, stdout=subprocess.DEVNULL)

    def serve_signing_page(self):
        files = functools.partial(QuietFiles, directory=self.home / "page")
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), files)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://sign.localhost:{server.server_port}"

    def sheets(self):
        self.tidewatch("signing-page", self.home / "page")
        point = serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
        keys = {name: "passkey:" + it.public_key().public_bytes(*point).hex() for name, it in self.passkeys.items()}
        turbines = [f"T{n},54,6,{'p002' if n == 4 else 'p001'},{'S1' * (f'T{n}' in self.string)}" for n in range(1, 5)]
        people = [f"{name},{row},{keys.get(name, '')}" for name, row in PEOPLE.items()]
        (folder := self.home / "register").mkdir()
        (folder / "turbines.csv").write_text("\n".join(["name,latitude,longitude,platform,groups", *turbines]))
        (folder / "crews.csv").write_text("name,vessel\nC3,\nC4,\n")
        (folder / "people.csv").write_text("\n".join(["name,full_name,role,crew,key", *people]))
        return "--register", folder, "--domain", "localhost", "--signing-origin", self.serve_signing_page()

    def post(self, path, body, at="p001"):
        headers = {"Authorization": f"Bearer {self.nodes[at]['token']}", "Content-Type": "application/json"}
        return request(self.nodes[at]["api"], "POST", f"/v1/{path}", body, headers)

    def write(self, *updates, at="p001"):
        assert "saved" in (answer := self.post("observed", {"updates": updates}, at)), answer

    def make_safe(self, turbine="T1"):
        self.run(f"lockout {turbine} @sam", f"dispatch {turbine} C3 @sam", f"isolated {turbine}")

    @contextlib.contextmanager
    def pausing(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)
        yield
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)


class SmallPhone(Phone):
    def __init__(self, site, at="p001"):
        super().__init__(site, size=(320, 568), at=at)
        self.site = site

    def get(self, path):
        return request(self.address, "GET", f"/session{self.session}{path}")["value"]

    def check(self, what, holds, selector="body", limit=CHECK_S_MAX):
        """Once the case has failed, its further checks wait less."""
        found = within(min(limit, 8) if self.site.faults else limit, holds)
        if not found:
            self.site.faults.append(f"{what}, but {selector} shows {self.text(selector)[:300]!r}")
        if folder := os.environ.get("SCREENSHOTS"):
            name = re.sub(r"\W+", "-", what)[:80]
            Path(folder, f"{name}.png").write_bytes(base64.b64decode(self.get("/screenshot")))
        return found

    def says(self, selector, words, never=None):
        def holds():
            shown = self.text(selector)
            return words in shown and not (never and never in shown)

        return self.check(f"expected {words!r}" + (f" and not {never!r}" if never else ""), holds, selector)

    def offers(self, label):
        found = "return document.querySelector(`button[aria-label^='${arguments[0]}']`)?.checkVisibility()"
        return self.check(f"expected a button for {label}", lambda: self.evaluate(found, label), "button")

    def is_in_view(self, selector, words):
        """Whole, and with nothing over its top or its bottom."""
        script = """return [...document.querySelectorAll(arguments[0])].some(it => {
            const { x, top, bottom } = it.getBoundingClientRect();
            return it.innerText.includes(arguments[1])
                && [top + 2, bottom - 2].every(y => it.contains(document.elementFromPoint(x + 9, y)));
        })"""
        return self.evaluate(script, selector, words)

    def tap(self, selector):
        """Aims and presses in one step, since alarms come and go. Nothing may cover or guard the button."""
        press = """const it = document.querySelector(arguments[0]);
            it.scrollIntoView({ block: 'center' });
            const { x, y, width, height } = it.getBoundingClientRect();
            const isReady = !it.disabled && document.elementFromPoint(x + width / 2, y + height / 2) === it;
            if (isReady) it.click();
            return isReady;"""
        until(f"{selector} to take a touch", lambda: self.evaluate(press, selector))

    def fill(self, selector, value):
        script = """const it = document.querySelector(arguments[0]);
            it.value = arguments[1];
            for (const type of ['input', 'change']) it.dispatchEvent(new Event(type, { bubbles: true }));"""
        self.evaluate(script, selector, value)

    def begin(self, *labels):
        for label in labels:
            self.press(label)
        self.tap("#confirm")

    def lock_out(self, turbine):
        self.tab("work")
        self.fill("#turbine", turbine)
        self.tap("#lock-out")

    def reload(self):
        self.post("/refresh", {})
        self.shows("#node-name", "p001")

    @contextlib.contextmanager
    def signing(self, person, meanwhile=None, claims=None):
        """Signs what the dialog shows, and stays on the signing page for the block."""
        self.shows("#confirm", "Sign with passkey")
        console, before = self.get("/window"), set(self.get("/window/handles"))
        self.tap("#confirm")
        (page,) = until("the signing page", lambda: set(self.get("/window/handles")) - before)
        self.post("/window", {"handle": page})
        self.shows("#agree", "Sign")
        if meanwhile:
            self.post("/window", {"handle": console})
            meanwhile()
            self.post("/window", {"handle": page})
        self.devtools("WebAuthn.enable")
        able = dict.fromkeys(["hasResidentKey", "hasUserVerification", "isUserVerified"], True)
        options = {"protocol": "ctap2", "transport": "internal", **able}
        authenticator = self.devtools("WebAuthn.addVirtualAuthenticator", options=options)
        form = serialization.Encoding.DER, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        secret, name = self.site.passkeys[person].private_bytes(*form), (claims or person).encode()
        parts = {"credentialId": name, "userHandle": name, "privateKey": secret}
        credential = {field: base64.b64encode(it).decode() for field, it in parts.items()}
        credential |= {"isResidentCredential": True, "rpId": "sign.localhost", "signCount": 0}
        self.devtools("WebAuthn.addCredential", credential=credential, **authenticator)
        self.evaluate("window.close = () => (window.isDone = true)")
        self.tap("#agree")
        yield
        if console in self.get("/window/handles"):
            self.close_tab()
            self.post("/window", {"handle": console})

    def close_tab(self):
        request(self.address, "DELETE", f"/session{self.session}/window")

    def sign(self, person, claims=None):
        with self.signing(person, claims=claims):
            until("the signing page to close", lambda: self.evaluate("return window.isDone"))

    def skip(self, minutes):
        """Sets the phone's clock forward."""
        self.evaluate("const [now, by] = [Date.now, arguments[0]]; Date.now = () => now() + by", minutes * 60_000)

    def rewrite(self, path, script):
        """Stands in for a proxy. The script makes a response of `answer`, which is the node's."""
        self.evaluate(
            f"""const honest = (window.honest ??= fetch.bind(window));
            window.fetch = async (path, options) => {{
                const answer = await honest(path, options);
                return path.split('?')[0] === 'v1/{path}' ? {script} : answer;
            }}"""
        )


def a_persons_word_stands_until_a_supervisor_lifts_it(site):
    phone = site.open()
    site.make_safe()
    phone.shows("#lockouts", "Safe to board")
    phone.begin("More about T1", "Not isolated T1")
    phone.shows("#outcome", "Final")
    phone.tap("#dismiss")
    code, printed = site.command(f"isolated T1 --after {site.locked()['T1']['retraction']} --wait 10")
    if not phone.check(f"a token's word must not lift it ({printed})", lambda: code != 0, "#lockouts", 1):
        return
    phone.says("#lockouts", "said that it is NOT isolated", never="Safe to board")
    phone.begin("More about T1", "Isolated T1")
    phone.sign("ada")
    phone.says("#outcome", "Not signed")
    phone.sign("sue")
    phone.says("#outcome", "Final")
    phone.tap("#dismiss")
    phone.says("#lockouts", "Safe to board")
    phone.check("expected a quiet page", lambda: not phone.text("#alarms li, #requests li"), "#alarms, #requests")


def a_signature_after_a_reload(site):
    phone = site.open()
    phone.lock_out("T4"), phone.begin()
    with phone.signing("sue", meanwhile=phone.reload):
        phone.says("#title", "NOT sent")
        phone.check("expected the advice in view", lambda: phone.is_in_view("#note", "radio"), "#note")
    phone.says("#requests", "Not sent")
    phone.lock_out("T4"), phone.begin()
    phone.sign("sue")
    phone.says("#outcome", "Final")
    phone.tap("#dismiss")
    # No reload can lose a NOT isolated, since it waits for no signature, even of another platform's turbine.
    phone.begin("More about T4", "Not isolated T4")
    phone.says("#outcome", "Final")
    phone.tap("#dismiss")
    phone.lock_out("T3"), phone.begin()
    with phone.signing("sue", meanwhile=phone.close_tab):
        phone.says("body", "NOT sent", never="TypeError")


def the_checker_says_only_what_it_checked(site):
    phone = site.open()
    # So that the code ends in a change of roster.
    site.run("new key --dir p003")
    site.motion(f"rotate p003 {next(site.folder.rglob('next.key.pub'))} --stolen")
    until("the new roster", lambda: phone.evaluate("return JSON.parse(localStorage.rosters ?? '[]')[0]?.epoch"))
    site.make_safe()
    earlier = until("a permit", lambda: site.get("lockouts/T1/permit")["code"])
    site.run("relieve C3 C4 @sam")
    code = until("a permit", lambda: site.get("lockouts/T1/permit")["code"])
    site.run("isolated T1 --no-longer")
    phone.visit("/console/check.html")

    def verdict(text, words, never="permit holds"):
        phone.fill("#code", text)
        phone.tap("#check")
        phone.says("#outcome", words, never)

    verdict(code, " ago Only the fleet's signature was checked")
    bytes_ = base64.b32decode((digits := code.split(":")[1]) + "=" * (-len(digits) % 8))
    verdict("TIDEWATCH-PERMIT:" + base64.b32encode(bytes_ + b"more").decode().rstrip("="), "damaged")
    verdict(f"{code} {earlier}", "more than one")
    verdict(f"{code} and T2 as well", "text around the code was NOT checked")
    phone.skip(400 * 24 * 60)
    verdict(code, "Too old to board on The fleet granted this 400 days ago")
    (site.folder / "two.txt").write_text(f"{code} {earlier}")
    _, printed = site.command("permit verify two.txt --genesis genesis.json")
    phone.check(f"the command must refuse two codes ({printed})", lambda: "more than one" in printed, limit=1)


def an_open_permit_follows_its_lockout(site):
    phone = site.open()
    site.run("lockout T1 @sam", "dispatch T1 C3 @sam", "prove-dead T1 --for 600 @sam @cat")
    phone.press("Permit T1")
    phone.shows("#permit-body", "countersigned by cat")
    phone.says("#permit-body", "Checked 2")
    phone.check("expected the time to board in view", lambda: phone.is_in_view("#permit p", "Board by"), "#permit")
    phone.says("#permit a", "Check a permit")
    site.run("prove-dead T1 --for 30 @sam @cy")
    phone.says("#permit-body", "countersigned by cy")
    phone.tap("#permit-close")
    sooner = "answer.json().then(it => Response.json({ ...it, board_by: new Date(Date.parse(it.checked) + 1) }))"
    phone.rewrite(f"lockouts/{site.locked()['T1']['id']}/permit", sooner)
    phone.press("Permit T1")
    phone.says("#permit", "its time to board has passed", never="Print")


def a_permit_that_is_ahead_of_the_page_waits_and_is_not_called_changed(site):
    phone = site.open()
    site.make_safe()
    site.run("prove-dead T1 --for 600 @sam @cat")
    phone.shows("#lockouts", "countersigned by cat")
    # The page's view stays as it is now, as it does for a second or so after every decision.
    phone.evaluate("window.before = arguments[0]", site.get("lockouts?stale=true"))
    phone.rewrite("lockouts", "(window.before ? Response.json(window.before) : answer)")
    phone.evaluate(
        """const body = document.getElementById('permit-body');
        new MutationObserver(() => (window.said += body.innerText)).observe(body, { childList: true })"""
    )
    site.run("prove-dead T1 --for 30 @sam @cy")
    until("a permit", lambda: site.get("lockouts/T1/permit")["code"])
    phone.press("Permit T1")
    time.sleep(5)
    phone.says("#permit", "Waiting", never="Print")
    phone.evaluate("window.before = null")
    phone.says("#permit-body", "countersigned by cy")
    said = phone.evaluate("return window.said")
    phone.check(f"it must never say that it has changed ({said[:200]})", lambda: "changed" not in said, "#permit", 1)
    site.run("isolated T1 --no-longer")
    phone.check("a permit that was shown is taken back", lambda: "changed" in phone.evaluate("return window.said"))
    phone.says("#permit", "Do NOT board", never="Print")


def the_checker_goes_by_the_time_to_board_and_not_by_the_grant(site):
    phone = site.open()
    until("the roster", lambda: phone.evaluate("return localStorage.rosters"))
    site.make_safe()
    first = until("a permit", lambda: (it := site.get("lockouts/T1/permit"))["code"] and it)
    time.sleep(60)
    second = site.get("lockouts/T1/permit")
    phone.visit("/console/check.html")
    # The first permit's time to board has just passed, and so have five minutes since the grant that both share.
    now = datetime.fromisoformat(first["board_by"]).timestamp() * 1000 + 1000
    phone.evaluate("const [now] = arguments; Date.now = () => now", now)
    for code, words, never in (
        (second["code"], "One node signed that time", "Too old"),
        (first["code"], "Too old to board on", None),
        (":".join(first["code"].split(":")[:2]), "No node has signed when it last checked this", "to board by"),
    ):
        phone.fill("#code", code)
        phone.tap("#check")
        phone.says("#outcome", words, never)
        phone.says("#outcome", "does NOT prove that it still stands", never="text around the code")


def a_search_that_can_find_nothing_is_refused(site):
    phone = site.open()
    site.run("lockout T1 @sam")
    phone.tab("record")
    phone.tap("#open-record")
    for person, words in ("Berg", 'no person "Berg"'), ("Ada Berg", "0 decisions in all"), ("Sam", "1 decision in all"):
        phone.fill("#record [name=person]", person)
        phone.tap("#record-search")
        phone.says("#record-note", words)
    phone.fill("#record [name=from]", "2030-01-02T00:00")
    phone.fill("#record [name=to]", "2030-01-01T00:00")
    phone.tap("#record-search")
    phone.says("#record-note", "begins after it ends")


def an_alarm_that_a_living_platform_causes_is_never_hidden_after_a_restart(site):
    """The platform has lost its disk, so it signs that it does not stand by its word."""
    phone = site.open()
    site.run("lockout T4 @sam", "dispatch T4 C3 @sam")
    site.run("isolated T4", at="p002")
    phone.shows("#lockouts", "Safe to board")
    site.kill("p002")
    shutil.rmtree(site.folder / "p002/data")
    site.start("p002")
    site.wait_live("p002")
    until("the alarm", lambda: "People may be on T4" in phone.text("#alarms"), 120)
    restart_and_expect_no_calm(site, phone)


def a_word_in_a_cut(site):
    phone = site.open()
    site.make_safe()
    site.run("lockout T4 @sam")
    with site.pausing(*OTHERS):
        phone.shows("#state", "Cut off")
        phone.begin("More about T1", "Not isolated T1")
        phone.says("#outcome", "Act on it now", never="Do not act")
        phone.says("#outcome", "Only this node is known to have this")
        phone.tap("#dismiss")
        phone.says("#pending", "tell the crew by radio", never="Withdraw")
        phone.evaluate("scrollTo(0, 0)")
        phone.check("expected the people in view", lambda: phone.is_in_view("#alarms li", "T1 (crew C3)"), "#alarms")
        phone.evaluate("scrollTo(0, 900)")
        phone.check("expected the alarm to stay in view", lambda: phone.is_in_view("#alarm-summary", "T1"), "#top")

        # This node's register lacks the turbine, which may have been added since.
        phone.fill("#turbine", "T77")
        phone.tap("#not-isolated"), phone.begin()
        phone.says("#outcome", "Not saved It may or may not count")
        phone.says("#outcome", "no turbine T77")
        phone.tap("#dismiss")
        phone.says("#alarms", "T77 is NOT isolated: Not saved")
    phone.says("#requests", "Refused")


def alarms_after_a_restart(site):
    phone = site.open()
    site.run("lockout T4 @sam", "dispatch T4 C3 @sam")
    site.run("isolated T4", at="p002")
    phone.shows("#lockouts", "Safe to board")
    site.kill("p002")
    restart_and_expect_no_calm(site, phone)


def restart_and_expect_no_calm(site, phone):
    site.kill("p001")
    phone.shows("#state", "No contact")
    phone.evaluate(
        """setInterval(() => {
            const [state, alarms] = ['state', 'alarms'].map(id => document.getElementById(id).innerText);
            window.wasCalm ||= state === 'Live' && !/people/i.test(alarms);
        }, 50)"""
    )
    site.start("p001")
    # While it has no contact, the page still shows the alarm from before.
    until("the alarm", lambda: phone.text("#state") == "Live" and "People may be on T4" in phone.text("#alarms"), 120)
    phone.check("it was never to be plainly Live", lambda: not phone.evaluate("return window.wasCalm"), "#top", 1)


def sixty_crews_are_all_shown(site):
    phone = site.open(register=False)
    for n in range(60):
        site.post("decisions", {"kind": "lockout", "turbine": f"T{n + 101}"})
    until("the lockouts", lambda: len(site.locked()) == 60)
    for n, (turbine, lockout) in enumerate(site.locked().items()):
        due = {"due_in_s": 0} if n < 55 else {}
        site.post("decisions", {"kind": "dispatch", "lockout": lockout["id"], "crew": f"C{turbine}", **due})
    until("the crews", lambda: all(it["dispatch"] for it in site.locked().values()))
    site.run("isolated T160 --no-longer")
    phone.shows("#alarms", "People may be on T160")
    phone.check("expected 60 rows", lambda: len(phone.text("#lockouts .turbine").split()) == 60, "#lockouts .remark")
    phone.says("#lockouts li:first-child", "T160")
    phone.says("#alarms", "T155 (crew CT155)")
    phone.evaluate("document.querySelector('#lockouts').scrollIntoView()")
    phone.says("#lockouts li:nth-child(2)", "Overdue")
    if phone.offers("Isolated T160"):
        phone.begin("Isolated T160")
        phone.says("#outcome", "Final")


def words_of_isolation_are_always_at_hand(site):
    phone = site.open()
    site.make_safe()
    phone.shows("#lockouts", "Safe to board")
    phone.press("More about T1")
    # A word may stand in the order and count for nothing, as after a lapsed proving or while the plant is silent.
    phone.offers("Isolated T1")
    phone.tap("#more-close")
    site.run("lockout T2 @sam", "isolated T2 --no-longer")
    phone.fill("#turbine", "T2")
    phone.says("#lockouts", "Do NOT board: not isolated")
    phone.fill("#turbine", "t-3")
    if phone.says("#ask", "Not isolated"):
        phone.tap("#not-isolated")
        phone.begin()
        phone.says("#outcome", "Final")
        phone.tap("#dismiss")
        site.run("lockout T3 @sam")
        phone.says("#lockouts", "said that it is NOT isolated")


def a_permit_after_a_lapsed_proving(site):
    phone = site.open()
    site.make_safe()
    site.run("prove-dead T1 --for 1 @sam @cat")
    time.sleep(62)
    site.kill("p001")
    phone.shows("#state", "No contact")
    site.start("p001")
    phone.shows("#state", "Live")
    phone.press("More about T1")
    if phone.offers("Isolated T1"):
        phone.begin("Isolated T1")
        phone.says("#outcome", "Final")
        phone.tap("#dismiss")
        phone.press("Permit T1")
        phone.says("#permit-body", "Isolated, on its platform's word")


def a_lost_node_promises_nothing(site):
    phone = site.open(register=False)
    phone.tab("fleet")
    phone.shows("#members", "In reach")
    phone.lock_out("T1")
    phone.rewrite("drafts", "Response.json({ message: 'Request Timeout' }, { status: 408 })")
    phone.begin()
    phone.says("#outcome", "Unknown", never="Refused")
    phone.reload()
    phone.says("#requests", "Lock out T1 Agreed by the fleet")

    site.kill("p001")
    phone.shows("#state", "No contact")
    phone.tab("fleet")
    phone.says("#members", "Unknown", never="In reach")
    phone.lock_out("T2")
    phone.says("#caution", "may not be saved", never="pending")
    phone.begin()
    phone.shows("#outcome", "Unknown")
    phone.tap("#dismiss")
    site.start("p001")
    phone.shows("#state", "Live")
    phone.evaluate("scrollTo(0, 0)")
    phone.says("#requests", "Lock out T2 The node has not confirmed that it has this")


def a_late_refusal_and_an_old_record(site):
    phone = site.open(register=False)
    site.run("lockout T1")
    phone.tab("record")
    phone.tap("#open-record")
    phone.tap("#record-search")
    phone.shows("#record-note", "1 decision")
    phone.tap("#record-close")
    site.kill("p001")
    site.run("lockout T2", at="p002")
    with site.pausing(*OTHERS):
        phone.shows("#state", "No contact")
        site.start("p001")
        until("the page to find its node", lambda: "No contact" not in phone.text("#state"))
        phone.tab("record")
        phone.tap("#open-record")
        phone.check("expected no old results", lambda: not phone.text("#found, #record-note"), "#record")
        phone.tap("#record-search")
        phone.says("#record-note", "NOT current")
        phone.evaluate("HTMLAnchorElement.prototype.click = function () { window.saved = this.download }")
        phone.tap("#record-csv")
        phone.check("expected a marked file", lambda: "INCOMPLETE" in phone.evaluate("return window.saved ?? ''"))
        phone.fill("#record [name=turbine]", "T7")
        phone.check("expected no results of other fields", lambda: not phone.text("#found"), "#found")
        phone.tap("#record-close")

        phone.lock_out("T2")
        phone.begin()
        phone.shows("#outcome", "Pending")
        phone.reload()
    phone.says("#requests", "Refused")
    phone.says("#requests", "(T2, held by p002)")
    phone.evaluate("scrollTo(0, 900)")
    phone.check("expected the news in view", lambda: phone.is_in_view("#alarm-summary", "1 request"), "#alarm-summary")


def readings_show_their_doubts(site):
    phone = site.open(register=False)
    alarms = ["BEARING_TEMPERATURE_HIGH", "CONVERTER_FAULT", "DOOR_OPEN", "FIRE"]
    site.write(*({"key": "p002/alarms", "insert": it} for it in alarms), at="p002")
    site.write({"key": "p002/energy", "set": 1234567.89}, {"key": "p002/starts", "add": 1}, at="p002")
    phone.tab("telemetry")
    phone.shows("#watched", "p002")
    phone.fill("#watched", "p002")
    for value, quality in (10, "good"), (9999, "bad"), (11, "good"), (12, "good"):
        site.write({"key": "p002/speed", "set": value, "quality": quality}, at="p002")
        phone.shows("#telemetry", f"speed {value}")
    phone.evaluate("document.querySelector('#telemetry').scrollIntoView()")
    phone.says("#telemetry", "11 to 12", never="9999")
    phone.says("#telemetry", "1234567.89", never="out of reach")
    whole = "return [...document.querySelectorAll('.tile strong')].every(it => it.scrollWidth <= it.clientWidth)"
    phone.check("expected whole values", lambda: phone.evaluate(whole), "#telemetry")
    site.kill("p002")
    phone.check("expected 4 marked tiles", lambda: phone.text(".tile").count("p002 is out of reach") == 4, ".tile")


def a_trend_shows_its_doubts(site):
    phone = site.open(register=False)

    def reading(minutes_ago, value, quality):
        measured = (datetime.now(UTC) - timedelta(minutes=minutes_ago)).isoformat()
        return {"key": "p001/speed", "set": value, "quality": quality, "source_time": measured, "unit": "rpm"}

    site.write(*(reading(n, *((50, "uncertain") if 20 <= n < 25 else (10, "good"))) for n in range(40, 0, -1)))
    phone.evaluate("uPlot = new Proxy(uPlot, { construct: (Plot, all) => (window.drawn = new Plot(...all)) })")
    phone.tab("telemetry")
    phone.press("Plot p001/speed")
    phone.shows("#trend-note", "40 readings")
    phone.says("#trend-note", "5 readings are uncertain")
    phone.check("expected a line of good values", lambda: 50 not in phone.evaluate("return drawn.data[1]"), "#trend")
    environment = os.environ | {"TIDEWATCH_FLEET": str(site.folder), "TIDEWATCH_NODE": "p001"}
    command = [site.programs / "tidewatch", "observed", "trend", "p001/speed"]
    rows = list(csv.DictReader(subprocess.check_output(command, env=environment, text=True).splitlines()))
    doubted = [it.get("unit") for it in rows if it.get("uncertain") == "1"]
    phone.check(f"expected quality and unit in {rows[0]}", lambda: doubted == 5 * ["rpm"], limit=1)
    site.write(reading(0, 10, "good"))
    phone.says("#trend-note", "41 readings")
    site.kill("p001")
    phone.fill("#trend-span", "600")
    phone.says("#trend-note", "The node does not answer")


def a_short_outage_is_a_short_gap(site):
    phone = site.open(register=False)
    site.write({"key": "p002/speed", "set": 1}, at="p002")
    phone.tab("telemetry")
    phone.shows("#watched", "p002")
    phone.fill("#watched", "p002")
    phone.shows("#telemetry", "speed 1")
    site.kill("p002")
    until("a gap", lambda: site.get("observed/trend?key=p002/speed&stale=true")["buckets"][-1]["gap"])
    phone.press("Plot p002/speed")
    phone.shows("#trend-note", "hatched")
    phone.check(
        "expected a short gap", lambda: re.search(r"for (\d+ s|\d min) in", phone.text("#trend-note")), "#trend"
    )


def names_are_found_and_forms_are_true(site):
    phone = site.open()
    site.run("lockout T1 @sam")
    phone.press("Release T1")
    site.run("dispatch T1 C3 @sam")
    phone.shows("#lockouts", "Crew C3")
    phone.says("#caution", "may be started", never="No crew is recorded")
    phone.begin()
    phone.says("#outcome", "(crew C3 on T1)")
    phone.tap("#dismiss")
    found = {"C03": "on T1", "c-3": "on T1", "Berg": "on T1", "bo": "not recorded", "C4": "not recorded"}
    for typed, words in (found | {"zed": "Not in the register"}).items():
        phone.fill("#turbine", typed)
        phone.says("#verdict", words)
    phone.tap("#sign-out")
    phone.shows("#sign-in", "Token")
    phone.fill("#token", "пароль")
    phone.tap("#sign-in button")
    phone.says("#sign-in-problem", "not a token")


def a_draft_can_end(site):
    phone = site.open()
    site.run("lockout T1 @sam")
    phone.press("More about T1")
    phone.press("Override T1")
    phone.fill("#reason", "seen ashore")
    phone.tap("#release")
    phone.begin()
    phone.says("#outcome", "It needs two controllers")
    phone.tap("#dismiss")

    phone.press("More about T1")
    phone.press("Proved dead T1")
    phone.fill("#hours", "-1")
    phone.check(
        "expected -1 to be invalid", lambda: phone.evaluate("return !!document.querySelector('#hours:invalid')")
    )
    phone.tap("#dismiss")

    phone.press("Lock on T1")
    phone.fill("#person", "ada")
    phone.evaluate(
        """const older = document.querySelector('#older');
        new MutationObserver(() => older.hidden || (window.atFirst ??= getComputedStyle(older).pointerEvents))
            .observe(older, { attributes: true })"""
    )
    phone.begin()
    phone.check("expected a new button to take no tap", lambda: phone.evaluate("return window.atFirst") == "none")
    phone.tap("#dismiss")

    phone.press("More about T1")
    phone.press("Proved dead T1")
    phone.fill("#person", "sue")
    phone.fill("#hours", "1")
    phone.begin()
    phone.sign("sue")
    phone.shows("#outcome", "Signed by sue")
    if phone.says("#propose", "End this draft"):
        phone.tap("#end-draft")
        phone.says("#outcome", "nobody can sign this draft now")
        phone.check("expected no draft", lambda: site.get("drafts")["drafts"] == [])
    phone.tap("#dismiss")

    site.command("override T1 --release --reason ashore @cat --wait 0 --expires-in 25")
    phone.press("Read and sign: OVERRIDE")
    phone.check("expected it to expire", lambda: "Expired" in phone.text("#outcome"), "#outcome")


def a_handover_at_a_node_whose_clock_is_ahead(site):
    phone = site.open()
    site.run("lockout T1 @sam")
    phone.rewrite("status", "answer.json().then(it => Response.json({ ...it, time: new Date(Date.now() + 3.6e6) }))")
    site.command("handover T1 sue @sam --wait 0")
    phone.says("#drafts", "That is the lockout of T1")
    phone.press("Read and sign")
    phone.sign("sue")
    phone.says("#outcome", "Final")


def an_alarm_sounds_and_is_in_the_title_until_a_passkey_acknowledges_it(site):
    phone = site.open(passkeys=["sue"])
    site.make_safe()
    phone.devtools("Page.addScriptToEvaluateOnNewDocument", source=HEARING)
    phone.reload()
    is_sounding, title = lambda: phone.evaluate("return window.isSounding()"), lambda: phone.get("/title")
    screen = {"height": 700, "deviceScaleFactor": 1, "mobile": False}
    phone.devtools("Emulation.setDeviceMetricsOverride", width=1280, **screen)
    phone.says("#allow-sound", "Turn sound on")
    (button,) = phone.post("/element", {"using": "css selector", "value": "#allow-sound"}).values()
    phone.post(f"/element/{button}/click", {})
    phone.check("expected sound to be allowed", lambda: not phone.text("#allow-sound") and not is_sounding())

    site.run("isolated T1 --no-longer", at="p002")
    phone.check("expected the horn", is_sounding)
    phone.check("expected the turbine in the title", lambda: title().startswith("(1) ALARM T1: Not isolated"))
    site.kill("p001")
    phone.says("#state", "No contact")
    phone.check("expected the horn to outlast the node", lambda: is_sounding() and "ALARM" in title())
    site.start("p001")
    phone.says("#state", "Live")
    phone.tap("#silence")
    phone.check("expected silence, with the title unchanged", lambda: not is_sounding() and "ALARM" in title())
    site.run("lock-on T1 @ada")
    phone.check("expected a further person to sound it again", is_sounding)
    phone.tap("#silence")
    phone.check("expected silence again", lambda: not is_sounding())
    site.run("lockout T2 @sam", "dispatch T2 C4 @sam", "isolated T2 --no-longer")
    phone.check("expected a new alarm to sound again", lambda: is_sounding() and title().startswith("(2) ALARM"))

    phone.tab("alarms")
    phone.says("#raised", "T1 is NOT ISOLATED. People: ada. Crew: C3.")
    phone.devtools("Emulation.setDeviceMetricsOverride", width=320, **screen)
    phone.offers("Acknowledge the alarm on T2")
    for turbine in "T1", "T2":
        phone.press(f"Acknowledge the alarm on {turbine}")
        phone.says("#terms", f"{turbine} is NOT ISOLATED")
        with phone.signing("sue"):
            until("the signature", lambda: phone.evaluate("return window.isDone"))
        phone.says("dialog[open]", "Signed by sue")
        phone.tap("#dismiss")
    phone.says("#raised", "acknowledged by sue", never="Acknowledge…")
    phone.check("expected no horn, and the usual title", lambda: not is_sounding() and "ALARM" not in title())
    phone.says("#alarms", "not known to be isolated")


# Listens to all that the page sends to its loudspeaker, for longer than a pause between two tones.
HEARING = """
    const [ears, connect] = [[], AudioNode.prototype.connect];
    AudioNode.prototype.connect = function (to) {
        const ear = new AnalyserNode(this.context, { fftSize: 32768 });
        ears.push(connect.call(this, ear));
        return connect.call(this, to);
    };
    window.isSounding = async () => {
        for (let looks = 0; looks < 5; looks++) {
            const samples = new Float32Array(32768);
            for (const ear of ears.filter((it) => it.context.state === "running")) {
                ear.getFloatTimeDomainData(samples);
                if (samples.some((it) => it > 0.1)) return true;
            }
            await new Promise((resolve) => setTimeout(resolve, 500));
        }
        return false;
    };
"""

CASES = [
    an_alarm_sounds_and_is_in_the_title_until_a_passkey_acknowledges_it,
    a_persons_word_stands_until_a_supervisor_lifts_it,
    a_signature_after_a_reload,
    the_checker_says_only_what_it_checked,
    an_open_permit_follows_its_lockout,
    a_permit_that_is_ahead_of_the_page_waits_and_is_not_called_changed,
    the_checker_goes_by_the_time_to_board_and_not_by_the_grant,
    a_search_that_can_find_nothing_is_refused,
    an_alarm_that_a_living_platform_causes_is_never_hidden_after_a_restart,
    a_word_in_a_cut,
    alarms_after_a_restart,
    sixty_crews_are_all_shown,
    words_of_isolation_are_always_at_hand,
    a_permit_after_a_lapsed_proving,
    a_lost_node_promises_nothing,
    a_late_refusal_and_an_old_record,
    readings_show_their_doubts,
    a_trend_shows_its_doubts,
    a_short_outage_is_a_short_gap,
    names_are_found_and_forms_are_true,
    a_draft_can_end,
    a_handover_at_a_node_whose_clock_is_ahead,
]


def play(cases):
    programs, names, broken = Path(sys.argv[1]).resolve(), sys.argv[2:], False
    for case in [it for it in cases if it.__name__ in names or not names]:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, contextlib.ExitStack() as ending:
            case(site := Site(programs, Path(folder), ending))
        print("BROKEN" if site.faults else "ok    ", case.__name__, *(f"\n  {it}" for it in site.faults), flush=True)
        broken |= bool(site.faults)
    sys.exit(broken)


if __name__ == "__main__":
    play(CASES)
