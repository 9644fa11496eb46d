# K13: a thief of a removed member's key hid the saved values (mended in part)

**How it showed.** Only the thief's value was shown, in doubt. An independent audit of the limits found it.

**Cause.** The late snapshot replaced the saved one, and no successor signs for a removed member.

**Fix.** A node keeps the snapshot that a late one replaces, and shows its values in `others`. *Late* is over two minutes after the removal, when honest last snapshots have spread. A thief who is quicker, or a node that never held the saved snapshot, needs the motion of removal to name a snapshot. That was not built.

**Test.** `a_value_that_a_thief_of_a_removed_members_key_has_replaced_is_still_shown_beside_the_thiefs`. `known_bug_a_thief_of_a_key_that_was_removed_under_two_minutes_ago_hides_a_saved_value` is expected to fail.

**Cost.** One more snapshot of that member, for 30 days. Nodes with one digest can differ in `others`.
