# Why the seeds did not settle

At ff7483b, 59 of 106,000 seeds had not settled 120 s after their faults ended, and we knew why for almost none. We had
kept only one of those seeds, so we searched afresh, took each failure to its cause, and searched again. Every figure here
is simulated. "Pinned" means a test that was seen to fail without the fix.

## Digests that differed

These were 41 of the 59, and looked like a breach of the second promise. In the five that we found again, honest nodes
differed only on one author, the liar that floods updates. Our guess had been that a check for equal digests can't be met
while someone is still writing, and that nothing was wrong. Printing what each node held every six seconds showed otherwise.
A node that missed a few runs asked for 16 kB of them in each round trip, which was less than the author wrote in one. It
fell further behind, took the pages, was already late when it had them, and began again. An honest author of 20 kB/s
showed the same. A request for runs may now take half the window (deb6579, pinned).

With every liar such a flooder, 3 of 1,000 seeds then failed, and 1 of 500 once patches had come too. So the guess was
partly right, and those that remain are below. We did not change the check. A seed that fails is now run on with its liars
stopped, which says whether the damage lasts, and it still counts as failed.

## What else there was

| Seen as | Cause | Fixed in | Pinned |
|---|---|---|---|
| Nobody can prove the roster | A fleet of one restarted as it admitted a second. Its own attestation was enough, but it gave that only to neighbours. | 5d0dc4e | yes |
| A stall for good | Only a vessel held a chain of events. Repair spares thin links, and asked everyone else for ever. | 5d0dc4e | yes |
| A stall for good | One member saw an epoch end and signed no more in it. The others asked only for their top round, and needed a lower one. | 4d96497 | yes |
| A stall for good | A log held a node's last event without its parents. The node could neither restore it nor sign that round again. The simulated disk can leave such a hole after a failed flush; the real writer should not. | 01ad8e5 | yes |
| **A final decision "not in the order"** | Its key in the index was damaged, which reads like no key. The first miss in each start now reads the whole index. | d08586e | yes |
| 16 rounds a minute, not 178 | To a node with a fast clock every round looked old, so it believed one bluffer's claim to be ahead. | 83b2785 | yes |
| 40 s from a stall to settled, now 22 | A node that started was handed so many old words that it had no room for the answers to its own call. | 58876e2 | yes |
| Honest nodes fell out of the rounds in a flood | Each event mentioned a proposal that they lacked, and they learned that one round trip at a time. | cc82a22 | no |
| Observed state not current | A witness had claimed a liar's branch that was later crowded out everywhere. | 506586f | yes |

