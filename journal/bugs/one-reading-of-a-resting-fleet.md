# A story judged resting by one reading

All figures are simulated: 60 members on geostationary links, 20 of them faded, and a quorum of 41.

**Seen.** `the_slowest_of_a_faded_third_rest_and_all_of_them_stay_live` read a signing weight of 53, and wanted under 52.

**Cause.** Seventeen rest and 43 sign. When one more misses a round, a third of those who rest come back in each round until that shows, as they should. They then
rest again all at once. The story read the weight once, after 40 s, and its last four seconds were 42, 44, 52 and 53.

We first suspected the signs of life, or the longer summaries. But the rule of resting has not changed, and 0.1.0 surges too: it has 42, 49 and 54 in the first three seconds of this very seed.
The two runs differ before the work begins. We did not bisect for the change that moved this surge to the last second.

| Seeds 1 to 12, read each second | 0.1.0 | Now |
|---|---|---|
| Mean signing weight | 44.04 | 44.00 |
| Readings of 52 or more, of 480 | 9 | 19, and 8 of them in one seed |
| Seeds with such a reading | 6 | 6 |
| Such readings from the fifth second on, with no round of 42 or less in the four seconds before | 0 | 0 |
| Nodes that were not live | 0 | 0 |

Twelve seeds can't say whether surges have become more common.

**The test that replaced it** has the same seed, work and times. It holds every second to the quorum, and from the fifth on to the old limit, unless a scant round has just called members back. The mean must be under 48.
With nobody spared for a slow link, the old test passes (its one reading is 49) and the new one fails (the mean is 50.2).

**What is left.** A member judges by its partners whether it is among the slowest quarter, and here 17 of 60 find that they are. So two votes are to spare where five were meant, and one late signer sets off a surge.
That costs bodies for a round or two, and withholds no vote. Resting again by chance, and not all at once, may damp it. That was not tried, since it changes how a fleet of any size sheds its faded members, and needs runs at full size.

## A stale seed of the API's fuzzer

`every_target_passes_its_seeds_and_regressions` failed in the same run. One of its sound requests has a page mark of history written out in hex, and the mark has gained two fields, so the node rightly answered 400. The seed now has them.
