"""The commands, sheets, drafts and `person` tokens, and what observed state keeps.

    commands_and_drafts.py BIN_DIR CASE

Each case needs a network namespace of its own.
"""

import contextlib
import json
import re
import sys
import threading
import time
from pathlib import Path

import edges
import interests
from edges import WORDS, Unplayable, until, within
from first_week import aboard, cut, found, last, locks, sheets
from people import keys
from suspected_losses import islands, move, never_safe, plant_says_not_isolated, reaches, remove, save, shown, twin_of

CASES, ON_A_FLEET = {}, set()
OVERRIDE = "override", "T043", "--remove", "bo", "--to", "sue", "--reason", "seen ashore", "--wait", 1


def on_a_site(story):
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda rig, trigger=trigger: story(rig, trigger)
        CASES[name].__doc__ = story.__doc__


def on_a_fleet(story):
    ON_A_FLEET.update([story.__name__, story.__name__ + "_control"])
    on_a_site(story)


def change(site, folder, files, *flags, node="p002"):
    sheets(site, folder, files)
    return site.command("register", "change", "--register", folder, *keys("cat", "cy"), *flags, node=node)


def row(site, table, name):
    site.get("/v1/lockouts", "p002")
    return next(it for it in site.get("/v1/register", "p002")[table] if it["name"] == name)


def half_signed_override(site, node):
    until("Bo's lock", lambda: site.get("/v1/lockouts/T043", node)["lockout"]["locks"])
    printed = site.command(*OVERRIDE, *keys("cat"), node=node)[1]
    if not (draft := re.search(r"tidewatch sign (\w+)", printed)):
        raise Unplayable(printed)
    return draft[1]


@on_a_site
def rows_that_were_sorted_above_the_header(site, trigger):
    """kept-1. A sheet was sorted with its header, from Z to A. The control's header stayed on top."""
    edges.REGISTER["turbines.csv"] += "A01,54.3,6.5,p001,false\n"
    site.found(4, register=True)
    lines = ["name,latitude,longitude,platform,needs_isolation", "T044,54.3,6.4,p001,true", "A01,54.3,6.5,p001,true"]
    if trigger:
        lines.sort(key=str.lower, reverse=True)
    code, printed = change(site, "rows", {"turbines.csv": "\n".join(lines) + "\n"})
    if code:
        return trigger, f"it was refused: {printed!r}"
    site.crew_sent("T044", "C3", by_hand=False)
    return never_safe(site, "T044", "a sheet that has T044 need a word was taken. No word was given", 3)


@on_a_site
def blank_crew_at_a_node_that_is_cut_off(site, trigger):
    """kept-2. Ada moves to C4. Then a row with no crew promotes her at a cut-off node. The control has no cut."""
    site.found(4, register=True)
    if trigger:
        cut("-d", f"{site.block}.4"), cut("-s", f"{site.block}.4")
    change(site, "move", {"people.csv": "name,full_name,role,crew\nada,Ada,technician,C4\n"})
    until("the move", lambda: row(site, "people", "ada")["crew"] == "C4")
    if not trigger:
        until("p004 to have it", lambda: site.call("GET", "/v1/lockouts", node="p004")[0] == 200)
    promotion = {"people.csv": "name,full_name,role\nada,Ada,supervisor\n"}
    code, _ = change(site, "promotion", promotion, "--wait", 2, node="p004")
    if trigger:
        cut("-d", f"{site.block}.4", how="-D"), cut("-s", f"{site.block}.4", how="-D")
    is_promoted = within(40, lambda: row(site, "people", "ada")["role"] == "supervisor")
    ada = row(site, "people", "ada")
    return ada["crew"] == "C4" and (
        trigger or is_promoted
    ), f"the row with no crew gave {code}, and Ada is now a {ada['role']} of {ada['crew']}"


