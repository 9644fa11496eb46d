# clients-9: a refused NOT isolated is called final

**Found by** an independent tester of the clients.

**How it showed.** An unsigned NOT isolated, away from the platform and under the idempotency key of one that had been answered, exited 0 as `final`. The turbine stayed safe.

**Cause.** The node swallowed the refusal of a renewal, and answered with the first's record.

**Fix.** It does so only while the turbine is still barred. Otherwise it gives the refusal.

**Test.** `clients_cases.refused_not_isolated_is_called_final`.

**Cost.** Such a repeat gets 409, and not the first's record. `GET /v1/decisions?key=KEY` still gives that.
