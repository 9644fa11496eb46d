"""Holds a record against every check, and prints what was found, by check and then by promise."""

import multiprocessing
import re
import textwrap
from collections import Counter
from pathlib import Path

from checks import currency, observed, probes
from checks.history import History
from forgeries import FORGERIES
from gale_forgeries import GALE_FORGERIES
from near_misses import NEAR_MISSES
from record import Record

SHOWN_MAX = 4
JUDGES = 8


def take_case(*given):
    global case
    case = given


def notices(forge, check, record, breaches):
    forged = Record(record.notes)
    try:
        forge(forged)
    except (LookupError, StopIteration, ValueError):
        return False
    return any(breach not in breaches for breach in check(History(forged)))


def judge(index):
    """How many things a check examined, its breaches, and why it proves nothing, if so."""
    record, history, checks = case
    check, forgeries = checks[index]
    history.examined = 0
    breaches = list(check(history))
    if not history.examined and check.is_due(history):
        return 0, breaches, "it examined nothing, though this run should have given it cause"
    missed = [forge.__name__ for forge in forgeries if not notices(forge, check, record, set(breaches))]
    return history.examined, breaches, missed and f"it also passes a forged record, so it proves nothing: {missed}"


def line(name, promises, examined, breaches, blindness=None, about=""):
    """Prints an outcome, and gives it with its promises."""
    outcome = "BROKEN" if breaches else "BLIND" if blindness else "held" if examined else "idle"
    print(f"{outcome:7}{name:29}{examined:>8} {' '.join(promises):28} {about}".rstrip(), flush=True)
    for breach in breaches[:SHOWN_MAX] + ([blindness] if blindness else []):
        print(f"         {breach}")
    if len(breaches) > SHOWN_MAX:
        print(f"         and {len(breaches) - SHOWN_MAX} more")
    return outcome, promises


def print_promises(outcomes):
    def those(wanted):
        return {id for outcome, promises in outcomes if outcome == wanted for id in promises}

    listed = re.findall(r"^\| ([A-Z]\d+) \|", (Path(__file__).parent / "PROMISES.md").read_text(), re.MULTILINE)
    broken, held = those("BROKEN"), those("held") - those("BROKEN") - those("BLIND")
    groups = {
        "Named by a check that is BROKEN": broken,
        "Held, as far as the checks that name them go": held,
        "Not examined in this run": set(listed) - broken - held,
    }
    for title, ids in groups.items():
        print(textwrap.fill(f"{title} ({len(ids)}): {' '.join(sorted(ids, key=listed.index))}", 120))


def print_summary(record, history):
    outcomes = Counter(entry["code"] or "final" for entry in history.order.values())
    saved = sum(call.status == 200 for call in observed.writes(history).values())
    print(f"{history.ended.at:.0f} s, {len(history.calls)} calls, {saved} batches saved. Ordered: {dict(outcomes)}")
    print(f"Granted: {dict(Counter(entry['kind'] for entry in history.order.values() if not entry['code']))}")
    if took := [seconds for _, nodes in currency.rejoins(history) for seconds in nodes.values()]:
        print(f"{len(took)} returns, of which the slowest took {max(took):.0f} s.")
    if stalls := [stall.seconds for stall in record.of("stall")]:
        print(f"The machine held this program up {len(stalls)} times, for {max(stalls):.1f} s at worst.")
        print("That may explain a missed deadline, but never a wrong answer.")


def judge_all(record):
    history = History(record)
    checks = [(check, [forge, *NEAR_MISSES.get(check, [])]) for check, forge in FORGERIES.items()]
    checks += GALE_FORGERIES.items()
    checks = [(check, forgeries) for check, forgeries in checks if check.applies(history)] + probes.checks(history)
    print(f"{'':7}{f'At the site {history.site}' if history.site else 'Check':29}{'Examined':>8} Promises")
    # Forked, the judges share the record and need no copy of it.
    with multiprocessing.get_context("fork").Pool(JUDGES, take_case, (record, history, checks)) as judges:
        for (check, _), found in zip(checks, judges.imap(judge, range(len(checks)))):
            yield line(check.__name__, check.promises, *found, about=check.__doc__)
    if history.is_loaded:
        print_summary(record, history)


def report(*records):
    outcomes = [outcome for record in records for outcome in judge_all(record)]
    print_promises(outcomes)
    counts = Counter(outcome for outcome, _ in outcomes)
    failed = counts["BROKEN"] + counts["BLIND"]
    print(f"{counts['held']} passed, {failed} failed, and {counts['idle']} had no cause among the faults played")
    return not failed