@on_a_site
def blank_platform_in_a_motion_that_waits(site, trigger):
    """kept-3. Stewards correct T042's position. It moves to p003 while they sign, or in the control before."""
    site.found(4, register=True)
    moved = {"turbines.csv": "name,latitude,longitude,platform\nT042,54.3,6.2,p003\n"}
    sheets(site, "survey", {"turbines.csv": "name,latitude,longitude\nT042,54.31,6.21\n"})
    if not trigger:
        change(site, "moved", moved)
    site.must("motion", "draft", "motion.json", "register", "--register", "survey", node="p002")
    if trigger:
        change(site, "moved", moved)
    until("the move", lambda: row(site, "turbines", "T042")["platform"] == "p003")
    for steward in 1, 2:
        key = f"fleet/stewards/steward{steward}.key"
        site.must("motion", "approve", "motion.json", "--key", key, "--genesis", "fleet/genesis.json")
    code = site.command("motion", "propose", "motion.json", node="p002")[0]
    platform = row(site, "turbines", "T042")["platform"]
    site.crew_sent("T042", "C3")
    word = site.command("isolated", "T042", node="p001")[0]
    status = site.call("POST", "/v1/turbines/T042/isolation", {"isolated": False}, "p003")[0]
    return platform == "p003" and (trigger or code == 0), (
        f"a motion of positions alone gave {code}, and the platform is now {platform}. The word of p001 gave {word}, "
        f"and NOT isolated at p003 {status}. Safe to board: {site.is_safe('T042', 'p002')}"
    )


@on_a_site
def withdrawn_draft_has_another_try_at_a_second_node(site, trigger):
    """kept-4. Cat signs one override twice and withdraws it. The tries are at two nodes, or in the control at one."""
    found(site)
    aboard(site, "T043", "bo")
    other = "p002" if trigger else "p001"
    first, second = half_signed_override(site, other), half_signed_override(site, "p001")
    code, printed = site.command("withdraw", second, *keys("cat"), node="p001")
    signed = site.command("sign", first, "--yes", *keys("cy"), node=other)[0]
    on = locks(site, "T043")
    return on == [
        "bo"
    ], f"the withdrawal gave {code}: {last(printed)} Cy's signature gave {signed}, and the locks are {on}"


@on_a_site
def persons_token_ends_a_controllers_draft(site, trigger):
    """saved-1. The control's token is an operator's."""
    found(site)
    aboard(site, "T043", "bo")
    path = f"/v1/drafts/{half_signed_override(site, 'p001')}/withdrawal"
    status = site.call("POST", path, {}, token=site.token("bo", "person" if trigger else "operator"))[0]
    return status == (403 if trigger else 200), f"the withdrawal got {status}"


@on_a_site
def person_says_not_isolated_at_the_turbines_path(site, trigger):
    """kept-5. A `person` token may say NOT isolated. The control sends it as a decision."""
    site.found(4, register=True)
    site.crew_sent("T044", "C3")
    path, body = "/v1/turbines/T044/isolation", {"isolated": False}
    if not trigger:
        path, body = "/v1/decisions", body | {"kind": "isolation", "turbine": "T044"}
    status, answer = site.call("POST", path, body, token=site.token("ada", "person"))
    time.sleep(3)
    return never_safe(site, "T044", f"NOT isolated got {status} {json.loads(answer).get('detail')}", 3)


@on_a_site
def bridge_with_a_persons_token(site, trigger):
    """kept-6. A bridge whose token may not write ends at once and says so. The control's is a viewer's."""
    site.found(4, register=True)
    site.start_broker()
    site.crew_sent("T044", "C3")
    site.bridge_token = site.token("ada", "person" if trigger else "viewer")
    command = [edges.BIN / "tidewatch", "mqtt", "--broker", "{}:{}".format(*site.broker_at), *WORDS]
    bridge = site.spawn("bridge", [*command, "--map", "scada/=p001/"], site.bridge_env())
    if within(5, bridge.poll):
        return "needs a token" in site.log("bridge"), f"it ended: {last(site.log('bridge'))}"
    plant_says_not_isolated(site, "T044")
    time.sleep(15)
    return never_safe(site, "T044", f"the bridge runs on, and logged {site.log('bridge')[-500:]!r}", 3)


