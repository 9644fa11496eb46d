# week-10: `vessel_dark` named the wrong crew after a relief

**Found by** an independent tester of an operator's and a crew's first week.

**How it showed.** The relieved crew's vessel went dark while two of them were still on. The alarm named the new crew, and everyone.

**Cause.** It fell back on the dispatched crew when its cause was a lock.

**Fix.** It names the crews and the people whose vessel that is.

**Tests.** `first_week.the_dark_vessel_of_a_crew_that_was_relieved`.

**Cost.** None.
