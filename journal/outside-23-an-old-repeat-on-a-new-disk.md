# outside-23: just after a lost disk, an old repeat was refused, or is granted again

**How it showed.** The outside check found it: `once_across_disks` broke in all three runs on d8fa2ac7. Seconds after a start on an empty disk, repeats of requests that had been granted got 409.
Others were judged anew: one lockout was final twice, and one that had been withdrawn was granted.

**Cause.** The ledger keeps 4,096 keys, and 16 more of each member ([outside-13](outside-13-a-repeat-across-a-lost-disk.md)). A node is live once it has the ledger, but learns older keys only as its archive
fetches the order. Until then it takes a key that it can't find for a new one.

**Fix, of the false 409.** While the archive lacks an entry from over 4,096 positions back, a proposal or a new draft with an unknown key that would be refused gets 503 `history_missing`.
Later holes do not count, since the ledger has their keys.

**Test.** `a_repeat_that_is_older_than_the_ledgers_keys_is_not_refused_while_its_entry_is_missing`. The outside check's `writes_are_taken` allows this 503, only at a node that has lost a disk.

**Cost.** Meanwhile a true refusal is a 503 too, with the reason in its detail, and for good if nobody has those entries. Without a key it is refused as before.

**Open.** A repeat that breaks no rule is still signed, and judged anew. No fix has been tried. The node could save it and hold it back until the holes are filled, which would delay new lockouts too,
or the ledger could keep its keys for much longer. `a_repeat_is_not_granted_again_however_many_keys_came_between` shows it in the ledger, and is expected to fail.
A first that was forwarded under a retired key is not found by its key alone, so its repeat can still get a false 409 while only later entries are missing.
