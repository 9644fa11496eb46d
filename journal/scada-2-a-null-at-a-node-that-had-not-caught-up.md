# scada-2: a null was dropped while its node had not caught up

**How it showed.** A node restarted in a cut, and a sensor said `0` and then that it was down. After the cut the fleet showed `0` as `good`. A tester of the bridges' fixes found it.

**Cause.** A null writes the last value again, and was dropped if the node could not tell which that was.

**Fix.** It waits in the bridge until the node can, unless a reading of its key comes first.

**Test.** The case `null_while_the_node_catches_up`.

**Cost.** One more read for each null, and one for each batch while any waits.

**What is left.** It waits in memory, so a bridge that restarts meanwhile loses it. It would have to be kept in the notes, which has not been tried. The case `null_while_the_node_catches_up_and_the_bridge_restarts` is expected to fail.
