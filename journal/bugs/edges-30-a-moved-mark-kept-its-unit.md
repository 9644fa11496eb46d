# edges-30: a mark that moved kept the old value's unit

**How it showed.** Across a cut, a shared key in `bar` was deleted and written with no unit, while another node marked it. The fleet showed the new number in `bar`. A tester of the bridges found it, on real processes.
Its fixer found that the next write took the old unit too, even where the new value had one.

**Cause.** A [mark](plant-9-a-mark-hid-a-lost-reading.md) that moved filled in from the value that it had first copied, and writers took it for the latest word on the unit.

**Fix.** It takes the later value's unit and age limit, and for units a mark ranks as the write that it copies, or not at all if that has gone.

**Tests.** The case `mark_gives_its_unit_to_a_reading_from_across_a_cut`, and `a_mark_in_a_cut_undoes_no_deletion_and_no_change_of_unit`. With a lost disk it did not repeat (`mark_gives_its_unit_to_a_lost_disks_reading`).
Random stories, each played with its marks and without, then showed two more: `a_mark_leaves_a_value_the_unit_that_it_has_from_one_that_it_had_not_seen` and
`a_mark_of_a_deleted_value_moves_to_an_earlier_one_that_the_deletion_had_not_seen`.

**Cost.** None.
