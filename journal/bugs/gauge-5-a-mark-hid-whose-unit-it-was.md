# gauge-5: a reading after a mark on a backup lost another member's unit

**How it showed.** A node was put back from a backup, marked another member's `fleet/` reading, and set a bare value. After its join that had no unit, and never turned stale (O19). A tester found it, on real processes.

**Cause.** A join keeps a unit that the node has noted as another member's. It noted that only for a write which both replaced the other's and said the unit. Here the mark had said it, and the next write did not need to.

**Fix.** It is also noted for a mark that copies another member's unit or age limit (`meeting_others`).

**Test.** `a_reading_after_a_mark_on_a_backup_keeps_another_members_unit`.

**Cost.** 16 bytes of notes for each such key.
