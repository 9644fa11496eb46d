"""An alarm reaches a person by a webhook until someone signs for it, and no cut or restart reports it as ended.

python3 tests/cases alarm_pages

Ada is on T042, and her vessel is v001. The control room's node is p003.
"""

import http.client
import http.server
import json
import re
import shutil
import signal
import sys
import textwrap
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bridges
import edges
from alarm_monitoring import aboard_and_safe
from edges import Unplayable, until, within
from people import enact, keys

CASES = {}
GUIDE = Path(__file__).resolve().parents[2] / "docs/how-to/alarms.md"
ROOM = "p003"
REPEAT_S = 3
SUMMARY = "T042 is NOT ISOLATED. People: ada. Crew: C3. Vessel: v001."


def case(story):
    CASES[story.__name__] = story
    return story


class Receiver:
    """A webhook that keeps what it is sent, and answers with `status`."""

    def __init__(self, site):
        self.status, self.bodies, self.authorizations = 200, [], set()
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body, status = self.rfile.read(int(self.headers["Content-Length"])), receiver.status
                receiver.bodies += [body.decode()] * (status == 200)
                receiver.authorizations.add(self.headers["Authorization"])
                self.send_response(status)
                self.send_header("Location", "/elsewhere")
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer((f"{site.block}.205", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://{site.block}.205:{server.server_port}/hook"

    def posts(self, event=None):
        return [it for it in map(json.loads, self.bodies) if event in (None, it["event"])]

    def events(self):
        """Without repeats."""
        return [it["event"] for it in self.posts() if it["event"] != "repeated"]

    def await_event(self, event, count=1):
        return until(f"{count} of {event}", lambda: self.posts(event)[count - 1 :], 120)[0]

    def await_repeats(self):
        self.await_event("repeated", len(self.posts("repeated")) + 2)


def notify(site, url, *flags, node=ROOM, name="notify"):
    token = site.must("token", "issue", f"pager{len(site.started)}", "--role", "viewer", "--dir", f"fleet/{node}")
    env = {"TIDEWATCH_URL": f"http://{site.nodes[node]['api']}", "TIDEWATCH_TOKEN": token.split()[0], "NO_PROXY": "*"}
    site.spawn(name, [edges.BIN / "tidewatch", "notify", "--webhook", url, "--repeat", REPEAT_S, *flags], env)


def raised(site, node=ROOM):
    return site.get("/v1/alarms?stale=true", node)["raised"]


def calm(site):
    aboard_and_safe(site)
    until("every alarm to end", lambda: all(it["ended_at"] for node in site.nodes for it in raised(site, node)))


def with_a_webhook(site, node=ROOM):
    calm(site)
    notify(site, (receiver := Receiver(site)).url, node=node)
    return receiver


def say_not_isolated(site):
    site.must("isolated", "T042", "--no-longer", node="p001")


def give_the_word(site):
    after = site.get("/v1/lockouts/T042")["lockout"]["retraction"]
    site.must("isolated", "T042", "--after", after, *keys("sam"), node="p001")


def acknowledge(site, alarm, node="p002"):
    until("the alarm", lambda: any(it["id"] == alarm and it["needs_acknowledgement"] for it in raised(site, node)))
    site.must("acknowledge", alarm, *keys("cat"), node=node)


def stays_quiet(receiver):
    before = len(receiver.bodies)
    time.sleep(3 * REPEAT_S)
    return len(receiver.bodies) == before


@case
def webhook_names_the_people_and_repeats_until_someone_signs_at_another_node(site):
    receiver = with_a_webhook(site)
    say_not_isolated(site)
    final = time.monotonic()
    first = receiver.await_event("raised")
    late_s, alarm = time.monotonic() - final, first["alarm"]
    receiver.await_repeats()
    listed = site.must("alarms", node=ROOM)
    acknowledge(site, alarm["id"])
    signer = receiver.await_event("acknowledged")["alarm"]["acknowledged"]["by"]
    is_quiet = stays_quiet(receiver)
    give_the_word(site)
    receiver.await_event("ended")
    names = alarm["turbine"], alarm["people"], alarm["vessels"], signer
    holds = names == ("T042", ["ada"], ["v001"], "cat") and SUMMARY in first["text"] and alarm["id"] in listed
    holds &= is_quiet and receiver.events() == ["raised", "acknowledged", "ended"]
    return holds, f"{late_s:.1f} s after it was final came {first['text']!r}, and in all {receiver.events()}"


@case
def short_not_isolated_is_repeated_after_its_end_and_its_signature_covers_no_later_one(site):
    receiver = with_a_webhook(site)
    say_not_isolated(site)
    give_the_word(site)
    alarm = receiver.await_event("ended")["alarm"]
    receiver.await_repeats()
    acknowledge(site, alarm["id"])
    receiver.await_event("acknowledged")
    is_quiet = stays_quiet(receiver)
    say_not_isolated(site)
    again = receiver.await_event("raised", 2)["alarm"]
    receiver.await_repeats()
    waiting = [node for node in site.nodes if any(it["needs_acknowledgement"] for it in raised(site, node))]
    holds = is_quiet and again["id"] == alarm["id"] and waiting == list(site.nodes)
    return holds, f"the webhook got {receiver.events()}, and the second alarm waits at {waiting}"


@case
def only_a_persons_signature_acknowledges_an_alarm(site):
    calm(site)
    say_not_isolated(site)
    alarm = until("the alarm", lambda: [it for it in raised(site) if it["needs_acknowledgement"]])[0]["id"]
    path = f"/v1/alarms/{alarm}/acknowledgement"
    draft = json.loads(site.call("POST", path, node=ROOM)[1])
    signing = {"person": "cat", "signature": "00" * 64}
    viewer = site.must("token", "issue", "wall", "--role", "viewer", "--dir", f"fleet/{ROOM}").split()[0]
    site.must("new", "person", "stranger.key")
    unsigned = {"updates": [{"key": f"{ROOM}/$alarms/acknowledgements/1", "set": json.dumps(draft["declaration"])}]}
    statuses = [
        site.call("POST", "/v1/declarations", {"declaration": draft["declaration"], "signing": signing}, ROOM)[0],
        site.call("POST", "/v1/observed", unsigned, ROOM)[0],
        site.call("POST", path, node=ROOM, token=viewer)[0],
        site.call("POST", "/v1/alarms/0123456789ab/acknowledgement", node=ROOM)[0],
    ]
    lines = [[alarm], [alarm, "--key", "stranger.key"], ["T042", *keys("cat")]]
    codes = [site.command("acknowledge", *it, node=ROOM)[0] for it in lines]
    time.sleep(3)
    waits = all(it["needs_acknowledgement"] for it in raised(site) if it["id"] == alarm)
    acknowledge(site, alarm, ROOM)
    until("the signature to count", lambda: not any(it["needs_acknowledgement"] for it in raised(site)))
    code, printed = site.command("acknowledge", alarm, *keys("cy"), node=ROOM)
    holds = waits and all(400 <= it < 500 for it in statuses) and all(codes) and code and "cat acknowledged" in printed
    return holds, f"the API gave {statuses}, the command {codes}, and a second signer got {printed!r}"


def lose_disk(site):
    shutil.rmtree(site.dir / f"fleet/{ROOM}/data")


def outage_story(site, begin, end):
    """The vessel stays dark throughout. A node that has just come back can't yet tell that."""
    receiver = with_a_webhook(site)
    # Otherwise two of five would be out, and the fleet would stall.
    enact(site, "weight", "v001", 0)
    site.end("v001")
    alarm = receiver.await_event("raised")["alarm"]
    begin(site)
    receiver.await_event("blind")
    receiver.await_repeats()
    end(site)
    receiver.await_event("sighted")
    receiver.await_repeats()
    during = receiver.events()
    site.start("v001")
    receiver.await_event("ended")
    about = {it["alarm"]["id"] for it in receiver.posts() if it["alarm"]}
    holds = "ended" not in during and about == {alarm["id"]} and stays_quiet(receiver)
    return holds, f"while {alarm['summary']!r} stood, the webhook got {during}, about {len(about)} alarm"


@case
def alarm_is_not_reported_as_ended_while_its_node_is_cut_off(site):
    return outage_story(site, lambda it: bridges.cut(it, ROOM), lambda _: bridges.heal())


@case
def alarm_is_not_reported_as_ended_when_its_node_is_killed(site):
    return outage_story(site, lambda it: it.end(ROOM), lambda it: it.start(ROOM))


@case
def alarm_is_not_reported_as_ended_when_its_node_loses_its_disk(site):
    return outage_story(site, lambda it: (it.end(ROOM), lose_disk(it)), lambda it: it.start(ROOM))


@case
def alarm_is_not_reported_as_ended_while_its_node_is_paused(site):
    send = lambda how: lambda it: it.running[ROOM].send_signal(how)
    return outage_story(site, send(signal.SIGSTOP), send(signal.SIGCONT))


@case
def short_not_isolated_and_its_acknowledgement_outlast_restarts_of_node_and_notifier(site):
    receiver = with_a_webhook(site)
    say_not_isolated(site)
    give_the_word(site)
    alarm = receiver.await_event("ended")["alarm"]

    def restart_both():
        for name in "notify", ROOM:
            site.end(name)
        site.start(ROOM)
        notify(site, receiver.url)
        site.await_live(ROOM)

    restart_both()
    receiver.await_repeats()
    acknowledge(site, alarm["id"], ROOM)
    receiver.await_event("acknowledged")
    restart_both()
    return stays_quiet(receiver), f"the webhook got {receiver.events()}"


@case
def not_isolated_in_a_cut_pages_at_its_node_and_can_be_acknowledged_there(site):
    receiver = with_a_webhook(site, "v001")
    bridges.cut(site, "v001")
    until("the cut", lambda: site.get("/v1/status", "v001")["state"] != "live")
    site.command("isolated", "T042", "--no-longer", "--wait", 0, node="v001")
    alarm = receiver.await_event("raised")["alarm"]
    acknowledge(site, alarm["id"], "v001")
    receiver.await_event("acknowledged")
    time.sleep(35)
    in_the_cut = [it["event"] for it in receiver.posts() if it["alarm"] and it["event"] != "repeated"]
    bridges.heal()
    ashore = until("the alarm ashore", lambda: [it for it in raised(site) if it["id"] == alarm["id"]])
    site.await_live("v001")
    time.sleep(20)
    events = [it["event"] for it in receiver.posts() if it["alarm"] and it["event"] != "repeated"]
    holds = alarm["summary"] == SUMMARY and in_the_cut == ["raised", "acknowledged"] and "ended" not in events
    holds &= ashore[0]["needs_acknowledgement"]
    said = f"the vessel's webhook got {events} for {alarm['summary']!r}, of which {in_the_cut} in the cut"
    return holds, f"{said}. The control room has {ashore}"


def missed_return_story(site, begin, end):
    """While the control room's node is away, the acknowledged NOT isolated is answered and said again."""
    calm(site)
    say_not_isolated(site)
    first = until("the alarm", lambda: [it for it in raised(site) if it["needs_acknowledgement"]])[0]["id"]
    acknowledge(site, first)
    until("the signature to count", lambda: not any(it["needs_acknowledgement"] for it in raised(site)))
    begin(site)
    give_the_word(site)
    say_not_isolated(site)
    end(site)
    site.await_live(ROOM)
    time.sleep(10)
    waiting = [it["id"] for it in raised(site) if it["needs_acknowledgement"]]
    return first in waiting, f"the control room has {raised(site)}"


@case
def second_not_isolated_pages_at_a_node_that_was_down_when_the_first_ended(site):
    return missed_return_story(site, lambda it: it.end(ROOM), lambda it: it.start(ROOM))


@case
def second_not_isolated_pages_at_a_node_that_has_lost_its_disk(site):
    return missed_return_story(site, lambda it: (it.end(ROOM), lose_disk(it)), lambda it: it.start(ROOM))


@case
def second_not_isolated_pages_at_a_node_that_was_cut_off_for_a_moment(site):
    return missed_return_story(site, lambda it: bridges.cut(it, ROOM), lambda _: bridges.heal())


@case
def post_is_tried_again_until_the_webhook_takes_it(site):
    calm(site)
    receiver = Receiver(site)
    receiver.status = 302
    notify(site, receiver.url + "?secret=s3cret", "--format", "text", "--authorization", "Bearer tk_1")
    say_not_isolated(site)
    for status in 302, 500:
        receiver.status = status
        until("a warning", lambda status=status: f"answered {status}" in site.log("notify"))
    receiver.status = 200
    text = until("the post", lambda: receiver.bodies)[0]
    holds = text.startswith(f"ALARM: {SUMMARY}") and receiver.authorizations == {"Bearer tk_1"}
    return holds and "s3cret" not in site.log("notify"), f"it got {text!r}, with {receiver.authorizations}"


@case
def notify_refuses_a_wrong_url_a_wrong_token_and_a_wrong_pace(site):
    site.found(1)
    url = f"http://{site.block}.205:9/"
    lines = {
        "http:// or https://": ["--webhook", "pager.example"],
        "no such token": ["--webhook", url, "--token", "tw_wrong", "--test"],
        "1..=3600": ["--webhook", url, "--repeat", 0],
        "one line": ["--webhook", url, "--authorization", "a\nb"],
    }
    got = {words: site.command("notify", *line, node="p001") for words, line in lines.items()}
    return all(code and words in printed for words, (code, printed) in got.items()), f"it gave {got}"


@case
def stream_of_alarms_ends_when_its_token_is_revoked(site):
    site.found(1)
    token, connection = site.token("wall", "viewer"), http.client.HTTPConnection(*site.address(), timeout=30)
    connection.request("GET", "/v1/alarms/stream", headers={"Authorization": f"Bearer {token}"})
    answer = connection.getresponse()
    first = answer.readline()
    site.must("token", "revoke", "wall", "--dir", "fleet/p001")
    rest = sum(1 for _ in zip(range(20), answer, strict=False))
    return first == b"event: state\n" and rest < 20, f"it began with {first}, and had {rest} more lines"


@case
def storm_of_three_hundred_alarms_is_posted_whole_and_acknowledged_by_one_command(site):
    names = range(300)
    turbines = "".join(f"W{it},54,6,p001\n" for it in names)
    crews = "".join(f"K{it},\n" for it in names)
    edges.REGISTER["turbines.csv"] = "name,latitude,longitude,platform\n" + turbines
    edges.REGISTER["crews.csv"] += crews
    site.found(4, register=True)
    notify(site, (receiver := Receiver(site)).url)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda it: site.must("lockout", f"W{it}", "--crew", f"K{it}", *edges.SAM, node="p002"), names))
    for it in names:
        site.call("POST", f"/v1/turbines/W{it}/isolation", {"isolated": False})
    said = time.monotonic()
    receiver.await_event("raised", len(names))
    late_s, alarms = (
        time.monotonic() - said,
        {it["alarm"]["turbine"]: it["alarm"]["id"] for it in receiver.posts("raised")},
    )
    site.must("acknowledge", *alarms.values(), *keys("cat"), node=ROOM)
    receiver.await_event("acknowledged", len(names))
    holds = len(alarms) == len(names) and stays_quiet(receiver)
    return holds, f"{len(alarms)} turbines were posted within {late_s:.1f} s of the last NOT isolated"


