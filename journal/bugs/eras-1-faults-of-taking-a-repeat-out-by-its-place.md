# eras-1 to eras-6: faults of taking a repeat out by its place, and of marking a hidden value (in part)

**How it showed.** A tester of [third-7](third-7-a-backup-alone-had-the-first.md)'s and [third-6](third-6-a-mark-took-its-authors-unit.md)'s fixes found six wrong answers, on real processes. 1, 3, 4 and 6 were new with those.

| | Showed | Cause | Fix |
|---|---|---|---|
| 1 | A reading lost its unit and age limit. | Only the repeat's register had them. | The cell that stands takes them. |
| 2 | A repeated deletion took later writes, if the lost branch came in two parts. | The first join dropped the key, and the second never visited it. | It is put back before the join. |
| 3 | Two marks put an older value back, under a fast clock. | A mark of a hidden value overrode the later one. | A node marks its hidden value only if no other cell is ahead of its clock. |
| 4 | What was removed or deleted after a repeat came back with the first. | The first stood whole. | It loses what the other branch no longer has of the repeat. |
| 6 | Another member's removal was undone. | It relied on the repeat's tombstones, which were dropped. | They stay. |

**Tests.** The cases `a_repeat_takes_the_unit_that_it_had_kept`, `a_repeated_deletion_and_a_branch_in_two_parts`, `marks_put_an_older_value_back`, `a_backup_that_writes_brings_back_what_was_taken_after_the_repeat`,
`so_does_one_that_writes_nothing` and `another_members_removal_goes_with_the_repeat`. A removal after a repeat now rightly differs from the story without it. So `so_it_does_though_the_disk_that_took_the_repeat_then_removes_and_deletes` holds each value, add and element to that story or to one with no fault.

**Cost.** None.

**eras-5.** One element that a repeat inserted again kept all of that batch's insertions, since its fingerprint said only that some was replaced. It now names each by a hash, in about 16 bytes, which changes its format.
The case is `an_element_of_another_set_keeps_the_repeats_insertion`.

**What is left.** Each of these has a test that is expected to fail.

| | Remains | Test |
|---|---|---|
| eras-5 | past 64 such elements in one batch, or 320 fingerprints could outgrow their author's room | `a_repeat_that_inserts_many_elements_again_brings_back_no_other` |
| eras-4 | where a repeated batch itself removes that element or deletes that key, since its intents do not say in which order | `a_removal_after_a_repeat_takes_the_first_too_though_that_batch_itself_removed_the_element` |
| eras-4 | where no log has the first, and so its intents | `and_though_no_log_has_the_first` |
| eras-3 | in that a mark replaces its node's own value under a clock that is ahead, as it did in third-6 | `a_mark_keeps_its_own_authors_value_from_a_deletion_though_the_marked_ones_clock_is_fast` |
