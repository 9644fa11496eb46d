# tallies-1: one lie kept another member's `fleet/` entries in doubt for good

Found by the review of [leads-17](leads-17-removed-alarm-comes-back.md)'s fix.

**How it showed.** A liar left a tally of a place that its victim had yet to reach. All that the victim wrote to that key was in doubt until the liar was removed.

**Cause.** To a reader that lags, a true tally looks the same. Only the writer knows.

**Fix.** A writer that sees a tally of its running start which can't be true leaves a *denial* with its next write to the key. Readers then heed none of that member's tallies of its entries there. It drops the denial once the tally has gone.

**Test.** `a_liars_tally_of_what_is_yet_to_be_written_leaves_no_later_write_in_doubt`.

**Cost.** One entry for each liar and key. A liar can still raise a doubt after each write, as it can delete each.
