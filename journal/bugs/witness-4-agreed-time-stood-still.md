# witness-4: agreed time stood still, and a stale release was granted

**How it showed.** A tester found it, on 4 real processes. Two clocks, or all, were a day fast for 15 s. A release then waited 200 s in a cut, and was granted. That is more wrong clocks than the threat model allows, but a fleet shares its source of time.

**Cause.** Agreed time never falls. So it stood still for a day, and nothing reached its expiry.

**Fix.** While it is over five minutes ahead of a winner's own time, whatever goes stale is refused as `dated_ahead`. Most of it was already, but for what was made in the first minute or just after a start.

**Test.** `nothing_is_freed_while_agreed_time_stands_still_after_fast_clocks`.

**Cost.** A change of the rules. A restart no longer gets a release through meanwhile.

**What is left.** Nothing is dispatched or freed until the clocks reach agreed time, or are set forward to it. `a_fresh_release_is_granted_once_fast_clocks_are_put_right` is expected to fail, and so is the tester's case, `two_clocks_of_four_were_a_day_fast_for_15_s`, with both of its releases refused.
To let agreed time fall would revive whatever had expired, and has not been tried. An error of under five minutes can still stretch an expiry by as much.

A second tester twice in some 250 tries saw a sound dispatch refused as `dated_ahead` after a stall of over five minutes, with all clocks stepped to skip the wait. A winner from before the stall had probably followed one from after it, which this fix takes for a standstill. It has no test.

**Since.** It was ended by [a steady clock](../design/a-steady-clock.md).
