# outside7-9: a bridge never reached a host whose first address was dead

**How it showed.** An independent tester of other projects' faults gave the broker's name two addresses, of which the first dropped packets. A proved turbine stayed safe while its plant said `false`.

**Cause.** One wait of 5 s covered all addresses. The OPC UA bridge dialled in the same way, in two places.

**Fix.** Every connection of both bridges goes through `dial`, which starts on the next address after 250 ms.

**Tests.** `broker_is_reached_at_its_second_address` and `opcua_server_is_reached_at_its_second_address`.

**Cost.** If the broker's name has several addresses, each state topic takes three open files in place of one.
