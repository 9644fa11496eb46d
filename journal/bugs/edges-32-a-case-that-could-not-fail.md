# edges-32: the case of edges-22 could not fail

**How it showed.** `turbine_with_a_hash_in_its_name` held with a bridge that exited at every start. A tester of the bridges found it.

**Cause.** It asked only that the turbine turn unsafe, which the node sees to when a bridge is dead.

**Fix.** It asks for the plant's own retraction, and for a bridge that still runs.

**Test.** With a stand-in for the bridge that exits as it did before [edges-22](edges-22-a-name-that-fits-no-topic.md), the old case holds and the new one fails.

**Cost.** None.
