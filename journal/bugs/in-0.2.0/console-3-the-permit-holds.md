# console-3. The checker said that any old permit holds

**Found by** an independent tester of the console.

**How it showed.** It said "The permit holds" after a release, after a NOT isolated, and 400 days on.

**Cause.** A good signature was worded as a present fact.

**Fix.** It says how long ago the fleet granted it and that only the signature was checked, and never shows a tick. After five minutes it says "Too old to board on".

**Test.** `the_checker_says_only_what_it_checked`, in `tests/cases/console_cases.py`.

**Cost.** The code holds the time of the lockout's last change, and not that of the node's check. So a fresh print of a lockout that has not changed for five minutes is too old here.
