# warden-5: a restorer took a release from a key that it was putting in doubt

**How it showed.** A tester revoked Sam's key where only a dark survivor saw it, and used that key at the survivor as it came back. The node signed the release, which was ordered before its own doubt, and freed the turbine (B8).

**Cause.** A node screened a request against pending restores, and not against pending doubts.

**Fix.** A request that rests on a key, a role or a row is refused as `in_doubt` while a doubt of that is pending, if the doubt would count. A key that is made void is always doubted too, so this covers it.
The order within a head is as it was. To judge doubts and voids first would let a void overtake a lock that the same key had signed. So a release that was signed before its node had heard of the doubt may still come first, as it might have a minute earlier.

**Tests.** The case `a_restorer_takes_no_release_from_a_key_that_it_is_putting_in_doubt`, and the ledger's `a_node_that_has_heard_of_a_doubt_signs_nothing_that_rests_on_it`.

**Cost.** A doubt stops work from when it is heard, and not only once it is final.
