# replay-5: of two repeats from both sides of a new key, one stayed

**How it showed.** A new disk took repeats of two batches that set one register, of which each signing key had signed one. The older replaced later readings. A tester found it. So did the drawn stories, in 167 of 3,600,
once they lost a second disk.

**Cause.** Each key's branch is searched for alone, and the second search did not know what the first had taken out.

**Fix.** That of [replay-6](replay-1-a-unit-hid-a-repeat.md).

**Tests.** `repeats_of_two_keys_batches_are_all_taken_out_of_one_cell` and `drawn_batches_apply_once_whatever_repeats_a_new_disk_takes_among_them`.

**Cost.** None.

A set is now followed through a join, as far as the repeats' insertions go: `so_they_are_out_of_a_set_that_the_first_branch_has_joined`.

**What is left.** If two disks are lost, and the later one's branch comes back first, a repeat of the earlier one's batch is joined over it as a new write. What it replaces, removes or deletes there does not come back with its first.
A quarter of the drawn stories with two such dark holders end so: `a_repeat_replaces_nothing_of_another_lost_disks_that_comes_back_before_its_first` is expected to fail. By reading, a second repeat can also stay if the node restarts between the two branches.

**Tried.** To log which repeats have been taken out, so that a restart does not forget. Of 400 such stories 108 were then wrong, against 100 without it: an earlier repeat that is forgotten often stands in for the lost value that it had repeated. So that was undone.
