# leads-15: updates that a second node had shown were lost if it was killed at once

Found by an independent tester of the earlier testers' leads.

**How it showed.** In a cut a vessel showed a count of 5. It was killed with the author, and came back with 1. It is K9.

**Cause.** What was received waited a second for its flush, and was shown meanwhile.

**Fix.** A read or a stream has what it shows flushed, and waits for that. See [the design](../../design/kept-before-it-is-shown.md).

**Test.** The case `suspected_losses.update_that_a_second_node_showed_is_lost`, and `replication/showing.rs`.

**Cost.** More flushes while somebody reads, which the design has measured. A node whose disk has failed refuses plain reads of what it could not flush.
