# observed-27: three liars made a node on an empty disk answer with nothing

**How it showed.** In a fleet of ten, three neighbours that answered first, and claimed nothing, made a node call itself caught up. Six honest ones held what it lacked.
It was found by reading the argument of [a7](a7-a-claim-that-is-never-made-good.md), which took three witnesses for honest ones.

**Cause.** Any three that said they had caught up were enough.

**Fix.** They must also have over a third of the weight, or be sixteen, as the keepers of [streams-1](streams-1-the-only-copy-of-a-cut.md) must. A node with too few
such neighbours waits for all that it has. So in a fleet of over 48, sixteen liars that all answer first can still do it. So can fewer in any fleet, if no honest
neighbour is linked, or none answers for 30 s.

**Test.** `liars_that_answer_first_and_claim_nothing_do_not_open_an_empty_disks_reads`.
`sixteen_liars_do_not_open_an_empty_disks_reads_in_a_larger_fleet` is expected to fail.

**Cost.** After a start, up to sixteen answers are needed where three were. A node on a thin link has fewer neighbours than that, so one that is silent holds its reads
for 30 s or more.
