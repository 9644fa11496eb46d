# core-2: after a new key and a restart, a reading got back its retired key's unit

**How it showed.** 6 MW was read as 6 kW on every node, and no longer turned stale. The unit had been changed by another member, or on a disk that was then lost.
A tester of the core found it.

**Cause.** Each start meets a former key's branch as if it had just come back. A lost write's unit stands over one that this disk only inherited, and the node
took every unit that no client had given on this disk for such a one.

**Fix.** A write that has a tombstone, whoever left it, gives no unit or age limit. And a private key's cell with no tombstones has inherited nothing from a former key,
so what it says stands (`replica/writer.rs`). For two former keys, see [readings-3](readings-3-a-unit-came-back-after-a-second-new-key.md).

One case is left, which the cell can't tell from inheriting. The unit of a `fleet/` key is given under the new key, that disk is lost, the key is written with no unit, and only then does
an older write to it under the retired key arrive. That write's unit is taken.
`a_late_write_of_a_retired_keys_brings_back_no_unit_after_a_lost_disk` is expected to fail.

**Tests.** `a_restart_brings_back_no_unit_of_a_former_keys_that_another_member_replaced` and `a_restart_brings_back_no_unit_of_a_former_keys_that_was_replaced_on_a_lost_disk`.

**Cost.** At a start, each key whose unit differs from a former key's is looked up in every snapshot.
