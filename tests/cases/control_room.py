"""The console's Muster tab, its table and map, and a technician's phone, in Chromium with passkeys.

python3 tests/cases control_room
"""

import json
import re
import subprocess
import time
from urllib.request import Request, urlopen

from console import until
from console_cases import OTHERS, play


def resize(phone, width, height):
    phone.devtools("Emulation.setDeviceMetricsOverride", width=width, height=height, deviceScaleFactor=1, mobile=False)
    phone.devtools("Emulation.setTouchEmulationEnabled", enabled=False)


def sign_in_as(site, phone, person):
    issue = [site.programs / "tidewatch", "token", "issue", person, "--role=person", "--dir", site.folder / "p001"]
    token = subprocess.check_output(issue, text=True, stderr=subprocess.DEVNULL).split()[-1]
    phone.tap("#sign-out")
    phone.shows("#sign-in", "Token")
    phone.fill("#token", token)
    phone.tap("#sign-in button")
    phone.shows("#who", person)


def sign_and_close(phone, person, outcome):
    phone.sign(person)
    phone.says("#outcome", outcome)
    phone.tap("#dismiss")


def fits(phone):
    return phone.evaluate("return document.documentElement.scrollWidth <= innerWidth")


def a_roll_call_by_passkey_goes_on_in_a_cut_and_an_expired_lock_off_is_asked_again(site):
    phone = site.open()
    site.make_safe()
    site.run("lock-on T1 @bo")
    phone.press("Lock on T1")
    phone.fill("#person", "ada")
    phone.begin()
    sign_and_close(phone, "ada", "Final")
    phone.tab("muster")
    phone.says("#muster-places", "T1 2 2 locks on")
    phone.tap("#start-roll-call")
    phone.fill("#reason", "<b>fire</b>")
    phone.begin()
    phone.says("#terms", "START a roll call")
    sign_and_close(phone, "ada", "Saved")
    phone.says("#muster-total", "6 of 6 unaccounted for", never="Last known")
    phone.says("#roll-call", "<b>fire</b>")

    with site.pausing(*OTHERS):
        phone.shows("#state", "Cut off")
        phone.says("#muster-doubts", "not current")
        phone.tap("#muster-people [value=ada]")
        phone.tap("#muster-seen")
        phone.fill("#place", "p001")
        phone.begin()
        phone.says("#terms", "I have SEEN ada on p001. They are accounted for")
        sign_and_close(phone, "sue", "Use the radio too")
        phone.says("#muster-total", "Last known: 5 of 6 unaccounted for")
        phone.says("#muster-people", "Accounted for Lock still on T1")
        phone.check("expected the muster to fit a phone", lambda: fits(phone))

        sooner = "{ ...options, body: JSON.stringify({ ...JSON.parse(options.body), expires_in_s: 30 }) }"
        phone.evaluate(
            f"const honest = fetch; fetch = (path, options) => honest(path, path === 'v1/drafts' ? {sooner} : options)"
        )
        phone.tab("work")
        phone.begin("Lock off ada")
        sign_and_close(phone, "ada", "Pending")
        phone.tab("muster")
        phone.says("#muster-people", "Lock-off of T1 pending")
        phone.says("#muster-people", "Lock-off of T1 out of time")
    phone.shows("#muster-people", "Lock-off of T1 expired")
    phone.reload()
    phone.press("Ask again for the lock-off of ada")
    sign_and_close(phone, "ada", "Final")
    phone.says("#muster-people", "Ada Berg ada Crew C3 p001", never="Lock-off")

    site.run("transfer bo sue sam cat cy --to ashore @cat", at="p002")
    phone.says("#muster-total", "All 6 accounted for")
    phone.tap("#end-roll-call")
    phone.sign("ada")
    phone.says("#outcome", "Not saved")
    sign_and_close(phone, "sue", "Saved")
    phone.check("expected the roll call to end", lambda: not phone.text("#roll-call"), "#roll-call")
    # Until the end has reached p003, that node rightly refuses a second roll call.
    until("p003 to hear of the end", lambda: not site.get("muster?stale=true", at="p003")["roll_calls"], limit=15)
    site.run("roll-call start @cat", at="p003")
    phone.tab("work")
    phone.says("#roll-call", "Started by cat at p003")


