# tools-8: a backup and a second refounding that stopped with an error

**How it showed.** A tester of the operator's tools found both, on real processes. Nothing was lost or wrong.

- `backup` failed if `data/` was the root of a volume, with root's `lost+found` in it.
- A refounded fleet that lost a survivor before it had ever run could not be refounded: `draft` said `not_certified`.

**Cause.** The backup went into every folder. A draft needed a certificate, which a fleet that never ran can't have.

**Fix.** The backup passes over `lost+found`. A refounded node that has ordered nothing drafts from the ledger of its genesis, which stewards and survivors work out for themselves.

**Tests.** The cases `a_node_whose_data_is_a_volume_can_be_backed_up` and `a_refounded_fleet_that_never_ran_can_be_refounded`.

**Cost.** None.
