# restart-1: a restart forgot that the plant had just said `false`

**Found by** an independent tester of isolation, as a lead.

**How it showed**, in a test of the watches. A proving does not count for 30 s after the plant's last `false`. A platform that restarted within them, and whose bridge did not report, let it count at once.

**Cause.** That time was an uptime, and was kept only in memory.

**Fix.** The turbine's watch says whether a `false` still counted, and is saved when that changes. A start counts the 30 s afresh for each such watch.

**Test.** `a_plants_false_contradicts_after_a_restart_unless_it_was_old_by_then`.

**Cost.** A platform that was switched off within 30 s of a `false` has its proved turbine `unknown` for 30 s when it returns.
