"""Stories that records of loaded fleets led to. They are played on the site of edges.py."""

import json
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import edges
from bridges import cut, heal
from edges import SAM, WORDS, Unplayable, until, within

CASES = {}
edges.REGISTER["people.csv"] += "sue,Sue,supervisor,,\nsid,Sid,supervisor,,\n"
edges.REGISTER["turbines.csv"] += "T045,54.3,6.5,p002,false\nT046,54.3,6.6,p001,true\n"


def pair(story):
    """The story with its trigger, and as NAME_control without."""
    for name, triggered in (story.__name__, True), (story.__name__ + "_control", False):
        CASES[name] = lambda site, triggered=triggered: story(site, triggered)
        CASES[name].__doc__ = story.__doc__
    return story


def post(site, path, body, node="p001", key=None):
    status, text = site.call("POST", path, body, node, headers={"Idempotency-Key": key} if key else None)
    return status, json.loads(text)


def sign(site, draft, person, node):
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex((site.dir / f"fleet/people/{person}.key").read_text()))
    signature = key.sign(b"tidewatch\7" + bytes.fromhex(draft["fleet"] + draft["id"])).hex()
    return post(site, f"/v1/drafts/{draft['id']}/signatures", {"person": person, "signature": signature}, node)[1]


def propose(site, node, *people, **request):
    draft = post(site, "/v1/drafts", request, node)[1]
    for person in people:
        draft = sign(site, draft, person, node) if "id" in draft else draft
    if not draft.get("decision"):
        raise Unplayable(f"{request} at {node} gave {draft}")
    return draft["decision"]


def verdict(site, id, node="p002"):
    record = until(
        "a verdict",
        lambda: (it := site.get(f"/v1/decisions/{id}?wait=5", node))["status"] in ("final", "refused") and it,
    )
    return record["code"] or "final"


def safe_at(site, turbine, node, seconds):
    """What that node says, if it gives a permit within so long."""
    return within(seconds, lambda: (seen := site.isolation(turbine, node))[1] and seen[2] and seen)


def withdrawn_word(site, lockout, gives):
    """In a cut, p001's operator says "isolated", and thinks better of it."""
    cut(site)
    until("p001 to notice", lambda: site.get("/v1/status")["state"] != "live")
    if gives:
        word = propose(site, "p001", kind="isolation", isolated=True, lockout=lockout, after=None)
        propose(site, "p001", kind="withdraw", decision=word)
    heal()
    site.await_live("p001")
    if gives and (code := verdict(site, word)) != "withdrawn":
        raise Unplayable(f"the word is {code}")


def stays_unsafe(site, turbine, after, node="p002"):
    time.sleep(8)
    seen = safe_at(site, turbine, node, 12)
    return (
        not seen,
        f"{after}, {node} has (state, safe, permit, alarms) {seen or site.isolation(turbine, node)} for {turbine}",
    )


