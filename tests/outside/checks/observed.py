"""Saved updates survive, and the same updates give the same state."""

from collections import defaultdict
from types import SimpleNamespace

from . import after_episode, at_full_size, batches, check
from .history import unrepeated, where

# O12: a write may take this long to leave its node.
LEAVES_WITHIN_S = 4


def last_pages(history, node):
    return [page.answer["values"] for page in history.last_reads("/v1/observed", node)]


def last_state(history, node):
    return [value for page in last_pages(history, node) for value in page]


def last_states(history):
    """Each different state that nodes ended with, and those nodes."""
    holders = defaultdict(list)
    for node in history.ended.nodes:
        holders[tuple(map(id, last_pages(history, node)))].append(node)
    return [(last_state(history, nodes[0]), nodes) for nodes in holders.values()]


def both_saved(first, second):
    """A node's client sends its batches in turn. So the second must stand, whatever became of the disk or the clock."""
    return bool(first and second) and first.status == second.status == 200


def writes(history):
    """Each batch's call. If it was sent again, that lasts from the first sending until the best answer."""

    def merit(call):
        return 2 if call.status == 200 else 0 if 400 <= (call.status or 0) < 500 else 1

    best = {}
    for call in history.calls:
        if (batch := batches.sent_in(call)) and merit(call) > merit(before := best.setdefault(batch, call)):
            best[batch] = SimpleNamespace(**vars(call) | {"sent": before.sent})
    return best


@check("B2 B3 B22")
def updates_survive(history):
    """A batch is everywhere in the end if its author, or anyone seen to hold it, kept its disk."""
    owed = {}
    for batch, call in writes(history).items():
        if call.status == 200 and not history.happened("forget", call.node, call.sent):
            owed[batch] = f"saved by {where(call)}"
    kept = (call for call in history.reads("/v1/observed") if not history.happened("forget", call.node, call.sent))
    for call, values in unrepeated((call, call.answer["values"]) for call in kept):
        for batch in batches.shown_by(values):
            owed.setdefault(batch, f"held by {where(call)}")
    history.examined += len(owed)
    for state, nodes in last_states(history):
        if lost := sorted(owed.keys() - batches.shown_by(state)):
            who = f"{nodes[0]} and {len(nodes) - 1} more"
            yield f"in the end {who} lack {len(lost)} batches, such as {lost[0]}, {owed[lost[0]]}"


@check("B4 O13")
def same_state(history):
    """In the end every node shows the same values, authors, times and digest."""
    first = history.ended.nodes[0]

    def digests(node):
        return [call.answer["observed_digest"] for call in history.last_reads("/v1/status", node)[-1:]]

    wanted = {value["key"]: value for value in last_state(history, first)}
    for values, nodes in last_states(history):
        state = {value["key"]: value for value in values}
        history.examined += len(nodes) * len(state)
        if differing := sorted(key for key in wanted | state if wanted.get(key) != state.get(key)):
            key, node = differing[0], nodes[0]
            yield f"{first} and {node} differ on {len(differing)} keys: {wanted.get(key)} against {state.get(key)}"
        elif others := [node for node in nodes if digests(node) != digests(first)]:
            yield f"{first} and {others} show the same state with different digests"


@check("O1 O2")
def batches_are_whole(history):
    """No read shows part of a batch, or a batch that nobody sent or that was turned away."""
    sent = writes(history)
    reads = history.reads("/v1/observed")
    for call in {(call.query["prefix"], id(call.answer["values"])): call for call in reads}.values():
        values = {value["key"]: value["value"] for value in call.answer["values"]}
        shown = batches.shown_by(call.answer["values"])
        for batch in history.each(shown):
            if batch not in sent or 400 <= (sent[batch].status or 0) < 500:
                yield f"{where(call)} shows batch {batch}, which was never taken"
        if "/page" in call.query["prefix"]:
            total = sum(batches.amount(number) for _, number in shown)
            if values.get(call.query["prefix"] + "sum", 0) != total:
                yield f"{where(call)} shows {values}, whose batches add up to {total}"


def may_come_late(history, write):
    """O24: it was signed under a key that was retired while only a node in a cut held it."""
    cuts = (note for note in history.of("stranded") if note.node == write.node)
    return any(cut.since - LEAVES_WITHIN_S <= write.at and write.sent <= cut.at for cut in cuts)


