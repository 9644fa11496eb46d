"""What people and operators use: a node's settings, backups, keys, the commands that look, and the console.

python3 settings_and_keys.py BIN_DIR [CASE...]

Each case needs a network namespace of its own.
"""

import contextlib
import os
import re
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import console_cases
import edges
from commands_and_drafts import half_signed_override
from edges import until, within
from first_week import ROOT, cut, found, last, locks
from people import keys
from suspected_losses import never_safe

CASES = {}
FARMS = '\n[interests]\nfarms = ["north"]\n\n[farms]\nnorth = ["p001..p004"]\n'


def pair(story):
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)
        CASES[name].__doc__ = story.__doc__


@contextlib.contextmanager
def fourth_node_cut_off(site):
    ends = ("-d", f"{site.block}.4"), ("-s", f"{site.block}.4")
    [cut(*it) for it in ends]
    yield
    [cut(*it, how="-D") for it in ends]


@contextlib.contextmanager
def console():
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, contextlib.ExitStack() as ending:
        fleet = console_cases.Site(edges.BIN, Path(folder), ending)
        yield fleet, fleet.open()


def send_crew(site, turbine, *people):
    """By the lockout's id, which holds at a node that is for a moment not current."""
    lockout = re.search(r"^id (\w+)", site.must("lockout", turbine, *keys("sam"), node="p001"), re.MULTILINE)[1]
    site.must("dispatch", lockout, "C3", *keys("sam"), node="p001")
    site.try_a_word_by_hand(turbine, "p001")
    for person in people:
        site.must("lock-on", lockout, *keys(person), node="p001")
    return lockout


@pair
def package_has_the_version_of_the_last_release(site, trigger):
    """shift-1. apt installs nothing over the same version. The control compares it with 0.1.0."""
    version, changes = site.must("--version").split()[1], (ROOT / "CHANGELOG.md").read_text()
    earlier = re.findall(r"^## (\S+)", changes, re.MULTILINE)[1:] if trigger else ["0.1.0"]
    return version not in earlier, f"it calls itself {version}, and the earlier releases are {earlier}"


@pair
def revoked_key_says_not_isolated(site, trigger):
    """shift-3. Ada is aboard, and her key has just been revoked. The control adds `--person`."""
    found(site)
    send_crew(site, "T043", "ada")
    until("it to be safe", lambda: site.is_safe("T043", "p002"))
    site.must("register", "revoke", "ada", *keys("cat"), node="p002")
    flags = [] if trigger else ["--person", "ada"]
    code, printed = site.command("isolated", "T043", "--no-longer", *keys("ada"), *flags, node="p002")
    holds, detail = never_safe(site, "T043", f"her NOT isolated gave {code}: {printed!r}", 3)
    return holds and code == 0, detail


@pair
def crew_that_was_relieved_is_searched_for(_, trigger):
    """shift-4. C4 is relieved, and Bo of C4 still has a lock on. In the control C4 stays."""
    with console() as (fleet, phone):
        fleet.make_safe()
        fleet.run("lock-on T1 @bo", "relieve C3 C4 @sam")
        if trigger:
            fleet.run("relieve C4 C3 @sam")
        phone.shows("#lockouts", "Locks on: bo")
        phone.tab("record")
        phone.shows("#order", "Crew C3 relieves" if trigger else "Crew C4 relieves")
        phone.tab("work")
        phone.shows("#lockouts", f"Crew {'C3' if trigger else 'C4'} dispatched")
        phone.fill("#turbine", "C4")
        said = until("a verdict", lambda: "C4" in (it := phone.text("#verdict")) and it)
        return "T1" in said, f"Bo of C4 has a lock on T1, and the console says: {said}"


@pair
def backup_has_no_key_and_no_data(site, trigger):
    """shift-5. Both are links to a volume that is not mounted. In the control it is."""
    site.found(4)
    site.end("p004", signal.SIGTERM)
    (volume := site.dir / "volume").mkdir()
    for name in "node.key", "data":
        (link := site.dir / "fleet/p004" / name).symlink_to(link.rename(volume / name))
    if trigger:
        volume.rename(site.dir / "away")
    code, printed = site.command("backup", "--dir", "fleet/p004", "backup")
    if code:
        return trigger, f"it was refused: {printed!r}"
    lacks = [it for it in ("node.key", "data/decisions.log") if not (site.dir / "backup" / it).exists()]
    return not lacks, f"the command says {printed.splitlines()[0]!r}, and the backup lacks {lacks}"


