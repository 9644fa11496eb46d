"""A key's history and its trend count each update once, and pass over none in silence."""

from collections import Counter

from . import batches, check, when_small
from .history import seconds, where
from .observed import writes

CLOCK_SLACK_S = 2


def reviews(history):
    """Those that one honest process answered from first to last."""
    for note in history.of("review"):
        if not history.happened("start", note.node, note.sent, note.at) and not history.is_lying(note.node, note.at):
            yield note


def sent_by(sent, note):
    numbers = range(note.page * batches.PER_PAGE, (note.page + 1) * batches.PER_PAGE)
    return {number for number in numbers if (call := sent.get((note.author, number))) and call.sent < note.at}


def is_in_gap(history, write, gaps):
    """Gaps are given by the author's clock, which may have had any of its settings."""
    errors = {0, *(note.ahead for note in history.of("clock") if note.node == write.node and note.at < write.at)}
    spans = [(seconds(gap["from"]) - history.wall, seconds(gap["to"]) - history.wall) for gap in gaps]
    return any(
        start - CLOCK_SLACK_S <= write.at + error and write.sent + error <= end + CLOCK_SLACK_S
        for start, end in spans
        for error in errors
    )


def inexact(history, kind, listing):
    """`listing` gives what a review found of that kind, and its gaps."""
    sent = writes(history)
    for note in history.each(note for note in reviews(history) if listing(note)[0] is not None and note.shown):
        (listed, gaps), what = listing(note), f"{where(note)} gives the {kind} of page {note.page} of {note.author}"
        if twice := [number for number, count in Counter(listed).items() if count > 1]:
            yield f"{what} with {twice} more than once"
        if unsent := set(listed) - sent_by(sent, note):
            yield f"{what} with {unsent}, which nobody had sent"
        missing = sorted(set(note.shown) - set(listed))
        if silent := [number for number in missing if not is_in_gap(history, sent[note.author, number], gaps)]:
            yield f"{what} without {silent}, and with the gaps {gaps}"


@check("O10 O17", only=when_small)
def history_is_exact(history):
    """History lists no update twice, and each that its node's state shows unless it lists a gap there."""
    yield from inexact(history, "history", lambda note: (note.listed, note.gaps))


@check("O27", only=when_small)
def exports_are_exact(history):
    """So does an export."""
    yield from inexact(history, "export", lambda note: (note.exported, note.export_gaps))


@check("O10 O17", only=when_small)
def trends_are_exact(history):
    """A trend counts no more adds than were sent, and all that its node's state shows unless it marks a gap."""
    sent = writes(history)
    for note in history.each(note for note in reviews(history) if note.buckets is not None and note.shown):
        what = f"{where(note)} gives a trend of page {note.page} of {note.author}"
        count, most = sum(bucket["count"] for bucket in note.buckets), sent_by(sent, note)
        total = sum(bucket["count"] * bucket["mean"] for bucket in note.buckets if bucket["count"])
        if count > len(most):
            yield f"{what} with {count} adds, of {len(most)} that were sent"
        elif count < len(note.shown) and not any(bucket["gap"] for bucket in note.buckets):
            yield f"{what} with {count} adds and no gap, and its state has {len(note.shown)}"
        elif count == len(most) and round(total) != sum(map(batches.amount, most)):
            yield f"{what} whose adds come to {total}, and not to {sum(map(batches.amount, most))}"
