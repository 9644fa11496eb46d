# operator-11

Found by an independent tester of the operator's tools.

**How it showed.** A new key for the only platform in reach halts the fleet.

**Cause**, from reading the code of 0.2.0. `await_next_key` switches only after it has dialled another member with the new key (tidewatch/src/run/rotation.rs:40). Vessels take no calls, and all have hung up on the old key. It is a relative of steward-4, with no firewall.

**Fix.** That of [core-2](core-2-new-key-for-the-only-platform-that.md). See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `operator_cases.the_only_platform_in_reach_takes_up_its_new_key`.

**Cost.** None further.
