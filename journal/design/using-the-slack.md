# Using a round's slack, and ending it well

The hold, the early end of the grace and the wait in a torn round have all since given way to [bids](bids.md).

All figures are simulated, on the [scale model](two-hops-by-design.md) unless stated.

## The problem

Bytes set the period: 1.05 s at 480 members and 2.1 s at 1,000. Events cross the fleet sooner than that, and then
everyone sits idle. At 1,000 we thought that the price of flat cost was three whole periods for each decision.

## The carrier holds its event

Only the likely head's event needs to be fresh, and it needs only to arrive before the next round is due. So a
carrier holds it for the slack that it has seen in each of the last three rounds.

| Period 2.09 s, random links, 90 s, two seeds | p50 s | p99 s | kbit/s |
|---|---|---|---|
| No hold (`--hold-share 0`) | 6.71, 6.80 | 7.93, 8.03 | 118, 114 |
| Hold | 5.97, 5.99 | 7.21, 7.17 | 117, 117 |

At a period of 1.07 s the gain is about 0.1 s, which is within the noise.

Two things had to go with it. Members that run on their own periods drift apart, so each now gives up a fifth of
its lead or lag in every round, which it reads from how soon it saw the quorum. And a carrier that runs late sees
more slack than there is, and so is late twice over. That spoiled about one election in a hundred, until we kept
back 0.15 of a transit.

## Asking for what was lost, before it is cited

Events had all arrived by 0.79 s, yet a quorum entered the DAG only at 0.91. We looked for a batching delay, and
there was none. Some 450 first hops matter to each node in a round at 480, so nearly every node lacks an event, and
learns of it only when the next round cites it. It now asks when the round is over, and the quorum is in at 0.78.

## When to end the grace

The grace used to end when 90% of the spare weight had come. With 150 cut off that meant all but one of the 330.
It now ends when all but 2% of the weight has come *and* an event signed now would vote for the likely heads.
With that, and the median of recent transits in place of their mean, rounds in the cut went from 1.33 s to 1.14.

## The moment of the cut

We cut at many different moments of a round, and took the slowest proposal around each cut.

| | Cuts | Mean of the slowest, s | Worst, s |
|---|---|---|---|
| Asking for stragglers as soon as they are later than usual, against after 0.54 s | 6 + 6 | 7.6 against 7.2 | 9.2 against 7.7 |
| Proposals sent whole while routes are broken, against mentioned | 6 + 6 | 7.16 against 7.20 | 8.4 against 8.4 |
| That, and time for one repair when a torn round lacks its likely head, against neither | 16 + 16 | 6.98 against 7.56 | 8.2 against 8.9 |

We were sure of the first, and dropped it. The second rests on one trace at full size, where the two carriers'
events were the only ones not cited, and it shows nothing here on its own. The third is the only place where the
length of a wait depends on *whose* event is missing. It applies only when a tenth of the fleet's weight vanishes
within a round. Liars can stage that, and gain about a second in the rounds that they would have headed.
