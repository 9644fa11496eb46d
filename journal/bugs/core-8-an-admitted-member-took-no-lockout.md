# core-8: an admitted member on an empty disk took no lockout

**How it showed.** A tester of the core found it, by `writes_are_taken` in the outside check with a register, seed 991090057. In a cut, each draft got 503: "its author is no longer a member".

**Cause.** Its ledger was the genesis, which does not have it. `propose` allowed for that, and the screening of drafts did not.

**Fix.** While the ledger is behind the proven roster, a draft is screened as if its author were in it.

**Test.** The case `an_admitted_member_on_an_empty_disk_takes_a_lockout`.

**Cost.** None.
