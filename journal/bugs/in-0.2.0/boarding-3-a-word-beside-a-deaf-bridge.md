# boarding-3. A bridge that was deaf at a word by hand was never missed

Found by an independent tester of boarding.

**How it showed.** The plant was quiet, or the broker down, when the operator gave the word. The bridge then died, or the gap outlasted the lockout, and the turbine stayed safe.

**Cause.** The word was tied only to bridges that heard their plant, and the next connection passed for the first.

**Fix.** It rests on every bridge that reports. A gap that is open at the word is held against the next lockout. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `a_word_by_hand_rests_on_a_deaf_bridge_too`, and the cases `bridge_that_dies_after_a_word_by_hand_is_not_missed` and `gap_that_outlasts_a_word_by_hand_is_forgotten`.
