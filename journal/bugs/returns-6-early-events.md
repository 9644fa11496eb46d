# returns-6: a liar that signed early silenced its relays

**How it showed.** With 7 liars of 64 that signed 24 rounds ahead, the median time to finality was 24 s, and no node was live. The review of d77cf73 found it.

**Cause.** A relay kept twelve rounds and dropped the lowest, but took events up to 32 rounds ahead. The branches that it keeps for comparing forks were lost in the same way.

**Fix.** A relay gathers nothing over four rounds above its frontier. It has places for all the rounds that can be signed early, the next epoch's included, beside those below.

**Test.** `a_few_liars_that_sign_early_do_not_silence_every_relay`: 2.6 s, simulated. The liar is `sign-early`.

**Cost.** A relay that is over four rounds behind relays nothing of the live round. Liars that sign just four rounds early still make rounds rougher: 3.5 s.
