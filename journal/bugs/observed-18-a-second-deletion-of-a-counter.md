# observed-18: adds that a saved deletion had seen came back

**How it showed.** Two members deleted a counter. Its writer got only the second deletion, and added. Its earlier adds then stood again, for good.
The drawn stories of `replication/model.rs` found it.

**Cause.** The second left no tombstone, since the first had.

**Fix.** A deletion leaves its own tombstone for a counter. Insertions need none, since theirs still hold when the first arrives.

**Tests.** Seed 4754 of the drawn stories in `replication/model.rs`, which always play it.

**Cost.** A tombstone for each writer, when a counter is deleted twice.
