# week-15

Found by an independent tester of a first week by the manual.

**How it showed.** The log lacks the refusals that people meet, though locks.md says "refusals too".

**Cause**, from reading the code of 0.2.0. a 409 is never signed. **Cure:** say that only what the order refused is there, or keep a node's own record of them.

**Open.** `week_cases.a_refused_release_is_in_the_record`.
