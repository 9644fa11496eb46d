# console-19. A tile hid FIRE

**Found by** an independent tester of the console.

**How it showed.** A set was cut short, and 1234567.89 was shown as 1234570.

**Cause.** An ellipsis, and rounding to six figures.

**Fix.** Tiles wrap, and a large number keeps two decimals.

**Test.** `readings_show_their_doubts`, in `tests/cases/console_cases.py`.
