# connectors-21: after one broken connection the MQTT bridge never probed

Found by an independent tester of the clients and connectors.

**How it showed.** With a connection that broke as it subscribed, and a broker that was never quiet, repeats of `false` ended no proving and no `true` was taken.

**Cause.** Probing was switched off for the whole of the next connection, and a `false` needed a date.

**Fix.** The next connection only puts its first probe off, by 2 s, doubling to 5 minutes. A `false` needs no date.

**Test.** `connectors_cases.false_after_a_proving_with_no_probes` and `true_with_no_probes`.

**Cost.** None.