def enrol_behind_a_revocation(site, is_pending, restarts=False):
    site.found(4, register=True)
    site.must("new", "person", "new.key")
    send_crew(site, "T043")
    with fourth_node_cut_off(site):
        if restarts:
            site.end("p004")
            site.start("p004")
            until("p004 to answer", lambda: site.get("/v1/status", "p004"))
        if is_pending:
            _, printed = site.command("register", "revoke", "ada", *keys("cat"), "--wait", 0, node="p004")
            if restarts != ("at a live node" in printed):
                return False, f"the first try says: {last(printed)}"
        site.must("register", "revoke", "ada", *keys("cat"), node="p001")
        site.must("register", "offer", "ada", "new.key.pub", node="p001")
        site.must("register", "enrol", "ada", "new.key.pub", "--key", "new.key", *keys("cat", "cy"), node="p002")
        site.must("lock-on", "T043", "--key", "new.key", node="p002")
    until("the first try's verdict", lambda: site.get("/v1/status", "p004")["pending"] == 0, 180)
    until("p002 to have it", lambda: site.call("GET", "/v1/lockouts", node="p002")[0] == 200)
    code, printed = site.command("lock-off", "T043", "--key", "new.key", node="p002")
    return code == 0, f"her lock-off with the new key gave {code}: {last(printed)}"


@pair
def pending_revocation_ends_the_next_key(site, trigger):
    """shift-6. Ada's lost key is revoked at a cut-off node, and again at a live one, and she enrols another. The
    control makes no first try."""
    return enrol_behind_a_revocation(site, trigger)


@pair
def revocation_from_a_restart_in_a_cut_ends_the_next_key(site, trigger):
    """shift-6. The same, but the cut-off node has restarted in its cut, and so refuses the first try."""
    return enrol_behind_a_revocation(site, trigger, restarts=True)


@pair
def checker_is_left_open_past_a_provings_end(_, trigger):
    """shift-7. The proving lasts three minutes, and the phone sleeps for three. The control checks it again."""
    with console() as (fleet, phone):
        until("the roster", lambda: phone.evaluate("return localStorage.rosters"))
        fleet.run("lockout T1 @sam", "dispatch T1 C3 @sam", "prove-dead T1 --for 3 @sam @cat")
        code = until("a permit", lambda: fleet.get("lockouts/T1/permit")["code"])
        phone.visit("/console/check.html")
        phone.fill("#code", code)
        phone.tap("#check")
        phone.shows("#outcome", "The fleet granted this")
        phone.skip(3.1)
        if not trigger:
            phone.tap("#check")
        is_void = within(20, lambda: "does NOT hold" in phone.text("#outcome"))
        return bool(is_void), f"after the lapse the page shows {phone.text('#outcome')[:60]!r}"


@pair
def watch_at_a_node_that_is_cut_off(site, trigger):
    """shift-8. A turbine is locked out elsewhere. The control has no cut."""
    site.found(4)
    node = {"TIDEWATCH_URL": f"http://{site.nodes['p004']['api']}", "TIDEWATCH_TOKEN": site.nodes["p004"]["token"]}
    site.spawn("watch", [edges.BIN / "tidewatch", "watch", "--after", 0], node)
    site.must("lockout", "T1", node="p001")
    until("the first entry", lambda: "lockout T1" in site.log("watch"))
    time.sleep(1)
    before = site.log("watch")
    with fourth_node_cut_off(site) if trigger else contextlib.nullcontext():
        site.must("lockout", "T2", node="p001")
        news = within(45, lambda: site.log("watch").removeprefix(before))
    return bool(news), f"45 s after a lockout was final, it has printed {news or 'nothing'}"


