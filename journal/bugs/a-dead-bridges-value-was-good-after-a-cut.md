# A dead bridge's value was good again after a cut

**How it showed.** By reading, and then on four real processes, at the first try. A platform was cut off and its bridge killed. When the cut ended a minute later, all three other nodes showed its value as good.

**Cause.** A list of sessions was believed as soon as its author was heard. That takes one link or one round, and the new list comes later, with all else that the author wrote meanwhile.

**Fix.** A reader also believes no list of an author that it has not been level with for 30 s. History already kept track of that, for its gaps. A pause of the reader now counts as losing its routes, there too.

The rule then moved below the I/O line, so that the simulator could play it. That at once found another: a node that had been down believed its own old list for the 3 s that it allows for saving a new one.
That time now counts from when each session last went on.

**Tests.** The case `value_of_a_bridge_that_died_in_a_cut`, `lagging.rs`, and `no_value_is_good_on_silence_under_drawn_faults`.

**Cost.** A living bridge's values stay stale for one patience after a cut, about 15 s among 480 by the formula. A reader that is always behind shows them as stale throughout.

**What was left.** Level means that no neighbour claims more. If none had the update, the old list was believed. [Signs now date the list](../design/signs-date-the-list-of-sessions.md).
