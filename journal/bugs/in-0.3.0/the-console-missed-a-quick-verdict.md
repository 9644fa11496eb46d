# The console missed a quick verdict

**The fault.** A node in a cut keeps a NOT isolated for a turbine that its old register lacks, and gives no id for it. The console learnt the id only by seeing the proposal among those pending.
When the cut healed and the proposal became final between two polls, the console went on saying "Not saved" of a NOT isolated that had barred the turbine.

**How we knew.** `console_calls_a_final_not_isolated_not_sent` failed once in CI. `console_finds_a_not_isolated_that_became_final_while_its_page_was_away` takes the page away during the heal, and failed in the same words before the fix.

**The fix.** The console notes the node's position when it sends the request, and searches the order of that turbine from there until it has the id.
Having the node return an id would be simpler for clients, but it changes an error that bridges act on.

## A request outlasted a sign-out

The next run of CI found a second race in the same file. A sign-out clears the tab's storage as the page hides, and a look-up that ended after that stored the last person's requests again. The next person then saw them.
The console now stores requests only while it has a token. The case that failed now also notes an outcome as the page unloads, which failed before the fix.
