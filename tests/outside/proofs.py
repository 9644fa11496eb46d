"""A portable proof must hold as it is, and fail if it is changed or shown to another fleet."""

import json
import re

from client import until

# Of a sum, and of an Ed25519 signature.
SIGNATURE_DIGITS = 96, 128


def verify(fleet, text, genesis):
    path = fleet.folder / "proof.json"
    path.write_text(text)
    return fleet.command("proof", "verify", path, "--genesis", genesis).returncode


def try_proof(trial, promise, proof):
    fleet, text = trial.fleet, json.dumps(proof)
    trial.record.probe(promise, "a proof verifies", verify(fleet, text, fleet.genesis), 0)

    def spoil(signature):
        """In a sum this bit is the sign, so what is left is still a point."""
        return f'"{int(signature[1], 16) ^ 2:x}{signature[2]}"'

    forgeries = {re.sub(f'"([0-9a-f])([0-9a-f]{{{digits - 1}}})"', spoil, text) for digits in SIGNATURE_DIGITS}
    outcomes = sorted({verify(fleet, forged, fleet.genesis) for forged in forgeries - {text}})
    trial.record.probe(promise, "with either kind of its signatures changed it fails", outcomes, [1])
    if (elsewhere := re.sub(r'"turbine": "', '"turbine": "X', text)) != text:
        trial.record.probe(promise, "for another turbine it fails", verify(fleet, elsewhere, fleet.genesis), 1)
    other = fleet.folder / "other"
    if not other.exists():
        fleet.command("fleet", "init", other, "--nodes", len(fleet.members)).check_returncode()
    trial.record.probe(promise, "in another fleet it fails", verify(fleet, text, other / "genesis.json"), 1)


def try_finality(trial, node):
    """The first and the last grant, so that a proof has to cross every change of roster."""
    granted = [entry for entry in node.get_all("/v1/order", "entries") or [] if entry["status"] == "final"]
    for entry in granted[:1] + granted[-1:]:
        proof = until(lambda: node.get(f"/v1/decisions/{entry['id']}/proof"), 120)
        try_proof(trial, "portable", proof)