The stall at an epoch's end was found with a liar, but needs none: at 30% loss it took 2 of 200 honest fleets of four. If
the event that is needed is a second branch of a fork, asking by author may not bring it. A seed [showed that later](#a-hundred-thousand-with-liars).

For the flood, the six seeds that had failed at 506586f passed with the fix put on that commit. That is weak evidence, since
the fix changes their stories from the start. The story that we wrote for it hardly lagged without the fix, and was not kept.
The last row's cause was read from the code and shown by its test, and not confirmed on its seed.

Two diagnoses were wrong. We blamed a slow backlog on copies of proposals under a replaced key, and wrote a story that passed
as it stood; the cause was the fast clock. And we blamed the slow roll call on a backlog filling the links, which in an
experiment cost under five seconds.

## An empty disk among new keys

A node that knew only the founders could not dial any that had changed keys. We had refused to dial whoever answers, since
that would hand its traffic to a stranger. But it needs only the chain of rosters, which proves itself. So when a dial is
answered under another key, the node calls again, asks for successions and nothing else, and hangs up (add882c). Calling
blindly whenever a node is not live would have needed no help from the transport, but would have had every node of a cut-off
island doing it just as the cut heals. If every platform that it knew has also moved, it still needs `tidewatch join`.

## The count, at 6044945

89,000 fresh seeds, short of the 100,000 that we aimed for. They ran on the `swarm` profile, built with profile-guided
optimisation and without debug assertions; overflow checks stayed on.

| | Seeds | Broke a rule of safety | Did not settle in 120 s |
|---|---|---|---|
| No liars | 72,000 | 0 | 0 |
| With liars | 17,000 | 0 | 5 |

All five are in observed state, and all settled within 41 s of the liars being stopped.

- In three, honest nodes never held the same of an update flooder that was still writing, on links with 4 to 7% loss
  (2001630, 2016839, 2016876).
- In two, a node did not call its observed state current, in a fleet where a liar forked its stream (2002739, 2014166). In
  the first it also differed on that liar's part.

A run of 20,000 just before 9ca877a had five failures, all among the 10,000 with liars: three with an update flooder and two
with a forked stream.

## The two with a forked stream

We suspected the vouches, and were half right. Printing what each node held showed that all were "fetching" the expelled
liar without a break, and a node puts off its vouch while it is fetching, for up to 40 s. So our first fix was to remember
the snapshots that had been turned away for want of a vouch. It cured neither seed. Nor did remembering every snapshot that
had added nothing cure the first.

Printing each reply showed the larger cause. Where a neighbour held the other side of a fork, the node asked for the runs
that lead there, which across a fork can't be used. It noted that it should ask for pages, but the neighbour's next claim
overwrote the note. So each forked branch took seven round trips, one branch at a time. A place that is already reached
is now asked for by pages at once. Both changes are in 13339d6, and each is pinned.

| On 271d79d | 2002739 | 2014166 | 200 seeds whose liars all fork streams: failed, and p99 to settle |
|---|---|---|---|
| As it was | failed | failed | 1, 70 s |
| Remember what waits for a vouch | failed | failed | 1, 87 s |
| Remember all dead ends | failed | 110 s | not run |
| Ask by pages | 83 s | 83 s | 0, 71 s |
| **Both** | 62 s | 61 s | 0, 37 s |

## The three with a flooder

These were in part the check's fault. The second promise is about nodes that hold the same updates, and a liar can see to
it that they never do. We replaced that demand by two (414a72e): that the honest keep within a minute of the liar, and that
digests are exactly equal once it stops. The first is looser than what it replaced, so such seeds are counted apart, as
*outrun*. The same now goes for the end of the order, when only liars are adding to it (72cb05e).

On 271d79d, 2001630 and 2016876 are outrun and pass. **2016839 still fails.** With a round trip of 1.2 s and 5% loss, the
honest pull the flooder's updates about as fast as it writes them, and some fall over a minute behind. So did 6002688 at
414a72e, where another liar's proposals left observed state almost nothing of the links. We did not loosen the check
further. What lags is the liar's own data, which is served last by design.

## A hundred thousand with liars

At 2fba273, on the `swarm` profile as it is. None broke a rule of safety, 12 were outrun, and 8 failed.

| Seed | What had not settled | Once the liars stopped | With the fixes below |
|---|---|---|---|
| 23021340 | **The order** | Not in 120 s | Passes |
| 22903369 | An update flooder's state | Not in 20 minutes | Outrun |
| 23004731, 22916703 | The same | Not in 120 s | Fail, and settle 22 and 73 s after |
| 14509919, 14521239 | The same | 41 and 46 s | Fail, and settle 13 and 29 s after |
| 14523286 | A newcomer was not live, at 8% loss among an update flooder, a forger and a fork bomb. Not traced. | 49 s | Not run |
| 23008530 | One node lacked a forker's branch, among two proposal flooders. Not traced further. | 4 s | The same |

**The order stalled for good.** One member saw an epoch end, by a vote in one branch of a twin's event. The rest held the
other branch, so to them nothing was missing, and without the first member and the liars they were no quorum. We had written
that gap down above and left it, since no seed had shown it. It took 100,000. Now a node that has made no round for 30 s, while a
neighbour is in a later epoch, asks for the slots that it holds too (9980dbe). A liar could use three branches, so the answer
draws two at random and the asker lets them in (2429d62). With very many branches that may take many tries, 30 s apart. The
seed is kept as a test, and others hold the third branch and the draw.

**A large state never spread**, and that needs no liar. A vessel alone held a megabyte of another author's, and eight
neighbours each asked for 16 pieces at once. Each gave up after 12 s, and the vessel spent its link on answering requests that
were already dead. In a test with 1 holder and only its askers:

| Askers | 12 | 20 | 28 | 40 |
|---|---|---|---|---|
| As it was | over 1,500 s | | | |
| The asker waits afresh after each piece | 716 s | 4,098 s | over 6,000 s | over 6,000 s |
| **The holder gives it to its deputy alone**, as an author does its own | 841 s | 1,309 s | 1,978 s | 2,829 s |
| Both | 580 s | 1,135 s | 1,628 s | 2,535 s |

Waiting longer was our first fix, and fails once the first piece itself is late. We kept the second alone (f33b70b), which acts only
when three ask for over 256 kB. It is slow, since the post changes hands before anyone has the whole. Of 1,000 seeds with only
update flooders, one failed before it and another after.

Afterwards 33007548 (an update flooder) failed among 18,000 at f33b70b, and 44500334 (a proposal flooder) among 25,000 at
2429d62. They settled 21 and 27 s after the liars stopped, and we did not trace them. The second is the worse: an honest
member still had 34 proposals pending. Before these searches, 6700937 failed because a newcomer took over 100 s to fetch a flooder's
state, and held its reads meanwhile.

## The flooders were not the cause

We traced four of those seeds by printing every node's traffic, and in each the links were mostly **idle**. We had thought that
a flood crowded the honest out. It only made something large, and then one of our own limits held that back.

| Seeds | Cause | Fixed in | Pinned |
|---|---|---|---|
| 33007548, 6700937 | A holder of a large state counted those that it had refused among its askers, so it served only its deputy, which often wanted nothing. Askers also gave up on parts that were queued behind others. | 156a5c3 | yes |
| 44500334, 14523286, 23008530 | Honest bursts had left a backlog of 700 to 2,000, which got so many places *a round*. With liars on double hops a round took four seconds. Places now go by time. | 156a5c3, dbe1d06 | yes |

The vessel with a megabyte and 28 askers then took 318 s, where it took 696. 33007548 and 44500334 then settled in 79 and 103 s.
**14523286 and 23008530 still failed**: with 6 to 8% loss on double hops, and liars of several kinds, their rounds take five
seconds and there are too few of them in two minutes. 6700937 failed by 3 s, for a newcomer that was admitted a minute late
and had 1.4 MB to fetch from a vessel. A seed's story shifts with the code, so none of these is kept as a test.

A search with only the worst liars, which also printed every seed that took over a minute, found more than the failures had.

| Seed | Cause | Fixed in | Pinned |
|---|---|---|---|
| 70002760, no liar, 113 s | A node woke from a long pause, measured that as its round trip, and waited as long to repeat a question. It now takes 22 s. | 6fced4b | yes |
| 70006232 | Most of a node's neighbours never answered, so it never called its observed state current. | 88da121 | yes |
| 108002325 | A witness claimed a branch and sent false pages for it, which held reads for two minutes. | 1239419 | yes |
| 205503442 | Five fetched a megabyte each from one vessel, while a platform turned askers away. How many may ask now goes by the uplink. It settles in 111 s, and the vessel with 28 askers in 250. | e040e7f | no |
| 205605573 | At 8% loss on double hops, one request for runs at a time brings about what a flooder writes. It failed at dbe1d06, and is now outrun. | Not fixed | |
| 71001384 | Three liars that delay, at 8% loss on double hops, made idle rounds take six seconds, so never were all nodes live at once. | Not fixed | |

## A quarter of a million more

Each search drew fresh seeds, and none broke a rule of safety. A seed that may have liars does not always draw one.

| Commit | With liars | Without | Did not settle in 120 s |
|---|---|---|---|
| cfa91b5 | 20,000 | 2,000 | 1 |
| dbe1d06 | 36,000 | 4,000 | 4 |
| b976cc4 | 32,000 | 4,000 | 4 |
| 2ca28bd | 20,000 | 4,000 | 2 |
| 6d2f0a7 | 108,000 | 20,000 | 10 |

Three of these would never have settled, and none of the three was a flooder's doing.

- **A burst that stayed pending for good** (305302110). Its author's events were never cited, so others had to carry it. They leave a
  flood of *fresh* proposals to its author, and carry it once it is backlog. But this author's clock was ahead, so each proposal
  looked fresh whenever it came, and was dropped as a flood whenever it aged. A date far ahead now counts as old (305dd90). Of 72
  variants with two members, 61 stalled before and none after.
- **An entry that only a vessel held** (505422755). Three platforms of four members lost or damaged their disks in turn. To spare thin
  links, history was asked of them only when there were few others. Now they are also asked once every other has lacked it (4da0bb1).
- **A disk that can't exist** (205507510). The simulator dropped the records of a failed flush, and kept later ones through a crash. So a
  node found an event of its own without a parent, which was a forker's branch that nobody else had kept. It could neither send that
  event nor sign another. The real log writes nothing after a failure, so we changed the simulator (e791809), which may now also keep part of the
  failed flush. We did not let a node take a hole as proof that an event was never sent: a wrong guess there signs twice.

The other nine at 6d2f0a7 were slow, and are not mended.

| Seeds | Cause | Settled |
|---|---|---|
| 505310632, 505514897, 505522743, 505601697 | Four to seven changes of roster had queued up, and were ordered one by one after the heal. Newcomers and new keys were still starting late in the two minutes. | 0.3 to 81 s after the liars stopped |
| 505414474, 505503439 | The honest trailed an update flooder's own state. | 17 and 41 s after |
| 505309102 | A node that had started held its reads, for a branch of a forked stream that was claimed and did not come. | 4 s after |
| 505552062, 505553859, no liars | A backlog on double hops: over 3,000 with no vote to spare, and some hundreds from a member without a vote. Every honest node that could be was live. | In 167 and 139 s |

The 120,000 seeds at 2fba273 had 8 failures, so the rate is about what it was. In an earlier seed like the first row's (405503980), each new key stalled a fleet that needed its vote for half a minute. A bluffer was there, and a neighbour's
claim to be ahead puts a roll call off for 20 s. The slowest of all was 305603966, where a flooder's megabytes took 183 s to reach everyone after it had stopped.

## The last search

At f0729db, 104,000 fresh seeds with liars and 16,000 without. None broke a rule of safety, 20 were outrun, and 7 failed. They are not mended.

| Seeds | Cause | Once the liars stopped |
|---|---|---|
| 618306033, 618402280, 618404737 | A small fleet needed the vote of a member whose key was replaced, and a bluffer put off its roll call. | 8 to 11 s |
| 618006476, 618308420 | The honest trailed an update flooder's own state. | 35 and 227 s |
| 618309286, 618406976 | A backlog of many hundreds was still being ordered. Not traced further. | 7 and 41 s |

The first row is of our own making. The 20 s that a call waits (ed58426) keeps a returning island from flooding a running fleet, and any one
neighbour can set it off. With no wait, those three settle in 49 to 91 s. Since then, a node does not wait if its level neighbours are a quorum.

## Seven without liars

At bb6666a, 7 of 17,400 fresh seeds without liars did not settle in 120 s. We ran each on, for up to eight minutes after the heal.

| Seeds | Cause | Settled | Mended |
|---|---|---|---|
| 2116000263, 2127000190 | The whole fleet lost power just after an epoch ended. Members could not replay that epoch, and so came back without their own events of the next. | Never | Yes, in how the log is replayed |
| 2148000009 | A queue that was not there throttled a member whose vote was needed. | In 124 s | Yes, and it takes 102 s |
| 2113000211, 2153000099, 2161000009 | Changes of roster had queued up, and four to seven epochs passed after the heal. While the frail had yet to vote again, a member with a new key, or a newcomer, was needed for a quorum. Each time the fleet stood for 20 s, while that member started, linked and called the roll. | In 122, 124 and 142 s | No |
| 2154000299 | Of two members, the one that is a quorum alone restarted, and the other stayed dark. It ordered decisions, but never called its observed state current. | Not while alone | No |

**The queue that was not there.** A new connection can't know its least delay, so it assumed that it began behind the queue that the
others showed. Soon most of one member's connections showed 900 ms that they had only been told of. It allowed itself as little as
32 kbit/s of a sound link, and its connections kept being replaced by ones that were told the same. That went on for 70 s after the heal,
and nothing bounded it. Now a new connection assumes no more than some present one has seen for itself. In two simulated fades of 40 nodes,
p99 on the faded links was 65 and 64 s before and 68 and 59 s after, which we take for no change.

**New keys.** We tried letting a node that has just started call the roll at once, where its epoch has had no head, and not after four
seconds of stall. The three seeds took 134, 114 and 134 s, so we did not keep it.

**The member alone** is as designed: a node can't tell an old disk from a current one until a neighbour has answered, so it answers
only reads that accept stale state. The check asks more of it than that. We left both as they are, and the seed still counts as failed.

## The searches of the old rounds

| Commit | Liars | Seeds | Broke a rule of safety | Did not settle in 120 s | Outrun |
|---|---|---|---|---|---|
| bb6666a | With | 146,000 | 0 | 56 | 18 |
| bb6666a | Without | 31,800 | 0 | 9 | 0 |
| 3a3bc3f | With | 70,400 | 0 | 15 | 7 |
| 3a3bc3f | Without | 30,800 | 0 | 3 | 0 |
| 921f2ee | Both | 86,580 | 0 | 12 | 4 |
| 085235c | With | 8,000 | 0 | 1 | 1 |
| 085235c | Without | 4,000 | 0 | 0 | 0 |
| 98e62e6 | With | 1,500 | 0 | 0 | 0 |
| 98e62e6 | Without | 1,500 | 0 | 0 | 0 |
| 6714ead | With | 6,000 | 0 | 0 | 0 |
| 6714ead | Without | 6,300 | 0 | 0 | 0 |
| ae405fd and fdaa59e, with [a change that was not kept](../bugs/returns-21-latecomers-counted-as-votes-to-spare.md) | With | 2,700 | 0 | 0 | 1 |
| ae405fd and fdaa59e, likewise | Without | 2,600 | 0 | 0 | 0 |
| b338be9 | With | 1,200 | 0 | 0 | 0 |
| b338be9 | Without | 1,600 | 0 | 0 | 0 |
| Drafts of 9478cc6, and that commit for 200 | With | 2,900 | 0 | 0 | 0 |
| Drafts of 9478cc6 | Without | 2,900 | 0 | 0 | 0 |

The last eight rows come to 26,200 seeds, of the 50,000 that were to be run on the mended code.

Two more with liars, from a batch at e2bc461 that was cut short, still missed at 98e62e6. 7400001497 has [backlogs on narrow uplinks](../bugs/returns-18-backlogs-on-narrow-uplinks.md), which is open.
7400001138 was [a busy author's state that came slowly](../bugs/returns-19-a-busy-authors-state-came-slowly.md), which is mended. Both drew from the 29 characters up to `word-flood`.

921f2ee had [singles](singles.md), which are gone. Four more of its seeds did not settle, in batches that were cut short and are not counted. Nine of those sixteen were one halt,
which 085235c mends. Seed 5100010157 with liars was [a backlog that filled its own uplink](../bugs/returns-3-a-backlog-that-filled-its-own-uplink.md).

Of the 18 at 3a3bc3f, seven were a fleet of two of which the check asked too much, and eleven had backlogs of up to 3,400 proposals.
Fifteen [now settle](a-backlog-light-enough-to-push.md). These still missed then:

| Cause | Seeds |
|---|---|
| A backlog of over 1,000 is still being ordered, in a fleet of about twenty with thin or lossy links. One author gets about 2 kB of it into a round. | 2350000977, and with liars 1365002478 and 1368001640 |
| The honest trail an update flooder's megabytes, which cross a lossy double hop at about 160 kbit/s. | 1153000985, with liars |
| With no vote to spare, each of several new keys or members stops the fleet for some 20 s. | 1254000000, with liars |

The adversary found one breach in 12,800 plans at 3a3bc3f, which is [mended](a-mark-has-a-rank.md).
