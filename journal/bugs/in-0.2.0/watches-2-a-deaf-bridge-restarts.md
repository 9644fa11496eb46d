# watches-2. A deaf bridge's restart ended `bridge_silent`

Found by an independent tester of [the watches](../../design/safe-needs-a-watch.md), before their release.

**How it showed.** It had no connection at a word by hand, died, missed a `false`, and came back. The turbine was safe again.

**Cause.** Its link took any later connection for the first.

**Fix.** That link breaks when its bridge returns from a silence, or its node starts again.

**Test.** In `tests/cases/isolation_coverage.py`, `restart_of_a_deaf_bridge_ends_bridge_silent`.
