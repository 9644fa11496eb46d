# leads-25

Found by an independent tester of suspected faults.

**How it showed.** After a snapshot is put back, an old repeat of a lockout is granted again.

**Cause**, from reading the code of 0.2.0. `node/src/node/proposing.rs:190` signs `searched: u64::MAX`, so `Repeats::may_have_forgotten` never holds.

**Fix.** As [operator-8](operator-8-a-first-try-that-a-backup-held.md). This is K22.

**Test.** `suspected_losses.old_repeat_is_granted_again_after_a_snapshot`.
