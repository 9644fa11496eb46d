# A backlog light enough to push

**The problem.** At 3a3bc3f, 18 of 101,200 seeds did not settle in 120 s. We had blamed ten on the size of their backlogs, and traced none.
Logging every want, answer and load showed that the links had room, and that most of what they carried was wasted. All figures are simulated.

## Heavy events order nothing

An author put up to 8 kB of its backlog in an event. Over 2.5 kB an event is not pushed, so each neighbour must ask for it, and it comes a round
trip late. If the fleet has votes to spare, nobody cites it. Missed twice, the author then *rested* for 15 s and more, and its backlog with it.

Seconds from the heal until all was ordered, for proposals of up to 600 bytes. Each is one run, and differences of a tenth are noise.

| | 4 × 200 of 16, double hop, 4% loss | 3 × 300 of 20 |
|---|---|---|
| As it was | 158 | not run |
| No rest for being missed with a load, and no proposal carried again while its election is open | 148 | 149 |
| And a light event after a heavy one that was missed | 100 | 119 |
| Or push heavy events too | 72 | over 360: a vessel's uplink did nothing else |
| Or fetch late bodies that nobody cites | 155 | 206 |
| **Or carry only what can be pushed** | **72** | **71** |
| That, but resting as before | 82 | 87 |
| That, but carrying again as before | 79 | 86 |

We had assumed that more in each event must drain a backlog faster. With a third as much, it drains twice as fast.

## Motions wait behind lockouts

An author's backlog went oldest first, so motions that had waited through a cut were ordered far apart, and each ended an epoch. With no vote to
spare, each new key or member then stopped the fleet for some 20 s. Motions now go before their author's other proposals, and most share one epoch.
A removal no longer waits behind a thousand lockouts either.

**Part of that gain is not speed.** One head may move only a third of the weight, so in a fleet of four the second of two such motions is now refused, where
it might have been granted an epoch later. The stewards must then make it again. Small seeds therefore settle partly by changing less. At 480 the limit is far off.

## Asking the only holder for the same again

One test has a vessel alone hold several rounds of heavy events that the fleet needs. It stalled when its seats were renumbered, and that was no
accident of the test. A body whose parents are missing is asked for again in a stall, in case its draft was false. The vessel sent the same draft again, which
used up the asker's allowance, and the wants for the lowest round lapsed unanswered. Nobody is now asked twice for a body that lacks only parents.
And if a body's signers have gone, whoever signed one that cites it is asked.

| Seating | 1 | 8 | 9 | 11 |
|---|---|---|---|---|
| As it was (4 of 16 seatings missed 120 s) | over 240 s | over 240 s | 193 s | 72 s |
| Not asked twice by its hash | 91 s | over 240 s | 146 s | 56 s |
| **Nor by its author** | 69 s | 83 s | 54 s | 32 s |

## Two that were the simulator's

- **A fleet of two**, seven of the 18. The check wanted a node to call its observed state current though its only peer was dark or mute. It
  [must not](../../docs/reference/observed-state.md#what-is-promised), since its disk may be old. It is now excused until a neighbour has answered, and fails if it does not wait.
- **A new key that was never handed over.** The simulated steward waited for a proof of the latest roster, whose certificate needed the very
  member that was waiting. It now uses the longest chain that can be proven.

## What is left

A seed's story shifts with the code, so this is only a guide. Of the eleven with backlogs, eight now settle, in 37 to 117 s. 1368001640 is 9 s late.
1365002478, which was still unsettled after 240 s, is 15 s late. 2350000977 has 140 of some 3,500 left, all but one of two vessels.
Other members could carry a slow author's backlog, each a part drawn by hash. We did not build that.

In [the search before](why-the-seeds-did-not-settle.md), at bb6666a, the first 24 failures with liars had five causes. Seven halted after a restart, because a node could not replay a closed epoch
and dropped its own events of the next. In three a bluffer put off each roll call. Both were mended by 3a3bc3f. Seven were fleets of two, five were backlogs, and two trailed an update flooder.

**That rule halted one seed in ten thousand for good.** A member's events hung on one that the others had lost, and they had been sent all the later ones. Once the floor
rose past the hole, the lowest needed only its digest, but every holder had already answered. With no vote to spare, nothing moved again. The floor round is now asked for anew.
We had run 1,400 seeds on the rule, and it took 86,000 to show nine.
