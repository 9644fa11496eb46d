# console-5. A pending NOT isolated said "Do not act on it"

**Found by** an independent tester of the console.

**How it showed.** It also offered Withdraw, which the fleet refuses.

**Cause.** All pending proposals shared one wording.

**Fix.** It says to act on it and use the radio, in the dialog and under Pending, and says when only this node has it. It is listed first and never left out.

**Test.** `a_word_in_a_cut`, in `tests/cases/console_cases.py`.
