# connectors-5: a page that failed once went behind every other post

**How it showed.** Among 30 alarms and a slow receiver, a NOT isolated that got one 503 was not tried again in 300 s. A `blind` post that the receiver refused stopped all repeats. An independent tester of paging found it.

**Cause.** The outbox sorted by the time of the last failure before gravity, and `blind` had no time of its own for a next try.

**Fix.** One queue holds every post. Each has its own next try, and the gravest that is due goes first. See [the design](../../design/the-notifier-delivers-or-says-so.md).

**Test.** `in_drawn_storms_a_not_isolated_is_posted_at_once_and_no_alarm_is_starved`, and in `page_delivery`: `page_that_failed_once_goes_ahead_of_slow_posts_of_lesser_alarms`, `not_isolated_takes_the_next_post_that_a_rate_limit_allows` and `alarm_is_repeated_though_the_receiver_refuses_the_blind_post`.

**Cost.** A page that failed waits for one other post, which a slow receiver can make last ten seconds.
