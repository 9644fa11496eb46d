# Searching the rounds of lists

**The problem.** The adversary forged lines of one kind of event. There are now three, and a reader fills in most of what a pushed one cites.

**What we chose.** A forged line rests on its own events: its beats cite its lists, and its lists name its beats. It is built on the captured node's view, which retired the
coalition's own copy of the DAG. Tests show that each kind of line is valid, and that each kind of fork convicts, since a move that honest nodes drop as malformed would make a clean search worthless.

**Wrong guesses.** A rule that altered every list also altered those that its node relayed, so the victim shut it out as a forger before any fork came. A rule may now spare others' events.
And a split order now shows first as an old read, so a plan that meets one is played on for 20 s.

| Commit | Search | Run | Found |
|---|---|---|---|
| 7edea975 | Seeds from 20001000000, with liars | 1,500 | 4 miscounts of saved updates |
| 7edea975 | Seeds from 20002000000 | 1,500 | 4 of the same |
| 7edea975 | `adversary 101` | 608 | [3 halts](../bugs/a-forkers-unfit-beat-shut-out-its-other.md), mended |
| 6c88d745 | Seeds from 20003000000 with liars, and 20004000000 without, stopped early | Over 5,300 | More miscounts. 16 dated ahead, by a change that afff3b93 undid. One outrun. 20004001157 ordered only 794 of a backlog of some 1,100 in 75 rounds, with no vote to spare |
| 0cbe12b6 | `adversary 103` | 1,024 | Nothing |
| 0cbe12b6 | `adversary 104 --founders 28` | 64 | Nothing |
| ca790508 | Seeds from 20010000000, with liars | 1,500 | Nothing |

The one miscount that was traced was the audit's own mistake, which is mended. At e4e69905 three more of them pass, and 20004001157 settles in 111 s.

## Towards 50,000

At f7e1ea2f, seeds from 31000000000 were run. No order split, and no rule of safety broke. These are all that failed of 48,700, of which 23,000 had liars. Two more were outrun.

| Seed | Liars | What happened |
|---|---|---|
| 31000010284, 31000011212, 31000027433, 31000044286 | Yes | Bursts of 1,000 or more proposals, after thin links had left many members a vessel's uplink. The order was still moving at 120 s, and in 31000011212 at 240. We take these for the known slowness of long backlogs. |
| 31000020476, 31000024417, 31000043914 | No | The same |
| 31000007634 | Yes | A fleet with a backlog, on two satellite hops, took 78 s over its first nine rounds. Observed state agreed, but one node had not yet called it current. Not traced further. |
| 31000030996 | Yes | At 5% loss, one node voted for two minutes without being live, and was live 6 s after three liars were stopped. Not traced. |
| 31000014244 | Yes | The simulator restarted a host under a key that its saved roster had just replaced, and the node rightly refused. At 5be8544f the simulator waits for the new key. |

At 8fe8e34c, the code of 0.2.0, 4,050 seeds from 100031048700 were run, 1,950 with liars and half with changes of path. None broke a rule. Four with such changes and no liar
left a node that was not live: 100031049526, 100031050668, 100031051512 and 100031052118. They are not traced.

**One character at a time finds more.** After seed 100000201944 had halted beside a `false-citation` liar, a few minutes of seeds with only that liar gave two more halts, which the mixed seeds above had missed.
In both, the liar had restarted and so forked. Most members held its signature on a body that they had not taken, while two had gone on to the next round. In the seed where we saw their views, they had a quorum with another beat of the liar's.
`Sums::choose` drops a known forker's further beats unless a list names them, so the rest can never complete that round. One fleet stayed halted with the liars stopped.
a743d995 checks such a beat if it answers a stalled round. It went into 0.2.0 untested, as e89d580b, and [has a test now](../bugs/in-0.2.0/K27-the-cure-of-a-halt-had-no-test.md). A lying neighbour could then add 16 sums to that round with each answer.

## On release 0.4.0

These searches ran on fresh seeds, beside other work. The goals were 50,000 stories of each oracle of boarding and 30,000 fleets, and **none was reached**. No order split, and no answer was wrongly safe.

| Search | Seeds from | On 2f9a5322 | On 4060da57 | Failed |
|---|---|---|---|---|
| `boarding`, with stops and strings | 1400000000 | 10,400 | 18,600 | 3 |
| `swarm --isolations` | 41000000 | 95 | 175 | None |
| `swarm` | 100410000000 | 2,700 | 4,950 | None |
| `swarm --liars` | 100420000000 | 1,590 | 2,910 | 1, and 1 more was outrun |

| Seed | What happened |
|---|---|
| 1400020870 | A platform refused a NOT isolated for a lockout's id that it did not know, and so doubted all its turbines, as the manual says. The judge expected the plant alone to restore the other turbine. It now expects a supervisor to. Pinned. |
| 1400050297 | A disk was full for two seconds, and only the log of observed state failed. A real node restarts for that, and the story's node did not, so its observed state stayed behind. The story now restarts it. Pinned. |
| 1400151543 | **Not traced.** In a chain of five, after a new key, three NOT isolated reports, four stops, two cuts and two crashes, a supervisor's report did not make every node say safe within 25 s. |
| 100420150017 | Thirteen members on two satellite hops lost 7% of their packets, and had no vote to spare. They ordered a backlog of about 700 proposals 4 s too late. The order moved throughout, so we take this for the known slowness of long backlogs. |

Half of the 12,150 fleets had changes of address, and none of those stalled or left a node behind. The earlier rate, of about one fleet in a thousand, would have given about twelve.
We did not trace the earlier seeds, so we can't say which change ended those stalls. These fleets have at most 24 members, and so test none of [the rules for larger fleets](no-hangover.md).
