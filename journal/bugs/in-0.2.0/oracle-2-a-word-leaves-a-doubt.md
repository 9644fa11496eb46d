# oracle-2. A granted word left its platform in doubt

Found by [the drawn stories of boarding](../../design/an-oracle-for-boarding.md), in the new watches, before any release. All three erred on the safe side.

| How it showed | Cause | Fix |
|---|---|---|
| With no register, NOT isolated at the bridge's node and then a word at another left the turbine unknown for good. A word at the first was refused, since the other's stood. | Only the node's own word answered its watch. | Once its retraction is granted, a fresh `true` will do. |
| The same after that fix, if the plant had repeated its `false`. | The bridge's report of a repeat ended the watch again, and a repeat is never ordered. | With no register, a report's `false` counts for its 30 s and as a gap. |
| `retracting` lasted 30 s after a granted word, if the turbine had ever been given a second spelling. | The word answered one spelling's `false`. | The turbine's own spelling decides. |

**Tests.** `a_word_at_another_node_answers_a_false_that_was_repeated`, and seeds 21, 147 and 172 of `drawn_stories_hold`.
