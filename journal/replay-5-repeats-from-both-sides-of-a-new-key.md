# replay-5: of two repeats from both sides of a new key, one stayed

**How it showed.** A new disk took repeats of two batches that set one register, of which each signing key had signed one. The older replaced later readings. A tester found it. So did the drawn stories, in 167 of 3,600,
once they lost a second disk.

**Cause.** Each key's branch is searched for alone, and the second search did not know what the first had taken out.

**Fix.** That of [replay-6](replay-1-a-unit-hid-a-repeat.md).

**Tests.** `repeats_of_two_keys_batches_are_all_taken_out_of_one_cell` and `drawn_batches_apply_once_whatever_repeats_a_new_disk_takes_among_them`.

**Cost.** None.

**What is left.** The second repeat stays if the first branch was joined into the same set, or, by reading, if the node restarts between the two branches. The log does not say what a join took from which branch.
`so_they_are_out_of_a_set_that_the_first_branch_has_joined` is expected to fail.
