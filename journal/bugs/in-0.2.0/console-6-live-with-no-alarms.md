# console-6. Live, with no alarms about people

**Found by** an independent tester of the console.

**How it showed.** For ten seconds after a restart the page was calm, though a crew's platform was dead.

**Cause.** The page dropped `current` from the answer about alarms.

**Fix.** It says "Live, alarms unknown", with a warning. An old view also keeps its alarms of dark vessels, which it used to drop.

**Test.** `alarms_after_a_restart`, in `tests/cases/console_cases.py`.
