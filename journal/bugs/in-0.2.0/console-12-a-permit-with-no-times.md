# console-12. The permit lacked its check and its time to board

**Found by** an independent tester of the console.

**How it showed.** The command printed both, and the console neither.

**Cause.** The page showed only what the code holds.

**Fix.** Both are above the code.

**Test.** `an_open_permit_follows_its_lockout`, in `tests/cases/console_cases.py`.
