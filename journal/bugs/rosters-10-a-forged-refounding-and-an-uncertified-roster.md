# rosters-10: a forged refounding passed while a new roster was final and not certified

**How it showed.** In the simulator, a stolen key's replacement was final on a node, and not yet certified. One liar and the thief certified a ledger with
the true order's hashes and without its lockout, or with stewards of their own, or a longer order, or a chain that went round the new roster. The node's check passed all four.

**Cause.** The fix of [rosters-1](rosters-1-a-refounding-forged-with-retired-keys.md) went by the newest certified roster, by the epoch that the draft's own
ledger claimed, and by hashes that a forger can copy or outgrow.

**Fix.** The draft is held against the node's own ledger too. Its chain must pass through that roster, and if it is certified in an earlier epoch, that roster's stewards must approve.
If the node has passed its checkpoint, it can't be longer, and must have every live lockout that has not changed since.

**Tests.** Those in the simulator's `stories/refounding.rs`.

**Cost.** None to a true refounding. Whoever holds a third of the node's newest roster, such as the keys of all the lost, can still forge a later checkpoint.

## A later checkpoint, under the present keys (open)

No check that a survivor makes can refuse it. Take two histories of four members, in which the first is cut off with T1 locked out.

- In one, the others release T1 and certify that. Two of them are then lost, or all three.
- In the other, they are lost before any release. A thief has two of their keys, and signs the same proposal and the same certificate.

The survivor's disk and the draft are the same bytes in both. It must adopt in the first, or a vessel that was dark could never join a refounded fleet. So it adopts in the second.

These were weighed.

- **A certificate by two thirds.** A supermajority may be lost, and the thief then has that too. And a true one often could not be had, since the fleet stalled first.
- **Other survivors sign the draft.** There may be none. Where there are, they too catch up by certificates, and the lost keys are still members of the old fleet: the thief need only connect to them first.
- **Start only from a ledger that the survivor has worked out itself.** That leaves out every decision since, and so drops true lockouts where the forgery would drop one.

What does stop it is to draft at a survivor, as [the guide](../../docs/how-to/refounding.md) says, before the lost keys can reach it.
`a_third_of_the_present_keys_can_not_forge_a_later_checkpoint` is marked as expected to fail.
