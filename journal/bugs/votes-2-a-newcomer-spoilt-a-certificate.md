# votes-2: a newcomer's signature spoilt the certificate that admitted it

**How it showed.** A liar added a newcomer's signature to its attestation. Every node adopted a certificate that nobody could verify, so the chain of
rosters ended: no later proof, and no return for a dark vessel. The review of d77cf73 found it.

**Cause.** Attestations to the end of an epoch were checked with the next roster. The total was never verified, and a failed `follow` was ignored.

**Fix.** Attestations are checked with the roster of their own epoch, so the liar is caught as a forger and spoils no honest sum. A relay adds no
newcomer's, and a tally counts none. A certificate is verified before it is adopted, and otherwise the count starts afresh. If a succession still fails
to follow, the node builds nothing on it and stops.

**Tests.** Those in `newcomers.rs`, and `neither_a_stranger_nor_a_term_that_does_not_hold_gets_into_a_certificate`. The stop has
`nothing_is_built_on_a_certificate_that_the_chain_of_rosters_can_not_take`.

**Cost.** One more check of a sum for each checkpoint.
