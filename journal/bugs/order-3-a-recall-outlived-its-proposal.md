# order-3: a recall outlived its proposal, and a withdrawn lockout was granted

**How it showed.** A tester found it, on real processes. A lockout waited for a [recall](outside-23-an-old-repeat-on-a-new-disk.md), and was withdrawn first. Thousands of keys and another lost disk later, its repeat was granted.

**Cause.** The recall came after the verdict, and stayed. Its "no first" then answered for the repeat.

**Fix.** A "no first" counts only while its search reaches all that the ledger has forgotten.

**Test.** `a_recall_that_came_after_its_proposals_verdict_answers_no_later_repeat`.

**Cost.** A change of the rules.
