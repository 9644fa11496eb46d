# record-2. A lost disk's word stood if it was ordered late

Found by an independent tester of the record of clients.

**How it showed.** A neighbour brought the word after its platform was live again. The NOT isolated that had followed it was lost.

**Cause.** The loss was spent on the words known at the first live moment, and a word by hand with no tie stood.

**Fix.** A word with no watch gives `disk_lost`. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `with_no_record_nothing_stands`, and the case `a_word_from_before_a_lost_disk_is_ordered_after_it`.
