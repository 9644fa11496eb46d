#!/usr/bin/env python3
"""Clients write with tickets while nodes lose disks, keys and links, and what they were told is checked against what
is read. It is run as streams.py is, and needs nft and libfaketime. SEED and SECONDS_OF_FAULTS draw another storm."""

import itertools
import os
import random
import shutil
import signal
import sys
import threading
import time
from collections import Counter

import restores
import streams
import upgrades
from restores import AUTHOR, set_clocks, start_with_clock
from streams import Mirror, until, within

CASES = {}
WITNESS = "p001"
YEAR_S = 365 * 86400


def case(story):
    CASES[story.__name__] = story
    return story


class Site(restores.Site):
    def readings(self, prefix="", node=WITNESS):
        return {it["key"]: it for page in self.pages(f"/v1/observed?prefix={prefix}", node) for it in page["values"]}

    def post(self, node, updates, key, ticket):
        headers = {"Idempotency-Key": key, "Idempotency-Ticket": ticket}
        return self.call("POST", "/v1/observed", {"updates": updates}, node, headers=headers)

    def ticket(self, node):
        return until("a ticket", lambda: self.status(node)["observed_ticket"], 200)


class Client(threading.Thread):
    """Sends each batch until it is answered. Each adds 1 to a key of its own, which shows how often it applied."""

    def __init__(self, site, node, seed):
        super().__init__(daemon=True)
        self.site, self.node, self.draw = site, node, random.Random(f"{seed} {node}")
        self.batches, self.answers, self.complaints, self.is_done = [], [], [], False
        # Answers from before this batch came from a disk that has since been lost.
        self.on_last_disk = 0
        self.start()

    def update(self, number):
        draw = self.draw
        owner = draw.choice([f"{self.node}/k/", f"fleet/{self.node}/"])
        # Some keys are written all the time, and most seldom, so that a wrong value is not soon written over.
        kind, index = draw.choice("rrcs"), int(400 ** draw.random())
        key = f"{owner}{kind}{index}"
        if draw.random() < 0.15:
            return dict(key=key, delete=True)
        if kind == "r" and draw.random() < 0.2:
            return dict(key=key, mark=draw.choice(["bad", "stale"]))
        if kind == "r":
            return dict(key=key, set=number, **({"unit": f"u{number}"} if draw.random() < 0.3 else {}))
        if kind == "c":
            return dict(key=key, add=draw.randrange(1, 10**6))
        return {"key": key, draw.choice(["insert", "remove"]): f"e{draw.randrange(3)}"}

    def run(self):
        ticket = self.site.ticket(self.node)
        while not self.is_done:
            number = len(self.batches)
            updates = [self.update(number) for _ in range(4)] + [
                dict(key=f"{self.node}/n/{number}", add=1),
                dict(key="fleet/total", add=1),
                dict(key="fleet/queue", insert=f"{self.node} {number}"),
                dict(key="fleet/busy", set=f"{self.node} {number}"),
                {"key": "fleet/set", self.draw.choice(["insert", "remove"]): f"{self.node} {self.draw.randrange(50)}"},
            ]
            self.batches.append(updates)
            answer = self.send(number, ticket)
            self.answers.append(answer)
            # As if the answer to an earlier batch had been lost.
            if self.draw.random() < 0.1:
                earlier = self.draw.randrange(max(0, number - 400), number + 1)
                again = self.send(earlier, self.answers[earlier]["sent"])
                if again.get("repeat") is False and "saved" in self.answers[earlier]:
                    self.complaints.append(f"{self.node}'s batch {earlier} was saved afresh a second time")
                if again.get("repeat") is False and "saved" not in self.answers[earlier]:
                    self.complaints.append(f"{self.node}'s batch {earlier} was unknown, and then taken")
            ticket = answer.get("ticket") or self.site.ticket(self.node)
            time.sleep(0.03)

    def send(self, number, ticket):
        def ask():
            status, answer = self.site.post(self.node, self.batches[number], str(number), ticket)
            if status not in (200, 429, 503) and answer["code"] != "outcome_unknown":
                self.complaints.append(f"{self.node}'s batch {number} got {answer}")
            return status not in (429, 503) and answer | {"sent": ticket}

        return until("an answer", ask, 200)


def meaning(reading):
    return [reading.get(it) for it in ("value", "unit", "quality", "in_doubt", "others", "elements_in_doubt")]


