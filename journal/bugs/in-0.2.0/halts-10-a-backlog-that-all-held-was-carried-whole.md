# halts-10: a backlog that all held was carried whole

Found by `seed_7710003704_with_liars_settles`, which a change of timing took to 122 s of its 120. All figures are simulated.

**Cause.** Its liars have no part in it. Ten members with 512 kbit/s up have 960 proposals between them. A backlog was never taken to be in another's pool, so each head carried two or three whole, and the order grew by ten a second.
That went on for a minute after offers had brought every pool all of them. It is the cause of [K53](../returns-18-backlogs-on-narrow-uplinks.md) too.

**Fix.** In a fleet of up to 25, a node that holds over 256 of backlog offers each back to its author, once. When all who sign have, the author's candidacies only mention it. No message is new, and a shorter backlog travels as before.

**Outcome.** The seed settles in about 100 s. **K53 stays open**: 3,022 of its 5,000 are pending after two minutes, where 4,267 were.

**What we tried.** 43978bdc did this for any backlog, put 48 ids in each offer, and carried none whole while some was being mentioned. That left 914 of K53's pending, and was [undone](cures-of-stalls-that-were-undone.md).

**Tests.** That seed, and `a_long_backlog_is_mentioned_once_all_who_sign_hold_it`.

**Cost and limits.** One id for each proposal, from each neighbour of its author. A signer that is lean, says nothing, or is not linked to the author leaves that author at its old pace. A signer that has since restarted must fetch what is mentioned.
