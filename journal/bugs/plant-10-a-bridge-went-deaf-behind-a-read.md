# plant-10: a bridge went deaf while it waited for a read

**How it showed.** The case `broker_falls_silent` failed once under heavy load, and left no record of why. Its fixer provoked it with pauses of the bridge and of nodes, and with disks that hang.

**Cause.** Two were found. With the node's flushes held for 40 s, a build from before the fix of [plant-6](plant-6-a-retraction-behind-a-disk-that-hangs.md) fails with the same words, and a later one holds. That is the likely cause, though it can't be proved.
With the node's archive held, the retraction came after 21 s. The bridge asked for the outcome of its last word on the thread that hears the plant, and waited 20 s for each answer. A `false` waited as long.

**Fix.** A thread waits for those answers too.

**Test.** The case `archive_hangs`.

**Cost.** A short-lived thread each half second, while a word is pending.
