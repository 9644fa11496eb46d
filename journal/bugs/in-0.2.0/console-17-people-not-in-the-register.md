# console-17. Search denied registered names

**Found by** an independent tester of the console.

**How it showed.** People and crews were "Not in the register", and `C03` did not find `C3`.

**Cause.** It looked only among turbines, and matched others letter for letter.

**Fix.** Crews and people are matched as turbines are, and by whole words of a full name. A dispatched crew's members and holds count.

**Test.** `names_are_found_and_forms_are_true`, in `tests/cases/console_cases.py`.
