# disks-14, items 1 and 2: stuck until a person comes

**How it showed.** One flipped bit in `data/format` kept a node from starting. And if damage took a pending proposal
from the log, every repeat under its idempotency key got 503 for ever. The review of d77cf73 found it.

**Cause.** The file had no checksum. The key was kept in the databases, and the proposal only in the log.

**Fix.** The file has a checksum, and if that fails the decision log's header decides. A proposal with a key is kept in
the archive too, and a repeat takes it back from there under the same id. Forgetting the key would have been simpler,
but peers may hold the first proposal, and there would then be two.

**Tests.** The cases `a_node_starts_with_one_bit_flipped_in_its_format_file` and
`a_repeat_gets_a_decision_after_damage_took_its_proposal_from_the_log`.

**Cost.** The disk format changes. A node stores its own keyed proposals once more.
