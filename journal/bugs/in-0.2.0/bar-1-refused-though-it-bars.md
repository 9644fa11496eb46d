# bar-1: a NOT isolated that overtakes its lockout is refused, and yet bars it

Found by an independent reviewer of the tests that were replaced. It came with rules 7.

**How it showed.** In a fleet with no register, a cut-off node is told NOT isolated under the id of a lockout that it has not heard of. That is ordered before any lockout is live,
and is refused as `no_such_lockout`. The lockout is barred when it comes. Rules 6 called it final. A NOT isolated that counts should never be refused.

**Cause.** The ledger can't tell an id that is yet to come from one that is mistyped or has ended, and those must not be final (boarding-5, leads-7). Those were worse, so their cure stays.

**Open.** The refusal says that a later lockout will be barred, and raises the alarm `unheeded`. A node that comes to hold the lockout could say it again by name, and answer with that.

**Case.** `outside.short_id_retraction_that_bars_its_lockout_is_not_refused` has the check as it was.
