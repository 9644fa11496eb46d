# returns-11: a full backlog takes three minutes on double hops (open)

**How it showed.** Simulated: 1,000 lockouts with reasons of 500 bytes took 172 s to be ordered. Their node was live in 8 s.
Seed 7400001497 with liars is the like: some 1,750 proposals and seven changes of roster are all ordered, but only about 155 s after the heal.

**Cause.** One author gets about 2.3 kB of backlog into a round, and a carrier adds four proposals.

**Fix.** None has been tried. Other members could each carry a part, drawn by hash.

**Test.** `a_full_backlog_on_double_hops_is_final_within_two_minutes`, which is expected to fail.
