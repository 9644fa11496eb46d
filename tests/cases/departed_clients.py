"""A write that has arrived whole is finished whatever its connection does, and a read ends when its client leaves.

python3 tests/cases departed_clients
"""

import contextlib
import json
import signal
import socket
import ssl
import struct
import subprocess
import sys
from pathlib import Path

import edges
from edges import head, until, within

CASES = {}
FALSE = b'{"isolated": false}'
TURBINES = "T042", "T043", "T044"


def case(story):
    CASES[story.__name__] = story
    return story


def found(site):
    site.found(4, register=True)
    for turbine in TURBINES:
        site.must("lockout", turbine, *edges.SAM, node="p001")


def request(site, method, path, body=b""):
    return head(method, path, site.nodes["p001"]["token"], len(body)) + body


def not_isolated(site, turbine):
    return request(site, "POST", f"/v1/turbines/{turbine}/isolation", FALSE)


def reset(link):
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    link.close()


@contextlib.contextmanager
def node_paused(site):
    """The node then finds the request and the end of the connection together."""
    site.running["p001"].send_signal(signal.SIGSTOP)
    yield
    site.running["p001"].send_signal(signal.SIGCONT)


def send_and_leave(site, data, leave):
    with node_paused(site):
        link = socket.create_connection(site.address())
        link.sendall(data)
        leave(link)


def are_retracted(site, *turbines):
    def retracted():
        return [it for it in TURBINES if site.get(f"/v1/lockouts/{it}", "p002")["lockout"]["retraction"]]

    within(30, lambda: retracted() == list(turbines))
    return retracted() == list(turbines), f"p002 has retractions of {retracted()}"


def ask_and_half_close(site, data):
    with socket.create_connection(site.address(), timeout=30) as link:
        link.sendall(data)
        link.shutdown(socket.SHUT_WR)
        return link.makefile("rb").read()


@case
def not_isolated_from_a_client_that_half_closes(site):
    """As netcat does, the client closes its sending side and waits for the answer."""
    found(site)
    answer = ask_and_half_close(site, not_isolated(site, "T043"))
    holds, detail = are_retracted(site, "T043")
    return holds and answer.startswith(b"HTTP/1.1 202"), f"the answer is {answer[:12]}, and {detail}"


@case
def not_isolated_from_a_client_that_half_closes_control(site):
    found(site)
    status, _ = site.call("POST", "/v1/turbines/T043/isolation", FALSE)
    holds, detail = are_retracted(site, "T043")
    return holds and status == 202, f"the answer is {status}, and {detail}"


@case
def not_isolated_counts_though_its_client_closes_or_resets_at_once(site):
    found(site)
    send_and_leave(site, not_isolated(site, "T042"), socket.socket.close)
    send_and_leave(site, not_isolated(site, "T043"), reset)
    send_and_leave(site, not_isolated(site, "T044").replace(b"Host:", b"Expect: 100-continue\r\nHost:"), reset)
    return are_retracted(site, *TURBINES)


@case
def pipelined_writes_count_behind_answers_that_can_not_be_sent(site):
    found(site)
    reads = "/v1/status", "/v1/order.csv", "/v1/order/stream", f"/v1/decisions/{'0' * 64}?wait=300"
    data = [request(site, "GET", it) for it in reads] + [not_isolated(site, it) for it in TURBINES]
    send_and_leave(site, b"".join(data), reset)
    return are_retracted(site, *TURBINES)


@case
def not_isolated_over_tls_counts_though_its_client_resets_as_the_handshake_ends(site):
    found(site)
    site.end("p001", signal.SIGTERM)
    folder = site.dir / "fleet/p001"
    make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout api.key -out api.pem -subj /CN=p001"
    subprocess.run(make.split(), cwd=folder, check=True, capture_output=True)
    config = folder / "config.toml"
    config.write_text('tls = { certificate = "api.pem", key = "api.key" }\n' + config.read_text())
    site.start("p001")
    context = ssl.create_default_context(cafile=folder / "api.pem")
    context.check_hostname = False
    link = until("the API", lambda: socket.create_connection(site.address(), timeout=30))
    received, to_send = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(received, to_send)
    while not tls.version():
        try:
            tls.do_handshake()
        except ssl.SSLWantReadError:
            link.sendall(to_send.read())
            received.write(link.recv(65536))
    tls.write(not_isolated(site, "T043"))
    with node_paused(site):
        link.sendall(to_send.read())
        reset(link)
    return are_retracted(site, "T043")


@case
def telemetry_and_a_lockout_count_though_their_client_resets_and_a_part_of_a_write_does_not(site):
    site.found(4)
    add = request(site, "POST", "/v1/observed", b'{"updates": [{"key": "p001/count", "add": 1}]}  ')
    lockout = request(site, "POST", "/v1/decisions", json.dumps({"kind": "lockout", "turbine": "T1"}).encode())
    for data in add[:-1], add, lockout:
        send_and_leave(site, data, reset)
    locked = within(30, lambda: [it["turbine"] for it in site.get("/v1/lockouts", "p002")["lockouts"]])
    count = within(30, lambda: site.value("p001/count"))
    return (locked, count) == (["T1"], 1), f"the lockouts are {locked}, and the count is {count}"


@case
def reads_are_answered_whole_to_a_client_that_half_closes(site):
    found(site)
    listed, file = (ask_and_half_close(site, request(site, "GET", it)) for it in ("/v1/lockouts", "/v1/order.csv"))
    is_whole = b"T044" in listed and b"T044" in file and file.endswith(b"\r\n0\r\n\r\n")
    return is_whole, f"the answers end in {listed[-20:]} and {file[-20:]}"


@case
def streams_and_waits_end_when_their_clients_leave(site):
    site.found(1)
    descriptors = lambda: len(list(Path(f"/proc/{site.running['p001'].pid}/fd").iterdir()))
    usual, left = descriptors(), {}
    wait = f"/v1/decisions/{'0' * 64}?wait=300"
    for path, seconds in ("/v1/order/stream", 4), ("/v1/observed/stream", 4), (wait, 20):
        links = [socket.create_connection(site.address()) for _ in range(50)]
        for link in links:
            link.sendall(request(site, "GET", path))
            if path != wait:
                link.recv(65536)
        until("the node to hold them", lambda: descriptors() >= usual + 40)
        for link in links:
            link.close()
        within(seconds, lambda: descriptors() < usual + 10)
        left[path[:20]] = descriptors() - usual
    return max(left.values()) < 10, f"of 50 connections, the node still holds {left}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
