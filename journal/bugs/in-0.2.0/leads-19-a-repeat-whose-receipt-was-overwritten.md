# leads-19: a repeated add counted twice if 256 other adds followed it in the cut

Found by an independent tester of the earlier testers' leads.

**How it showed.** A new disk in a cut took a repeat of an add of 7, and 300 other adds. The counter ended at 14.

**Cause.** Repeats were found only by two receipts, and the repeat's had been overwritten.

**Fix.** When a branch returns, its receipts are also held against this disk's memory of keys (`writer/repeats.rs`).

**Test.** The case `leads_cases.repeat_on_a_new_disk_counts_twice_after_other_adds`.

**Cost.** Up to 16,384 hashes for each branch that returns with receipts.

**What is left.** That memory is of 16,384 keys. A repeat that it has lost too, before the branches meet, still counts twice.
