# bridges-3: after a missed Sparkplug birth, one metric's values were saved under another's key

**How it showed.** A tester's edge node was born again with its aliases moved, and the birth was lost, or too large. A gas reading was then saved as the rotor's speed, and good.

**Cause.** A gap in `seq` asked for a birth, but the old aliases were used meanwhile. A birth that could not be read did not end the life before it.

**Fix.** After a gap the bridge forgets the edge node's life and marks its values stale. A birth or death that can't be read ends the life of that edge node or device. A message that came but could not be read is no gap,
so one oversized device does not silence the others.

**Tests.** The cases `sparkplug_old_aliases_after_a_lost_birth` and `sparkplug_old_aliases_after_a_large_birth`, and `no_alias_is_trusted_after_a_gap` and the test after it.

**Cost.** Data between a gap and the next birth is dropped and counted, but for devices that are born after the gap (window-3). An edge node that answers no rebirth stays stale.

**What is left.** A lost birth leaves no gap if the next `seq` happens to be the one that was due, as when two births come in a row. Data says nothing else of its life, so no host can tell. The case `sparkplug_lost_birth_that_leaves_no_gap` shows it.

It is now bounded. An edge node whose data comes by alias is asked for a birth every hour, at any gap in its group, and when an alias comes with another type. To confirm each datum by a birth would not end the doubt, since the same loss may follow that birth.