def replay(batches):
    """Each key's value, unit and mark after these, in their order."""
    values, units, marks = {}, {}, {}
    for update in itertools.chain(*batches):
        key = update["key"]
        if "delete" in update:
            values.pop(key, None), units.pop(key, None), marks.pop(key, None)
        elif "mark" in update:
            marks[key] = update["mark"] if key in values else None
        elif "set" in update:
            marks.pop(key, None)
            values[key], units[key] = update["set"], update.get("unit", units.get(key))
        elif "add" in update:
            values[key] = values.get(key, 0) + update["add"]
        elif "insert" in update:
            values.setdefault(key, set()).add(update["insert"])
        else:
            values.get(key, set()).discard(update["remove"])
    return values, units, marks


def is_right(reading, value, unit, mark):
    if isinstance(reading.get("value"), list) or isinstance(value, set):
        shown, value = set(reading.get("value", [])), value or set()
        return value <= shown and shown - value <= set(reading.get("elements_in_doubt", []))
    if reading.get("in_doubt"):
        return value is None or reading["type"] == "counter" or value in [reading["value"], *reading.get("others", [])]
    return (reading.get("value"), reading.get("unit"), reading.get("quality")) == (value, unit, mark)


def check_record(site, clients, witnessed, counts, removals=()):
    readings = site.readings()
    wrong = [f"{key} was shown at {WITNESS}, and is gone" for key in witnessed - readings.keys()]
    applied, last_values = [], []
    for client in clients:
        wrong += client.complaints
        own = [it for it in range(len(client.batches)) if f"{client.node}/n/{it}" in readings]
        for number, answer in enumerate(client.answers):
            is_there = f"{client.node}/n/{number}" in readings
            counts[answer.get("code") or ("saved" if is_there else "lost with its disk")] += 1
            if "saved" in answer and not is_there and number >= client.on_last_disk:
                wrong.append(f"{client.node}'s batch {number} was saved, and is lost")
            if "code" in answer and not client.on_last_disk:
                wrong.append(f"{client.node} lost no disk, and said {answer['code']}")
        applied += [client.batches[it] for it in own]
        last_values += [f"{client.node} {own[-1]}"]
    values, units, marks = replay([*applied, removals])
    if readings["fleet/busy"]["value"] in last_values:
        values["fleet/busy"] = readings["fleet/busy"]["value"]
    may_doubt = [it.node for it in clients if it.on_last_disk]
    for key in sorted(values.keys() | readings.keys()):
        reading = readings.get(key, {})
        counts["keys"] += 1
        counts["in doubt"] += reading.get("in_doubt", False)
        if not is_right(reading, *(expected := (values.get(key), units.get(key), marks.get(key)))):
            wrong.append(f"{key} should be {expected}, and is {reading}")
        if reading.get("in_doubt") and not any(it in key or "p0" not in key for it in may_doubt):
            wrong.append(f"no disk was lost, and there is doubt in {reading}")
    return wrong


def check_history(site, clients, counts):
    """A batch that shows is in its author's history once, unless that lists a gap, and one that is lost is not."""
    wrong = []
    for client in clients:
        pages = list(site.pages(f"/v1/observed/history?key=fleet/busy&author={client.node}", WITNESS))
        order = [it["update"]["set"].replace(" ", "/n/") for page in pages for it in page["updates"]]
        listed = Counter(order)
        if order != sorted(order, key=lambda it: int(it.split("/")[-1])) and not any(
            it.get("unordered") for it in pages
        ):
            wrong.append(f"{client.node}'s history is out of order, and does not say so")
        shown = site.readings(f"{client.node}/n/").keys()
        counts["in history"] += len(listed)
        wrong += [f"history has {key} {times} times" for key, times in listed.items() if times > 1]
        wrong += [f"history has {key}, which no read shows" for key in listed.keys() - shown]
        if (lacking := shown - listed.keys()) and not any(it["gaps"] or it.get("absent") for it in pages):
            wrong.append(f"history lacks {len(lacking)} such as {min(lacking)}, and lists no gap")
    return wrong


