# A slow path under all short cuts

Gossip is quick because it goes by things that nobody signs: hints, mentions, claimed frontiers. [Twice](../bugs/votes-1-a-mention-that-meant-two-things.md)
[already](../bugs/votes-3-a-false-hint-hid-a-fork.md), one lie in those kept true events out for ever. Each was mended, but the next such lie should cost seconds.

**What it does** (`node/src/gossip/slow_path.rs`). Once a round is four seconds overdue, a node asks one neighbour after another for that round's events, whole. A whole event names every parent by
hash, and the signed hash covers those names. So it is known to be true before any parent is here, and what it lacks is asked for by hash, of the same neighbour. An inquiry keeps nothing but its own
questions, and shares no state with repair.

| Option | Why not |
|---|---|
| One more degree of thoroughness in repair | It would still choose what to ask for by unread drafts, which is what both lies used. |
| Keep the whole events that are waiting | A liar could fill that store. Asking again costs a round trip, and keeps none. |
| One neighbour at a time, to the end | A liar would hold the turn for as long as it cared to. |

**What shows it.** With the fixes of both bugs taken out, their tests pass by this alone, in the simulator and on seven real processes. With every want lost,
`the_slow_path_alone_ends_the_halt_of_a_false_mention` and `the_slow_path_alone_ends_the_halt_of_a_fork_with_false_hints` have one round of 8.4 s (simulated), and never another without it.
Stories about repair call `close_slow_path`, so that it can't hide a fault there.

**Cost.** Two new messages. In a stall a node begins an inquiry every 2 s at first, and every 16 s after four minutes. On an island of three, one node sent 1.8 kB in twenty minutes, without headers (simulated).
Honest answers take at most an eighth of the downlink, and come out of the asker's allowance.

**Limits.** It fetches one round at a time, and each only after a wait, so it keeps a node going and does not catch it up. An event that only one neighbour holds may wait for that neighbour's turn.
It does nothing for a follower, or for floors that differ, which [take a certificate](../bugs/votes-10-floors-that-could-not-meet.md).
