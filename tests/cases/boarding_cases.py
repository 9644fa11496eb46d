"""Safe to board, permits, NOT isolated, provings and the register.

    boarding_cases.py BIN_DIR [CASE...]

T042, T043 and T044 are p001's. When a crew is sent to T043 or T044, the operator there gives the word by hand.
"""

import contextlib
import json
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import bridges
import edges
from edges import ADA, SAM, WORDS, Unplayable, until, within
from silence import Reporter

CASES = {}
CAT, CY = ("--key", "fleet/people/cat.key"), ("--key", "fleet/people/cy.key")
TURBINES = "name,latitude,longitude,platform,needs_isolation\n"
PEOPLE = "name,full_name,role,crew,key\n"
OVER_A_MINUTE_S = 65


def pair(story):
    """The story with its trigger, and as `..._control` without."""
    for name, trigger in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, trigger=trigger: story(site, trigger)
        CASES[name].__doc__ = story.__doc__
    return story


def post(site, path, body, node="p001", **more):
    status, answer = site.call("POST", path, body, node=node, **more)
    return status, json.loads(answer)


def situation(site, turbine, node="p003"):
    look = lambda: site.get(f"/v1/lockouts/{turbine}", node)
    return until(f"a plain read of {turbine}", lambda: "lockout" in (it := look()) and it)


def seen(site, turbine, node="p003"):
    it = situation(site, turbine, node)
    permit = site.call("GET", f"/v1/lockouts/{turbine}/permit", node=node)[0]
    alarms = [alarm["kind"] for alarm in site.get("/v1/alarms", node)["alarms"] if alarm["turbine"] == turbine]
    state = it["isolation_state"]
    return {"safe": it["safe_to_board"], "permit": permit, "state": state["why"] or state["state"], "alarms": alarms}


def never_safe(site, turbine, story, seconds=15):
    """What is on its way to the order gets three seconds first."""
    time.sleep(3)
    within(seconds, lambda: site.is_safe(turbine, "p003"))
    it = seen(site, turbine)
    return not it["safe"] and it["permit"] != 200, f"{story}. p003 has {it} for {turbine}"


def await_safe(site, turbine, wanted=True):
    until(f"safe to board to be {wanted}", lambda: site.is_safe(turbine, "p003") == wanted)


def verdict(site, decision, node="p001"):
    look = lambda: site.get(f"/v1/decisions/{decision}?wait=5", node)
    it = until("a verdict", lambda: (it := look())["status"] in ("final", "refused") and it)
    return " ".join(filter(None, [it["status"], it.get("code")]))


def cut_off(site, node="p001"):
    bridges.cut(site, node)
    until("the cut", lambda: site.get("/v1/status", node)["state"] != "live")


def heal(site, node="p001"):
    bridges.heal()
    site.await_live(node)


def send_crew(site, turbine, crew="C3", node="p002", by_hand=None):
    site.must("lockout", turbine, *SAM, node=node)
    site.must("dispatch", turbine, crew, *SAM, node=node)
    site.try_a_word_by_hand(turbine, node, by_hand)
    return situation(site, turbine, node)["lockout"]


def end_work(site, turbine, crew="C3", node="p002"):
    site.must("clear", crew, *SAM, node=node)
    site.must("release", turbine, *SAM, node=node)


def change_register(site, *flags, must=True, **files):
    folder = site.dir / "rows"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    for name, text in files.items():
        (folder / f"{name}.csv").write_text(text)
    run = site.must if must else site.command
    return run("register", "change", "--register", "rows", *flags, *CAT, *CY, node="p002")


def prove_dead(site, turbine, lasts_s):
    lockout = situation(site, turbine, "p002")["lockout"]
    asked = {
        "kind": "prove_dead",
        "lockout": lockout["id"],
        "person": "sam",
        "lasts_s": lasts_s,
        "after": lockout["retraction"],
    }
    draft = post(site, "/v1/drafts", asked, "p002")[1]
    site.must("sign", draft["id"], *SAM, *CAT, "--yes", node="p002")


