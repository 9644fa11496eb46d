# gateways-7: a bridge that outlived its node's disk left old values good (open)

**How it showed.** A tester's rotor went from 0 to 14.5 during a cut. The node then came back on a backup or an empty disk, beside a bridge that had run all along. Every node showed 0, good, until the plant next spoke. It was so for `--map`, Sparkplug and OPC UA.

**Cause.** What no neighbour has is lost with a disk. A source reports only changes, and the bridge neither noticed the node's start nor kept what it had sent.

**What was tried.** In 4079d07e a bridge remembered the last update of each key. After each start of its node it sent again those for which the node had something else, from no later.
That went by wall clocks, and so undid other clients' saved writes: see [probe-1](probe-1-a-bridge-undid-later-writes.md). That is worse than this bug, so it was undone.

**What is left to try.** Deciding what was lost by the numbers of the node's updates, which a writer is not told today.

**Tests.** The cases `bridge_outlives_a_restore`, `sparkplug_outlives_its_nodes_disk`, `opcua_outlives_a_restore`, `opcua_outlives_its_nodes_disk` and `first_alarm_is_all_that_a_lost_disk_had` are expected to fail.
