# votes-21: a forker of its stream that never fell quiet

**How it showed.** Found by the fixer of a43, in writing its test. A liar pushed one branch of its stream to one side and another to the other, and went on writing to both. The sides were neighbours,
and for as long as it wrote they showed different values and had no proof (simulated).

**Cause.** For an author that is being pushed, a probe compares only which streams two nodes hold, since they are never at quite the same place. Both branches were of one stream.

**Fix.** With each probe goes the seal of one such author, drawn at random. The neighbour holds it against its runs. If it is beyond them, it is a claim like any other: a push of the same branch soon meets it, and else it is fetched.

**Tests.** `a_stream_is_proven_forked_while_its_author_goes_on_writing_to_both_sides` and `a_side_soon_takes_the_longer_branch_though_it_is_still_being_pushed_the_shorter`.

**Cost.** About 150 bytes and one signature check for each probe.

**Limits.** Each probe tries one author, so among 480 a branch that only one node is shown takes some hundreds of probes to meet the other. Branches that are by then far apart converge, and [have no proof](a34-a-stream-fork-with-no-batches-between.md).
`so_it_is_though_a_hundred_others_are_writing_too` shows the delay, and is expected to fail.
Five seals with each probe, which is all that a neighbour takes, were tried. That test still fails, at five times the cost, so it was not kept.

**Glimpses** were tried too, in the commit "Try glimpses of many busy authors with each probe": two bytes for each of 128 authors, a place and a salted byte of its chain, with an exchange of seals on a mismatch.
That proved the fork in none of 24 seeds, though in all of them the node at the seam had taken the longer branch. So that test may not fail for want of probes at all, as we had supposed.
Next, look at how that node comes by the longer branch, and what becomes of the seal that it gives up.

## Looking old seals up on disk

Memory keeps only some 4 kB of an author's runs, so a much shorter branch's seal had nothing to be held against. Hashes of the last 1,024 batches would take 15 MB at 480, and still miss a long cut.
The runs are in history, so an errand now replays the one segment, for at most a thousandth of the time or once in two minutes, with neighbours taking turns. A seal that a patch replaced also waits to go beside a probe.

We guessed that this would cure the hundred writers, and it proved one seed of eight. There the node between the sides seems never to hold the shorter branch. So a seal that the disk can't settle goes back the way that
the last patch came. All eight are now proven: four within 10 s of the link, and the rest within 27 s (simulated). The old test allows 10 s, and is still expected to fail.
The sweep in which one run of sixty went unproven was not repeated, and no real process has been shown such a fork.
