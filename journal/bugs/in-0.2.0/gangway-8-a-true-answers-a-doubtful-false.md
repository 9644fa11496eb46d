# gangway-8: an OPC UA `true` answers a doubtful `false`

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/opcua.md`: a `true` answers a retraction only if the bridge read a good `false` at or after it.

**How it showed.** The variable was `false` with `UncertainSensorNotAccurate`, and then `true`. The turbine was safe to board again. It stays barred only if the bridge has never read a good `false`.

**Cause.** `Variable::answered` outlasts the word that it served, and moves on to each later retraction of the bridge's own.

**Fix.** A doubtful `false` ends what an earlier good one showed, unless the variable has been false all the time since. That goes for one from the subscription too.

**Test.** `isolation_withdrawals.true_answers_a_doubtful_false`. Also `a_variables_true_answers_no_retraction_of_a_doubtful_false`.

**Cost.** Such a turbine takes a good `false` and a `true`, or an operator's word.
