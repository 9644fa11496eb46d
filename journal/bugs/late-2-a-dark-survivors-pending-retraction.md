# late-2: with no register, a dark survivor's pending retraction was dropped

**How it showed.** A tester of the fix of [verdicts-6](verdicts-6-a-dark-survivors-retraction-was-left-out.md) found it, on real processes. A crewed turbine had never had a word. The fleet had stalled when a member retracted, so that was saved,
and pending at the others. The member then went down, and was not named as lost. After the refounding the nodes that had held the retraction called the turbine safe to board. They did before that fix too.

**Cause.** `retract_afresh` repeated other survivors' retractions only if they were ordered. What is pending is carried over only for the lost.

**Fix.** It repeated those that are pending too. The fix of [tools-2](tools-2-more-retractions-that-a-refounding-dropped.md) has since taken its place.

**Test.** The case `a_pending_retraction_outlives_a_refounding_that_its_author_has_yet_to_adopt`.

**Cost.** As for verdicts-6: a survivor that starts late takes back a word that was given since.
