#!/usr/bin/env python3
"""Stories of history beside clocks that go back."""

import shutil
import sys
import time
from functools import partial

import restores
import streams
from bridge_history import stamp
from clocks import YEAR
from connectors_cases import MAP
from history_gaps import all_cover, listed_gaps, put_the_clock_right, quiet_moment, say_gas, start_on_a_clock
from restores import AUTHOR, set_clocks, start_with_clock
from streams import until, within

CASES = {}
HOUR = 3600
GAS = "p004/gas"


def with_control(story):
    """Makes two cases of a story, with its trigger and without."""
    CASES[story.__name__] = partial(story, trigger=True)
    CASES[f"{story.__name__}_control"] = partial(story, trigger=False)
    return story


def found(site):
    site.write_fleet(4)
    set_clocks(site, [AUTHOR], 0)
    site.start("p001", "p002", "p003")
    start_with_clock(site, AUTHOR)
    site.level()


def set_clock(site, ahead):
    set_clocks(site, [AUTHOR], ahead)
    time.sleep(2)


def exported(site, begins, ends, node="p001"):
    """The readings, and what is said to be missing. A busy machine gets time to close its gaps."""

    def read():
        pages = list(site.pages(f"/v1/observed/export?prefix=p004/&from={begins}&to={ends}", node))
        excuses = [it for page in pages for name in ("gaps", "absent", "incomplete") for it in page.get(name) or []]
        return [it["update"]["set"] for page in pages for it in page["updates"]], excuses

    return within(15, lambda: not (it := read())[1] and it) or until("an export", read)


def first_export(site, node="p001"):
    """Gives it with the end of its span."""
    site.save({"key": GAS, "set": 1})
    until("the reading", lambda: site.value(GAS, node) == 1)
    time.sleep(0.1)
    ends = stamp()
    return exported(site, stamp(1), ends, node), ends


def accounts_for(saved, first, second):
    is_whole = set(first[0] + second[0]) == set(saved)
    return is_whole or bool(second[1]), f"{saved} were saved, and the exports are {first} and {second}"


@with_control
def export_at_a_node_whose_own_clock_has_gone_back(site, trigger):
    """plumb-1. A historian exports from its own platform, whose clock is now an hour slow. In the control it asks
    another node."""
    found(site)
    node = AUTHOR if trigger else "p001"
    first, middle = first_export(site, node)
    set_clock(site, -HOUR)
    site.save({"key": GAS, "set": 2})
    site.level()
    return accounts_for([1, 2], first, exported(site, middle, stamp(), node))


@with_control
def export_after_a_slow_clock_has_crept_past_its_last_write(site, trigger):
    """plumb-2. A clock goes back by 50 s, and is put right a minute later. In the control that is done at once."""
    found(site)
    first, middle = first_export(site)
    set_clock(site, -50)
    site.save({"key": GAS, "set": 2})
    time.sleep(55 * trigger)
    set_clock(site, 0)
    site.save({"key": GAS, "set": 3})
    site.level()
    return accounts_for([1, 2, 3], first, exported(site, middle, stamp()))


@with_control
def export_that_begins_by_last_writes_after_a_small_step_back(site, trigger):
    """plumb-3. A clock goes back by 25 s for one reading. In the control it is by an hour."""
    found(site)
    first, middle = first_export(site)
    page = site.get(f"/v1/observed/export?prefix=p004/&from={stamp(1)}&to={middle}")
    begins = min(middle, page["last_writes"][0]["time"])
    set_clock(site, -25 if trigger else -HOUR)
    site.save({"key": GAS, "set": 2})
    set_clock(site, 0)
    site.save({"key": GAS, "set": 3})
    site.level()
    return accounts_for([1, 2, 3], first, exported(site, begins, stamp()))


@with_control
def outage_on_an_unset_clock_loses_its_gap_at_a_write_by_hand(site, trigger):
    """plumb-4. A platform loses power, and its bridge saves a reading before the clock is set. Later an operator writes
    that key. In the control nobody does."""
    site.write_fleet(1)
    start_on_a_clock(site, 0)
    site.await_live("p001")
    site.start_broker()
    site.start_bridge(*MAP)
    say_gas(site, 1)
    site.end("p001", "bridge", "broker")
    in_it = quiet_moment()
    start_on_a_clock(site, -20 * YEAR)
    until("the API", lambda: site.status("p001"))
    site.start_broker()
    site.start_bridge(*MAP)
    say_gas(site, 2)
    put_the_clock_right(site)
    time.sleep(2)
    say_gas(site, 3)
    if trigger:
        site.write({"key": "p001/gas", "set": 4})
    gaps = listed_gaps(site, "p001/gas", stamp(1), stamp(time.time() + 1))
    return all_cover(gaps, in_it), f"nobody heard the plant at {in_it}, and history and export list the gaps {gaps}"


@with_control
def lost_disks_gap_grows_at_a_later_setback(site, trigger):
    """plumb-5. A disk is replaced on a clock that is 25 s slow. Later the clock is unset for one reading. In the
    control it is right at first."""
    found(site)
    site.save({"key": GAS, "set": 1})
    site.level()
    site.end(AUTHOR)
    shutil.rmtree(site.folder(AUTHOR) / "data")
    set_clock(site, -25 * trigger)
    start_with_clock(site, AUTHOR)
    site.save({"key": GAS, "set": 2})
    site.level()
    set_clock(site, 0)
    time.sleep(25)
    begins = stamp()
    site.save({"key": GAS, "set": 3})
    ends = quiet_moment()
    site.save({"key": GAS, "set": 4})
    before = exported(site, begins, ends)
    set_clock(site, -20 * YEAR)
    site.save({"key": GAS, "set": 5})
    set_clock(site, 0)
    site.level()
    after = exported(site, begins, ends)
    return before == after, f"a span that was whole, {before}, is now {after}"


if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=restores.Site) if sys.argv[1:] else __doc__)