class Alertmanager:
    """Debian's, with the very route of the guide. It pages its own webhook. An alert with no end lasts five seconds."""

    def __init__(self, site):
        self.site, self.pager, self.at = site, Receiver(site), (f"{site.block}.206", 9093)
        route = textwrap.dedent(re.search(r"```yaml\n(.*?)```", GUIDE.read_text(), re.DOTALL)[1])
        receivers = [{"name": "nobody"}, {"name": "pager", "webhook_configs": [{"url": self.pager.url}]}]
        settings = f"{route}\nglobal: {{resolve_timeout: 5s}}\nreceivers: {json.dumps(receivers)}\n"
        (site.dir / "alertmanager.yml").write_text(settings)
        self.url = "http://{}:{}/api/v2/alerts".format(*self.at)
        self.start()

    def start(self):
        if not shutil.which("prometheus-alertmanager"):
            raise Unplayable("it needs prometheus-alertmanager")
        flags = "--config.file=alertmanager.yml", "--storage.path=alerts", "--cluster.listen-address="
        listen = "--web.listen-address={}:{}".format(*self.at)
        self.site.spawn("alertmanager", ["prometheus-alertmanager", *flags, listen], {"NO_PROXY": "*"})
        until("Alertmanager", lambda: self.firing() is not None)

    def alerts(self):
        connection = http.client.HTTPConnection(*self.at, timeout=10)
        connection.request("GET", "/api/v2/alerts")
        return json.load(connection.getresponse())

    def firing(self):
        return sorted(it["labels"]["alertname"] for it in self.alerts())

    def pages(self):
        return [json.loads(it) for it in self.pager.bodies]


