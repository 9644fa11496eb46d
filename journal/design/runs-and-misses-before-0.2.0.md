# Runs and misses before 0.2.0

These stood in `docs/promises.md` until it was cut down to today's product. Commit f7e1ea2f has that page whole, with some 530 tests and checks named.
The last whole run of `tests/planted` that it told of, at 0e3577cd, [missed eleven of 199](../bugs/check-8-planted-bugs-that-no-test-caught.md).

## What it found

**These runs are from before 0.1.0. This release has not been run at full size.** Each is from a fresh seed, and was played once and at full length, on eight machines of eight cores. Two of them lost their power and their
unsynced writes. The machines were short of processor at times. The first two builds had *singles*, a second signature on some events, which 47d08e0 took out again.
[Earlier runs](checking-from-outside.md#at-full-size) are in the journal.

| | 7ba8e05, seed 13163246 | 921f2ee, seed 899592495 | 085235c, seed 670688580 |
| --- | --- | --- | --- |
| Faults, with fades and outages | 81 | 89 | 83 |
| Calls recorded | 742,746 | 745,362 | 747,353 |
| Updates saved a second, and proposals a minute | 4,865 and 249 | 4,886 and 249 | 4,885 and 249 |
| **1.** Saved batches, and saved proposals | 232,444 and 3,566: none lost that was owed | 233,457 and 3,569: none lost that was owed | 233,385 and 3,568: none lost that was owed |
| **2.** Nodes that ended with one state | All 456 honest voters, on 170,564 values | All 456, on 169,485 values | All 456, on 169,362 values |
| **3.** Entries in the one order | 4,141: no difference, and no rule broken | 4,319: the same | 4,179: the same |
| **4.** Proposals made without a supermajority | 347: all stayed pending | 358: all stayed pending | 383: all stayed pending |
| **4.** Returns within two minutes | All 942, the slowest in 119 s | All 1,019, the slowest in 116 s | All 1,032, the slowest in 76 s |
| **5.** Equivocators | 6 expelled, and no honest member | 6 expelled, and no honest member | 5 forkers expelled, and no honest member |
| **5.** Their proofs, checked offline | **12 of 30 failed** | All 30 held | All 30 held |
| A voter's lockout final within a minute | All 198 | All 204 | All 192 |
| The follower within a minute | **No:** up to 118 s behind, and 13 of 34 lockouts were late | **No:** up to 66 s behind, and 7 of 34 were late | **No:** up to 94 s behind, and 7 of 34 were late |
| A running node answers every write, and for its status | Yes | **Two calls got no answer** | **One call got no answer** |
| Checks and probes that held | 38 of 41 | 38 of 41 | 38 of 41 |

**No answer was wrong, and nothing was lost**, not even the 653 batches that were saved in the three seconds before a power cut. But:

- **The first run broke promise 5.** The forkers were expelled, but a proof with a single in it could not be read back from its file. 6ff84dd mended that.
- **The follower misses its minute**, mostly while the roster keeps changing. It takes 30 to 50 s over a checkpoint, which is that old when it has it. That is not mended.
- **The two minutes had no slack** in the first two runs. Every return that took over 100 s was on a faded link, after the split or the restart of everything.
- **Three nodes each dropped a call** in the second in which they [started themselves again](../../docs/how-to/recovery.md#a-lost-disk), having made room on a full disk. That is [mended](../bugs/disks-12-a-port-that-closed-for-a-start.md).
  The check excuses such a restart only once it has freed the disk itself, and we have left it so.

## Where one has been missed

[The journal](checking-from-outside.md#at-full-size) has each miss that a check from outside has found, with what mended it.
[The runs at 480](#what-it-found) missed the follower's minute, and two of them met the two minutes with only seconds to spare. A review found [fourteen more](why-the-seeds-missed-them.md), and an audit of their
cures [another seven](second-halves.md).

**The two minutes of promise 4 have no slack in bad weather.** At bb6666a, seven of 752 returns in `overlapping` took longer. [The causes that we found are mended](behind-in-bad-weather.md),
and in two runs since, the slowest took 82 and 113 s. On one full machine, [forty have missed it since](../bugs/returns-21-latecomers-counted-as-votes-to-spare.md). That seed has since held, and another, on a machine short of processor, has missed by minutes. No node is live while a round takes over about 12 s, and a vessel that shares 128 kbit/s with a download misses a follower's minute.
A fleet with no vote to spare stands for some 20 s at each new key. None of these gave a wrong answer.

**The lab called the second of those runs broken** (seed 21621742), on two counts:

- *Saved updates survive*, 84 times. The two nodes that we traced had had clocks ten minutes fast, and then came back on old disks. What they wrote before they had caught up lost to their own
  earlier values, which bore later times. [Their cause is mended](../bugs/observed-3-a-write-lost-to-its-own-past.md).
- *Lockout rules*, twice. A node with a fast clock had proposals refused as `dated_ahead`, which the lab's checker did not then expect. Nothing was granted wrongly.

Liars can still cost more time than a deadline allows. Many that flood at once can outrun a follower, and a few of
[the simulator's seeds](why-the-seeds-did-not-settle.md) do not settle while a flooder or a bluffer goes on.
Large backlogs on narrow uplinks can take over two minutes with no liar at all.
[The threat model](../../docs/design/threat-model.md#what-liars-under-a-third-can-still-do) lists what they can do.
