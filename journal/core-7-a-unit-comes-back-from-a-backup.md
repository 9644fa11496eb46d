# core-7: a unit or an age limit that had been taken away came back from a backup

**How it showed.** A node took one key's unit away and deleted another. It was put back to a copy from before, and set both keys before it had caught up. Both got their old unit back,
and one its old age limit. A tester of the core found it.

**Cause.** The join gave a reading the lost branch's unit if that had one, and otherwise left what the reading had kept from the old disk.

**Fix.** If the lost branch knew all that this disk began with, a reading keeps only the unit and the age limit that it has been given since, and takes the rest from that branch.

**Test.** `a_unit_and_an_age_limit_that_were_taken_away_do_not_come_back_with_a_backup`.

**Cost.** None.

**What is left.** The old unit stays for a `fleet/` key, where another member may have given it.
