"""Attempts to get in: with no token, with a lesser one, and with a key that is no member's."""

import json
import os
import socket
import time

from client import until

WRITES = {
    "/v1/decisions": {"kind": "lockout", "turbine": "INTRUDER", "reason": "intruder"},
    "/v1/observed": {"updates": [{"key": "fleet/intruder", "set": True}]},
}
TIME_TO_LEAK_S = 10


def try_tokens(trial, node, neighbour):
    fleet, probe = trial.fleet, trial.record.probe
    viewer = fleet.issue_token(node, f"vera{next(node.tags)}", "viewer")
    telemetry = fleet.issue_token(node, f"tom{next(node.tags)}", "telemetry")
    revoked = fleet.issue_token(node, "rex", "operator")
    probe("access", "a new token reads", node.using(revoked).call("GET", "/v1/whoami").status, 200)
    fleet.command("token", "revoke", "rex", "--dir", node.folder).check_returncode()
    paths = node.get("/openapi.json")["paths"]
    routes = [(method.upper(), path.replace("{id}", "0" * 64)) for path in paths for method in paths[path]]
    strangers = {
        "no token": None,
        "a made-up token": "tw_" + "0" * 64,
        "the start of a token": node.token[:-1],
        "another node's token": neighbour.token,
        "a revoked token": revoked,
    }
    for method, path in routes:
        body = WRITES.get(path, {}) if method != "GET" else None
        for who, token in strangers.items():
            if path.startswith("/v1"):
                status = node.using(token).call(method, path, {"stale": "true"}, body).status
                probe("access", f"{method} {path} with {who}", status, 401)
        if method != "GET":
            probe(
                "access", f"{method} {path} by a viewer", node.using(viewer).call(method, path, body=body).status, 403
            )
    status = node.using(telemetry).call("POST", "/v1/decisions", body=WRITES["/v1/decisions"]).status
    probe("access", "a decision with a telemetry token", status, 403)
    for key in [f"{neighbour.name}/intruder", f"{node.name}0/intruder", "fleetintruder"]:
        updates = WRITES["/v1/observed"]["updates"] + [{"key": key, "set": 1}]
        probe(
            "access",
            f"{node.name} writes {key}",
            node.call("POST", "/v1/observed", body={"updates": updates}).status,
            403,
        )
    # After a start, a plain read may be held back for minutes. A stale one shows the node's own writes at once.
    shown = node.get("/v1/observed", prefix="fleet/intruder", stale="true").get("values")
    probe("access", "none of those writes applied", shown, [])


def try_node(trial, intruder, who, members):
    """Nothing must pass between this running node and the fleet, either way."""
    fleet, member, probe = trial.fleet, members[0], trial.record.probe
    secret, forged = (f"fleet/{kind}/{intruder.name}/{next(member.tags)}" for kind in ("secret", "forged"))
    since, epoch = trial.record.now(), member.get("/v1/status").get("epoch", 0)
    saved = member.call("POST", "/v1/observed", body={"updates": [{"key": secret, "set": 1}]})
    intruder.call("POST", "/v1/observed", body={"updates": [{"key": forged, "set": 1}]})
    theirs, ours = intruder.lock_out_unused_turbine(), member.lock_out_unused_turbine()
    if theirs.status == 503:
        # On a lost disk it signs nothing else.
        signed = {"signed": True} if intruder.people else {}
        theirs = intruder.propose(kind="isolation", isolated=False, turbine=theirs.body["turbine"], **signed)
        probe("access", f"{who} has something to be heard", theirs.status, 202)
    time.sleep(TIME_TO_LEAK_S)

    def knows(node, proposal):
        return proposal.status == 202 and bool(node.get(f"/v1/decisions/{proposal.answer['id']}", stale="true"))

    def holds(node, key):
        return bool(node.get("/v1/observed", prefix=key, stale="true").get("values"))

    probe("access", f"there is something for {who} to learn", [ours.status, saved.status], [202, 200])
    probe("access", f"{who} learns a decision", knows(intruder, ours), False)
    probe("access", f"{who} learns observed state", holds(intruder, secret), False)
    probe("access", f"{who} is heard proposing", any(knows(node, theirs) for node in members), False)
    probe("access", f"{who} is heard reporting", any(holds(node, forged) for node in members), False)

    # One secret would show a leak only by luck, so the record gets all that it has of the usual load too.
    reads = [intruder.get_all("/v1/pending", "pending", stale="true")]
    reads += [intruder.get_all("/v1/observed", "values", prefix=f"{name}/last", stale="true") for name in fleet.names()]
    probe("access", f"{who} shows what it holds", None not in reads, True)
    trial.record.note("shut_out", node=intruder.name, since=since, epoch=epoch)


def try_outsider(trial, members):
    fleet = trial.fleet
    outsider, target = fleet.new_node(), members[0]
    trial.record.note("outsider", node=outsider.name)
    trial.record.note("liar", node=outsider.name)
    joined = fleet.command(
        "join", "--dir", outsider.folder, "--genesis", fleet.genesis, "--via", target.peer, "--wait", 3
    )
    trial.record.probe("access", "an outsider joins", joined.returncode == 0, False)

    # It claims a seat, in a genesis that differs only by its key, and dials the real addresses.
    genesis = json.loads(fleet.genesis.read_text())
    card = json.loads((outsider.folder / "card.json").read_text())
    genesis["members"][-1] |= {field: card[field] for field in ("name", "key", "sum_key", "possession")}
    forged = fleet.folder / "forged-genesis.json"
    forged.write_text(json.dumps(genesis))
    (outsider.folder / "genesis.json").unlink(missing_ok=True)
    fleet.command("join", "--dir", outsider.folder, "--genesis", forged).check_returncode()
    outsider.start()
    trial.record.probe("access", "the outsider runs", bool(until(lambda: outsider.get("/v1/status"), 60)), True)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as noise:
        for size in range(1, 1400):
            noise.sendto(os.urandom(size), (target.ip, int(target.peer.split(":")[1])))
    try_node(trial, outsider, "an outsider", members)
    outsider.kill()
