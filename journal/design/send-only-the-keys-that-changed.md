# Send only the keys that changed

> *Partly superseded.* Patches stand. Deputies gave way to [a cursor, and no queue](a-cursor-and-no-queue.md).

## The problem

An update should show on every connected node within 15 s. In a steady fleet of 480 it did, in 5 s.
In four cases it did not: a rejoin (38 to 60 s), a tenfold burst (over 60 s), a fleet of 48 with a busy
vessel (over 60 s), and a vessel with brief links, whose own state never got out.

The first two had one cause. A run costs all that was written, and pages cost 64 cells for each one
that changed, at about 14 bytes a cell. Nothing cost just the difference. The last two had another:
every neighbour took its own copy from the vessel.

## The choices

**A patch: the cells that changed, under the same signature.** Each cell already says where it was last
written, so any holder can make a patch from any earlier place, at about 5 bytes a key. The receiver must
still arrive at the signed hash, so nothing new is trusted. The price is history: a patch leaves a gap that
only the author can fill. So a patch must be a fifth shorter than the runs to take their place.

**Under overload, wait and then patch.** 50,000 updates a second are about 2 Mbit/s as runs. But they fall on
150,000 keys, and all of those once in ten seconds fit the link.

**A deputy.** An author that can't afford a copy for each neighbour gives one to a wider neighbour, and it
flows down that one's feeds. This needs no new routes, and costs one hop.

We put three others aside on paper. A longer tail of runs helps a short cut only, and no burst. Showing a
fresh value before its author's earlier ones would need a signature over something less than the whole state.
And [giving the link back to telemetry](losing-packets-and-neighbours.md) would slow decisions again.

## Figures

All are the p99 age in seconds, from single runs. Other changes landed between these commits, above all
to the mesh.

**120 real processes** on geo, seed 1. The phases were 45 s at twice the load to define the keys, 15 s steady,
30 s of burst, 15 or 30 s after, 37 nodes cut off for 60 s, and 50 s of rejoining. A phase has only 75 to 300
probes, so its p99 is nearly its worst.

| | Defining | Steady | Burst | After | Rejoin | kbit/s in the burst |
|---|---|---|---|---|---|---|
| Runs and pages only | 7.9 | 3.1 | 60+ | 53.0 | 12.9 | 1,322 |
| Patches, with the old ration (never committed) | 13.2 | 3.7 | 19.5 | 10.4 | | 1,210 |
| The ration mended, and 30% of the link (51dcc5c) | 13.8 | 8.1 | 12.8 | 9.9 | | 880 |
| 35%, and relays patch too (37e3b7e) | 10.5 | 3.3 | 11.1 | 8.2 | 3.5 | 986 |
| Shorter new keys, and the rest (34a0d86) | 3.3 | 2.6 | 11.1 | 7.4 | 4.0 | 994 |

The p99 to final in the burst was 4.9 s in the first row and 4.2 s in the last.

**480 simulated nodes**, `freshness rejoin --seconds 20`. This is harsher than the benchmark: the fleet has only
just started, and is still defining most of its keys. The old code's run had not ended after an hour.

| | Before the cut | Apart | Rejoin, p50 / p99 | Among those who stayed | p99 to final in the rejoin |
|---|---|---|---|---|---|
| 51dcc5c | 18.9 | 19.7 | 8.8 / 27.6 | 10.6 / 30.1 | 6.0 |
| Pushes before replies, returning neighbours last (f580637) | 34.1 | 26.0 | 5.6 / 29.2 | 6.1 / 28.3 | 6.0 |
| Shorter new keys, short queues for the returning (34a0d86) | 19.9 | 13.6 | 4.2 / **22.5** | 4.8 / 23.5 | 6.0 |

The second row helped the median and not the tail, and we don't know why it was worse before the cut.
`freshness burst --seconds 60` at 34a0d86 gave 5.3 s steady, **22.6 s** in the burst (p50 8.6) and 12.1 s in the
30 s after. The burst took 1,260 kbit/s, which is over the limit of 1,200, and the p99 to final stayed at 4.9 s.

480 real processes at 51dcc5c gave 26 s in the rejoin and over 60 s in the burst, in a run that was invalid
because its machine was overloaded. [The figures before sums](figures-before-sums.md) are of the code that came of it.

**A busy vessel among 48**, simulated (`freshness steady --nodes 48 --busy-vessel`): 34.0 s before, and 4.4 s at
51dcc5c.

**Brief links**, 24 real processes at 51dcc5c (`brief-links.toml`): every node held the vessel's three days 73 s
after the first heal, which is in its second turn. Before, five turns were not enough. The vessel itself held
everyone's only after 334 s. In so small a fleet an author has 12,000 keys, too many for one patch.

## What went wrong

1. **Patches alone left the burst at 30 s**, at 120 real nodes with most keys still new. An author that waits
   out its ration looks quiet, so we suspected probes of pulling what was about to be pushed, and stopped
   that. It gained little. Only counting the bytes by kind showed the rest.
2. **The ration let through a third more than its share.** It read its averages just after decaying them. It
   also noticed a burst only once relays were a megabyte behind, and then receivers refused the pushes that
   came in a bunch, and pulled them again. With all three mended, nothing was pulled in the burst.
3. **A relay with twice its share of subscribers stayed 8 s behind**, in a test of ten nodes. It now puts one
   patch in the place of those that wait, which made that 3 s.
4. **Much of the first minutes' bytes were the names of keys.** Each was spelled against the key before it,
   but instruments first report in any order. Against the most alike of the last 64, pushes at 480 fell from
   65 to 54 kB/s. The benchmark is short enough to lie wholly in those minutes.
5. **We guessed that at 480 pulls were outrunning pushes**, and keeping authors quiet. The cure (4048778) is
   still in, but the duplicates did not fall.
6. **120 nodes were a poor guide to 480.** We tuned there, since it was quick, and every phase was under 15 s.

## What limited it then

At 480 the late updates are mostly between nodes that never left, and some relays have full uplinks. Telemetry
takes the feeds that were chosen for decisions. Those are short and not even: in a rejoin the 330 relay for all
480, decisions go first, and half of the platforms had over 300 kB waiting (f580637) while vessels had none.
A subscriber could not leave a feed that was merely slow. We tried that next, and
[it was not the cure](fresh-on-a-full-uplink.md).

We did not cut the steady bytes. Signatures are a quarter of them, but the wait between runs holds those at 160
a second at any size up to 1,000.