def storm(site, seed, *kinds):
    seed, seconds = os.environ.get("SEED", seed), int(os.environ.get("SECONDS_OF_FAULTS", 45))
    draw, counts, witnessed, paused, removals = random.Random(seed), Counter(), set(), set(), []
    # Two disks are lost, and a fleet that loses a third of its disks at once stalls.
    site.write_fleet(7), set_clocks(site, site.nodes, 0), start_with_clock(site, *site.nodes), site.level()
    clients = {it: Client(site, it, seed) for it in site.nodes}
    mirrors = [
        Mirror(site, WITNESS, "", part=meaning),
        Mirror(site, "p002", f"{AUTHOR}/k/", hangs_up_after=200, part=meaning),
    ]
    backups = {it: [] for it in site.nodes}

    def back_up(node):
        backups[node].append(site.dir / f"{node}.backup{len(backups[node])}")
        site.must("backup", "--dir", site.folder(node), backups[node][-1])

    def restart(node, part=None, backup=None):
        site.end(node), paused.discard(node)
        if part is not None:
            time.sleep(0.3)
            clients[node].on_last_disk = len(clients[node].batches)
            shutil.rmtree(site.folder(node) / part, ignore_errors=True)
            backup and shutil.copytree(backup / part, site.folder(node) / part)
        start_with_clock(site, node)

    def fits(node, backup):
        """A node refuses the data of a key that it has yet to take."""
        return (backup / "node.key").read_bytes() in [
            (it / "node.key").read_bytes() for it in (backups[node][0], site.folder(node))
        ]

    def pause(node):
        site.signal(signal.SIGCONT if node in paused else signal.SIGSTOP, node)
        paused.symmetric_difference_update({node})

    faults = {
        "kill": restart,
        "pause": pause,
        "cut": lambda node: site.cut([node, *draw.sample(list(site.nodes), draw.randrange(2))]),
        "heal": lambda node: site.heal(),
        "clock": lambda node: (
            set_clocks(site, site.nodes, 0),
            set_clocks(site, [node], draw.choice([-86400, -40, 40, 86400])),
        ),
        "wild clock": lambda node: (
            set_clocks(site, site.nodes, 0),
            set_clocks(site, [node], draw.choice([-50 * YEAR_S, 20 * YEAR_S])),
        ),
        "backup": lambda node: node in paused or back_up(node),
        "lost data": lambda node: restart(node, "data"),
        "old data": lambda node: restart(node, "data", draw.choice([it for it in backups[node] if fits(node, it)])),
        "old folder": lambda node: restart(node, "", draw.choice(backups[node])),
    }
    time.sleep(1)
    "key" in kinds and site.make_key()
    for node in site.nodes:
        back_up(node)
    if "key" in kinds:
        threading.Thread(target=site.rotate, daemon=True).start(), time.sleep(2)
    ends = time.monotonic() + seconds
    while time.monotonic() < ends:
        kind = draw.choice([it for it in ("kill", "pause", "cut", "heal", "heal", "clock", *kinds) if it in faults])
        is_loss = kind.startswith(("lost", "old"))
        node = draw.choice([AUTHOR, AUTHOR, "p005"] if is_loss or kind == "backup" else [AUTHOR, *list(site.nodes)[1:]])
        print(
            f"{seconds + time.monotonic() - ends:.1f} {kind} {node} at batch {len(clients[node].batches)}",
            file=sys.stderr,
        )
        if ended := {name: it.poll() for name, it in site.running.items() if it.poll() is not None}:
            return False, f"{ended} ended: {site.log(min(ended))[-1500:]}"
        faults[kind](node)
        counts[kind] += 1
        time.sleep(draw.choice([0.05, 0.5, 1, 2, 3]))
        for it in AUTHOR, "p005":
            pages = site.pages(f"/v1/observed?prefix={it}/n/&stale=true", WITNESS)
            witnessed |= {value["key"] for page in pages for value in page["values"]}
        if taken := [dict(key="fleet/queue", remove=it) for it in site.value("fleet/queue") or []]:
            site.write(*taken), removals.extend(taken)
    site.signal(signal.SIGCONT, *paused), site.heal(), set_clocks(site, site.nodes, 0)
    for client in clients.values():
        client.is_done = True
    for client in clients.values():
        client.join()
    try:
        "key" in kinds and site.await_switch()
        site.level()
    except streams.Unplayable as why:
        states = {
            it: within(
                2, lambda: [site.status(it)[field] for field in ("state", "observed_caught_up", "observed_digest")]
            )
            for it in site.nodes
        }
        return False, f"it {why}: {states} {site.log(AUTHOR)[-1500:]}"
    wrong = check_record(site, clients.values(), witnessed, counts, removals) + check_history(
        site, clients.values(), counts
    )
    for mirror in mirrors:
        if not within(20, lambda: mirror.values == mirror.read()):
            wrong.append(f"the stream of {mirror.prefix} at {mirror.node} differs from reads")
        mirror.is_done = True
    wrong += [f"{it} says it has a twin" for it in site.nodes if site.status(it).get("observed_twin")]
    return not wrong, f"seed {seed}, {dict(counts)}, {len(wrong)} wrong" + "".join(f"\n{it}" for it in wrong[:8])


@case
def storm_that_loses_no_disk(site):
    return storm(site, 1, "kill", "key")


