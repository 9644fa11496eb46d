# verdicts-1: a retraction was refused as `taken_back`

**How it showed.** A tester of the ledger's fixes found it, on real processes. A platform had once withdrawn a pending "isolated". Later it lost its disk, and retracted by the lockout's id.
That was saved and then refused, and the turbine stayed safe to board.

**Cause.** The fix of locks-24. A withdrawal's receipt voids later requests of its kind on its grant that do not name it. A retraction is of one kind with "isolated", and a new disk knows no receipt.

**Fix.** A receipt voids nothing that protects.

**Test.** The case `a_retraction_by_id_stands_though_a_word_was_once_withdrawn`.

**Cost.** None.
