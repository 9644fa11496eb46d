# operator-9

Found by an independent tester of the operator's tools.

**How it showed.** A repeat that 0.1.0 would refuse is granted if it is pending through the upgrade.

**Cause**, from reading the code of 0.2.0. rules 6 have no recalls, and let through what protects although `may_have_forgotten` is true (ledger/src/once/repeats.rs:8).

**Fix.** [One key, one grant](../../design/one-key-one-grant.md): a node keeps back the keyed lockouts that rules 5 left it, until it has a ledger. It withdraws one that may be a repeat, even if it is none. It can't withdraw one that a person has signed, which only rules 7 refuse.

**Test.** `operator_cases.a_repeat_that_is_pending_through_the_upgrade_is_granted_once`.