@case
def alertmanager_pages_until_a_signature_and_resolves_nothing_when_the_notifier_dies(site):
    calm(site)
    manager, both = Alertmanager(site), ["TidewatchAlarmStands", "TidewatchUnacknowledged"]
    notify(site, manager.url, "--format", "alertmanager")
    say_not_isolated(site)
    page = until("a page", manager.pages)[0]["alerts"][0]
    site.end("alertmanager")
    manager.start()
    steps = {"after its restart": bool(within(30, lambda: manager.firing() == both))}
    site.end("notify")
    time.sleep(15)
    steps["with no notifier"] = manager.firing() == both and all(it["status"] == "firing" for it in manager.pages())
    notify(site, manager.url, "--format", "alertmanager")
    acknowledge(site, page["labels"]["id"])
    steps["acknowledged"] = bool(within(30, lambda: manager.pages()[-1]["status"] == "resolved"))
    steps["still standing"] = manager.firing() == both[:1]
    site.end("notify")
    give_the_word(site)
    until("its end", lambda: all(it["ended_at"] for it in raised(site)))
    notify(site, manager.url, "--format", "alertmanager")
    steps["ended with no notifier"] = bool(within(30, lambda: manager.firing() == []))
    said = page["annotations"]
    holds = all(steps.values()) and SUMMARY in said["summary"] and (said["people"], said["vessels"]) == ("ada", "v001")
    return holds, f"the page said {said['summary']!r}, and these held: {steps}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
