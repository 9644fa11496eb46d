# disks-7 (outside-3): a saved proposal vanished with its author's key

**How it showed.** On an island one node saved a lockout, and a second held it. The first machine was destroyed, and the stewards gave its name a new key.
The lockout never got a verdict. A retraction was lost in the same way, and its turbine stayed safe to board.

**Cause.** Only a member's present key signs for it. So holders dropped what the old key had signed, and left it to an author that had nothing to sign again.
A relative: others' proposals were held only in memory, so a holder's restart lost them too.

**Fix.** A node logs others' proposals as it takes them, and flushes them within a second. When a key is replaced, a holder *forwards* each that is not signed again, inside a
proposal of its own. The forward leaves no entry, and what it encloses gets one.

A thief of the retired key and one liar can forward anything, so three rules keep that harmless.

- Only what makes people safer is granted: a lockout, a lock, a retraction, a revocation, or the withdrawal of anything else. The rest is refused, as `key_replaced` if for no other reason.
- It is remembered by its id, and spends no origin. Otherwise a thief could silence the member's new key.
- A member forwards 1,024 in its life, since those ids can't be forgotten.

To take former keys directly would need no liar, and would have no such bound.

**Tests.** `stories/stranded.rs` in the simulator, `forwards.rs` in the ledger, and on real processes `a_proposal_that_another_node_holds_outlives_the_replacement_of_its_author`
and `proposal_outlives_its_machine`.

**Cost.** A new kind of proposal, a new refusal, and a new record in the log. Every node writes each proposal once more, and flushes up to once a second if no event does.
An author whose key is replaced while it stays away for over two minutes may find refused what it would have signed again. A liar can add 32 kB to the ledger.

**Not covered.** A refounding carries over only each survivor's own pending proposals.