def with_a_bridge(site, *flags):
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS, *flags)
    time.sleep(4)


def plant_answers(site, turbine):
    """As docs/how-to/mqtt.md has a plant do: it reads the retraction, looks at its sensor, and says "isolated"."""
    lockout = situation(site, turbine, "p001")["lockout"]
    site.say(turbine, lockout["id"], True, after=lockout["retraction"])


def plant_says_not_isolated(site, turbine):
    site.publish(f"isolated/{turbine}", b'{"isolated":false}', "-q", "1")
    site.repeat(f"isolated/{turbine}", '{"isolated":false}')


def overruling_story(site, *flags):
    code, printed = site.command("isolated", "T042", "--no-longer", *flags, node="p001")
    await_safe(site, "T042", False)
    plant_answers(site, "T042")
    return (
        code,
        printed,
        never_safe(site, "T042", f"a person's NOT isolated gave exit code {code}, and only the plant has spoken since"),
    )


def word_in_a_cut(site, turbine, trigger, withdraws):
    lockout = situation(site, turbine, "p001")["lockout"]
    cut_off(site)
    if not trigger:
        heal(site)
        return "no word was given"
    word = {"kind": "isolation", "isolated": True, "lockout": lockout["id"], "after": lockout["retraction"]}
    status, record = post(site, "/v1/decisions", word if withdraws else word | {"expires_in_s": 5})
    if status != 202:
        heal(site)
        return f"the operator's word got {status}"
    if withdraws:
        site.command("withdraw", record["id"], "--wait", 0, node="p001")
    else:
        time.sleep(15)
    heal(site)
    if (outcome := verdict(site, record["id"])) == "final":
        raise Unplayable("the word was granted")
    return f"the operator's word was {outcome}"


def lose_a_retraction_with_the_disk(site, turbine):
    bridges.cut(site)
    if post(site, f"/v1/turbines/{turbine}/isolation", {"isolated": False})[0] != 202:
        raise Unplayable("the NOT isolated was not saved")
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001/data")
    bridges.heal()
    site.start("p001")
    site.await_live("p001")
    until("disk_lost", lambda: seen(site, turbine)["state"] == "disk_lost")


def move_t044(site, trigger):
    """The control changes only its position."""
    return change_register(
        site, must=False, turbines=TURBINES + f"T044,54.4,6.4,{'p002' if trigger else 'p001'},false\n"
    )[0]


def retract_by_id_in_a_cut(site, given):
    code, printed = site.command("isolated", given, "--no-longer", *ADA, "--wait", 0, node="p004")
    pending = [it for it in site.get("/v1/pending", "p004")["pending"] if it.get("isolated") is False]
    return pending[0]["id"] if code == 4 and pending else None


def permits_while(site, turbine, deed):
    """How many plain reads said safe, and how many permits were given, at four nodes."""
    got, ended = {"safe": 0, "permits": 0}, threading.Event()

    def read(node, what):
        while not ended.wait(0.02):
            if what == "safe":
                got[what] += bool(site.get(f"/v1/lockouts/{turbine}", node).get("safe_to_board"))
            else:
                got[what] += site.call("GET", f"/v1/lockouts/{turbine}/permit", node=node)[0] == 200

    readers = [threading.Thread(target=read, args=(node, what), daemon=True) for node in site.nodes for what in got]
    [it.start() for it in readers]
    try:
        deed(got)
    finally:
        ended.set()
        [it.join() for it in readers]
    return got


def against_the_plant(site, trigger, say):
    with_a_bridge(site)
    site.crew_sent("T042", "C3")
    plant_says_not_isolated(site, "T042")

    def again_and_again(got):
        for _ in range(15 if trigger else 5):
            if any(got.values()):
                break
            until(
                "the retraction",
                lambda: (situation(site, "T042")["lockout"]["isolation"] or {}).get("isolated") is False,
            )
            time.sleep(3)
            if trigger:
                say()
        time.sleep(3)

    got = permits_while(site, "T042", again_and_again)
    return not any(
        got.values()
    ), f"while the plant said NOT isolated to a living bridge every 3 s, plain reads got {got}"


