# record-6: after a lost disk, a key named the repeat of its NOT isolated

**Found by** an independent tester of loaded fleets, by their clients' record.

**How it showed.** The first was at position 1 and the repeat at 2. Later repeats and `?key=` gave 2.

**Cause.** A noted key was never replaced, and a retraction is never refused as `repeated`, by which the first is otherwise found.

**Fix.** A key names its entry with the lowest position, whichever is noted first, and after a replay of the log too. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The case `a_repeated_retraction_on_an_empty_disk`.

**Cost.** Nothing.
