# check-5: an expulsion names members that it did not expel (open)

**How it showed.** The outside check's site `liars`, on 4e84f72d with seed 112882155. Two accusers raced, and the order had `expel p001` and then `expel p001,p008`, both final (M2). Each forker lost its vote once.

**Cause.** Evidence is granted if any of it convicts, and a record names everyone whom it accuses (`api/record.rs`). By reading, it could so name a member that has been readmitted, or one whose stolen key signed twice, and that keeps its vote.

**Why it is open.** It was found after the last fixes, and none was tried. The ledger knows whom each decision expelled, but a record is made from its entry alone, so the entry should say.

**Test.** `an_expulsion_names_only_those_that_it_expels`, marked as expected to fail.
