# kept-8: saved just before a removal

**Found by** an independent tester of the commands and observed state.

**How it showed.** A platform saved adds while the stewards removed it. No link or disk failed. The last few that it confirmed as a member never reached the fleet, though it ran on.

**Cause.** Not traced. It refuses writes only once it knows of its removal. Those that it has saved but not yet passed on then seem to be under a retired key, with nobody to vouch for them.

**Open.**

**Test.** `kept_cases.adds_that_were_saved_just_before_a_removal`.
