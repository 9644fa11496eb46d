# shift-4: the console calls a relieved crew off the turbine while its locks are on

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/promises.md`: the console leaves out no occupied turbine.

**How it showed.** C3 relieved C4 on T1, and Bo of C4 still had his lock on, as in any change of crew. A search for C4 said "C4 is not recorded on any turbine".

**Cause**, from reading the code. `isOn` in `lockouts.js` takes crews from the dispatch and the holds, and not from those who have a lock on. The list is filtered by it too.

**Fix.** `isOn` counts the crew of each person who has a lock on, for the verdict and the list alike.

**Test.** `settings_and_keys.crew_that_was_relieved_is_searched_for`.
