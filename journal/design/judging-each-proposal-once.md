# Judging each proposal once, in bounded memory

## The problem

A proposal is ordered many times: several members carry it, and a head orders some events again. A
replayed lockout must not come back after its release. The memory of what was judged is part of every
checkpoint, which a vessel on 128 kbit/s has to fetch, and a liar may sign as many proposals as it likes.

## Options

Only the last was built. The others fell on paper.

| | Why not |
|---|---|
| Every id | 28 MB after three days, and it never stops. |
| Ids until they expire | A pending lockout has no expiry, and a vessel may be dark for weeks. |
| One counter for each member | A restored disk would reuse numbers, and its new proposals would be dropped as replays. |
| One counter for each start, in sequence | One lost proposal blocks all behind it, and carriers don't keep the sequence. |
| Ranges, dropping the oldest past a bound | An honest backlog of 1,000, ordered at random, makes about 250 ranges. A bound above that is 8 MB for 333 liars. |
| **A bitmap window for each start** | |

A start costs under 30 bytes once its gaps close. With 480 members of one start each, the whole ledger, roster
included, is 36 kB after 864,000 decisions (`cargo bench -p tidewatch --bench archive`).

## What is forgotten

The window is 4,096 wide, four times what a node will hold pending. Each member keeps 32 starts. A liar can
exceed both, so the rule is that forgetting may silence and never repeat: what slides out of the window counts
as judged, and a forgotten start leaves a *horizon*, the latest time it signed, at or below which nothing of
that author and kind is judged. Only an author's own signatures move its marks. A liar can hold about 22 kB of the
ledger this way, or 7 MB for a third of 1,000. That would slow a thin vessel's return, and nothing expels it.

## Two kinds of start

That rule also silenced the honest, in two ways: a proposal made on an empty disk with a slow clock, and one that
stayed pending through 32 restarts. At first the proposer called these `refused`, as `outdated`, once it held the whole
order and the id was not in it. But that verdict had no position, no other node knew of it, and it rested on a
search of an index, which damage could make wrong.

| | Why not |
|---|---|
| Sign it again, under the same id | The ledger has forgotten whether that id was judged, so a liar could have one id both granted and refused. |
| Order a withdrawal that names it | The position would be another id's. |
| Have a third of the weight say that it is not in the order | Votes would wait on archives, and a liar could have the whole fleet do it at will. |
| Keep every start | Each restart of each member grows every checkpoint, for good. |
| **Keep only the starts that need it** | |

An author can tell when forgetting is safe: it has been live, so it knows its marks; its clock is later than most of
them; and nothing of an earlier such start is pending. It then uses a *passing* start, of which 32 are kept as before.
Otherwise it uses a *lasting* one. One bit of the id says which, so nothing grew on the wire, and the `outdated`
verdict and the dating of proposals by agreed time are both gone. Only this option was built.

Lasting starts are bounded too, at 1,024 for each member and about 18 bytes each. Beyond that the oldest is forgotten, and a
proposal that is dated before it stays pending. A liar can now hold some 50 kB of the ledger, not 22.

## What went wrong

We believed that "spent" was for ever, and wrote a property test that said so. It passed when we committed it,
and failed on a later random draw. If a liar signs two proposals under one number, the second is skipped
without touching the marks. When the start is forgotten, the horizon covers only the first, and the second can
be judged after all. Nothing was judged twice, but a node that had dropped it from its pending list would have
been wrong. Since 8873810 the skipped one raises the horizon too, and the failing draw is kept.

Names were a second surprise, found in review: `T042`, `t042` and `T042` with a Cyrillic T were three turbines,
each with a lockout of its own. Since 6119c3b names are printable ASCII, and are compared without case.
