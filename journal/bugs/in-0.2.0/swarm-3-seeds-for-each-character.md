# swarm-3: fresh seeds for each character of liar

The goal was 500 for each of the 43 characters, which is some 20 hours of one core. **It was not reached.** All is simulated, by `swarm FIRST --count N --liars CHARACTER`. Not every seed draws a liar.

| Code | Seeds | For each character | Failed |
|---|---|---|---|
| af10e6cf | 1,650, from 530000010000 | 50 for the first 33, and none for the rest | 16 as in [swarm-1](swarm-1-the-audit-knew-no-proving-that-was-done.md), and [swarm-2](swarm-2-a-founder-with-a-new-key-before-its-first-start.md) |
| 54f95611 | 1,140, from 531000010000 | 24 to 48, for all | One, below |

**Seed 531000200002 with `garbage`** did not settle. Its story left one of four members with a dead dish, and then emptied the disk of its only carrier and kept that dark.
No quorum was connected, so nothing was promised. The simulator should not have asked for progress, and that is not mended.
