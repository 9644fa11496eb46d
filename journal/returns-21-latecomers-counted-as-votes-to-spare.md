# returns-21: members rested while every round waited for them (open)

**How it showed.** The lab found it, in `overlapping` with seed 21621742 on 480 real processes that filled one machine: 39 nodes missed their two minutes, the slowest took 147 s, and no node was live while finality took 40 to 56 s.
The same faults at the same times, on 480 simulated nodes with little telemetry, made rounds of 5 to 13 s. Almost no node was live for over a minute, and the slowest return took 111 s.

**Cause.** Mostly the weather. For 40 s a quarter of the fleet shares faded links with four TCP flows behind 3 s of buffer, and falls out of the rounds. Up to 190 more fade and 42 are killed,
so a quorum needs nearly everyone who is left, and each round goes at the pace of the slowest. [No node is live](returns-12-slow-rounds-were-called-isolation.md) at that pace.

One part is ours. A member rests while there are votes to spare, and signs once a round is overdue. Those late signatures count as votes to spare, so up to 40 members kept each other resting while rounds were short of votes.

**What was tried.** Counting as spare only what the middle member of the last whole round cited, beyond a quorum.

| Simulated, one run each | As it is | With that |
|---|---|---|
| 480 nodes: rounds in the 180 s of faults | 54 | 59 |
| Returns, p50 / slowest | 32 / 111 s | 26 / 69 s |
| 120 nodes on half the rates, two runs: slowest return | 74, 52 s | 49, 66 s |

No node was live for about a minute even so. And too few then rest under a plain fade: in `the_slowest_of_a_faded_third_rest_and_all_of_them_stay_live`, 55 of 60 signed where it allows 51. So it was not kept.
Also ending every rest for 20 s after an overdue round gave 42 and 43 s at 120, and was not tried at 480. Going by the citations only to end a rest has not been tried.

The simulator leaves out the processor, which was full in the real run. No simulated return missed its two minutes, so that is probably the rest of the cause.

**Test.** `a_rest_ends_though_all_sign_if_only_a_bare_quorum_is_in_time`, which is expected to fail, shows our part. None shows the missed deadline.
