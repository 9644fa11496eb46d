# leads7-5: a `true` that was not the turbine's own gave a permit

**How it showed.** An independent tester of the manual's warnings gave an OPC UA source a neighbour's boolean (K5), and had a broker say `true` for a turbine that `--turbine` did not name (K73). Both gave permits that said that a plant was heard.

**Cause.** Only a neighbour's string exposed a wrong boolean. The MQTT bridge took a `true` for every turbine of its platform.

**Fix.** A source that is not trusted for a turbine still retracts, and vouches for nothing. An MQTT bridge with `--turbine` trusts only those. A new OPC UA source is trusted once its boolean has turned true under a lone lockout of its turbine, or at once if the folder has no other boolean.
The tester proposed a supervisor's signature on the test. That needs a new kind of decision, and the signer would have only the same evidence.

**Tests.** `true_counts_only_for_a_turbine_that_the_bridge_names`, `new_opcua_source_counts_once_its_boolean_has_followed_its_own_lockout` and `opcua_source_that_was_never_in_use_needs_its_test`.

**Cost.** A new source needs one lockout of its own. A wrong boolean still passes if it happens to turn true during that lockout, as another boolean of the same turbine may.
