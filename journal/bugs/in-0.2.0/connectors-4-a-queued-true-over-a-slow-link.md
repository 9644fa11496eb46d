# connectors-4: over a slow link a dead plant's queued `true` gave the word

Found by an independent tester of the clients and connectors.

**How it showed.** With 350 ms to the broker each way, 600 queued words of a dead plant made its turbine safe.

**Cause.** Half a second of quiet was taken for the end of the queue.

**Fix.** Only a probe dates a message.

**Test.** `connectors_cases.queued_trues_over_a_slow_link`, also in MQTT 3.1.1, and `a_true_from_before_the_probe_never_counts_and_a_false_always_does`.

**Cost.** A broker that denies the probes, against the guide, now gives no `true`. The bridge logs that. It sends two probes a second.
