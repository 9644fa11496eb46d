# core-2: after a new key and a restart, a reading got back its retired key's unit

**How it showed.** 6 MW was read as 6 kW on every node, and no longer turned stale. The unit had been changed by another member, or on a disk that was then lost.
A tester of the core found it.

**Cause.** Each start meets a former key's branch as if it had just come back. A lost write's unit stands over one that this disk only inherited, and the node
took every unit that no client had given on this disk for such a one.

**Fix.** A write that has a tombstone, whoever left it, gives no unit or age limit. And a private key's cell with no tombstones has inherited nothing from a former key,
so what it says stands (`replica/writer.rs`). For two former keys, see [readings-3](readings-3-a-unit-came-back-after-a-second-new-key.md).

That left a `fleet/` key whose unit was given under the new key, on a disk that was then lost, before an older write under the retired key arrived. The cell could not tell that from
inheriting, and [now says so](what-a-cell-says-of-a-unit.md). A private key's cell no longer inherits from a former key at all.

**Tests.** `a_restart_brings_back_no_unit_of_a_former_keys_that_another_member_replaced`, `a_restart_brings_back_no_unit_of_a_former_keys_that_was_replaced_on_a_lost_disk` and
`a_late_write_of_a_retired_keys_brings_back_no_unit_after_a_lost_disk`.

**Cost.** At a start, each shared key whose unit differs from a former key's is looked up in every snapshot.
