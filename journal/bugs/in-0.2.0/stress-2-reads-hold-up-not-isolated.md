# stress-2: one viewer's reads held up a NOT isolated

**Found by** an independent tester of overload and access.

**How it showed.** Beside 1,200 connections of one viewer, other nodes gave permits for up to 108 s.

**Cause.** A read that took 10 ms was taken to be idle and gave up its turn, so all of them queued for the node. Each of a retraction's calls went to the back.

**Fix.** A retraction's calls and finished flushes go first. Each token has at most four calls queued, writes included. In one run each on real processes, the answer took 0.14 s among 16,000 turbines, and 0.06 s beside readers of the alarms. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The three cases `readers_of_…`, and `what_goes_first_overtakes_all_that_waits_but_can_not_starve_it`.

**Cost.** A token's own requests still wait behind its flood. The search for near names is still on the node's thread, one at a time between ticks.