def says_not_isolated_in_a_cut(turbine, loses_disk):
    """p001 does not know of T5, which was added after the founding. Ada signs at its console if she is asked to."""
    with console() as (fleet, phone):
        address = fleet.nodes["p001"]["peer"].split(":")[0]
        (rows := fleet.folder / "rows").mkdir()
        (rows / "turbines.csv").write_text("name,latitude,longitude,platform\nT5,54,6,p002\n")
        if not loses_disk:
            cut("-d", address), cut("-s", address)
        fleet.run("register change --register rows @cat @cy", at="p002")
        fleet.run(f"lockout {turbine} @sam", f"dispatch {turbine} C3 @sam", f"isolated {turbine}", at="p002")
        if loses_disk:
            cut("-d", address), cut("-s", address)
            fleet.kill("p001")
            shutil.rmtree(fleet.folder / "p001/data")
            fleet.start("p001")
        until("p001 to notice", lambda: fleet.get("status")["state"] != "live")
        phone.reload()
        phone.fill("#turbine", turbine)
        phone.tap("#not-isolated")
        phone.tap("#confirm")
        until("an answer", lambda: (it := phone.text("#outcome")) and "Sending" not in it)
        if was_asked := "To sign" in phone.text("#outcome"):
            phone.sign("ada")
            # A node with a sound disk promises nothing for a name that it lacks, which may be a slip.
            phone.shows("#outcome", "Pending" if loses_disk or turbine == "T4" else "may or may not count")
        said = phone.text("#outcome")
        cut("-d", address, how="-D"), cut("-s", address, how="-D")
        fleet.wait_live("p001")
        until("its verdict", lambda: fleet.get("status")["pending"] == 0)
        state = until("a read", lambda: fleet.get(f"lockouts/{turbine}", "p002")["isolation_state"]["state"])
        return state == "not_isolated", (
            f"asked to sign: {was_asked}. She was told {said[:70]!r}. After the cut {turbine} is {state}, safe to "
            f"board are {fleet.get('lockouts?stale=true', 'p002')['safe_to_board']}, alarms: {fleet.alarms('p002')}"
        )


@pair
def console_on_a_lost_disk_retracts_a_later_turbine(_, trigger):
    """shift-9. The control's turbine was in the first register."""
    return says_not_isolated_in_a_cut("T5" if trigger else "T4", loses_disk=True)


@pair
def console_retracts_a_turbine_that_was_added_in_its_cut(_, trigger):
    """shift-9. The control's turbine was in the first register."""
    return says_not_isolated_in_a_cut("T5" if trigger else "T4", loses_disk=False)


@pair
def draft_is_ended_after_its_twin_was_granted(_, trigger):
    """shift-10. Cat has signed one override twice, and ends a try. Cy has signed the other, or in the control not."""
    with console() as (fleet, phone):
        fleet.make_safe()
        fleet.run("lock-on T1 @bo")
        override = "override T1 --remove bo --release --reason ashore @cat --wait 0"
        fleet.command(override)
        phone.press("Read and sign")
        phone.shows("#end-draft", "End")
        other = re.search(r"tidewatch sign (\w+)", fleet.command(override)[1])[1]
        if trigger:
            fleet.run(f"sign {other} --yes @cy")
        phone.tap("#end-draft")
        waiting = "To sign", "Pending", "Unknown"
        said = until("its end", lambda: not (it := phone.text("#outcome")).startswith(waiting) and it)
        is_locked = "T1" in until("a read", lambda: [fleet.locked()])[0]
        is_told_it_held = bool(re.fullmatch(r"Ended .*|Final Agreed by the fleet [^.]*\.", said))
        return is_locked == is_told_it_held, f"End this draft gave {said!r}. T1 is locked out: {is_locked}"


@pair
def withdrawal_of_a_draft_is_tried_again(site, trigger):
    """shift-11. Cat's first try names a key file that is not there. The control makes no such slip."""
    found(site)
    send_crew(site, "T043", "bo")
    other, draft = half_signed_override(site, "p002"), half_signed_override(site, "p001")
    if trigger:
        site.command("withdraw", draft, "--key", "cat.key", node="p001")
    code, printed = site.command("withdraw", draft, *keys("cat"), node="p001")
    until("p002 to have it", lambda: site.call("GET", "/v1/lockouts", node="p002")[0] == 200)
    site.command("sign", other, "--yes", *keys("cy"), node="p002")
    on = until("a read", lambda: [locks(site, "T043")])[0]
    return on == ["bo"], f"the withdrawal gave {code}: {last(printed)} The locks are {on}"


