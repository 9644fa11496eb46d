# scada-2: a null was dropped while its node had not caught up

**How it showed.** A node restarted in a cut, and a sensor said `0` and then that it was down. After the cut the fleet showed `0` as `good`. A tester of the bridges' fixes found it.

**Cause.** A null writes the last value again, and was dropped if the node could not tell which that was.

**Fix.** It waits in the bridge until the node can, unless a reading of its key comes first. At first it waited in memory, and a restart lost it. It is now flushed to the notes before it is acknowledged.

**Tests.** The cases `null_while_the_node_catches_up` and `null_while_the_node_catches_up_and_the_bridge_restarts`.

**Cost.** Two reads for each null, one for each batch while any waits, and a file in the notes.
