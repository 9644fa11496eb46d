# sentry-4: a fast clock's lockout and retraction starved in slow rounds

**How it showed.** A tester saved both at a node whose clock was an hour fast in a cut, and made every flush in the fleet take 6 s. 230 s after the cut both were pending, while others' lockouts took 30 s (D5, D14).

**Cause.** A winner leaves a proposal for later if its own clock and the proposal's date are both over 5 s past its parents' time. In slow rounds every winner's clock is, so a date that is ahead waited until the fleet reached it.

**Fix.** What does not go stale is not left so if its date is over a minute past the winner's own clock.

**Tests.** `the_winner_of_a_slow_round_takes_a_lockout_that_a_fast_clock_dated`, and on request the tester's case, `a_fast_clocks_lockout_in_slow_rounds`.

**Cost.** A change of the rules. A clock that is fast by under a minute still delays its proposals by as much in slow rounds.
