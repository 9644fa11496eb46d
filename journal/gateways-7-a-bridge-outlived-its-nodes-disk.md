# gateways-7: a bridge that outlived its node's disk left old values good

**How it showed.** A tester's rotor went from 0 to 14.5 during a cut. The node then came back on a backup or an empty disk, beside a bridge that had run all along. Every node showed 0, good, until the plant next spoke. It was so for `--map`, Sparkplug and OPC UA.

**Cause.** What no neighbour has is lost with a disk. A source reports only changes, and the bridge neither noticed the node's start nor kept what it had sent.

**Fix.** The node's status has a `start`. A bridge remembers the last update that was saved of each key and element (`bridge/sent.rs`). When a new start has caught up, it reads those keys, and sends again each for which the node has something else, from no later.
So a plain restart writes nothing, and nothing that another client has written since is undone. To ask for a new session instead would not have served `--map`, and would have made everything stale at each restart.

**What it does not bring back.** The updates before the last, and anything if the bridge is restarted too: `--map` then has only its readings' ages. Nor a `fleet/` key that another member wrote last, whose time is by another clock.
For `--map`, a missing key looks like a deleted one, and a set that has been written since hides its loss. A missing key or element is sent only if an earlier update is seen to be lost.
That is open, and `first_alarm_is_all_that_a_lost_disk_had` is expected to fail. To send all that is missing would bring back, at each plain restart, what an operator had deleted.

**Test.** The cases `bridge_outlives_a_restore`, `sparkplug_outlives_its_nodes_disk`, `opcua_outlives_a_restore` and `opcua_outlives_its_nodes_disk`, and `control_a_restart_brings_back_nothing_that_others_have_changed`.

**Cost.** For each source, up to 64 MB, a status a second, and a read of its keys after each start of the node. A deleted key of a living Sparkplug or OPC UA source comes back at such a start, as it does in a new session.
