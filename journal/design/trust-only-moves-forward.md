# Trust only moves forward

## The problem

A review captured two founders of a fleet that had grown from 4 to 13, and had them certify a false end of the first epoch.
A node on an empty disk went `live` on that ledger, in which a locked turbine was free. The node even held the true chain of
rosters. But it kept three ideas of "the roster": the one it had joined by, the one its ledger had certified, and one inside
catch-up, which began again from genesis. Founders kept no chain at all.

The same split wedged a returning node. Given a true succession and nothing else, catch-up moved on to the new roster, and then
refused the only certified ledger that there was, because the old roster had signed it.

Our seeds missed both because the liars' share was held under a third of *every* roster, and because no liar told part of the truth.

## One roster, kept with the key

There is now one `Trust`, which every succession passes through, and its chain is written to `successions.json` (84bdc0e).

| Where to keep it | |
|---|---|
| In `data/` | It is lost just when it is needed. |
| Only the newest roster, beside the key | Enough to be safe. But peers and proofs need the whole chain, which would then have to be fetched backwards, by one more mechanism. |
| **The whole chain, beside the key** | With one summed signature, a succession is a few hundred bytes. The archive keeps a second copy. |

This bends the rule that a node writes only under `data/`. The service could already write its folder, to rotate its key. A
failure to write the file is a warning and not a stop, since every node writes it at the same moment.

## Certificates were not the only way in

Our first plan was only to refuse old certificates. But founders who are a quorum of their own epoch need none: they can play
rounds, order the victim's marker, and have it compute the false ledger itself. The test does just that, with three unmodified
nodes put back to their first day. On the old code the victim ordered their lockout at position 1.

- *Take no events of a closed epoch.* It is the simplest. But one honest attester makes a certificate. If that one then loses its
  disk and a liar hands the succession round, nobody holds the closing ledger and nobody may compute it. We did not build it.
- *Take the events, and believe them only if they lead to the closing checkpoint.* The node judges them on a copy of its ledger
  first. We built this one. Even then it takes no marker from them, since old keys could put a fresh one into a true old order.

A roll call under a closed roster clears nobody, for the same reason.

## What is left

A node is safe if no roster from its own newest onwards has lost a third of its keys. For a newcomer, which knows only genesis,
that is every roster there has been. No protocol can mend that: a person must compare its order hash with a node that they trust.
