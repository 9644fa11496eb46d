# bar-1: a NOT isolated that overtakes its lockout is refused, and yet bars it

Found by an independent reviewer of the tests that were replaced. It came with rules 7.

**How it showed.** In a fleet with no register, a cut-off node is told NOT isolated under the id of a lockout that it has not heard of. That is ordered before any lockout is live,
and is refused as `no_such_lockout`. The lockout is barred when it comes. Rules 6 called it final. A NOT isolated that counts should never be refused.

**Cause.** The ledger can't tell an id that is yet to come from one that is mistyped or has ended, and those must not be final (boarding-5, leads-7). Those were worse, so their cure stays.

**Fix.** Voters leave such a word out of their events while it would bar nothing, for up to 20 s of rounds (`node/src/proposals/early.rs`). It spreads meanwhile, and is ordered as soon as any lockout is live.
A slip of the hand in a fleet with no register and no lockout is now refused 20 s later.

**What is left.** If the lockout comes later still, the word is refused and bars it all the same. Up to its verdict that history is the very same as a slip's, so one of the two must get the wrong word. The refusal says what may follow.
To have the ledger put off its verdict would have had every head carry the word again. To forget the id would have left that lockout unbarred.

**Case.** `outside.short_id_retraction_that_bars_its_lockout_is_not_refused` has the check as it was.
`one_that_bars_a_later_lockout_is_not_refused` shows what is left, and is expected to fail.
