# replay-5: of two repeats from both sides of a new key, one stayed

**How it showed.** A new disk took repeats of two batches that set one register, of which each signing key had signed one. The older replaced later readings. A tester found it. So did the drawn stories, in 167 of 3,600,
once they lost a second disk.

**Cause.** Each key's branch is searched for alone, and the second search did not know what the first had taken out.

**Fix.** That of [replay-6](replay-1-a-unit-hid-a-repeat.md).

**Tests.** `repeats_of_two_keys_batches_are_all_taken_out_of_one_cell` and `drawn_batches_apply_once_whatever_repeats_a_new_disk_takes_among_them`.

**Cost.** None.

A set is now followed through a join, as far as the repeats' insertions go: `so_they_are_out_of_a_set_that_the_first_branch_has_joined`.

**Two lost disks.** If the later one's branch came back first, a repeat of the earlier one's batch was joined over it as a new write. What it replaced, removed or deleted there did not come back with its first.
To log which repeats had been taken out was tried first, and undone: 108 of 400 stories were wrong, against 100.

The log has each branch as it came, so the second fold now makes those joins again, without the repeats' intents (`Search::follow_joins`). It is used only if the same joins bring the first fold to the real cell.
A repeated deletion that found nothing is followed from its intent. A repeat that an earlier start took out is known by its first's fingerprint. And a lost branch's own removal no longer passes for this disk's, which had kept a repeat's intent alive.

`a_repeat_replaces_nothing_of_another_lost_disks_that_comes_back_before_its_first` ended wrongly in 56 of 200 stories, and now in none of 1,600. The search holds those branches in memory while it runs.
