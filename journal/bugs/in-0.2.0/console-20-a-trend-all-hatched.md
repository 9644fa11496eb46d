# console-20. A short outage hatched the whole trend

**Found by** an independent tester of the console.

**How it showed.** An open trend also never changed.

**Cause.** A gap reaches back by `late_s`, an hour unless told, in case it hides late readings.

**Fix.** The page asks for none, so a gap reaches back only as far as a reading was seen to come late. The note says that earlier readings may have been sent in it. The plot is read again with each bucket.

**Test.** `a_short_outage_is_a_short_gap` and `a_trend_shows_its_doubts`, in `tests/cases/console_cases.py`.

**Cost.** One read of history for each bucket's width, while a trend is open.
