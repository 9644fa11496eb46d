# shift-7: a checker that is left open misses the end of a proving

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/promises.md`: no permit outlasts its proving.

**How it showed.** A permit on a proving of three minutes was checked on a phone, whose clock was then put past the lapse. The page still said "The fleet granted this 3 min ago", where a fresh check says that it does NOT hold. That lasts until five minutes after the grant.

**Cause**, from reading the code. The timer in `check.js` calls `judge`, which looks only at the age. The lapse is checked once, in `verifyPermit`.

**Fix.** `checkDates` has all of the verdict that turns on the clock, and the timer calls it too.

**Test.** `settings_and_keys.checker_is_left_open_past_a_provings_end`.
