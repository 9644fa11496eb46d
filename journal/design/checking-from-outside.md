# Checking from outside

The simulator's audit and the lab's checker were written beside the code, so they may share its blind spots.
[`tests/outside`](../../tests/outside) was written from the interface and the documents before its author had read
any of the code, in another language, and shares nothing with it. [docs/promises.md](../../docs/reference/promises.md) lists
what it holds the system to. All figures here are from real processes. Until [full size](#at-full-size) they ran on
one machine, on links with no delay.

## How it knows what is owed

A client that gets no answer can't tell whether its write was taken, and a lost disk may take saved writes with
it. A checker that shrugs at both checks little. So each request carries its own `reason`, and each batch of
updates leaves its number in a set. The record then shows exactly which writes made it and who was seen to hold
them, and every counter has one right value. A write is owed if anyone who held it kept their disk.

A check that can't fail is worse than none. Each check has a forgery beside it, and every run ends by applying
them to its own record. That tests the run too: with nothing to forge, it fails.

## What it found

**A proposal could stay pending for ever.** The ledger remembers 32 starts of each member, and takes anything
dated before them for a replay. A node dates its proposals past that horizon, but one with an empty disk does
not yet know where it is. With a slow clock too, it answered 202, and the order never judged the proposal. That
is a replaced machine whose clock nobody has set. No random mix of faults found it: it came from reading the
bound while planting bugs, and is now the fault `new_machine`. At 2d2d36a that showed it in two runs of three.
A later miss showed how the fault could fall short: a dozen of its 40 lives were too brief to send anything, so
the ledger saw under 32 starts. It now waits for the verdict on each life's proposal.

For a while its proposer reported it refused, as `outdated`, with no position. It is now ordered like any other:
see [two kinds of start](judging-each-proposal-once.md#two-kinds-of-start).

**With a slow clock, a live node's proposals could go the same way.** One failing run lost 48, not the few
made before catching up. They were dated just past the horizon, which made their own start the oldest: judging
one pushed the horizon over all that were in flight. Such a node now signs them under a lasting start.

Nothing else broke in these runs, which drew their seeds afresh:

| Commit | Nodes | Faults | Seconds | Calls | Entries ordered | Batches saved |
|---|---|---|---|---|---|---|
| 4544254 | 7, 10, 13, 31 | the first 20, once each | 576 to 864 | 420,000 | 13,000 | 105,000 |
| 4544254 | 7, 8 | rosters and restarts; disks | 430, 423 | 111,000 | 4,000 | 39,000 |
| 2d2d36a | 13 | 22, once each | 584 | 105,000 | 3,200 | 29,000 |
| 2d2d36a | 7, 7, 10, 10 | storms, rosters amid other faults | 313 to 341 | 180,000 | 5,500 | 61,000 |
| 261411f with the first fix | 7, 10, 10, 16 | drawn from all 23; rosters and storms | 442 to 559 | 356,000 | 11,000 | 110,000 |
| a59d5ab | 7, 7, 10 | `new_machine` and five others | 49 to 135 | 34,000 | 1,200 | 12,000 |

The machine's load average was between 40 and 430 on 32 cores, and the checker itself was held up for as long as
41 s at a time. No deadline was missed even so.

Five alarms were not the system's fault:

- The forker signs dispatches that no client asked for. A liar's own proposals are now allowed, while it lies.
- A node answered 503 `stopping` as it restarted with a new key, which the documents say it does. That code is
  now excused then and only then. A bad disk, which had excused any 5xx, now excuses only `disk_failed`.
- A node with a damaged disk answered the repeat of an old request with 503 `history_missing` and the right id,
  for 7 s, until it had fetched the entry. That is now allowed, for a repeat whose id it names.
- A node answered `/v1/equivocations` with the same 503 for up to 7 s, and the probe had asked only once. It now
  asks again as the documents say, and the first real answer must hold the proof.
- One node died of SIGHUP while it was paused. Tidewatch sends no such signal, and the shell that had started
  the run ended at about that moment; with `sleep` for the node, the same happened to the stopped process alone.
  Nodes now get sessions of their own.

## After those fixes

Two runs of the programs built at ff7483b, side by side, each with a fresh seed and all 23 faults. Neither was
repeated. All 28 checks and probes held in both.

| Seed | Nodes | Seconds | Calls | Entries ordered | Batches saved | Slowest recovery |
|---|---|---|---|---|---|---|
| 628882161 | 13 | 609 | 119,725 | 3,568 | 33,152 | 8 s |
| 851510661 | 22 | 668 | 188,128 | 5,012 | 36,188 | 10 s |

A second reader then went over the excuses that the check had gained, and found two wider than their reasons.
Any wrong clock, however long ago, excused `outdated`: now the node must also have started 32 times. And the
probe for a proof asked again after any failure: now only after a 503. The two runs above were made before
those changes. A run of `fork` and `new_machine` on 7 nodes, seed 485673410, held with them.

Judging is slow for a large record: the run on 22 nodes took about four minutes over it.

## Planted bugs

25 bugs went into one scratch build, each behind an environment variable. Each was run against the test programs
that could be expected to notice it, not against all of them.

| Bug | Caught by |
|---|---|
| An update is acknowledged before its flush | 10 replication tests, and the simulator's seeds |
| A proposal is acknowledged before its flush | the seeds |
| An event is sent before its flush | the seeds |
| Saved updates are not read back at a start | the seeds, and a test on real processes |
| **The log is written but never flushed** | **nothing.** Now the outside check, which makes flushes fail with `strace` |
| Two branches of an author merge by arrival | 2 replication tests, but not the convergence property |
| The quorum is one short | a unit test, 2 stories, outside |
| The same, in the DAG alone | 7 drawn DAGs, 3 stories |
| A certificate is one short | 2 ledger tests |
| A lockout takes a second crew | 2 ledger tests, outside |
| Pending rivals are not refused | the island's story |
| An idempotency key is forgotten | an API test |
| A node stays current for ever | 4 stories, outside |
| A node answers before it has caught up | 2 API tests, outside |
| A node votes before it has caught up | a story, and the seeds |
| **A copied disk is trusted** | **nothing.** Now `a_copied_disk_is_still_suspect_after_another_crash` |
| **Suspicion of a disk is lost in the next crash** | **nothing.** Now the same story |
| **A node resumes at H+1** | **nothing**: the model check is of the rule, not the code. Now a unit test |
| **A node ignores an event of its own that its disk lacks** | **nothing.** Now a unit test |
| **A roll call's answers are not heeded** | **nothing.** Now a unit test |
| **A short pause goes unnoticed** | **nothing.** Now `a_node_that_wakes_is_not_live_until_it_has_fresh_evidence` |
| A fork is not reported | 2 stories of liars, outside |
| A forker keeps its weight | a ledger test |
| **A removed member passes the handshake** | **nothing.** Now an assertion in the story of several rosters |
| A viewer may write | an API test |

"Outside" marks the ones that the outside check was tried on. Each new test was seen to fail with its bug and to
pass without.

Eight got through. One is plain: `kill -9` loses nothing that was written, and the simulator has a disk of its
own, so no test ran the real `fdatasync`. Most of the others seem to hide behind a second defence. Two tests are
named for an old disk that does not vote, and both passed with the disk trusted, since peers still hold the
node's later events and give it away. Defence in depth needs a test for each layer, with the others taken out.

That build was thrown away, so nobody could repeat it. The bugs are now [kept](../../tests/planted/bugs.toml), with a
program that plants them, and there are three times as many. Its first run caught 70 of 73:

- The story for a copied disk no longer noticed suspicion being lost in a crash. Nothing in it forced a flush, so whether the
  rewritten log survived the crash was luck. It now makes a proposal in each life.
- A new story, of proposals pending through a hundred starts, passed with every start forgotten early. An author carries its backlog
  oldest first, so none was ever overtaken. Its replacement holds one back.
- A quorum one short in the DAG got past the random histories, whose weights are 2 and 3. We had named the wrong test: a
  drawn DAG catches it.

At d3d58ef all 78 were caught, each by every test named for it, and at f0729db all 99. Four of the new ones got through at first.
Two stories were too small or too young for the bug to show: a node's neighbours alone made a quorum, and one succession came before anything
could leak. And a key that was planted to be kept once was copied by the mending at the next start.

## Patches, deputies and retired keys

Observed state later gained patches, deputies and vouches, and an empty disk gained its guide. The 23 faults held
on that code (506586f, 13 nodes, seed 253504696), but that showed little. None of them was aimed at a deputy,
or at a retired key whose last updates are on one node. So there are seven more:

| Fault | What is done |
|---|---|
| `burst` | A vessel and two platforms each overwrite up to some 3,000 values a second, while the platforms that might relay them fail. |
| `flood` | One member proposes 300 lockouts at once. |
| `limits` | A counter is taken past 64 bits across a cut, and a set is filled. |
| `dark_rotation` | A member's key is replaced while it is cut off and still saving writes. |
| `dark_witness` | A member is removed and destroyed, and only a vessel that was cut off with it holds its last updates. |
| `stolen_key` | A copy of a replaced key runs at another address. |
| `all_new_keys` | A vessel comes back with an empty disk, after every platform has changed its key. |

A patch leaves out the batches between two states, so comparing nodes at the end would miss a wrong state that was
later written over. Each batch of a burst therefore adds one to a counter, and sets a third of 300 keys to values
drawn from its number. Any read, at any node and time, then has one right value for every key.

A client can't see a patch or a deputy, so for `burst` we did read the code that chooses them. A scratch build that
logged both showed that one burst on 13 nodes makes each node apply 34 to 73 patches, and the vessel push through a
deputy 175 times. Three bugs were planted in that build:

| Bug | Caught by |
|---|---|
| A large patch loses one key, and signatures are not checked | `bursts_are_exact` in 354 reads. `same_state` saw only two nodes differ, on one key each. |
| Nobody vouches | `dark_witness`: 128 batches never left the vessel |
| No guide is called | `all_new_keys`: the vessel never came back |

None was planted for the other four faults.

Each run below drew a fresh seed, none was repeated, and every check and probe held. 4cd9dda has the last change to
what a node does.

| Commit | Seed | Nodes | Faults | Seconds | Calls | Entries ordered | Batches saved | Slowest recovery |
|---|---|---|---|---|---|---|---|---|
| 506586f | 63545497 | 13 | the new, but for `limits` | 210 | 45,043 | 1,931 | 14,887 | 3 s |
| 01ad8e5 | 982163704 | 13 | all but `limits` | 966 | 169,479 | 6,052 | 46,674 | 10 s |
| 4cd9dda | 4701344 | 13 | all 30 | 806 | 172,080 | 5,863 | 50,145 | 9 s |
| 4cd9dda | 985117988 | 8 | all 30 | 767 | 129,656 | 4,816 | 49,991 | 7 s |

One alarm was the check's own. The first `limits` added 2^63 − 1 at two nodes and wanted a float, and got the exact
sum. That still fits 64 bits with no sign, so the node was right. It now adds at three, and wants the exact sum on
the way back too.

## At full size

Thirteen nodes have no partners, no followers and no shortage of link, so the same checks now also judge 480, on
eight machines. We could have read the lab's record with them. But the lab's clients would then choose what gets
asked, and its faults lack full disks and failing flushes. So the lab lends only its emulator and its liars.

Nothing conducts the run. Each machine draws one timetable from the seed, plays its own part by the time of day, and
records its own nodes' clients. The price is that nothing can wait for a recovery: the timetable holds each fault's
victims for a minute longer, keeps the missing under a third, and works out in advance who is owed what by when.
A run makes some 730,000 calls, and ends by reading 170,000 values from every node. The record keeps equal lists once,
which makes that 43 MB, and a check looks at each different list once. Judging takes about four minutes.

**It can fail at this size.** Each check that held was given its forgery of the 480-node record, and objected to it.
Several also failed for real.

Each run had 69 to 84 faults besides the split and the restart, about 4,900 updates a second saved of 5,100 sent, and 240 to
250 proposals a minute. Each seed was fresh, but for 587954041, whose faults were played again on code that was meant to mend
what they found. No run was repeated on the same code. Each had every liar that there was, but for `mislead` in the replays: a longer list of
liars changes every draw, so those take `timetable.py` as it was at 2ef86c4.

| Commit | Seed | Returns, and the slowest | What did not hold |
|---|---|---|---|
| 2daabf9 | 320353006 | 1,038, 54 s | The follower, by minutes. The margin, which had no check yet. |
| 2fba273 | 587954041 | 1,042, 38 s | One repeat. The margin, for 3 s. A removed member heard a proposal. |
| 2fba273 | 222895228 | 926, 50 s | The follower, by 11 s. One alarm of the check's own. |
| d3d58ef | 287007551 | 970, 46 s | Nothing: all 33 checks and probes held. |
| d3d58ef | 587954041 again | 1,042, 42 s | The removed member heard a proposal again. |
| d3d58ef, with [sharper checks](#three-things-that-it-would-have-missed) | 437321139 | 973, 40 s | The removed member heard 27 writes. |
| a049b1b | 587954041 again | 1,042, 35 s | Nothing: all 36 held. |
| cfa91b5 | 198337113 | 1,092, 37 s | Nothing. |
| 6d2f0a7 | 587954041 again | 1,042, 31 s | Nothing. |
| 6d2f0a7 | 642556693 | 989, 39 s | Nothing. |
| f0729db | 348947022 | 953, 39 s | Nothing. |
| c82a6f3 | 308972394 | 1,014, 44 s | One probe of 1,478 got no answer, to [a read that may be held back](#a-read-that-was-held-back). |

In all of them there was one order, no rule was broken, no saved update or proposal was lost, all states ended equal,
every forker was convicted and no honest member was.

- **A thin link that neither voted nor followed.** In a rehearsal on 80 nodes, a vessel on 128 kbit/s was too wide to
  follow and too thin to catch up. It was not live ten minutes after a split. It now follows once it has tried for a minute.
- **A follower that never finished a ledger.** With 1,400 live lockouts it stood still for up to 220 s, starting over at
  each new certificate. The lab's jobs release what they lock, so its ledgers are small. Fixed in e2f4a1f. Under two
  floods at once it was still 71 s behind, and two of its proposals took over a minute.
- **One liar could set the margin.** It came from routes, and most nodes showed over 460 in reach all through a split in
  half. Their state was right, but operators are told to go by the margin. Since 2fba273 it counts those seen to sign.
  The check that was then added found it still taking the liar's word for the first 3 s of an epoch, which d3d58ef mends.
- **A repeat was refused as its own rival.** A node started on a damaged disk, and saved a lockout with its key. Half a
  minute later a write met the damage in its archive, and what was salvaged seems to have lacked that key. The repeat got 409, naming
  the first request's own id. After a release it would have been a second lockout. Since d3d58ef a node whose logs
  show damage checks its archive before it writes to it. Keys are now [kept twice](a-plain-log-and-sqlite.md#what-no-peer-holds) as well.
- **A removed member heard one pending proposal**, 20 s after its removal. 25 nodes were then catching up from older
  rosters, and there were liars about; the record does not show who told it. At first we made the document say less, and the seed
  failed the probe again. [The system is now mended](the-roster-before-all-else.md), and the promise is back.

The check had faults of its own. The emulator dropped a new key's knock, which comes from another port, so in the
rehearsal no key could be replaced. Removing a firewall chain at each heal made the kernel drop every packet in
flight, some 300,000 on each machine in the first run. And a node that starts afresh once its full disk has room says
`stopping` for a moment, as documented. That is now excused in the 30 s after the room is made, and only then.

### Three things that it would have missed

We read the interface and the documents again, and held each promise against what the check could really see.

- **The probe of a removed member had one secret.** The leak came and went, so one proposal in ten seconds showed it by luck,
  and a clean run proved little. That probe stays. But the record now gets the intruder's pending proposals and its latest batch of each author. Of the
  3,000 writes of those seconds, it may have none that was made at a node which knew of the removal. On the unmended code it had 27.
- **No outsider tried the full-size fleet**, and tokens were tried only before the first fault. Each machine now does both amid
  the faults, and no member may ever show anything of an outsider's.
- **A node that hung would have passed.** A write with no answer counted as one that may have been saved, and no check asked
  why. At full size, a node that is running and not paused must now answer every write and every call for its status. None had failed to.

Even so, the clean runs at a049b1b and cfa91b5 were of a first fix that [still leaked](the-roster-before-all-else.md) when the right packet
was lost. The simulator showed that, at 15% loss. Ten seconds at half a percent did not, so this check can't be the only one.

### A read that was held back

The last run, at c82a6f3, failed one probe. After its refused writes, the probe of tokens reads their key and wants it empty. It asked p415
120 s after the whole fleet's restart had brought that node back, and gave up after 10 s. The node had been live for 74 s, but its status said that
its observed state had not caught up, and went on saying so until 149 s after its start. [The documents](../../docs/reference/api.md#when-a-node-answers)
say that such a read is held back, for up to five minutes. We did not trace why it took so long here. A liar's claim can cost two minutes.

So the probe was wrong, from when we moved it in among the faults. What it looks for did not happen: a key is never deleted, and that one is in
no read of the record, which ends with the whole state of every honest voter. The probe now reads with `stale=true`, and still wants an answer
and an empty one. The full size was not played again, so that run stands at 35 of 36. Its code differs from f0729db's by one constant.

### The small fleets

These had all 30 faults, and the attempts to get in:

| Commit | Seed | Nodes | Seconds | Calls | Batches saved | Slowest return |
|---|---|---|---|---|---|---|
| 2fba273 | 816114708 | 13 | 810 | 167,449 | 48,540 | 9 s |
| 2fba273 | 747537491 | 8 | 728 | 116,701 | 45,169 | 10 s |
| d3d58ef | 727343602 | 13 | 797 | 166,667 | 48,305 | 8 s |
| d3d58ef | 664468459 | 10 | 789 | 137,630 | 46,543 | 8 s |
| a049b1b | 862117256 | 13 | 808 | 164,628 | 47,910 | 24 s |
| cfa91b5 | 502193692 | 8 | 796 | 128,477 | 49,275 | 9 s |
| 6d2f0a7 | 493614242 | 13 | 831 | 167,705 | 48,988 | 11 s |
| 6d2f0a7 | 996990203 | 8 | 763 | 125,946 | 48,181 | 10 s |
| f0729db | 10837057 | 13 | 822 | 175,668 | 50,800 | 9 s |
| c82a6f3 | 374317260 | 13 | 803 | 165,199 | 47,879 | 6 s |

All were clean but the one at cfa91b5. Other work filled the machine's own disk for 15 s of it, and the nodes turned away 810 writes as
`disk_failed`. The check had filled no disk, so it objected. All else held, and nothing that was saved was lost.

## Locks, weather and power cuts

A second outsider brought the check up to the design with sums, again from the documents. It gained a register with personal
locks, withdrawals, deletions, repeated batches and token shares, and at full size fades and power cuts. A machine that loses its
power can't be trusted with the record, so its nodes' clients run on the others.

| Found | By | Mended in |
|---|---|---|
| A node that restarted after an expulsion proposed it again every few seconds, for ever. Replaying the log accused the forker, and nothing took that back. | 40 nodes on geo links, which never settled | 3d16434 |
| A repeat of a granted override, with its key, got 409, which says that it was never signed. | Seed 877500136, with a register | 3d16434 |
| A signed withdrawal that came second was refused as `not_as_signed`, not `too_late`. | The same | ea927c8 |
| So was one that came first, once its lock or lockout had gone. | Seeds 648032820 and 718700111 | 5633926 |
| A node that falls behind on a faded or thin link fetches a checkpoint, is behind again by then, and starts over. | Both runs at 480, below | [e11224e](behind-in-bad-weather.md), but not for a follower |

Five alarms were the check's own. It spoiled only Ed25519 signatures, so a proof made of sums reached `verify` unchanged. It
allowed no `disk_low` from a disk that it had filled. And its new rules lacked three refusals: a handover to the holder, a liar's withdrawal of
another's proposal, and `signature_used` for one person's two drafts of one millisecond.

The two runs at 480 were on seven machines, and the second was shortened to 565 s of load. Neither had a wrong answer or lost anything.

| Commit | Seed | Faults | Batches saved | Returns within two minutes | Voters' lockouts over a minute | The follower |
|---|---|---|---|---|---|---|
| bb6666a | 462590366 | 90 | 209,798 | 1,025 of 1,028. The rest took 123, 134 and 201 s | 2 | 200 s behind, and 18 lockouts late |
| 3a3bc3f | 61775935 | 58 | 120,726 | All 593, the slowest in 111 s | None | 55 s behind, and 6 lockouts late |

The short run judged the follower only before its two outages, after which that stood still for over 160 s, and its split came too soon after its restart for the
returns from that to be timed. Both runs also failed a probe of the check itself: one machine made one cut late, by 3.1 and 7.1 s where 3 are allowed.

## Ahead of its own nodes

A third outsider began with those late cuts. The record showed the check itself held up for as long as 12 s. Each node has a session of its own, and the kernel shares
the processor by session, so all the clients and the timetable together had one share in 69. We could have allowed more than 3 s, or dated each cut from when the
last machine made it, but either excuses more. The check now runs at a higher priority than its nodes, and in two runs no cut was over 0.1 s late.

It also followed the documents in two things. A node that restarts rests for a while, so a liar that always began with a restart never lied from amid a round: each now turns
on cue or by a restart, as the seed says. And one of the two keys that are replaced is called stolen. No check or limit changed.
[The two runs](runs-and-misses-before-0.2.0.md#what-it-found) found this:

| Found | In | Mended in |
|---|---|---|
| `proof verify` refused 12 of 30 true proofs of equivocation: those with a single in them could not be read back from JSON. The lab found it in the same hour. | The first | 6ff84dd |
| The follower took 30 to 50 s over each checkpoint once the roster began to change, where it had taken 7 to 15. It had few neighbours, at times one, and spells with nothing in hand to fetch. | Both | [In part](behind-in-bad-weather.md#the-follower-again) |
| After the split healed, with three fresh forkers and 90 faded links, hardly anyone was live for 49 s. Some faded nodes then jumped to three checkpoints in turn, and were live a second inside the limit. | The first | No |
| A node with a full disk made room by itself, started again, and dropped a call without saying `stopping`. So did a second. | The second | No |

The follower did better in the second run, but that had another seed as well as other code. The last row may be the check's own: it allows the same silence when it has freed
the disk itself. To allow this one it would have to know when a node restarts, and excusing the whole time that a disk is full would hide a real hang. So the run stands as failed.

## An hour's soak

The lab played `soak` for its full hour at 01ad8e5, seed 1045074983: 24 real processes on geostationary links, the
whole fleet's load, and 28 drawn faults. All 12 promises that it put to the test held. Three later fixes to the node
were not in it, and the nodes' folders were in memory.

[A later soak](figures-before-sums.md#an-hours-soak), of 120 nodes on machines of their own, was valid and is plotted.

- **Memory is flat.** The mean is 41 MB after two minutes, 45 after twenty and 44 at the end. The most was 59 MB.
- **Disk grows steadily**, to a mean of 229 MB and at most 324. That is near the 6 GB a day that history should
  take. Retention begins at 4,000 MB, so an hour does not show the bound.
- **Its timings are invalid.** From 780 s other runs took the machine's load average to nearly 400, and the clients
  themselves fell 20 s behind. Decisions then took up to 57 s, which makes the hour's p99 21.7 s. In each of the 57
  minutes outside that spell the p99 was at most 5.1 s.

## Were the tests kept as strict?

We read every change to an existing test or checker from 68cb941 on. Most were renames or added assertions. These
were not:

| Change | Verdict |
|---|---|
| The flood test failed after an unrelated change. With a first fix (c622292), its wait went from 20 s to 30 s, and its limit on entries from 500 to 2,400. | **Weakened.** On its own seed the old test still failed, with 1,398 entries. It is back as it was, and the node was fixed to pass it (ad8f461). |
| In a lab run with liars, a node may end without a liar's entries of the last 10 s. | Weaker, and justified: a flood's leftovers keep the order growing for minutes. Its own test fails an honest entry, or an older one. |
| A lab run at 480 nodes said that a saved update was lost, and the checker was changed (27b533b). | The checker was wrong. The batch was saved 1.7 s before its disk went, and its only sighting was a later beat from the new disk. Just such sightings are dropped, and the beat that was found now counts. That record fails the old checker and passes the new. |
| A gap in the order may take 38% of an idle link, where it had 25%. | The design changed. The test now also bounds a busy link, and allows fewer bytes. |
| A forker's story waits for its lockout to be final before it forks. | As strict: it had raced its own set-up, and now asserts it. |
| The fuzzed node is fed whole events in place of replayed traffic. | The same assertion. |
| The dashboard's queries run in a real Prometheus, and are no longer only parsed. | Stricter. |
| Tests take their addresses in turn, and the outside check waits until a node has really paused. | No assertion changed. |

From 271d79d on we did it again, and also compared the body of each of the 341 tests with its namesake's. None of those had a
limit raised, or a wait made longer.

| Change | Verdict |
|---|---|
| A seed whose liar never stops writing or proposing may pass as *outrun*, without the honest being equal at one instant (414a72e, 72cb05e). | **Looser**, and justified: equal states are promised for equal updates. They must still keep up within a minute, such seeds are counted apart, and every seed now ends with the liars stopped and the digests equal. |
| The fork across a long cut plays three seeds, and skips one whose island took no branch (587dfc0). | Looser for its old seed, and stricter for two more. The skip is decided before the verdict, and skipping all three fails. |
| The tests of a carrier's hold, of the wait in a torn round, and of detours are gone. | They went with their features. With detours went the test that a swamped relay does not hold up its subscribers. |
| A new story gives a follower five times its link's least time to fetch a large ledger. Its first draft allowed twice, and failed. | Nothing promises twice, and the old code fails five times too. The node takes 2.6, so it would miss a slowdown of up to twofold. |
| Five tests of replication write noise in place of a sweep. | As strict: denser patches had made a sweep almost free. |
| An unset clock's proposal must be final, where it had to be `outdated`. This check no longer excuses that verdict. | Stricter. |
| The lab's followers propose, and their scenarios settle in 180 or 300 s, where they had 900. Three phases of `targets` last longer. | Stricter. |

And a third time from 8dcad79 on, with the shipped code that changed. No limit of a test that had landed was raised.

| Change | Verdict |
|---|---|
| The node's tick went from 20 to 40 ms, and the tests of replication and of the archive still stepped at 20. | **They had stopped testing the program.** At 40 ms two failed, both for real, and the node was fixed (f2b7ec6). The transport's tests keep 20 ms, which is also their network's delay. |
| The large ledger's story is back at twice its link's least time. | Stricter. The longer tick exposed a race, and the node was fixed (b976cc4). |
| In a lab run, a follower may end without a liar's entries of the last 10 s (94f9a79). | **Looser**, and the checker was wrong: a follower is promised a minute. Its test fails an honest entry, or an older one. |
| The simulator's log writes nothing after a failed flush (e791809). A seed had stalled on a hole in one. | The simulator was wrong: the real writer stops at its first failure. Part of the failed flush may now survive, which is harder. |
| A new story of a follower among flooders failed at 64 kbit/s, and landed at 128. A new bound on pulls was guessed at 320 kbit/s, read 323, and landed at 420. | Both drafts asked for what nothing promises. The story has the promised link and minute, and a unit test has the exact rate. |
| A new story of an empty disk among misleaders first had 90 s of load, and wanted the fleet settled at 120. It landed with 60 s of load. | It still wants that by 120 s. It has less load, but the node must now be live and whole at 60 s, while the load is on. |
| `targets` has 30 s between its two kills, and `three-days-dark` three more minutes for history. | Easier on the figure for the first kill, but the added phase is reported too. History is promised in an hour, and gets under half. |
| The lab keeps its load up while nodes are stopped, times a proposal to the last node, checks traffic in every half minute, and waits for an aged backlog. A large state must reach 28 askers in 400 s, where it had 1,800. | Stricter. |

## What it does not reach

Absences last about a minute. Passkeys, permits and the platform's word are not tried, and the full size has no register. At full size there is one liar of each kind, and not a third of
the fleet. Bursts and stolen keys are played only in the small fleet, and no forker tries to escape by a new key. An outsider's packets, and a knock with a new key, pass
with no delay. A follower's observed state is not compared with the rest. Days away, a thousand nodes and a retired
key with an accomplice are the lab's and the simulator's.

## The runs at 13 nodes up to 0.1.0

Each was played once, with every fault and the sites, on one busy machine.

| Code | Seed | Register | What broke |
|---|---|---|---|
| bae897f4 | 666868002 | no | Only [two faults of the check](../bugs/outside-24-faults-of-the-check.md) |
| bae897f4 | 205624243 | yes | D7 (order-1), B3 B14 D5 (check-1), and a fault of the check |
| bae897f4 | 910007249 | no | D4 (order-7), and a fault of the check |
| 78473d07 | 991090057 | yes | D7 (order-1). The check stopped amid its sites, and played the last six on ae405fd8: K3 (check-4) |
| 78473d07 | 414845220 | yes | D7 (order-1) |
| 4e84f72d | 112882155 | yes | K3 (check-4), M2 (check-5) |
| ee278c64 | 229889298 | no | K3 (check-4) |
| a28cabfa | 696440055 | yes | Nothing. It examined 119 of the 134 promises. |
| a28cabfa | 859335144 | no | Nothing. It examined 109. |
| 6321c64d | 306921327 | yes | C5 C6 D8 (check-6) |
| 6321c64d | 910007249 | no | Nothing |
| 6321c64d | 991090057 | yes | Only [a fault of the check](../bugs/outside-24-faults-of-the-check.md#the-three-old-seeds-again-on-6321c64d) |
| 6321c64d | 414845220 | yes | D6 (check-7), and two faults of the check |
| 600c916c | 641048499 | yes | Nothing. It examined 128 of the 134 promises. |
| 600c916c | 660684567 | no | Only a fault of the check. It examined 118. |
| c266836e | 435957135 | no | Nothing |
| c266836e | 656531753 | yes | Nothing |
| e3dee13e | 728580411 | yes | Nothing |
| e4de99da+ | 910007249 | no | Nothing. It examined 118. |
| e4de99da+ | 991090057 | yes | Only [a fault of the check](../bugs/outside-24-faults-of-the-check.md#and-once-more), under D6. It examined 128. |
| e4de99da+ | 414845220 | yes | Nothing. It examined 128. |

All those are mended. e4de99da+ is that commit with the change that became 76bb1a6d.

## The first runs with lists, guests and paths

Real processes of d2c205f0 in the dev profile, under a load of 90 to 200 on 32 cores. Each seed was fresh, and played once. The two fleets of 13 shared out the 43 faults, and ten sites were not played.

| Seed | Nodes | Register | Played | Calls | Held | Broken | Slowest return |
|---|---|---|---|---|---|---|---|
| 586568780 | 13 | yes | 22 faults; narrows, worksite | 181,816 | 74 | 0 | 6 s |
| 880415208 | 13 | no | The other 21; liars, captured | 127,324 | 107 | **1** | 6 s |
| 611209038 | 31 | yes | 15 faults | 192,460 | 53 | **1** | 13 s |

Each breach is one call, under C5. Two readers of the records each took both for faults of the check, which is unchanged, so both runs stand as not clean.

- `writes_are_taken`: a write was sent to a node with a full disk at 173.11 s. The node was killed at 173.37 and started at 173.43, and the client noted its `disk_failed` at 173.72. The excuse looks only at that last time.
- `a_lost_disk_takes_no_proposal`: a removed node, whose disk had been lost earlier, said 409 `not_a_member` at 587.58 s. A status that came at 587.59 had `has_been_live`. The check took the next,
  which came after the node had started itself again under a new key.

The lab played two mixes of nine liars among 30, with a register and two vessels on 128 kbit/s.

| Seed | Liars | Outcome |
|---|---|---|
| 2659088932 | forge, spoil-total, garbage, false-citation, fork, fork-list | Held. The forkers were expelled in 16 s, and the p99 to final was 11.6 s. |
| 3726251102 | halve, withhold, pad-hints, spoil-list, twin, fork-bomb | **Broken:** one of two twins was never expelled, and the other only after 108 s. We had marked twins as provable, which they need not be: that one logged that it had stopped voting. The p99 was 22.8 s. |

Cases of our own found [five faults of paths](../bugs/networks-1-strangers-modems-and-a-forger.md), of which one is mended.
