# clients-2: a NOT isolated that was never proposed is called final

Found by an independent tester of the clients and connectors.

**How it showed.** Ada runs `isolated T042 --no-longer` with an `--idempotency-key` that she has used for an earlier NOT isolated, since answered. The node restarts between her draft and her signature. The command prints the old decision as final, and exits 0. Nothing was proposed: the turbine is safe to board, with a permit and no alarm.

**Cause.** `lost`, in `Waiter::sign`, follows whatever the key has made. For a retraction that says nothing of this run, since only its `renewal` does.

**Open.** The command could draft a retraction again if its draft is lost. By the code, `tidewatch sign` of a finished draft ignores its `renewal` too.

**Case.** `clients_cases.not_isolated_is_called_final_and_never_sent`.
