# yard-1: a pending NOT isolated under a key that is left out

**Found by** an independent tester of the operator's tools.

**The promise.** A write survives its author once another honest node holds it, and a refounding drops nothing silently.

**How it showed.** p2 took a new key. In the stall that followed it saved Ann's NOT isolated of T9 and a lockout, and passed both to p3. p2 was lost, and the fleet was refounded from before the new key while p3 was dark. p3's `adopt` listed neither, neither was ordered, and T9 was safe to board with no `unheeded`.

**Cause.** `migrate` in `node/refounding.rs` drops what `forward_of` can't forward. `adopt` lists other members' guards only when it fails, or its node is not in the new fleet.

**Fix.** A pending retraction that the new fleet could not check is brought as a lost bar, and a lockout or a lock as a hold, which a person must end. `adopt` lists what is pending whenever decisions are left out.

**Test.** `kept_through_refounding.pending_retraction_under_a_key_that_is_left_out`.

**A second fix.** A pending revocation was still only listed. It now puts that key in doubt, so that it signs only what protects: `kept_through_refounding.pending_revocation_under_a_key_that_is_left_out`.
