# A median stands only if known clocks bear it out

**The problem** ([review-3](../bugs/review-1-the-tests-that-changed-with-the-rounds.md)). [Unset clocks sign the year 2100](voters-that-do-not-know-the-time.md). With one true clock, one unset and one
ten years fast, the median is the fast one, and agreed time went there (simulated).

| Option | Verdict |
|---|---|
| Leave unset clocks out of the median | Two clocks are left, and the liar is half of them. Whichever way ties go, it moves the time that way. |
| Take the latest time that over a third have reached | A slow liar beside an unset clock then passes a stale release. That is blackout-1 again. |
| The time is unknown if any clock is unset | One liar voids every release for ever, by claiming to be unset. |
| Cap the rise of agreed time in one head | A stall must count in full, or what it held up is granted late. |
| **The time is unknown unless over a third know one about as late as the median** | Chosen, and the only one built. |

With no unset clock the rule changes nothing, since half of a quorum is at or after its median.

**Why two minutes.** {true, liar, unset} and {true, true, liar that claims to be unset} are the same three numbers. So whatever honest clocks may differ by, a liar may lead by. A current node's clock may be a minute
ahead of the fleet's and some 50 s behind. With a smaller allowance, one such clock would let liars void what frees in every round.

**A second way in**, found by reading. A recount asks *by* or *after* as the clock of the winner's author suggests. With some lists' times known and some not, both questions can be elected. A liar's proposal dated ten years
ahead could then miss the deadline before its date, and meet the one before 2100. So all deadlines over two minutes past the list's time are now asked *by*, and have the same votes if no known clock has passed them.
That costs two more rounds for the first winners after a stall of over two minutes. No liar that plays this was built.

**Results.** Simulated, on seven nodes of which two are ten minutes or a year fast, with five to seven started and one to five unset: agreed time never leads, and no pending release is granted.
