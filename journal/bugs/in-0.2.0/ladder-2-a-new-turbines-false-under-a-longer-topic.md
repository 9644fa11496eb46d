# ladder-2: a `false` under a longer topic is lost if the bridge does not yet know its turbine

**Found by** an independent tester of the clients, the connectors and the console.

**Promise.** `docs/mqtt.md`: a `false` is found under any topic that has the turbine's name for a level, and a retained one retracts.

**How it showed.** A plant retained `false` at `isolated/T045/state`, and the register was then given T045, which needs no word. It was safe to board, with a permit and no alarm, while the broker still held that `false`. At `isolated/T045` it is retracted. In one further run, T045 was added while its platform was cut off, and the plant said `false` once, unretained. It ended safe too, with `unheeded`.

**Cause.** Levels are matched only as a message comes, against the turbines that the bridge has then. This one is kept as a stranger named `T045/state`. When T045 is added, `plant_of` in `mqtt/turbines.rs` takes over only the words of strangers with the same name.

**Fix.** When the bridge first has a turbine, it owes for it if any stranger's topic that has its name for a level has said `false`. That goes for the strangers in its notes at a start too.
The case then showed that such a `false` stayed the plant's last word after its topic was cleared, and retracted every word by hand. An empty message there is now a gap, as at the plain topic.

**Cost.** A `false` under such a topic retracts once however old it is, as a stranger's under the plain name does.

**Test.** `isolation_topics.retained_false_of_a_new_turbine_under_a_longer_topic`.
