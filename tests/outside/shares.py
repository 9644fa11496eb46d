"""One token takes all that it can of a node, and another must still be served."""

import contextlib
import http.client
import math

from client import NO_ANSWER, PATIENCE_S, until
from faults import FINAL_WITHIN_S
from limits import STRING_BYTES_MAX, write

MEMORY_BYTES, STREAM_BYTES, ROOM_BYTES = 64 << 20, 256 << 10, 16 << 20
# Each token has this beside its share.
FLOOR_BYTES = 320 << 10
KEYS_A_BATCH = 64


def hold_streams(stack, node, most):
    """Opens streams until one is refused, and says how."""
    for _ in range(most):
        connection = http.client.HTTPConnection(node.address, timeout=PATIENCE_S)
        stack.callback(connection.close)
        try:
            connection.request("GET", "/v1/order/stream", headers={"Authorization": f"Bearer {node.token}"})
            if (response := connection.getresponse()).status != 200:
                return response.status
            stack.callback(response.close)
        except NO_ANSWER:
            return None
    return "never"


def greedy_token(trial):
    node, probe = trial.chance.choice(trial.fleet.members), trial.record.probe
    name = f"greedy{next(node.tags)}"
    greedy = node.using(trial.fleet.issue_token(node, name, "telemetry"))

    def batch(number, **update):
        updates = [{"key": f"{node.name}/{name}/{number}/{key}", **update} for key in range(KEYS_A_BATCH)]
        call = greedy.call("POST", "/v1/observed", body={"updates": updates})
        call.body = {"updates": [{"key": updates[0]["key"]}]}
        return call.answer["code"] if call.status == 409 else call.status

    half = ROOM_BYTES // 2 // (KEYS_A_BATCH * STRING_BYTES_MAX)
    outcomes = [batch(number, set="x" * STRING_BYTES_MAX) for number in range(half + 1)]
    probe("shares", "a token that writes over half of the room", outcomes[-1], "full")
    with contextlib.ExitStack() as stack:
        refusal = hold_streams(stack, greedy, math.ceil((MEMORY_BYTES // 2 + FLOOR_BYTES) / STREAM_BYTES) + 1)
        probe("shares", "a token that streams with over half of the memory, beside its floor", refusal, 429)
        probe("shares", "another token's new key", write(node, f"{node.name}/{name}-beside", set=1), 200)
        probe("shares", "another token's stream", node.stream(0).status, 200)
        probe(
            "shares", "another token's lockout", node.outcome(node.lock_out_unused_turbine(), FINAL_WITHIN_S), "final"
        )
    # The node takes a moment to see that the streams have closed.
    until(lambda: greedy.get("/v1/pending"), FINAL_WITHIN_S)
    probe("shares", "a full token deletes", {batch(number, delete=True) for number in range(half + 1)} == {200}, True)
    probe("shares", "and then has room again", [batch(0, set=1), batch(0, delete=True)], [200, 200])
