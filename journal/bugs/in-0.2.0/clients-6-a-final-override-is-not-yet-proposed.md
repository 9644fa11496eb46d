# clients-6: a final override is not yet proposed

**Found by** an independent tester of the clients.

**How it showed.** A repeat under one idempotency key waited on, though its first draft had become final.

**Cause.** A draft looked its key up only when it was made or signed.

**Fix.** It does so whenever it is read, listed or withdrawn.

**Test.** `clients_cases.final_override_is_not_yet_proposed`.

**Cost.** One lookup for each read of an open draft that has a key.
