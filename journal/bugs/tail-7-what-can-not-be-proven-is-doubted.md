# tail-7: what a dark survivor can't prove is put in doubt

**How it showed.** A tester of [refounding-1](refounding-1-the-order-is-kept.md) had the controllers' keys replaced, and then Sam's, where only a dark survivor saw it. In the new fleet Sam's former key released a turbine.
So it did if the entry lay in a gap at that survivor. And a controller who had been demoted there still overrode, and a turbine that had been given a platform was safe to board with no word.

**Cause.** A key was made void only on a signature that the new fleet could check. Nothing at all was done about rows.

**Fix.** With no proof, the survivor puts the old key, role or row *in doubt*. It works that out from its ledger, so a gap hides nothing.
A key or a role in doubt signs only what protects: a lockout, a lock, a revocation, or the withdrawal of anything else. A turbine or a crew in doubt takes no dispatch, and such a turbine no word.
A doubt ends when the key or the row is changed, or is given again by those who may.

These were weighed.

- **A chain of enrolments** would prove the tester's story, but nothing that lies in a gap.
- **To void a key on one member's word.** One liar could then leave nobody able to lock out or to lock on. A doubt takes no protection away.

**What no fix can do.** With no proof, such a key still signs what protects. The new fleet can't tell that survivor from a liar, so to refuse that too would let any one member stop everybody's locks.

**Tests.** The cases `and_though_they_were_replaced_before_it`, which was open, `a_key_whose_replacement_lies_in_a_gap_frees_no_turbine` and the next. The ledger's, from `a_key_in_doubt_signs_only_what_protects_until_it_is_enrolled_again` on.
The drawn refoundings now check that no ended key frees anything, gaps or none.

**Cost.** A change of the rules, and a new kind of entry. A liar in a refounded fleet can doubt each key and row once, out of the same room as its holds. The stewards must then give the keys again.
