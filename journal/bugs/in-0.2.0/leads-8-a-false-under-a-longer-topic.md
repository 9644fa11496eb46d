# leads-8: a NOT isolated at `isolated/T044/state` was dropped

Found by an independent tester of suspected faults.

**How it showed.** The turbine stayed safe for 65 s of it.

**Cause.** All the rest of the topic was taken for the name.

**Fix.** Unless that is a registered name, a `false` is also for each of the bridge's turbines that some levels name. Anything else there only shows that the turbine has a plant.

**Test.** `suspected_losses.not_isolated_under_a_longer_topic`.

**Cost.** A reading of 0 that is published below a turbine's topic retracts it.
