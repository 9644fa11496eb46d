# week-9: a permit on a slow clock

**Found by** an independent tester of a first week's use.

**How it showed.** `permit verify` said that a lapsed proving holds, on a clock ten years behind.

**Cause.** It believed a clock that the permit itself proves wrong.

**Fix.** The command and the page refuse on a clock over a minute before the permit's date. The command says how long ago the permit was granted, and that only its signature was checked (console-3).

**Test.** `first_week.a_lapsed_proving_is_checked_on_a_machine_whose_clock_is_behind`.

**Cost.** None.
