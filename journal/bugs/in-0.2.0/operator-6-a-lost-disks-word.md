# operator-6. A lost disk's word stood with no doubt

Found by an independent tester of the operator's tools. It is [record-2](record-2-a-lost-disks-word-ordered-late.md). Test: the case `a_lost_disks_word_that_is_ordered_late_must_be_said_afresh`.
