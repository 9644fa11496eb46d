# stress-1: a node whose log was stuck sent no NOT isolated

**Found by** an independent tester of overload and access.

**How it showed.** With standard error on a disk that hung, or in a full pipe, the node stopped. A turbine that was proved dead stayed safe.

**Cause.** Each thread wrote its own lines, the voting thread too.

**Fix.** Lines queue for one thread, in the bridges as well. Past 4,096 they are dropped and counted. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The cases `log_on_the_disk_that_hangs` and `log_that_nobody_reads`.

**Cost.** A kill can lose the last lines.
