"""A node that is cut off writes more history than its limits allow, and then more than its disk holds."""

import os
import re
import shutil

from boarding import alone
from client import until
from faults import FINAL_WITHIN_S, stopped
from fleet import shell
from limits import SPREAD_WITHIN_S

from .common import comes_to, save, value, verdict

DISK_MB, LIMIT_MB = 120, 5
BATCH_BYTES = 200_000
BATCHES_MAX = 2 * DISK_MB * 10**6 // BATCH_BYTES
FILLERS = 50


def history_of(node, key, **query):
    """The values that it lists, and the gaps."""
    listed, gaps, query = [], [], {"key": key, **query}
    while query and (page := until(lambda: node.get("/v1/observed/history", **query), FINAL_WITHIN_S)):
        listed += [one["update"]["set"] for one in page["updates"]]
        gaps += page["gaps"]
        query = page["next"] and query | {"after": page["next"]}
    return listed, gaps


def write_until_refused(node, key):
    """How many batches were saved, and why the next was not."""
    for number in range(BATCHES_MAX):
        filler = [{"key": f"{key}-{n}", "set": os.urandom(BATCH_BYTES // FILLERS // 2).hex()} for n in range(FILLERS)]

        def is_answered():
            call = save(node, {"key": key, "set": number}, *filler)
            call.body = {"updates": [{"key": key}]}
            return call.status != 429 and call

        if (call := until(is_answered, FINAL_WITHIN_S)).status != 200:
            return number, call.answer and call.answer["code"]
    return BATCHES_MAX, None


def retention(trial):
    fleet, probe = trial.fleet, trial.record.probe
    author = next(node for node in fleet.members if node.is_mounted)
    reader, key, config = fleet.others([author])[0], f"{author.name}/reading", author.folder / "config.toml"
    with stopped([author]):
        config.write_text(re.sub(r"(fleet_mb|own_mb) = \d+", rf"\1 = {LIMIT_MB}", config.read_text()))
        shell("mount", "-o", f"remount,size={DISK_MB}m", author.folder)
    trial.recover()
    with alone(trial, [author]):
        saved, refusal = write_until_refused(author, key)
        trial.say(saved, "batches, with", shutil.disk_usage(author.folder).free // 10**6, "MB left")
        probe("retained", f"what stops telemetry, after {saved} batches", refusal, "disk_low")
        probe("retained", "those outgrew its limits", saved * BATCH_BYTES > 4 * LIMIT_MB * 10**6, True)
        lockout = author.lock_out_unused_turbine()
        probe("retained", "a lockout is still saved", lockout.status, 202)
        probe("retained", "its disk has failed", author.get("/v1/status")["disk_failure"], None)
        with stopped([author]):
            pass
        probe(
            "retained", "the history that only it holds", history_of(author, key, stale="true")[0], list(range(saved))
        )
    trial.recover()
    probe("retained", "that lockout", verdict(author, lockout), "final")
    for node in fleet.members:
        comes_to(
            trial,
            "retained",
            f"the last value at {node.name}",
            lambda: value(node, key).get("value"),
            saved - 1,
            SPREAD_WITHIN_S,
        )

    def saves():
        return save(author, {"key": f"{key}-again", "set": True}).status

    comes_to(trial, "retained", "telemetry, once others hold its history", saves, 200, 2 * SPREAD_WITHIN_S)
    for node in author, reader:
        listed, gaps = history_of(node, key)
        probe("retained", f"{node.name} lists none twice, or out of turn", listed, sorted(set(listed)))
        probe(
            "retained",
            f"what {node.name} passes over in silence",
            [] if gaps else sorted(set(range(saved)) - set(listed)),
            [],
        )

    def nowhere():
        return len(set(range(saved)).difference(*(history_of(node, key)[0] for node in fleet.members)))

    comes_to(trial, "retained", "updates that are in no node's history", nowhere, 0, SPREAD_WITHIN_S)
