# week-12: no lock was on

**Found by** an independent tester of a first week's use.

**How it showed.** After a relief, a permit said that no lock was on while two were.

**Cause.** It lists only the dispatched crew's.

**Fix.** It says that nobody of this crew had one on.

**Test.** `first_week.a_permit_just_after_a_relief`.

**Cost.** None.