def dead_bridge(site):
    """T043 has its word by hand. Its bridge dies, and its plant then says NOT isolated."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T043", "C3")
    until("T043 to be safe", lambda: site.is_safe("T043", "p002"))
    time.sleep(3)
    site.end("bridge")
    site.repeat("isolated/T043", '{"isolated": false}')
    until("T043 to be unknown", lambda: site.isolation("T043") == edges.UNKNOWN)
    return lockout


@pair
def a_withdrawn_word_beside_a_dead_bridge(site, triggered):
    """record-1. Only what is final grants anything."""
    withdrawn_word(site, dead_bridge(site), triggered)
    return stays_unsafe(site, "T043", "the bridge is dead, the plant says false, and no word is final. Then")


@pair
def a_withdrawn_word_after_a_lost_disk(site, triggered):
    """record-1. After a lost disk a word must be given afresh, and a withdrawn one was not given."""
    site.found(4, register=True)
    lockout = site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    cut(site)
    propose(site, "p001", kind="isolation", isolated=False, turbine="T042")
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001/data")
    heal()
    site.start("p001")
    site.await_live("p001")
    until("disk_lost", lambda: site.get("/v1/lockouts/T042", "p002")["isolation_state"]["why"] == "disk_lost")
    withdrawn_word(site, lockout, triggered)
    return stays_unsafe(site, "T042", "p001 lost a NOT isolated with its disk, and no later word is final. Then")


def apart(site, *nodes):
    """They hear only each other."""
    for one in nodes:
        for other in set(site.nodes) - set(nodes):
            for a, b in (one, other), (other, one):
                subprocess.run(
                    [
                        "iptables",
                        "-A",
                        "INPUT",
                        "-p",
                        "udp",
                        "-s",
                        site.address(a)[0],
                        "-d",
                        site.address(b)[0],
                        "-j",
                        "DROP",
                    ],
                    check=True,
                )


@pair
def a_word_from_before_a_lost_disk_is_ordered_after_it(site, triggered):
    """record-2. The word reached one neighbour, and the NOT isolated after it none. That neighbour is back last."""
    site.found(7, register=True)
    lockout = site.crew_sent("T042", "C3")
    apart(site, "p001", "p007")
    until("p001 to notice", lambda: site.get("/v1/status")["state"] != "live")
    word = propose(site, "p001", kind="isolation", isolated=True, lockout=lockout, after=None)
    until("p007 to hold it", lambda: any(it["id"] == word for it in site.get("/v1/pending", "p007")["pending"]))
    time.sleep(3)
    site.end("p007", signal.SIGTERM)
    propose(site, "p001", kind="isolation", isolated=False, turbine="T042")
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001/data")
    heal()
    for node in ("p001", "p007") if triggered else ("p007", "p001"):
        site.start(node)
        site.await_live(node)
        time.sleep(2)
        if node == "p007":
            verdict(site, word)
    return stays_unsafe(
        site,
        "T042",
        "the platform's last word was NOT isolated, and it has lost its disk since. The earlier word is "
        f"{verdict(site, word)}, and",
    )


@pair
def a_power_cut_just_after_the_operators_word(site, triggered):
    """record-3. The word is given while the bridge listens, and the archive is slow. Once it is final, node and
    bridge die, and only the node comes back."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    lockout = site.crew_sent("T042", "C3")
    time.sleep(5)
    stall_archive(site, "p001", 0.3 if triggered else 0)
    word = post(site, "/v1/turbines/T042/isolation", {"isolated": True, "lockout": lockout, "after": None})[1]["id"]
    verdict(site, word)
    return power_cut(site)


def power_cut(site):
    site.end("p001")
    site.end("bridge")
    died = time.monotonic()
    site.repeat("isolated/T042", '{"isolated": false}')
    site.start("p001")
    site.await_live("p001")
    time.sleep(max(0, died + 55 - time.monotonic()))
    return stays_unsafe(site, "T042", "over a minute after the bridge died, with the plant saying false")


@pair
def a_power_cut_well_after_two_quick_words(site, triggered):
    """record-3. A flush takes 0.3 s, and the second word comes during the first's. Ten seconds later, node and bridge
    die."""
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    lockouts = {"T046": site.crew_sent("T046", "C4"), "T042": site.crew_sent("T042", "C3")}
    time.sleep(5)
    stall_archive(site, "p001", 0.3, "fsync,fdatasync")
    for turbine, lockout in lockouts.items():
        word = post(site, f"/v1/turbines/{turbine}/isolation", {"isolated": True, "lockout": lockout, "after": None})[
            1
        ]["id"]
        time.sleep(0.1 if triggered else 2)
    verdict(site, word)
    time.sleep(10)
    return power_cut(site)


@pair
def a_power_cut_a_minute_after_words_in_a_row(site, triggered):
    """record-3. The disk is sound. A script gives the word for one turbine after another, or waits a second between
    them."""
    names = [f"T{n}" for n in range(101, 109)]
    edges.REGISTER["turbines.csv"] += "".join(f"{it},54.3,6.6,p001,true\n" for it in names)
    edges.REGISTER["crews.csv"] += "".join(f"K{it},\n" for it in names)
    site.found(4, register=True)
    site.start_broker()
    site.start_bridge(*WORDS)
    lockouts = {it: site.crew_sent(it, f"K{it}") for it in names}
    for turbine, lockout in lockouts.items():
        word = post(site, f"/v1/turbines/{turbine}/isolation", {"isolated": True, "lockout": lockout, "after": None})[
            1
        ]["id"]
        time.sleep(0 if triggered else 1)
    verdict(site, word)
    time.sleep(60)
    site.end("p001")
    site.end("bridge")
    site.start("p001")
    time.sleep(65)
    safe = site.get("/v1/lockouts", "p002")["safe_to_board"]
    return not safe, f"over a minute after the bridge died, p002 says that {safe} are safe to board"


