# K10: a node whose disk had failed gave an old reading as current

Shown by an independent tester of load and faults. The fix of [leads-15](leads-15-shown-before-it-was-flushed.md) mends it: a plain read of what can't be flushed gets 503. The case is `overload_and_access.old_reading_on_a_failed_disk`.
