# locks-22: a thief silenced every later key

**How it showed.** With a member's key, seventeen proposals that were dated at the end of time moved that member's horizon there. Whatever it later proposed before it was live stayed pending for ever, a retraction too, and 33 more did that to all the rest. A new key did not help.
Who found it was not recorded.

**Cause.** The marks of what was judged were kept by member. They can't be wiped with the key, since a node signs its pending proposals again under the next one, and those that had been judged would be judged twice.

**Fix.** Twelve bits of a start's id are a tag of the key under which it began. At the end of the head that brings a new key, the ledger opens empty marks for starts with that key's tag. What is signed again keeps its origin, and so its old marks. No date comes into it.

**Tests.** `a_thief_of_one_key_does_not_silence_the_next`, `a_new_key_is_heard_whatever_a_thief_of_the_old_one_had_ordered`.

**Cost.** A new form of the ledger. A start's id has 51 drawn bits, not 63, and a liar can fill one set of marks for each key that the stewards give it. One new key in 4,096 has the tag of a given earlier one and shares its marks: replace it again. What was pending under the stolen key can still be silenced, as in a15. A holder of the old key who knows the next can have a proposal *of its own making* judged once under each, if it holds that one too (disks-18). People's signatures in it are spent by the first verdict.
