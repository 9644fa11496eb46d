# locks-14: motions that stayed pending

**How it showed.** Twenty motions waited in a cut while the stewards were replaced. Sixteen were refused, and four never got a verdict.
The review of d77cf73 found it.

**Cause.** A refused motion is remembered until it lapses, and a member had room for 16 that lacked approvals. Any more were passed over.

**Fix.** Each is refused. Past 16, the ledger keeps only the latest time at which one lapses, and refuses that member's motions that lapse no later as `proposer_barred`. A new key lifts that.

**Tests.** `twenty_motions_that_lose_their_stewards_each_get_a_verdict`, `one_that_there_was_no_room_to_remember_can_not_be_brought_back_either`.

**Cost.** A liar's unapproved motions each take an entry, as its other refusals do.
