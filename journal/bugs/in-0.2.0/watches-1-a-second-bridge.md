# watches-1. One bridge's `true` hid the death of another

Found by an independent tester of [the watches](../../design/safe-needs-a-watch.md), before their release.

**How it showed.** The turbine was safe 65 s after the second bridge died.

**Cause.** A plant's word rested on its own connection alone, and took the place of a word by hand.

**Fix.** Every word rests on every bridge. So one that is gone or renamed takes an operator's word, even beside a plant's.

**Test.** In `tests/cases/isolation_coverage.py`, `plants_word_hides_a_second_bridge` and `plants_word_unties_a_word_by_hand`.
