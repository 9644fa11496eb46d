# watches-1. One bridge's `true` hides the death of another

**Found by** an independent tester of the watches and the bar.

**How it showed.** Two bridges listen to a turbine, and one brings its plant's `true`. The other dies. After 65 s the turbine is still safe, with a
permit and no alarm. 0.2.0 has it too.

**Cause.** `Watch::said_by_plant` makes a word with one link, and `vouch` then passes over the lasting links. `renew` also puts such a word in the
place of one by hand, which rested on both.

**Open.** Shown by `watches_cases.plants_word_hides_a_second_bridge` and `watches_cases.plants_word_unties_a_word_by_hand`.
