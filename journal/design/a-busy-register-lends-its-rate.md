# A shared register lends its rate

The limit is gone: [a crowd now outranks by date](a-crowd-outranks-by-date.md).

**The problem.** At 480 under the standard load, some 200 updates in a million were not saved ([the runs](0.2.0-beside-0.1.0.md)). Each member had an equal part of a register's
400 tombstones a second, and the busiest plant has eleven times the mean load. To confirm that, 480 simulated replicas wrote one register at the lab's rate and skew for 210 s.
The busiest got 429 twice, and nobody else did. A refusal takes a whole batch, and the lab has eight such registers.

| Option | Verdict |
|---|---|
| A larger equal part | Not built. The bound on a flood would grow as much. |
| Share the rate among as many members as a write replaces | Not built. It needs no clock, but a throttled flood replaces few at a time. By arithmetic it settles at 2,300 a second at 480. |
| No limit until the register is crowded | Not built. Crowding shows a delivery late, and by then 200 writers can have left 40,000 tombstones. |
| **An equal part for sure, and a sixteenth while the register is not crowded** | Chosen. The same 480 replicas get no refusal. |

A register is crowded when its cells hold 6,000 tombstones of the last 15 s, for which none is ever dropped. So nothing new is sent or kept.

**A flood,** simulated: 49 of 480 members, each within a sixteenth, leave 778 tombstones a second for the first 15 s. Over two minutes they are held to 235 a second and
36 kbit/s. They were in step, so all were refused together for up to 45 s.

**Costs.** A write that replaces another member's value reads the register's cells twice. A liar can make a register look crowded, which leaves each member its equal part.
Tombstones are dated by their writers' clocks, so a member whose clock is over 15 s from the rest may always use a sixteenth.

**A wrong guess.** The first tests put 100 nodes on a sparse ring, and the old rule refused nothing there. Far values arrive already replaced by nearer members, so a write replaces about
as many values as its node has neighbours.
