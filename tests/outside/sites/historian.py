"""A historian exports what its node missed in a cut, first with the author gone and then through restarts."""

from boarding import alone
from checks.history import seconds
from client import until
from faults import FINAL_WITHIN_S, stopped
from limits import SPREAD_WITHIN_S

from .common import save, value

# Together they are over two pages.
BATCHES, KEYS = 500, 100


def export(node, prefix, between_pages=lambda: None):
    """Its updates, its gaps, and how many pages it had."""
    pages, query = [], {"prefix": prefix}
    while query:
        pages.append(until(lambda: node.get("/v1/observed/export", **query), FINAL_WITHIN_S))
        query = pages[-1]["next"] and query | {"after": pages[-1]["next"]}
        between_pages()
    updates, gaps = ([one for page in pages for one in page[field]] for field in ("updates", "gaps"))
    return updates, gaps, len(pages)


def numbers(updates):
    return [one["update"]["set"] for one in updates]


def historian(trial):
    (author, reader), probe = trial.chance.sample(trial.fleet.members, 2), trial.record.probe
    prefix, written = f"{author.name}/plant/", list(range(BATCHES * KEYS))

    def has_all(node):
        return value(node, f"{prefix}{KEYS - 1}", stale="true").get("value") == written[-1]

    def restart():
        with stopped([reader]):
            pass
        trial.recover()

    with alone(trial, [reader]):
        for first in written[::KEYS]:
            updates = [{"key": f"{prefix}{n}", "set": first + n} for n in range(KEYS)]
            until(lambda: save(author, *updates, {"key": f"{author.name}/other", "set": -1}).status == 200, 60)
        until(lambda: all(map(has_all, trial.fleet.others([reader]))), SPREAD_WITHIN_S)
        whole, gaps, _ = export(author, prefix)
        probe(
            "exported", "at its author: each update once, and the gaps", [numbers(whole) == written, gaps], [True, []]
        )
        author.kill()
    until(lambda: has_all(reader), SPREAD_WITHIN_S)
    updates, gaps, _ = export(reader, prefix)
    given, spans = set(numbers(updates)), [(seconds(gap["from"]), seconds(gap["to"])) for gap in gaps]
    lacked = {seconds(one["time"]) for one in whole if one["update"]["set"] not in given}
    silent = [time for time in lacked if not any(start <= time <= end for start, end in spans)]
    probe("exported", f"with its author gone, batches that are neither given nor in {gaps}", len(silent), 0)
    probe("exported", "none is given twice, or out of turn", numbers(updates) == sorted(given), True)
    author.start()
    trial.recover()
    updates, gaps, pages = export(reader, prefix, restart)
    probe("exported", "it took several pages", pages > 2, True)
    probe(
        "exported", "through restarts: each update once, and the gaps", [numbers(updates) == written, gaps], [True, []]
    )
