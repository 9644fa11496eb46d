# K5: a thief of a retired key replaced what that key had saved, with no doubt

Found by the simulator's adversary, as a5.

**How it showed.** A snapshot under a retired key, with an accomplice's vouch, changed or deleted that key's values. Only the status said that something had come late.

**Cause.** It can be the very bytes of a dark vessel's copy of saved writes, which must be taken. So it was taken as certain.

**Fix.** The successor does not absorb a late branch that takes away something which it has signed for. Readers then show what both say, in doubt, until the key is written again (`view/contested.rs`). That depends only on the snapshots held, so all nodes agree, and 0.2.0 has the same digest.

**Test.** `what_a_thief_of_a_retired_key_replaces_or_takes_away_is_shown_in_doubt_until_it_is_written_again`.

**Cost.** An honest late copy raises the same doubt. An alarm that it had cleared stays, in doubt, until it is cleared again.

**Later.** A successor absorbed whatever came while it was catching up. So it ended the doubt if it had lost its disk, and, as the new test showed, if it had merely been down.
Now a key signs once that it has caught up on its former ones (`#inherited`), and a fetched branch of theirs waits until the node has all that might say so.
The test is `it_stays_in_doubt_though_the_successor_was_down_or_loses_its_disk`. It costs one batch for each new key.
We first took any earlier start of the new key for that sign. That put honest writes in doubt in 17 of 1,500 drawn stories, where a new key began on an old backup in a cut.

**What is left.** A removed member has no successor to sign for the earlier values: `so_it_is_if_the_member_was_removed` is expected to fail. Only `observed_late` tells of it. These cures were weighed, and none was built:

| | |
|---|---|
| Each node keeps the snapshot that was replaced | Nodes with one digest would show different states. |
| Every vouched snapshot stands beside the others | Honest nodes vouch for different ones, so each removal would leave its last seconds in doubt for good. Nobody could write those keys again. |
| Only those that were vouched for late stand apart | The ledger does not keep when a vouch came, and its layout is pinned. A prompt thief would pass too. |
