"""The check from outside at full size: hundreds of nodes on satellite links, on several machines.

    python3 tests/outside/full_size.py found FLEET --machines A B C ...     then copy FLEET to each
    python3 tests/outside/full_size.py play FLEET --machine A --seed S --at TIME     on each, as root
    python3 tests/outside/full_size.py judge RECORD ...                     one from each FLEET

Each machine draws the same timetable of faults from the seed, plays its own part of it from TIME
on, and records its own nodes' clients. Their clocks must agree to a tenth of a second.

For real power cuts, name one or two more machines as `--fragile`. On those run `host` in place of `play`, with
a record on a disk that the cut spares. Cut each once, when `show` says, and run the same command again.
"""

import argparse
import contextlib
import gc
import json
import os
import resource
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import verdict
from checks import observed
from checks.history import History
from record import Record
from spread import clients, fragile, machine, part, timetable

PROGRAMS = Path(__file__).resolve().parents[2] / "target/release"
INSIDE = "TIDEWATCH_OUTSIDE_HAS_NAMESPACES"
NICENESS = -15


def options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = parser.add_subparsers(required=True)

    def step(act):
        command = steps.add_parser(act.__name__, help=act.__doc__)
        command.set_defaults(act=act)
        if act is not judge:
            command.add_argument("fleet", type=lambda text: Path(text).resolve())
            command.add_argument("--programs", type=lambda text: Path(text).resolve(), default=PROGRAMS)
        return command.add_argument

    option = step(found)
    option("--nodes", type=int, default=480)
    option("--machines", nargs="+", required=True, metavar="ADDRESS")
    option("--fragile", nargs="+", default=[], metavar="ADDRESS", help="one or two more, whose power you will cut")
    step(show)("--seed", type=int, required=True)
    for option in step(play), step(host):
        option("--machine", required=True, metavar="ADDRESS")
        option("--seed", type=int, required=True)
        option("--at", type=int, required=True, metavar="TIME", help="when the nodes start, as `date +%%s` gives it")
    option("--record", type=Path, required=True)
    step(judge)("records", nargs="+", type=Path, metavar="RECORD")
    return parser.parse_args()


def found(chosen):
    """write a fleet's folder"""
    machine.found(chosen.programs, chosen.fleet, chosen.nodes, chosen.machines, chosen.fragile)
    return True


def show(chosen):
    """print a seed's faults"""
    table = timetable.Timetable(chosen.seed, json.loads((chosen.fleet / "nodes.json").read_text()))
    print(*sorted(table.faults + table.outages + table.fades, key=lambda fault: fault.start), sep="\n")
    return True


def run_ahead_of_nodes():
    """Or busy nodes would hold up the clients and the timetable. The kernel may also share by session."""
    os.setpriority(os.PRIO_PROCESS, 0, NICENESS)
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text(str(NICENESS))


def play(chosen):
    """play one machine's part, and leave record.jsonl.xz in the fleet's folder"""
    if INSIDE not in os.environ:
        # The mounts are our own, and every node dies with us.
        os.environ |= {INSIDE: "yes", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
        os.execvp("unshare", ["unshare", "-mpf", "--kill-child", "--mount-proc", sys.executable, "-uB", *sys.argv])
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    run_ahead_of_nodes()
    record = Record(began_ago=time.time() - chosen.at)
    try:
        part.run(chosen, record)
    finally:
        record.save(chosen.fleet / "record.jsonl.xz")
    return True


def host(chosen):
    """run a fragile machine's nodes, or go on after its power has been cut"""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    run_ahead_of_nodes()
    fragile.run(chosen)
    return True


def judge(chosen):
    """hold all the machines' records against the promises"""
    record = Record.load(*chosen.records)
    record.note("full_size")
    calls = [call for call in record.of("call") if call.method == "POST"]
    seconds = timetable.LOAD_UNTIL - timetable.LOAD_FROM
    saved = sum(call.status == 200 for call in observed.writes(SimpleNamespace(calls=calls)).values())
    proposals = len({call.answer["id"] for call in calls if call.status == 202})
    print(f"Clients saved {saved * clients.UPDATES_A_BATCH / seconds:.0f} updates a second.")
    print(f"They saved {proposals / seconds * 60:.0f} proposals a minute.")
    held = verdict.report(record)
    print(*cases(History(record)), sep="\n")
    return held


def cases(history):
    """How much the five promises were put to the test."""
    taken = [call for call in history.proposals if call.status == 202]
    batches = [call for call in observed.writes(history).values() if call.status == 200]
    yield f"1. {len(batches)} batches and {len({call.answer['id'] for call in taken})} proposals were saved."
    values = observed.last_state(history, history.ended.nodes[0])
    yield f"2. {len(history.ended.nodes)} nodes were compared on {len(values)} values."
    yield f"3. {len(history.order)} entries were shown {sum(len(entries) for _, entries in history.showings)} times."
    spells = [(set(spell.nodes), spell.since, spell.at) for spell in history.of("minority")]
    alone = {c.answer["id"] for c in taken for nodes, since, at in spells if c.node in nodes and since < c.sent < at}
    yield f"4. {len(alone)} proposals were answered without a supermajority."
    expelled = [entry["member"] for entry in history.order.values() if entry["kind"] == "expel" and not entry["code"]]
    yield f"5. These were expelled: {' '.join(expelled)}"


# The record only grows, and a sweep of it would hold up every client.
gc.disable()
chosen = options()
sys.exit(0 if chosen.act(chosen) else 1)
