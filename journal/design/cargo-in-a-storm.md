# Cargo in a storm

Figures are simulated, with no telemetry, unless they say otherwise. Times are seconds to final at the proposer, pooled over the seeds named.
The voting rule is unchanged, and so is every message. Only the scenario `hangover` has run these changes on real processes.

## The problem

A fleet is slow when its quorum needs members whose modems TCP has filled. We call that case *Tight*:

```sh
measure --nodes 100 --rate-percent 58 --uneven-disks --cores 0.022 --warm-up 3 --seconds 0 --seed N \
  --fade 0.33 --kbit 400-1500 --burst-loss 0.02 --downloads 2 --uploads 1 --dark 14 --fade-seconds 50
```

*Overlap* is `--nodes 160 --rate-percent 58 --uneven-disks --cores 0.025 --warm-up 4 --seconds 16 --overlap 90`. *Mingle* is that fleet with 53 liars that mingle for 40 s.
`measure` prints the **floor**, which is what the links allow: four and a half rounds, each of two hops and the queues of the last member that a quorum needs.

## The result

Before and after have the same prices for BLS, those of 0.3.0. A run has about 170 proposals, so one run's p99 is nearly its worst.

| | Floor, p99 | Before: p50 / p99 | After | Each seed's p99, before; after | Rounds with a close election |
|---|---|---|---|---|---|
| Tight, fresh seeds 201-203 | 7.1 | 15.7 / 36.6 | **9.8 / 20.1** | 38, 32, 37; 20, 15, 20 | 17% to 3% |
| Tight, the seeds that we traced: 101-103, and after also 104 | 7.1 | 15.9 / 36.3 | 9.5 / 17.1 | 44, 34, 36; 16, 13, 24, 16 | 20% to 0% |
| The 25 s after Tight, fresh seeds, p99 | | 12.3 | 8.5 | | |
| Overlap, fresh seeds 111-112 | 7.3 | 11.0 / 47.8 | **7.9 / 26.1** | 37, 52; 14, 29 | 12% to 4% |
| Mingle, fresh seeds 111-113 | 3.0 | 19.9 / 30.0 | 14.1 / 27.6 | 30, 30, 27; 25, 28, 23 | 48% to 20% |
| A calm in Tight's fleet, seeds 101-102 | 2.8 | 4.9 / 5.9 | 4.9 / 6.0 | | None |

With the cheaper checks of sums that came in beside this work, the fresh seeds of Tight give 9.6 / 18.1: 17, 18 and 18.

The calm sends the same bytes, and takes the same processor. Tight sends 3% more. **The goal for Tight was twice the floor, and is missed.**

## Each step

These are of Tight, whose floor is about 7.1 s. The seeds differ between rows, and a p99 moves by 3 s from one draw to the next. The mean and the round are steadier.

| Step | Seeds | Mean / p99 | Round | Close |
|---|---|---|---|---|
| As it was | 101-103 | 17.4 / 36.3 | 2.96 | 20% |
| 1, 2 and 3 | 101-103 | 12.0 / 19.7 | 2.30 | 14% |
| And 4 and 5 | 101-103 | 13.0 / 22.1 | 2.38 | 14% |
| And 4, 5 and 6, with late asking | 101-102 | 10.9 / 18.2 | 2.24 | 7% |
| The same | 103-104 | 11.8 / 20.4 | 2.29 | 16% |
| 1 to 7, as they were kept | 101-104 | 10.5 / 19.7 | 2.11 | 9% |
| And 8 and 9 | 101-104 | 9.8 / 17.1 | 2.08 | 0% |

