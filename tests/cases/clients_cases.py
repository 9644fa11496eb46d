#!/usr/bin/env python3
"""Stories of the crews' commands, the record and the bridges. They are played on the site of edges.py.

    python3 tests/cases --programs target/release clients_cases

A case named *_control tells the same story without its trigger.
"""

import http.server
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from datetime import datetime
from functools import partial

import edges
from bridges import PLANT, cut, heal, metric, metric_shown, reading, send_metrics, start_turbine, tell
from edges import ADA, SAM, Unplayable, start_opcua, trust_the_refused, until, within

CASES = {}
CAT, CY = ("--key", "fleet/people/cat.key"), ("--key", "fleet/people/cy.key")
REFUSED, PENDING = 3, 4


def cases(story, **variants):
    """Each variant is a case: its name, and what the story is given."""
    CASES.update({name: partial(story, **given) for name, given in variants.items()})


def begin(site, name, *words, node):
    """Starts a command, and leaves it running."""
    env = {"TIDEWATCH_URL": f"http://{site.nodes[node]['api']}", "TIDEWATCH_TOKEN": site.nodes[node]["token"]}
    return site.spawn(name, [edges.BIN / "tidewatch", *words], env)


def draft_in(printed):
    return (found := re.search(r"tidewatch sign (\w+)", printed)) and found[1]


def leave_pending(site, *words, node):
    code, printed = site.command(*words, "--wait", 1, node=node)
    if code != PENDING:
        raise Unplayable(f"tidewatch {words} gave {code}: {printed}")
    return re.search(r"tidewatch wait (\w+)", printed)[1]


def locks(site, turbine="T043"):
    return {it["person"]: it["id"] for it in site.get(f"/v1/lockouts/{turbine}")["lockout"]["locks"]}


def ada_aboard(site):
    """Gives her lock's id, once every node has it."""
    site.found(4, register=True)
    site.crew_sent("T043", "C3")
    site.must("lock-on", "T043", *ADA, node="p001")
    for node in site.nodes:
        site.must("lockouts", node=node)
    return locks(site)["ada"]


def withdrawal_story(site, returns_first):
    """clients-1. Ada signs her lock-off at two nodes, sees both stay pending, and withdraws one to go back up."""
    lock = ada_aboard(site)
    for node in sorted(["p003", "p004"], key=lambda it: it != returns_first):
        cut(site, node)
    until("the links to end", lambda: not any(site.get("/v1/status", it)["peers"] for it in ("p003", "p004")))
    first = leave_pending(site, "lock-off", lock, *ADA, node="p003")
    second = leave_pending(site, "lock-off", lock, *ADA, node="p004")
    withdrawal = leave_pending(site, "withdraw", first, *ADA, node="p003")
    for _ in range(2):
        subprocess.run(["iptables", "-D", "INPUT", "1"], check=True)
    site.must("wait", second if returns_first == "p004" else withdrawal, node=returns_first)
    heal()
    code, printed = site.command("wait", withdrawal, node="p003")
    if PENDING in (code, site.command("wait", second, node="p004")[0]):
        raise Unplayable("a decision is still pending")
    is_on = "ada" in locks(site)
    said = f"her withdrawal exits {code}, and her lock is {'on' if is_on else 'OFF'}: {printed.splitlines()[0]}"
    return (code == 0 and is_on) if returns_first == "p003" else (code != 0 or is_on), said


cases(
    withdrawal_story,
    withdrawal_is_final_though_the_lock_is_off={"returns_first": "p004"},
    withdrawal_is_final_though_the_lock_is_off_control={"returns_first": "p003"},
)


def offer_new_key(site):
    os.environ["TIDEWATCH_PASSPHRASE"] = "spray over the bow"
    site.must("new", "person", "new.key")
    site.must("register", "offer", "ada", "new.key.pub", node="p001")
    site.must("lockouts", node="p002")


def enrolment_story(site, trouble):
    """clients-5. Ada enrols a new key, and her command first sees that decision when it is final."""
    site.found(4, register=True)
    offer_new_key(site)
    enrol = ["register", "enrol", "ada", "new.key.pub", "--key", "new.key", "--idempotency-key", "new-phone"]
    if trouble is None:
        code, printed = site.command(*enrol, *CAT, *CY, node="p002")
    else:
        hers = begin(site, "enrol", *enrol, node="p002")
        draft = until("her draft", lambda: draft_in(site.log("enrol")))
        hers.send_signal(signal.SIGSTOP if trouble == "pause" else signal.SIGINT)
        site.must("sign", draft, "--yes", *CAT, *CY, node="p002")
        hers.send_signal(signal.SIGCONT)
        code, printed = (hers.wait(90), site.log("enrol")) if trouble == "pause" else site.command(*enrol, node="p002")
    key = next(it["key"] for it in site.get("/v1/register", "p002")["people"] if it["name"] == "ada")
    if key != (site.dir / "new.key.pub").read_text().strip():
        raise Unplayable(f"the key was not enrolled: {printed}")
    return code == 0, f"her new key is enrolled, and her command exits {code}: {printed.splitlines()[-1]}"


