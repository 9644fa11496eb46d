# edges-28: a waiting null marked a later reading, and a refused one cancelled it

**How it showed.** A null waited for its key to have a value. Another node or client then wrote a good one, and the bridge marked it bad. And a reading that the node refused ended the wait, so a dead sensor stayed good. A tester of the bridges found it, on real processes.
The first came with the fix of [edges-23](edges-23-a-mark-that-was-never-written.md).

**Cause.** A waiting null had no date, and was dropped when a reading was heard.

**Fix.** It is dated by the node's clock, keeps its age when that is put right, and marks nothing that was written later. Only an update that is saved ends it.

**Tests.** The cases `waiting_null_marks_another_nodes_later_reading`, `waiting_null_marks_another_clients_later_reading` and `refused_reading_cancels_a_waiting_null`, and `a_null_keeps_its_age_when_the_nodes_clock_is_put_right`.

**Cost.** A date for each in the notes. Which came first is judged by two clocks if another node or a lost disk wrote the value.
