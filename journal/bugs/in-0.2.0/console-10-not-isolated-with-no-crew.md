# console-10. NOT isolated was hidden where there was no crew

**Found by** an independent tester of the console.

**How it showed.** A lockout with no crew did not show it, and a turbine with no lockout had no button for it.

**Cause.** The mark was part of the crew's line, and the button part of a lockout's sheet.

**Fix.** Every such row shows it. A button beside the search field takes any name.

**Test.** `words_of_isolation_are_always_at_hand`, in `tests/cases/console_cases.py`.
