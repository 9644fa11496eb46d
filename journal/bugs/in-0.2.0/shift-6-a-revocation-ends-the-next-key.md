# shift-6: a revocation that waited ends the key that replaced the lost one

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: a lost key is revoked and a new one enrolled, and a lock comes off from any node.

**How it showed.** A controller revoked Ada's lost key at a cut-off node, and again at a live one. Ada enrolled a new key and put her lock on. The node came back within the revocation's ten minutes, and the first try was granted. It ended the new key, so she could not take her lock off.

**Cause**, from reading the code. `Revoke` names a person, and has no premise of the key that its signer meant.

**A first fix was undone.** A revocation named the key that its node knew, and was refused if the present key was another, enrolled after its date. A node which restarts in a cut is both behind and early,
so its revocation of a stolen new key was refused ([annex-1](annex-1-a-revocation-spares-a-stolen-key.md)). That is worse.

**Fix.** Rules 7 refuse it as `not_as_signed` only if it names a key of that person which has ended, and is dated before the present key's enrolment. A node that has not been live since its start, or whose clock is
over a minute past its date, names no key, and that ends any. A draft of this cleared all of a consent's receipts, which would have had it refused after a withdrawal or a setting of the time. Only the key is left out.

**Cost.** A node in a cut dates some seconds early, and 26 more after three days. A revocation there within that time of an enrolment is refused, and must be made again. So is one at a cut-off machine that was frozen,
wall clock and all, through the enrolment. A freeze of over ten minutes had it refused as `expired` already.

**What is left.** A node that has restarted in its cut can't tell whether the new key came before its revocation or after. Its disk and the order are the same in both, and only its wall clock differs, which nothing there vouches for.
To end a key that was not meant costs an enrolment, and to spare a stolen one can cost a lock.

**Tests.** `settings_and_keys.pending_revocation_ends_the_next_key`, `premises::a_revocation_ends_no_key_that_was_enrolled_after_it_was_signed` and `premises::one_whose_date_is_unsure_ends_any_key`.
`settings_and_keys.revocation_from_a_restart_in_a_cut_ends_the_next_key` is expected to fail.

**Since 0.4.0** what was left is mended: see [the time after a reboot](../../design/time-after-a-reboot.md).
