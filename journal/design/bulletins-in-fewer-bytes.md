# Bulletins in fewer bytes

## The problem

A vessel that [takes its own farm](take-only-what-you-need.md) moved 91 GB of telemetry a month, and has 50 for everything. Most was bulletins: 100 a second, each with whole cells and 64 bytes of signature.
A shared register's cell is mostly tombstones, of 19 bytes each, and some eight authors name each write.

The floor, with every urgent key within 3 s and signed by its author, is 32 bytes of nonce for each bulletin (8 GB), some 12 for each update (6), and 7 for each write that is named (1).

## What was built

- **Edits.** A feed keeps the excerpt that it last sent, and sends the entries that differ. It checks that they give the very bytes, and otherwise sends the cell.
- **A context for each link**, with each member's write that was last named. A tombstone is then 2 bytes, or 7 the first time.
- **Half-aggregated signatures** on the last hop. They are all or nothing, so they begin only 20 s after a subscription, and a reader that loses step subscribes again.
- A node with interests probes as seldom as it audits.

Simulated at 480 by `--bench interests`, with four links to a vessel, one seed each, and no headers. In bytes a second, from one run (seed 13) as each part came into play:

| Into a vessel | Cells | Signatures | GB a month |
|---|---|---|---|
| Before (seed 11, 20 s) | 16,500 | 6,400 | 59.3 |
| Edits and the context, which were not measured apart | 5,350 | 6,500 | 30.7 |
| And half-aggregates | 5,350 | 3,480 | 23.0 |

| A vessel | GB a month in, out | Packets a second in | An alarm's p50, p99 in s |
|---|---|---|---|
| Before (seed 11) | 78.2, 1.4 | 32.6 | 3.0, 5.6 |
| After (seed 13, 45 s) | 37.4, 0.4 | 20.1 | 2.8, 5.2 |

The first run is short, so its cells had fewer tombstones than those of the 91. The probes are the 1.0 GB saved on the way out. The farm's runs are 9.5 GB. The period's patches were 4.7 and still growing, to 5.6 in the last 10 s.
Headers should add 4. Platforms pay 7 GB and 10 signatures a second to pass bulletins on. With four links a vessel is three hops from an author, so its p99 is 0.6 s over a platform's.

## What was not built

| | |
|---|---|
| Leave tombstones out of excerpts | 4 GB. A value whose clock is ahead, or whose replacement is deleted, would show though it is gone. |
| Let `fleet/` keys wait 10 s | 3 GB, and they would pass for live. |
| Name a write by its place alone, and let the reader find its nonce | It has not seen those that were overwritten between two excerpts, and one miss spoils an aggregate. |
| All bulletins from one feed | Under 2 GB. That feed would have to take the whole fleet live. |
| Leave the urgent cells out of a period's patch | About 3 GB, and the next thing to do. The reader must fill them in from just the excerpt that its feed has in mind. |

Those figures are worked out. Urgent updates grow with the fleet, so at 2,000 members bulletins alone would pass the plan.

## What went wrong

Checking a batch is the aggregate's equation, and we first gave it the aggregate's weights. Those don't depend on the scalars, so two spoilt signatures could cancel and be stored as sound.
A batch has random weights, and a test makes that very pair.
