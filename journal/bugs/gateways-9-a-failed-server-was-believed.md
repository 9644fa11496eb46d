# gateways-9: a server that said that it had failed was believed

**How it showed.** A turbine's OPC UA server had the state `Failed`. Its readings stayed good, and its `true` stood. A tester suspected it, and a case showed it on real processes.

**Cause.** The bridge read the state only to see that the server answered.

**Fix.** In any state but `Running` and `CommunicationFault`, its readings are stale and its boolean counts as of bad quality. In the second of those, the standard has a server mark each value that it has lost.

**Test.** The case `opcua_server_says_that_it_has_failed`.

**Cost.** Two more reads a second for each turbine's word. While a server answers in such a state, nobody's `true` stands.
