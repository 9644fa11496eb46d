# Liars under the rounds of lists

**The problem.** The rule of lists had been attacked only in a model, whose gossip is free. The old liars lied about hints and
parents, which are gone. The goal is a p99 of 20 s with 159 liars of 480. This entry is the first attempt, which missed that. [The next](what-a-liars-beat-costs.md) took up what is open here. Every figure here is simulated, on geo,
from one run. With 200 to 400 decisions in a run, a p99 moves by several seconds from one change to the next.

## How they are built

A liar that only alters what its node sends cannot choose what to cite: the node's own beat would get out in some sum, and convict it.
We did not want a hook in the shipped node. So such liars sign [by hand](../../crates/testing/liars/src/hand.rs), with the production `Conduct`
over their node's view, while the node waits for a flush that never ends. They know each other by their odd clocks.

## What they found

No run split the order or convicted an honest member. Times are p50 / p99 in seconds, with 39 of 120 lying and free computing. Other work
landed between the first column and the second, so only the table after this one shows changes by themselves.

| Lie | At first | After | Cause, and cure |
|---|---|---|---|
| `shun` | 18.6 / 40 | 6.0 / 12.7 | A list had to name every honest beat, and relays kept latecomers for the next round's sum. See below. |
| `spoil-list` | 6.9 / 24 | 6.8 / 11.4 | The same |
| `list-flood` | 9.3 / 17, 1,254 kbit/s | 6.1 / 11.3, 405 | A round that was short for a moment fetched every liar's list. Now only one that is overdue does. |
| `false-citation` | 12.6 / 34, 1,205 kbit/s | 8.6 / 17.4, 280 | Bodies of 700 bytes were relayed, and went with every answer. |
| `forge` | 52 of 64 signing | 56 or more | Whoever caught a false relayed list ignored the relay's own beats. |
| `halve` | 10.4 / 15.5 | | Open: see below |
| `heckle` | 7.3 / 10.7 | | |
| `fork-bid`, `fork-list` | 6.0 / 13.7, 5.4 / 12.2 | | A list is forked only when its turn comes, so those expulsions come one by one. |
| `spoil-total`, `truant` | 3.5 / 8.7, 3.7 / 6.1 | | |

## A contest

Elections are *contested* while three of the last six rounds have a candidacy that most cite and over a fifth do not.

| While contested | Lie | Without | With |
|---|---|---|---|
| Relays hurry their latecomers | `shun` | 9.1 / 16.0 | 7.1 / 13.6 |
| Members check at once, and listers ask for the missing | `shun` | 7.1 / 13.6 | 6.0 / 12.7 |
| Listers wait 0.8 s, and members 1.2 s | `spoil-list` | 6.3 / 16.7 | 5.5 / 13.5 |
| Bidding closes | `spoil-list` | 5.5 / 13.5 | 6.8 / 11.4 |
| Six list, and lists carry proposals (not measured apart) | `spoil-list` by all three who are due, of 100 | 33 at most | 7.3 at most |

With a third of 120 faded, the waits and the closing changed no figure. At 480 on 0.06 of a core, before the last row, `spoil-list` gave
**12.4 / 23.4**. The waits make its rounds 1.6 s long, from 1.05.

## What failed

- **A longer wait for members alone**, always: 14.9 against 13.6, and then 18.3 against 12.7.
- **Refusing to relay a false beat, and no more.** Its checked signature made the round look complete, so nobody asked for the honest beats
  that it lacked, and rounds took 2.3 s.
- **Calling a list out of turn by rank alone.** With a third dead, a round stalled for 4 s. The turn is now counted among those who are heard,
  and one or two stray lists are fetched at once.

## Open

- **`halve` all but halts 480 members on 0.06 of a core**: four rounds in 30 s, after which we stopped the run. At 200 a round takes 2.5 s with free
  computing, and 5 s on 0.03 of a core. Honest lists name beats that half of the fleet lacks. We believe, and have not shown, that the cost is in the
  answers: each is a total with a body for every liar, and each must be checked. What we would try: list a beat that came by one path only if the quorum
  needs it, and keep each line's sum apart so that an answer can be short.
- **`false-citation` by all three who are due** took up to 38 s for a lockout, of 100 members. Their lists name their own beats, which honest members fetch and list in turn.
- Among 64, `halve` has taken from 18 to 22 s for a lockout as the code changed, against its test's 20. Among 121 on 0.025 of a core it stays under 20 s, so no test shows the halt.
- Only `spoil-list` has a whole run at 480.
