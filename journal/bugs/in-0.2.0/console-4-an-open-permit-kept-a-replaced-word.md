# console-4. An open permit kept a replaced word

**Found by** an independent tester of the console.

**How it showed.** A second, shorter proving left the first one's names and end on the screen, with Print.

**Cause.** The page compared only the crew and the locks.

**Fix.** Any change of the lockout since the permit was asked for takes it down, and the page asks again. So does the end of its time to board.

**Test.** `an_open_permit_follows_its_lockout`, in `tests/cases/console_cases.py`.

**Cost.** Two seconds with no permit after each change.
