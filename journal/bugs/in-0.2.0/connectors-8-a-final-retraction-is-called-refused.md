# connectors-8: a final retraction is called refused

**Found by** an independent tester of the connectors.

**How it showed.** On a full disk, or with `tokens.json` gone, the command said REFUSED of a NOT isolated that was final, or dropped the signature. A token at its share did the same (stress-3).

**Cause.** It asked whose the key was by an ordinary read. On any error it tried again unsigned, and reported only that verdict.

**Fix.** The node names the signer by the key, and the unsigned second try is gone. A draft that may have been sent is never answered with a refusal. A person signs for a turbine's name: a draft of an id that the node can't place is refused at once (boarding-5).

**Test.** `connectors_cases.no_longer_is_dropped`, `no_longer_is_final_and_called_refused`, `no_longer_on_a_full_disk_is_called_refused`, `overload_and_access.persons_retraction_past_a_share`.

**Cost.** Where the command can't read the verdict it exits 1, and says that the word was, or may have been, proposed.
