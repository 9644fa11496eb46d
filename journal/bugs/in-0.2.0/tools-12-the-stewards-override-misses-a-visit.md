# tools-12: the stewards' override is granted though someone has come and gone

Found by an independent tester of the operator's tools.

**How it showed.** The stewards sign an override of T9. Ann then puts her lock on, and takes it off. The override is granted, where two controllers' would be
refused.

**Cause.** `Grant` has the names of those aboard, and not the digest of `Lockout::aboard`, which counts arrivals.

**Fix.** An override has the count of arrivals as [its premise](../../design/a-change-names-what-it-replaces.md).

**Case.** `tools_cases.the_stewards_override_is_refused_if_someone_has_come_and_gone`.
