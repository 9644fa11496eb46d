# observed-19: a deletion on an empty disk, and then a new key, brought back an old value

**How it showed.** A register showed what a key before the last had written, though that had been replaced and then deleted. The drawn stories of `replication/model.rs` found it.

**Cause.** Only what was noted under the present key was applied to a branch that came back.

**Fix.** What was noted under that branch's own key, or any later one, is applied.

**Tests.** Seed 5034 of the drawn stories in `replication/model.rs`, which always play it.

**Cost.** None.
