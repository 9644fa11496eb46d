"""Stories of overload, limits and access. It is run as tests/cases/streams.py is."""

import csv
import http.client
import io
import json
import os
import resource
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import restores
import streams
from streams import TROUBLE, Unplayable, until, within

CASES = {}
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
UNKNOWN = "NorthSea-Alpha-String07-WTG0042-Nacelle"
SAM = ("--key", "fleet/people/sam.key")


def case(story):
    CASES[story.__name__] = story
    return story


class Site(restores.Site):
    def address(self, node="p001"):
        host, port = self.nodes[node]["api"].split(":")
        return host, int(port)

    def token(self, name, role, node="p001"):
        return self.must("token", "issue", name, "--role", role, "--dir", f"fleet/{node}").split()[0]

    def memory_mb(self, node="p001", field="VmRSS"):
        lines = open(f"/proc/{self.running[node].pid}/status").read().splitlines()
        return next(int(it.split()[1]) for it in lines if it.startswith(field)) // 1024

    def ask(self, method, path, body=None, node="p001", token=None, headers=None, seconds=30):
        """The status, the bytes and how long they took. The status is 0 if there was no answer."""
        began, connection = time.monotonic(), http.client.HTTPConnection(*self.address(node), timeout=seconds)
        try:
            headers = {"Authorization": f"Bearer {token or self.nodes[node]['token']}", **(headers or {})}
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers)
            answer = connection.getresponse()
            return answer.status, answer.read(), round(time.monotonic() - began, 2)
        except TROUBLE as trouble:
            return 0, repr(trouble).encode(), round(time.monotonic() - began, 2)
        finally:
            connection.close()

    def found_with(self, turbines, people=0):
        """A register in which the turbines are spread over four platforms. T0001 is p001's."""
        rows = "".join(f"T{n:04},54.3,6.2,p00{(n - 1) % 4 + 1},true\n" for n in range(1, turbines + 1))
        streams.REGISTER["turbines.csv"] = "name,latitude,longitude,platform,needs_isolation\n" + rows
        streams.REGISTER["people.csv"] += "".join(f"tech{n},Technician {n},technician,C4,\n" for n in range(people))
        self.found(4, register=True)

    def make_safe(self, turbine="T0001"):
        key = SAM if (self.dir / "register").exists() else ()
        self.must("lockout", turbine, *key, node="p001"), self.must("dispatch", turbine, "C3", *key, node="p001")
        self.must("isolated", turbine, node="p001")
        until("its word", lambda: self.word_stands(turbine))

    def word_stands(self, turbine="T0001"):
        """At p002. A trial fleet gives no permit, so there this asks whether the order's word is still `true`."""
        if (self.dir / "register").exists():
            return self.ask("GET", f"/v1/lockouts/{turbine}/permit", node="p002")[0] == 200
        shown = self.get(f"/v1/lockouts/{turbine}", "p002")
        return bool(shown["lockout"]["isolation"]) and shown["isolation_state"]["state"] != "not_isolated"

    def is_safe(self, turbine="T0001", node="p002"):
        return self.get(f"/v1/lockouts/{turbine}", node)["safe_to_board"]

    def lock_out(self, count):
        """In a fleet with no register."""

        def one(n):
            body, node = {"kind": "lockout", "turbine": f"W{n}", "reason": "gearbox oil change"}, f"p00{n % 4 + 1}"
            until("a lockout", lambda: self.ask("POST", "/v1/decisions", body, node)[0] in (202, 409), 200)

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(one, range(1, count + 1)))
        until("the lockouts", lambda: len(self.get("/v1/lockouts")["lockouts"]) >= count, 300)


class Callers:
    """So many connections of one token. Each sends its request, reads the whole answer, and sends it again."""

    def __init__(self, site, count, token, method, path, body=b"", seconds=150):
        bearer = f"Authorization: Bearer {token}\r\n" if token else ""
        self.request = (
            f"{method} {path} HTTP/1.1\r\nHost: node\r\n{bearer}Content-Length: {len(body)}\r\n\r\n".encode() + body
        )
        self.answers, self.ends = Counter(), time.monotonic() + seconds
        self.sockets = [socket.create_connection(site.address()) for _ in range(count)]
        threading.stack_size(256 << 10)
        for it in self.sockets:
            threading.Thread(target=self.call, args=(it,), daemon=True).start()

    def call(self, connection):
        try:
            while time.monotonic() < self.ends:
                connection.sendall(self.request)
                answer = http.client.HTTPResponse(connection)
                answer.begin(), answer.read()
                self.answers[answer.status] += 1
        except TROUBLE:
            pass

    def stop(self):
        self.ends = 0
        for it in self.sockets:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        return dict(self.answers)


