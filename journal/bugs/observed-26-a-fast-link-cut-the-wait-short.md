# observed-26: a node on a fast link gave up on an honest witness in seconds

**How it showed.** Three nodes of four, on 100 Mbit/s, lost their disks. After 11 s (simulated) one called itself caught up without saved readings that the fourth,
a vessel, was sending as fast as it could. No node lied.

**Cause.** The limit of [observed-23](observed-23-a-liar-that-came-and-went.md) went by the waiting node's own link, and not by the witness's.

**Fix.** For that limit a link counts as no faster than a satellite link of 2 Mbit/s, so it is never under eight minutes.

**Test.** `a_fast_link_does_not_shorten_the_wait_for_an_honest_witness_on_a_slow_one`.

**Cost.** The liar of observed-23 holds a small fleet's reads for those eight minutes on fast links too.
