# What a round takes above its two hops

**The problem.** With bids, 480 real processes gave a calm p50 of 4.7 s (seed 795481889, one run of 70 s, 27 of 32 cores busy). After the first ten seconds nearly
every lockout took 3.8 to 5.3 s. That is three rounds, a crossing of the grid and a wait of up to one round, so the p99 is five rounds. A round took 0.96 s, and its two hops are 0.60.

## Where the other 0.36 s goes

The round trip and the flushes were measured in that run. The rest is reckoned from rates and prices, and was not traced.

| | ms |
|---|---|
| Two hops | 600 |
| A wait for the tick after each, and queues. The nodes measured a round trip of 700 | 100 |
| Sending to 42 neighbours, twice. A vessel's uplink takes 105 for its beat, and a relay's 30 for its line | 60 to 135 |
| The slowest flush of a line of 24. All 480 flush to one disk at once: half of the saves took under 12 ms, and a tenth over 165 | 100 to 200 |
| Three checks, and signing. On 0.06 of a core they take 110 | 7 |

So a round is as slow as each line's slowest member, though a quorum needs only two in three.

## What was tried

All are **simulated**, on one seed: `measure --nodes 160 --rate-percent 58 --uneven-disks --cores 0.12`, with a third then faded to 200 to 450 kbit/s.
Each cell has about a hundred lockouts, so a p99 is one of them, and those of the fade differ by luck more than by design.

| | Calm round, s | p50 / p99 | kbit/s | Checks a second | Faded p50 / p99 |
|---|---|---|---|---|---|
| As it was | 0.88 | 4.09 / 5.06 | 139 | 5.6 | 4.56 / 5.74 |
| **Lines on trust** | 0.88 | 4.00 / 4.72 | 140 | 3.5 | 4.50 / 6.03 |
| A tick of 10 ms while a line or a quorum is filling | 0.86 | 4.00 / 5.20 | 140 | 5.7 | 4.86 / 8.87 |
| A line leaves without its slowest quarter | 0.83 | 3.93 / 4.74 | 167 | 7.8 | 4.62 / 7.75 |
| All three | 0.77 | 3.77 / 4.28 | 179 | 4.6 | 4.48 / 8.72 |
| All three, but the last two only among wide links | 0.79 | 3.66 / 4.40 | 180 | 4.6 | 4.54 / 7.28 |
| And candidates carry a bid that came too late | 0.79 | 3.66 / 4.40 | 180 | 4.6 | 4.56 / 6.65 |

On 0.05 of a core, trust alone took a calm from 4.36 / 5.05 to 4.12 / 4.70, and the other two added nothing (4.10 / 4.77).

- **Lines on trust.** A relay's check served only to name a forger. Now a node whose total fails turns wary for an hour, and its relays check again. It does not
  search the lines for the fault, since a third of forgers spoil them all and that would be 80 checks. So liars can bring back the old cost, and spoil one round an hour. With 21 forgers among 64 the p99 was 5.2 s.
- **Leaving early** costs a second sum of every line, and a fade has no bytes for that. It also leaves a quarter of the fleet out of each list, so a read in a large fleet now draws a marker as well.
- **Markers** were 38 messages a second at each real node in a fade, since faded members are never listed. Their second hop now goes only to those who will soon list or stand. Simulated, they fell from 2.4 a second to 0.3.
  That went in together with trust.
- **A cheaper check.** It has one Miller loop for all its pairings, remembers a round's bases, and saves a pairing if there is one body. Real, 480 signers of one body now take 1.1 ms and of five 1.7. The old code took 2.4 for one body, but on another day and a busier machine: signing, which is unchanged, was then 30% slower too. The simulator still charges the old price.

## Leaving early lost on real processes

480 **real** processes on one quiet 32-core machine, in turn, as p50 / p99 and cores for each node. Both have lines on trust. 9c251d2e has the other two as well, and they are now removed.

| Scenario, seed | afbd9edb | 9c251d2e |
|---|---|---|
| `steady`, 2181838967 | 5.3 / 7.3, 0.053, on a noisy host | 5.3 / 6.3, 0.052 |
| `steady`, 995624848 | 4.8 / 5.9, 0.045 | 5.2 / 6.1, 0.052 |
| `fade-third`, 1692511415, calm | 5.0 / 6.2, 0.049 | 5.4 / 9.4, 0.055 |
| The same, faded | 6.7 / 10.1, 0.051 | 6.6 / 10.1, 0.051 |

**The account at the top is wrong in its last row**, and the simulations gave each node too much processor. All 480 do each step of a round at the same moment, on 32 cores, so a millisecond of the voting thread
is 15 of waiting, as on a gateway. That thread took 33 ms a second, of which 12 were BLS and 9 were packets, in the kernel, QUIC and the shaper. So processor alone could explain the 0.36 s, and the slow saves too. We have not traced it.

To reach a p99 of 4.5 s a round must take under 0.88 s, so the work between a packet's arrival and the next beat must about halve. One direction of the grid in a calm would halve the rounds' packets. That is untried.

Two more gave nothing in simulation. Checking a round's remaining lines in the lull, before its lists need them, gave 4.27 / 4.95 and 4.30 / 4.87 against 4.35 / 4.95 and 4.26 / 4.81, on 0.04 of a core.
It is kept as [a patch](checks-in-the-lull.patch) on ea129dc7. Bids that left 10% or 20% of a crossing later took the p99 from 4.20 to 4.74 and 5.88.

## Reckoned, and not built

- **Sending a beat before its flush**, under a fence that was flushed a round earlier. After a blackout nobody could then sign that round, and the fleet would halt.
- **Flushing a beat before its quorum has come.** A beat cites a list, which comes no sooner than that quorum. It would save half a flush a round, and unsettle the argument for restarts.
- **Latecomers by rows alone.** Columns would then look like failing feeds.