def retraction_beside(site, callers, what, allowed_s=5, watched_s=130):
    """The plant says NOT isolated at p001, with a token of its own. p002 has no callers."""
    plant = site.token("plant", "telemetry")
    time.sleep(10)
    began, said, last_safe = time.monotonic(), [], 0
    say = lambda: said.append(
        site.ask(
            "POST",
            "/v1/turbines/T0001/isolation",
            {"isolated": False},
            token=plant,
            headers={"Idempotency-Key": "k1"},
            seconds=200,
        )
    )
    threading.Thread(target=say, daemon=True).start()
    while (asked := time.monotonic() - began) < watched_s and site.word_stands():
        last_safe = asked
        time.sleep(0.5)
    within(3, lambda: said)
    answer = f"was answered {said[0][0]} after {said[0][2]} s" if said else "had no answer yet"
    state = site.get("/v1/lockouts/T0001", "p002").get("isolation_state", {})
    return last_safe < allowed_s, (
        f"beside {what}, p002 still stood by the word {last_safe:.0f} s after the NOT isolated, which {answer}. "
        f"p002 then had {state.get('state')} ({state.get('why')}), and the callers had got {callers.stop()}"
    )


def readers_of_a_name(site, name, turbines=4200, connections=1200):
    site.found_with(turbines), site.make_safe()
    callers = Callers(site, connections, site.token("wall", "viewer"), "GET", f"/v1/lockouts/{name}?stale=true")
    return retraction_beside(
        site, callers, f"{connections} connections of one viewer that ask for {name} among {turbines} turbines"
    )


@case
def readers_of_an_unknown_turbine(site):
    """stress-2. The viewer is within its share."""
    return readers_of_a_name(site, UNKNOWN)


@case
def readers_of_an_unknown_turbine_in_the_largest_register(site):
    """stress-2."""
    return readers_of_a_name(site, UNKNOWN, turbines=16_000)


@case
def readers_of_an_unknown_turbine_control(site):
    """stress-2. They ask for one that the register has."""
    return readers_of_a_name(site, "T0002")


def readers_of_alarms(site, connections):
    site.found(4), site.make_safe(), site.lock_out(4200)
    callers = Callers(site, connections, site.token("wall", "viewer"), "GET", "/v1/alarms")
    return retraction_beside(
        site, callers, f"{connections} connections of one viewer that read the alarms of 4200 lockouts"
    )


@case
def readers_of_the_alarms(site):
    """stress-2. Every request is sound."""
    return readers_of_alarms(site, 1200)


@case
def readers_of_the_alarms_control(site):
    """stress-2. There are as many connections as a token has turns."""
    return readers_of_alarms(site, 8)


def long_reports(site, name_bytes):
    site.found(4)
    token, answers = site.token("gateway", "telemetry"), []
    body = (
        json.dumps({"bridge": "b" * name_bytes, "turbines": [{"turbine": "T"}] * 33_000}, separators=",:")
        .encode()
        .ljust(1_040_000)
    )
    for _ in range(10):
        threading.Thread(
            target=lambda: answers.append(site.ask("POST", "/v1/listening", body, token=token, seconds=300)[::2]),
            daemon=True,
        ).start()
    time.sleep(1)
    plant = site.token("plant", "telemetry")
    with ThreadPoolExecutor() as pool:
        lockout = pool.submit(site.ask, "POST", "/v1/decisions", {"kind": "lockout", "turbine": "T2"}, seconds=60)
        word = pool.submit(site.ask, "POST", "/v1/turbines/T1/isolation", {"isolated": False}, token=plant, seconds=60)
    got = [it.result()[::2] for it in (lockout, word)]
    return all(status == 202 and took < 5 for status, took in got), (
        f"after ten reports of 1 MB, a lockout and a NOT isolated got {got} (status, seconds; 0 is no answer). "
        f"p001 is {site.status('p001')['state']}, and the reports have got {answers}"
    )


@case
def report_with_a_long_name(site):
    """stress-5. Each report has a bridge's name of 500 kB, and 33,000 turbines."""
    return long_reports(site, 500_000)


