# votes-9: a fork in padded sums has no proof (open)

**How it showed.** Each branch of a fork came only in a sum that 36 liars had padded. Every node held both, and nobody was accused.

**Cause.** A sum can't be split, and two of the largest that a node takes are too long for evidence.

**Fix.** Not made. To refuse any sum of over half the limit passes the small test. But honest relays add sums together, so they must first be kept under that limit too,
in a rough round at 1,000. Such forkers no longer [hold up other expulsions](votes-7-expelled-keys-shielded-the-next-forker.md).

**Tests.** `any_two_sums_that_hold_and_show_a_fork_make_evidence` and `a_fork_is_proven_though_its_branches_come_in_the_largest_sums_that_a_node_takes`, which are expected to fail.
