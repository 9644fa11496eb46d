# week-8: a slow clock hangs no lock

**Found by** an independent tester of a first week's use.

**How it showed.** A laptop five minutes slow could not sign a lock or a lockout.

**Cause.** The check of a draft's date spared only retractions.

**Fix.** What protects may be dated up to 30 days ahead, or by any amount if the signer's clock was never set. A first try had no bound, and signed for a fleet whose time was a year ahead.

**Test.** `first_week.a_lock_goes_on_from_a_laptop_whose_clock_is_slow`.

**Cost.** None.
