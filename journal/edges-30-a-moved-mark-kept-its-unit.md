# edges-30: a mark that moved kept the old value's unit

**How it showed.** Across a cut, a shared key in `bar` was deleted and written with no unit, while another node marked it. The fleet showed the new number in `bar`. A tester of the bridges found it, on real processes.
Its fixer found that the next write took the old unit too, even where the new value had one.

**Cause.** A [mark](plant-9-a-mark-hid-a-lost-reading.md) that moved filled in from the value that it had first copied, and writers took it for the latest word on the unit.

**Fix.** It takes the later value's unit and age limit, and writers pass over a mark that readers move.

**Tests.** The case `mark_gives_its_unit_to_a_reading_from_across_a_cut`, and `a_mark_in_a_cut_undoes_no_deletion_and_no_change_of_unit`. With a lost disk it did not repeat (`mark_gives_its_unit_to_a_lost_disks_reading`).

**Cost.** None.
