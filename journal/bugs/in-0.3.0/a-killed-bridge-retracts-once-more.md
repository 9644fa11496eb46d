# A bridge that was killed retracts a running turbine once more

This was a known issue, with the test `killed_bridge_retracts_what_was_answered`. It is now a limit.

A running turbine's plant repeats its `false`. The bridge keeps one note for the turbine, and acknowledges each repeat on the strength of that note. A bridge that starts on the note retracts the turbine, though an operator may have given the word meanwhile.

## Two histories

In both, the plant says `false` twice, the bridge orders one retraction, and the operator answers it with a word by hand.

1. The plant says no more, and the bridge is killed.
2. The plant says `false` again after the word, while the node is paused. The bridge acknowledges that repeat, and is killed.

The next bridge finds the same note, the same order and an empty queue. In the second history it must retract.

## The attempt at a fix

The fix would be to forget a note that a later word has answered. We tried its effect on real processes, once for each row, by deleting the note before the restart. The note had the same bytes in all four runs.

| History | The note | Positions of the retractions, 30 s after the restart |
|---|---|---|
| 1 | Kept | 3 and 5: one more than needed |
| 1 | Forgotten | 3 |
| 2 | Kept | 3 and 5 |
| 2 | Forgotten | 3: **the plant's `false` is lost** |

To tell the histories apart, the bridge would have to flush a note for every repeat, with a proof of how far the order had come. It has no such proof in the second history. We did not build that.

Nor would it be right to forget. In the first history the plant's last word is still `false`, and a living bridge retracts the word by hand too. So the old test demanded that a killed bridge be less careful than a living bridge. Its replacement, `killed_bridge_overrules_a_word_by_hand_once_as_a_living_bridge_does`, demands exactly one more retraction of both, and that the next word stands once the plant has gone.
