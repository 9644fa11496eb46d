# week-15

Found by an independent tester of a first week by the manual.

**How it showed.** The log lacks the refusals that people meet, though locks.md says "refusals too".

**Cause**, from reading the code of 0.2.0. a 409 is never signed. **Cure:** say that only what the order refused is there, or keep a node's own record of them.

**Fix.** The page was wrong, and now says which refusals the record has. A 409 promises that nothing was signed, and to order each would let any token fill the fleet's order with what it may not do.

**Test.** `first_week.the_record_has_only_the_fleets_refusals`. It holds the log to what the page now says.

**Cost.** There is still no record of what a node turns away.
