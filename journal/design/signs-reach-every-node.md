# Signs reach every node

**The problem.** A sign was pushed two hops, and went further only to a reader that knew to ask. A tester showed on real processes that a platform's own guest never had it,
that a node three hops off never heard a claim and so called a turbine safe whose bridge was dead, and that signs died out along a chain. They are reach-1, 3 and 4.

**The rule.** Routes and roles choose who has a sign first, never who has it at all.

**The design.** `presence/reach.rs`. Every sound sign passes `Presence::note_last`, however it came.

- One whose *gist* differs from its author's last is offered to every neighbour. A new link is offered all. A node that holds another gist asks.
- A node that had to ask *follows* that author at the neighbour that answered, until a push comes again. It does so whether or not it needs the signs itself, so a chain forms by itself.
- A node that is not live asks for what its neighbours ask of it, if its own ledger rests on that too.

## Options

Only the chosen one was built. The others' figures are arithmetic, for 480 members with 30 neighbours each.

| Option | Why not |
|---|---|
| Flood every sign | 60 platforms that sign would cost each node 200 kbit/s. |
| Flood only new ones | 160 liars who change theirs every two seconds would cost 3 Mbit/s. Offers have a fixed pace. |
| Compare holdings with one neighbour a second | It costs a calm fleet something, and the one link between two dense halves waits 15 s for its turn. |
| Let every `WantSigns` stand | A dark platform is asked for at every neighbour, so its return would flood. |
| With no register, say safe only once every member has signed that it has no claim | One dark vessel would then stop all work, and a trial fleet must decide with a third down. |

## What it does not do

With no register, a claim that is first made beyond a cut is unknown until the cut ends. Nothing in the order tells a reader whom to miss. A register does.
A node of wire format 9 makes no offers, so behind one a sign still has to be asked for.

## Cost

Nothing while no sign says anything new and the grid works: `nobody_goes_on_offering_or_following_once_the_grid_is_back` shows that among eight, simulated.
Otherwise a node sends ten offers a second at most, which is 5 to 40 kbit/s by arithmetic, in a fleet of any size. It has not been measured at 480.
