# Push what is fresh, pull the rest

> *Superseded* by [a cursor, and no queue](a-cursor-and-no-queue.md).

## The problem

Every node takes all 5,000 updates a second, from 480 authors, over a 2 Mbit/s link that decisions
need first. A signature costs 64 bytes and tens of microseconds whatever it covers, and a packet
likewise. After a cut, two dozen neighbours that each keep to their own uplink can still bury one
downlink.

## The choices

**Wait, so that a signature covers more.** An author releases a run every 3 s at 480 members, and a
relay works in beats of 0.5 s. Both are derived from the size of the fleet, so that each node checks
about 160 signatures and sends about 48 pushes a second. Simulated, an update's age elsewhere was
p50 2.8 s and p99 4.8 s. On 480 real processes it was 2.9 s and 5.3 s.

The first version (`eacc860`) scaled the beat with the number of authors alone, so 24 nodes had beats
of 60 ms. The second tried a floor of one second for every fleet. That failed the flood test's bound
on a modest author's delay among six nodes, and was never committed. The beat now follows the number
of neighbours, which is what packets depend on.

**Compare only what is quiet.** Under load two nodes never hold the same, so a digest of everything
always differs, and a list of all authors is 14 KB. But an author that is being pushed shows its own
gaps. So a probe compares exact snapshots only for the others, in about 300 bytes.

**The receiver pays before it asks.** Nothing large is pushed. Each request names the most that it
may bring, against a window that is a share of the receiver's downlink.

## What went wrong, in order

The real runs are `scenarios/observed-faults.toml`: 100 processes on geo at full load, a three-way
split, and `kill -9`. All promises held in each. They are single runs with one seed, on a machine that
was busy with other work, so only large differences mean anything. The simulated figure is for 31 of
100 nodes cut off for 90 s.

| Commit | Real: digests equal after writes stop | Real: p99 age after the heal | Simulated: current after, busiest second |
|---|---|---|---|
| `9116728` | 178 s | 43 s | 71 s, 1,602 kbit/s |
| `6a7822c` | 36 s (invalid: the emulator lagged) | 40 s | 28 s, 1,851 kbit/s |
| `d88670f` | 58 s | 55 s | 31 s, 1,521 kbit/s |
| `ec8ac06` | 56 s | 53 s | not run |
| `99fa1cc` | 20 s | 30 s | not run |

1. **Two nodes moved on once every 12 s**, which is the patience for one request. So that a liar
   could not always be the one asked, an author had to try its oldest lead first. Every author then
   queued behind one neighbour that would not answer. No test had a silent neighbour with many
   authors; one does now. At 480 nodes this left digests unequal minutes after the writes.
2. **Nodes that returned together fetched each other's snapshots.** One that has just taken pages has
   no runs to give, so its neighbour took its pages, and then another's slightly newer ones. A node
   that is only a little behind now tries three neighbours for runs first. With the first fix, that
   took a returning node from 5.2 MB to 2.7 MB (simulated, live traffic included).
3. **Replies came in bunches**, up to 1,851 kbit/s in one second. Allowing one second of the rate on
   its way, in place of one and a half, cured that and made real catch-up slower. The guess was that a
   few slow replies held the window shut, so a request now stops counting after 1.5 s. The next run
   was much better, but its disk was quieter too (p99 to save 0.7 s, against 5 s).
   It dropped no packet at any downlink.
4. **A vessel that wrote 300 updates a second fell minutes behind.** Pushing to 24 neighbours filled
   its uplink, and the replies that would have mended the gaps came last in line. Now an author
   pushes to as many neighbours as a third of its uplink pays for, and replies are never starved. On
   the same seed its fleet settled 6 s after the end, where it had taken 80 s.

With 150 of 480 cut off for 90 s, every simulated node was current 33 s after the heal, and the
busiest second into any was 1,477 kbit/s (`d88670f`).

[Patches and deputies](send-only-the-keys-that-changed.md) have since replaced the cure in 2, and most of that in 4.

## Still open

A fleet of 1,000 real nodes that was loaded before it had finished starting stayed congested for the
whole 150 s, with updates 38 s old at the median. Started properly, it had p50 4.8 s and p99 8.3 s.
Pulling a small run costs about three times what pushing it does, which could keep a congested fleet
congested. `ec8ac06` pushes such runs on, and gives catch-up less of the link in a larger fleet. That
is reasoning: the overloaded start was not run again.
