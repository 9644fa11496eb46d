# audit-2: after a new key, history lost a reading's unit, and a trend mixed two under one name

**How it showed.** After a change of key a bare 5000 was read as kW, and listed in history with no unit. A trend over that and a later 5 MW named only MW. A tester of observed state found it.

**Cause.** History took a unit only from the run's own branch. And a trend did not count the lack of one.

**Fix.** History looks through earlier keys as readers do (`history/keys.rs`). A trend that has readings both with a unit and without lists an empty one too. That covers what a new disk wrote before its
join, and what is read from a keeper's copy, which are still listed with only the unit that their own branch had.

**Test.** `history_gives_a_reading_the_unit_that_it_kept_through_a_new_key`.

**Cost.** A lookup in each earlier key's branch for each run that is read.
