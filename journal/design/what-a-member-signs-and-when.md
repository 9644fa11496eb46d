# What a member signs, and when

## The problem

The rule of lists leaves to the node when a bid or a candidacy leaves, for which round, and with what. Cargo that is
early wastes time. Cargo that arrives just as members sign has a close election, which holds up everyone for two rounds.

All figures are **simulated**, by `measure`: 480 members on geostationary links with 0.06 of a core each, 200 decisions
a minute and no full load of telemetry. Each is one run of seed 0, with 60 to 200 decisions unless it is a rush. So a p99
is the worst decision or two, and in a fade it moves by seconds between runs. *Faded* is a third of the links at
400-900 kbit/s, with 3% loss in bursts.

## Where it ended

Seconds to final, as p50 / p99, at about 859a2acf.

| | With bids | Without | The model's p99, with and without | Goal |
|---|---|---|---|---|
| Calm | 4.17 / 4.84 | 5.34 / 5.96 | 4.6, 5.5 | 4.5, then 4: **missed** |
| Faded | 5.26 / 8.45 | 6.66 / 9.46 | 5.3, 6.4 | 1.4 times calm: **missed**, though the p90 is 6.1 |
| 100 a second, 2,052 in all | 5.79 / 7.22 | | 6.6 | 7: **missed**. The slowest are from its first second. |
| 150 from one vessel, at c340d526 | 6.13 / 7.04 | | | 10 |
| Low orbit, 0.25 of a core, at b682a6fd | 0.96 / 1.11 | | | 1.3 |

Bids gain 1.2 s in a calm and 1.4 s in a fade. In a calm they cost about 15 kbit/s.

## Where a calm's time goes

| Step | Seconds | Of which flight |
|---|---|---|
| Two flushes, and the bid crosses the grid and is checked | 0.8 | 0.6 |
| Margin, and error in the forecast | 0.1 to 0.2 | |
| Waiting for a round to begin | 0 to 0.91 | |
| The beats that cite it | 0.91 | 0.6 |
| The list of those, beside the next round | 0.91 | 0.6 |
| The beats that cite that list | 0.91 | 0.6 |

So the worst is about 1.0 s and four rounds, and at most 0.2 s of that is left to gain by timing. A p99 of 4.5 s needs a round
of 0.86 s, and 4 s needs 0.75. With free computing a round took 0.76. The difference is checks of signatures, in series: a
relay's of its two lines, and then a member's of the round.

In a fade a round takes 1.13 s. The tail is the one bid in a hundred that under two thirds cite: it loses, and a candidate
carries it three rounds later. Not tried: no bids from faded links, and a second copy of their bids.

## What was tried

Where one run had several changes, the gain of each is read from a trace of its rounds, and that is said.

| Change | Before | After |
|---|---|---|
| A bid's margin, as a share of a crossing: 0.35, 0.15 and 0, each by itself | | Calm p50 4.43, 4.26 and 4.21. Faded p50 / p99 5.5 / 6.8, 5.6 / 9.4 and 5.0 / 5.9, which is mostly noise. |
| So 0.05, growing by up to 0.45 as rounds lengthen | Faded 5.32 / 8.67 | 5.26 / 8.45. No clear gain. It was kept since most close bids in the traces had left under 1.1 s ahead. |
| The forecast goes by the quickest of three rounds, and not a running mean | After rounds slowed to 8 s, bids were a round early for 20 rounds | It has caught up in three. |
| Candidates leave out what is in a bid | Lists and cargo 48 kbit/s | 33 |
| Attestations are checked just after signing | Two rounds in twelve took 80 ms longer, by the trace | 20 to 80 ms. It costs two packets a second. |
| Lists carry proposals only when the oldest has not moved for ten rounds, a congested node carries nothing whole, and a thin one with a backlog does not sign | 100 long lockouts from behind 96 kbit/s: over 120 s | 69 s, for the three together |
| A burst is entrusted, on a stream, and the author's own pushes take half of its link | 11.9 s, when those took all of it and the packets were lost behind them | 7.0 s. With no sponsors, sending alone is reckoned at 13 s. |
| A mention has 3 bytes and not 14, and a reader fetches only the proposals that it lacks | Rush 7.65 / 14.67 s at 772 kbit/s. Many candidacies were cited by under 400. | 5.79 / 7.22 s at 428, for the two together. Answers fell from 184 kbit/s to 0.3. |
| A period of 250 ms at 480, not 294 | Low orbit p99 1.11 s at 595 kbit/s | 0.99 s at 673. Not kept. |

## An idle fleet

It makes a round every 3 s. A bid that can arrive before the rest ends is for the round *before* the frontier, and ends the rest
itself. At 36 members a lone proposal then takes 2.7 s, against 3.3 s in a busy fleet.

## Markers

They are not signed, since a false one proves nothing. Each neighbour has its own places instead. That is also why others'
markers never make a member stuck: liars could give each member its own, and keep the whole fleet patient. Every list and
candidacy carries fresh markers, and one needs only to be cited, not ordered. This is argued, and no search has tried it.

## Wrong guesses

- **A rest could be the period less what this node measures a round to take.** A member that signs late measures a short round, rests longer, and stays late. An idle fleet of 36 split into groups 0.7 s apart.
- **An author that stops at half of its share is never found over it.** Six that burst at once each thought itself alone. All were turned away, and most candidacies were cited only by their authors. Pools now bear six whole bursts.
- **The oldest proposal is the one that has been here longest.** If its author's turn takes another first, a moving backlog makes members stuck. It must be one that is next in turn.
- **A relay need not pass on a note that it has already.** It may have had it from a bid that went no further. When bidding closed, the slowest proposal took 20 s.
- **Candidates should stand as soon as an epoch has a list.** That comes late, and round 2's election was close. Candidates now begin at round 3.

## What is left

Backlog travels whole, and only a head's counts: at most 7 kB a round, and about 2 kB from a vessel in a small fleet. Before,
every author added its own. So long backlogs at several members on narrow uplinks are still slow: 5,000 of 630 bytes had 680 ordered in two minutes.
