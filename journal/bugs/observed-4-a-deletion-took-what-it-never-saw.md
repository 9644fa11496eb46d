# observed-4: a deletion took insertions and adds that it never saw

**How it showed.** What a dark vessel held of a lost disk was hidden for good by a deletion of the new disk's writes. The review of d77cf73 found it.

**Cause.** A joined cell has one last write, and a tombstone for that deleted both branches' parts.

**Fix.** A cell is deleted only when all its writes are named. A total that a join brings from another branch remembers that branch's last write,
and stands or falls with it. A tag for every stream's total would make a deletion grow with every restart in the fleet.

**Tests.** `a_deletion_leaves_an_insertion_that_it_never_saw_though_the_inserter_lost_its_disk`, `…_an_add_…`, and the drawn stories.

**Cost.** A new form of cell, for joined counters only.
