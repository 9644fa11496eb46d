# audit-5: a lock-off that no node shows

**Found by** an independent tester of the core.

**Promise.** A command that fails says whether anything was proposed, or how to find out. A failed disk costs no right answer.

**How it showed.** The flush of Ada's lock-off failed. The command told her to see `pending` and `log` at a live node. All four were live, and none listed it, not even its own. So she could go back up, with her lock on. Once the disk was sound the node started afresh, and her lock came off. It also showed once with no cut.

**Cause.** The record was written and only its flush failed, so the next start finds it and sends it. Until then `Node::pending` leaves out what is unflushed, though a second try is refused as `already_pending`. The message gives the draft's id, and not the proposal's.

**Open.**

**Test.** `audit_cases.lock_off_that_no_node_shows_is_granted_later`.