def no_filter_that_is_out_of_sight_hides_people_in_a_roll_call(site):
    phone = site.open()
    site.run("transfer ada bo --to p002 @sam", "roll-call start @cat")
    phone.tab("muster")
    phone.says("#muster-total", "6 of 6 unaccounted for")
    phone.tap("#muster-places li:first-child button strong")
    phone.says("#muster-everyone", "Only p002. Show everyone")
    phone.check("expected only those at p002", lambda: "sue" not in phone.text("#muster-people"), "#muster-people")
    phone.tap("#muster-all")
    phone.tap("#muster-seen")
    phone.fill("#place", "ashore")
    phone.begin()
    sign_and_close(phone, "sue", "Saved")
    phone.says("#muster-total", "4 of 6 unaccounted for")
    phone.says("#muster-people", "sue")

    phone.tap("#muster-places li:last-child button strong")
    phone.says("#muster-everyone", "Only ashore")
    phone.tap("#muster-people [value=ada]")
    phone.fill("#muster-find", "cy")
    phone.says("#muster-people", "Unaccounted Also ticked: ada")
    phone.tap("#muster-everyone")
    phone.says("#muster-people", "sue")
    site.run("roll-call start --again @cat")
    phone.says("#muster-seen", "I see these…")


def a_technicians_phone_opens_on_their_turbine_and_their_next_step(site):
    phone = site.open()
    site.run("lockout T2 @sam")
    site.command("handover T2 sue @sam --wait 0")
    sign_in_as(site, phone, "ada")
    phone.says("#mine", "your crew is not sent to any turbine")
    site.run("lockout T1 @sam", "dispatch T1 C3 @sam")
    phone.says("#mine", "T1 Do NOT board")
    site.run("isolated T1")
    phone.says("#mine", "Not for you to board yet", never="Safe to board")
    phone.says("main", "Put your lock on", never="T2")
    phone.begin("Put my lock on")
    sign_and_close(phone, "ada", "Final")
    phone.says("#mine", "Safe to board")
    phone.press("My permit")
    phone.says("#permit-body", "Locks on: ada")
    phone.tap("#permit-close")
    with site.pausing(*OTHERS):
        phone.shows("#state", "Cut off")
        phone.says("#mine", "Do NOT board on this view", never="My permit")
        phone.begin("Take my lock off")
        sign_and_close(phone, "ada", "Pending")
        phone.says("#mine", "Do NOT go back up")
    phone.says("#mine", "If you have finished here, say where you are")
    phone.press("Say where I am")
    phone.fill("#place", "ashore")
    phone.begin()
    sign_and_close(phone, "ada", "Saved")
    phone.check("expected ada ashore", lambda: site.get("muster?place=ashore")["people"])
    phone.tap("#show-all")
    phone.says("#lockouts", "T2")
    phone.says("#drafts", "T2")


def a_barred_turbine_with_no_lockout_is_listed_and_drawn(site):
    phone = site.open()
    site.run("isolated T3 --no-longer @bo")
    phone.says("#lockouts", "T3 Do NOT board: not isolated No lockout. bo said that it is NOT isolated")
    phone.fill("#turbine", "t-3")
    phone.says("#verdict", "T3 has no lockout, and was said to be NOT isolated")
    drawn = "return document.querySelector(`#map .${arguments[0]}`).getAttribute('d').split('M').length - 1"
    phone.check("expected it on the map", lambda: [phone.evaluate(drawn, it) for it in ("danger", "free")] == [1, 3])
    for line in "lockouts", "lockouts T3":
        _, printed = site.command(line)
        phone.check(f"`{line}` must say so too ({printed})", lambda it=printed: "NOT isolated" in it, limit=1)
    site.kill("p001")
    phone.check("an old view draws no turbine as free", lambda: phone.evaluate(drawn, "free") == 0, "#map-rest")