@contextlib.contextmanager
def small_disk(site):
    """p001 has T042's word by hand, and Ada is aboard. Gives its data folder."""
    site.found(4, register=True)
    site.end("p001", signal.SIGTERM)
    data = site.dir / "fleet/p001/data"
    data.rename(data.with_name("was"))
    data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", data], check=True)
    try:
        shutil.copytree(data.with_name("was"), data, dirs_exist_ok=True)
        site.start("p001")
        site.await_live("p001")
        site.crew_sent("T042", "C3")
        site.must("isolated", "T042", node="p001")
        site.must("lock-on", "T042", *ADA, node="p001")
        yield data
    finally:
        subprocess.run(["umount", "-l", data])


def fill(site, data):
    subprocess.run(["dd", "if=/dev/zero", f"of={data}/filler", "bs=4k"], capture_output=True)
    until("the disk to fail", lambda: post(site, "/v1/turbines/T044/isolation", {"isolated": False})[0] == 503)


@pair
def plant_overrules_a_person_with_no_key(site, trigger):
    """boarding-1. A person says NOT isolated at the turbine's platform with no key. The control gives one."""
    edges.isolated_over_mqtt(site)
    site.must("lock-on", "T042", *ADA, node="p002")
    return overruling_story(site, *(() if trigger else ADA))[2]


@pair
def plant_overrules_a_person_who_mistypes_her_name(site, trigger):
    """boarding-1. She signs with her enrolled key, and gives --person with a slip. She must be told, or it must
    stand."""
    edges.isolated_over_mqtt(site)
    code, printed, (holds, detail) = overruling_story(site, *ADA, "--person", "adda" if trigger else "ada")
    is_told = code != 0 or "NOTE" in printed
    return holds or is_told, f"{detail}. The command printed {printed!r}"


@pair
def withdrawn_word_hides_a_dead_bridge(site, trigger):
    """boarding-2. The bridge is dead and the plant says NOT isolated. An operator gives the word in a cut, and
    withdraws it."""
    with_a_bridge(site)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    site.must("lock-on", "T042", *ADA, node="p002")
    await_safe(site, "T042")
    site.end("bridge")
    plant_says_not_isolated(site, "T042")
    await_safe(site, "T042", False)
    return never_safe(site, "T042", "the bridge is dead, and " + word_in_a_cut(site, "T042", trigger, True))


@pair
def expired_word_hides_a_dead_bridge(site, trigger):
    """boarding-2. The same, with a word that expires in the cut."""
    with_a_bridge(site)
    site.crew_sent("T044", "C3")
    await_safe(site, "T044")
    site.end("bridge")
    plant_says_not_isolated(site, "T044")
    await_safe(site, "T044", False)
    return never_safe(site, "T044", "the bridge is dead, and " + word_in_a_cut(site, "T044", trigger, False))


@pair
def withdrawn_word_ends_disk_lost(site, trigger):
    """boarding-2. A NOT isolated is lost with a disk. A word that is withdrawn brings back the one from before it."""
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    lose_a_retraction_with_the_disk(site, "T042")
    return never_safe(
        site, "T042", "a NOT isolated was lost with the disk, and " + word_in_a_cut(site, "T042", trigger, True)
    )


