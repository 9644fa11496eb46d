# upkeep-5: after damage, a fast clock deleted a node's history

**How it showed.** A tester damaged the opening of `observed.log`, and started the node with its clock a year ahead. Within a minute it had deleted segments that were two minutes old (O17).

**Cause.** A segment's age is the difference of names, and a log with no opening was named by the clock, if that was later than the newest segment. The fix of streams-11 had covered only a slow clock.

**Fix.** Such a log is named just after the newest segment. Only the first of all goes by the clock.

**Test.** The case `history_after_damage_with_a_fast_clock`.