def not_isolated_that_has_ended_keeps_a_banner_until_someone_acknowledges_it(site):
    phone = site.open(passkeys=["sue"])
    site.make_safe()
    site.run("lock-on T1 @ada", "isolated T1 --no-longer", "lock-off T1 @ada", "clear C3 @sam")
    phone.reload()
    phone.says("#alarms", "Nobody has acknowledged an alarm that has ended")
    phone.says("#alarms", "T1 is NOT ISOLATED. People: ada.")
    (alarm,) = [it["id"] for it in site.get("alarms")["raised"] if it["needs_acknowledgement"]]
    site.run(f"acknowledge {alarm} @cat")
    phone.check("expected the banner to go", lambda: "Nobody has acknowledged" not in phone.text("#alarms"))


def thirty_rows_fit_a_wide_screen_and_no_badge_is_cut_off_on_any(site):
    phone = site.open(register=False)
    for n in range(1, 41):
        site.post("decisions", {"kind": "lockout", "turbine": f"T{n}", "reason": "yearly service of the gearbox"})
    until("the lockouts", lambda: len(site.locked()) == 40)
    site.run("dispatch T40 C1", "isolated T39 --no-longer")
    resize(phone, 1920, 1080)
    phone.shows("#lockouts", "Do NOT board: not isolated")
    phone.says("#lockouts .turbine", "T40 T39 T1 T2 T3")
    in_view = """return [...document.querySelectorAll('.lockout')]
        .filter(it => it.getBoundingClientRect().bottom <= innerHeight).length"""
    phone.check("expected 30 rows in view", lambda: phone.evaluate(in_view) >= 30, "#lockouts-note")
    whole = """return [...document.querySelectorAll('.lockout .badge')].every(it =>
        it.scrollWidth <= it.clientWidth
        && it.getBoundingClientRect().right <= it.parentNode.getBoundingClientRect().right + 1)"""
    for width in 390, 768, 1024, 1280, 1366:
        resize(phone, width, 800)
        phone.check(f"expected whole badges at {width} px", lambda: phone.evaluate(whole) and fits(phone), ".badge")

    phone.lock_out("T77")
    phone.begin()
    phone.says("#outcome", "Final")
    phone.tap("#dismiss")
    phone.says("#lockouts .turbine", "T77 T40")
    for name, doubt in ("C1", "C1 is a CREW, on T40"), ("T400", "No lockout has the name T400"):
        phone.fill("#turbine", name)
        phone.tap("#not-isolated")
        phone.says("#caution", doubt)
        phone.tap("#dismiss")


def a_failed_not_isolated_ends_once_it_is_said_again_and_no_request_outlasts_a_sign_out(site):
    phone = site.open(register=False)
    phone.evaluate(
        """window.honest = fetch.bind(window);
        window.fetch = (path, options) =>
            (path === 'v1/drafts' ? Promise.reject(new Error()) : honest(path, options))"""
    )
    phone.fill("#turbine", "T1")
    for selector in "#lock-out", "#not-isolated":
        phone.tap(selector)
        phone.begin()
        phone.shows("#outcome", "Unknown")
        phone.tap("#dismiss")
    phone.says("#alarms", "Your NOT isolated may not count")
    phone.evaluate("window.fetch = honest")
    phone.tap("#not-isolated")
    phone.begin()
    phone.says("#outcome", "Final")
    phone.tap("#dismiss")
    phone.check("expected the alarm to end", lambda: "may not count" not in phone.text("#alarms"), "#alarms")
    phone.says("#requests", "Lock out T1")
    # As when a look-up fails because the page is closing, and its outcome is noted.
    phone.evaluate(
        """const main = document.querySelector('script[type=module]').src;
        return import(new URL('requests.js', main)).then(({ note }) => { onunload = () => note('none', {}); })"""
    )
    sign_in_as(site, phone, "next")
    phone.shows("#state", "Live")
    kept = json.loads(phone.evaluate("return sessionStorage.requests ?? '[]'"))
    phone.check(f"expected none of the last person's requests, not {kept}", lambda: not kept, limit=1)
    site.tidewatch("token", "revoke", "next", "--dir", site.folder / "p001")
    phone.says("#sign-in-problem", "it was revoked")


