# Voters that do not know the time say so

**The problem** ([blackout-1](../bugs/crews-work-tried-by-a-stranger.md)). Nodes that started with their clocks behind their ledger guessed that two minutes had passed.
On real processes, three of four that did so granted a release which the fourth had taken 170 s before.

| Option | Verdict |
|---|---|
| Guess a longer outage | It moves the window, and does not close it. |
| Do not vote until the clock is set | A fleet with no time service could then order no lockout and no retraction. |
| Take the time from a neighbour that stayed up | It may lie, and there may be none. |
| Propose a decision that voids what frees | The release can be ordered first. |
| Void what frees after every jump of two minutes | Every long stall would void pending dispatches too, though all clocks were right. |
| Sign a time far behind | A winner from before the outage then meets every deadline. |
| **Sign a time that misses every deadline** | Chosen, and the only one built. |

Such a node signs the start of 2100. A winner that has that time, or whose voters had, sets the time to where it stood, as [the stewards' motion](setting-the-time.md) does. So what frees needs a receipt that did not exist before,
and provings end. It asks nothing of the rounds but their median and their recount. A node takes up counting once a round has told it the time, or it has seen such a setting while current.

**Wrong guess.** That a node could take the fleet's time once. Those that came back settled up to 25 s behind those that had stayed up, which the steady clock lets be, and a later release that had waited 130 s was granted (simulated).
A node whose wall clock is far behind now keeps up with the median of each round that proves it current.

The simulator's own rule was wrong in one way, which seed 2027 with glitches showed. It took a signed request for another once its node had added the receipt, which people do not sign. No drawn fault had set the time before.

**Results.** Simulated, on four nodes with one or two that stay up: no release is granted that was asked for 0 to 400 s into the outage, in two outages running, and deadlines hold after each.

**Costs.**

- After such a start, all that frees or sends must be asked for again, however short the outage. It is refused as `time_was_set`.
- While neither those that know the time nor those that do not are half of a quorum, a liar can be the median, and put agreed time far ahead. That grants nothing, and the stewards set it back. Unset clocks count among the faulty third, as before.
- The setting has no entry. So a node can't work a ledger out from entries across it, and fetches the pieces. A refounding within the same twenty seconds may end its tail there, and restore only what protects. That was not tried.
- A clock that comes back near where it stopped, as one that is saved at shutdown does, can't be told from a short outage.
