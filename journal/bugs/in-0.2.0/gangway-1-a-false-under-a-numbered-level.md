# gangway-1: a `false` under a numbered level is dropped

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/mqtt.md`: a `false` is found under any topic that has the turbine's name for a level.

**How it showed.** T042's plant said `false` at `isolated/T042/1` for 65 s, beside a `true` at `isolated/T042`. T042 stayed safe to board, with a permit and no alarm. It takes a T421 in the register, at another platform.

**Cause.** Names ignore punctuation, so `T042/1` is T421. `Isolations::hear` in `mqtt/turbines.rs` looks at the levels only if the whole topic names no registered turbine.

**Fix.** A `false` is for every turbine that its topic or any of its levels may mean, unless the topic is spelt exactly as a row of the register.

**Test.** `isolation_withdrawals.false_of_a_numbered_isolator`.

**Cost.** A plant that calls `WF1/T01` by another spelling also retracts this platform's `T01`.
