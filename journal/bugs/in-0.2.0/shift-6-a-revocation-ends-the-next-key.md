# shift-6: a revocation that waited ends the key that replaced the lost one

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: a lost key is revoked and a new one enrolled, and a lock comes off from any node.

**How it showed.** A controller revoked Ada's lost key at a cut-off node, and again at a live one. Ada enrolled a new key and put her lock on. The node came back within the revocation's ten minutes, and the first try was granted. It ended the new key, so she could not take her lock off.

**Cause**, from reading the code. `Revoke` names a person, and has no premise of the key that its signer meant.

**Fix.** Under rules 7 a revocation names the key that its node knew. It is refused as `not_as_signed` if the present key is another, and was enrolled after the revocation was signed.
To go by the key alone would have refused, at a node that is behind, the revocation of a new key that has been stolen too. `premises::a_revocation_ends_no_key_that_was_enrolled_after_it_was_signed` has both.

**Test.** `shift_cases.pending_revocation_ends_the_next_key`.
