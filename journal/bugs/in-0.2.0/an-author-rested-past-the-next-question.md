# A starved author rested for longer than the next question lasted

Found by reading, after [an export failed once at a load of 600](two-tests-that-failed-at-a-load-of-600.md). That run kept no rows, so this is the likeliest cause and not a proven one.

**Cause.** After each answer about its history, a node rested four times as long as that had taken, by the wall. Waiting for the processor counted. A page that took 2.5 s
thus outlasted the next question's ten seconds, and the rest of that author's updates were listed as a gap. The test also took for granted that every gap is filled at the first try,
though a node that has just started may have no route yet. No way was found to lose a row with no gap.

**Fix.** The rest goes by processor time.

**Test.** `an_export_has_each_authors_updates_fills_what_it_can_and_lists_the_rest_as_gaps` now holds each try to the promise, row by row, and waits for one that is whole. No test repeats the starvation.

**Cost.** None.