@case
def report_with_a_long_name_control(site):
    """stress-5. The reports are as large and as wrong, but the name has 65 bytes."""
    return long_reports(site, 65)


def retractions_in_a_cut(site, repeats, turbines=620, has_register=True):
    if has_register:
        site.found_with(4 * turbines + 4)
    else:
        site.found(4)
    site.make_safe(), site.cut(["p001"])
    plant, other = site.token("plant", "telemetry"), site.token("other", "telemetry")
    say = lambda n, token=plant: site.ask(
        "POST", f"/v1/turbines/T{4 * n + 1:04}/isolation", {"isolated": False}, token=token
    )
    with ThreadPoolExecutor(4) as pool:
        answers = Counter(it[0] for it in pool.map(say, list(range(1, turbines + 1)) * repeats))
    status, body, _ = say(0, other)
    lockout = site.command("lockout", "T0002", "--wait", 1, *(SAM if has_register else ()), node="p001")
    site.heal(), site.await_live("p001")
    is_safe = (
        bool(within(25, lambda: site.ask("GET", "/v1/lockouts/T0001/permit", node="p002")[0] == 200))
        if status != 202
        else False
    )
    return status == 202, (
        f"in a cut, {turbines} turbines each said NOT isolated {repeats} times: {dict(answers)}. Another token's "
        "first for T0001 got "
        f"{status} {json.loads(body).get('code')}{', and after the cut p002 gives its permit' if is_safe else ''}. "
        f"A lockout exited {lockout[0]}"
    )


def stuck_log(site, is_stuck):
    site.write_fleet(4), site.start("p002", "p003", "p004")
    unread, log = os.pipe()
    site.running["p001"] = subprocess.Popen(
        [streams.BIN / "tidewatch", "run", "--dir", site.folder("p001")], stdin=subprocess.PIPE, stderr=log
    )
    site.started.append(site.running["p001"])
    site.await_live(*site.nodes), site.make_safe()
    if is_stuck:
        filler = os.open(f"/proc/self/fd/{log}", os.O_WRONLY | os.O_NONBLOCK)
        try:
            while True:
                os.write(filler, b".")
        except BlockingIOError:
            pass
    site.cut(["p001"]), until("the cut", lambda: site.status("p001")["state"] != "live"), time.sleep(2), site.heal()
    is_live = bool(within(60, lambda: site.status("p001")["state"] == "live"))
    status = site.ask("POST", "/v1/turbines/T0001/isolation", {"isolated": False}, seconds=20)[0]
    state = lambda: site.get("/v1/lockouts/T0001", "p002")["isolation_state"]["state"]
    is_heard = within(10, lambda: state() == "not_isolated")
    return (
        bool(is_live and is_heard),
        f"a minute after a short cut p001 is {site.status('p001')['state']}. Its NOT isolated got "
        f"{status or 'no answer'}, and p002 has {state()}",
    )


def large_drafts(site, name):
    site.found_with(10)
    before, body = site.memory_mb(), {"kind": "isolation", "isolated": False, "signed": True, "turbine": name}
    answers = Counter(site.ask("POST", "/v1/drafts", json.dumps(body).ljust(1_000_100).encode())[0] for _ in range(128))
    time.sleep(10)
    return (
        site.memory_mb() - before < 100,
        f"128 drafts of one token, sent one at a time, got {dict(answers)}. The node went from {before} to "
        f"{site.memory_mb()} MB",
    )


@case
def drafts_of_a_megabyte(site):
    """stress-6."""
    return large_drafts(site, "T" * 1_000_000)


@case
def drafts_of_a_megabyte_control(site):
    """stress-6. The bodies are as large, but padded with spaces."""
    return large_drafts(site, "T0001")


@case
def retraction_after_many_in_a_cut(site):
    """stress-4."""
    return retractions_in_a_cut(site, repeats=5)


@case
def retraction_after_many_in_a_cut_control(site):
    """stress-4. No plant repeats itself."""
    return retractions_in_a_cut(site, repeats=1)


@case
def log_that_nobody_reads(site):
    """stress-1. Standard error is a pipe that is full."""
    return stuck_log(site, True)


@case
def log_that_nobody_reads_control(site):
    """stress-1. The pipe has room."""
    return stuck_log(site, False)


