# feeds-4: what had been carried over to a new key counted twice when a dark holder returned

**How it showed.** A node was put back twice to before its new key. What it added the second time was [carried over](readings-1-a-backups-writes-under-a-later-key.md). A dark node then brought a branch from between the two.
The add counted twice, and a unit gave way to an older one. A tester of observed state found it.

**Cause.** The time of a tombstone says what has been carried, and a join could keep the earlier of two. The unit had been noted as given under the former key alone.

**Fix.** A join keeps the later time (`state/cell.rs`). The unit is mended as in [feeds-3](feeds-3-three-more-lost-units.md).

**Tests.** `what_has_been_carried_over_to_a_new_key_stands_as_it_is_when_a_dark_holder_returns`, and the case `dark_holder_returns_after_a_carry_over`.

**Cost.** None.
