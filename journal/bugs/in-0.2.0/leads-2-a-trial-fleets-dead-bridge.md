# leads-2. With no register, a dead bridge was not missed

Found by an independent tester of earlier suspicions.

**How it showed.** The turbine that it had named stayed `not_needed`.

**Cause.** Only the register or a word gave a member a duty.

**Fix.** A member claims in its signs the turbines that its bridges have named, and readers then need it to stand by them. A claim is not in the order, so a reader that has had no sign of that member since its own start does not know of it. See [watches](../../design/safe-needs-a-watch.md).

**Test.** The cases `trial_fleet_ignores_a_dead_bridge` and `with_no_register_a_dark_node_is_missed_for_the_turbines_that_its_bridge_names`.

**Cost.** Such a member signs all the time.