def hung_disk(site, has_the_log):
    """A turbine that is proved dead stays safe to board while its platform is silent."""
    site.found_with(8)
    site.must("lockout", "T0001", *SAM, node="p002"), site.must("dispatch", "T0001", "C3", *SAM, node="p002")
    site.must("prove-dead", "T0001", "--for", 60, *SAM, "--key", "fleet/people/cat.key", node="p002")
    until("it to be safe", site.is_safe)
    paths = list((site.folder("p001") / "data").glob("*.log")) + [site.dir / "p001.log"] * has_the_log
    calls = "write,pwrite64,fsync,fdatasync"
    site.spawn(
        "strace",
        [
            "strace",
            "-f",
            "-o",
            "/dev/null",
            *(f"-P{it}" for it in paths),
            "-e",
            f"trace={calls}",
            "-e",
            f"inject={calls}:{restores.HANG}",
            "-p",
            site.running["p001"].pid,
        ],
    )
    until("strace", lambda: "attached" in site.log("strace"))
    site.started.insert(0, site.started.pop())
    time.sleep(80)
    status, body, _ = site.ask("POST", "/v1/turbines/T0001/isolation", {"isolated": False}, seconds=20)
    is_heard = within(40, lambda: not site.is_safe())
    permit = site.ask("GET", "/v1/lockouts/T0001/permit", node="p002")[0]
    return bool(is_heard), (
        "80 s after p001's disk hung, its NOT isolated got "
        f"{json.loads(body).get('code', status) if status else 'no answer'}. p002 then "
        f"answers {permit} for the permit, and p001's disk_failure is "
        f"{'set' if site.status('p001')['disk_failure'] else 'null'}"
    )


@case
def log_on_the_disk_that_hangs(site):
    """stress-1. Standard error is a file on the same disk as data/."""
    return hung_disk(site, True)


@case
def log_on_the_disk_that_hangs_control(site):
    """stress-1. It is on another disk."""
    return hung_disk(site, False)


def persons_word_past_a_share(site, open_streams):
    site.found_with(8), site.make_safe()
    held = [site.open("GET", "/v1/order/stream", node="p003") for _ in range(open_streams)]
    code, printed = site.command(
        "isolated", "T0001", "--no-longer", "--key", "fleet/people/ada.key", "--wait", 5, node="p003"
    )
    is_unsafe = within(10, lambda: not site.is_safe())
    return (
        bool(is_unsafe),
        f"with {len(held)} streams asked for, it exits {code} and T0001 is {'not' if is_unsafe else 'still'} safe "
        f"to board: {printed!r}",
    )


@case
def persons_retraction_past_a_share(site):
    """stress-3. Ada says it with the command, at a node that is not the turbine's platform."""
    return persons_word_past_a_share(site, 135)


@case
def persons_retraction_past_a_share_control(site):
    """stress-3."""
    return persons_word_past_a_share(site, 100)


def retraction_past_a_share(site, body):
    site.found(4), site.make_safe()
    token, held = site.token("plant", "telemetry"), []
    for _ in range(400):
        held.append(http.client.HTTPConnection(*site.address()))
        held[-1].request("GET", "/v1/order/stream", headers={"Authorization": f"Bearer {token}"})
        held.append(held[-1].getresponse())
        if held[-1].status == 429:
            break
    else:
        raise Unplayable("the token was never past its share")
    status, answer, _ = site.ask("POST", "/v1/turbines/T0001/isolation", body, token=token)
    is_unsafe = within(15, lambda: not site.word_stands())
    return bool(is_unsafe), (
        f"with {len(held) // 2 - 1} streams open, the token's NOT isolated got {status} "
        f"{json.loads(answer).get('code')}, "
        f"and the turbine's word {'has ended' if is_unsafe else 'still stands'}"
    )


@case
def chunked_retraction_past_a_share(site):
    """stress-3. The body is sent with `Transfer-Encoding: chunked`."""
    return retraction_past_a_share(site, iter([b'{"isolated": false}']))


@case
def chunked_retraction_past_a_share_control(site):
    """stress-3. The body has a `Content-Length`."""
    return retraction_past_a_share(site, b'{"isolated": false}')


