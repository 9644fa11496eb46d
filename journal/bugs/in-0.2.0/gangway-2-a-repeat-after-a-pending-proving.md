# gangway-2: a plant's repeats do not end a proving that is pending elsewhere

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/locks.md`: any later NOT isolated ends a proving.

**How it showed.** A proving was pending at a cut-off node. The plant said `false` to its live platform for 30 s more, and was then silent for 45 s. After the cut the proving was granted, and the turbine was safe to board. If the first of those words is no repeat, the proving is `superseded`.

**Cause.** `Debt::weigh_repeats` drops a repeat once the order shows the bar, as if to order it would change nothing. But it would move the retraction that a proving on its way must name. A bridge holds its plant's last `false` against a proving for only 30 s.

**Fix.** Once a plant that has repeated its `false` is silent for 20 s, or its bridge stops, its last word is ordered after all. No proving from before that word names that retraction. A `true` that counts makes this needless.

**Test.** `isolation_withdrawals.plant_says_not_isolated_while_a_proving_is_pending`. Also `a_plants_last_repeat_is_ordered_once_it_falls_silent_or_its_bridge_stops`.

**Cost.** One more retraction whenever a running plant falls silent. A proving that is asked for within those 20 s must be asked for again.
