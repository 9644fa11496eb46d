# a15: a proposal older than a thousand starts (open)

**How it shows.** A proposal that waits while over 1,024 later starts of its member are judged, each of which proposed before it was live, stays `pending`.

**Cause.** The ledger's memory of what it has judged is bounded, and what it forgets counts as judged.

**Why it is open.** To tell such a proposal from a replay, the ledger must remember every start, which a liar can make up without end, or the author must number its starts, which a lost disk forgets. Refusing it unseen would give each replay of an old final decision a second verdict, which is worse.

**Test.** `a_proposal_that_waits_through_a_thousand_later_starts_still_gets_a_verdict`, marked as expected to fail.
