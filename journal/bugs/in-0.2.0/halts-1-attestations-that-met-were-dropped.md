# halts-1: attestations that had met were dropped

Found when a change of timing failed `a_long_chain_certifies_the_end_of_an_epoch`. It then failed on one of four further timings. It was not shown on real processes.

**How it showed.** A chain of 16 ended an epoch, went on making rounds, and never had the certificate. No node was live again.

**Cause.** A node checks the sums from both of its sides as one, and passes that on. They overlap, so some member counts twice, and the sum has a second part. Its receiver took only sums of one part.
So attestations stopped wherever two had come in the same second.

**Fix.** Any sum for one checkpoint is taken. Those with several parts are checked apart, so that a liar can't pad one to displace the plain ones. The tally already bounded how often a member may count.

**Test.** `attestations_that_count_a_member_twice_make_a_certificate`. A story of a chain of 19 showed it once, and passed without the fix after a change of timing.
