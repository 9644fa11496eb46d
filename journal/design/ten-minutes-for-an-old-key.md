# Ten minutes for an old key

**Problem.** To keep thieves of old keys from expelling the honest, we had let [only the present key convict](second-halves.md). A review
called that a weakening of the fifth promise, and it was. A member sees the motion for its new key pending. From then until it is final, some
four seconds, it could fork as it liked: no proof is ordered that fast.

## No rule has both for ever

Take two stories. In one, a member forks and shows the second half to an honest vessel, which is then dark while the key is replaced. In the other,
a thief gets the old key afterwards, and a lying vessel brings the same two signatures. The fleet receives the same bytes in both. So
for any moment after the change, a rule either convicts in both or in neither. It can choose only *until when*, and *on whose word*.

| | A fork in the key's last moment | A thief | |
|---|---|---|---|
| Only the present key convicts | Goes free | Can do nothing | What we had |
| The new key takes effect after a wait | Goes free: the last moment is just later | Keeps *voting* during the wait | Not built |
| A third of the weight swears that it saw the fork first | Goes free: it takes seconds to reach a third | Needs one dark vessel and the liars | Not built |
| The old key convicts for ten minutes more | Is punished | Has those minutes, just when he is being shut out | |
| **The same, unless the stewards say that it was stolen** | Is punished, or forgiven by name | Has those minutes only if nobody suspected him | Chosen |

What closes the gap is that a key stops *voting* well before it stops *convicting*. We had rejected that because keys are replaced when they may be
stolen. But the stewards know which case they are in, and `motion show` tells each of them what they are forgiving. A thief whom nobody suspects could have had
the member expelled on any earlier day, so he gains only ten minutes, and a drawer of old disks is still worth nothing. Ten minutes is five times the longest that a
node waits for others before it accuses.

It is agreed time, so a stall uses it up. Counting heads instead would put a number in the ledger that a follower, which judges only entries, could not work out.

## Halves that liars kept apart

Reading the table of [what is proven](../../docs/reference/promises.md#which-equivocations-are-proven) as an attacker found two more ways for honest nodes to
hold both halves and never meet.

- A node passed on an uncited event only if it had come by one path, and no body cited it. A liar could send it twice, or cite it in a late event of its own.
  Now only a third of the weight citing it counts. That makes orphans of all honest latecomers, so they are offered by name and sent only if wanted.
- An attestation that did not come from its signer went no further. One that differs from a node's own checkpoint is now passed on like an orphan.
  We did not make it convict by itself, beside the certificate: an honest node with a damaged ledger would be expelled for it.
