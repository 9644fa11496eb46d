# clients8-5: a removal elsewhere untied a shared set from its bridge

**How it showed.** Another node removed a plant's newest alarm, and the bridge died. The set stayed empty and unmarked while the plant had GAS. An independent tester of the clients and connectors found it.

**Cause.** An insert gives its element and the set's session one dot, so the removal's tombstone buried both.

**Fix.** A session that only a removal has buried still ties its author's part, its author keeps it, and a deletion names it. It makes no set by itself. A new bit in the tombstone, or burial only by deletions, would have brought back keys that 0.4.0 had deleted.

**Test.** `a_set_stays_tied_to_its_bridge_when_another_member_removes_the_newest_element`, and `mqtt_readings.shared_set_of_a_dead_bridge_turns_stale_after_a_removal_elsewhere`.

**Cost.** One tombstone lasts until the author's next write. A node of 0.4.0 still shows the set untied, and drops its own such session.
