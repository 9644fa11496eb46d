# operator-7: a refounding dropped the roll call of a newcomer

**How it showed.** A refounding left out Eve's enrolment, and her roll call vanished with no word. An independent tester of the operator's tools found it.

**Cause.** The new fleet had no key to check it by.

**Fix.** A roll call or a taking back from a former fleet stands on its node's word, as a hold does. It replaces no other roll call. That loses less than a line from `adopt` would. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `newcomer_whom_a_refounding_leaves_out_is_missed_and_her_roll_call_goes_on`.

**Cost.** In a refounded fleet, a captured node can start a roll call, wipe a count or take a sighting back with no signature. Each errs towards a search.
