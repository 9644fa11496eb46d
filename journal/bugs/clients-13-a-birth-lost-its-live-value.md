# clients-13: a Sparkplug birth lost its live value

**How it showed.** A birth gave a metric's live value and then a historical one. The historical one stood, as `bad`. A tester of the clients found it by reading.

**Cause.** Each mention in a birth declared the metric afresh.

**Fix.** A historical value declares only a metric that is not yet declared.

**Test.** `a_births_live_value_stands_though_history_follows_it`.

**Cost.** None.
