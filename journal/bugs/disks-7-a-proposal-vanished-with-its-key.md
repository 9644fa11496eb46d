# disks-7 (outside-3): a saved proposal vanished with its author's key

**How it showed.** On an island one node saved a lockout, and a second held it. The first machine was destroyed, and the stewards gave its name a new key.
The lockout never got a verdict. A retraction was lost in the same way, and its turbine stayed safe to board. The review of d77cf73 found it.

**Cause.** Only a member's present key signs for it. So holders dropped what the old key had signed, and left it to an author that had nothing to sign again.
A relative: others' proposals were held only in memory, so a holder's restart lost them too.

**Fix.** A node logs others' proposals as it takes them, and flushes them within a second. When a key is replaced, a holder *forwards* each that is not signed again, inside a
proposal of its own. The forward leaves no entry, and what it encloses gets one.

A thief of the retired key and one liar can forward anything, so three rules keep that harmless.

- Only what makes people safer is granted: a lockout, a lock, a retraction, a revocation, or the withdrawal of anything else. The rest is refused, as `key_replaced` if for no other reason.
- It is remembered by its id, and spends no origin. Otherwise a thief could silence the member's new key.
- Those ids can't be forgotten, so a member forwards 1,024 in its life. Each retired key has 1,024 more, which all members share, and no member brings over 1,024 of one key.

To take former keys directly would need no liar, and would have no such bound.

**Tests.** `stories/stranded.rs` in the simulator, `forwards.rs` in the ledger, and on real processes `a_proposal_that_another_node_holds_outlives_the_replacement_of_its_author`
and `proposal_outlives_its_machine`.

**Cost.** A new kind of proposal, a new refusal, and a new record in the log. Every node writes each proposal once more, and flushes up to once a second if no event does.
An author whose key is replaced while it stays away for over two minutes may find refused what it would have signed again. A liar can add 32 kB to the ledger.

## Two more ways, which its fixer found by reading

**A refounding** carried over only each survivor's own proposals, so what a lost member had saved vanished though a survivor held it. `adopt` now keeps those that are pending, and those
that are left out and still protect someone, and the survivor forwards them. The ledger takes a former fleet's signature in a forward, and grants what protects if a refounding gave its
author up. A lock is not forwarded while its lockout is pending. A member that is not named as lost must bring its own, since only it knows which it has told clients are left out.

**A thief of one key** could fill an honest holder's pool, and so use up that holder's forwards for every other lost machine. Hence each key's own 1,024, which only its signatures can use.

**Tests.** `what_a_lost_member_saved_and_a_survivor_holds_outlives_a_refounding` on real processes, `what_a_lost_member_saved_is_judged_once_after_a_refounding_and_granted_if_it_protects`,
`a_thief_of_one_key_does_not_use_up_what_may_be_forwarded_for_another`.

**Cost.** A new form of the ledger. A liar can add 32 kB more for each retired key that it has, and with a lost member's key can lock out and retract in that name. A holder whose own 1,024 are used up
has no cover for a second key that is also stolen.
