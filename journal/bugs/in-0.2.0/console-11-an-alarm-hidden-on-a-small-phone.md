# console-11. A small phone hid the alarm about people

**Found by** an independent tester of the console.

**How it showed.** At 320 by 568, the alarm of the cut filled the alarms' box.

**Cause.** The box was capped at 30% of the screen, and the cut came first.

**Fix.** People come first, and there is no cap. Alarms that are too tall to pin scroll with the page, under a pinned line that names each kind.

**Test.** `a_word_in_a_cut`, in `tests/cases/console_cases.py`.
