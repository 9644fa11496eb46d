# week-1: a second key is dropped

**Found by** an independent tester of a first week's use.

**How it showed.** `lock-on` with two keys exited 0 and hung one lock.

**Cause.** The command drafted for the first key, and the node ignores a signature after the last.

**Fix.** Locks and NOT isolated are one decision for each key. Other commands refuse a key too many before they sign. A revocation or a withdrawal goes ahead, and says whose signature did not count.

**Test.** `first_week.two_people_hang_their_locks_at_one_terminal`, `no_key_that_was_given_is_dropped`.

**Cost.** A script that gives more keys than are needed now fails.
