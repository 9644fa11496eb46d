#!/usr/bin/env python3
"""Locks out a turbine and sends a crew to it, then clears the crew and releases the turbine.

    TIDEWATCH_URL=http://127.0.0.1:7401 TIDEWATCH_TOKEN=... examples/lockout.py T042 C3
"""

import json
import os
import sys
import time
import urllib.error
import urllib.request
import uuid


def call(path, body=None, headers=()):
    """Asks until the node answers. A repeat is safe: reads change nothing, and writes carry a key."""
    request = urllib.request.Request(
        os.environ["TIDEWATCH_URL"] + path,
        data=body and json.dumps(body).encode(),
        headers={"Authorization": "Bearer " + os.environ["TIDEWATCH_TOKEN"], **dict(headers)},
    )
    while True:
        try:
            with urllib.request.urlopen(request, timeout=40) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            problem = json.load(error)
            if error.code != 503:
                sys.exit(f"{problem['code']}: {problem['detail']}")
            print("waiting:", problem["detail"], file=sys.stderr)
        except OSError as error:
            print("waiting:", error, file=sys.stderr)
        time.sleep(1)


def decide(**decision):
    """Returns the decision's id once it is final. Pending grants nothing, so it keeps waiting."""
    key = {"Idempotency-Key": str(uuid.uuid4())}
    record = call("/v1/decisions", decision, key)
    while record["status"] == "pending":
        record = call(f"/v1/decisions/{record['id']}?wait=30")
    if record["code"] == "repeated":  # An earlier try was judged first, and its verdict stands.
        record = call("/v1/decisions", decision, key)
    if record["status"] != "final":
        sys.exit(f"{record['code']}: {record['detail']}")
    print(f"{record['kind']} is final at position {record['position']}")
    return record["id"]


if __name__ == "__main__":
    turbine, crew = sys.argv[1:]
    lockout = decide(kind="lockout", turbine=turbine, reason="gearbox inspection")
    dispatch = decide(kind="dispatch", lockout=lockout, crew=crew)
    decide(kind="clear", dispatch=dispatch)
    decide(kind="release", lockout=lockout)
