# console-8. An unsaved NOT isolated looked like any pending one

**Found by** an independent tester of the console.

**How it showed.** A cut-off node sent a NOT isolated that its register spoke against. The page listed it as pending, and said nothing when it was refused.

**Cause.** The page took `sent_unsaved` for no answer, and dropped its detail.

**Fix.** It says "Not saved", with the node's reason and a red alarm. Pending says that it may be refused, and the refusal is shown.

**Test.** `a_word_in_a_cut`, in `tests/cases/console_cases.py`.
