# outside7-8: the OPC UA bridge was deaf while it looked through a crowded folder

**How it showed.** An independent tester of other projects' faults put 2,000 variables beside the boolean. A proved turbine stayed safe for 40 s after its `false`.

**Cause.** The look for a neighbour's name sent one request for each sibling, inside the loop that reads the boolean, and before the subscription.

**Fix.** The bridge subscribes first, reads the boolean while it looks, and asks for a hundred siblings in one request.

**Tests.** `false_is_heard_while_the_opcua_bridge_looks_through_a_crowded_folder`.

**Cost.** None was found.
