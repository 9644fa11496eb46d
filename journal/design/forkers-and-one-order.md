# Did forkers ever make two orders?

**The question.** One real run of `forkers` [broke the lab's check `one order`](real-weather-at-480.md), and its record was lost. It had 480 nodes, the seed 2821823402 and the commit 05e4e281, on 32 cores of a host that was stealing some. Were there two orders, or had nodes only ended behind?

**What the check counted.** It had seven clauses. Five are of safety: two entries at one position, one entry at two, a stream that skips, two hashes at one position, and a running node that goes back.
The other two fail for any fleet that has not settled when the run ends: a node that ends behind, and a position that no node will show. That run had not settled, so it was all but bound to break the check, with one order or with two.

## The runs

All are of release 0.4.0 (21741ac6), as real processes, on that seed. The fleet started on six cores of a crowded machine. From the first fork, the kernel's CPU affinity held all its nodes to one or two of them. A third of the nodes, less one, forked.

| Nodes | Cores | Share of a core that a node got | p99 to final | Settled | `one order`, as it was | Entries streamed by honest nodes | Their statuses | Positions with two entries or two hashes |
|---|---|---|---|---|---|---|---|---|
| 120 | 2 | 0.017 | 174 s | After 67 s | Held | 39,673 | 13,619 | 0 |
| 160 | 2 | 0.013 | 394 s | After 282 s | Held | 49,692 | 36,484 | 0 |
| 120 | 1 | 0.010 | Over 485 s | No | **Broken 81 times** | 36,772 | 25,649 | 0 |
| 200 | 2 | 0.01 at most | Over 560 s | No | **Broken 134 times** | 21,462 | 55,905 | 0 |

The last two runs broke the same three checks as the lost run, among others. The last is invalid for its figures, since the load lagged. A script that shares no code with the lab counted the last three columns.

- **Every breach of `one order` was a node that ended behind,** one for each honest node. At 120 nodes they ended at positions 163, 217 and 271, and the order reached 407 while the lab asked its last questions. At 200 they ended at 87 and 97, and it reached 146.
- At least 79 honest nodes had reported each of those positions, all with one hash. No node stopped for having diverged.
- `answers are kept` broke once at 120 nodes, for a node that had yet to tell its client. At 200 it broke for 276 saved proposals that were not ordered, and each node still had at least as many pending as it had unordered.

## The answer

**On that seed, starved until it collapses, the fleet had one order, and nodes only ended behind.** That reproduces the lost run's symptoms with no split.

It does not show what the lost run held. That was another commit, at 480 nodes, and real processes never replay. A fleet of 200 also takes none of the paths that are only for larger fleets.
Another run at 480 could not recover that record either, so we did not make one. That forkers under a third can't make two orders rests on [the proof](../../docs/design/safety.md) and the model, and these runs found nothing against it.

**The stall is real, and is open.** With 0.017 of a core each, no node was live for two minutes, until the forkers were killed. A real gateway has about 0.06.

## What changed

The lab now has a check `no node ends behind`, and `one order` has only the clauses of safety. On the record of the third run, the new lab says `no node ends behind (81)`, and `one order` holds.
A run that breaks a promise also keeps its record under a name that no later run replaces.