def case(story):
    CASES[story.__name__] = story


def replace_key(site, key):
    site.must("new", "person", key)
    site.must("register", "revoke", "ada", *keys("cat"), node="p001")
    site.must("register", "offer", "ada", f"{key}.pub", node="p001")
    site.must("register", "enrol", "ada", f"{key}.pub", "--key", key, *keys("cat", "cy"), node="p002")


@case
def older_of_two_revoked_keys_says_not_isolated(site):
    """shift-3. Ada is aboard with her first key. It counts there, and on any other turbine."""
    found(site)
    send_crew(site, "T043", "ada")
    replace_key(site, "second.key")
    site.must("register", "revoke", "ada", *keys("cat"), node="p002")
    until("it to be safe", lambda: site.is_safe("T043", "p002"))
    codes = [site.command("isolated", it, "--no-longer", *keys("ada"), node="p002")[0] for it in ("T043", "T044")]
    holds, detail = never_safe(site, "T043", f"her NOT isolated of T043 and T044 gave {codes}", 3)
    return holds and codes == [0, 0], detail


@case
def key_that_was_enrolled_in_the_cut_says_not_isolated(site):
    """shift-3. p004 can't tell whose it is, and Ada gives no `--person`."""
    site.found(4, register=True)
    send_crew(site, "T043")
    with fourth_node_cut_off(site):
        replace_key(site, "new.key")
        printed = site.command("isolated", "T043", "--no-longer", "--key", "new.key", "--wait", 0, node="p004")[1]
    is_barred = within(60, lambda: site.get("/v1/lockouts/T043", "p002")["lockout"]["reported_by"] == "ada")
    return bool(is_barred), f"she was told {printed!r}. After the cut it is barred in her name: {is_barred}"


@case
def empty_key_holds_up_no_not_isolated(site):
    """shift-3. A profile has `TIDEWATCH_KEY=`, at the turbine's own platform."""
    found(site)
    send_crew(site, "T043")
    os.environ["TIDEWATCH_KEY"] = ""
    code, printed = site.command("isolated", "T043", "--no-longer", node="p001")
    del os.environ["TIDEWATCH_KEY"]
    holds, detail = never_safe(site, "T043", f"the NOT isolated gave {code}: {printed!r}", 3)
    return holds and code == 0, detail


@contextlib.contextmanager
def first_node_cut_off(fleet):
    ends = [(way, fleet.nodes["p001"]["peer"].split(":")[0]) for way in ("-d", "-s")]
    [cut(*it) for it in ends]
    yield
    [cut(*it, how="-D") for it in ends]


def begin_not_isolated(phone, turbine):
    phone.reload()
    phone.fill("#turbine", turbine)
    phone.tap("#not-isolated")
    phone.tap("#confirm")


def is_barred_by(fleet, turbine, speaker):
    def said_by():
        return fleet.get(f"lockouts/{turbine}", "p002")["lockout"].get("reported_by") or ""

    return bool(within(60, lambda: speaker in said_by())), f"{turbine} is barred by {said_by() or 'nobody'}"


@case
def console_retracts_its_own_new_turbine_with_no_passkey(_):
    """shift-9. T5 was given to p001 in its cut. Its operator has nothing to sign with."""
    with console() as (fleet, phone):
        (rows := fleet.folder / "rows").mkdir()
        (rows / "turbines.csv").write_text("name,latitude,longitude,platform\nT5,54,6,p001\n")
        with first_node_cut_off(fleet):
            fleet.run("register change --register rows @cat @cy", "lockout T5 @sam", at="p002")
            until("p001 to notice", lambda: fleet.get("status")["state"] != "live")
            begin_not_isolated(phone, "T5")
            phone.shows("#outcome", "may or may not count")
        return is_barred_by(fleet, "T5", "p001")


