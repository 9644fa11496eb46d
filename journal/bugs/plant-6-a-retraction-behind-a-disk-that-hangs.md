# plant-6: a retraction waited for a disk that hung

**How it showed.** A node's flushes hung, and its plant said `false` for two turbines. The rest of the fleet called both safe to board, and the bridge's own topic said so of the second. A tester of the bridges' fixes found it.

**Cause.** The node sent a retraction only once its flush had ended or failed. The bridge waited for the node's answer, and meanwhile heard nothing.

**Fix.** The node sends a retraction when it is signed, and acknowledges it once it is flushed. The bridge stops saying "safe" as it hears `false`.
It waits half a second for an answer, and then listens on while a thread waits. Another thread counts what it drops, since that is a write too.

**Tests.** The case `disk_hangs`, and `a_retraction_is_ordered_while_its_flush_hangs`.

**Cost.** A short-lived thread for each word.
