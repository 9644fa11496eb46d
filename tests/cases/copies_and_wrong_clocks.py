#!/usr/bin/env python3
"""Stories of copied folders and wrong clocks."""

import sys
import time
from functools import partial

import restores
import streams
from bridge_history import stamp
from restores import AUTHOR, set_clocks, start_with_clock
from streams import until, within

CASES = {}
HOUR = 3600


def with_control(story):
    """Makes two cases of a story, with its trigger and without."""
    CASES[story.__name__] = partial(story, trigger=True)
    CASES[f"{story.__name__}_control"] = partial(story, trigger=False)
    return story


def change_machines(site, away, back):
    site.end(AUTHOR)
    site.folder(AUTHOR).rename(site.dir / away)
    (site.dir / back).rename(site.folder(AUTHOR))
    site.heal()
    site.start(AUTHOR)
    site.level()


@with_control
def key_stays_in_doubt_at_a_machine_that_its_backup_stood_in_for(site, trigger):
    """tally-1. A platform deletes a key in a cut and is switched off. Its backup stands in until it is repaired. In the
    control the backup never runs."""
    key = "p004/gas"
    site.found(4)
    site.save({"key": key, "set": 1})
    site.level()
    site.back_up()
    site.cut([AUTHOR])
    site.save({"key": key, "delete": True})
    if trigger:
        change_machines(site, "original", "backup")
        site.save({"key": "p004/wind", "set": 9})
        site.level()
        change_machines(site, "backup", "original")
    else:
        change_machines(site, "original", "original")
    for value in 2, 3, 4:
        site.save({"key": key, "set": value, "quality": "good"})
        site.level()
    shown = site.reading(key)
    return (shown["value"], shown["quality"]) == (4, "good"), f"it was written three times since, and reads {shown}"


def exported(site, begins, ends):
    """The readings, and what is said to be missing. A busy machine gets time to close its gaps."""

    def read():
        pages = list(site.pages(f"/v1/observed/export?prefix=p004/&from={begins}&to={ends}"))
        excuses = [it for page in pages for name in ("gaps", "absent", "incomplete") for it in page.get(name) or []]
        return [it["update"]["set"] for page in pages for it in page["updates"]], excuses

    return within(40, lambda: not (it := read())[1] and it) or until("an export", read)


@with_control
def exports_of_adjoining_spans_miss_what_a_slow_clock_wrote(site, trigger):
    """tally-2. A historian exports each span once it is over. A platform's clock is an hour slow for one reading. In
    the control it stays right."""
    site.write_fleet(4)
    set_clocks(site, [AUTHOR], 0)
    site.start("p001", "p002", "p003")
    start_with_clock(site, AUTHOR)
    site.level()
    site.save({"key": "p004/gas", "set": 1})
    site.level()
    middle = stamp()
    first = exported(site, stamp(1), middle)
    for value, ahead in (2, -HOUR * trigger), (3, 0):
        set_clocks(site, [AUTHOR], ahead)
        time.sleep(2)
        site.save({"key": "p004/gas", "set": value})
    site.level()
    second = exported(site, middle, stamp())
    is_accounted_for = first[0] + second[0] == [1, 2, 3] or bool(second[1])
    return is_accounted_for, f"1, 2 and 3 were saved, and the exports are {first} and {second}"


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=restores.Site) if sys.argv[1:] else __doc__)