def retract_on_a_lost_disk(*also_lost):
    with console() as (fleet, phone):
        fleet.motion(f"register --signing-origin {fleet.serve_signing_page()}")
        fleet.run("lockout T4 @sam")
        time.sleep(5)
        with first_node_cut_off(fleet):
            fleet.kill("p001")
            shutil.rmtree(fleet.folder / "p001/data")
            for name in also_lost:
                (fleet.folder / "p001" / name).unlink()
            fleet.start("p001")
            until("p001 to answer", lambda: fleet.get("status")["state"])
            begin_not_isolated(phone, "T4")
            phone.shows("#outcome", "Pending")
        return is_barred_by(fleet, "T4", "at p001")


@case
def console_retracts_on_a_lost_disk_though_its_page_was_pinned_later(_):
    """shift-9. The first register names another signing page, as it may name none."""
    return retract_on_a_lost_disk()


@case
def console_retracts_at_a_node_that_was_installed_afresh_in_a_cut(_):
    """shift-9. The same, but the node has lost its note of the page too."""
    return retract_on_a_lost_disk("signing.json")


@case
def console_is_reloaded_at_a_node_that_can_not_read_its_tokens(_):
    """shift-9. It must sign in, call nothing safe, and take a NOT isolated."""
    with console() as (fleet, phone):
        fleet.make_safe()
        fleet.run("lockout T4 @sam")
        sound = (tokens := fleet.folder / "p001/tokens.json").read_text()
        tokens.write_text(sound[:20])
        begin_not_isolated(phone, "T4")
        phone.shows("#state", "No view")
        phone.shows("#verdict", "Unknown")
        verdict = is_barred_by(fleet, "T4", "at p001")
        tokens.write_text(sound)
        phone.shows("#outcome", "Final")
        phone.shows("#state", "Live")
        return verdict


@case
def console_withdraws_the_other_tries_of_a_draft(_):
    """shift-10. Sue ends a handover that she has signed. Only the order can void her other tries."""
    with console() as (fleet, phone):
        fleet.run("lockout T1 @sam")
        phone.press("More about T1")
        phone.press("Hand over lockout")
        phone.fill("#to", "sue")
        phone.tap("#confirm")
        phone.sign("sue")
        phone.shows("#outcome", "Signed by sue")
        phone.tap("#end-draft")
        phone.shows("#confirm", "Withdraw other tries")
        phone.tap("#confirm")
        phone.shows("#confirm", "Continue")
        phone.tap("#confirm")
        phone.sign("sue")
        phone.shows("#outcome", "Final")
        last_two = {it["kind"]: it["status"] for it in fleet.get("order")["entries"][-2:]}
        return last_two == {"withdraw": "final", "handover": "refused"}, f"the order ends in {last_two}"


@case
def backup_is_of_an_empty_mount_point(site):
    """shift-5. `data/` is where a volume should be mounted."""
    site.found(4)
    site.end("p004", signal.SIGTERM)
    (data := site.dir / "fleet/p004/data").rename(site.dir / "away")
    data.mkdir()
    code, printed = site.command("backup", "--dir", "fleet/p004", "backup")
    return code == 1 and not list(site.dir.glob("backup*")), f"it gave {code}: {printed!r}"


@case
def other_commands_that_look_tell_of_a_cut(site):
    """shift-8. So must `pending --stale`, and a watch of telemetry, which must also tell of its end."""
    site.found(4)
    node = {"TIDEWATCH_URL": f"http://{site.nodes['p004']['api']}", "TIDEWATCH_TOKEN": site.nodes["p004"]["token"]}
    site.spawn("watch", [edges.BIN / "tidewatch", "observed", "watch"], node)
    with fourth_node_cut_off(site):
        until("p004 to notice", lambda: site.get("/v1/status", "p004")["state"] != "live")
        printed = site.must("pending", "--stale", node="p004")
        is_told = within(10, lambda: "NOT CURRENT" in site.log("watch"))
    holds = is_told and "NOT CURRENT" in printed and within(60, lambda: "Current again" in site.log("watch"))
    return bool(holds), f"`pending` printed {printed!r}, and the watch {site.log('watch')!r}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
