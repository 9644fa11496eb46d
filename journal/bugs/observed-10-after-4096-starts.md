# observed-10 (known-2): after 4,096 starts every write was refused (partly open)

**How it showed.** From start 4,097 even a deletion was `full`, with advice that could not be followed. The review of d77cf73 found it.

**Cause.** A stream never leaves the version vector.

**Fix.** A full branch is left as it is, and the node begins another, whose writes bury those that they replace. A key has eight branches and two are kept for lost
disks, so the limit is now 24,576 starts. The refusal names the cure, a new key.

To drop old streams would let an old snapshot count twice, or a lost branch not at all. To go on with the last stream would convict a node on an old disk.
Any start may be the one from which a lost disk went on, and that branch may come back at any time. So every reader must be able to tell, for ever, which
streams a snapshot takes in, and that takes room for each. To use the two branches that are kept would only move the limit, and lose the next lost disk's writes.

**Tests.** `a_node_that_has_started_often_can_still_overwrite_and_delete`, `a_node_takes_writes_however_often_it_has_started`, and
`what_is_written_after_a_branch_has_used_its_starts_stands_over_it_whatever_the_clock_says`. `a_node_takes_writes_after_25_000_starts_under_one_key` is expected to fail.

**Cost.** Past 4,096 starts, reading and writing that node's keys is slower, and each key that it overwrites keeps a tombstone.