1. **A node's own proposal is never dropped**, and is repeated after 8 s. A full uplink used to drop its only push. Alone, the first half took an earlier study's p99 from 42.0 to 34.3.
2. **Listers hold out for a list that elects**, and their relays hurry. A list of a bare quorum fails on one member that missed the cargo. Alone, in that study: 42.0 to 32.6.
3. **A node that gives way to TCP stays in the grid.** Its estimate falls to about 150 kbit/s up, and 39% of faded nodes were guests at any time. Now 4% are. Alone, in that study: a p50 of 14.2 for 17.0, and no better p99.
   The node states the least rate that is not lean, so that its partners keep it. It leaves once it is adrift, or no list of eight rounds names it, which covers an uplink that alone is thin.
4. **The first hop of cargo goes twice.** A third of the faded authors' bids had reached only part of the fleet, since a full queue drops most of a burst.
5. **A relay forwards its line's parcel whichever way it came.**
6. **Slow rounds don't close bidding.** At 2.3 s a round, the usual load is a crowd of bids. Nobody now adds to seven, and the rest go in candidacies.
7. **A relay hurries the latecomers of a round that has fallen short**, and its waits leave out its own modem's queues. A quorum had been signed 0.7 s into a round, and nodes held it at 2.5 s. This takes about 0.15 s off a round.
8. **A node with one copy of a parcel passes it back to the relay that owed it the other.** Traces showed bids that a third of the fleet held for four seconds.
   Passing on went from neighbour to neighbour, one step in half a second. With step 5, one relay that has the bid brings it to all in two more hops.
9. **An author behind a full modem aims its cargo later**, by its two queues.

Steps 4 and 5 gained nothing by themselves, though fewer bids reached only part of the fleet. Step 8 needs step 5. We did not try 8 without 4, so step 4 may not earn its packets.
Nor did we measure 6, 8 and 9 each alone.

## What lost

[The patch](cargo-in-a-storm.patch) has these as switches, and the probe that traced each beat and bid. It applies to "Split the tidewatch crate into the daemon's and the clients' crates".

| Tried | Outcome |
|---|---|
| No bids while rounds are slow | Mean 11.9, and 23% close, on seeds 101-102. We did not trace why. |
| No bids from a node whose uplink has a queue | Mean 10.6 and 11.0 on two pairs of seeds, and 10-12% close. Faded candidates remained, and step 8 cures both. |
| Late asking: no want for a short round until most of the last round's time has passed | No quicker. It saved about 4% of the bytes and 3% of the processor, for one more timer. |
| Sending beats twice too | Nothing that we could see, beside other changes |
| Step 3 only while the estimate is over half of what the grid takes | It was in for a few minutes. Ten seconds of 100-400 kbit/s with TCP then made guests of 45 in 100, and the p99 was 10 s, not 5, a quarter of a minute later. |

**Our wrong guess** was that cargo came late because its authors aimed badly, or because it cited a list that readers lacked. The traces showed almost none of the second. Most of it had been sent seconds early, and lost.

## A faded node that falls behind

The slowest proposals were made at a few faded nodes, so we traced each node in a harsher Tight: `--kbit 250-700 --fade-seconds 80`. Two things held those nodes back.

1. **A node that stays in the grid had no room to ask.** It sends more than its estimate, by design, and gossip asked for nothing while the uplink had no room. Such a node was level with the fleet's rounds,
   and its order stood for 20 to 30 s for want of one candidacy. It now asks for lists, cargo and listed beats in any case. A lean node still waits for room.
2. **Beside TCP, a guest's estimate spirals down.** Behind another's queue the link delivers only what is offered, so each cut leads to the next. One node on over 250 kbit/s ended at 16, and stood still.
   [A floor](a-floor-behind-anothers-queue.patch) of three quarters of what was lately delivered there seems to help. We did not keep it: it had two seeds, and it changes the traffic of every thin link.

| Seeds 301 and 302 | p50 | p99 | Samples not live, of about 6,200 |
|---|---|---|---|
| Before 1 | 11.0, 10.6 | 28.0, 38.7 | 93, 125 |
| With 1, then for lean nodes too | 9.9, 9.8 | **19.6, 23.0** | 22, 42 |
| Before the floor, on an earlier base | 10.5, 13.5 | 35.4, 48.7 | 106, 130 |
| With the floor alone | 10.7, 12.4 | 28.9, 28.5 | 107, 123 |

