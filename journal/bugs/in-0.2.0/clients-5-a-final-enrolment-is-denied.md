# clients-5: `register enrol` says "nothing was proposed" of an enrolment that is final

Found by an independent tester of the clients and connectors.

**How it showed.** Ada signs her enrolment with the new key, and two controllers sign it from another terminal. If her command first sees the decision when it is final, as after a pause or when she runs it again with its idempotency key, it exits 1: "nothing was proposed: that key is of decision …, which was signed by cat and cy". Her old key signs no more.

**Cause.** `Waiter::follow_id` wants one of the command's signers in `signed_by`. An ordered record lists only those who signed with an enrolled key, so it lacks the new key's owner.

**Open.** The command could count the `person` of an enrolment as one of its signers.

**Case.** `clients_cases.enrolment_is_denied_when_run_again`, `clients_cases.enrolment_is_denied_after_a_pause`.
