# returns-9: nodes behind deep queues chased checkpoints

**How it showed.** The review of d77cf73 found it, simulated: of eight nodes that returned on faded links with 3 s of queue, six or seven were not live in two minutes, and were 12 to 43 s behind.

**Cause.** A certificate and its entries take some 20 s there. By then every neighbour's certificate is over six rounds ahead again, so the node asked for no round, and jumped again.
Nor did any neighbour still have the rounds.

**Fix.** Neighbours keep 72 rounds below their floor. After a jump a node fetches rounds, and jumps again only if it is 60 behind or gains none for 20 s. While it is gaining
on the fleet, it does not give up and follow.

| Of 64 returns, on seeds 1 to 8, simulated | Live within 120 s |
|---|---|
| Before | 14 |
| With this fix | 63 |
| After the other fixes of that day, and [returns-16](returns-16-old-rounds-held-up-a-jump.md), which this one caused | 60. On seed 1 the slowest takes 118 s. |
| With the wider window, below | 64. The slowest takes 96 s. |

**The window.** Others' transfers leave these nodes about 150 kbit/s, and a round trip takes over five seconds. By the time that its ledger had come, a node was 40 to 60 rounds behind. It took events only
32 rounds ahead, so it threw away all that was pushed to it, and later fetched the same again. While it is behind, it now takes them 96 rounds ahead.

**Tests.** `nodes_that_return_on_faded_links_behind_deep_queues_are_live_within_two_minutes` and `so_are_they_in_the_worst_of_eight_draws_of_that_weather`. They are a weak guard of the window: without it, any change
of traffic moved their slowest return between 88 s and over 120. With it, seed 8 took 74 to 87 s under six draws of the traffic, and four other seeds 86 to 105 s. A liar that gives rounds slowly might have held a node in pursuit. It does not: `liars_that_dribble_rounds_do_not_hold_a_node_in_pursuit`.

**Cost.** Each node holds about 60 more rounds in memory. A node whose neighbours can't serve the rounds waits 20 s before it jumps again. While a node is behind, liars can have it hold three times as many rounds of their drafts.

**It is not wholly cured.** The first of those tests fails at 8216058c (branch `faded-returns-fail`), with two nodes 18 and 29 s behind, and holds four commits before. By reading, only the length of a sign of life differs for it, by one byte.

It fails again at 5b3c5b91, and holds in 66 s at ad60048c, after repairs that only draw its traffic afresh. The fault is still there. [A third comes back](../design/a-third-comes-back.md#what-is-left) has the trace, and a cure to try.