With 1 as it was kept, and the other changes of this release, Tight itself has a p99 of 16.8, 13.7 and 15.8 s on the fresh seeds 311 to 313, over a floor of 7.1 s. We have no run of those seeds without it.

## What stands in the way

- A round of Tight takes 2.1 s. A calm's takes 1.05 s on this processor, and the modems' queues add 0.85 s. So four and a half rounds are already 9.5 s, and only cheaper rounds or a router that puts Tidewatch first can shorten them.
- The slowest proposals come in the storm's first ten seconds, while TCP overshoots, or at a faded node that falls behind. One close election then costs 4 s.
- On 300-600 kbit/s among 44 nodes, one run had a p50 of 13 s and a worst of 27 s. We did not trace it, and the story of TCP flows has Tight's weather.
- We did not build two sums for each line, nor one chain of rounds. Liars who mingle still cost over 20 s.

## What a sharp fault leaves behind

We gave 100 nodes 400 decisions a minute and free computing, and then one fault of 10 s. Each row is one run. The calm's p99 is 3.6 s.

| Fault | p99 of what is proposed 15-20 s after it | Bytes and processor are back after | Links a minute after it |
|---|---|---|---|
| A quarter crash | 4.8, and with the cure below **3.6** | 20 s | As before |
| Half fade to 100-400 kbit/s, with TCP | 4.9, and with the cure 5.2 | 35 s | As before |
| 30 are cut off | 5.9, and with the cure and others' changes 7.9, those who return included | 35 s | 3% more |

The last two columns are from before the cure. After each fault, bidding closed for 40 rounds. A returning node is handed all the proposals that it missed, took them for a rush, and said so in its candidacy.
A rush now counts only pending proposals that are dated in the last 4 s.

The fade still closes bidding, because a stalled round gathers a crowd of bids that their authors can't see. Closing for 12 rounds would end that sooner. We left it, since 0.3.0 closes for 40, and liars who heckle would get three times as many turns.

The crash later did the same, by another draw of the traffic: one stalled round gathered a crowd, and every decision took 4.5 s for 3.3 during the next 35 s. **A single crowd now closes only its own round**,
and a second within 40 rounds closes bidding as before. Liars who bid in crowds gain one round in each turn, or one crowd in 40 rounds with no closing. The stories of a third that heckle, halve or mingle still pass.

The lab's scenario `hangover` has all three faults. One run on 480 real processes, at 53d414e1 with seed 3983429561, **missed three of its six goals**. The p99 was 10.5 s after the crash and 10.6 s after the cut, where 10.4 s was allowed.
The first new verdict came 16.9 s after the squall, for a goal of 15 s. The squall's own p99 was 26.8 s. A minute after each fault, bytes and processor were as in the calm.

## What came up afterwards

**A vessel's burst overflowed its own modem.** `a_burst_from_a_vessel_is_final_in_seven_seconds` failed at 8.9 s. Of 150 proposals, 24 went as notes and the rest were entrusted. Twelve of the notes spread only by offers.
The vessel takes its idle uplink for 2 Mbit/s, and has a quarter of that, so we reckon that its second batch of notes met a full queue. In a fleet of over 25, a batch of more than a packet is now entrusted whole. That seed takes 6.1 s, and six fresh seeds 5.4 to 6.2 s.
Our wrong guesses were the repeat of step 4, and sponsors that already held what they were entrusted. Neither changed the figure.

**A false rush.** A proposal that was dated ahead counted towards a rush for as long as it was pending. So over 48 liars, or a candidate with a slow clock, could close bidding, which costs each decision a round.
A rush now counts only proposals that are dated within 4 s either way.
