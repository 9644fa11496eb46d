# guards-1: a second signature of one draft split the count

**How it showed.** A passkey signed a roll call twice, and a node that restarted counted other people than the rest. A technician could also sign over a saved sighting. An independent tester of roles and limits found it.

**Cause.** The second signature overwrote the first, and readers never read a key twice.

**Fix.** The first signature stays, and the answer names its signer. Readers notice a value that has changed or gone. The key could not take in the signature, since readers of 0.4.0 check its form. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `second_signature_of_a_roll_call_by_passkey_splits_no_count`, `second_signer_of_a_saved_sighting_does_not_take_it_over`.

**Cost.** Each read looks at every held declaration again, though not at its signature.
