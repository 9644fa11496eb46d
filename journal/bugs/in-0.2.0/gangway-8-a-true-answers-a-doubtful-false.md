# gangway-8: an OPC UA `true` answers a doubtful `false`

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/opcua.md`: a `true` answers a retraction only if the bridge read a good `false` at or after it.

**How it showed.** The variable was `false` with `UncertainSensorNotAccurate`, and then `true`. The turbine was safe to board again. It stays barred only if the bridge has never read a good `false`.

**Cause.** `Variable::answered` outlasts the word that it served, and moves on to each later retraction of the bridge's own.

**Open.**

**Test.** `gangway_cases.true_answers_a_doubtful_false`.
