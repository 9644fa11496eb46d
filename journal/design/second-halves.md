# Second halves, old keys and short deadlines

The cures for [a review's fourteen faults](why-the-seeds-missed-them.md) each had a test, written by whoever made the cure. We then read them as
an attacker would, and wrote a test for each hole before mending it. All fleets here are simulated.

| Hole | How it showed | Cure |
|---|---|---|
| A relay dropped a member's second event unread, as too late for its sum. | No proof among 64. The tests had 16 members, where nothing is dropped. | A relay remembers each first signature. |
| A rival of a proposal was compared only with what was in memory. | No proof after a restart, though the first was in every archive. | The archive is indexed by origin too. |
| Nor was it compared with a proposal that left no entry. | No proof. | Those are remembered like the rest. |
| A node reported one forked stream for each member in its life. | A readmitted member forked again, and stayed. | It is one for each key. |
| Only one node held the run that showed a fork. | Of 36 placings, four had no expulsion in a minute. In one the other side's signature never reached that node, and in three it waited for others to speak first. | The signature goes back the way the patch came, and such a proof waits no longer for being large. |
| A retired key got its honest member expelled. | We had conceded it. | See below. |
| One short expiry held up every other proposal that could expire. | With rounds of 4.5 s, a release took 64 s beside one hasty member and 16 s when its expiries were too short to count. Beside four it expired. | See below. |

Reading also showed that a new key whose first 16 bits matched an old one's would share its streams. A roster now refuses such a key.

## Should an old key convict?

Two signatures for one place don't show when they were made. So one of two things must be allowed.

| | A forker that gets a new key | A thief of an old key | |
|---|---|---|---|
| Evidence never expires | Is expelled | Expels an honest member | What we had |
| It expires some minutes after the change | Is expelled, unless a cut hides the fork | Does the same within those minutes | Not built. Keys are replaced *because* they may be stolen. |
| Witnesses swear that they saw the fork first | Is expelled, if two thirds saw it | Does nothing | Not built. A third is too few, since one dark vessel could be shown a forgery and join the liars. And what two thirds have seen is about to be ordered anyway. |
| **Only the present key convicts** | Keeps its vote | Does nothing | Chosen |

We [later took the second rule after all](ten-minutes-for-an-old-key.md), with an exception for stolen keys. At the time we reasoned as follows.

The two harms are not alike. A forker that stays is one of the third that the order withstands, it needs the stewards' approval each
time, and its next fork convicts it. But each honest member that is expelled raises the liars' share, so under the first rule a drawer of old
disks could break every promise. The change also removed the ledger's list of forgiven keys, and the adversary's one excuse.

## A deadline for each proposal

After a stall, a winner's votes are [counted again](../../docs/design/safety.md#4-agreed-time-and-deadlines) by a deadline, lest it grant what has since expired. We had used the
earliest expiry that the winner carried, and passed over everything that could expire if it missed that. An election takes two rounds, so
once they took 2.5 s anyone could make every head miss. The proposal did not even have to be signed.

Now each deadline has its own verdict. A winner that meets one meets all later ones, so a binary search takes a handful of counts
however many a liar brings. We did not build a ladder of a few fixed deadlines: it would have passed over proposals that were still in time.

Our first test of this passed on the old code. A member that can bid carries its own release and nobody else's proposal, and among four
voters a head often leaves out the hasty one. It took a member with no vote, and four hasty ones, to make the release expire.

The model of one slot now lets any event of r+2 vote for nothing, which covers every deadline. With that allowed in r+3 instead, it finds two verdicts.

## Three seeds that did not settle

**4174**, with liars, kept a returning node from going live for two minutes. The ledger had 1,800 lockouts in 94 pieces, and a backlog
changed most of them between checkpoints. Four neighbours' allowances brought a ledger in about 25 s, and whenever all were late the node
moved to a later one. Followers already fetched the entries and judged them again, so now any node does where that saves 32 kB. The node is live
18 s after the heal. Half of the pieces that it was sent were copies, asked of a second neighbour because the first was late. We left that.

**7101456** is a fleet of two whose other member withholds all telemetry, and 7302185 is its like. The honest one has no witness that its disk is current, so it
rightly never says that its observed state has caught up. **901232** settles in 25 s, but a seed tells another story on each commit, so that shows nothing.

## What held

We found no way to list an honest member in a sum that it did not sign, or to use a signature at another height or for another purpose.
That is a reading of `fleet/src/sum.rs` and `bls.rs`, and no cryptographer's review.
