# locks-19 (part of edges-15): a final word's repeat gets 409

**How it showed.** After the release, a repeat of a final word with its idempotency key was refused, which means never signed. The review of d77cf73 found it.

**Cause.** The endpoint looked for the lockout before it looked at the key.

**Fix.** It goes the same way as every other request, which recalls the key first.

**Tests.** The cases `isolation_repeat` and `repeated_word_after_release`.

**Cost.** None.
