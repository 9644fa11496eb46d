# Cures that were undone, and faults that the whole CI showed

The whole CI on a120c29a failed eight simulated tests and two cases.

**Stalls.** 43978bdc and bf086536 mended six causes of stalls in sparse fleets, and parts of K31 and K53. Their accounts and tests are in those commits. With them, four fault tests failed that had passed on 388aa63a: two of `listers`, `rounds_that_come_while_a_ledger_is_fetched_are_not_fetched_after_it` and `a_host_uses_no_more_than_its_share_and_decides_later_for_it`. K53's own test failed too, with 914 of 5,000 pending. Both commits are undone. Seven of 1,000 simulated fleets that were never healed had failed.

Those that act only in the faulty situation have come back, a cause at a time, and some are narrower: halts-1, 2, 3, 5, 6, 9 and 10. Of 60 drawn stories of faults, 57 send the very same bytes with them as with halts-9 alone.
halts-4, halts-8, the turns at a thin platform and the polls have not, and each has a test that is expected to fail.

**A second slow host.** 4d83b9d5 failed its own test, and is undone.

**A needless doubt.** Drawn story 948 shows a right value in doubt. It passed on 388aa63a, and the likely cause is dcb9cada, the cure of K4. That stays, since a write that is lost in silence is worse. It was [traced and mended later](stories-1-a-new-key-waited-for-nothing.md).

**Untraced.** `field.opcua_clock_that_began_in_1601` once gave up waiting for its bridge's first word, at a load of about 400.

`rounds_that_come_while_…` still failed with those cures undone, for [a cause of its own](../a-returner-fetched-rounds-that-it-held.md). The test that was written to show K59 passes, and so does not show it.
