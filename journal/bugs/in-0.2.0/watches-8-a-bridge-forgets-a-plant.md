# watches-8. A bridge that restarts forgets that a turbine has a plant

**Found by** an independent tester of the watches and the bar.

**How it showed.** T044 is in `plants`. Its plant speaks and then dies, and its bridge, which has no `--turbine`, is restarted. After one word by
hand, the next lockout is safe with no word. With no restart it is `unknown`. 0.2.0 has no such setting.

**Cause.** `Topic::plant_since` is only in memory. Without it the bridge reports the broker's `quiet_s`, which the node can't tell from a plant's.

**Fix.** The node names its `plants` to its bridges, and the MQTT bridge notes on disk each plant that it has heard. Their silence counts from its start.

**Test.** `isolation_coverage.restarted_bridge_forgets_that_there_is_a_plant`. Also `brokers.plant_that_an_earlier_start_heard`.

**Cost.** A plant that is taken away for good must be taken out of the bridge's file `*.plants`.
