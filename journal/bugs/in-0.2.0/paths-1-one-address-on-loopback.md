# One address on loopback turned off every node's LANs

**Found by** an independent tester of the core, by reading. It was not shown on real processes.

**Cause.** Any such address in the genesis made the fleet a trial on one machine, which watches no interface. In a later roster it let liars aim dials at each node's loopback.
As a landmark, it also made the loopback interface seem to lead to the fleet.

**Fix.** It takes most of the addresses, and a loopback or wildcard address is no landmark.

**Test.** `one_address_on_loopback_does_not_make_a_trial_fleet`. The landmarks have none.
