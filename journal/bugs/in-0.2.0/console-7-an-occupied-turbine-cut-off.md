# console-7. Caps cut off occupied turbines

**Found by** an independent tester of the console.

**How it showed.** The table stopped at 50 rows and each alarm at 5 names. Overdue work could push a red alarm's row out.

**Cause.** The caps took no account of what they cut, and all alarms ranked alike.

**Fix.** Only lockouts with no people, no alarm and no NOT isolated are left out. Red alarms come first, rows carry their alarms, and an alarm names everyone.

**Test.** `sixty_crews_are_all_shown`, in `tests/cases/console_cases.py`.

**Cost.** A longer page.