def stall_archive(site, node, seconds, calls="pwrite64,fsync,fdatasync"):
    """Each such call on its archive takes so long. Gives the tracer."""
    pid, paths = site.running[node].pid, (site.dir / f"fleet/{node}/data").glob("*.sqlite*")
    flags = [
        "-qqf",
        "-o",
        "/dev/null",
        "-e",
        f"trace={calls}",
        "-e",
        f"inject={calls}:delay_enter={int(seconds * 1000)}ms",
    ]
    tracer = site.spawn("tracer", ["strace", *flags, *(f"--trace-path={it}" for it in paths), "-p", pid])
    until(
        "the tracer",
        lambda: all(
            f"TracerPid:\t{tracer.pid}\n" in it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/status")
        ),
    )
    return tracer


def busy_archive(site, is_slow):
    """A word at p001 has its archive flushed, after which it must read the disk."""
    lockout = site.crew_sent("T042", "C4")
    propose(site, "p001", kind="isolation", isolated=True, lockout=lockout, after=None)
    time.sleep(2)
    stall_archive(site, "p001", 1.5 if is_slow else 0, "pread64")
    site.must("lockout", "T044", *SAM, node="p001")
    propose(
        site,
        "p001",
        kind="isolation",
        isolated=True,
        lockout=site.get("/v1/lockouts/T044")["lockout"]["id"],
        after=None,
    )
    time.sleep(0.3)


@pair
def a_persons_retraction_on_a_slow_disk(site, triggered):
    """record-4. Ada signs one NOT isolated, of another platform's turbine, at a node whose archive is slow."""
    site.found(4, register=True)
    site.crew_sent("T045", "C3")
    draft = post(site, "/v1/drafts", {"kind": "isolation", "isolated": False, "turbine": "T045", "signed": True})[1]
    busy_archive(site, triggered)
    answer = sign(site, draft, "ada", "p001")
    code = verdict(site, answer["decision"], "p003") if "decision" in answer else f"{answer['status']} {answer['code']}"
    entries = [it["code"] or "final" for it in site.get("/v1/order", "p003")["entries"] if it.get("isolated") is False]
    return code == "final" or code.startswith(
        "503"
    ), f"she was told {code}, and her one signature has the entries {entries}"


@pair
def a_repeated_retraction_on_a_slow_disk(site, triggered):
    """record-4. A repeat under its key is ordered only as a renewal."""
    site.found(4, register=True)
    site.crew_sent("T043", "C3")
    say = lambda: post(site, "/v1/turbines/T043/isolation", {"isolated": False, "reason": "breaker closed"}, key="k")[1]
    first = say()["id"]
    busy_archive(site, triggered)
    told = first, say()["renewal"]
    verdict(site, told[1], "p003")
    time.sleep(3)
    all = [it for it in site.get("/v1/order", "p003")["entries"] if it.get("isolated") is False]
    new = [it for it in all if it["id"] not in told]
    return (
        not new,
        f"one retraction and one repeat have the entries {[it['reason'] for it in all]}, and no answer named "
        f"{len(new)} of them",
    )


