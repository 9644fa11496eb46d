# rosters-5: after many new keys, the chain of rosters could not be fetched

**How it showed.** 400 keys were replaced twice. Every neighbour then sent 358,593 bytes at once, and a returning node hung up on each.
The review of d77cf73 found it.

**Cause.** An answer held 16 successions, whatever their size, and nothing limited the size of one.

**Fix.** An answer is filled to 32 kB, with one succession at least. The ledger refuses a motion as `too_many_changes` if it would take one head's
changes of members past 192 kB, so any one succession fits a message. Expulsions take a bit each, and are never refused.

**Tests.** `a_node_comes_back_after_many_keys_were_replaced_at_once`, `one_head_changes_no_more_members_than_a_succession_can_carry`.

**Cost.** A new verdict. A long chain of large successions takes more round trips.
