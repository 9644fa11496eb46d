# check-9: a node with an empty disk and an unset clock turns a lockout away

**How it shows.** The outside check, with a register and seed 585463533 on f01d920b, asked a cut-off new machine with a slow clock for a lockout, and got 503 (C5, D17). The run's other 228 checks held.

**Cause.** The fix of [sentry-3](sentry-3-a-lockout-dated-by-an-unset-clock.md).

**Why that is kept.** Without it the lockout is confirmed as saved, and may be refused when the cut ends, which is worse than being told at once. A client that gave the draft's date would mend both. That has not been tried.

**Test.** The case `a_lockout_is_taken_on_an_empty_disk_with_an_unset_clock` is expected to fail.

**Since.** It was ended by [a change of design](../design/a-lost-disk-waits.md).
