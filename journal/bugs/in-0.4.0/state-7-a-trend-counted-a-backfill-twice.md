# state-7: a trend counted a backfill's readings twice

**How it showed.** Six readings with a mean of 45 had a count of 8 and a mean of 56.25. An independent tester of observed state found it.

**Cause.** At each batch the trend forgot all readings but two.

**Fix.** It remembers the latest 524,288 readings that it has counted.

**Test.** `trend_counts_a_backfill_once`.

**Cost.** Up to about 20 MB for one trend (reckoned).
