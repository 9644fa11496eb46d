# sentry-3: a saved lockout was refused as `signature_used`

**How it showed.** A tester had a supervisor sign a lockout at a cut-off node with an empty disk and an unset clock. It was saved. After the cut it was refused, though its signature had never been used (D9, D14).

**Cause.** The node had only that clock to date the draft by. The ledger forgets a key's signatures after a day, and counts whatever is dated before those as used.

**Fix.** A node that has an empty disk, has not been live, and whose clock is before the founding starts no draft of a lockout or a lock. It answers 503 `not_current`, and says to set the clock. Retractions need no signature, and go on.

**Test.** The case `a_signed_lockout_on_an_empty_disk_with_an_unset_clock`.

**Cost.** No lockout can be asked for there until the clock is set or the node has caught up.

**What is left.** A clock that is over a day slow, on a disk that is empty or as old, and that the node can't see to be wrong. The date is signed, so the node can't put it right later.
The ledger could take a lockout or a lock whatever its date, but a captured node could then play anyone's old ones again. That was weighed and not built.
`a_signed_lockout_on_an_empty_disk_with_a_clock_two_days_slow` is expected to fail.

**Since.** It was ended by [a change of design](../design/a-lost-disk-waits.md).
