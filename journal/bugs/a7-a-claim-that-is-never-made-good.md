# a7: an honest witness's claim is given up after about 15 s (partly mended)

**How it showed.** A node calls itself caught up without something that only one slow neighbour holds. The review of d77cf73 listed it as known.

**Cause.** A claim that is not made good may be a lie.

**Fix.** An answer to a node that has started is followed by the authors' signatures for what it claims (`replica/awaited.rs`). A signed claim is true, so reads of that author's own keys,
and their history, wait until it has come, however long that takes and whether or not the witness stays. Only the author's present key counts, or a thief of an old one could shut them.

**Still open** for `fleet/` keys, and for lists that span authors. No fix is possible for those. A liar can send exactly what the slow neighbour sends, with any signature that might be asked for, since it can claim
its own snapshot and withhold the pages. So a node that waits for ever can be kept from all reads by one liar. What is left is narrower than it was:
[enough neighbours](observed-27-three-liars-vouched-for-an-empty-disk.md) that have caught up, and were asked once the node was live, must all lack the update. It is then as if it had not yet arrived.
Where there are too few such, the claim is given up after 45 s in which nothing comes, or [after some minutes in all](observed-23-a-liar-that-came-and-went.md).

**Tried.** To wait for every signed claim before any read of a `fleet/` key. `so_it_is_for_a_shared_key` then passes, but only because those reads stay shut while one member withholds an update of its own, which a liar can do for ever. So that was undone.

**Tests.** `a_claim_that_only_one_slow_witness_can_make_good_is_waited_for` and `neither_a_forged_seal_nor_a_retired_keys_holds_back_an_authors_keys`. `so_it_is_for_a_shared_key` is expected to fail.
`liars_that_answer_first_hold_back_reads_for_seconds` is the same story with liars.

**Cost.** A new message, of some 150 bytes and a signature to check for each author that is claimed: by its size, 70 kB with each of the first answers at 480. One author's keys
answer 503 at one node for as long as the only holder of its update is away or withholds it. `?stale=true` still reads them. A new key for the author ends the wait.
