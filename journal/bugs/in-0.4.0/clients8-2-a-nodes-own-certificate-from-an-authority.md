# clients8-2: a node's own certificate could be trusted only if it was self-signed

**How it showed.** The guide to HTTPS has `TIDEWATCH_CA` name the node's own certificate. If an authority had issued that certificate, the bridge logged `UnknownIssuer` for ever, and a turbine that was proved dead got permits while its plant said `false`. An independent tester of the clients found it.

**Cause.** The verifier took a given certificate only after the one error that a self-signed certificate causes.

**Fix.** For a certificate that was given, only the name is checked, whatever its chain.

**Test.** `certificate_trust.bridge_that_is_given_the_nodes_own_certificate_carries_a_false`, and `certificate_trust.command_refuses_another_certificate_another_name_and_an_expired_one`.

**Cost.** None.
