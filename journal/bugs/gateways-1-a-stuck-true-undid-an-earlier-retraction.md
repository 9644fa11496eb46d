# gateways-1: a stuck `true` undid a retraction from before the lockout

**How it showed.** A turbine's OPC UA boolean was stuck at `true`. An operator said NOT isolated, and the turbine was then locked out. The bridge said `true` for that lockout,
and the turbine was safe to board. A tester found it, on real processes. It is the same if the retraction was made under the lockout before.

**Cause.** The bridge went by the lockout's `retraction`, which is null for one from before the lockout. The order takes a `true` that names the lockout to have been made sure of after it. A boolean names nothing.

**Fix.** Unless it has read a good `false` under this lockout, the bridge reads the order, from where that was when it last read one. Every retraction there must be its own.
If it has read no `false` since it started, or since a fault, the turbine must never have had a retraction. No verdict changes.
A plant that speaks MQTT names the lockout itself, and so speaks after it: that bridge had no such hole.

**Tests.** The cases `opcua_stuck_true_and_a_retraction_before_the_lockout`, `opcua_true_from_the_start_and_a_retraction_before_the_lockout` and `opcua_stuck_true_and_a_retraction_under_the_last_lockout`.
`opcua_retraction_while_the_archive_is_slow` now holds the order back only once the first word has been given, since that word may need it.

**Cost.** If a turbine is isolated first and locked out later, the word waits half a second more, and for the order to be read, which has no index.
If the bridge or the turbine's server restarts between the two, an operator must give the word, or the turbine turn false and true again.
