# observed-34: a unit that was only copied stood over one that had been given

**How it showed.** A `fleet/` key was in kW. In a cut one member gave it MW, and another later set a bare value. Every node ended in kW, for good. The fixer of [feeds-3](feeds-3-three-more-lost-units.md) found it, by reading.

**Cause.** The later value wins, and had copied the unit that its node knew. No cell said when a unit had been given.

**Fix.** Each unit or age limit that a shared key is given leaves [its tombstone](what-a-cell-says-of-a-unit.md), with the time. Among values that had not seen each other, readers and the next writer take
the word that was given last (`view::as_last_given`).

**Test.** `a_unit_that_was_given_stands_over_a_later_readings_copy_of_an_older_one`.

**Cost.** About 15 bytes on the link for each unit or age limit that a reading of a shared key gives, though it is the same as before.
