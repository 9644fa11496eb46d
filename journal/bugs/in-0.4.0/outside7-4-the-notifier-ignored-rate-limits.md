# outside7-4: the notifier ignored Retry-After, and sent in bursts

**How it showed.** A mock that bans a sender after ten refusals never got the page. One that silently drops the end of a burst showed 4 turbines of 12. An independent tester of what the code assumes of other services found it.

**Cause.** The notifier read only the status, tried again after 2 s, and never paused after a success.

**Fix.** It pauses for as long as it is asked, backs off after a 429, and paces its posts. It logs the start of each answer. See [the design](../../design/the-notifier-delivers-or-says-so.md).

**Test.** In `page_delivery`: `notifier_waits_for_as_long_as_retry_after_says` and `service_that_silently_drops_all_but_a_post_a_second_shows_every_alarm`. No real service was tried.

**Cost.** News goes out at under four posts a second, so the last of 300 alarms at once is posted after 80 s. Alertmanager is not paced.
