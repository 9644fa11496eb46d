# locks-8, known-4: signatures overtaken in a cut

**How it showed.** Lockouts that waited out a cut of 13 minutes were refused as `signature_used`. So was a lock whose owner had signed six things elsewhere meanwhile.
The review of d77cf73 found it.

**Cause.** The ledger kept four signatures of a person once their dates were ten minutes old, and all before those counted as used, at whichever node.

**Fix.** A signature is kept for a day from when it is *ordered* (`spent.rs`). Forgetting one bars only earlier ones of that key at that node, so nothing that is signed elsewhere can overtake what waits at a dark one.

**Tests.** `lockouts_that_wait_out_…` (two), `a_lock_made_in_a_cut_is_granted_though_its_owner_has_worked_on_elsewhere`, `a_lock_made_in_a_cut_outlasts_any_number_of_signatures_at_other_nodes`.

**Cost.** A new form of the ledger, with about 22 bytes for each signature of a key's last day, up to 256, and 8 for each node at which it has signed. One that is overtaken at its own node by over a day, or by 256 others, is still refused.

**What is left.** That refusal, which takes a lost disk and a dark holder, or a very long backlog. `and_at_its_own_node_on_a_later_disk` is expected to fail. To grant it would let a node have a forgotten signature ordered again.
As with [a15](a15-a-proposal-older-than-a-thousand-starts.md), no bounded ledger can tell the two apart. No search of the order has been tried.
