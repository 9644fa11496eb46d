# A ceiling on the downlink

> *Superseded* by [measuring the link](measuring-the-link.md).

## The problem

A node's traffic may be 1.2 Mbit/s each way on average, and 1.7 at the busiest. [The return after three days](three-days-dark.md)
kept to that over two minutes. But in one span of 28 s the mean was 1,253 kbit/s, and in another one downlink seemed to carry 1,807.
Nothing failed, because the lab had no such check. It has one now, over every half minute, a second apart.

The budget holds each uplink to 72% of its rate, so the busiest sender was never in doubt. Nothing held the mean: pulls filled
every downlink to 70%, and kept 15% of it whatever else came.

## What the counters showed

We counted what each of 480 real processes received, by kind of message, with counters that were never committed. This is the first
half minute of the return, in kbit/s. The wire adds a tenth or so.

| | Events | Pushes | Pulls and probes | Notes and offers | Headers | The rest | In all |
|---|---|---|---|---|---|---|---|
| A node that stayed | 494 | 196 | 183 | 100 | 143 | 43 | 1,159 |
| One that returned | 471 | 75 | 118 | 90 | 134 | 139 | 1,027 |

- **Most of it is not asked for.** Without a single pull, a node that stayed would take in nearly 1,000.
- **The backlog cost about 175** for two minutes, in events, offers and copies, just when observed state needed the room.
- **Most of the notes were a roll call that nobody would answer.** The dark nodes had started during the cut, and all called
  as soon as they had routes to a quorum.
- **The 1,807 was of a restarted node, and of much less than 28 s.** The report divided by the time for which the process had been metered. Such a
  node does fill its link for ten seconds, with rounds.

## The choices

What one node pulls another sends, so a bound on every downlink bounds the mean both ways.

- *One ceiling for all, at the fleet's mean.* It is the simplest to argue. But history would get 270 kbit/s, and need 45 of its 60
  minutes. We worked that out, and did not build it.
- *Two ceilings.* A node that kept voting pulls only while its downlink is under 47% full, and one that was away under 62%.
  While rounds are made the second kind are under a third, so the ceilings average 1,040 kbit/s at most. We built this (`pull/headroom.rs`).

A node whose last half minute is over its ceiling pulls only a trickle, of 4%, until it has paid that back. History fills to 70%
as before, but only after observed state. The backlog has 48 places a round and not 80, and is offered more seldom while its
holder is pulling. A node puts off its roll call for 20 s if a neighbour claims to be ahead.

| 480 real processes, one run each | Worst half minute, mean / busiest | Observed state held | Update age, p99 | Brief link: live, observed state |
|---|---|---|---|---|
| 2fba273, in fixed spans of 28 s | 1,253 / 1,807 | 68 s | 30 s | 18 s, 195 s |
| Short past, before the change, on busier machines | not measured | 90 s | 40 s | 18 s, 187 s |
| Short past, two ceilings (never committed) | 1,147 / 1,546 | 94 s | 40 s | 74 s, not in four turns |
| Short past, and paying back, and 48 places (ed58426) | 1,135 / 1,529 | 98 s | 52 s | **134 s**, 208 s with its link left up |
| Full past, and history waits, and turns (860b036) | 1,119 / 1,488 | 102 s | 51 s | 76 s, 198 s |
| The whole run (6d2f0a7) | 1,101 / 1,468 | 103 s | 45 s | 77 s, 194 s |

The three before the last were stopped early, with no time to settle, so they show only these figures. An ordinary rejoin after 90 s apart, with
the two ceilings, had 1,093 / 1,435 and an update age of 9.9 s, against 9.3 to 11.5 before.

## What went wrong

1. **We blamed offers for the roll call**, and had current nodes decline offered words. Nothing changed: the words were being pushed.
   Putting the call off cuts them by two fifths. Nodes that have no neighbour across the old cut yet still call.
2. **Paying back let history jump the queue.** When pulls fell to their trickle, history saw a free link and took it.
3. **The brief link lost at both ends.** Rounds fill nearly all of its 20 s. With 15% for pulls on top, its modem dropped
   packets and it was not level in time, and yet 15% was too little to finish. Now decisions have the link for the first 100 s,
   and pulls are then sure of 30% for 200 s.
4. **We hoped that a gentler catch-up would make updates fresher.** It does the opposite.

## What limits it now

- **Update age in that return is far over its 15 s, and worse than it was.** An update shows only on top of its author's state. A node that
  stayed lacks about 6 Mbit of that, and one that returned 21. Under the ceilings this takes over a minute. We chose the budget.
  Deferring the whole backlog might win back 20 s, and we did not try it.
- **The ceilings bind only what is pulled for observed state and history.** Live events, pushes and a node's catching up on rounds have paces of
  their own, and pulls make way for them. An ordinary rejoin shows that these alone come to about 1,000 kbit/s.
