"""Clients at every member, which carry on whatever is being done to it."""

import random
import threading
import time
from datetime import datetime, timedelta, timezone

from checks import batches
from checks.order import SHORT_ID_DIGITS
from people import is_for_a_story

RACE_GAP_S = 0.5
# Longer than most cuts, and shorter than some.
PROOF_WAITS_S = 60, 10
# Wider than any clock is set wrong.
TREND_REACH = timedelta(days=2)


def inserted(node, path, **query):
    """The numbers that all the pages list as inserted, or None if one got no answer, and their gaps."""
    listed, gaps = [], []
    while query and (past := node.get(path, **query)):
        listed += [int(one["update"]["insert"]) for one in past["updates"] if "insert" in one["update"]]
        gaps += past["gaps"]
        query = past["next"] and query | {"after": past["next"]}
    return None if query else listed, gaps


class Reporter:
    """Sends a node's batches in turn. After a failure it repeats the last two with their keys, until they are saved."""

    def __init__(self, node, updates):
        self.node, self.updates = node, updates
        self.number, self.is_saved, self.first_on_disk, self.forgettings = -1, True, 0, 0

    def send(self):
        """Whether batch `number` is now saved."""
        # A batch that counted twice would hide every other fault of the counters. So the episode `repeats` tries
        # a repeat across a lost disk, on keys of its own.
        if (forgettings := self.node.record.forgettings[self.node.name]) != self.forgettings:
            self.is_saved, self.first_on_disk, self.forgettings = True, self.number + 1, forgettings
        self.number += self.is_saved
        repeats = [] if self.is_saved or self.number == self.first_on_disk else [self.number - 1]
        self.is_saved = all(map(self.post, [*repeats, self.number]))
        return self.is_saved

    def post(self, number):
        updates, key = self.updates(self.node.name, number), {"Idempotency-Key": f"batch {number}"}
        call = self.node.call("POST", "/v1/observed", body={"updates": updates}, headers=key)
        # The rest follows from the first, and would be most of the record.
        call.body = {"updates": updates[:1]}
        return call.status == 200


