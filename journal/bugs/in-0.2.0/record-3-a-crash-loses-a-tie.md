# record-3. A crash parted a word from its bridge

Found by an independent tester of the record of clients.

**How it showed.** Node and bridge were killed after a word by hand. The node came back alone, and stood by it.

**Cause.** The tie went to the archive on a later tick, and a flush that was asked for during another was dropped.

**Fix.** The watch is logged before its proposal, under the same flush. A flush of the archive that is asked for during another follows it. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `a_flush_that_is_asked_for_during_another_follows_it`, and the cases `a_power_cut_just_after_the_operators_word` and `a_power_cut_well_after_two_quick_words`.
