# keeper-6: a refounded fleet that had run for seconds could not be refounded

**How it showed.** A tester found it, on real processes. A survivor was lost after the new fleet's first head and before its first certificate. `refound draft` said `not_certified` for good.

**Cause.** A node drafted from the ledger of genesis only while it had no other.

**Fix.** It keeps that ledger until a later one is certified.

**Test.** The case `so_can_one_that_ran_too_briefly_for_a_certificate`.

**Cost.** None.
