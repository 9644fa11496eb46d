# replay-1, -2 and -6: three faults of the search for repeats

**How it showed.** A tester of [that fix](outside-21-a-repeat-replaces-a-later-reading.md) found them, and each had held before it.

- **1.** A repeat replaced a later `fleet/` reading if a former key had given that key a unit.
- **2.** A backup from before a new key repeated a removal, beside a new insertion. The removed element came back.
- **6.** Two repeats of adds to one counter had their firsts under two keys. One counted twice.

**Cause.** The search leaves a cell that is not what the log makes it. The former key's branch had changed its unit (1), or had had its own repeats taken out (6). An insertion that was put back got a new tag,
and was then carried over as if the backup had just made it (2).

**Fix.** A register is followed through a change of its words. A cell is also folded without the repeats that this start has taken out, and may be that. Against a later key's branch, only an insertion that came after it
gets a new tag (`replica/refold.rs`, `replica/rejoin.rs`).

**Tests.** `a_repeat_is_taken_out_of_a_cell_that_a_former_key_has_since_given_a_unit`, `a_repeated_removal_on_a_backup_brings_back_no_element` and `repeats_of_two_keys_batches_are_all_taken_out_of_one_cell`.

**Cost.** None.
