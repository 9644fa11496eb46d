# console-16. A reading of a member out of reach looked good

**Found by** an independent tester of the console.

**How it showed.** Sets and counters did so for ever.

**Cause.** A tile went only by the reading's own fields.

**Fix.** It also says when the author is out of reach, or the page has lost its node. For a `fleet/` key that is its last writer.

**Test.** `readings_show_their_doubts`, in `tests/cases/console_cases.py`.
