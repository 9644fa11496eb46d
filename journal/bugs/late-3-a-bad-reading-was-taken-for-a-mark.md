# late-3: a bad reading was taken for a mark, and lost its value

**How it showed.** A tester of the fix of [scada-3](scada-3-a-null-wrote-an-old-value-back.md) found it, on real processes. A node lost its disk, and before it had caught up it saved `90` with the quality `bad`, from a source whose clock had gone back.
Every node then showed the lost disk's `0` as `bad`, which nobody had written. Before that fix they showed `90`.

**Cause.** `move_mark` takes every `bad` reading for a null's mark, and gives it the value and time of a lost branch's reading that has a later source time. But a source can give a value of its own with that quality.

**Fix.** A mark [says that it is one](plant-9-a-mark-hid-a-lost-reading.md), and no reading is ever moved.

**Tests.** The case `bad_reading_on_a_new_disk_keeps_its_value`, and `a_bad_reading_is_no_mark`.

**Cost.** A client that writes a value again with the quality `stale` keeps that value. It must send a `mark` to have the last one.
