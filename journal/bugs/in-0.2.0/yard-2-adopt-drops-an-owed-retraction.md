# yard-2: `adopt` drops an owed NOT isolated

**Found by** an independent tester of the operator's tools.

**The promise.** A node whose disk has failed saves each pending NOT isolated once it can, and a refounding drops nothing silently.

**How it showed.** A survivor whose flushes failed answered Ann's NOT isolated with `disk_failed`, so it was never confirmed. Its disk was mended, and it wrote `owed-retractions.json` as it stopped. A plain start sends that. After `extend` and `adopt` it was never ordered, and T9 was safe to board.

**Cause.** Only `Runtime::start_on` reads that file. `adopt` goes by `runtime::recover`, and moves the file aside with the old `data/`.

**Fix.** `extend` and `adopt` take in that file, and the mark of unsaved doubts, as a start does.

**Test.** `kept_through_refounding.retraction_that_a_failed_disk_owes_at_adopt`.
