# audit-5: a lock-off that no node shows

**Found by** an independent tester of the core.

**Promise.** A command that fails says whether anything was proposed, or how to find out. A failed disk costs no right answer.

**How it showed.** The flush of Ada's lock-off failed. The command told her to see `pending` and `log` at a live node. All four were live, and none listed it, not even its own. So she could go back up, with her lock on. Once the disk was sound the node started afresh, and her lock came off. It also showed once with no cut.

**Cause.** The record was written and only its flush failed, so the next start finds it and sends it. Until then `Node::pending` leaves out what is unflushed, though a second try is refused as `already_pending`. The message gives the draft's id, and not the proposal's.

**Fix.** `Node::in_doubt` has the node's own proposals whose flush has failed, or has hung for 10 s. `/v1/pending` lists them with a `detail` that says so. By id or key the answer is 503 `disk_failed`, since a record would be taken for saved and a 404 for never. The command and the console now say to look at the same node: one that is dead or cut off hides a saved proposal from the others in the same way.

**Test.** `alarms_on_bad_disks.lock_off_that_no_node_shows_is_granted_later`, `a_proposal_whose_flush_fails_or_hangs_is_in_doubt_until_it_is_saved`.

**Cost.** It is shown, but can't be withdrawn until the disk is sound. To drop it at the next start was no option: that start can't tell it from one that was confirmed.
