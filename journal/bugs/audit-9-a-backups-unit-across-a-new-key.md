# audit-9: a backup's unit came back if its node got a new key before it had caught up

**How it showed.** A key went from kW to MW after a backup. The node was put back, set a bare 6 in a cut, and got a new key. Every node read kW from then on. A tester of observed state found it.

**Cause.** Both branches were a retired key's, which nobody joined, so [core-7](core-7-a-unit-comes-back-from-a-backup.md)'s fix did not run.

**Fix.** The author joins them [under its new key](a-new-key-signs-for-the-old.md).

**Test.** `a_backups_unit_stays_away_though_its_node_gets_a_new_key_before_it_has_caught_up`.

**Cost.** None beyond that.
