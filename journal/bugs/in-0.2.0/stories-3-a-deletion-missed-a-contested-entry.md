# stories-3: another member's deletion left a contested entry standing

**Found by** drawn story 342 of `crates/observed`, once other fixes had drawn it afresh.

**How it showed.** A `fleet/` counter was shown in doubt, since a retired key's late branch had deleted what its successor held. Another member deleted the key, and it still showed that count, in doubt.

**Cause.** A writer names what it takes from the join of each member's branches, and the join lacks the very entry that readers show beside it.

**Fix.** It also names the entries that only a branch under another key takes away, and keeps those tombstones while such an entry is held.

**Test.** `every_read_is_what_clients_were_told_or_is_shown_to_be_in_doubt`, whose story 342 fails without it.

**Cost.** A write to a shared key reads each branch of a member that has them under several keys.
