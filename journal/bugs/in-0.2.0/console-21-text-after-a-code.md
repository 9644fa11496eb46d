# console-21. The checker ignored what followed a code

**Found by** an independent tester of the console.

**How it showed.** Further bytes, a second code or any text passed unremarked.

**Cause.** It stopped reading at the certificate.

**Fix.** It reads the code to its end, refuses two codes, and says that text around one was not checked. `permit verify` refuses two codes as well.

**Test.** `the_checker_says_only_what_it_checked`, in `tests/cases/console_cases.py`.

**Cost.** The page must know the form of a change of roster. The case's permit has one.
