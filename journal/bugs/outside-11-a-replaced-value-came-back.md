# outside-11: a deletion brought back a value that had been replaced

**How it showed.** B replaced A's value. C had B's and not A's, and deleted the key. All ended with A's. The review of d77cf73 found it.

**Cause.** A value hid those that it replaced only while it stood itself.

**Fix.** It leaves a tombstone for each, which lasts until their authors have dropped them.

**Tests.** `a_deletion_does_not_bring_back_a_value_that_had_been_replaced`, the drawn stories, and the case `replaced_value_returns`.

**Cost.** About 17 bytes on the link for each other member's value that a write to a `fleet/` register replaces, kept for at least 15 s.
A register that hundreds of members write every second would be costly.
