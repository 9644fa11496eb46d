# A key was doubted after people had enrolled it again

**Seen.** Seed 185 of `drawn_refoundings`, at 827e042c: a supervisor with a sound key could not end his own hold. It errs on the safe side.

**Cause.** A survivor that was dark brings both a void and a doubt of a key that it saw replaced. The doubt was meant to leave no entry, since the void has removed the key. But two controllers enrolled
the same key again between the two, so the doubt counted, and they would have had to enrol it once more. The rule is as old as doubts. The test draws among grants by their ids, so new rules drew new stories.

**It went away by itself, and was not mended.** A few commits later the same 300 seeds passed, with no change to doubts. So we went back to the commit that failed, and read its entries.

**Fix.** A void that removes a key uses up that key's doubt, which counts once in a fleet. A liar gains nothing, since it could already use that up by doubting first.

**Tests.** `a_void_key_that_is_enrolled_again_is_not_then_put_in_doubt` has that order and draws nothing. With the fix, 827e042c passes its 300 seeds, and today's code passes 2,500.

**What is left.** A key that is enrolled again before any survivor has spoken of it is still doubted, since those who enrolled it had not heard the news. The drawn test's model would call that a fault. None of those 2,500 seeds failed for it.
