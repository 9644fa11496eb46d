# week-20: a new volume is not empty

**Found by** an independent tester of a first week's use.

**How it showed.** `new node` refused a new volume.

**Cause.** It holds `lost+found`.

**Fix.** That name is passed over.

**Test.** `first_week.a_node_is_made_on_a_volume_of_its_own`.

**Cost.** None.
