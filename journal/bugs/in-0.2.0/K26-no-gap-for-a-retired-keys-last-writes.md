# K26: history had no gap for a retired key's last writes

Left by the fix of feeds-1, which a tester of observed state found.

**How it showed.** Between an author's return and the vouch, what it had saved under its old key was neither listed nor in a gap.

**Cause.** A snapshot that is shut out is no longer claimed, so its author passed for level.

**Fix.** An author that has written is covered only once its present key has signed, which takes in all that its node holds of the old one's.

**Test.** `a_retired_keys_last_writes_are_in_a_gap_until_they_have_come`.

**Cost.** An author is `absent` from its key's retirement until it has switched.