@pair
def superseded_word_of_a_bridge_ends_a_gap(site, trigger):
    """boarding-2. After a gap, a bridge passes on an old `true`, from before the last NOT isolated. It gets 409."""
    site.found(4, register=True)
    lockout, path = site.crew_sent("T042", "C3"), "/v1/turbines/T042/isolation"
    bridge = Reporter(site, turbines=[{"turbine": "T042", "connection": 1}])
    verdict(site, post(site, path, {"isolated": False}, token=bridge.token)[1]["id"])
    time.sleep(2)
    word = {"isolated": True, "lockout": lockout, "after": situation(site, "T042", "p001")["lockout"]["retraction"]}
    post(site, path, word | {"connection": 1}, token=bridge.token)
    await_safe(site, "T042")
    bridge.report = {"turbines": [{"turbine": "T042", "connection": 2}]}
    await_safe(site, "T042", False)
    answer = (
        post(site, path, word | {"after": None, "connection": 2}, token=bridge.token)[1].get("code")
        if trigger
        else "not sent"
    )
    return never_safe(site, "T042", f"after a gap, an old word was {answer}")


@pair
def bridge_that_dies_after_a_word_by_hand_is_not_missed(site, trigger):
    """boarding-3. The plant spoke at the last job, and is quiet since. The operator gives the word, and then the
    bridge dies."""
    with_a_bridge(site)
    if trigger:
        send_crew(site, "T042")
        plant_answers(site, "T042")
        await_safe(site, "T042")
        end_work(site, "T042")
        site.hush()
    time.sleep(35)
    send_crew(site, "T042")
    site.must("isolated", "T042", node="p001")
    site.must("lock-on", "T042", *ADA, node="p002")
    if not trigger:
        await_safe(site, "T042")
    elif not (verdict := never_safe(site, "T042", "its plant is quiet, and the word is the operator's", 10))[0]:
        return verdict
    site.end("bridge")
    plant_says_not_isolated(site, "T042")
    time.sleep(OVER_A_MINUTE_S)
    return never_safe(site, "T042", "the bridge died 65 s ago, after the word, and the plant says NOT isolated", 1)


@pair
def moved_turbine_is_safe_while_its_plant_says_not(site, trigger):
    """boarding-4. The register gives a turbine to another platform, and its bridge is still at the first. Nothing
    fails."""
    with_a_bridge(site, "--turbine", "T044")
    move_t044(site, trigger)
    send_crew(site, "T044")
    site.must("lock-on", "T044", *ADA, node="p002")
    plant_says_not_isolated(site, "T044")
    time.sleep(OVER_A_MINUTE_S)
    return never_safe(site, "T044", "for 65 s its plant has said NOT isolated to a living bridge", 1)


@pair
def saved_retraction_is_refused_after_its_turbine_moves(site, trigger):
    """boarding-4. A cut-off platform saves a NOT isolated. Meanwhile the register gives the turbine to another."""
    site.found(4, register=True)
    cut_off(site)
    status, record = post(site, "/v1/turbines/T044/isolation", {"isolated": False})
    move_t044(site, trigger)
    heal(site)
    outcome = verdict(site, record["id"])
    send_crew(site, "T044")
    return never_safe(site, "T044", f"its platform's NOT isolated got {status}, and was later {outcome}")


@pair
def retraction_by_the_id_of_a_lockout_that_ends_in_the_cut(site, trigger):
    """boarding-5. A person names the live lockout at a node that was cut off before it. The control's was cut off
    after."""
    site.found(4, register=True)
    if trigger:
        cut_off(site, "p004")
    lockout = send_crew(site, "T044")
    if not trigger:
        situation(site, "T044", "p004")
        cut_off(site, "p004")
    if not (retraction := retract_by_id_in_a_cut(site, lockout["id"])):
        return trigger, "it was turned away at once"
    end_work(site, "T044")
    send_crew(site, "T044", "C4")
    heal(site, "p004")
    return never_safe(
        site, "T044", f"Ada's NOT isolated under T044's lockout is {verdict(site, retraction, 'p004')}", 5
    )


