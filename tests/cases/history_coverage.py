#!/usr/bin/env python3
"""Stories in which history must list each update or a gap. Run them by `python3 tests/cases history_coverage`."""

import sys
import time
from functools import partial

import restores
import streams
from bridge_history import stamp
from connectors_cases import MAP
from history_clock_steps import GAS, HOUR, exported
from history_gaps import all_cover, listed_gaps, quiet_moment, say_gas, shown
from restores import AUTHOR, set_clocks, start_with_clock
from streams import until

CASES = {}


def adjoining_exports(site, slow_s):
    """A member's clock is slow from its first start. It saves a reading as soon as the first span is exported."""
    site.write_fleet(4)
    set_clocks(site, [AUTHOR], -slow_s)
    site.start("p001", "p002", "p003")
    start_with_clock(site, AUTHOR)
    site.await_live(*site.nodes)
    site.save({"key": GAS, "set": 1})
    site.level()
    middle = stamp()
    first = exported(site, stamp(1), middle)
    site.save({"key": GAS, "set": 2})
    # The fleet's time is rounded up, so it can be a second or two ahead.
    second = exported(site, middle, stamp(time.time() + 2))
    is_whole = first[0] + second[0] == [1, 2] and not first[1] + second[1]
    return is_whole, f"1 and 2 were saved, and the exports are {first} and {second}"


for name, slow_s in ("a_right", 0), ("a_slightly_slow", 4), ("a_slow", 20), ("a_very_slow", HOUR):
    CASES[f"adjoining_exports_have_each_update_of_{name}_clock"] = partial(adjoining_exports, slow_s=slow_s)


def outage_that_an_operator_ends(site, update):
    """A bridge loses its broker, and an operator writes the key before the plant is back."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    began = stamp()
    say_gas(site, 1)
    site.end("broker")
    until("the outage", lambda: shown(site, "p001/gas").get("quality") == "stale")
    in_it, middle = quiet_moment(), stamp()
    site.write({"key": "p001/gas", **update})
    gaps = [it for ends in (middle, stamp(time.time() + 1)) for it in listed_gaps(site, "p001/gas", began, ends)]
    return all_cover(gaps, in_it), f"nobody heard the plant at {in_it}, and history and export list the gaps {gaps}"


CASES["outage_keeps_its_gap_after_a_write_by_hand"] = partial(outage_that_an_operator_ends, update={"set": 4})
CASES["outage_keeps_its_gap_after_a_deletion"] = partial(outage_that_an_operator_ends, update={"delete": True})


def outage_of_a_key_that_is_deleted_much_later(site, others_deleted=0):
    """More follows the span than an export reads in one sweep. A span from before the outage must have no gap."""
    site.found(1)
    site.start_broker()
    site.start_bridge(*MAP)
    began = stamp()
    say_gas(site, 1)
    before = quiet_moment()
    say_gas(site, 2)
    site.end("broker")
    until("the outage", lambda: shown(site, "p001/gas").get("quality") == "stale")
    in_it, ends = quiet_moment(), stamp()
    for _ in range(30):
        site.write(*({"key": "p001/log", "set": f"{it:0200}"} for it in range(100)))
    site.write({"key": "p001/gas", "delete": True})
    for first in range(0, others_deleted, 4000):
        for update in {"set": 1}, {"delete": True}:
            site.write(*({"key": f"p001/events/{it}", **update} for it in range(first, first + 4000)))
    (_, earlier), (_, gaps) = (listed_gaps(site, "p001/", began, it) for it in (before, ends))
    return all_cover([gaps], in_it) and not earlier, f"the outage at {in_it} has {gaps}, and the span before {earlier}"


CASES["export_lists_the_outage_of_a_key_that_is_deleted_much_later"] = outage_of_a_key_that_is_deleted_much_later
CASES["export_lists_the_outage_of_a_deleted_key_whose_name_was_dropped"] = partial(
    outage_of_a_key_that_is_deleted_much_later, others_deleted=12_000
)

if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=restores.Site) if sys.argv[1:] else __doc__)
