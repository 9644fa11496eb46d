"""Bursts of writes that overwrite each other, faster than links can repeat them one by one.

Nodes then pass on what changed and not each batch. A burst has a prefix of its own and ends with its
first unanswered batch, so its `count` tells which batches a node holds, and what every key must be.
"""

import random
import re

from . import after_episode, check
from .history import where

GAUGES = 300
GAUGES_A_BATCH = 100
PREFIX = re.compile(r"\w+/burst\d+/")


def gauges(number):
    chance = random.Random(number)
    return {f"gauge{gauge:03}": chance.random() for gauge in chance.sample(range(GAUGES), GAUGES_A_BATCH)}


def updates(prefix, number):
    return [
        {"key": prefix + "count", "add": 1},
        {"key": prefix + "newest", "insert": str(number)},
        {"key": prefix + "newest", "remove": str(number - 1)},
        *({"key": prefix + key, "set": value} for key, value in gauges(number).items()),
    ]


def state_after(count):
    state = {}
    for number in reversed(range(count)):
        state = gauges(number) | state
        if len(state) == GAUGES:
            break
    return state | {"count": count, "newest": [str(count - 1)]} if count else {}


def shown(prefix, values):
    return {value["key"].removeprefix(prefix): value["value"] for value in values if value["key"].startswith(prefix)}


@check("O1 O14", due=after_episode("burst"))
def bursts_are_exact(history):
    """A read during a burst shows exactly what some of its first batches add up to."""
    for call in history.reads("/v1/observed"):
        if PREFIX.fullmatch(call.query["prefix"]):
            history.examined += 1
            state = shown(call.query["prefix"], call.answer["values"])
            wanted = state_after(state.get("count", 0))
            if wrong := sorted(key for key in state | wanted if state.get(key) != wanted.get(key)):
                yield f"{where(call)} has {state.get('count')} batches of {call.query['prefix']}, but not their {wrong}"
