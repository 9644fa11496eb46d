# ledger-5, K18, B4: a lock that waited in a stall did not undo a sighting

**How it showed.** Ada asked for her lock as the fleet stalled, was sighted on the vessel, and went up the turbine after the stall. She stayed accounted for, on the vessel. An independent tester of the ledger and the muster found it.

**Cause.** The lock bore a date from before the stall, and the count compared dates.

**Fix.** A sighting signs its node's position in the order, and any later lock undoes it. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `lock_that_waited_in_a_stall_undoes_a_sighting_from_the_stall`, `lock_between_a_sightings_draft_and_its_signature_undoes_it_even_across_a_restart`.

**Cost.** A sighting at a node that had not yet heard of a lock must be signed again.
