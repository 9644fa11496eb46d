# gangway-12: a checker that is left open keeps a permit young

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/locks.md`: *Check a permit* calls it too old to board on five minutes after it was granted.

**How it showed.** With the phone's clock an hour on, the page still said "The fleet granted this 3 s ago". Nor did it change when the permit's proving lapsed.

**Cause.** `check.js` works out its verdict once, and words it relative to the present.

**Fix.** It judges the permit again every second.

**Test.** `isolation_withdrawals.checker_that_is_left_open_keeps_a_permit_young`.
