# relay-3: a node that kept restarting never gave up on a dead bridge

**How it showed.** Killed every 8 s, it went on calling the turbine safe to board. A tester of [edges-27](edges-27-safe-to-board-with-a-dead-bridge.md)'s fix found it, on real processes.

**Cause.** Each start allowed ten fresh turns.

**Fix.** The count is kept in the file, and a start adds three.

**Test.** The case `node_dies_again_and_again`.

**Cost.** After a start, a bridge has 7 s to be heard from, and less after several.
