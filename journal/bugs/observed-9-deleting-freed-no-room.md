# observed-9: deleting another signer's keys freed no room (partly open)

**How it showed.** Keys that one member wrote once and another deleted filled both. The review of d77cf73 found it.

**Cause.** Garbage went only with the next write to its key.

**Fix.** A node that has used a sixteenth of its room sweeps its shared keys unasked (`replica/sweep.rs`).

A retired key drops nothing, so each of its keys that is deleted keeps a slot at the deleter for good. To leave those out of the quota would only move
the refusal to the hard bound, and use up the room that is kept for removals.

One tombstone for all that the key had signed, once all of it is deleted, would free them. But a vessel may yet bring a later snapshot of that key. Its writes to deleted keys
must stay deleted ([observed-20](observed-20-a-former-keys-value-comes-back.md)) and those to new keys must stand, so the names have to be kept. Hashes of them, packed into a few cells, would take a fraction
of the room. That changes every reader, and has not been built. The next key has all its room again.

**Tests.** `shared_keys_that_another_member_deletes_free_their_room`. `deleting_what_its_old_key_wrote_does_not_fill_a_node` is expected to fail.

**Cost.** Such a node looks up to 100,000 cells in a turn, in one turn of eleven at most.
