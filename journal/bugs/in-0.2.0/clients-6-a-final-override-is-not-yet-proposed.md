# clients-6: a repeat says NOT YET PROPOSED of an override that is final

Found by an independent tester of the clients and connectors.

**How it showed.** Cat's override outlasts its wait, so she runs it again with the same `--idempotency-key`. Cy signs the draft that she was given first, and Ada's lock comes off. Cat's command waits on, says NOT YET PROPOSED, and exits 4.

**Cause.** Each `POST /v1/drafts` makes a new draft, even under the key of an open one. A draft looks its key up only when it is made or signed, and not when it is read.

**Open.** A draft could learn of the decision that its key has made when it is read or listed.

**Case.** `clients_cases.final_override_is_not_yet_proposed`.
