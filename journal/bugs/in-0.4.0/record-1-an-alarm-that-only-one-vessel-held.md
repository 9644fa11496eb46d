# record-1, K11: an alarm that only a node with interests held was shown as sure, and then lost

**How it showed.** After its author lost its disk, one node showed another value than the fleet, with the same digest and no mark. Two minutes later the value went back. An independent tester who checked records of fleets under faults found it.

**Cause.** The doubt ended when the author's new branch came, and nobody passed an urgent snapshot on.

**Fix.** Such a snapshot is in doubt, is kept, and is passed on. See [the design](../../design/passing-on-an-orphaned-alarm.md).

**Test.** `an_alarm_that_its_author_lost_with_its_disk_is_in_doubt_everywhere_until_it_is_written_again`, `an_alarm_that_came_under_an_aggregate_signature_outlives_its_author_and_its_relay`, `alarm_that_only_a_vessel_had_when_its_author_lost_its_disk_is_shown_everywhere`.

**Cost.** Three kinds of message that 0.4.0 drops, and one kind of record on disk.
