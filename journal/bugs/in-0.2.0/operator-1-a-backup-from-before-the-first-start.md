# operator-1: a backup from before the first start passed for the true disk

Found by an independent tester of the operator's tools.

**How it showed.** A backup was taken between `join` and the first start, and restored later. A turbine was safe again after its NOT isolated. In a stall the node voted twice, and was expelled.

**Cause.** The first log named no file, so that it could be copied into place. Every copy of it said for ever that the key had signed nothing.

**Fix.** [One verdict on the disk](../../design/one-verdict-on-the-disk.md). `fleet init`, `new node` and `join` claim what they write. A copy of an unused disk may only help a fleet to begin. It costs a copied folder that starts late one word for each turbine.

**Tests.** `operator_cases.a_backup_from_before_the_first_start_stands_by_no_word` and `…_never_signs_twice`, and the cases of `copies.py`.
