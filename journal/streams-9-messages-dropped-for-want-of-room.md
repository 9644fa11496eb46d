# streams-9: messages dropped for want of room

**How it showed.** With its share full, the MQTT bridge acknowledged and dropped an alarm, and could not count that either.

**Cause.** 409 `full` was taken for the message's fault.

**Fix.** A mapped message waits for room, unacknowledged. An `insert` into a set that is itself full is still dropped and counted,
since the removals that would make room are behind it. Sparkplug and OPC UA have no lasting queue, so waiting would lose more than
it saved: they drop and count. A count that finds no room goes with the next messages.

**Tests.** The case `readings_past_the_bridges_share`, and `a_set_that_is_full_holds_up_no_removal_behind_it`.

**Cost.** While one message waits, so do all behind it, until someone deletes keys. A publisher that makes up topics without end
can cause that.
