# record-4 and final-5: a mark on an empty disk never took effect, or kept a repeat's value (in part)

**How it showed.** A node on an empty disk answered a mark with 200 before its own state was back. The reading stayed `good` on every node, for good (B22, O10, O19). A tester found it, on real processes.

**Cause.** A mark that finds no value writes nothing, and was not noted as a removal is.

**Tried, and undone.** A mark was made an intent, and the node marked another disk's value when that came back. A tester then showed three new bugs, of which two lose saved data.

| | What happened | Case, which holds again |
|---|---|---|
| final-3 | On a backup from before a new key, a mark made a saved value vanish on every node. | `a_mark_on_a_backup_from_before_a_new_key_keeps_the_value` |
| final-2 | Many marks pushed a removal out of the intents, and a cleared alarm came back. | `a_removal_outlasts_the_marks_of_many_readings` |
| final-4 | A repeated mark made a later good reading bad. | `a_repeated_mark_spares_a_later_value_after_a_new_key` |

**Fix.** A mark is an intent again, with room of its own. But no value is written for it. A value that comes back from the node's other disk is given the quality in place, and stays the same write (`Ours::mark_again`).
So nothing can be hidden or brought back. A former key's branch is countersigned for that. A repeat's intent is taken back like any other. Another member's value can't be changed in place. So a node marks those again, once, when it has caught up under its present key and before its reads open. That had [faults of its own](gauge-1-an-early-mark-was-misdated.md).

**final-5.** The same tester found that a mark which follows a repeat copies the repeat's value, and that copy stood when the repeat was taken out. It is now folded again as a mark of whatever the repeat had replaced.

**Tests.** `a_mark_that_finds_no_value_on_an_empty_disk_marks_the_one_that_comes_back` and those after it, and the cases `mark_on_an_empty_disk` and `a_mark_does_not_keep_a_repeats_value`. The three cases above still hold.
`so_do_drawn_marks` draws marks among repeats, restores and new keys. Over an eighth of its stories ended wrongly, and none of 2,000 does now.

**Cost.** The format of a note in the log, and 8 bytes for each key that is marked. Two branches that have one write are read with the worse of its two qualities.

**What is left.** The intent is on one disk, and goes if that is lost too: `nor_is_it_lost_with_its_own_disk` is expected to fail. Another member's value that comes after the node has caught up is not marked, as it would not be after any cut.
To mend either, every node would have to keep a mark of a key that may never have a value, and could never drop it. That was not built.

**A second lost disk.** The first tester also showed that a removal is undone for good if its disk is lost before the branch that it removes from is back.
That is [outside-19](outside-19-a-removal-shows-late.md): every node holds the same bytes in either order. The case `removal_between_two_lost_disks` is expected to fail.
