# console-15. Uncertain readings were plotted as good

**Found by** an independent tester of the console.

**How it showed.** The line also ran through buckets with bad readings, a tile's range took in bad values, and the CSV had no quality or unit.

**Cause.** Buckets did not count uncertain readings, and the page looked at `bad` only in empty ones.

**Fix.** Buckets count them. The line joins only buckets that are all good, and the others are rings. A tile's line starts again after a reading that is not good.

**Test.** `a_trend_shows_its_doubts` and `readings_show_their_doubts`, in `tests/cases/console_cases.py`.

**Cost.** The CSV has two more columns.
