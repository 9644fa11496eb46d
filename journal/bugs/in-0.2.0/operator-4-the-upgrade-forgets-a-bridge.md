# operator-4. The upgrade forgot a bridge

Found by an independent tester of the operator's tools.

**How it showed.** A bridge died during the upgrade from 0.1.0, and the next lockout was safe.

**Cause.** `listeners.json` was deleted unread.

**Fix.** A log of an earlier release has no watches, and nothing is imported. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `with_no_record_nothing_stands`, and the case `a_bridge_that_dies_at_the_upgrade_is_missed`.

**Cost.** One word for each turbine after the upgrade.
