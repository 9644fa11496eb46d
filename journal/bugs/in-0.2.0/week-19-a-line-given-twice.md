# week-19: a line given twice

**Found by** an independent tester of a first week's use.

**How it showed.** Adding `allow_plain_http = true` as the guide said kept the node from starting.

**Cause.** Every new file has that key already.

**Fix.** The guide says to replace the line. Writing no defaults would have broken scripts that replace it.

**Test.** `first_week.plain_http_is_allowed_as_the_page_says`.

**Cost.** None.
