"""Nothing passes between the fleet and a node that is not in it."""

import bisect
from collections import defaultdict

from . import after, check
from .history import unrepeated, where
from .observed import writes

LISTS = {"/v1/order": "entries", "/v1/pending": "pending", "/v1/observed": "values"}


@check("M8 S4")
def outsiders_leave_no_trace(history):
    """No member ever shows a proposal or a value of a node that was never admitted."""
    outsiders = {note.node for note in history.of("outsider")}
    for path, field in LISTS.items():
        for call, items in history.each(unrepeated((call, call.answer[field]) for call in history.reads(path))):
            if found := [item for item in items if item["author"] in outsiders]:
                yield f"{where(call)} shows an outsider's {found[0]}"


@check("M8", due=after("shut_out"))
def intruders_hear_nothing(history):
    """What a member writes once it knows that a node is shut out never reaches that node."""
    statuses = defaultdict(list)
    for call in history.reads("/v1/status"):
        statuses[call.node].append(call)
    proposals = {call.answer["id"]: call for call in reversed(history.proposals) if call.status == 202}
    batches = writes(history)

    def knew(write, epoch):
        """Its node had shown that epoch, and had not been started again since."""
        shown = statuses[write.node]
        index = bisect.bisect(shown, write.sent, key=lambda call: call.at)
        last = index and shown[index - 1]
        return last and last.answer["epoch"] >= epoch and not history.happened("start", write.node, last.sent, write.at)

    def writes_shown_by(read):
        yield from (proposals.get(record["id"]) for record in read.answer.get("pending", []))
        lasts = (value for value in read.answer.get("values", []) if value["key"].endswith("/last"))
        yield from (batches.get((value["author"], value["value"])) for value in lasts)

    for spell in history.of("shut_out"):
        for read in history.calls:
            if read.node == spell.node and spell.since < read.at < spell.at and read.status == 200:
                history.examined += read.path in LISTS
                for write in writes_shown_by(read) if read.path in LISTS else []:
                    if write and write.node != spell.node and write.sent > spell.since and knew(write, spell.epoch):
                        yield f"{where(read)} is shut out, and has what was sent to {write.path} of {where(write)}"
