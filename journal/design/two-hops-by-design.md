# Two hops by design

> *Superseded* by [sums along a grid](sums-along-a-grid.md).

## The problem

A decision crosses the fleet four times: the proposal, its carrier's event, and two rounds of votes. With
24 random links, a third of all pairs at 480 are three hops apart, so each crossing took 1.1 to 1.2 s and
the p99 could not go under 5.5 s. More random links [did not help](how-long-to-wait.md), because they
overlap: 32 of them still leave a tenth of the pairs at three hops.

We had put a designed graph aside, on three guesses. Vessels cannot link to each other, a third of its
paths break in a cut, and rounds at its pace would cost 40% more CPU.

## The idea

In a projective plane any two lines meet. 381 platforms hold the points of the plane of order 19, and each
links to the 20 holders of one line. The other 99 members are guests, who take a line and hold no point. So
every pair shares a platform, no vessel relays, and a node has 25 partners on average. That disposes of the
first guess.

The third guess assumed that quicker crossings must mean more rounds. They need not. The period can stay
where the bytes want it, and the time saved goes to [the carrier](using-the-slack.md).

## The numbers

Simulated, decisions alone. A fleet of 480 takes minutes to simulate, so most trials are of a *scale model*:
160 nodes at degree 14 on half the rate, where random links leave about the same share of pairs at three
hops (27%, against 32%). Two seeds of 30 s a phase, with 50 cut off, at commit 6c7b7c5:

| | Random links (`--no-plane`) | The plane |
|---|---|---|
| Steady p50, s | 4.38, 4.57 | 4.00, 4.08 |
| Slowest made just before the cut, s | 7.03, 8.29 | 6.67, 6.65 |
| In the cut: p50, s | 4.57, 4.72 | 4.30, 4.23 |
| Rejoining: slowest, s | 6.04, 7.15 | 5.68, 5.55 |
| kbit/s out, steady | 198, 203 | 168, 167 |
| kbit/s out, in the cut | 255, 257 | 311, 311 |

The second guess was wrong too. In a cut the surviving two thirds of the plane, with random stand-ins, still
beat a random graph. Steady bytes fall because rounds are complete, and complete citations are short.

At full size, simulated and settled, the p50 went from 4.70 s to 4.02 and the p99 from 5.58 to 4.69, for 427
kbit/s against 396. On 480 real processes on one machine, one run before and two after (8fee0f2, f7292ad), the
benchmark's p99 went from 8.24 s to 6.33 and 6.96. The run before had a noisy host.
[The figures before sums](figures-before-sums.md) are of the code that came of it.

## What it costs

- **Uneven load.** Guests fall unevenly on lines, and a holder's load goes with the square of its partners.
  The busiest node sends about 1.55 times the mean, where it was 1.2.
- **It is public.** Liars can choose to be all of one node's partners. Each node draws two more links for
  itself, and dials anyone once it is starved. That is weaker than eight random draws. It can cost the victim
  a minute, never an answer, and a test plays it.
- **It suits about 210 to 510 members.** At 1,000 it would take 34 links a node, 1.4 times those at 250, and the
  period there is set by bytes and not by hops. So larger fleets stay random.

## What went wrong on the way

- **Blame outlasted its cause.** A crowded start or rejoin put blame on honest partners for 60 s. In a random
  graph the next-best route is as short, but here it is a hop longer: 3% of pairs. First blame now lasts 15 s.
- **No room for returning partners.** A node at its cap dropped a link in use for each one that came back.
  With room for half its partners, the slowest proposal of a rejoin went from 8.0, 6.8, 5.2 and 6.1 s to 6.1,
  5.6, 6.4 and 5.6.
- **An old storm, which these trials brought to light.** For 15 s after a start or a rejoin every node sent up
  to 90 wants a second. We first blamed late events that nobody needed, and stopped those from steering repair,
  which changed nothing. The cause was vessels. One was so busy answering that it never got to its own old event,
  which nobody else held, so none of its later events could be read. A node now serves its own events whatever
  its budget says. Wants fell from 31 kbit/s to 0.7, and packets from 410 a second to 199.

## Not built

Reseating the plane over the survivors of a cut. It would rewire the whole fleet just when nine are to spare,
and again at the heal.
