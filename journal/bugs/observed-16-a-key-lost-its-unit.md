# observed-16: a key lost its unit and its age limit

**How it showed.** After a new key or a lost disk, a bare `set` left neither, so a dead sensor looked current. The review of d77cf73 found it.

**Cause.** Both were inherited only from the writer's own cell.

**Fix.** A join carries them over, unless a client has given others on this disk, which is noted like a removal ([observed-3](observed-3-a-write-lost-to-its-own-past.md)).
Readers take them from a member's earlier keys. A value for a `fleet/` key takes them from the values that it replaces.

**Tests.** `a_key_keeps_its_unit_and_its_age_limit_through_a_new_signing_key`, `…_through_a_lost_disk`, and
`a_unit_that_was_changed_on_a_lost_disk_stands_unless_another_has_been_given_since`.

**Cost.** A hash and a lookup for each unit or limit that a client sends. For history, see [audit-2](audit-2-history-lost-a-unit.md).
