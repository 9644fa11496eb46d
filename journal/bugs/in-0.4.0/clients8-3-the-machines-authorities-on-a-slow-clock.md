# clients8-3: with the machine's authorities, a slow clock stopped every NOT isolated

**How it showed.** A bridge with no `TIDEWATCH_CA`, on a clock of 2020, logged `certificate not valid yet` and carried no `false`. An independent tester of the clients found it.

**Cause.** Only a file of certificates went through the verifier that forgives a slow clock. The machine's authorities went through the HTTP library's verifier.

**Fix.** Commands, bridges and the notifier get their HTTP agent from one function, and every certificate goes through `trust.rs`.

**Test.** `certificate_trust.bridge_on_an_unset_clock_trusts_the_machines_authorities`.

**Cost.** None.
