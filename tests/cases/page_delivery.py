"""A page gets through a webhook that is slow, limited or far behind a proxy, or else the node says that it can't.

python3 tests/cases page_delivery
"""

import http.server
import json
import signal
import socket
import ssl
import sys
import threading
import time

import edges
import first_week
from alarm_pages import ROOM, Receiver, calm, raised, say_not_isolated
from certificate_trust import clock_at, issue, machine_trusts
from edges import SAM, until, within
from people import keys

CASES = {}
TAKEN = 200, "", {}


def case(story):
    CASES[story.__name__] = story
    return story


def serve(site, answer, host=205, tls=None, port=0):
    """`answer` takes a request and its body, and gives a status, a body and headers."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            status, text, headers = answer(self, self.rfile.read(int(self.headers.get("Content-Length", 0))).decode())
            self.send_response(status)
            for name, value in {"Content-Length": len(text), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(text.encode())

        do_CONNECT = do_POST

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer((f"{site.block}.{host}", port), Handler)
    if tls:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return "{}://{}:{}".format("https" if tls else "http", *server.server_address)


def notify(site, url, *flags, node=ROOM, **settings):
    """With the default settings, and nothing from this machine about proxies or certificates."""
    if not hasattr(site, "pager"):
        site.pager = site.must("token", "issue", "pager", "--role", "viewer", "--dir", f"fleet/{node}").split()[0]
    settings = {"TIDEWATCH_URL": f"http://{site.nodes[node]['api']}", "TIDEWATCH_TOKEN": site.pager, **settings}
    given = [f"{name}={value}" for name, value in settings.items()]
    return site.spawn("notify", ["env", "-i", *given, edges.BIN / "tidewatch", "notify", "--webhook", url, *flags])


def last_logged(site):
    return site.log("notify").splitlines()[-1:]


def crews_out(site, count):
    """Crews K0, K1, ... of v002 are sent to W0, W1, ... of p002, which it gives. Ada is on T042, which is safe."""
    turbines, crews = [f"W{it}" for it in range(count)], [f"K{it}" for it in range(count)]
    register = dict(first_week.REGISTER)
    register["turbines.csv"] += "".join(f"{it},54,6,p002,true\n" for it in turbines)
    register["crews.csv"] += "".join(f"{it},v002\n" for it in crews)
    first_week.found(site, register)
    site.must("lockout", *turbines, "--crew", ",".join(crews), *SAM, node="p002")
    site.crew_sent("T042", "C3")
    site.must("isolated", "T042", node="p001")
    site.must("lock-on", "T042", *keys("ada"), node="p001")
    until("calm", lambda: all(it["ended_at"] for node in site.nodes for it in raised(site, node)))
    return turbines


def is_of_t042(post):
    return bool(post["alarm"]) and (post["alarm"]["turbine"], post["alarm"]["kind"]) == ("T042", "not_isolated")


def storm_story(site, judge):
    """A vessel with 30 crews out goes dark, and then T042 is reported NOT isolated. Gives each try from its first."""
    crews_out(site, 30)
    tries = []

    def answer(_, body):
        post = json.loads(body)
        tries.append((is_of_t042(post), status := judge(post)))
        return status, "", {}

    notify(site, serve(site, answer), "--repeat", 3)
    site.end("v002")
    until("the vessel's alarms", lambda: len(tries) >= 5, 240)
    say_not_isolated(site)
    within(90, lambda: (True, 200) in tries)
    first = next(at for at, (is_it, _) in enumerate(tries) if is_it)
    return tries[first : tries.index((True, 200)) + 1 if (True, 200) in tries else None]


@case
def page_that_failed_once_goes_ahead_of_slow_posts_of_lesser_alarms(site):
    failures = [503]
    tries = storm_story(site, lambda post: failures.pop() if is_of_t042(post) and failures else time.sleep(5) or 200)
    return tries == [(True, 503), (False, 200), (True, 200)], f"the tries, and whether each was of T042: {tries}"


@case
def not_isolated_takes_the_next_post_that_a_rate_limit_allows(site):
    taken = [0.0]

    def judge(_):
        if time.monotonic() < taken[-1] + 5:
            return 429
        taken.append(time.monotonic())
        return 200

    tries = storm_story(site, judge)
    holds = tries[-1] == (True, 200) and all(is_it for is_it, _ in tries) and len(tries) <= 3
    return holds, f"the tries, and whether each was of T042: {tries}"


@case
def alarm_is_repeated_though_the_receiver_refuses_the_blind_post(site):
    calm(site)
    events = []

    def answer(_, body):
        events.append((post := json.loads(body))["event"])
        return 200 if post["alarm"] else 500, "", {}

    notify(site, serve(site, answer), "--repeat", 3)
    say_not_isolated(site)
    until("the page", lambda: events)
    site.end(ROOM)
    until("the blind post", lambda: "blind" in events, 120)
    since = lambda: events[events.index("blind") :]
    return bool(within(60, lambda: since().count("repeated") >= 3)), f"from the first blind post, it got {since()}"


@case
def notifier_waits_for_as_long_as_retry_after_says(site):
    calm(site)
    times = []

    def answer(*_):
        times.append(time.monotonic())
        return TAKEN if times[1:] else (429, "slow down", {"Retry-After": 30})

    notify(site, serve(site, answer), "--format", "text")
    say_not_isolated(site)
    until("the second try", lambda: times[1:])
    waited_s = times[1] - times[0]
    return 30 <= waited_s < 45 and "slow down" in site.log("notify"), f"it tried again after {waited_s:.1f} s"


@case
def service_that_silently_drops_all_but_a_post_a_second_shows_every_alarm(site):
    turbines = crews_out(site, 12)
    site.must("isolated", *turbines, "--no-longer", node="p002")
    until("the alarms", lambda: sum(it["needs_acknowledgement"] for it in raised(site)) == len(turbines))
    times, shown = [0.0], set()

    def answer(_, body):
        if time.monotonic() < times[-1] + 1:
            return 200, "Not delivered: too many messages.", {}
        times.append(time.monotonic())
        shown.add(json.loads(body)["alarm"]["turbine"])
        return TAKEN

    notify(site, serve(site, answer), "--repeat", 10)
    return bool(within(65, lambda: shown >= set(turbines))), f"it has shown {len(shown)} of {len(turbines)} turbines"


@case
def each_webhook_goes_through_the_proxy_for_its_own_scheme(site):
    site.found(1)
    asked = []
    proxy = serve(site, lambda request, _: asked.append(request.command) or (403, "", {}), host=207)
    plain, secure = serve(site, lambda *_: TAKEN), secure_webhook(site, [])

    def is_proxied(url, **settings):
        asked.clear()
        code = notify(site, url, "--test", node="p001", **machine_trusts(site, "ca.pem"), **settings).wait()
        return {(False, 0): False, (True, 1): True}.get((bool(asked), code))

    got = [
        is_proxied(plain, HTTPS_PROXY=proxy),
        is_proxied(secure, http_proxy=proxy),
        is_proxied(secure, HTTPS_PROXY=proxy, NO_PROXY=f"{site.block}.205"),
        is_proxied(secure, HTTPS_PROXY=proxy),
        is_proxied(plain, http_proxy=proxy),
        is_proxied(plain, ALL_PROXY=proxy),
    ]
    return got == [False] * 3 + [True] * 3, f"whether each went to the proxy: {got}. It logged {last_logged(site)}"


def secure_webhook(site, bodies):
    issue(site, "server", f"subjectAltName=IP:{site.block}.205")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(site.dir / "server.pem", site.dir / "server.key")
    return serve(site, lambda _, body: bodies.append(body) or TAKEN, tls=tls)


@case
def https_webhook_is_paged_through_a_proxy_by_a_notifier_whose_clock_is_unset(site):
    calm(site)
    url, tunnels = secure_webhook(site, bodies := []), []

    def carry(read, write):
        while data := read(65536):
            write(data)

    def tunnel(request, _):
        host, port = request.path.split(":")
        tunnels.append(far := socket.create_connection((host, int(port))))
        request.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
        threading.Thread(target=carry, args=(request.connection.recv, far.sendall), daemon=True).start()
        carry(far.recv, request.connection.sendall)
        request.connection.shutdown(socket.SHUT_RDWR)
        sys.exit()

    settings = machine_trusts(site, "ca.pem") | clock_at(site, "@1970-01-02 00:00:00")
    notify(site, url, HTTPS_PROXY=serve(site, tunnel, host=207), **settings)
    say_not_isolated(site)
    is_paged = within(60, lambda: any("NOT ISOLATED" in it for it in bodies))
    return bool(is_paged and tunnels), f"after {len(tunnels)} tunnels, it logged {last_logged(site)}"


@case
def notifier_does_not_start_on_a_machine_with_no_authorities(site):
    site.found(1)
    notifier = notify(site, secure_webhook(site, []), node="p001", **machine_trusts(site, "missing.pem"))
    return within(30, notifier.poll) == 1 and "ca-certificates" in site.log("notify"), f"it said {last_logged(site)}"


@case
def notifier_that_starts_with_a_token_that_its_node_has_lost_posts_blind(site):
    site.found(1)
    site.pager = "tw_lost"
    notify(site, (receiver := Receiver(site)).url, node="p001")
    within(100, receiver.events)
    holds = receiver.events() == ["blind"] and "no such token" in site.log("notify")
    return holds, f"the webhook got {receiver.events()}, and the log has {last_logged(site)}"


@case
def trial_page_fails_unless_the_webhook_takes_it_and_the_log_keeps_the_urls_secret(site):
    site.found(1)
    receiver = Receiver(site)
    echo = serve(site, lambda request, _: (404, f"Cannot POST {request.path}", {}))
    codes = [notify(site, it, "--test", node="p001").wait() for it in (receiver.url, f"{echo}/hook/s3cret-word")]
    holds = codes == [0, 1] and receiver.events() == ["test"] and "answered 404" in site.log("notify")
    return holds and "s3cret" not in site.log("notify"), f"it gave {codes}, and said {site.log('notify')!r}"


def notifiers_down(site, node):
    lines = site.call("GET", "/metrics", node=node)[1].decode().splitlines()
    return next((float(it.split()[1]) for it in lines if it.startswith("tidewatch_notifiers_down ")), None)


@case
def node_tells_of_a_notifier_whose_webhook_is_down_before_any_alarm_and_of_one_that_is_gone(site):
    site.found(1)
    is_down = lambda count: bool(within(90, lambda: notifiers_down(site, "p001") == count))
    notify(site, f"http://{site.block}.205:8080/hook", node="p001")
    steps = {"with no webhook": is_down(1) and "PAGE NOBODY" in site.command("doctor", "--dir", "fleet/p001")[1]}
    posts = []
    serve(site, lambda *_: posts.append(1) or TAKEN, port=8080)
    steps["with its webhook"] = is_down(0) and not posts
    site.end("notify")
    site.end("p001", signal.SIGTERM)
    site.start("p001")
    steps["gone after a reboot"] = is_down(1)
    return all(steps.values()), f"these held: {steps}"


@case
def notifier_whose_page_is_refused_is_a_concern_at_another_node(site):
    calm(site)
    receiver = Receiver(site)
    receiver.status = 401
    notify(site, receiver.url)
    say_not_isolated(site)
    concerns = lambda: sum((it["concerns"] for it in site.get("/v1/members/health")["members"]), [])
    is_told = within(180, lambda: "notifier pager can't page" in concerns())
    receiver.status = 200
    is_over = within(60, lambda: receiver.bodies and notifiers_down(site, ROOM) == 0)
    return bool(is_told and is_over), f"p001 has the concerns {concerns()}, and the log has {last_logged(site)}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