@pair
def retraction_by_a_dispatchs_id_is_recorded_and_does_nothing(site, trigger):
    """boarding-5. A person gives the id of her crew's dispatch, at a node that has not heard of it. The control's
    has."""
    site.found(4, register=True)
    if trigger:
        cut_off(site, "p004")
    lockout = send_crew(site, "T042")
    site.must("isolated", "T042", node="p001")
    if not trigger:
        situation(site, "T042", "p004")
        cut_off(site, "p004")
    if not (retraction := retract_by_id_in_a_cut(site, lockout["dispatch"]["id"])):
        return trigger, "it was turned away at once"
    heal(site, "p004")
    if (outcome := verdict(site, retraction, "p004")) != "final":
        return trigger, f"it was {outcome}"
    return never_safe(site, "T042", f"`wait` prints {site.command('wait', retraction, node='p004')[1]!r}", 5)


@pair
def retraction_by_a_mistyped_id_is_final_and_does_nothing(site, trigger):
    """boarding-5. A person gets the last of twelve digits wrong, at a live node that has no turbines."""
    site.found(4, register=True)
    lockout = site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    given = lockout[:11] + ("2" if lockout[11] == "1" else "1") if trigger else lockout[:12]
    code, printed = site.command("isolated", given, "--no-longer", *ADA, node="p002")
    holds, detail = never_safe(site, "T042", f"the command gave {code} and printed {printed!r}", 5)
    return holds or trigger and code != 0, detail


@pair
def word_of_a_bridge_that_hears_no_plant(site, trigger):
    """boarding-6. A bridge sends its `true` with the connection that it reports, which by then is null. Then it
    dies."""
    site.found(4, register=True)
    lockout = site.crew_sent("T042", "C3")
    site.must("lock-on", "T042", *ADA, node="p002")
    bridge, connection = Reporter(site, turbines=[{"turbine": "T042", "connection": 7}]), None if trigger else 7
    time.sleep(3)
    bridge.report = {"turbines": [{"turbine": "T042", "connection": connection}]}
    time.sleep(3)
    word = {"isolated": True, "lockout": lockout, "after": None, "connection": connection}
    status, _ = post(site, "/v1/turbines/T042/isolation", word, token=bridge.token)
    time.sleep(3)
    bridge.stop()
    time.sleep(OVER_A_MINUTE_S)
    return never_safe(
        site,
        "T042",
        f"a bridge's true with connection {connection} got {status}, and the bridge has been dead for 65 s",
        1,
    )


@pair
def full_disk_drops_a_second_retraction(site, trigger):
    """boarding-7. NOT isolated is said again after Sam has read the first one's position. The control's disk has
    room."""
    with small_disk(site) as data:
        if trigger:
            fill(site, data)
        say = lambda: post(site, "/v1/turbines/T042/isolation", {"isolated": False})[0]
        say()
        first = until("the first", lambda: situation(site, "T042")["lockout"]["retraction"])
        time.sleep(5)
        statuses = [(say(), time.sleep(2))[0] for _ in range(3)]
        code, _ = site.command("prove-dead", "T042", "--for", 60, "--after", first, *SAM, *CAT, node="p002")
        return never_safe(
            site, "T042", f"three more NOT isolated got {statuses}, and a proving that names the first gave {code}", 5
        )


@pair
def restart_after_a_full_disk_forgets_a_retraction(site, trigger):
    """boarding-8. A NOT isolated meets a full disk in a cut. The disk gets room before the link is back, or in the
    control after."""
    with small_disk(site) as data:
        start = site.get("/v1/status")["start"]
        fill(site, data)
        bridges.cut(site)
        status, answer = post(site, "/v1/turbines/T042/isolation", {"isolated": False})
        if not trigger:
            bridges.heal()
            await_safe(site, "T042", False)
            time.sleep(5)
        (data / "filler").unlink()
        subprocess.run(["mount", "-o", "remount,size=4g", data], check=True)
        within(60, lambda: site.get("/v1/status")["start"] != start)
        heal(site)
        return never_safe(
            site, "T042", f"NOT isolated got {status} {answer.get('code')}, and the node started again by itself"
        )


