# shift-3: a revoked key's NOT isolated is refused at a live node

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: a key that was revoked within the last 30 days still counts for NOT isolated, on a turbine where its owner is.

**How it showed.** Ada had her lock on T043, and her key was revoked. Her `isolated T043 --no-longer --key ada.key` at a live node was refused as `not_platform`. T043 stayed safe to board, with no alarm. It counts with `--person ada`, which the command advises only "if this node is behind".

Once two of her keys had been revoked in turn, the first was refused as `bad_signature` even with `--person`. That was seen once, and has no case.

**Cause**, from reading the code. `Signing::person` looks for the key only among those that are enrolled. With no name, the retraction is proposed unsigned.

**Fix.** None yet.

**Test.** `shift_cases.revoked_key_says_not_isolated`.