@case
def storm_of_lost_and_old_data(site):
    return storm(site, 2, "backup", "lost data", "old data")


@case
def storm_of_lost_disks_and_a_new_key(site):
    return storm(site, 4, "backup", "lost data", "old data", "old folder", "key")


@case
def refounding_under_load_and_then_lost_disks(site):
    survivors, lost, counts = [WITNESS, AUTHOR, "p006", "p007"], ["p002", "p003", "p005"], Counter()
    site.found(7), site.level()
    lockout = site.grant(kind="lockout", turbine="T1")
    until("a certificate", lambda: site.call("GET", f"/v1/decisions/{lockout}/proof")[0] == 200)
    clients = {it: Client(site, it, 5) for it in site.nodes}
    time.sleep(4), site.cut([WITNESS]), time.sleep(5)
    for name in lost:
        clients[name].is_done, clients[name].on_last_disk = True, len(clients[name].batches) + 2
        clients[name].join()
    witnessed = {it for it in site.readings(node=AUTHOR) if "/n/" in it}
    site.end(*lost), time.sleep(2)
    site.must("refound", "draft", "new.json", "--genesis", "fleet/genesis.json", "--lost", *lost, node=WITNESS)
    site.end(*survivors), site.heal()
    for name in survivors:
        site.must("refound", "extend", "new.json", "--dir", site.folder(name))
    site.approve("refound", "new.json", "--accept-risk")
    for name in survivors:
        site.must("refound", "adopt", "new.json", "--dir", site.folder(name))
    site.start(*survivors), site.await_live(*survivors), time.sleep(15)
    for name in survivors:
        clients[name].is_done = True
        clients[name].join()
    site.level(survivors)
    wrong = check_record(site, clients.values(), witnessed, counts) + check_history(
        site, [clients[it] for it in survivors], counts
    )
    before = site.readings()
    site.come_back(has_backup=False), time.sleep(20)
    if not within(60, lambda: site.readings(node=AUTHOR) == before):
        wrong.append(f"an empty disk did not get it all: {site.status(AUTHOR)}")
    return not wrong, f"{dict(counts)}, {len(wrong)} wrong" + "".join(f"\n{it}" for it in wrong[:8])


@case
def twins_are_told_and_leave_doubt_until_one_stops(site):
    key, count = f"{AUTHOR}/r", f"{AUTHOR}/c"
    site.found(7), site.level(), site.save(dict(key=key, set=0), dict(key=count, add=1)), site.level(), site.back_up()
    config = site.dir / "backup/config.toml"
    config.write_text(config.read_text().replace(f"{site.block}.4:", f"{site.block}.44:"))
    site.nodes["twin"] = site.nodes[AUTHOR] | {"api": f"{site.block}.44:7401"}
    site.spawn("twin", [streams.BIN / "tidewatch", "run", "--dir", "backup"])
    for turn in range(60):
        for node in AUTHOR, "twin":
            site.write(dict(key=key, set=f"{node} {turn}"), dict(key=count, add=1), node=node)
        time.sleep(0.5)
    are_told = within(60, lambda: all(site.status(it)["observed_twin"] for it in (AUTHOR, "twin")))
    is_shown = within(60, lambda: site.value(count) == 121 and site.doubts(key) == [("twin 59", [f"{AUTHOR} 59"])])
    site.end("twin", AUTHOR), site.nodes.pop("twin"), site.start(AUTHOR), site.level()
    site.save(dict(key=key, set="last")), site.level()
    after = site.value(key), site.value(count), *site.doubts(key, count)
    return are_told and is_shown and after == (
        "last",
        121,
        None,
        None,
    ), f"told: {are_told}, in doubt: {is_shown}, and then {after}"


@case
def a_backup_from_before_the_upgrade(site):
    with upgrades.handed_over(streams.BIN / "tidewatch") as (fleet, _):
        names = [*upgrades.PLATFORMS, upgrades.VESSEL]

        def read(name):
            return {
                it["key"]: (it["value"], it.get("in_doubt")) for it in fleet.get(name, "/v1/observed?prefix=")["values"]
            }

        def save(*updates):
            until("a batch", lambda: fleet.call(WITNESS, "/v1/observed", {"updates": updates}))

        def level():
            (
                time.sleep(5),
                until("one digest", lambda: len({fleet.get(it, "/v1/status")["observed_digest"] for it in names}) == 1),
            )

        shutil.copytree(fleet.folder / WITNESS, site.dir / "backup")
        fleet.start(*names), fleet.await_live(*names), level()
        before = read("p002")
        own = [it for it in before if it.startswith((WITNESS, "fleet/")) and it != "fleet/n" and "$" not in it]
        save(*[dict(key=it, delete=True) for it in own], dict(key="fleet/n", add=100)), level()
        (
            fleet.kill(*names),
            shutil.rmtree(fleet.folder / WITNESS),
            shutil.copytree(site.dir / "backup", fleet.folder / WITNESS),
        )
        fleet.start(WITNESS), save(dict(key="fleet/n", add=1000))
        fleet.start(*names[1:]), fleet.await_live(*names), level()
        expected = {key: it for key, it in before.items() if key not in own} | {
            "fleet/n": (before["fleet/n"][0] + 1100, None)
        }
        return all(
            read(it) == expected for it in names
        ), f"it deleted {own}, should show {expected}, and shows {read('p002')}"


