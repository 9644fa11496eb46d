# boarding-11. A word for one turbine cleared another

Found by an independent tester of boarding.

**How it showed.** A bridge for all of a platform's turbines was dead. T042's word made the new T050 safe.

**Cause.** The word dropped the dead bridge's `*` for every turbine.

**Fix.** Each turbine's watch has its own copy of that link. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `a_bridge_for_any_turbine_is_missed_by_each_until_that_one_has_had_a_word`, `a_word_for_one_reading_of_a_name_does_nothing_for_the_other`, and the case `word_for_one_turbine_clears_another`.

**Cost.** A row that is added after such a bridge has had a gap needs one word.
