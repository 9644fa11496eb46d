# The rounds of lists on 480 real processes: stop or go

The node was put on [the rule of lists](the-rule-of-lists.md) on a branch, `lists`. Before going further we had set a test: with no bids,
`fade-third` on 480 real processes must have a p99 under 10 s, and under 30 bodies in a round. **It failed, and was slower than 0.1.0.**
This is why, and what was done about it.

## How events travel

- A sum names what its bodies cite by author alone, so a line of 24 with three bodies is under 160 bytes. Six bytes that cover the signature tell a
  reader who has filled in a forker's other variant. Short hashes were ruled out on paper: a forker could grind two variants that share one, and have honest relays taken for forgers.
- Sums are checked only when a quorum, a list or a verdict needs them. That is five checks a second.
- Lists and cargo take both paths of the grid. A node passes one on only if its second copy has not come.
- One pass, from the highest round down, works out what is lacking. That replaced repair and the slow path.
- A node far behind takes no feeds, and fetches rounds in runs of eight from one neighbour. With one neighbour for each round, any one lost
  packet held up all the rounds above it for 5 s, and returns beside a download missed their half minute.

None of these was measured by itself.

## The test

`tidewatch-lab run scenarios/fade-third.toml --seed N` on one quiet 32-core machine, in turn, built with 16 codegen units. All are real, as p50 / p99 seconds to final.
Every promise that was tested held.

| Seed | 0.1.0, calm | faded | 1748dfc9 with no bids, calm | faded | Its bodies in the fade: mean, most |
|---|---|---|---|---|---|
| 270108171 | 5.6 / 12.5 | 13.7 / 30.8 | 6.2 / 9.2 | 11.3 / **39.9** | 22, 71 |
| 270108172 | 11.0 / 61.3 | 25.4 / 65.3 | 6.8 / 9.2 | 21.4 / **36.3** | 33, 94 |
| 270108173 | 4.2 / 12.0 | 11.9 / 24.6 | 6.3 / 9.8 | 25.1 / **56.4** | 33, 73 |

The second run of 0.1.0 is invalid: its host was short of processor. In every fade the nodes took about 0.06 of a core each, which fills the machine.

The simulator had given 6.7 / 9.5 s for that fade with no bids, at 0.06 of a core. It ran without telemetry, so its nodes had processor and link to spare. **It has now been too hopeful three times.**

## Why

We counted messages by kind in each real node, over a fade of 80 s, on another 32-core machine and a later commit. Each column is one run, with no bids.

| In the fade | As it was (seed 2821228414) | With four changes (seed 2480407373) |
|---|---|---|
| p50 / p99 to final, s | 10.6 / 25.4 | 7.0 / 9.5 |
| p99 until the last node knows, s | 51 | 24 |
| A round, s | 1.5 to 2.0 | 1.15 to 1.4 |
| Bodies: mean, most | 20, 51 | 7, 31 |
| Lists in a round | 5 to 6 | 3 |
| Nodes that would not relay | 38 to 50% | next to none |
| Links | 66 | 55 |
| kbit/s of answers to wants, at worst | 35 | 17 |
| kbit/s of sums sent in case they show a fork, at worst | 101 | 47 |
| Markers sent a second, at worst | 119 | 46 |
| Cores for each node | 0.060 | 0.053 |

We had kept two habits of the old rounds, whose sums were long: a faded node stopped relaying, and took only rows or only columns. The model had neither.
So up to half the relays stood down at once. Their subscribers could not dial enough new feeds, and every node lacked a different part of each round.
They made that up by asking, and again by rumours. Members that no list named sent markers. Lists took over 900 ms, so more listers fell due, and each list made more bodies.

The four changes are that a faded node relays on, that it takes both directions, that more listers are called only once the next round is over, and that a marker is repeated less often.
**They were measured only together**, so the account above is our reading of the counts.

The whole of `fade-third` was then run once on that machine, with the four changes and no bids (seed 3736367496). It gave 5.9 / 8.6 s in the calm and 7.9 / **10.3** s in the fade,
with 7 bodies and at most 25, and every tested promise held. **That is still over the mark**, and the last node learnt a verdict 43 s late at the p99. But the collapse is gone,
and the counts show what to cut next, so we go on with this design and do not build full citations.

## Why main kept the old rounds for a time

This is how it stood then. [It has since been merged](lists-at-480.md). The branch has never passed the whole of CI, and the four changes have had little but the runs above. These are open on it. All but the last are simulated.

- 159 liars who send each event to half of the fleet all but halt it: four rounds in 30 s. 159 forkers give a p99 of 22 to 32 s.
- Nodes that return on 180 to 300 kbit/s behind deep queues stay 20 to 50 rounds behind, which fails two stories of `deadlines`.
- Nothing stands under wants as the slow path did, so a node whose wants are all lost stalls.
- A proof of freshness may pass a recount that is put off. The model does not find that rule's planted flaw.
- One real node refused connections after a pause of 50 s on a crowded machine, and left no log.

A real calm is also slower than the simulated one, at 9 to 10 s against 6.0 with no bids. Rumours, markers and summaries are the next to cut: each is a packet of its own.
