# state-2, state-9: a value that a crowd's write had replaced came back as sure

**How it showed.** `running` showed again for a minute at a returning vessel, and for good after a deletion on a new disk. A value that followed a deletion in its batch was doubted for no cause. An independent tester of observed state found it.

**Cause.** The writer's own value was the only evidence that it had replaced the earlier ones. It dropped that value once a *third* member had buried them, and a new disk's deletion took it. A write after a deletion named no buried rival.

**Fix.** The writer keeps its value until the earlier ones have been dropped by their writers, and its deletion names them all. A crowd mark that outlives its value keeps values from before the deletion in doubt. We first dated the mark at every write, as the finder proposed, but that adds a tombstone to each write. The deletion's own trace has a date already.

**Test.** `a_crowds_value_does_not_come_back_at_a_reader_that_lacks_the_write_that_buried_its_replacement`, `a_crowds_value_comes_back_only_in_doubt_if_its_replacement_is_deleted_on_a_new_disk`, `a_value_that_follows_a_deletion_in_its_batch_is_sure_though_a_crowds_fast_clock_is_ahead`.

**Cost.** A crowd's buried values are dropped in the order of their dates, so each writer may keep one for longer. No write is refused, and none is larger.
