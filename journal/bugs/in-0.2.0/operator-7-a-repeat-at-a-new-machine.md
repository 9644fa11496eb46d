# operator-7: a new machine under an old name granted a repeat again

Found by an independent tester of the operator's tools.

**How it showed.** After 4,300 keyed decisions a member was given a new machine and key. A client repeated an old lockout as it started, and that was granted a second time.

**Cause.** Its first log was sound, so it took proposals on the ledger of genesis, which had forgotten no key.

**Fix.** [One verdict on the disk](../../design/one-verdict-on-the-disk.md) calls it a successor. That answers 503 `not_current` to all but a NOT isolated until it has been live, as a lost disk does.

**Tests.** `operator_cases.a_repeat_at_a_new_machine_is_granted_once`.