def a_key_is_found_at_any_member(site):
    phone = site.open(register=False)
    site.write({"key": "p003/T9/GbxTemp", "set": 61}, at="p003")
    phone.tab("telemetry")
    phone.shows("#watched", "p003")
    phone.fill("#find-key", "gbx")
    phone.says("#telemetry", "to search them all")
    phone.fill("#watched", "every member")
    phone.says("#telemetry", "p003/T9/GbxTemp 61")


def each_members_health_is_shown_with_its_age_once_someone_asks(site):
    phone = site.open(register=False)
    site.kill("p003")
    site.start("p003", clock="+1h")
    site.post("listening", {"bridge": "scada", "turbines": [{"turbine": "T1"}]}, at="p002")
    time.sleep(25)
    keys = site.get("observed?prefix=")["values"]
    phone.check(f"no node is to report unasked, but there are {keys}", lambda: "health" not in str(keys), limit=1)

    phone.says("#state", "Live")
    phone.tab("fleet")
    phone.says("#members", "bridge scada is down")
    phone.says("#members", "clock is fast")
    phone.check("expected four reports", lambda: phone.text("#members").count("GB free") == 4, "#members")
    phone.check("expected the members to fit a phone", lambda: fits(phone))
    forged = site.post("observed", {"updates": [{"key": "p001/$health", "set": "{}"}]})
    phone.check(f"a client writes no report: {forged}", lambda: "only the node" in forged["detail"], limit=1)

    # A dark member keeps its last report, at a node that has restarted too.
    release = site.get("status")["version"]
    until("p002's report at p004", lambda: "scada" in site.command("members --health", "p004")[1])
    for name in "p002", "p004":
        site.kill(name)
    site.start("p004")
    row = rf"p002 NO {release} [\d.]+ GB right uplink \d+ kbit/s 1 \d+ \w+ is silent: [a-z ,;]*bridge scada is down"
    until("p002 to be shown as dark", lambda: re.search(row, site.command("members --health", "p004")[1]))
    node = site.nodes["p004"]
    headers = {"Authorization": f"Bearer {node['token']}"}
    text = urlopen(Request(f"http://{node['api']}/v1/members/metrics", headers=headers)).read().decode()
    for line in 'reachable{member="p002"} 0', 'bridges_down{member="p002"} 1', f'release="{release}"':
        phone.check(f"expected {line} in {text}", lambda it=line: it in text, limit=1)

    # Its bridge is retired as the guide says, so the concern ends.
    (site.folder / "p002/companions.json").unlink()
    site.start("p002")
    phone.check("expected a new report", lambda: "scada" not in phone.text("#members"), "#members", 90)


CASES = [
    each_members_health_is_shown_with_its_age_once_someone_asks,
    a_roll_call_by_passkey_goes_on_in_a_cut_and_an_expired_lock_off_is_asked_again,
    no_filter_that_is_out_of_sight_hides_people_in_a_roll_call,
    a_technicians_phone_opens_on_their_turbine_and_their_next_step,
    a_barred_turbine_with_no_lockout_is_listed_and_drawn,
    not_isolated_that_has_ended_keeps_a_banner_until_someone_acknowledges_it,
    thirty_rows_fit_a_wide_screen_and_no_badge_is_cut_off_on_any,
    a_failed_not_isolated_ends_once_it_is_said_again_and_no_request_outlasts_a_sign_out,
    a_key_is_found_at_any_member,
]

if __name__ == "__main__":
    play(CASES)
