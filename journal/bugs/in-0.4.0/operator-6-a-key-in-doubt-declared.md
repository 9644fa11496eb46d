# operator-6: a key in doubt could account for people and end a roll call

**How it showed.** After a refounding, a revoked key that was only in doubt acknowledged an alarm, sighted everyone and ended the roll call. An independent tester of the operator's tools found it.

**Cause.** The check of declarations was not given the doubts.

**Fix.** A key in doubt signs only what protects, and a role in doubt ends no roll call. Readers check again when a doubt changes. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `key_that_a_refounding_puts_in_doubt_signs_only_what_protects`.

**Cost.** None.
