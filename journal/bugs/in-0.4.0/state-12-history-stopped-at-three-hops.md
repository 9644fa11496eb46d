# state-12: history was never fetched from four hops away

**How it showed.** Every export at the fifth node of a chain listed a gap. An independent tester of observed state found it.

**Cause.** A question about history followed only routes, which reach three hops.

**Fix.** Where there is no route, the question travels as one for a head does.

**Test.** `history_is_fetched_from_an_author_four_hops_away`.

**Cost.** Such a question may go to three neighbours.
