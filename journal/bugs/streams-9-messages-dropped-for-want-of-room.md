# streams-9: messages dropped for want of room

**How it showed.** With its share full, the MQTT bridge acknowledged and dropped an alarm, and could not count that either. The review of d77cf73 found it.

**Cause.** 409 `full` was taken for the message's fault.

**Fix.** A mapped message waits for room, unacknowledged. An `insert` into a set that is itself full waits [on the bridge's disk](streams-13-an-insert-into-a-full-set.md),
since the removals that would make room are behind it. Sparkplug and OPC UA have no lasting queue, so waiting would lose more than
it saved. Their readings with no room are set aside in the bridge, in order, while other keys go on. Past 32 MB they wait too. A bridge that
is killed loses those, as it loses all that such a source sends while it is away, and is given the current values again. A count that finds no room goes with the next messages.

**Tests.** The cases `readings_past_the_bridges_share` and `sparkplug_past_the_bridges_share`, and `a_set_that_is_full_holds_up_no_removal_behind_it`.

**Cost.** While one message waits, so do all behind it, until someone deletes keys. A publisher that makes up topics without end
can cause that.
