# clients-2: an unsent retraction is called final

**Found by** an independent tester of the clients.

**How it showed.** With a reused idempotency key and a node that restarted before the signature, the command called an old NOT isolated final and sent none.

**Cause.** For a lost draft it followed whatever the key had made.

**Fix.** It drafts a NOT isolated again, and never looks one up by its key.

**Test.** `clients_cases.not_isolated_is_called_final_and_never_sent`.

**Cost.** It may be said twice.
