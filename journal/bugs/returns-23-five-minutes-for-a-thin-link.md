# returns-23: a thin link's observed state takes five minutes to agree (open)

**How it showed.** The lab found it, in `thin-links` with seed 945120532 on 480 real processes. It waits 300 s after the load. One vessel on 128 kbit/s had the fleet's digest after 299.6 s, and the other did not yet.

**Cause.** It appears to be lag alone, though the record does not show what the second vessel lacked. The load is 5,000 updates a second over 146,000 keys, so nearly all must come again when it stops.
In a simulated fleet of 100, about 75 kbit/s of such a link was observed state. The rest was rounds, headers and acknowledgements. Operators were told that a first copy takes five or six minutes, and no promise sets a deadline.

**What was tried.** Only that trace, in which the vessel agreed 30 s after a fifth of the load stopped. Nothing was changed, and nor was the lab's wait.

At da85c0f0 both vessels missed it, with seed 886708348, in a run that was short of processor.

It is worse in a smaller fleet. In [`three-days-dark` at 48](../design/what-the-fixes-of-0.1.0-cost.md#three-days-dark-at-48) such a vessel voted for most of the run, with its link nearly full, and never held all the past's observed state in 29 minutes.
Its digest still changed at the end, but had stood for 100 s of the lab's wait. To tell lag from a halt, two such vessels among 48 were given a minute's load, no past and a longer wait (seed 2257754536).
Both voted, and agreed 285 s after the last write, with pauses of up to 64 s. The pauses were not traced, and that the first would have agreed in the end was not shown.

**Test.** `a_thin_links_observed_state_agrees_within_five_minutes_of_the_last_write`, which is expected to fail. It has four members, and fewer and longer readings.

## Slow, and once stuck

That test's values alone are 300 s of its link. It stays as it was, and beside it `a_thin_link_says_that_it_is_behind_until_it_agrees_at_the_pace_of_its_share` has the same load, and allows 720 s.

| A vessel on 128 kbit/s, under 5,000 updates a second | After the last write |
|---|---|
| Replicas alone, 420 authors (`replication/thin_links.rs`) | Level in 110 s |
| Simulated whole nodes, 100 (`freshness thin-vessel`) | One author short at 110 s, with no pause on the way |
| Real, `thin-links --nodes 48`, seed 1919380498, f7e1ea2f: one vessel | Four authors short at 300 s, and gaining |
| The other | **26 short, with its digest still for 194 s** |

The second had offered its 8 kB/s uplink ever more under load: 42, 98, 143, 288 and 344 kB/s in successive 40 s. The first offered 7 to 14. So the fault seems to lie below the replica, in what is sent unpaced or in the estimate of the uplink.
The record has no classes of traffic, so that is untraced. Next, read `link.sent_kbit` at that vessel. Whether the run at 480 was slow or stuck is not known.

The unchanged `own-farm` at 56 real processes, seed 3994537764, held every promise and settled in 588 s, within its period of 600.
