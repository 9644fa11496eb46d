# observed-3 (outside-7, known-1): a saved write lost to its node's own earlier one

**How it showed.** A clock was fast, the disk was lost, and a write made before catching up never showed. The lab's seed 21621742 met it.
The review of d77cf73 found it.

**Cause.** Two branches of one author were ranked by wall clock.

**Fix.** The author knows what no reader can: what it wrote on its present disk is later than any branch that has not heard of it. It logs its
streams (`precedence.rs`), joins a branch as soon as that is back, and holds reads until the join is flushed. The join is an ordinary
snapshot. A branch that already has the node's last write is not joined unasked, so two nodes on one key fall quiet. A log that is seen to be a
copy forgets its streams, since another disk may have come between. A branch that can't be joined, being too large or under a former key,
gets tombstones instead.

Readers go by the clock until the join reaches them, and for good if this disk is lost too before the branch is back: nobody is then
left who knows the order. Two branches of a key that is replaced before they are joined also have their registers ranked by the clock. A copy that can't be told from the original passes for the present disk, which matters only if it
holds writes that the disk between had never heard of.

**Tests.** The four `a_write_on_an_…` tests, `a_saved_reading_stands_over_its_own_authors_older_one_whatever_the_clock_said_then`,
`a_backup_that_is_put_back_does_not_pass_for_later_than_the_disk_that_came_between`, `twins_that_both_run_stop_joining_each_other_once_their_clients_stop`,
the drawn stories of `replication/model.rs`, and the cases `fast_clock_then_lost_disk` and `lost_disk_no_cut`.

**Cost.** Two new records in the observed log. A join is one more flush, and reaches other nodes as pages.

**What is left.** Two lost disks and a wrong clock: `the_later_of_two_lost_disks_readings_stands_whatever_the_clock_said` is expected to fail. The same two writes in the other order, under a right clock, leave every node
the same bytes. So no fix is possible without a count of disks that outlasts them, and a machine may lose all but its key.
