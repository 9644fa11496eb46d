# tally-1: the simulator counted as saved a batch that never was

**How it showed.** `swarm 20001000797 --liars`, and about one seed in 300, said that a host counted one batch fewer than it had saved.

**Cause.** The audit's. The host took a batch on a full disk, with receipt 1, and never answered it. A later start signed a batch of its own, also with receipt 1, before any client wrote.
The audit forgot an earlier start's receipts only at a client's next write, so it credited the lost batch. The program keeps its waiting clients for one start only.

**Fix.** The audit forgets them at a save too.
