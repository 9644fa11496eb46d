# check-5: an expulsion names members that it did not expel

**How it showed.** The outside check's site `liars`, on 4e84f72d with seed 112882155. Two accusers raced, and the order had `expel p001` and then `expel p001,p008`, both final (M2). Each forker lost its vote once.

**Cause.** Evidence is granted if any of it convicts, and a record names everyone whom it accuses (`api/record.rs`). By reading, it could so name a member that has been readmitted, or one whose stolen key signed twice, and that keeps its vote.

**Fix.** The entry says whom it expelled, and its record names those. A pending record still names the accused.

**Test.** `an_expulsion_names_only_those_that_it_expels`.

**Cost.** A change of the rules: each entry has one more field.
