# A save waits for no merge

**The problem.** Among 480 real nodes on one machine, a write's p99 to be saved was 2.5 to 6.5 s, and a flush took 3 ms. The replica's one thread was niced, so that telemetry would yield to decisions.
The scheduler's counts showed that thread waiting for a core for 660 ms of each second, and each write passed through it twice.

**What limits the design.** An unprivileged thread can never raise its priority again. And the writer can't leave the replica: a write to a shared key reads every other author's cell.

| Option | Outcome |
|---|---|
| Take the niceness away | A flood of writes would take half of a gateway's core from the voting thread. Not built. |
| Share the replica under a lock, and write from a second thread | The niced thread is often stopped while it holds the lock, and Linux lends no niceness to a holder. Not built. |
| One thread that rests for eight times as long as it waited for a core | It imitates niceness, but under a quota it takes throttling for competition, and by reckoning falls behind for good. Not built. |
| **The replica's thread keeps its priority, and hands folds and signatures to a niced thread** | Chosen. Those are pure functions of a delta and its base, and were 57% of the replica's time in the profile. |

The handed work is `replica/groundwork.rs`. The deltas stay in the backlog meanwhile, so a read still takes them in, and a result is used only if its delta, base and roster are unchanged.
The turn ends only when the groundwork is back, so a starved node still takes fewer and fuller turns.

**The allowance.** What stays on the replica's thread can also be made costly, by a client or a liar. So that thread may take a quarter of the process's processor time, and past that it runs each step on the niced thread.
A share of the wall clock would have meant different things on a server, on a gateway and under a quota. On one core, under a flood, the voting thread keeps about 68% by reckoning, where it kept 90%.

## Figures

Real, 40 nodes on geo links with the benchmark's load, so each wrote twelve times as often as among 480. Each pair ran side by side on 32 cores with a load average of 125 to 140.
The second build also has [the first three changes to merging](merging-for-less.md).

| | Seed 1: before | After | Seed 2: before | After |
|---|---|---|---|---|
| p99 to save, s | 14.0 | 0.29 | 10.4 | 1.03 |
| An update's age elsewhere: p50, p99 in s | 3.8, 16.5 | 0.9, 5.7 | 4.5, 16.6 | 1.1, 9.8 |
| To final: p50, p99 in s, of some 160 decisions | 3.9, 4.8 | 3.9, 6.5 | 4.0, 5.5 | 4.0, 5.4 |
| The replica's thread: ms of a second that it ran, and waited | 15.6, 871 | 10.8, 100 | 17.8, 797 | 11.7, 91 |
| The niced thread: the same | | 10.5, 454 | | 11.3, 385 |

**The goal of 0.25 s was missed in both of those runs.** We did not trace the slowest saves. The mean node's thread took a fifth of its process's time, so the busiest probably passed the allowance.

Among 480 real nodes on a host of their own, the benchmark's p99 to save was 0.24 s, against 1.40 s for 0.3.0. That is one run of each, and the decisions had also been made cheaper.

**A mistake.** At first a briefing's notice of this member's removal waited for the groundwork, while writes went on being confirmed. A review found that, and notices are now taken first.

**It has a cost.** The starved thread had saved processor by falling behind: it took fewer turns and made fewer flushes. Telemetry now keeps up, and in these runs took a third more processor for that. Each turn with deltas also wakes two more threads.
The slower p99 to final on seed 1 did not repeat on seed 2, and two runs can't say whether it was chance.
