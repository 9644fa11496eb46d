# K5: a thief of a retired key replaced what that key had saved, with no doubt

Found by the simulator's adversary, as a5.

**How it showed.** A snapshot under a retired key, with an accomplice's vouch, changed or deleted that key's values. Only the status said that something had come late.

**Cause.** It can be the very bytes of a dark vessel's copy of saved writes, which must be taken. So it was taken as certain.

**Fix.** The successor does not absorb a late branch that takes away something which it has signed for. Readers then show what both say, in doubt, until the key is written again (`view/contested.rs`). That depends only on the snapshots held, so all nodes agree, and 0.2.0 has the same digest.

**Test.** `what_a_thief_of_a_retired_key_replaces_or_takes_away_is_shown_in_doubt_until_it_is_written_again`.

**Cost.** An honest late copy raises the same doubt. An alarm that it had cleared stays, in doubt, until it is cleared again.

**What is left.** A removed member has no successor to sign for the earlier values, and one that loses its disk absorbs both as it catches up. Only `observed_late` tells of those. Each node could keep the snapshot that was replaced, but nodes with one digest would then show different states.
