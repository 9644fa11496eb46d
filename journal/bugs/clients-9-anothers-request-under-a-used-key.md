# clients-9: another person's request under a used idempotency key was told "final"

**How it showed.** Two desks took one work order's number for their key. The second asked for the same lockout, with its own token, signer, reason and due time, and got the record of the first
with exit 0, having signed nothing. A tester of the clients found it.

**Cause.** A repeat was compared with the first by its decision alone.

**Fix.** The token's name, the reason, the expiry and the due time must be the same too, or it is 422. A draft is made before anyone signs, so the node can't compare signers.
The command does: it fails if none of its keys signed the first.

**Test.** `another_token_signer_or_term_under_a_used_key_is_not_told_that_it_is_final`.

**Cost.** A repeat with another token or reason is 422. A client of the API that shares a token among people must compare `signed_by` itself.
