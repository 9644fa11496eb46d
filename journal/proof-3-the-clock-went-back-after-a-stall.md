# proof-3: after a stall, a live node put its clock back (open)

**How it showed.** A tester gave four real nodes flushes of 7 s, and cut them in two for 130 s. From 23 s after the cut ended, nodes were `current` and raised no `overdue` for a crew that was a minute late (L12).
Releases that they made then were refused as `expired` (D10). It lasted 3 or 4 s at one node before the fix of returns-12, and 7 to 11 s at most nodes after it.

**Cause**, by reading. `FleetClock::see` takes a reading that is over 25 s ahead of a current node's agreed time for an uptime that has raced. But the first heads after a stall bear times from before it.

**Not mended**, and no fix has been tried. The clock should go back only on a head whose parents are proven recent, and `fleet_time` needs the same condition. The fix of returns-12 stays, since without it no node was live in such rounds.

**Test.** The case `slow_rounds_after_a_stall` shows it in about half its runs, so it is played only on request.
