# disks-14, item 3: an adoption that was killed could not be run again

**How it showed.** After a kill between two of its renames, `refound adopt` said "can't read genesis.json". The review of d77cf73 found it.

**Cause.** It moves genesis away first, so that a node can't start half way, and needed that file to begin.

**Fix.** The new `data/` and genesis are both written before anything moves. A second run finds the old genesis in `fleet-ID/`, checks that it was given
the same refounding, and makes the moves that are left. After the last it changes nothing.

**Tests.** `an_adoption_can_be_killed_at_any_step_and_run_again`, and the case `an_adoption_that_was_killed_can_be_run_again`.

**Cost.** None.
