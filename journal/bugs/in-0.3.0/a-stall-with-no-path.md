# One simulated fleet in a thousand stalls: one case had no path at all

All figures are simulated. The build was 0.4.0's just after the split of the crates, with the first three steps of [cargo in a storm](../../design/cargo-in-a-storm.md).

**The search.** We ran 1,164 seeds from 100,000,900,000, with no liars. Half of them change paths. One did not settle.
A second batch, from 100,000,700,000, was stopped after some 950 seeds, reckoned by its processor time. None of those had failed.

**Seed 100,000,900,278** has four members. A trial that changes paths leaves one platform, the *anchor*, at its address, so that the fleet can find itself. The anchor is chosen among those that are not frail at the start.
But frailty passes on during a trial, and here it passed to the anchor. After the heal the frail members went dark, the anchor among them.
The two that were left were a quorum, but both were behind symmetric NAT, with no LAN between them. No packet could pass, so **the fault is the trial's, and not the node's.**

**What it does not explain.** [An earlier search](../../design/paths-at-size.md#the-seeds) found a stall with every link up, and two nodes that did not vote. Their seeds replay only on their own commits, and we did not run those.
Those two stay open. The goal of 30,000 fresh fleets was not attempted.

A trial that changes paths now leaves its anchor up. A second reader accepted that change.
