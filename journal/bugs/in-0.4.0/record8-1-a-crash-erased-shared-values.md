# record8-1: one crash beside a node with interests erased saved `fleet/` values at every node

**How it showed.** p2 replaced p1's gas alarm by a worse one and crashed, when only p1 had the urgent part of that batch. After p1's next write, the fleet had neither alarm, with no warning. Two lost disks did the same with no interests. An independent tester of the core found it.

**Cause.** A writer dropped its entry as soon as it saw a tombstone, even in an urgent snapshot. The drop spread, and its reason did not.

**Fix.** A writer goes only by tombstones in batches that it has held whole for 4 to 8 s (7 to 14 s among 480) while it was live and linked. A writer that is short of room, or adds to a deleted counter, or changes a key's type, still drops at once. To leave the remover's place with each drop would cover those too, and was not built.

**Test.** `saved_shared_values_outlast_a_replacement_that_is_lost_with_its_author_and_its_one_holder`.

**Cost.** Buried entries and their tombstones stay those few seconds longer, or for a period at a node with interests, or until a node that is cut off is live again.
