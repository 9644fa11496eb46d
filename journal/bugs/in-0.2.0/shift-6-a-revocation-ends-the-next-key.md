# shift-6: a revocation that waited ends the key that replaced the lost one

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: a lost key is revoked and a new one enrolled, and a lock comes off from any node.

**How it showed.** A controller revoked Ada's lost key at a cut-off node, and again at a live one. Ada enrolled a new key and put her lock on. The node came back within the revocation's ten minutes, and the first try was granted. It ended the new key, so she could not take her lock off.

**Cause**, from reading the code. `Revoke` names a person, and has no premise of the key that its signer meant.

**Open. A fix was undone.** A revocation named the key that its node knew, and was refused if the present key was another, enrolled after its date. A second independent tester showed on real processes that a node
which restarts in a cut is both behind and early. Its revocation of a stolen new key was refused, and that key took its owner's lock off. That is worse, so the refusal is gone.
The ledger still notes both facts. What is left to try is that a node whose date is unsure names no key, and that such a revocation ends any.

**Tests.** `shift_cases.pending_revocation_ends_the_next_key` and `premises::a_revocation_ends_no_key_that_was_enrolled_after_it_was_signed` are expected to fail.
