# clients-8: `examples/lockout.py` gives up on its own lockout when its node restarts

Found by an independent tester of the clients and connectors.

**How it showed.** In a fleet with a register, the node restarts while the example's signed lockout is pending. The lockout becomes final. The example exits with `not_found`, and leaves the turbine locked out.

**Cause.** `propose` reads the draft again after `tidewatch sign`, and a draft does not outlive its node.

**Fix.** If the draft is gone, the example posts it again under its key. That gives the decision, or a new draft to sign.

**Test.** `clients_cases.example_loses_its_lockout_in_a_restart`.
