# audit-6: a unit that a new key took away stayed, if the old key's last write was lost

**How it showed.** A node wrote a key once more in a cut, got a new key, and took the unit away. Other nodes still showed it, and for good once that disk was lost. A tester of observed state found it.

**Cause.** The unit was taken away by a tombstone for the old key's last write, and readers inherited it from the one before.

**Fix.** The tombstone [stands for the unit under every former key](what-a-cell-says-of-a-unit.md).

**Test.** `a_unit_that_a_new_key_took_away_stays_away_though_the_old_keys_last_write_is_lost`.

**Cost.** None beyond that tombstone.
