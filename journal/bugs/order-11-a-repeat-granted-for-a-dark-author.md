# order-11: an old repeat was granted again when its author went dark

**How it showed.** It was the known cost of [order-4](order-4-a-lockout-waited-for-a-dark-author.md). A new disk took a repeat of a lockout whose key the ledger had forgotten, and went dark. A minute later the lockout was granted a second time. One liar could have that done at once.

**Cause.** Only its author could recall a key, so a holder forwarded the lockout, and it was judged with nobody having looked.

**Fix.** That forward is gone, and others look. A member's keyed entries are chained, so any archive can walk them with no index, and fetches the one that it lacks.
Every voter that holds a waiting lockout, lock or revocation does so, and after 45 s proposes what it found. The ledger keeps each member's last such recall. An answer that over a third of the weight gives is an honest member's, and counts as the author's own would.
So liars can have neither a repeat granted nor a new lockout refused. A forward under a replaced key waits for the same, which is how all voters come to hold it.

**Tests.** `a_repeat_that_waits_is_not_granted_by_way_of_a_forward` was expected to fail, and passes. In the simulator, `an_old_repeat_is_refused_though_its_author_goes_dark_and_whether_or_not_its_key_is_replaced`.
In the ledger, `what_waits_is_judged_on_the_word_of_over_a_third_and_of_no_fewer` and the two after it. `nothing_that_waits_under_a_present_key_can_be_forwarded` replaces a test that demanded the forward, and
`of_what_waits_under_a_retired_key_only_a_guard_is_granted_by_way_of_a_forward` now demands the search too.

**Cost.** A new kind of recall, and a change of the rules. Up to 650 bytes of the ledger for each member. Each such lockout takes a proposal from over a third of the voters.
A liar can ask for that, so a node speaks of 16 keys at a time, and then pauses for 0.1 s for each member. At 480 a backlog thus takes 48 s for each 16. Proposers take turns, drawn afresh, so 159 liars can make an honest one wait some ten turns, and not for ever.
Meanwhile it is pending, and nodes refuse what conflicts with it.

**What is left,** under the name order-4. A walk that can't fetch an entry for a minute says what it has found so far. Nobody can tell a repeat whose first is on no disk from a new lockout, and that must not wait for ever.
`nor_is_a_key_beyond_that_entry_taken_for_new` is expected to fail. And what a refounding leaves out is still forwarded with no search, since it may have been in force.
