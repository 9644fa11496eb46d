# observed-23: a liar that came and went kept a small fleet from all reads

**How it showed.** In a fleet of four, in simulation, no honest node had caught up after 15 minutes.

**Cause.** Without three witnesses that have caught up, a claim is given up after 45 s in which nothing happens. A liar's new link counted as something,
and so did each page that it gave.

**Fix.** While a node is live and most of its witnesses' claims are met, it waits for the rest only until its link could have brought 60 MB,
which is three of the largest states.

**Tests.** `a_liar_that_comes_and_goes_does_not_hold_back_a_small_fleets_reads_for_ever`.

**Cost.** Such a liar still holds reads for about eight minutes at 2 Mbit/s. An honest witness that takes longer than that to give what it
alone holds is given up too, as in [a7](a7-a-claim-that-is-never-made-good.md).
