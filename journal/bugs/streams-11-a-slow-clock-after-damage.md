# streams-11: after damage, a slow clock had a node delete history that nobody held

**How it showed.** A node with no neighbour saved 550 readings and kept 369. The review of d77cf73 found it.

**Cause.** A log that had lost its opening took its name from the clock, so later segments sorted before the mark of
what was shared.

**Fix.** Such a log, and any that is older than the newest closed segment, is named after that segment. Closing a
segment also moves the mark back to it, if it was ahead.

**Tests.** The case `history_after_damage_with_a_slow_clock`.

**Cost.** None.
