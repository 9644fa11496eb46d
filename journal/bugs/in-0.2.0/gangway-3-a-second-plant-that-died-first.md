# gangway-3: one plant's `true` hides another that died before it

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/promises.md`: no turbine is safe a minute after its plant falls silent.

**How it showed.** T042 had both bridges. Its OPC UA server said `false`, and died. After 65 s its MQTT controller said `true`, and T042 was safe to board, with no word by hand and no alarm. If the server dies after that `true`, T042 is `plant_silent`, though the controller goes on.

**Cause.** `Watch::said_by_plant` gives a bridge that does not hear its plant the link `Deaf`, as a word by hand does. That link vouches for as long as the bridge reports.

**Fix.** A plant's word carries another bridge's link only while that one hears its plant, or as a word by hand left it. So beside a dead second plant each lockout takes a word by hand. `no_plant_answers_for_another_that_is_unheard_or_says_not_isolated` has the relatives.

**Test.** `isolation_withdrawals.second_plant_is_dead_before_the_word`.
