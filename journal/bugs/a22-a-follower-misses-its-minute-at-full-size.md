# a22: a follower misses its minute at full size

**Mended** by [hosts](../design/a-host-for-a-thin-link.md): a thin link now holds the rounds, and waits for no certificate. The test below passes. The rest is as it was written.

**How it showed.** In three runs of 480 real processes it was up to 118, 66 and 94 s behind, mostly while the roster kept changing.
The review of d77cf73 listed it as known.

**Cause.** It has not been shown. [returns-10](returns-10-a-change-of-roster-threw-away-a-replay.md) may have been all or part of it, and so may [returns-24](returns-24-a-followers-return-took-127-s.md).
One cause is known, and is not mended: a certificate comes every twelve rounds, so rounds of over about 5 s use up the minute. Checkpoints by time would cure that, and were not tried.

**Test.** `a_follower_keeps_its_minute_though_rounds_take_six_seconds` shows that cause, and is expected to fail. None shows a miss from changes of roster alone. These were simulated for 150 s each, with 1,400 lockouts in the ledger, crews at work and 500 updates a second. Each took minutes on a busy machine.

| Members | kbit/s down | The roster changes every | Furthest behind |
|---|---|---|---|
| 16 | 64 | 5 s, 15 s | 14 s, 14 s |
| 16 | 40 | 10 s, once | 18 s, 21 s |
| 28 | 128 | 3 s, 45 times | 7 s |
| 40 | 64 | 10 s | 19 s |
| 40 | 128 | 10 s | 61 s |

The last is too near the line for a test, and is another story: that node was 57 s behind before the first change, and was not yet following.

**At 480.** `returns --thin 4 --changes 9 --updates-per-second 500 --seed 3` cuts four vessels to 128 kbit/s unannounced, and changes the roster every 20 s for three minutes, with 1,400 lockouts in the ledger.
Simulated, they were 6 s behind at the median and 52 s at worst, so they kept their minute. The worst came in the first 80 s, while they shed their partners and found their rate, and after that it was under 15 s in every sample that was printed.
That is one run, of 24 minutes on a busy machine, and it had [a change to resting](returns-21-latecomers-counted-as-votes-to-spare.md) that was not kept. It had no liars and a tenth of the telemetry, so the line in the known issues stays until real processes agree.

**On real processes.** In `thin-links` at 480 (0e3577cd, seed 945120532), two vessels were at most 32 s behind, under one roster. One missed its minute for a verdict of its own, which is [returns-22](returns-22-a-proposal-that-never-left.md).
At da85c0f0, with seed 886708348, they were up to 178 s behind. That machine was short of processor, and the whole fleet took 44 s to finality at the median. No run of real processes has changed the roster since.
