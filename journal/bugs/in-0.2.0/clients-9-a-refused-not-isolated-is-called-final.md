# clients-9: a NOT isolated that is refused is called final if its key was used before

Found by an independent tester of the clients and connectors.

**How it showed.** Ada signs NOT isolated away from the platform, under her work order's idempotency key, and a supervisor later answers it. The command is run there again with that idempotency key and no `--key`. It prints `final: … NOT isolated` and exits 0. Nothing was proposed: the turbine is safe to board, with a permit and no alarm. Under a new key it is REFUSED, and says to sign.

**Cause.** `save`, in `api/decisions.rs`, swallows the refusal of a renewal, and answers 202 with the first's record and no `renewal`. A client can't tell that from a first try that is already final.

**Open.** The refusal could be given, at least if the first has been answered since.

**Case.** `clients_cases.refused_not_isolated_is_called_final`.
