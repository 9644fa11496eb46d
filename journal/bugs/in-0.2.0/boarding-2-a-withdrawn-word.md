# boarding-2. A word that was not granted ended `unknown`

Found by an independent tester of boarding.

**How it showed.** A word that was withdrawn, expired or superseded made a turbine safe beside a dead bridge, or after a lost disk.

**Cause.** Its tie replaced the old one when it was signed, or even before it was screened. No verdict undid that.

**Fix.** A word's watch is kept under its proposal's id, and replaces the turbine's only once that is granted. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `a_word_counts_only_once_it_is_granted`, and the cases `withdrawn_word_hides_a_dead_bridge`, `expired_word_hides_a_dead_bridge`, `withdrawn_word_ends_disk_lost` and `superseded_word_of_a_bridge_ends_a_gap`.

**Cost.** Safe follows final by one sign. A plain read waits for it.
