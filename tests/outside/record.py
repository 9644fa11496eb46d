"""All that was sent, answered and done to the fleet. The checks see this and nothing else.

Each note has a `kind`, and `at`: seconds into the run when it was written.

    run       wall: the time of day at second 0
    whole     every fault is to be played, so every check must find something to examine
    full_size the record is of full_size.py, whose batches carry gauges, and where a node follows
    site      name, is_loaded: the record is of a fleet of its own, with that story of sites/
    told      by, topic, message: the MQTT bridge of that node published it
    reported  by, element, is_taken: a plant sent that insert to the node's broker
    bridged   node, token, turbines: beside the load, a bridge gives the words for those under that token
    blind     why, since: until now the bridge had had its stated time to say that it knows nothing
    died      who, error: a thread or a story of this program
    register  platforms: the fleet has one, so people sign, and each turbine has a platform (p001 unless listed).
              A draft and its signatures, or a word, are also noted as a proposal
    call      node, sent, method, path, query, body, status (None with no answer), answer
    start     node: about to be started
    kill      node: about to be killed
    pause     node: about to be paused
    resume    node: it has been resumed
    forget    node: what it alone held may be lost (a lost, old or damaged disk, or a removal)
    clock     node, ahead: its clock is about to be set, that many seconds ahead
    fill      node: its disk is about to be full, or to fail
    mended    node: its disk has had room again for long enough
    rekey     node: about to get a new key, with which it will start itself again
    rekeyed   node: it has
    handover  node, since: until now it was to stop, so that another release could take its place
    liar      node: from here on, not honest
    removed   node, since: the motion that has removed it was proposed then
    outsider  node: it was never admitted
    thief     node: it has a member's retired key, and an empty disk
    stranded  node, since: it was cut off from then until it lost its disk, and its key is retired before that cut heals
    shut_out  node, since, epoch: until now it ran with a key that this epoch does not have
    exit      node, code: it stopped without being told to
    minority  nodes, since, deaf, mute: until now they had no supermajority, and heard or were heard by none
    healed    nodes: no fault is left that touches these members
    following nodes, since: until now these followers had nothing in their way
    ended     nodes, followers: writes have stopped, and the calls that follow to these nodes read everything
    episode   name: it is about to be played
    review    node, sent, author, page: what its state had `shown` of that page of batches, then what its history
              `listed`, with its `gaps`, what it `exported`, with the `export_gaps`, and then the `buckets` of its trend.
              None where there was no answer
    probe     promise, what, wanted, got: one experiment, with the outcomes that the promise allows
    declared  node, sent, path, body, status: what was drafted there, and the answer to its signed declaration
    powered   a machine whose power will be cut has had it until now
    stall     seconds: this program was itself held up, so the machine was starved

Hundreds of nodes give much the same answers, so equal lists, and equal items in them, are kept once.
Nothing may change one in place.
"""

import hashlib
import json
import lzma
import threading
import time
from collections import Counter
from types import SimpleNamespace


def lists_in(note):
    answer = getattr(note, "answer", None)
    return {field: value for field, value in answer.items() if type(value) is list} if type(answer) is dict else {}


class Record:
    def __init__(self, notes=(), began_ago=0):
        self.notes = list(notes)
        self.began = time.monotonic() - began_ago
        self.items, self.lists, self.digests = {}, {}, {}
        self.forgettings = Counter()

    def now(self):
        return time.monotonic() - self.began

    def note(self, kind, **fields):
        note = SimpleNamespace(kind=kind, at=self.now(), **fields)
        for field, items in lists_in(note).items():
            _, digest = self.digests.get(id(items), (None, None))
            digest = digest or hashlib.blake2b(json.dumps(items).encode()).digest()
            if digest not in self.lists:
                # The list is kept, so that no other can get its id.
                self.digests[id(items)] = items, digest
                self.lists[digest] = [self.items.setdefault(json.dumps(item), item) for item in items]
            note.answer[field] = self.lists[digest]
        if kind == "forget":
            self.forgettings[note.node] += 1
        self.notes.append(note)
        return note

    def note_as_proposal(self, call, **fields):
        """What a draft or a word came to, at the time of its last answer."""
        note = self.note("call", **fields)
        note.at = call.at
        return note

    def probe(self, promise, what, got, *wanted):
        self.note("probe", promise=promise, what=what, got=got, wanted=list(wanted))

    def begin(self):
        self.note("run", wall=time.time() - self.now())
        self.note_deaths()

    def note_deaths(self):
        """From now on, a thread that dies of an error fails the run."""

        def note(death):
            self.note("died", who=death.thread.name, error=repr(death.exc_value))
            threading.__excepthook__(death)

        threading.excepthook = note

    def of(self, kind):
        return [note for note in self.notes if note.kind == kind]

    def save(self, path):
        """A line for each item and list, and then for each note. Lines cite earlier ones by number."""
        notes, numbers = self.notes[:], {}
        with lzma.open(path, "wt", preset=1) as file:

            def number(thing, line):
                if id(thing) not in numbers:
                    file.write(json.dumps(line()) + "\n")
                    numbers[id(thing)] = len(numbers)
                return numbers[id(thing)]

            def cite(items):
                return number(items, lambda: {"items": [number(one, lambda: {"item": one}) for one in items]})

            cited = [{field: cite(items) for field, items in lists_in(note).items()} for note in notes]
            for note, lists in zip(notes, cited):
                line = vars(note) | ({"answer": note.answer | lists, "cites": list(lists)} if lists else {})
                file.write(json.dumps(line) + "\n")

    @staticmethod
    def load(*paths):
        """Several machines' records, on one clock, make one."""
        notes, shared = [], {}
        for path in paths:
            things = []
            with lzma.open(path, "rt") as file:
                for text in file:
                    line = json.loads(text)
                    if "item" in line:
                        things.append(shared.setdefault(text, line["item"]))
                    elif "items" in line:
                        items = [things[number] for number in line["items"]]
                        things.append(shared.setdefault(tuple(map(id, items)), items))
                    else:
                        for field in line.pop("cites", []):
                            line["answer"][field] = things[line["answer"][field]]
                        notes.append(SimpleNamespace(**line))
        return Record(sorted(notes, key=lambda note: note.at))
