# mooring-6: a repeat of a granted lockout is answered `too_old`

**Found by** an independent tester of decisions, disks and keys.

**The promise.** A repeat with its key gives the same decision, across crashes and a lost disk.

**How it showed.** A first try lay on a backup, and its repeat was granted on a new disk. After 4,300 decisions the backup was put back, and its try was rightly refused as `too_old`. The key then gave that refusal, with another id, in place of the grant. Where a neighbour had held the first try, it did so after one more lost disk.

**Cause**, from reading the code. `Archive::recall` goes back to a key's first entry only from a refusal as `Repeated`, and `note_key` keeps whichever entry it met first.

**Fix.** The archive notes a key's granted entry in place of a later try.

**Test.** `old_disks.repeat_is_answered_with_a_first_try_that_came_too_late`.
