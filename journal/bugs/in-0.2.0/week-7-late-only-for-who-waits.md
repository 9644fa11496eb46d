# week-7: late only for who waits

**Found by** an independent tester of a first week's use.

**How it showed.** `tidewatch wait` said plain `final` of a release that was granted after its expiry.

**Cause.** Only a command that was waiting said `LATE`, by its own clock.

**Fix.** The node notes which verdicts it had only after their expiry, in `data/late.json`. It is in the record only on request, since clients compare whole records between nodes.

**Test.** `first_week.a_release_that_is_granted_after_its_expiry_is_called_late`, `a_verdict_is_in_time_only_by_both_clocks_and_with_no_restart`.

**Cost.** A node that was cut off also marks what the rest granted in time.
