# K30: the fork bomb (mended for one forker, open for more)

**Known** in 0.2.0, as an expected failure. See [the bound](../../design/bounding-the-fork-bomb.md).

**Cause.** A voter's account was sized for what a forker can do alone. With an accomplice it could have one node take a whole account, which another node that held decoys then had no room for.

**Fix.** While a view knows of one forker at most, the others' accounts are the proven bound for one forker, 84nR, from the start. That lets in nothing new: one forker's branches make chains, and an accomplice's events
can rest on only so many of those. The nine doublings, or 90 s, are gone.

**Test.** `nor_can_a_forker_with_an_accomplice`, unchanged. It is of two views, and no simulated fleet plays it.

**Cost.** None measured.

**Still open: two forkers or more.** An accomplice that forks once, and so gives up its vote, brings back the old accounts. `nor_can_two_forkers` is expected to fail. These were worked on paper, and none was built.

| Cure | Why not |
|---|---|
| Larger accounts, or charging them otherwise | A view can't tell an accomplice from an honest sponsor. Whatever it takes for the one, plus what it takes unasked, another view must take for the other. So no account under the bound itself is enough. |
| Take without limit what over a third of the weight rests on | Their accounts are pooled already. And a bomb is shown to few. |
| Take beats that cite a list for its echoes | Honest members may split among lists, and each has one beat. That round would then never have a quorum. |
| AlephBFT's alerts | They would end it: each member commits, by reliable broadcast, to one branch of each forker. But that is a second protocol, whose votes are sent. A commitment would have to outlast a lost disk, and a node of 0.2.0 makes none, so its events could not be taken. |