cases(
    enrolment_story,
    enrolment_is_denied_when_run_again={"trouble": "repeat"},
    enrolment_is_denied_after_a_pause={"trouble": "pause"},
    enrolment_is_denied_control={"trouble": None},
)


def second_draft_story(site, signed):
    """clients-6. Cat's override outlasts its wait, so she runs it again with its key. Cy signs one of the drafts."""
    ada_aboard(site)
    override = ["override", "T043", "--remove", "ada", "--reason", "ashore", *CAT, "--idempotency-key", "order-17"]
    drafts = [draft_in(site.command(*override, "--wait", 1, node="p002")[1])]
    again = begin(site, "override", *override, "--wait", 20, node="p002")
    drafts.append(until("her draft", lambda: draft_in(site.log("override"))))
    site.must("sign", drafts[signed], "--yes", *CY, node="p002")
    code, said = again.wait(90), site.log("override").splitlines()[-1]
    return code == 0 and not locks(site), f"the override is final, and its repeat exits {code}: {said}"


cases(
    second_draft_story,
    final_override_is_not_yet_proposed={"signed": 0},
    final_override_is_not_yet_proposed_control={"signed": 1},
)


def dropped_tail_story(site, queue_max):
    """clients-3. The node is away for a burst of readings. The broker drops the last, and the plant is then quiet."""
    site.found(1)
    site.start_broker(queue_max=queue_max)
    site.start_bridge("--map", "scada/=p001/")
    say = lambda topic, values: site.mosquitto(
        "mosquitto_pub", topic, "-q", "1", "-l", payload="".join(f"{it}\n" for it in values).encode()
    )
    say("scada/wind", range(30))
    until("the wind", lambda: site.value("p001/wind") == 29)
    site.running["p001"].send_signal(signal.SIGSTOP)
    say("scada/gas", [0])
    say("scada/wind", range(2000))
    say("scada/gas", [90])
    site.running["p001"].send_signal(signal.SIGCONT)
    until("the queue", lambda: site.value("p001/wind") > 900)
    gas = lambda: reading(site, "p001/gas")
    within(65, lambda: gas()["value"] == 90)
    it = gas()
    holds = it["value"] == 90 or bool(queue_max and it["stale"])
    return holds, f"the plant's last word was 90, and the node shows {it['value']}, stale: {it['stale']}"


cases(
    dropped_tail_story,
    end_of_a_burst_is_dropped={"queue_max": 1000},
    end_of_a_burst_is_dropped_control={"queue_max": 0},
)


def death_story(site, loses_disk):
    """clients-4. While the node is away, an edge node gives one more value and dies."""
    site.found(4)
    site.start_broker()
    site.start_bridge("--sparkplug", "wind")
    time.sleep(1)
    send_metrics(site, "NBIRTH", 0, metric(b"Gas", 1, 3))
    until("the birth at p002", lambda: reading(site, "p001/wind/gw/Gas", "p002"))
    site.end("p001")
    send_metrics(site, "NDATA", 1, metric(alias=1, value=4))
    time.sleep(2)
    send_metrics(site, "NDEATH", 0)
    if loses_disk:
        shutil.rmtree(site.dir / "fleet/p001/data")
    site.start("p001")
    site.await_live("p001")
    until("the last value", lambda: metric_shown(site, "Gas").get("value") == 4)
    time.sleep(65)
    it = reading(site, "p001/wind/gw/Gas", "p002")
    return it["stale"], f"65 s after its edge node's death, p002 has gas {it['quality']}, stale: {it['stale']}"


cases(
    death_story,
    sparkplug_death_across_a_lost_disk={"loses_disk": True},
    sparkplug_death_across_a_lost_disk_control={"loses_disk": False},
)