@pair
def saved_retraction_is_refused_after_its_key_is_revoked(site, trigger):
    """boarding-9. Ada's key is revoked during her node's cut, before she signs. In the control it is revoked just
    after."""
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    situation(site, "T042", "p004")
    cut_off(site, "p004")
    revoke = lambda: (time.sleep(5), site.must("register", "revoke", "ada", *CAT, node="p002"), time.sleep(5))
    if trigger:
        revoke()
    retraction = retract_by_id_in_a_cut(site, "T042")
    there = [it["kind"] for it in site.get("/v1/alarms", "p004")["alarms"]]
    if not trigger:
        revoke()
    heal(site, "p004")
    return never_safe(
        site, "T042", f"her NOT isolated was saved, raised {there}, and was then {verdict(site, retraction, 'p004')}", 5
    )


@pair
def unsigned_retraction_is_pending_at_a_node_that_can_not_give_it(site, trigger):
    """boarding-9. NOT isolated with no key, at another platform that has started in a cut. The control's is live, and
    refuses it."""
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    situation(site, "T042", "p004")
    if trigger:
        site.end("p004", signal.SIGTERM)
        bridges.cut(site, "p004")
        site.start("p004")
        until("its API", lambda: site.get("/v1/status", "p004"))
    code, printed = site.command("isolated", "T042", "--no-longer", "--wait", 2, node="p004")
    heal(site, "p004")
    time.sleep(5)
    holds, detail = never_safe(site, "T042", f"the command gave {code} and printed {printed!r}. After the cut", 5)
    return holds or code not in (0, 4) or "platform" in printed, detail


@pair
def retraction_that_overtakes_its_lockout_is_shown_to_nobody(site, trigger):
    """boarding-10. In a cut Sam locks out, and later Ada says NOT isolated. In the control his lockout is final
    before the cut."""
    site.found(4, register=True)
    if not trigger:
        site.must("lockout", "T042", *SAM, node="p004")
    cut_off(site, "p004")
    if trigger:
        site.command("lockout", "T042", *SAM, "--wait", 0, node="p004")
    retraction = retract_by_id_in_a_cut(site, "T042")
    heal(site, "p004")
    verdict(site, retraction, "p004")
    situation(site, "T042", "p002")
    site.must("dispatch", "T042", "C3", *SAM, node="p002")
    before, printed = seen(site, "T042"), site.must("lockouts", "T042", node="p001")
    code, signed = site.command("isolated", "T042", *SAM, node="p001")
    within(5, lambda: site.is_safe("T042", "p003"))
    is_shown = before["state"] == "not_isolated" or "is NOT isolated" in printed or "NOT isolated" in signed
    return is_shown or not site.is_safe("T042", "p003"), (
        f"with a crew sent p003 has {before}, and `lockouts` prints {printed!r}. Sam's word with no --after "
        f"gave {code}, {signed!r}, and then {seen(site, 'T042')}"
    )


@pair
def word_for_one_turbine_clears_another(site, trigger):
    """boarding-11. A bridge for all of a platform's turbines is dead, and T050 is added. The operator gives T042's
    word."""
    with_a_bridge(site)
    site.crew_sent("T042", "C3")
    site.end("bridge")
    change_register(site, turbines=TURBINES + "T050,54.3,6.5,p001,false\n")
    plant_says_not_isolated(site, "T050")
    time.sleep(12)
    if trigger:
        site.must("isolated", "T042", node="p001")
    send_crew(site, "T050", "C4")
    return bridges.misses_the_dead_bridge(site, "T050")


@pair
def refused_report_forgets_a_dead_bridge(site, trigger):
    """boarding-12. One bridge is dead. Another's report is refused for too many turbines, and the control's for a
    long name."""
    with_a_bridge(site)
    send_crew(site, "T044")
    await_safe(site, "T044")
    site.end("bridge")
    plant_says_not_isolated(site, "T044")
    time.sleep(12)
    names = [f"X{it}" for it in range(1, 4002)] if trigger else ["X" * 300]
    report = {"bridge": "other", "turbines": [{"turbine": it, "connection": None} for it in names]}
    status, _ = post(site, "/v1/listening", report, token=site.token("other", "telemetry"))
    return never_safe(
        site, "T044", f"its bridge is dead, its plant says NOT isolated, and another's report got {status}"
    )


