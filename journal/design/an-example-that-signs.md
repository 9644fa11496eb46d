# How the example client signs

**The problem.** `examples/lockout.py` ended with `signature_needed` in any fleet with a register.

| Option | |
|---|---|
| Sign the draft's `id` with an Ed25519 library | It is five lines, and teaches blind signing: a captured node could give the id of a lock-off. |
| Work the challenge out in Python | A second copy of the request's encoding, and of the key's three forms. |
| **Chosen:** make the draft, and run `tidewatch sign` | The signer is shown words that were worked out from the request, and a hardware token works. The command must be installed. |
