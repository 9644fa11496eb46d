# K35 (steward-4): a node behind a filter never took up its new key

**Found by** an independent tester of the stewards' tools.

The switch needed a dial from a second port, whose answers the filter dropped. It is the fault of [links-5](links-5-carried-platform-gets-a-new-key.md), and has its fix.

**Test.** `restores.a_key_is_switched_with_one_udp_port_open`.
