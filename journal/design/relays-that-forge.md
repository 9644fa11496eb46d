# Relays that forge

**Problem.** With 159 of 480 real processes as `forge`, the p99 was 77 s. That character signs honestly. Half of what it relays has a false sum, and
the other half has a true sum and false bodies. Simulated, 39 of 120 gave 16.7 s, where as many that only withhold gave 8.1 and silent ones 4.9.

**Where the seconds went.** A third of a node's feeds fail at once, so a ninth of the fleet reaches it by neither line, and each node lacks a different ninth.
One round later every body is one of a kind. From there on rounds took 8 s, with some 40 checks and 1,200 bodies at each node. Four things kept it so.

| What we found | Now |
|---|---|
| Whoever caught a forger also refused its own events, while its other relays took them. In the simulator those signing fell from 120 to 84, raggedly. | Only what it *relays* is refused (`gossip/forgers.rs`). 115 go on signing. |
| It was forgiven after a minute, and asked for repairs all the while. One false answer made every later answer of that round a whole total. | It is no feed for an hour, and is asked last. Answers grow only if something is still lacking. |
| Each failed line dialed a relay of its own. Nodes had 78 links within three rounds, which is past their cap, so lines stayed unfed. | The relay is chosen in a failed row *and* a failed column. It lacks the caller's two lines for the same reason, so one link can mend four feeds. |
| A false body was held against nobody, and one that cited a stranger waited four answers for that parent. | A feed whose drafts are mostly false is left, and its other drafts are dropped, so that they are asked for at once. |

## What was not built

- **Relays that vouch for drafts**, so that one false draft convicts. The author would send its parents' digest for the relay to check the hash with. But a relay
  that lacks a mentioned proposal can't, and would have to drop the draft. So drafts are judged by their numbers, and the penalty is mild: a line that is mostly liars can frame its relays.
- **Distrust for a false answer.** An honest neighbour gives one when a fork is unknown to the asker, or when two liars' errors cancelled in its total.

## Where it stands

| `forge` | Changes | p50 / p99 s |
|---|---|---|
| Simulated, 39 of 120 | None | 7.2 / 16.7 |
| The same seed | Own events are taken, and a forger is asked last | 3.3 / 10.6 |
| Real, 39 of 120 | All | 4.0 / 12.4 |
| Real, 159 of 480, cut short | As the second row | Rounds of 8 s, and a p50 of 26 s and rising |
| Real, 159 of 480, cut short | All but the false drafts | The same, and still 77 links |

**Those two runs at 480 showed no gain.** Both were on 32 cores that were full in calm, and slow nodes make sound feeds look failed. Forgers were also
caught over several rounds, so few dials found a failed row and column together. The last change came from reading those logs, and has run only at 120.
The simulator could have told the protocol's share from the processor's, but was too slow at 480 to finish.

On seven machines, with the last change and much else (47d08e0), 159 forgers of 480 gave a p50 of 9.5 s and a p99 of 20.8, against 42.5 and 77.4 at bb6666a. That is one run each.
