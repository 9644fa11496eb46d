# clients-5: a final enrolment is denied

**Found by** an independent tester of the clients.

**How it showed.** `register enrol` said that nothing was proposed of an enrolment that was final.

**Cause.** An ordered record does not list the new key's owner as a signer.

**Fix.** The command counts the person who is enrolled.

**Test.** `clients_cases.enrolment_is_denied_when_run_again`.

**Cost.** None.