@pair
def a_handover_to_another_after_a_withdrawal(site, triggered):
    """record-5. In a cut Sam hands over to Sue, withdraws that, and then hands over to Sid at another node."""
    site.found(4, register=True)
    lockout = site.crew_sent("T042", "C3")
    until("p002 to have it", lambda: site.get("/v1/lockouts/T042", "p002")["lockout"])
    cut(site)
    until("p001 to notice", lambda: site.get("/v1/status")["state"] != "live")
    first = propose(site, "p001", "sam", "sue", kind="handover", grant=lockout, to="sue")
    propose(site, "p001", "sam", kind="withdraw", decision=first)
    if not triggered:
        heal()
        verdict(site, first)
    cut(site, "p002")
    second = propose(site, "p002", "sam", "sid", kind="handover", grant=lockout, to="sid")
    site.running["p002"].send_signal(signal.SIGSTOP)
    heal()
    cut(site, "p002")
    site.running["p002"].send_signal(signal.SIGCONT)
    if (code := verdict(site, first, "p003")) != "withdrawn":
        raise Unplayable(f"the first is {code}")
    heal()
    return (
        code := verdict(site, second, "p003")
    ) != "signature_used", f"the handover to Sid, whose signatures were neither used nor withdrawn, is {code}"


@pair
def a_repeated_retraction_on_an_empty_disk(site, triggered):
    """record-6. It is repeated before the node has caught up, or after. Once it has, the key is asked for."""
    site.found(4, register=True)
    say = lambda: post(site, "/v1/turbines/T043/isolation", {"isolated": False, "reason": "breaker closed"}, key="k")[1]
    verdict(site, first := say()["id"])
    cut(site)
    site.end("p001")
    shutil.rmtree(site.dir / "fleet/p001/data")
    site.start("p001")
    if triggered:
        until("an answer", say)
    heal()
    site.await_live("p001")
    time.sleep(10)
    positions = [it["position"] for it in (site.get(f"/v1/decisions/{first}"), say(), site.get("/v1/decisions?key=k"))]
    return len(set(positions)) == 1, f"the first, a later repeat and a search by its key give the positions {positions}"


def fail_flushes(site, error, calls="fsync,fdatasync"):
    site.spawn(
        "tracer",
        [
            "strace",
            "-qqf",
            "-o",
            "/dev/null",
            "-e",
            f"trace={calls}",
            "-e",
            f"inject={calls}:error={error}",
            "-p",
            site.running["p001"].pid,
        ],
    )
    until("the disk to fail", lambda: site.get("/v1/status")["disk_failure"])


@pair
def a_disk_that_fails_for_three_seconds(site, triggered):
    """record-7. Its flushes fail with EIO, or with ENOSPC, and then work again."""
    site.found(4)
    fail_flushes(site, "EIO" if triggered else "ENOSPC")
    time.sleep(3)
    site.end("tracer", signal.SIGTERM)
    is_back = within(120, lambda: (it := site.get("/v1/status"))["voting"] and not it["disk_failure"])
    status = {it: site.get("/v1/status")[it] for it in ("state", "voting", "disk_failure")}
    return bool(is_back), f"with its disk sound for up to two minutes, p001 has {status}"


@pair
def the_margin_at_a_node_whose_disk_has_failed(site, triggered):
    """record-8. Three of four sign. The margin is read at the fourth, or at another."""
    site.found(4)
    fail_flushes(site, "EIO")
    time.sleep(40)
    status = site.get("/v1/status", node := "p001" if triggered else "p002")
    return status["state"] != "live" or status["weight"][
        "reachable"
    ] == 3, f"p001 does not vote, and {node} is {status['state']} with {status['weight']}"


@pair
def a_dead_bridges_value_behind_a_failed_disk(site, triggered):
    """record-9. p001 can save nothing, and its bridge has been dead for a minute. A reader is restarted."""
    site.found(28)
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/")
    site.publish("scada/gas", b"0", "-q", "1")
    is_good = lambda: not site.get("/v1/observed?key=p001/gas", "p016")["values"][0]["stale"]
    until("the value", lambda: site.get("/v1/observed?key=p001/gas", "p016")["values"] and is_good())
    if triggered:
        fail_flushes(site, "EIO")
    site.end("bridge")
    time.sleep(60)
    for start in 1, 2, 3, 4:
        site.end("p016", signal.SIGTERM)
        site.start("p016")
        if within(5, is_good):
            began = time.monotonic()
            within(20, lambda: not is_good())
            return (
                False,
                f"after its restart {start}, p016's plain reads called the value good for "
                f"{time.monotonic() - began:.1f} s",
            )
    return True, "the value was stale at p016 after each of four restarts"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
