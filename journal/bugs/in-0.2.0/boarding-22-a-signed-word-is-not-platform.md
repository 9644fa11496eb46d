# boarding-22: a supervisor's word at the platform was refused as `not_platform`

**Found by** an independent tester of boarding and permits.

**How it showed.** A proving was final between the draft and the signature.

**Cause.** A word that needed no signature allowed none, and refused one with a placeholder. So no signer's role was checked either.

**Fix.** Under rules 7 a word may always be signed, and then takes a supervisor. That is the ledger's part of week-23 too.

**Tests.** `bars::a_signed_word_takes_a_supervisor_and_may_always_have_one`, `boarding_cases.own_platform_is_told_that_it_is_not`.

**Cost.** None.
