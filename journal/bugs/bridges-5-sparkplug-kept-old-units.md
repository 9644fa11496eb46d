# bridges-5: the Sparkplug bridge showed 5 MW as 5 kW

**How it showed.** A tester's metric was null at a birth that changed its unit, and its later values kept the old one. So did those of a birth with no unit. [feeds-5](feeds-5-what-an-opc-ua-server-says-beside-a-value.md) was the same in OPC UA.

**Cause.** A unit was saved only from the message that had the value, and data does not repeat it.

**Fix.** The birth's unit, or the lack of one, goes with every value. A null at a birth marks the node's last value bad.

**Tests.** The cases `sparkplug_unit_*` and `sparkplug_first_unit_of_a_metric_that_is_null_at_birth`.

**Cost.** A unit that someone gave the key by hand is taken away.
