# operator-13: a refounding could be edited with no key

**Found by** an independent tester of the operator's tools.

**How it showed.** A draft from the last ledger of rules 5 was given another weight for one member, by hand. It passed `extend`, `approve` and `adopt`.

**Cause.** Such a ledger is hashed as the bytes that rules 5 certified. The fields beside those were read, and never compared.

**Fix.** `Checkpoint::matches` requires the ledger to be just what those bytes give.

**Tests.** `a_ledger_whose_fields_are_not_what_its_bytes_give_is_not_the_certified_one`, `operator_cases.a_draft_from_the_last_ledger_of_rules_5_can_not_be_edited`.

**Cost.** None.
