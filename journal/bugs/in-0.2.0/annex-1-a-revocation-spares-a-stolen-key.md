# annex-1: a revocation after a restart in a cut spares a stolen key

**Found by** an independent tester of the newest fixes.

**Promise.** A restart or a cut may cost time, but never a right answer. Only its owner takes a lock off.

**How it showed.** While a platform had no power, Ann enrolled a new key and put her lock on. The platform started with no link and a right clock, and a controller revoked her key there.
When the link returned, that was refused as `not_as_signed`. The key then took her lock off. At af10e6cf the key could not.

**Cause.** The fix of [shift-6](shift-6-a-revocation-ends-the-next-key.md) refuses a revocation that names another key and is dated before the enrolment.
Such a node knows only the old key, and dates by a time that the fleet has surely reached, which leaves out its own downtime. The first guess was that it took an unset clock, but that control broke too.

**Fix.** A node that can't be sure of its date names no key, and such a revocation ends any.

**Test.** `revocations_after_restarts.revocation_after_a_restart_in_a_cut_spares_a_stolen_key`.