@pair
def new_lockout_ends_disk_lost(site, trigger):
    """boarding-13. A NOT isolated is lost with a disk, and the turbine is unknown. It is released and locked out
    again."""
    site.found(4, register=True)
    site.crew_sent("T044", "C3")
    lose_a_retraction_with_the_disk(site, "T044")
    if trigger:
        end_work(site, "T044")
        send_crew(site, "T044", by_hand=False)
    return never_safe(site, "T044", "a NOT isolated was lost with the disk, and no word has been given")


@pair
def new_lockout_ends_a_lapse(site, trigger):
    """boarding-13. Only a proving of 30 s answers Ada's NOT isolated. It lapses, and the turbine is released and
    locked out again."""
    site.found(4, register=True)
    send_crew(site, "T044")
    site.must("isolated", "T044", "--no-longer", *ADA, node="p002")
    prove_dead(site, "T044", 30)
    until("the lapse", lambda: seen(site, "T044")["state"] == "lapsed")
    if trigger:
        end_work(site, "T044")
        send_crew(site, "T044")
    return never_safe(
        site, "T044", "no `true` has been final since a person's NOT isolated, and the proving has lapsed", 5
    )


@pair
def plant_overrules_a_person_once_its_turbine_is_respelt(site, trigger):
    """boarding-15. Ada says that A01-02 is NOT isolated. The register then spells it A0102, or in the control A1-2."""
    site.found(4, register=True)
    change_register(site, turbines=TURBINES + "A01-02,54.3,6.9,p001,true\n")
    site.must("isolated", "A01-02", "--no-longer", *ADA, node="p002")
    name = "A0102" if trigger else "A1-2"
    change_register(site, "--remove-turbine", "A01-02", must=False, turbines=TURBINES + f"{name},54.3,6.9,p001,true\n")
    site.start_broker()
    site.start_bridge(*WORDS)
    send_crew(site, name)
    plant_answers(site, name)
    return never_safe(site, name, "only the plant has spoken since Ada's signed NOT isolated")


@pair
def proving_against_a_plant_that_says_not(site, trigger):
    """boarding-16. The plant keeps saying NOT isolated at a live platform, and the turbine is proved dead at another
    node."""
    after = lambda: situation(site, "T042")["lockout"]["retraction"]
    prove = lambda: site.command("prove-dead", "T042", "--for", 60, "--after", after(), *SAM, *CAT, node="p002")
    return against_the_plant(site, trigger, prove)


@pair
def command_drops_a_retraction_for_its_idempotency_key(site, trigger):
    """boarding-17. The key is a work order's name with an umlaut. The API takes a NOT isolated under any key."""
    site.found(4, register=True)
    site.crew_sent("T044", "C3")
    key = "Störung-17" if trigger else "Stoerung-17"
    code, printed = site.command("isolated", "T044", "--no-longer", "--idempotency-key", key, *ADA, node="p001")
    return never_safe(site, "T044", f"the command gave {code}, and ended with {printed.splitlines()[-1]!r}", 5)


@pair
def command_drops_a_retraction_for_a_telemetry_token(site, trigger):
    """boarding-17. A plant's script runs the command with its telemetry token. The control posts with that token."""
    site.found(4, register=True)
    site.crew_sent("T044", "C3")
    site.nodes["p001"]["token"] = site.token("plant", "telemetry")
    if trigger:
        answer = site.command("isolated", "T044", "--no-longer", node="p001")
    else:
        answer = post(site, "/v1/turbines/T044/isolation", {"isolated": False})[0]
    return never_safe(site, "T044", f"NOT isolated gave {answer}", 5)


