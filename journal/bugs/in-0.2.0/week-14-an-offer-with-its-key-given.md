# week-14: an offer with its key given

**Found by** an independent tester of a first week's use.

**How it showed.** `register offer` failed if the new key was given with `--key`.

**Cause.** It opened keys for a decision that nobody signs.

**Fix.** Neither it nor `motion propose` opens any.

**Test.** `first_week.a_new_key_is_offered_with_that_key_given`.

**Cost.** None.
