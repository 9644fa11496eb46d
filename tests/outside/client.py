"""A client of one node, which writes down every call."""

import functools
import http.client
import itertools
import json
import os
import time
from urllib.parse import urlencode

PATIENCE_S = 10
# A plain read of lockouts may wait this long for proof that it is current, unless it asks for longer.
PROOF_WAIT_S = 25
LONG_BYTES = 50_000
NO_ANSWER = (OSError, http.client.HTTPException, ValueError)


@functools.lru_cache(maxsize=1024)
def parse_once(page):
    return json.loads(page)


def read_answer(response):
    """In the end every node gives the same long pages of values, and one copy of each will do."""
    text = response.read()
    return dict(parse_once(text)) if len(text) > LONG_BYTES and text.startswith(b'{"values"') else json.loads(text)


def as_fields(note):
    return {field: value for field, value in vars(note).items() if field not in ("kind", "at")}


def until(holds, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := holds()) and time.monotonic() < deadline:
        time.sleep(0.3)
    return outcome


class Client:
    # Each request has its own `reason`, by which it is known in the order even if it got no answer.
    tags = itertools.count()
    people = None

    def __init__(self, record, name, address, token):
        self.record, self.name, self.address, self.token = record, name, address, token

    def using(self, token):
        return Client(self.record, self.name, self.address, token)

    def environment(self):
        """For a command or a bridge that is to be this client."""
        return {"PATH": os.environ["PATH"], "TIDEWATCH_URL": f"http://{self.address}", "TIDEWATCH_TOKEN": self.token}

    def call(self, method, path, query=None, body=None, headers=None, read=read_answer):
        query, headers = query or {}, dict(headers or {})
        if self.token:
            headers["Authorization"] = f"Bearer {self.token}"
        sent, status, answer = self.record.now(), None, None
        awaits_proof = path.startswith("/v1/lockouts") and "stale" not in query
        patience = PATIENCE_S + awaits_proof * query.get("proof_wait", PROOF_WAIT_S)
        connection = http.client.HTTPConnection(self.address, timeout=patience)
        try:
            target = f"{path}?{urlencode(query)}" if query else path
            connection.request(method, target, body and json.dumps(body), headers)
            response = connection.getresponse()
            answer = (read if response.status == 200 else json.load)(response)
            status = response.status
        except NO_ANSWER:
            pass
        finally:
            connection.close()
        fields = dict(method=method, path=path, query=query, body=body, status=status, answer=answer)
        call = self.record.note("call", node=self.name, sent=sent, **fields)
        if (method, status) == ("POST", 503) and answer.get("code") in ("not_current", "history_missing"):
            # The record must show whether the node had a right to that.
            self.get("/v1/status")
        return call

    def get(self, path, **query):
        """The answer, or an empty one unless it was a 200."""
        call = self.call("GET", path, query)
        return call.answer if call.status == 200 else {}

    def get_all(self, path, field, **query):
        """Every page of a list, or None."""
        found = []
        while page := self.get(path, **query):
            found += page[field]
            if page["next"] is None:
                return found
            query = {**query, "after": page["next"]}
        return None

    def stream(self, after):
        """Some seconds of the order's stream, written down as if it were a page."""

        def read(response):
            entries, deadline = [], time.monotonic() + 3
            try:
                while time.monotonic() < deadline and (line := response.readline()).endswith(b"\n"):
                    if line.startswith(b"data:"):
                        entries.append(json.loads(line[5:]))
            except NO_ANSWER:
                pass
            return {"entries": entries}

        return self.call("GET", "/v1/order/stream", {"after": after}, read=read)

    def propose(self, **request):
        request.setdefault("reason", f"request {next(self.tags)} at {self.name}")
        if self.people:
            return self.people.propose(self, request)
        return self.call("POST", "/v1/decisions", body=request, headers={"Idempotency-Key": request["reason"]})

    def say(self, turbine, lockout, **word):
        """Gives the platform's word, or takes it back. The record also gets that as a proposal."""
        word = {"lockout": lockout, "reason": f"word {next(self.tags)} at {self.name}", **word}
        path = f"/v1/turbines/{turbine}/isolation"
        call = self.call("POST", path, body=word, headers={"Idempotency-Key": word["reason"]})
        request = word | {"kind": "isolation", "turbine": turbine}
        return self.record.note_as_proposal(call, **as_fields(call) | {"path": "/v1/decisions", "body": request})

    def permit(self, turbine, **query):
        def without_picture(response):
            return json.load(response) | {"svg": None}

        call = self.call("GET", f"/v1/lockouts/{turbine}/permit", query, read=without_picture)
        return call.answer if call.status == 200 else {}

    def lock_out_unused_turbine(self):
        turbine = next(self.people.unused) if self.people else f"U{next(self.tags)}-{self.name}"
        return self.propose(kind="lockout", turbine=turbine)

    def outcome(self, proposal, seconds, **query):
        """Waits for what a call to `propose` comes to."""
        if proposal.status != 202:
            return proposal.status

        def decided():
            status = self.get(f"/v1/decisions/{proposal.answer['id']}", wait=1, **query).get("status")
            return status if status != "pending" else None

        return until(decided, seconds) or "pending"