@case
def storm_of_lost_disks_and_wild_clocks(site):
    return storm(site, 5, "backup", "lost data", "old folder", "wild clock", "wild clock")


@case
def a_backup_is_copied_over_the_folder(site):
    """As `cp -a backup/. folder` does, which writes into the files that are there."""
    batch = [dict(key=f"{AUTHOR}/c", add=1), dict(key=f"{AUTHOR}/r", set=1)]
    site.found(4), site.level(), site.save(dict(key=f"{AUTHOR}/r", set=0)), time.sleep(1), site.back_up()
    ticket = site.ticket(AUTHOR)
    site.post(AUTHOR, batch, "one", ticket), site.save(dict(key=f"{AUTHOR}/r", set=2)), site.level()
    site.cut([AUTHOR]), site.end(AUTHOR)
    shutil.copytree(site.dir / "backup", site.folder(AUTHOR), dirs_exist_ok=True)
    site.start(AUTHOR), site.ticket(AUTHOR)
    _, answer = site.post(AUTHOR, batch, "one", ticket)
    site.heal(), site.level()
    shown = [(it["value"], it.get("in_doubt")) for it in site.readings(AUTHOR).values()]
    return (answer.get("code"), shown) == (
        "outcome_unknown",
        [(1, None), (2, None)],
    ), f"the repeat got {answer}, and it shows {shown}"


@case
def a_large_batch_of_adds_is_repeated_late_with_no_ticket(site):
    def others(name):
        for it in range(80):
            restores.send(site, f"{name} {it}", dict(key=f"{AUTHOR}/r", set=it))

    batch = [dict(key=f"{AUTHOR}/c{it}", add=1) for it in range(17)]
    site.found(4), site.level(), others("before"), restores.send(site, "one", *batch), site.level()
    site.cut([AUTHOR]), site.come_back(has_backup=False), others("after"), restores.send(site, "one", *batch)
    site.heal(), site.level()
    shown = Counter((it["value"], it.get("in_doubt")) for it in site.readings(f"{AUTHOR}/c").values())
    return shown == {(1, None): 17}, str(shown)


@case
def room_comes_back_when_another_member_deletes(site):
    site.found(4), site.level()

    def send(node, name, **action):
        for part in range(19):
            updates = [dict(key=f"fleet/{name}/{part}/{it}", **action) for it in range(5000)]
            if not within(60, lambda: site.call("POST", "/v1/observed", {"updates": updates}, node)[0] == 200):
                return False
        return site.level() is None

    holds = send(AUTHOR, "old", set=1) and send("p002", "old", delete=True) and send(AUTHOR, "new", set=1)
    return (
        holds,
        "a token that may hold 100,000 keys wrote 95,000, which another member deleted, and then as many again",
    )


def churn(site, rounds, batch):
    """Gives the first refusal, if there is one."""
    for round in range(rounds):
        for updates in batch(round):
            status, answer = until(
                "an answer",
                lambda: (it := site.call("POST", "/v1/observed", {"updates": updates}, AUTHOR))[0] != 503 and it,
            )
            if status != 200:
                return f"round {round} got {answer}"


@case
def jobs_that_one_member_adds_and_another_deletes(site):
    site.found(4), site.level()
    for round in range(45):
        keys = [f"fleet/jobs/{round}/{it}" for it in range(5000)]
        refusal = churn(site, 1, lambda _: [[dict(key=it, set=1) for it in keys]])
        until("the jobs", lambda: refusal or site.value(keys[-1], "p002"))
        status, answer = site.call(
            "POST", "/v1/observed", {"updates": [dict(key=it, delete=True) for it in keys]}, "p002"
        )
        if refusal or status != 200:
            return False, f"there were never over 10,000 jobs, and in round {round}: {refusal or answer}"
    site.level()
    return not site.values("fleet/"), "225,000 jobs came and went"


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=Site) if sys.argv[1:] else __doc__)
