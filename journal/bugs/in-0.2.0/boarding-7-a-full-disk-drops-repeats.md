# boarding-7: a node with a full disk dropped each NOT isolated after the first

**Found by** an independent tester of boarding.

**How it showed.** A proving that named the first was granted, though three more had followed.

**Cause.** The node let its last stand for the rest, since it could not say "isolated" itself. But a proving at any node answers one too.

**Fix.** What can't be saved goes the same way as what can: it is sent, or one that is held stands for it. The wait between them doubles from 1 s to 16 s. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The case `full_disk_drops_a_second_retraction`, and `a_platform_that_can_save_nothing_orders_its_last_repeat_and_few_of_the_rest`. That replaces a test which demanded the fault.

**Cost.** A client that repeats for as long as the disk is bad adds an entry every 16 s for each turbine.
