# What forks cost, and what looking for them costs

Figures are simulated and from one run each, unless they are said to be real.

## Rumours with no liar

**Problem.** In a fade, each of 480 real nodes sent up to 37, 47 or 101 kbit/s of sums, in three runs, in case they showed a fork. The simulator's fade at 480 gave 0.5, with no telemetry to fill the links.
A harsher one showed the cause: `measure --nodes 100 --fade 0.33 --kbit 70-200 --burst-loss 0.08 --cores 0.02`. A few beats in each round reach only some nodes, and spread by rumour.
Each node checked one in a total with whatever else had come, and passed on that total. One member's beat came to take 3 kB.

| Option | |
|---|---|
| Spread only who signed what, and fetch signatures where two such claims differ | Not built. It costs no check. But the signature stays at one node, and would not meet its rival after a long cut. |
| Let a public sixth of the fleet keep each round | Not built. A forker could choose a round and a victim whose keepers all lie. |
| Skip a beat that most neighbours offer | Not built. We reckoned that a rumour would die at its source once in 280 times, for 700. |
| Check each rumoured sum by itself | Not built. It keeps sums short for about twice the checks. |
| **Answer first with the terms that the total was made of** | **Chosen.** Every node still gets every signature. A term need not hold by itself, so nobody is blamed for one, and a second want gets the total. |

Offers and answers together fell from 6.0 to 5.3 kbit/s during that fade, and from 19.2 to 9.5 as it cleared. Offers are 2 to 5 of that. Other changes landed between the two builds.
**That is half at best, and not near nothing**, and it saves few checks. It has not been counted on real processes.

## Many forkers

We traced 53 forkers of 160 on 0.03 of a core.

| Cause | Change | Gain |
|---|---|---|
| Every reader asked for the spelling of each list of the first forked rounds | It is pushed with the list, and with its totals | 6,015 such wants in the first round became 1, and four rounds took 8.9 s for 11.7. The p99 was no better for that alone |
| Candidacies mentioned forkers' proposals, of which each pool held others. Heads were lost or all but empty, even after the expulsion | Those are not carried, and are dropped with their author, unless they protect a crew | A p99 of 34.4 and 30.8 s on two seeds became 23.0 and 19.0. Other changes landed between, and an earlier build with none of these had once given 18.3 |
| An epoch's first head was in round 3 | The candidates of round 1 list round 0, and stand on their own lists | With one forker of 100, 13.5 and 14.2 s became 10.8 and 13.6 |

Round 1's candidacies come just behind the lists, and at first most members had signed by then. Members now wait up to 0.8 s for the first-ranked. The last row was measured while they waited only for any.

**The goal of 10 s is missed.** Until the expulsion the honest are exactly a quorum. A round then takes 1.7 s, and one member that lacks a mention loses the head. A lockout that just misses the closing head waits four
such rounds, one for the certificate, and five in the new epoch. A mass expulsion also redraws the grid just as attestations leave, which costs about 1.3 s.
To do better, the new epoch's first rounds would have to run beside the old one's last. We did not build that.

**A lone forker's proposals are carried again.** With none carried, `a_fork_that_sends_two_crews…` no longer had both branches ordered, which it needs in order to show that only one is granted.
The harm above came of many forkers, so the rule now begins at two. We chose that number for the test, and have not timed a lone forker at 480.