def lockout_beside_idle_connections(site, files):
    site.write_fleet(4), site.start("p002", "p003", "p004")
    site.spawn(
        "p001", ["prlimit", f"--nofile={files}:{files}", streams.BIN / "tidewatch", "run", "--dir", "fleet/p001"]
    )
    site.await_live(*site.nodes)
    held = []
    for viewer in range(12):
        headers = {"Authorization": f"Bearer {site.token(f'viewer{viewer}', 'viewer')}"}
        for _ in range(files):
            held.append(http.client.HTTPConnection(*site.address(), timeout=10))
            held[-1].request("GET", "/v1/pending", headers=headers)
            if (answer := held[-1].getresponse()).read() and answer.status == 429:
                break
    status, body, _ = site.ask("POST", "/v1/decisions", {"kind": "lockout", "turbine": "T1"})
    return (
        status == 202,
        f"with {files} files and twelve viewers at their shares, the operator's only connection got {status} "
        f"{json.loads(body).get('code')}",
    )


@case
def reserve_with_1024_files(site):
    """stress-7."""
    return lockout_beside_idle_connections(site, 1024)


@case
def reserve_with_1024_files_control(site):
    """stress-7."""
    return lockout_beside_idle_connections(site, 4096)


def list_beside_a_set(site, elements):
    site.found(4), site.write(*[{"key": "p001/alarms", "insert": f"ALARM{n:05}"} for n in range(elements)])
    for part in range(3):
        site.write(*[{"key": f"p001/r{part}/{n}", "set": 1} for n in range(10_000)])
    env = dict(
        os.environ, TIDEWATCH_URL=f"http://{site.nodes['p001']['api']}", TIDEWATCH_TOKEN=site.nodes["p001"]["token"]
    )
    done = subprocess.run(
        ["prlimit", "--data=1000000000", "--core=0", streams.BIN / "tidewatch", "observed", "list", "p001/"],
        env=env,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        timeout=200,
    )
    return (
        done.returncode == 0,
        f"with 1 GB, the list of 30,000 numbers and a set of {elements} ended with {done.returncode} "
        f"{done.stderr[:80]}",
    )


@case
def list_beside_a_large_set(site):
    """stress-8."""
    return list_beside_a_set(site, 5000)


@case
def list_beside_a_large_set_control(site):
    """stress-8."""
    return list_beside_a_set(site, 3)


def formulas(site, text):
    site.found(4), site.grant(kind="lockout", turbine="T1", reason=text), site.write({"key": "p001/note", "set": text})
    files = [site.ask("GET", it)[1].decode() for it in ("/v1/order.csv", "/v1/observed/export?format=csv&prefix=p001/")]
    cells = [
        cell for file in files for mark in ",;" for row in csv.reader(io.StringIO(file), delimiter=mark) for cell in row
    ]
    found = [it for it in cells if it.startswith("=")]
    return not found, f"split at commas or at semicolons, the order and the export have the formulas {found}"


@case
def formula_after_a_semicolon(site):
    """stress-9."""
    return formulas(site, "oil;=1+1;")


@case
def formula_after_a_semicolon_control(site):
    """stress-9."""
    return formulas(site, "=1+1")


def controls_printed(site, *flags):
    text = "oil\x9b2J\u202e"
    (
        site.found(4),
        site.grant(kind="lockout", turbine="T1", reason=text),
        site.write({"key": "p001/note", "set": text}),
        site.level(),
    )
    raw = [
        it
        for it in ("lockouts", "log", "observed list")
        if set(site.must(*it.split(), *flags, node="p002")) & {"\x9b", "\u202e"}
    ]
    return not raw, f"with {flags}, these print another member's U+009B or U+202E as it is: {raw}"


@case
def controls_in_printed_json(site):
    """stress-10."""
    return controls_printed(site, "--json")


@case
def controls_in_printed_json_control(site):
    """stress-10."""
    return controls_printed(site)


def failed_disk_behind(site, kbytes_s):
    rule = f"meta l4proto udp ip daddr {site.block}.1 limit rate over {kbytes_s} kbytes/second drop;"
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip slow {{ chain in {{ type filter hook input priority 0; {rule} }}; }}\n",
    )
    return restores.readings_beside_a_bad_disk(site, "error=EIO")


@case
def old_reading_on_a_failed_disk(site):
    """K10, with no load on the machine. The node takes in 64 kB a second."""
    return failed_disk_behind(site, 64)


@case
def old_reading_on_a_failed_disk_control(site):
    """K10."""
    return failed_disk_behind(site, 100_000)


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=Site) if sys.argv[1:] else __doc__)
