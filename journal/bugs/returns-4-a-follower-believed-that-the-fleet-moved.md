# returns-4 and returns-5: a follower believed that the fleet moved

**How it showed.** Two of a follower's four neighbours said that rounds went on, so it never cast the vote that a stalled fleet needed (returns-4).
When all four said so and gave it nothing, it kept them for good, and fell ten minutes behind (returns-5). The review of d77cf73 found it.

**Cause.** It followed for as long as its neighbours' median frontier rose, which is a bare claim. And a follower never looks for other neighbours.

**Fix.** The claim counts only while certificates bear it out. After 60 s with none, and no ledger on its way, the node stops following. It then fetches events and votes,
and dials others as any starved node does.

**Tests.** `liars_that_only_claim_progress_do_not_keep_a_follower_from_ending_a_stall` and `a_follower_whose_every_neighbour_lies_finds_a_way_out`.

**Cost.** If an honest fleet makes rounds and no certificate for a minute, a follower's link is filled with events until the next one.
