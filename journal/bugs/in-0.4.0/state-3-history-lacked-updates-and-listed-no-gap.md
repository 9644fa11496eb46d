# state-3, record-2, record-4, K24: history, exports and the muster took silence for proof

**How it showed.** 108 of 10,318 answers lacked saved updates and listed no gap, after a short cut or pause. A slow flush or a slow relay did the same to adjoining exports, and the muster showed people in old places. An independent tester of observed state, and one who checked records of fleets under faults, found it.

**Cause.** A node counted as level with an author while it had a route and no unmet claim.

**Fix.** A span is covered only by a batch that is dated past it, or by the author's signed head, which also names the batches that are being flushed. See [the design](../../design/one-function-for-every-read.md).

**Test.** `every_read_during_drawn_faults_has_each_saved_update_or_names_its_author`, `adjoining_exports_account_for_a_write_on_a_slow_disk`, `adjoining_exports_account_for_a_write_behind_a_relay`.

**Cost.** A history that reaches the present waits a round trip to its author. An author that has started and is not yet live is `absent`.
