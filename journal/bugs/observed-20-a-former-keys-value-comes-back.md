# observed-20: what a former key wrote came back after it was deleted

**How it showed.** In two of 8,000 drawn stories, each with a new key and a disk that was lost just after a deletion. A removal had the same fault.

**Cause.** A tombstone names one write, and a former key's cell is deleted only by a tombstone for its last. In one story the deleter had never held
that cell, and its disk went before the cell came back. In the other the write that was named went with the disk, and an earlier snapshot stood.

**Fix.** A later key is always the later, so it need not name what it takes. A deletion or removal that meets a former key's write also leaves a
tombstone for all that its member's earlier keys wrote to that key, or for their insertions of that element (`Tag::of_former_keys`).
So does any deletion by a node that has not caught up and holds nothing of some former key, while it has half its room.

Such a tombstone can never be dropped, so other deletions leave none, or keys that come and go would fill a node. That leaves the case of a
deletion that never saw the former key's value, which only a dark node held, on a disk that is lost in turn before that node returns. The value then stands, as
any write does that a deletion had not seen.

**Tests.** `what_a_new_key_took_away_stays_away_though_the_old_keys_last_write_is_lost`,
`a_deletion_on_a_disk_that_is_lost_in_turn_does_not_bring_back_a_former_keys_value` and `a_deleted_counter_stays_deleted_though_its_last_add_is_lost`.

**Cost.** A second tombstone, of about 13 bytes, for each key or element of a former key's that is taken away. It adds to [observed-9](observed-9-deleting-freed-no-room.md).

**What is left.** That case: `a_deletion_takes_a_former_keys_value_that_only_a_dark_node_held` is expected to fail. A tombstone for every deletion would mend it, and would take up to half the room of any node that has
had a new key, for good. That is the greater harm, so it was not built.
