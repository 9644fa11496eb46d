# operator-8

Found by an independent tester of the operator's tools.

**How it showed.** A first try that comes late, from a dark neighbour or a backup, is granted beside its repeat.

**Cause**, from reading the code of 0.2.0. every keyed proposal is signed with `searched: u64::MAX` (node/src/node/proposing.rs:190), which claims that there will never be an entry under that key. So `Repeats::may_have_forgotten` is never true of it.

**Fix.** [One key, one grant](../../design/one-key-one-grant.md): a proposal signs the position that was searched, and rules 7 refuse a lockout that may repeat a forgotten key.

**Test.** `operator_cases.a_first_try_that_a_backup_held_is_not_granted_beside_its_repeat`, `operator_cases.a_first_try_that_a_dark_neighbour_held_is_not_granted_beside_its_repeat`.
