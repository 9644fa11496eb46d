# clients-12: a null left its value good

**How it showed.** `{"value": null, "quality": "bad"}` was dropped as malformed, and the last value stayed `good`. A tester of the clients found it by reading.

**Cause.** A null was taken for a field that is missing.

**Fix.** With any quality but good, it gives the last value the quality `bad`, as in Sparkplug and OPC UA.

**Test.** The case `null_of_bad_quality`.

**Cost.** Two reads for each such null. At a node that has not caught up, it [waits](scada-2-a-null-at-a-node-that-had-not-caught-up.md).
