# ladder-1: with a slip in `plants`, one word by hand serves for every later lockout

**Found by** an independent tester of the clients, the connectors and the console.

**Promise.** `docs/locks.md`: if `plants` has a name that the register does not give the platform, all its turbines need a word. No slip in a setting may make a turbine need less.

**How it showed.** `plants = ["TO44"]` was meant for T044, whose plant never spoke. An MQTT bridge ran with no `--turbine`. The operator gave the word for one lockout. The next lockout had none, and was safe to board with a permit. With `T044` in the line it is `unknown`. `doctor` does fail meanwhile.

**Cause**, from reading the code. The cure of shift-2 counts the strays only in the node. `api/for_bridges.rs` gives the bridge the names as they were typed, so it expects no plant for T044, and reports that as heard. A word by hand then leaves a lasting link that holds.

**Fix.** While there are strays, the node tells its bridges `*` as well, so they expect a plant for every turbine.

**Test.** `isolation_topics.slip_in_plants_beside_a_bridge`.
