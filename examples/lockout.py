#!/usr/bin/env python3
"""Locks out a turbine and sends a crew to it, then clears the crew and releases the turbine.

    TIDEWATCH_URL=http://127.0.0.1:7401 TIDEWATCH_TOKEN=... examples/lockout.py T042 C3 --key sam.key

In a fleet with a register a supervisor signs each step, and whatever follows the crew is passed to `tidewatch sign`.
"""

import http.client
import json
import os
import subprocess
import sys
import time
import urllib.error
import urllib.request
import uuid
from typing import Any

Json = dict[str, Any]


class Refusal(Exception):
    """The node's answer, which asking again would not change."""

    def __init__(self, status: int, text: str) -> None:
        super().__init__(text)
        self.status = status


def explain(error: urllib.error.HTTPError) -> str:
    try:
        problem = json.load(error)
        return f"{problem['code']}: {problem['detail']}"
    except (OSError, http.client.HTTPException, ValueError, KeyError):
        return str(error)  # A proxy's own page.


def call(path: str, body: Json | None = None, headers: dict[str, str] | None = None) -> Json:
    """Asks until the node answers. A repeat is safe: reads change nothing, and writes carry a key."""
    request = urllib.request.Request(
        os.environ["TIDEWATCH_URL"] + path,
        data=json.dumps(body).encode() if body else None,
        headers={"Authorization": "Bearer " + os.environ["TIDEWATCH_TOKEN"], **(headers or {})},
    )
    while True:
        try:
            with urllib.request.urlopen(request, timeout=40) as response:
                return dict(json.load(response))
        except urllib.error.HTTPError as error:
            if error.code not in (429, 502, 503, 504):
                raise Refusal(error.code, explain(error)) from None
            print("waiting:", explain(error), file=sys.stderr)
        except (OSError, http.client.IncompleteRead, http.client.BadStatusLine) as error:
            print("waiting:", error, file=sys.stderr)
        time.sleep(1)


def propose(decision: Json, key: str) -> Json:
    """A draft that needs no signature is proposed at once, and any other by its last signature."""
    draft = call("/v1/drafts", decision, {"Idempotency-Key": key})
    if not draft["decision"]:
        # The node may be captured, so its challenge must not be signed as it comes. The command works that out from
        # the request, shows the signer what it means, and keeps the key out of this program.
        subprocess.run(["tidewatch", "sign", draft["id"], *sys.argv[3:]], stdout=sys.stderr, check=False)
        try:
            draft = call(f"/v1/drafts/{draft['id']}")
        except Refusal as refusal:
            if refusal.status != 404:
                raise
            # A draft does not outlive its node. The key gives the decision that it became, or else a new draft.
            return propose(decision, key)
    if not draft["decision"]:
        sys.exit(f"the {decision['kind']} is not proposed: it needs {' and '.join(draft['needs'])} to sign")
    return call(f"/v1/decisions/{draft['decision']}")


def decide(**decision: str) -> str:
    """Returns the decision's id once it is final. Pending grants nothing, so it keeps waiting."""
    key = str(uuid.uuid4())
    record = propose(decision, key)
    while record["status"] == "pending":
        record = call(f"/v1/decisions/{record['id']}?wait=30")
    if record["code"] == "repeated":  # An earlier try was judged first, and its verdict stands.
        record = call(f"/v1/decisions?key={key}")
    if record["status"] != "final":
        sys.exit(f"{record['code']}: {record['detail']}")
    print(f"{record['kind']} is final at position {record['position']}")
    return str(record["id"])


def work_on(turbine: str, crew: str) -> None:
    lockout = decide(kind="lockout", turbine=turbine, reason="gearbox inspection")
    dispatch = decide(kind="dispatch", lockout=lockout, crew=crew)
    decide(kind="clear", dispatch=dispatch)
    decide(kind="release", lockout=lockout)


if __name__ == "__main__":
    try:
        work_on(*sys.argv[1:3])
    except Refusal as refusal:
        sys.exit(str(refusal))
