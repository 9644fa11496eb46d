# outside-23: just after a lost disk, an old repeat was refused, or granted again

**How it showed.** The outside check found it: `once_across_disks` broke in all three runs on d8fa2ac7. Seconds after a start on an empty disk, repeats of requests that had been granted got 409.
Others were judged anew: one lockout was final twice, and one that had been withdrawn was granted. A first fix made the 409 a 503, at newcomers too, which the check also found, and missed what was forwarded under a retired key.

**Cause.** The ledger keeps 4,096 keys, and 16 more of each member ([outside-13](outside-13-a-repeat-across-a-lost-disk.md)). A node is live once it has the ledger, but learns older keys only as its archive
fetches the order. Both took a key that they could not find for a new one.

**Fix.** A key is new only if someone has looked at every place where it could be.

- Each of a member's keyed entries names the position of its last. So an archive knows exactly how far it has them all, and fetches the next ahead of the rest of the order. A newcomer has none to lack.
- A proposal says how far its node had searched. The ledger knows how far it has forgotten. If there is a stretch between the two, the proposal *waits*: it is pending, and no event carries it.
- Its node searches that stretch, and proposes a *recall*, which says where the first was judged, or that there is none. The proposal is then judged, or refused as `repeated`.
  The author's word will do, since a liar could have left the key out.
- While there is such a stretch, a request with an unknown key that would be refused gets 503 `history_missing`.
- The ledger finds a forwarded proposal by its key alone, though that still bars only the same decision.

A retraction never waits. A withdrawal does so only with its own node's try at what does not protect, lest it say that nothing was freed. If a proposal that waits is forwarded for a retired key, it is refused as `key_replaced`. But for a lockout or a lock [other members search](order-11-a-repeat-granted-for-a-dark-author.md), and it is then judged. What a refounding brings of another member does not wait, since it protects, and may have been in force.
To hold proposals in the node would not have done: it can't always tell that its disk is old, and its island must hear of them.

**Tests.** `a_repeat_is_not_granted_again_however_many_keys_came_between` and the three after it, `what_a_retired_key_signed_bars_only_what_it_was_granted`, and on real processes
`a_new_disk_that_takes_an_old_repeat_has_it_refused_and_a_new_request_granted`, `a_node_that_has_used_no_keys_refuses_plainly_whatever_it_lacks_of_the_order` and
`a_repeat_that_is_older_than_the_ledgers_keys_is_not_refused_while_its_entry_is_missing`.

**Cost.** The formats of a proposal, an entry and the ledger. After a lost disk, a member that has had keys forgotten gets no verdict on a keyed request until it has fetched its own keyed entries, and then one round later.
That is a round trip for each, or as long as the whole order takes if that is less, and for ever if nobody has one of them. What expires may do so meanwhile. Requests with no key, and other nodes, are not held up.
Commands and the console always send a key. A backlog that leaves a vessel over hours may have to wait for that vessel to hear its earlier verdicts.
