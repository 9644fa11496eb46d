# Streams, two feeds, and deciding every slot

> *Superseded* by [sums along a grid](sums-along-a-grid.md).

We had turned all three down by arithmetic. Then we built them, each as one commit against 6c7b7c5, and ran them on the
[scale model](two-hops-by-design.md): simulated, decisions alone, 30 s a phase, 50 of 160 cut off. Each cell gives
two seeds.

| | Kept | Streams, 4260bf3 | Two feeds, ad126e8 | Every slot, 3f4a2f7 |
|---|---|---|---|---|
| Steady p50, s | 4.00, 4.08 | 4.08, 4.07 | 4.18, 4.22 | **3.49, 3.45** |
| Slowest made before the cut, s | 6.7, 6.7 | 8.8, 8.7 | 6.5, 8.6 | 7.8, 8.1 |
| In the cut: p50, s | 4.30, 4.23 | 5.05, 4.97 | 4.33, 4.29 | 8.25, 7.31 |
| In the cut: slowest, s | 6.8, 6.4 | 8.1, 8.3 | 6.6, 5.9 | 10.1, 10.1 |
| Rejoining: slowest, s | 5.7, 5.6 | 6.5, 6.8 | 7.0, 5.7 | 11.4, 10.4 |
| kbit/s out, steady | 168, 167 | 191, 192 | 279, 279 | **149, 152** |
| kbit/s out, in the cut | 311, 311 | **235, 236** | 336, 326 | 299, 299 |

**Streams for events.** A lost packet holds up its link for a round trip. We expected that to show in the steady
state, and it does not: a quorum doesn't need the few links that are held up. With 50 cut off a round needs nearly
everyone, so it waits for the unluckiest link, and takes 1.33 s for 1.09. Acknowledgements add a seventh to the steady
bytes. Streams are cheaper in the cut, because they resend only what is lost.

**Two feeds for each author**, in place of sending twice when few are to spare. It costs two thirds more bytes all
the time, and buys nothing that two seeds can show. The second route is a hop longer than the first, so its copy comes
no sooner than a repair. We did not build erasure coding. A link carries about three packets of events a round, so the
least parity is a third more, and on the first hop, where a loss matters most, parity is just a second copy.

**Deciding every slot**, as hashgraph does, with each proposal in its author's own event. This was the surprise: it
is half a second *quicker* in a healthy fleet, and cheaper, since no proposal has to travel to a carrier. But one close
slot holds up its round until an arbiter settles it, and in a cut or a rejoin nearly every round has one. We are judged
in the cut, so we elect one head. A fleet that never lost a third of its members should choose otherwise. The trial
kept our pacing, which ends a round early when few are to spare. A longer grace might narrow the gap.
We came back to this, and [decide only the slots that ask](bids.md).
