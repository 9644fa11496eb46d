# locks-16: words fill the pending list

**How it showed.** A telemetry token said `false` 1,023 times in a cut, and a supervisor's lockout got `overloaded`. The review of d77cf73 found it.

**Cause.** Words were never taken for repeats, and shared one list with everything else.

**Fix.** Retractions have room of their own, and five at most are pending for a turbine: see [the
design](locks-1-a-retraction-lost-to-a-clock.md). The same `true` twice is `already_pending`, and all together get an eighth of
the list.

**Tests.** The case `telemetry_token`, `words_of_isolation_leave_room_for_a_lockout_in_a_cut`, and
`retractions_that_are_repeated_through_a_cut_fill_nothing_and_none_is_lost`.

**Cost.** A plant's token can still use up the share for `true` in a cut. That keeps turbines unsafe to board, as the cut does
anyway.
