# watches-3. `plants` did nothing once another bridge had run

Found by an independent tester of [the watches](../../design/safe-needs-a-watch.md), before their release.

**How it showed.** A declared turbine was safe though it had never had a word.

**Cause.** Any listener passed for its plant, and a default bridge lists every row.

**Fix.** It needs a first word, whoever listens.

**Test.** In `tests/cases/isolation_coverage.py`, `plant_that_is_declared_beside_a_bridge_is_not_missed`.
