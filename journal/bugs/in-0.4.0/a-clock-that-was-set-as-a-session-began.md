# An OPC UA server's clock that was set as a session began dated every reading wrongly

**How it showed.** `opcua_clock_that_is_put_right` failed once in a full run of the tests on a crowded machine. A new reading was dated an hour back, and was stale.

**Cause.** By reading: the bridge first compared the clocks after it had subscribed. The case sets the server's clock as soon as the first value shows. If that came before the first comparison, the bridge never saw the clock move, and kept the old skew.

**Fix.** The first comparison comes before the subscription. A clock that is set between the opening of the session and that comparison is still missed until the channel is renewed.

**Test.** The same case, unchanged. No test forces the race.
