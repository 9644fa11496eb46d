# What `live` means, at its two edges

## A node that has just been cut off

A node is live while it has evidence, at most 25 s old, that its order is current. The evidence is an
event of its own under a final head, which nobody can fake. But it is slow to lapse, and until it does
the console may say "No lockout" of a turbine that the other side has just locked out.

- **Shorten the 25 s.** Not built. An idle fleet takes about five rounds of 3 s to renew the evidence,
  so healthy nodes would flicker.
- **Go by routes.** Not built. They are hearsay, and churn whenever a large group leaves.
- **Give up the evidence when there has been no round for 5 s *and* routes reach no quorum.** Chosen.
  The signs can only deny. To be live again takes evidence made after them, so a link that flaps can't
  bring an old view back.

Seconds until the last cut-off node stopped saying `live`, simulated on geostationary links, one run each:

| Cut off | Before | After |
|---|---|---|
| 1 of 16 | 10.0 | 4.8 |
| 5 of 16 | 21.8 | 4.8 |
| 50 of 160 | not run | 9 |

In none of these did a node of the majority stop being live. The 25 s still bound the cases that show
no sign: a node that hears and can't speak, or one whose neighbours lie about their routes.

## A node that has just started

It is live once it holds the order. Observed state can take minutes longer on an empty disk, and a read
of it used to wait 5 s and then fail, though a live node is meant to answer everything.

- **Stay `catching_up` until observed state has come.** A crew would wait on telemetry for its
  lockouts, and a liar's false claims can stretch that to two minutes.
- **Answer from what is here.** An old disk would pass off old values as the fleet's.
- **Hold the read until it can be answered.** Chosen, with a limit of five minutes. `?stale=true` is
  there for a client that would rather not wait.

## Slow rounds

All figures are simulated. Evidence that the rounds carry is two to three rounds old, and two more after a close election. It lapses at 25 s, so nodes dropped out of live in rounds of 8 s, or of 5 s with close elections.

| Option | Outcome |
|---|---|
| Let evidence last longer when rounds are slow | Not built. It would call a view current that is over 30 s old. |
| Date later rounds by their signers' clocks | Not built. A shared step of the clocks would then make an old view current. |
| Prove that a close election is still open everywhere | Not built, since it fails on paper. A row with mixed votes here may be a verdict in a view with a forker's other beats, and that is just the row which holds up the order. |
| Draw markers every 3 s once proofs come 10 s old, and give pleas four times the bytes | **Built, and lost.** The figures are below, and [the patch](more-markers-when-pressed.patch) is kept. |
| **Echoes:** neighbours say, on the link, which round they have not yet signed | **Kept.** It needs no signature and no flush, but the neighbours must be a quorum. |
| Signed echoes from a whole large fleet | Not built. They grow with the square of the fleet. Added up along the grid they are one more round, and as slow as a round where queues are the cause. |

With echoes, seven nodes stay live in rounds of 15 s, and in rounds of 6 s with a close election in each. One that returns in rounds of 15 s is live within two minutes. Two stories that were expected to fail now pass.
A node pings only while its evidence is 15 to 120 s old, so a healthy fleet sends nothing more. Seven members on 64 kbit/s under two decisions a second still drop out.

The node's clocks assume that a current node has seen a recent round, so they ignore echoes. That leaves one danger: a node with a slow wall clock could take a lapsed proving for good.
So echoes count only while the node's time is provably within 50 s of the fleet's, which is what any current node is sure of. Our first limit on the age of the evidence was 60 s, and a node passed it as rounds of 15 s began.

**More markers** helped where links were idle, and hurt where they were full:

| | As it is | More markers |
|---|---|---|
| The tree of 36 with rounds of 4 s: samples not live of 1,044, two seeds | 53, 58 | 30, 34 |
| Tight on 250-700 kbit/s for 80 s: samples not live of 6,278, seeds 301 and 302 | 101, 43 | 186, 71 |
| The same: p99 to final, s | 36, 22 | 44, 31 |

Both columns have the wider pleas. The tree's far members get proofs that are 15 to 19 s old, once a round, so one late round makes them lapse. Only shorter rounds can cure that.

In a large fleet whose rounds are slow for its queues, a proof takes two crossings by any design. So we worked on [the length of a round in a storm](cargo-in-a-storm.md) instead.
