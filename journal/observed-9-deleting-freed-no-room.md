# observed-9: deleting another signer's keys freed no room (partly open)

**How it showed.** Keys that one member wrote once and another deleted filled both.

**Cause.** Garbage went only with the next write to its key.

**Fix.** A node that has used a sixteenth of its room sweeps its shared keys unasked (`replica/sweep.rs`).

A retired key drops nothing, so each of its keys that is deleted keeps a slot at the deleter for good. To leave those out of the quota would only move
the refusal to the hard bound, and use up the room that is kept for removals.

**Tests.** `shared_keys_that_another_member_deletes_free_their_room`. `deleting_what_its_old_key_wrote_does_not_fill_a_node` is expected to fail.

**Cost.** Such a node looks up to 100,000 cells in a turn, in one turn of eleven at most.
