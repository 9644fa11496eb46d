# order-9 and order-10: two refusals that said what was not so

**How it showed.** A tester found both, on real processes. A node on a new disk took the repeat of a lockout that had ended, and for that refused with 409 the repeat of the one in force.
And after 40 withdrawals in one cut, a dispatch that nobody had withdrawn was refused as `taken_back`, "the same was withdrawn".

**Cause.** A node that has not been live still refuses what conflicts with its own new proposals, and its ledger of genesis showed no key to be forgotten. The second is the bound of [locks-24](locks-24-a-tokens-forgotten-first-try.md), which no document for clients stated.

**Fix.** Until it has been live, a node on a suspect disk answers a keyed request that it would refuse with 503 `history_missing`.
The second refusal stays, and now says what is true, as does the API's guide. A bounded ledger can't tell that dispatch from a forgotten first try, and a new disk's dates can't be compared with the lost one's.

**Test.** `a_new_disk_does_not_refuse_a_repeat_for_another_that_it_has_just_taken`.

**Cost.** In a cut, a new disk says "ask again" of a keyed request that conflicts with its own.
