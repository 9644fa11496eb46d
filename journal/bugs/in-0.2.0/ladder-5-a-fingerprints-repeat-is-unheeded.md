# ladder-5: a NOT isolated by a key that its node does not know counts, and is also called unheeded

**Found by** an independent tester of the clients, the connectors and the console.

**Promise.** `docs/locks.md`: `unheeded` means that the fleet refused a NOT isolated. One that counted is never called refused.

**How it showed.** Ada's new key was enrolled while a node was cut off, and there she ran `isolated T043 --no-longer` once. After the cut T043 was barred in her name. Yet `unheeded` was raised: "9707-dd79-f135-0dcb at p004 said that T043 is NOT isolated, but it was refused as bad_signature". With `--person ada` there is no such alarm.

**Cause**, from reading the code. The command tries again after `sent_unsaved`, so the order has the signature twice. Under a name, the second is `signature_used`, which raises nothing. `has_spent_signature` looks only among enrolled names, and not for the fingerprint that the cure of shift-3 gives.

**Fix.** Rules 7 ask the same search that finds a retraction's signer whether the signature has served. That covers ended keys too.

**Test.** `isolation_topics.new_keys_not_isolated_is_called_unheeded` and `upgraded::a_key_that_its_node_does_not_know_retracts_once`.
