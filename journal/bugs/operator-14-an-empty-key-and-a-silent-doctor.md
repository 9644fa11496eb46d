# operator-14: an empty `next.key`, and a doctor that missed a damaged chain

**How it showed.** A tester of the operator's tools saw each once. `new key` on a full disk left an empty `next.key`, and every later try failed with "File exists". And `doctor`
called a folder sound whose node could not start, since its `successions.json` was cut short.

**Cause.** A secret is never replaced, so a half-made one stayed. `doctor` did not read the chain.

**Fix.** A secret that meets a full disk is removed again, and `doctor` checks the chain from genesis.

**Tests.** The case `a_new_key_that_met_a_full_disk_can_be_made_again`, and the end of `the_doctor_names_what_is_wrong`.

**Cost.** None.
