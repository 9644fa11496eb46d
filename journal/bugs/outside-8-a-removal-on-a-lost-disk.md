# outside-8: a saved removal or deletion did nothing after a lost disk

**How it showed.** Before it had caught up, a node answered 200 to `remove` or `delete` of what it had itself written. The alarm stayed everywhere.
The review of d77cf73 found it.

**Cause.** A removal that finds nothing leaves no trace in a cell.

**Fix.** The author logs eight bytes of hash for each, and applies them to a branch that comes back, as in [observed-3](observed-3-a-write-lost-to-its-own-past.md). The lab no longer excuses such a removal.

**Tests.** `a_removal_or_deletion_before_catching_up_takes_what_the_node_wrote_on_its_lost_disk`, the drawn stories, and the case `right_clock_lost_disk`.

**Cost.** Each segment opens with up to 65,536 hashes, or 262,144 before the node has caught up: 0.5 or 2 MB. Older ones are forgotten.
