# A node that jumps to a second order is live on it for a moment

This is the remainder of [logbook-1](../in-0.2.0/logbook-1-a-jump-to-another-order.md). It was argued to be a limit. Someone who had not written that argument tried for a fix, by reading alone, and found none.

## The two histories

A node has certified the order up to position *p*. It returns, and is shown a certified ledger at position *q* > *p*. The ledger has only the peaks of its order's Merkle tree, and none of those peaks is one that the node has.

1. The fleet is sound, and the order at *q* continues the node's. The neighbours that the node can reach are slow, have jumped themselves and lack the entries, or lie and withhold them.
2. Over a third of the weight has signed a second order, which differs below *p*. Nobody has yet sent the hashes that would show the difference.

The node holds the same bytes in both. Promise 4 demands that it be live within two minutes in the first.

## What we tried

- **Put the link in the certificate.** A checkpoint could also list the order's hash at earlier checkpoints. To serve a node that has been away for any length of time, it needs one hash for every checkpoint
  that a node might have stopped at, or a Merkle tree over them. A path in that tree again comes only from an archive. Hashes at exponential distances fit in a certificate, but they only prove a prefix that ends *before*
  *p*, and the lockouts that matter most are the last ones. So this narrows the window and does not close it, for a change of every certificate.
- **Be live, but call nothing safe until the link is checked.** That gives liars *under* a third a way to stop boarding at a returning vessel, which is within the promises, in order to shorten by seconds a fault that is beyond them.
  It would also protect little: those who signed the second order can serve it to every other node.
- **Have honest voters refuse to attest without the link.** The voters of the second order are by definition not honest, or have lost their disks.

## What the product shows

`order_unchecked` in the status is true while the archive reports that it lacks entries, and `tidewatch status` says so. That report follows a jump at once, while a returning node needs a whole finality to be live. The cost is one field.

**A wrong try.** We first had the node add the entries that it jumped over to the count itself, ahead of the archive's report. But a follower has fetched those entries before it jumps, so the archive had no change to report,
and the count never fell again. Three simulated stories of thin links failed on that, and we took it out.

**Test.** `node_that_jumps_to_a_second_order_shows_it_as_unchecked_and_stops` demands that the node never be live with `order_unchecked` false, and that it stop. Its control demands that a sound return ends up checked, with the earlier lockout.
It replaces the expected failure and `node_that_jumped_from_another_order_stops`.
