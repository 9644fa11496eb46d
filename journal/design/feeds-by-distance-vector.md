# Each author's traffic takes a tree that distance vectors choose

> *Partly superseded.* Telemetry still takes these trees. Events take [sums along a grid](sums-along-a-grid.md).

All figures here are simulated, on 600 ms links, from one run each unless it says otherwise.

## The problem

Flooding delivers every byte once for each neighbour, which is 24 times too many. So each node takes
each author from one neighbour, its *feed*. The usual way to pick it is Plumtree's: keep whoever
delivers first. We did not build that, for three reasons that come from arithmetic, not measurement.
It learns from duplicates and lazy announcements, at 480 authors on every link. It piles load on
whoever is quickest, and knows nothing of a vessel's 512 kbit/s. And it repairs each author's tree on
its own timer, when a cut breaks a third of all trees at once.

With distance vectors a node already knows every alternative, so it can move all its feeds at once,
and can break ties by load. Only changes are sent, so a settled mesh sends nothing at all.

| Settled, degree 24 | neighbours | copies a platform sends: mean, busiest | busiest vessel | pairs at 1, 2, 3 hops |
|---|---|---|---|---|
| 420 + 60 | 24-25 | 543, 597 | 25 | 5%, 63%, 32% |
| 875 + 125 | 24-25 | 1,138, 1,227 | 28 | 2%, 39%, 58% |

A vessel sends its own traffic and next to nothing else. The price is the bytes of settling: 48 kB for
each node at 480.

## What went wrong on the way

**Counting to infinity.** We guessed that a limit of 10 hops would make this cheap. With 150 of 480 gone
it cost each node 116 kB, and in the full simulation 106 kbit/s over the first 20 s, as much as the
events themselves. Now a route that grows past the usual length is withdrawn for 3 s. That took it to
54 kB. It has a cost: the very last pair of the 330 gets its route after 4.7 s, where it was 3 to 4.
Under full load that proved too short, and it is [now 12 s](a-return-at-a-thousand.md).

**Old subscriptions that never ended.** A former feed is kept for a second so that nothing falls between
the two. Each link had one timer for all its former feeds, and a steady trickle of moves kept resetting
it. After a heal the first bridges sent 5,000 copies, nine times the mean, for eight seconds. With a
timer for each author the peak is over in two seconds.

**Probes that looked like progress.** Dials under way count against the shortfall of neighbours. Probes
of dark members counted too, and there is nearly always one under way, so some island nodes stayed two or
three short.

**Blame for one lost packet.** The node blamed a feed whenever an event came by repair instead. One lost
datagram holds a dozen authors, enough to have a neighbour distrusted for a minute. Now it takes three
strikes within about six seconds.

## The moment of a cut sets the p99

When 150 of 480 vanish, about half of all pushes are lost until feeds move. Repair then asks neighbours
that lack half of the same events. The slowest proposals of a whole run are those made in the three
seconds before the cut. Worst time to final around the cut, at 160 nodes on a third of the rate, for
three seeds:

| | seconds |
|---|---|
| Feeds move after 2.2 s of silence, and repair fetches the rest | 13.4, 12.8, 12.3 |
| A new feed also sends the author's last two events (kept) | 9.7, 11.6, 9.9 |
| The same, with 1.2 s if three neighbours fall silent together (1767c0c) | 11.7, 10.4, 9.6 |

We expected the shorter silence to save a second. It showed no gain, and one of its three rejoins reached
15.4 s where the others stayed near 10. On a machine short of CPU it would also mistake slowness for a cut,
so it went.

## Mixing two islands again

Probes join two islands within 1.5 s, but by a few links, and both sides already have all the neighbours they
want. We considered a public ranking of pairs, which would give one graph for each set of live members. It
would also tell an attacker which 24 members surround a victim. Instead each node remembered the neighbours it
lost, redialed them once there was a route, and shed the stand-ins. Of the 2,475 links that a random graph would
have across the old cut, 1,025 were back after 3 s and 2,400 after 30 s. The hard cap of 32 leaves room for
that without breaking a link that is in use. A node that had restarted remembered nobody, so this
[has been replaced](coming-back-without-a-stir.md).