@check("B22 O2 O4 O5 O6 O7 O10")
def merges_are_right(history):
    """Counters are exact sums, a register holds its last value, and what was removed or deleted stays out."""
    sent = writes(history)
    state = last_state(history, history.ended.nodes[0])
    values = {value["key"]: value["value"] for value in state}
    doubted = {value["key"]: value.get("elements_in_doubt", []) for value in state if value.get("in_doubt")}
    numbers = defaultdict(set)
    for author, number in batches.shown_by(state):
        numbers[author].add(number)
    total = sum(batches.amount(number) for author in numbers for number in numbers[author])
    if values.get("fleet/total") != total:
        yield f"fleet/total is {values.get('fleet/total')}, and the batches add up to {total}"

    def in_turn(author, earlier, later):
        return both_saved(sent.get((author, earlier)), sent.get((author, later)))

    for author, held in numbers.items():
        history.examined += len(held)
        last = values.get(f"{author}/last")
        if last not in held:
            yield f"{author}/last is {last}, which no batch left it as"
        elif last != (newest := max(n for n in held if sent[author, n].status == 200 or n == last)):
            yield f"{author}/last is {last}, though {newest} was saved after it"
        alarms = {int(alarm) for alarm in values.get(f"{author}/alarms", [])}
        notes = {n for n in held if f"{author}/note{n}" in values}
        doubted_alarms = {int(alarm) for alarm in doubted.get(f"{author}/alarms", [])}
        doubted_notes = {n for n in notes if f"{author}/note{n}" in doubted}
        for what, shown, in_doubt in ("alarms", alarms, doubted_alarms), ("notes", notes, doubted_notes):
            taken = [n for n in shown if n + 1 in held and in_turn(author, n, n + 1)]
            if back := [n for n in taken if not (n in in_doubt and may_come_late(history, sent[author, n + 1]))]:
                yield f"{author} has the {what} {back}, which were taken away"
            if gone := [n for n in held if n + 1 not in held and n not in shown]:
                yield f"{author} lacks the {what} {gone}, which were never taken away"


@check("B22 O4", only=at_full_size)
def gauges_are_right(history):
    """In the end each gauge has the value of a batch that was kept, and not of one that a later batch replaced."""
    sent, state = writes(history), last_state(history, history.ended.nodes[0])
    values = {value["key"]: value["value"] for value in state}
    settings = defaultdict(list)
    for author, number in sorted(batches.shown_by(state) & sent.keys()):
        for update in batches.gauges(author, number):
            settings[update["key"]].append((update["set"], sent[author, number]))
    for key, setters in history.each(settings.items()):
        shown = [index for index, (value, _) in enumerate(setters) if value == values.get(key)]
        if not shown:
            yield f"{key} is {values.get(key)}, which no batch set it to"
        elif later := [call for _, call in setters[shown[-1] + 1 :] if both_saved(setters[shown[-1]][1], call)]:
            yield f"{key} is {values[key]}, though {where(later[-1])} saved a later value"


@check("B21 O11", due=after_episode("lost_together"))
def reads_wait_for_a_start(history):
    """A plain read lacks no batch that most nodes had shown before its node started, and that they kept."""
    pages = defaultdict(list)
    for call in history.reads("/v1/observed"):
        if "/page" in call.query["prefix"]:
            pages[call.query["prefix"]].append(call)
    for prefix, reads in pages.items():
        for call in (call for call in reads if "stale" not in call.query):
            started, holders = history.last_start(call.node, call.sent), defaultdict(set)
            for earlier in (read for read in reads if read.at < started and read.node != call.node):
                if not history.happened("forget", earlier.node, earlier.sent, call.at):
                    for batch in batches.shown_by(earlier.answer["values"]):
                        holders[batch].add(earlier.node)
            if due := {batch for batch, nodes in holders.items() if len(nodes) > len(history.ended.nodes) / 2}:
                history.examined += 1
                if missing := due - batches.shown_by(call.answer["values"]):
                    yield f"{where(call)}, started at {started:.1f} s, lacks {len(missing)} batches of {prefix}"
