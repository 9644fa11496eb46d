# locks-25: aged floods kept all backlog out of a pool

**How it showed.** Eight authors had 1,024 proposals each in a pool. Once those had aged, the pool took no backlog from anyone, so a follower's proposals from a cut could reach no carrier. Shown on one pool, not in a fleet.
Who found it was not recorded.

**Cause.** Backlog was let in only while a pool held under 8,192 of it. Since locks-5 a flood ages into backlog without passing that check, and so can hold the pool above it.

**Fix.** Above that line each author still has eight places, as it has for fresh proposals in a crowded pool.

**Test.** `floods_that_have_become_backlog_leave_room_for_anothers`.

**Cost.** A pool can hold eight more proposals for each member.
