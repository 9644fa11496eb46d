# A lock that waited in a cut was `too_old` after its signer's work elsewhere

**Found by** an independent tester of the ledger's rules.

**Seen.** Sam signed a lock, a lockout and a stop in a cut, and 256 lockouts elsewhere. The lock and the lockout were refused.

**Cause.** The ledger forgot signatures by their date. It forgot the stop's as it ordered that stop, which put the vessel's earlier signatures behind the horizon.

**Fix.** Rules 9 forget by the time at which a signature was ordered.

**Test.** `signatures_that_waited_in_a_cut_outlast_their_signers_later_work_at_another_node`.

**Cost.** None.
