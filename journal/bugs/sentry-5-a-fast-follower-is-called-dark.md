# sentry-5: a follower with a fast clock is called dark (open)

**How it shows.** A tester put the clock of a vessel that follows three minutes ahead. A node with no link to it raised `vessel_dark` for good (L12, D14). That false alarm would also hide a true one.

**Cause.** A follower is never current, so its wall clock dates its signs of life. One that is over two minutes off is dropped before it is passed on, or sets off a hail.

**What was tried.** Nothing. A follower could date its signs no later than a minute past the time that it knows the fleet to have reached.

**Test.** The case `a_follower_whose_clock_is_three_minutes_fast` is expected to fail.
