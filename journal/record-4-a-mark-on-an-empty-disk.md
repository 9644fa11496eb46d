# record-4: a mark that was saved on an empty disk never took effect (open)

**How it showed.** A node on an empty disk answered a mark with 200 before its own state was back. The reading stayed `good` on every node, for good (B22, O10, O19). A tester found it, on real processes.

**Cause.** A mark that finds no value writes nothing, and was not noted as a removal is.

**Tried, and undone.** A mark was made an intent, and the node marked another disk's value when that came back. A tester then showed three new bugs, of which two lose saved data.

| | What happened | Case, which holds again |
|---|---|---|
| final-3 | On a backup from before a new key, a mark made a saved value vanish on every node. | `a_mark_on_a_backup_from_before_a_new_key_keeps_the_value` |
| final-2 | Many marks pushed a removal out of the intents, and a cleared alarm came back. | `a_removal_outlasts_the_marks_of_many_readings` |
| final-4 | A repeated mark made a later good reading bad. | `a_repeated_mark_spares_a_later_value_after_a_new_key` |

A second try should keep marks apart from other intents, and make them again only once every branch is joined.

**Tests.** `a_mark_that_finds_no_value_on_an_empty_disk_marks_the_one_that_comes_back` and the case `mark_on_an_empty_disk` are expected to fail.

**final-5.** The same tester found that a mark which follows a repeat on an empty disk copies the repeat's value, and that copy stands when the repeat is taken out. No fix has been tried. The case `a_mark_does_not_keep_a_repeats_value` is expected to fail.

**A second lost disk.** The first tester also showed that a removal is undone for good if its disk is lost before the branch that it removes from is back.
That is [outside-19](outside-19-a-removal-shows-late.md): every node holds the same bytes in either order. The case `removal_between_two_lost_disks` is expected to fail.
