# ledger-1: a withdrawal from a node that lagged was refused, and the lock came off

**How it showed.** It was suspected by reading, and shown on the ledger. A node had heard of a pending lock-off, and not yet of its lock. The owner withdrew it there. The withdrawal was ordered first and refused as
`not_as_signed`, and the lock-off was granted. So it went for a clear or a release.

**Cause.** People sign for a turbine by name, and that node could name none. The ledger knew one, and took the difference for a lie.

**Fix.** A withdrawal need name no turbine. It encloses the very proposal, so it can't be of another. One that names a wrong turbine is still refused.

**Tests.** `one_that_is_drafted_at_a_node_that_lags_stands`, and `one_that_is_signed_for_another_turbine_is_refused`.

**Cost.** A change of the rules.
