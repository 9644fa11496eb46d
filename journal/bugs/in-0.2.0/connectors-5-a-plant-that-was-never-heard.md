# connectors-5: a named turbine stayed safe though its plant was never heard

Found by an independent tester of the clients and connectors.

**How it showed.** A `--turbine` that needs no word was safe after 90 s of nothing.

**Cause.** With no word there was no date, and the node read a missing `quiet_s` as 0.

**Fix.** Each connection has a `quiet_s`. It counts from the bridge's start for a named turbine, from the plant's last word once it has been heard, and otherwise from the last probe.

**Test.** `connectors_cases.plant_that_was_never_heard`, and `silence_counts_for_a_turbine_that_is_named_or_was_once_heard`.

**Cost.** A named turbine with no plant turns `unknown`, as the guide always said.