def start_relay(site, node, is_lost):
    """An HTTP link to a node, which hangs up on the requests that `is_lost` picks. Gives its URL."""

    class Relay(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            if is_lost(self.path):
                return
            key = {name: it for name, it in self.headers.items() if name.lower() == "idempotency-key"}
            status, answer = site.call(self.command, self.path, body, node, headers=key)
            self.send_response_only(status)
            self.send_header("Content-Length", len(answer))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(answer)

        do_POST = do_GET

    server = http.server.ThreadingHTTPServer((f"{site.block}.203", 7401), Relay)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://{site.block}.203:7401"


NO_LONGER = ("isolated", "T042", "--no-longer", "--idempotency-key")


def retracted_and_answered(site):
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must(*NO_LONGER, "order-17", *ADA, node="p003")
    retraction = site.get("/v1/lockouts/T042")["lockout"]["retraction"]
    site.must("isolated", "T042", "--after", retraction, *SAM, node="p001")
    until("the word", lambda: site.is_safe("T042", "p003"))


def lost_signature_story(site, crashes):
    """clients-2. Ada says NOT isolated a second time under her work order's key, and the node crashes as she signs."""
    retracted_and_answered(site)
    crashes_left = [True] * crashes

    def is_lost(path):
        if not path.endswith("/signatures") or not crashes_left:
            return False
        site.end("p003")
        site.start("p003")
        until("p003 to answer", lambda: site.get("/v1/status", "p003"))
        return crashes_left.pop()

    code, printed = site.command(*NO_LONGER, "order-17", *ADA, node="p003", url=start_relay(site, "p003", is_lost))
    is_heard = within(20, lambda: not site.is_safe("T042", "p002"))
    said = f"her NOT isolated exits {code}, and p002 has {site.isolation('T042')}: {printed.splitlines()[0]}"
    return (code == 0 and bool(is_heard)) or (crashes and code == 1), said


cases(
    lost_signature_story,
    not_isolated_is_called_final_and_never_sent={"crashes": True},
    not_isolated_is_called_final_and_never_sent_control={"crashes": False},
)


def refused_renewal_story(site, key):
    """clients-9. NOT isolated is said again away from the platform, this time with no signature."""
    retracted_and_answered(site)
    code, printed = site.command(*NO_LONGER, key, node="p003")
    holds = code == REFUSED or bool(within(20, lambda: not site.is_safe("T042", "p002")))
    return holds, f"NOT isolated exits {code}, and p002 has {site.isolation('T042')}: {printed.splitlines()[0]}"


cases(
    refused_renewal_story,
    refused_not_isolated_is_called_final={"key": "order-17"},
    refused_not_isolated_is_called_final_control={"key": "order-18"},
)


def follow_turbine(site, source):
    start_opcua(site, source)
    trust_the_refused(site)


def paused_bridge_story(site, pauses):
    """clients-10. The plant is NOT isolated for three seconds, while the OPC UA bridge is paused."""
    site.found(4, register=True)
    source = start_turbine(site) + edges.OPCUA_WORD + "nodes = ['nsu=urn:example:wind;s=Isolated']"
    tell(site, "turbine", "Isolated true")
    follow_turbine(site, source)
    site.crew_sent("T042", "C3")
    until("the plant's word", lambda: site.is_safe("T042", "p002") and site.value("p001/T042/Isolated"))
    if pauses:
        site.running["opcua"].send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    tell(site, "turbine", "Isolated false")
    time.sleep(3)
    tell(site, "turbine", "Isolated true")
    time.sleep(0.5)
    site.running["opcua"].send_signal(signal.SIGCONT)
    history = lambda: site.get("/v1/observed/history?key=p001/T042/Isolated")["updates"]
    until("the false in history", lambda: any(it["update"].get("set") is False for it in history()))
    if within(20, lambda: site.plants_retractions("T042")):
        return True, "the plant's false is retracted"
    return False, f"the bridge saved the plant's false and retracted nothing, and p002 has {site.isolation('T042')}"


cases(
    paused_bridge_story,
    opcua_false_in_a_short_pause={"pauses": True},
    opcua_false_in_a_short_pause_control={"pauses": False},
)

# The example's turbine, on a clock that is ahead by the seconds in a file.
SKEWED_TURBINE = """
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path
from asyncua.common import connection
from asyncua.server.uaprocessor import UaProcessor

now = lambda: datetime.now(UTC) + timedelta(seconds=int(Path("clock").read_text() or 0))
send = UaProcessor.send_response

def send_dated(processor, handle, sequence, response, *rest, **named):
    response.ResponseHeader.Timestamp = now()
    return send(processor, handle, sequence, response, *rest, **named)

UaProcessor.send_response = send_dated
connection.datetime = type("Wrong", (datetime,), {"now": lambda *_: now()})
sys.path.insert(0, sys.argv.pop(1))
exec(Path(sys.path[0], "turbine.py").read_text().replace("datetime.now(timezone.utc)", "now()"))
"""


def server_clock_story(site, is_put_right):
    """clients-12. An OPC UA server's clock is an hour fast, and is then put right."""
    site.found(1)
    host, key = f"{site.block}.202", "p001/T042/WROT/RotSpd"
    (site.dir / "clock").write_text("3600")
    site.spawn("turbine", [sys.executable, "-c", SKEWED_TURBINE, PLANT, ".", host, 4841])
    until("the turbine", lambda: "listening" in site.log("turbine"))
    source = f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{host}:4841/'\n"
    follow_turbine(site, source + "nodes = ['nsu=urn:example:wind;s=WROT']")
    until("the first speed", lambda: site.value(key))
    if is_put_right:
        (site.dir / "clock").write_text("0")
    time.sleep(10)
    tell(site, "turbine", "RotSpd 3.0")
    until("the second speed", lambda: site.value(key) == 3)
    it = reading(site, key)
    minutes = round((time.time() - datetime.fromisoformat(it["source_time"]).timestamp()) / 60)
    return minutes == 0 and not it["stale"], f"a new reading is dated {minutes} minutes back, stale: {it['stale']}"


cases(
    server_clock_story,
    opcua_clock_that_is_put_right={"is_put_right": True},
    opcua_clock_that_is_put_right_control={"is_put_right": False},
)


def serial_story(site, name):
    """clients-11. A turbine that is locked out is asked for with one digit wrong."""
    edges.REGISTER["turbines.csv"] += f"{name},54.3,6.5,p001,true\n"
    site.found(1, register=True)
    site.must("lockout", name, *SAM, node="p001")
    answer = site.get(f"/v1/lockouts/{name[:-1]}9")
    return answer["code"] == "unknown_turbine", f"the slip gets {answer['code']}: {answer['detail']}"


cases(
    serial_story,
    mistyped_serial_number_has_no_lockout={"name": "57071501"},
    mistyped_serial_number_has_no_lockout_control={"name": "5707151"},
)


def example_story(site, restarts):
    """clients-8. The node of examples/lockout.py restarts while a step that was signed is pending."""
    site.found(4, register=True)
    cut(site)
    env = {"TIDEWATCH_URL": f"http://{site.nodes['p001']['api']}", "TIDEWATCH_TOKEN": site.nodes["p001"]["token"]}
    command = [sys.executable, f"{PLANT}/../lockout.py", "T043", "C3", "--yes", *SAM]
    example = site.spawn("example", command, env | {"PATH": f"{edges.BIN}:{os.environ['PATH']}"})
    until("its lockout", lambda: site.get("/v1/pending")["pending"])
    time.sleep(2)
    if restarts:
        site.end("p001", signal.SIGTERM)
        site.start("p001")
    heal()
    code, said = example.wait(120), site.log("example").splitlines()[-1]
    left = [it["turbine"] for it in site.get("/v1/lockouts", "p002")["lockouts"]]
    return code == 0 and not left, f"the example exits {code}, and leaves {left} locked out: {said}"


cases(
    example_story,
    example_loses_its_lockout_in_a_restart={"restarts": True},
    example_loses_its_lockout_in_a_restart_control={"restarts": False},
)


def filter_story(site, ends_first):
    """clients-7. Sam withdraws a clear in a cut. The record of the turbine and of the crew must have both."""
    site.found(4, register=True)
    site.crew_sent("T043", "C3")
    dispatch = site.get("/v1/lockouts/T043", "p003")["lockout"]["dispatch"]["id"]
    cut(site, "p003")
    clear = leave_pending(site, "clear", dispatch, *SAM, node="p003")
    made = {"clear": clear, "withdrawal": leave_pending(site, "withdraw", clear, *SAM, node="p003")}
    if ends_first:
        site.must("relieve", "C3", "C4", *SAM, node="p002")
    else:
        # Or a clear that is ordered before its withdrawal would itself end the dispatch.
        site.must("lock-on", "T043", *edges.ADA, node="p002")
    heal()
    listed = lambda query: {it["id"] for it in site.get(f"/v1/order?{query}")["entries"]}
    until("both verdicts", lambda: listed("after=0") >= set(made.values()))
    lacks = [
        f"{it} lacks the {name}" for it in ("turbine=T043", "crew=C3") for name in made if made[name] not in listed(it)
    ]
    return not lacks, ", ".join(lacks) or "both filters list both"


cases(
    filter_story,
    record_lacks_what_cites_an_ended_dispatch={"ends_first": True},
    record_lacks_what_cites_an_ended_dispatch_control={"ends_first": False},
)


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
