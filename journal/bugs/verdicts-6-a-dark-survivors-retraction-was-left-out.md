# verdicts-6: with no register, a dark survivor's retraction was left out

**How it showed.** A tester of the ledger's fixes found it, on real processes. A lockout, its crew and another member's retraction were left out of a refounding. That member was down, and not named as lost.
The lockout and the dispatch were made again, and the turbine was safe to board.

**Cause.** With no register, a lockout that is made again needs no word. And others forward only for the lost.

**Fix.** With no register any node may retract. So each survivor signs its own retraction for each turbine of which it knows another survivor's to be left out. The fix of [tools-2](tools-2-more-retractions-that-a-refounding-dropped.md) has since taken its place.

**Test.** The case `a_retraction_outlives_a_refounding_that_its_author_has_yet_to_adopt`.

**Cost.** One more entry for each such turbine and survivor. A survivor that starts late takes back a word that was given since.
