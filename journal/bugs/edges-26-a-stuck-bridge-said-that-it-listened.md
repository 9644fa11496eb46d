# edges-26: a bridge that was stuck said that it listened

**How it showed.** Nobody read a bridge's log, and the thread that hears the plant hung on writing to it. The plant's `false` went unheard, and the node never took the word back. A tester of the bridges found it, on real processes.

**Cause.** The heartbeat of [edges-20](edges-20-a-silent-plant-stayed-isolated.md#a-dead-bridge) came from a thread of its own.

**Fix.** It names only the turbines whose listeners have come round in the last 2 s, or 15 s while they try to connect.

**Test.** The case `bridge_is_stuck_on_its_log`.

**Cost.** None. A stuck bridge is given up on 2 s later than a dead one.

## A wait for the archive

To tell whose a retraction was, the OPC UA bridge read the order on that same thread, and was deaf for up to 20 s at a time. It now asks on another (`opcua_retraction_while_the_archive_is_slow`).