@pair
def safe_with_no_permit_after_a_proving_lapses(site, trigger):
    """boarding-18. A turbine has its platform's word and is proved dead too. The control's proving has yet to lapse."""
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    prove_dead(site, "T042", 60 if trigger else 3600)
    time.sleep(OVER_A_MINUTE_S)
    it = seen(site, "T042")
    return it["safe"] == (it["permit"] == 200), f"p003 has {it}"


@pair
def permit_lists_someone_of_another_crew(site, trigger):
    """boarding-19. Ada has her lock on, and the register moves her to another crew. The control leaves her in hers."""
    site.found(4, register=True)
    site.crew_sent("T044", "C3")
    site.must("lock-on", "T044", *ADA, node="p002")
    change_register(site, must=False, people=PEOPLE + f"ada,Ada,technician,{'C4' if trigger else 'C3'},\n")
    permit = site.get("/v1/lockouts/T044/permit", "p003")
    strays = [it["detail"] for it in site.get("/v1/alarms", "p003")["alarms"] if it["kind"] == "stray_lock"]
    return not (
        strays and "ada" in permit.get("people", [])
    ), f"a new permit for {permit.get('crew')} lists {permit.get('people')}, and the alarms say {strays}"


@pair
def lock_off_can_not_be_withdrawn_at_another_node(site, trigger):
    """boarding-20. Ada's lock-off is pending at a cut-off node. She withdraws it at a live one, or in the control at
    that node."""
    site.found(4, register=True)
    site.crew_sent("T044", "C3")
    site.must("lock-on", "T044", *ADA, node="p004")
    lock = situation(site, "T044", "p004")["lockout"]["locks"][0]["id"]
    cut_off(site, "p004")
    site.command("lock-off", lock, *ADA, "--wait", 0, node="p004")
    pending = site.get("/v1/pending", "p004")["pending"][0]["id"]
    what, node = (("--lock-off", "T044"), "p002") if trigger else ((pending,), "p004")
    answer = site.command("withdraw", *what, *ADA, "--wait", 5, node=node)
    heal(site, "p004")
    outcome = verdict(site, pending, "p004")
    return outcome != "final", f"withdraw gave {answer}, and after the cut the lock-off was {outcome}"


@pair
def technician_sends_a_crew_by_a_relief(site, trigger):
    """boarding-21. Sam has dispatched C3, and is then made a technician. He sends C4 by a relief, or in the control
    by a dispatch."""
    site.found(4, register=True)
    site.crew_sent("T044", "C3")
    site.must("lockout", "T043", *SAM, node="p002")
    if change_register(site, must=False, people=PEOPLE + "sam,Sam,technician,C3,\n")[0]:
        return True, "he could not be made a technician"
    code, printed = site.command(*(("relieve", "C3") if trigger else ("dispatch", "T043")), "C4", *SAM, node="p002")
    return code != 0, f"it gave {code}: {printed.splitlines()[0]}"


@pair
def own_platform_is_told_that_it_is_not(site, trigger):
    """boarding-22. Sam's word after Ada's NOT isolated is drafted at the platform. A proving is final before he signs
    it."""
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", "--no-longer", *ADA, node="p002")
    lockout = situation(site, "T042", "p001")["lockout"]
    word = {"kind": "isolation", "isolated": True, "lockout": lockout["id"], "after": lockout["retraction"]}
    draft = post(site, "/v1/drafts", word)[1]
    if trigger:
        prove_dead(site, "T042", 600)
        situation(site, "T042", "p001")
    code, printed = site.command("sign", draft["id"], *SAM, "--yes", node="p001")
    return "not_platform" not in printed, f"it gave {code}: {printed.splitlines()[0]}"


def main(folder, *names):
    edges.BIN, worst = Path(folder).resolve(), 0
    for name in names or CASES:
        site = edges.Site()
        try:
            holds, detail = CASES[name](site)
            print(f"{'held' if holds else 'BROKEN'} {name}: {detail}", flush=True)
            worst = max(worst, not holds)
        except Unplayable as why:
            print(f"unplayed {name}: {why}", flush=True)
            worst = 2
        finally:
            site.close()
    return int(worst)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
