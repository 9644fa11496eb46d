# sentry-1: no `vessel_dark` after a second pause

**How it showed.** A tester paused a node, let it run for 3 s and paused it again, and a crew's vessel died meanwhile. For 10 s after it woke, its alarms were `current` and empty, and `last_heard` stayed 40 s too late (L12, B19).

**Cause.** The fix of [witness-3](witness-3-no-alarm-just-after-a-start.md) never skipped two looks in a row. So it took the first look after the second pause, with what had waited in the socket.

**Fix.** Every look is skipped that comes long after the last one that was tried.

**Test.** The case `vessel_that_died_during_a_second_pause`.

**Cost.** A node that never runs for 5 s on end does not learn who is dark. Its alarms say that they are not current.
