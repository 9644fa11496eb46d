# The start of a cut

**The problem.** In `scripts/bench 480` the first seconds after 150 nodes are cut off had become the worst phase, with a p99 of 9.2 to 9.7 s in [three runs](in-turn-with-0.3.0.md). Nobody had traced it.

Simulated figures have no telemetry, and charge for computing. A cut's figure is the slowest of some 20 proposals, made from 5 s before the cut to 6 s after it.
The marks and every switch are in [a patch](rounds-probe.patch). It founds a simulated fleet once and forks the process for each setting, since a founding of 480 costs more than three cuts.

## What the trace showed

We had expected timeouts: lines that wait for the dark, and dead listers and candidates. Those cost little. This is one **simulated** cut of 150 in 480, on 0.038 of a core.

| Round | Before | The cut falls | Torn | Torn | | | | |
|---|---|---|---|---|---|---|---|---|
| It takes, s | 0.95 | 1.09 | 1.72 | 1.83 | 1.21 | 1.13 | 1.21 | 1.18 |
| Its least cited cargo, where a quorum is 321 | 480 | 432 | **313** | 324 | 323 | 325 | 329 | 330 |
| Rounds that the order is behind | 3 | 3 | 3 | 3 | 3 | 3 | **4** | **5** |

1. **Two rounds are torn.** A tenth of the members have a dark relay on both paths to any one node, so nobody has a quorum until totals have been swapped. New feeds are in place after about 3 s. That costs 1.5 s.
2. **Cargo misses about as many members as a quorum can spare**, which is nine. A node with one copy passed it to the next partner in each line, who was as likely to be dark as anyone. And partners were taken in the order of their ids, which puts vessels last, so a vessel was seldom anyone's next.
   One close election then holds up the order for two rounds, and listers hold out for it. This cut's slowest proposal took 10.2 s.

On **real** processes the old code's least cited cargo had 319 to 328 citers in the torn rounds.

## The cure

A node with one copy passes it to the next **four** partners in the line that lacks it, and to one in the other. It takes them by their seats. A faded node and a fleet of up to 25 keep to one.
One copy is rare in a calm, where it takes a lost packet.

| Slowest proposal, s; **simulated**, 62 of 200 on 0.028 of a core | Cut 1 | 2 | 3 | 4 | 5 | 6 | Mean | Mean of all proposals |
|---|---|---|---|---|---|---|---|---|
| Before | 10.0 | 8.7 | 6.6 | 8.8 | 7.2 | 10.3 | 8.6 | 5.97 |
| **Four heirs** | 7.0 | 6.5 | 6.6 | 7.4 | 6.5 | 6.7 | 6.8 | 5.46 |
| And totals are swapped with partners in the row who have signed | 6.8 | 6.6 | 6.4 | 7.5 | 6.8 | 6.7 | 6.8 | 5.44 |
| And an early want for unfed members, and a stand-in that has not signed is dropped at once | 6.7 | 6.5 | 6.4 | 7.7 | 6.6 | 6.7 | 6.8 | 5.44 |

The last two rows gain nothing, and were not kept. The measured form passed nothing along the sender's own line. The kept form adds that one heir, as before, since a sparse fleet may have no other path.

Among 480 simulated nodes, two cuts took 7.5 and 10.2 s before, and 6.6 and 6.9 s with three heirs in each line, by id. Swapping totals before they are checked, with partners who have signed, took a further 0.15 s off each.
We left that out, since a forger could spoil every swap.

**Real**, 480 nodes on a quiet machine: [five runs](what-a-calm-round-can-spare.md#on-480-real-nodes) with four heirs and other switches had two cuts each. The ten phases had a p99 of 5.8 to 7.5 s, and no election held up the order.
The one run of the old code had 6.9 and 7.6 s, so it did not show the 9 s either. The real runs therefore bear out the citations, and do not by themselves prove the gain.

## What is left

- The two torn rounds take 1.45 to 1.75 s each, where three hops need about 1.3. A node waits for silence, and checks what it has, before it swaps.
- If the cut falls between a round's two hops, the dark have all signed that round, and a third of the stand-ins that are dialed are dark. A third round is then torn, in about half of the real cuts.
- One real round took 3.0 s. We did not trace it. All three listers are dark in one round of 30.