class Load:
    decisions_a_second = 30
    batches_a_second = 60
    plain_read_gap_s = 0.3
    recall_gap_s = 1

    def __init__(self, fleet, seed):
        self.fleet, self.seed = fleet, seed
        self.writes_end, self.reads_end = threading.Event(), threading.Event()
        self.writers, self.readers = [], []
        self.last_batch = {}
        self.lockouts = {}
        self.authors = {}
        self.decisions = []

    def size(self):
        return len(self.fleet.members)

    def writing_nodes(self):
        return self.size()

    def clients(self) -> tuple[list, list]:
        """Those that write at each node, and those that read."""
        writers = [self.decide, self.report, self.give_words]
        return writers, [self.watch, self.follow, self.board, self.wait_for_proof, self.recall, self.review]

    def add(self, node):
        for threads, clients in zip([self.writers, self.readers], self.clients()):
            for client in clients:
                chance = random.Random(f"{self.seed} {node.name} {client.__name__}")
                threads.append(threading.Thread(target=client, args=(node, chance), daemon=True))
                threads[-1].start()

    def stop_writing(self):
        self.writes_end.set()
        for thread in self.writers:
            thread.join()

    def stop_reading(self):
        self.reads_end.set()
        for thread in self.readers:
            thread.join()

    def turns(self, node, chance, stop, mean_gap_s):
        while not stop.wait(chance.uniform(0, 2 * mean_gap_s)):
            if node in self.fleet.members:
                yield

    def decide(self, node, chance):
        """Races for few turbines and fewer crews, from a view that may be old."""
        asked, unanswered = [], None
        for _ in self.turns(node, chance, self.writes_end, self.writing_nodes() / self.decisions_a_second):
            # All who are about to ask wait for the same instant, and then want the same things.
            time.sleep(-time.time() % RACE_GAP_S)
            if unanswered:
                request = unanswered
            elif asked and chance.random() < 0.15:
                request = chance.choice(asked)
            else:
                request = self.request(node, chance)
            call = node.propose(**request)
            unanswered = call.body if call.status not in (202, 409) else None
            if call.status == 202:
                asked.append(call.body)
                self.authors[call.answer["id"]] = node.name
                self.decisions.append(call.answer["id"])
                if call.answer["status"] == "pending" and chance.random() < 0.1:
                    self.withdraw(node, call, chance)

    def withdraw(self, node, proposal, chance):
        """A token withdraws where it proposed. A person does so anywhere, and so may get ahead of the proposal."""
        if node.people:
            node, signer = chance.choice(self.fleet.members), {"by": proposal.body["by"][:1]}
        time.sleep(chance.choice([0, 0.3, 1]))
        node.propose(kind="withdraw", decision=proposal.answer["id"], **(signer if node.people else {}))

    def request(self, node, chance):
        live, moment = self.lockouts.get(node.name, []), random.Random(int(time.time() / RACE_GAP_S))
        if node.people:
            raced = [lockout for lockout in live if lockout["turbine"] in node.people.turbines]
            request = node.people.request(raced, chance, moment)
        else:
            request = self.token_request(node, live, chance, moment)
        return request | ({"expires_in_s": chance.choice([2, 20])} if chance.random() < 0.2 else {})

    def token_request(self, node, live, chance, moment):
        own = [lockout for lockout in live if lockout["holder"] == node.name]
        crewed = [lockout["dispatch"] for lockout in live if lockout["dispatch"]]
        sent = [dispatch for dispatch in crewed if self.authors.get(dispatch["id"]) == node.name]
        size = self.size()
        turbine, crew = f"{chance.choice('Tt')}{moment.randrange(8 * size)}", f"C{moment.randrange(size)}"
        choices = [{"kind": "lockout", "turbine": turbine}] * 3
        if live:
            wanted = moment.choice(live)["id"]
            choices += [{"kind": "dispatch", "lockout": wanted, "crew": f"C{chance.randrange(size)}"}] * 2
            choices += [{"kind": "dispatch", "lockout": chance.choice(live)["id"], "crew": crew}]
            choices += [{"kind": "release", "lockout": wanted}]
            choices += [{"kind": "release", "lockout": chance.choice(live)["id"]}]
        if own:
            choices += [{"kind": "release", "lockout": chance.choice(own)["id"]}] * 3
        for dispatches, weight in [(crewed, 1), (sent, 3)]:
            if dispatches:
                choices += [{"kind": "clear", "dispatch": chance.choice(dispatches)["id"]}] * weight
        if sent:
            choices += [{"kind": "relieve", "dispatch": chance.choice(sent)["id"], "crew": crew}]
        return chance.choice(choices)

    def give_words(self, node, chance):
        """A platform's plant, which changes its mind, and now and then says an old word again."""
        said = []
        for _ in self.turns(node, chance, self.writes_end, 1) if node.people else []:
            live, platforms = self.lockouts.get(node.name, []), node.people.platforms
            own = [one for one in live if platforms.get(one["turbine"]) == node.name]
            if said and chance.random() < 0.1:
                node.say(**chance.choice(said))
            elif own:
                lockout, is_isolated = chance.choice(own), chance.random() < 0.7
                named = {"after": lockout["retraction"]} if is_isolated and lockout.get("retraction") else {}
                named |= {} if is_isolated else {"bridge": "plant"}
                call = node.say(lockout["turbine"], lockout["id"], isolated=is_isolated, **named)
                said.append({field: value for field, value in call.body.items() if field != "kind"})

    def report(self, node, chance):
        reporter = Reporter(node, batches.updates)
        for _ in self.turns(node, chance, self.writes_end, self.writing_nodes() / self.batches_a_second):
            if reporter.send():
                self.last_batch[node.name] = reporter.number

    def last_batches(self, author, count):
        """The bounds of the range of that many of its latest batches."""
        last = self.last_batch.get(author.name, 0)
        return max(0, last - count), last + 1

    def witness(self, node, author):
        """Has the record show which of the author's latest batches this node holds."""
        prefix = batches.prefix(author.name, self.last_batch.get(author.name, 0))
        return node.get("/v1/observed", prefix=prefix, stale="true")

    def watch(self, node, chance):
        position = 0
        for _ in self.turns(node, chance, self.reads_end, 0.5):
            node.get("/v1/status")
            live = node.get("/v1/lockouts", stale="true").get("lockouts", [])
            self.lockouts[node.name] = [lockout for lockout in live if not is_for_a_story(lockout["turbine"])]
            entries = node.get("/v1/order", after=position).get("entries")
            position = entries[-1]["position"] if entries else position
            self.witness(node, chance.choice(self.fleet.everyone))
            if chance.random() < 0.1:
                node.get("/v1/pending", stale="true")
                node.get("/v1/members")
                node.get("/v1/equivocations")

    def board(self, node, chance):
        """Asks what a crew asks before it boards, about what this node or any other has lately listed."""
        for _ in self.turns(node, chance, self.reads_end, self.plain_read_gap_s):
            live = self.lockouts.get(chance.choice(self.fleet.members).name)
            draw = chance.random()
            if not live or draw < 0.5:
                node.get("/v1/lockouts")
            elif draw < 0.8:
                node.get(f"/v1/lockouts/{chance.choice(live)['turbine']}")
            else:
                node.permit(chance.choice([lockout for lockout in live if lockout["dispatch"]] or live)["turbine"])

    def wait_for_proof(self, node, chance):
        """Asks the same, and would rather wait through a cut or a stall than be turned away."""
        for _ in self.turns(node, chance, self.reads_end, 10 * self.plain_read_gap_s):
            live, query = self.lockouts.get(node.name), {"proof_wait": chance.choice(PROOF_WAITS_S)}
            if not live or (draw := chance.random()) < 0.5:
                node.get("/v1/lockouts", **query)
            elif draw < 0.8:
                node.get(f"/v1/lockouts/{chance.choice(live)['turbine']}", **query)
            else:
                node.permit(chance.choice(live)["turbine"], **query)

    def recall(self, node, chance):
        for _ in self.turns(node, chance, self.reads_end, self.recall_gap_s):
            if self.decisions:
                node.get(f"/v1/decisions/{chance.choice(self.decisions)[: chance.choice([SHORT_ID_DIGITS, None])]}")

    def review(self, node, chance):
        for _ in self.turns(node, chance, self.reads_end, self.size()):
            author = chance.choice(self.fleet.members)
            number = chance.randrange(*self.last_batches(author, chance.choice([100, 10_000])))
            self.review_page(node, author.name, number // batches.PER_PAGE)

    def review_page(self, node, author, page):
        """Reads a page of an author's batches four ways: as state, as history, as an export and as a trend."""
        sent, prefix = node.record.now(), batches.prefix(author, page * batches.PER_PAGE)
        if not (state := node.get("/v1/observed", prefix=prefix)):
            return
        listed, gaps = inserted(node, "/v1/observed/history", key=prefix + "numbers")
        exported, export_gaps = inserted(node, "/v1/observed/export", prefix=prefix)
        now = datetime.now(timezone.utc)
        span = {"from": (now - TREND_REACH).isoformat(), "to": (now + TREND_REACH).isoformat()}
        trend = node.get("/v1/observed/trend", key=prefix + "sum", bucket_s=86400, **span)
        shown = sorted(number for _, number in batches.shown_by(state["values"]))
        found = {"shown": shown, "listed": listed, "gaps": gaps, "buckets": trend.get("buckets")}
        found |= {"exported": exported, "export_gaps": export_gaps}
        node.record.note("review", node=node.name, sent=sent, author=author, page=page, **found)

    def follow(self, node, chance):
        position = 0
        for _ in self.turns(node, chance, self.reads_end, 3):
            call = node.stream(position)
            if call.status == 200 and call.answer["entries"]:
                position = call.answer["entries"][-1]["position"]
