# Mending the round that a cut tears

> *Superseded* by [sums along a grid](sums-along-a-grid.md).

## The problem

The p99 of a run with a cut is set by the dozen proposals that the cut catches in flight. They took up to 9 s, where
4.3 is usual. [Bids](bids.md) did nothing for them, and asking for lost events sooner had failed twice.

We logged when each member signed, what it cited, and who cited each bid. A cut costs in three ways.

1. **The torn round takes 2.4 s.** Every pair of members has one short route, and a third of those run through the
   dark. So every node lacks a different third of the round, and so does whoever it asks. It needs 321 of 330.
2. **Its bids lose.** If the dark had just signed, two thirds of 480 is a quorum, and half of the fleet signs the next
   round on what it has. No bid is then cited by 321. The next head orders them, a round or two later.
3. **The next round is slow too**, since new routes take a second to be right.

Each earlier attempt had mended one of the three, and one of the others took the gain.

## The idea

A round's events come in one wave. A third of a round trip after it begins, a node knows how much is missing, and how
much usually is. If the difference is large, the round is *torn*, and the node does four things (`node/src/gossip/tear.rs`):

- It asks for each missing event from four feeds that have brought others.
- It signs nothing until they have had time to answer.
- It sends each bid that it holds, whole, to a third of its neighbours.
- It asks ahead for the same authors in the next round, so that their events are passed on as they come.

Safety is untouched: a node only asks for more, and waits longer.

## The numbers

Simulated at 480 with decisions alone, with 150 cut off at a different moment of the round in each of 12 seeds. The p99 is
of about 370 proposals, made within 7 s of the cut. "Slowest" is the mean of each seed's slowest. Differences of 0.3 s are noise.

| | Torn round, s | The next | p99 to final | Slowest |
|---|---|---|---|---|
| Before (b976cc4) | 2.43 | 1.76 | 9.2 | 8.4 |
| Nothing relayed to silent neighbours, and no replay of rounds that are over | 2.44 | 1.65 | 9.9 | 8.2 |
| …and asking, waiting and asking ahead | 1.95 | 1.85 | 8.2 | 7.3 |
| …and spare copies of bids | 1.96 | 1.69 | 6.7 | 6.4 |
| **…and no waiting for a full packet while few are to spare (4ccdfac)** | 2.06 | 1.63 | 7.2 | 6.7 |

The last change shows no gain at the cut. We kept it because it takes 0.2 s off the median for as long as the cut lasts.

On real processes under full load, two fleets of 480 on six machines each were cut five times. The slowest proposal around each
cut took **5.7, 7.4, 7.9, 6.0 and 5.7 s** with mending, and **8.6, 9.0, 8.9, 7.0 and 6.2 s** without. That was before the spare bids. With
them, ten more cuts gave 8.3, 5.7, 5.3, 5.6, 5.1, 5.7, 6.8, 7.0, 7.5 and 5.3 s. So the mean fell from 7.9 s to 6.2, and a bad cut is still possible. The heals were about as quick
with mending as without. Among 80 nodes that we watched, none took a round of steady running for torn, though up to half did so once at each heal. [The figures before sums](figures-before-sums.md) are of the code that came of it.

## What we got wrong on the way

None of these was committed.

- **Waiting on a false alarm causes the next one.** We first called a round torn if a few feeds had brought much less than the rest. Nodes
  that waited were late, their lateness looked like a tear to others, and a healthy fleet stayed in that state: its median went from 3.4 s to 4.0.
  Demanding a feed that brought nothing was stable, but over half of the nodes then missed a real tear, and the gain was gone. What works is
  to compare with the node's own recent rounds, and to stay out of it unless those were clean. A fleet that is out of step is left to ordinary repair.
- **The scale model flattered us.** There an early version took the slowest from 6.9 s to 5.7. At full size a like one went from 8.1 to 7.8.
  Nodes there have three times the events on only twice the link. We moved all trials to 480.
- **Without asking ahead, the next round lost what the first had won**: 1.96 and 2.15 s, for 2.51 and 1.51.
- **We blamed full uplinks** for rounds of 1.5 s in the ten seconds after a cut. There was waste. A quarter of the relaying went to the dark, and new
  feeds replayed 1,200 events to a node that needed about 150. Ending both saves a sixth of the bytes, and almost none of the time. Sending second
  copies only when the link had room changed nothing either. Those rounds simply take three hops.
- **We expected the asking to save the bids.** It leaves one event in a hundred missing, and with nine to spare a bid can bear that. Yet bids were missed
  by 10 to 45 of 330. We think that they came but could not be read, their proposals having been lost on the same dead feeds. Copies sent whole cured it.
- **Letting a node pull more telemetry just after a cut** was tried in five of those ten cuts. The oldest update was 5.1 to 11.9 s old with it, and 6.3 to 10.4
  without. In the half minute after a heal from these short cuts, the p99 age was 7.6 to 14.5 s with it and 9.4 to 16.0 without.

## What it cost elsewhere

All our trials were at 480 on geo. The final runs showed that other fleets had got slower, with no cut at all. The comparison's
simulated fleet of 250 (`compare/`, decisions alone, three seeds) puts it down to this change:

| | p99 to final, s | kbit/s out |
|---|---|---|
| Before (b976cc4) | 3.74, 3.76, 3.81 | 279, 276, 276 |
| With it (4ccdfac) | 4.50, 4.53, 4.49 | 311, 299, 304 |

On real processes, between 2fba273 and 6d2f0a7, the worst p99 went from 3.8 s to 4.4 at 120 nodes, from 3.9 to 4.3 at 250, and from 7.6 to 12.4 at 480
on geo2. 
It was the false alarm again, in a milder form. A round was torn if it lacked 8% more than usual, and among 250 a few lost packets and late signers make that. A
handful of nodes waited, a hundred found the next round short, and so on until they were all disarmed, about once in twelve rounds. A real cut takes a quarter or more, so the
threshold is now 20% (c82a6f3). Simulated at 250, with two seeds:

| Threshold | p99 to final, s | kbit/s out |
|---|---|---|
| 8% | 6.37, 4.48 | 319, 314 |
| **20%** | 3.80, 3.85 | 296, 294 |
| Never | 3.80, 3.85 | 296, 294 |

At 480, the slowest proposals of six simulated cuts then took 5.6 to 8.2 s, and 6.7 on average, as before. [The real runs](figures-before-sums.md) are few.
A round that a cut only grazes is no longer mended. We should have tried a second size from the start.

## Not built

**Erasure coding.** Each node could send its neighbours random sums of the events that it holds, and any 150 of those would fill any 150 gaps,
with no round trip. By our arithmetic it gains little. The sender cannot know which neighbours are alive or which is worst off, and a round waits for the
worst off. Enough for them is about 90 kB from every node, which takes as long to send as a question takes to arrive. And one liar's sum spoils all the rest.

## What is left

A cut still costs the slowest proposal about 2.3 s: 0.9 in the torn round, and the rest in three rounds of three hops. A cut that comes while the
fleet is already out of step, as in a rejoin, gets no mending. Nor do fleets of over 650, whose rounds are too heavy to ask for four times.
Liars who are many nodes' feeds can fake a tear in two rounds out of every six, at about 0.7 s each.
