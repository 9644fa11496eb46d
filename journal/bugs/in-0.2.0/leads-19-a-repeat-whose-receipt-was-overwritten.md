# leads-19: a repeated add counted twice if 256 other adds followed it in the cut

Found by an independent tester of the earlier testers' leads.

**How it showed.** A new disk in a cut took a repeat of an add of 7, and 300 other adds. The counter ended at 14.

**Cause.** Repeats were found only by two receipts, and the repeat's had been overwritten.

**Fix.** When a branch returns, its receipts are also held against this disk's memory of keys (`writer/repeats.rs`).

**Test.** The case `suspected_losses.repeat_on_a_new_disk_counts_twice_after_other_adds`.

**Cost.** Up to 16,384 hashes for each branch that returns with receipts.

**Later.** That memory is of 16,384 keys, and a repeat that it had lost too still counted twice, with no doubt. Any memory ends, so the node now says that it can't tell.
Once it has forgotten an add that came with no ticket, each returning batch whose counters it has all added to since is noted as a retry, and those counters are in doubt. Clients with tickets never meet this.
The test is `a_repeat_that_its_new_disk_has_forgotten_leaves_its_counters_in_doubt`. The cost is that the doubt may be needless, and lasts until the counter is deleted.
