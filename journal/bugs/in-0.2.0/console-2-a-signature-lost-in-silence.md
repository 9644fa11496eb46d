# console-2. A signature was lost in silence

**Found by** an independent tester of the console.

**How it showed.** If the console was reloaded while the signing page was open, *Sign* closed the page, and nothing was sent or said.

**Cause.** The page posted its answer with no acknowledgement, and the console kept its request only in memory.

**Fix.** The page closes only once the console has taken the answer, and otherwise says NOT sent. The reloaded console says so too, with a red alarm for a NOT isolated.

**Test.** `a_signature_after_a_reload`, in `tests/cases/console_cases.py`.

**Cost.** The page must be published again. A phone that puts the console's tab to sleep shows NOT sent until its person goes back to that tab. No real phone was tried.
