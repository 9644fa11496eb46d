"""What a plant is told through the MQTT bridge is true, and what it says is saved."""

import bisect

from . import at_site, check
from .boarding import timelines
from .currency import NOTICE_S
from .rules import plain

STATES, DECISIONS, SET = "tidewatch/state/", "tidewatch/final", "alarms"
# A state trails its node by a second, and stands for four if the node does not answer.
TRAILS_S = 5


def told(history, topic):
    return [note for note in history.of("told") if note.topic.startswith(topic)]


@check("T3", only=at_site("mqtt"))
def reports_are_saved(history):
    """Each message that the broker took is saved in the end, whatever failed and whatever rubbish came between."""
    reads = [call for call in history.reads("/v1/observed") if call.query["prefix"].endswith(SET)]
    shown = {element for call in reads[-1:] for value in call.answer["values"] for element in value["value"]}
    if lost := [
        note.element for note in history.each(history.of("reported")) if note.is_taken and note.element not in shown
    ]:
        yield f"{len(lost)} messages were never saved: {lost[:10]}"


@check("T6", only=at_site("mqtt"))
def decisions_are_published(history):
    """Each granted decision is published after the one before it, and nothing else is. A restart may repeat one."""
    granted = [position for position, entry in sorted(history.order.items()) if entry["status"] == "final"]
    previous, reached = dict(zip(granted, [0, *granted])), 0
    for note in history.each(told(history, DECISIONS)):
        position = note.message["position"]
        if position not in previous or note.message | history.order[position] != note.message:
            yield f"at {note.at:.1f} s it publishes {note.message}, and the order has {history.order.get(position)}"
        elif previous[position] > reached or (note.message["previous"] or 0) != previous[position]:
            yield f"at {note.at:.1f} s it publishes {note.message}, having reached {reached}"
        reached = max(reached, position)
    if granted and reached < granted[-1]:
        yield f"it stops at {reached}, before {granted[-1]}"


@check("T4", only=at_site("mqtt"))
def states_are_current(history):
    """A turbine is called free or safe to board only if it was so within the stated times."""
    lines = timelines(history)
    for note in history.each(note for note in told(history, STATES) if note.message.get("state") in ("free", "locked")):
        positions, situations = lines[plain(note.message["turbine"])]
        status = history.last_status(note.by, note.at - TRAILS_S)
        due = max(history.position_by(note.at - NOTICE_S - TRAILS_S), status.answer["position"] if status else 0)
        most = max(due, history.position_possible(note.at))
        possible = situations[bisect.bisect(positions, due) - 1 : bisect.bisect(positions, most)]
        is_wrongly_free = note.message["state"] == "free" and None not in possible
        if is_wrongly_free or note.message["safe_to_board"] and not any(one and one.is_safe for one in possible):
            yield f"at {note.at:.1f} s it says {note.message}, and from position {due} it was {possible}"


@check("T4", only=at_site("mqtt"))
def blindness_is_admitted(history):
    """Within the stated time of a fault, each turbine's state is unknown, and it stays so."""
    states = told(history, STATES)
    for spell in history.of("blind"):
        standing = {note.topic: note for note in states if note.at <= spell.since}
        for note in history.each([*standing.values(), *(note for note in states if spell.since < note.at < spell.at)]):
            if note.message.get("state", "unknown") != "unknown":
                yield f"with a {spell.why}, from {spell.since:.1f} s the state is still {note.message}"
