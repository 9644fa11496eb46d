# The slow path

**The problem.** Progress is argued for honest members that can reach each other. The code needed more: that they do so along the grid. Testers halted fleets with a dead relay, a chain, a weight of zero or a metered link
(core-4, 5 and 6, links-1, 2 and 4). No test saw it, since every trial healed all links before it asked for progress.

**The rule.** Routes, roles and claims choose who is tried first, and never who is tried at all.

## The oracle came first

`swarm --unhealed` leaves a fleet a chain, a star, a tree or two groups, and then restarts, moves and rekeys its members. After each blow all must be live, with a lockout of their own final, in two minutes.
At the end all must *stay* live for a minute. That last demand decided the design. All figures are simulated, on seeds 0 to 199.

| Code | Seeds that fail |
|---|---|
| Before | 66 |
| With wants for candidacies, pleas, attestations and offers to every neighbour, and roll calls with no routes | 35 |
| And lifelines | 11 |
| And the first two of [what it then found](../bugs/in-0.2.0/unhealed-1-to-5-what-the-oracle-found.md), and one fault of its own | 7 |

Six of those seven were faults of keys and of shedding links, which are mended elsewhere. The parts of the second row were not measured one by one.

## What was tried

**Asking alone was our first guess, and was wrong.** A want stands at a neighbour, so asking does cross any graph. But it starts only when a round is overdue, and it slows as a need lasts. A chain of *three* on
satellite links then took 5 s a round. Evidence lapses in 25 s, so 19 of the 35 failures were nodes that came and went.

**So events are passed on at once, but only where the grid has failed.** The question was how to know that. These were argued and not built:

| Sign | Why not |
|---|---|
| No round for some seconds | These fleets do make rounds |
| The routes, or who is a guest | That is the fault itself. Each tester found another case that such a test misses. |
| The node has had to ask, or is being asked | Bad weather does that to a whole fleet. And it ends as soon as it has helped, so the node would lapse again. |

A node counts whose beats were *pushed* to it over three rounds, however late. Loss does not keep a member out of that, and a torn grid does. Lifelines have their own message, so the count goes on while they are open.

In a chain of ten those three rounds took over a minute. So a node with few links does not wait for them, if its round has stalled for 8 s while beats trickle in from beyond its neighbours.

**Markers have the same trap.** A plea that was heard ends the need to plead. So a plea carries a hash of the marker, which proves as much. Its author sees which of the two was carried, and stops after the grid has brought eight in a row.
Pleas are signed, since they go to everyone. They are dated by round, so no clock can silence one.

**Offers to guests.** At first any backlog that had been held for 3 s was offered. A thin guest would then fetch all of a backlog that was draining well enough. Now only the twelve that are next in turn are offered, once they have been so for 12 s.

## What it costs

Nothing in a calm: `a_calm_fleet_sends_nothing_off_the_grid`. At most, lifelines take a fifth of the uplink, and all else 32 kbit/s. It has not been measured at 480 members.
Wire 10 has one more kind of message. A link of wire 9 is sent an empty offer in its place, so a chain through a node of 0.2.0 has only asking.

`hosting/stranded.rs` and `sync/retractions.rs` are special cases of this. Both are kept: the first also brings a stranded node the signs of life, and the second passes a pool's shares.