@on_a_site
def late_release_is_asked_for_again_under_its_key(site, trigger):
    """kept-7. The command is run again with its key, as it advises. The control runs `wait`."""
    site.found(4)

    def post(body, key):
        return json.loads(site.call("POST", "/v1/decisions", body, headers={"Idempotency-Key": key})[1])["id"]

    def status(it, node="p001"):
        return site.get(f"/v1/decisions/{it}?stale=true", node).get("status")

    for turn in range(5):
        lockouts = [post({"kind": "lockout", "turbine": f"T{turn + 1}x{n}"}, f"{turn} {n}") for n in range(40)]
        until("the lockouts", lambda it=lockouts[-1]: status(it) == "final")
        releases = {}
        for it in lockouts:
            releases[post({"kind": "release", "lockout": it, "expires_in_s": 10}, it)] = it
            time.sleep(0.04)
        cut()
        time.sleep(20)
        open_ones = [it for it in releases if all(status(it, node) != "final" for node in site.nodes)]
        cut(how="-D")
        until("the verdicts", lambda ids=open_ones: all(status(it) != "pending" for it in ids))
        [site.await_live(it) for it in site.nodes]
        if late := next((it for it in open_ones if status(it) == "final"), None):
            again = "release", releases[late], "--expires-in", 10, "--idempotency-key", releases[late]
            printed = site.must(*(again if trigger else ("wait", late)), node="p001")
            return "LATE" in printed, f"it was granted 10 s after its expiry, and the command says: {last(printed, 3)}"
    raise Unplayable("no release was granted late")


@on_a_site
def adds_that_were_saved_just_before_a_removal(site, trigger):
    """kept-8. A platform saves adds, with every link up, while it is removed. The control's only loses its weight."""
    site.found(5)
    saved, over = [], threading.Event()

    def add():
        while not over.wait(0.02):
            status = site.call("POST", "/v1/observed", {"updates": [{"key": "fleet/n", "add": 1}]}, "p005")[0]
            if status == 200:
                saved.append(site.get("/v1/status", "p005")["standing"])

    (adding := threading.Thread(target=add, daemon=True)).start()
    until("the first adds", lambda: site.value("fleet/n"))
    remove(site, "p005") if trigger else move(site, "weight", "p005", 0)
    over.set(), adding.join()
    count = len(saved) - saved.count("removed")
    holds = within(30, lambda: site.value("fleet/n") >= count)
    return holds, f"p005 saved {count} adds as a member, and 30 s later p001 counts {site.value('fleet/n')}"


@on_a_fleet
def originals_later_alarm_after_its_backup_loses_a_disk(fleet, trigger):
    """kept-9. A dark original's later alarm is shown in doubt. Its backup restarts with no data/, or in the control
    with it, and writes another key."""
    reader, *others, original, vessel = fleet.found(7, vessels=1, clocks=False)
    key, other = f"{original.name}/alarm", f"{original.name}/other"
    save(original, {"key": key, "set": 1})
    reaches(fleet.nodes, key, 1)
    twin = twin_of(original)
    islands(fleet, [reader, *others, twin], [original, vessel])
    time.sleep(12)
    twin.start()
    shown(twin, key)
    save(twin, {"key": key, "set": 0})
    reaches([reader], key, 0)
    save(original, {"key": key, "set": 90})
    reaches([vessel], key, 90)
    original.kill(), twin.kill()
    islands(fleet)
    reaches([reader], key, 90)
    before = shown(reader, key)
    for starts in range(1, 13):
        twin.restart("empty" if trigger else "same")
        shown(twin, key)
        save(twin, {"key": other, "set": starts})
        reaches([reader], other, starts)
        if is_gone := within(1, lambda: 90 not in [(it := shown(reader, key))["value"], *it.get("others", [])]):
            break
    return (
        not is_gone,
        f"nobody has written the alarm since p001 had {before}. After {starts} starts it has {shown(reader, key)}",
    )


def main(programs, name):
    if name in ON_A_FLEET:
        return interests.main(programs, name, cases=CASES)
    edges.BIN = Path(programs).resolve()
    with contextlib.closing(edges.Site()) as site:
        holds, detail = CASES[name](site)
    print(f"{'held' if holds else 'BROKEN'} {name}: {detail}")
    return holds


if __name__ == "__main__":
    sys.exit(int(not main(*sys.argv[1:])) if len(sys.argv) == 3 else __doc__)
