# Paths at size: the seeds, the eight scenarios, and a gentler outage that was taken out

This follows [paths belong to the member](paths-belong-to-the-member.md). Three things were open: 137 of 900 seeds had not settled on unfinished code,
four scenarios had never run among 120, and `provider-outage` [took 53 s at 480](lists-at-480.md).

*The trial build* below is f7e1ea2f with [the cures of four bugs](../bugs/networks-1-strangers-modems-and-a-forger.md), the first cure below, and changes a to d. It is the commit
"Offer lists of addresses in fewer packets, and not to those who have offered them", on an earlier base.

## The seeds

Even seeds, simulated, counted from 100,000,000,000. None broke a rule of safety.

| Build | From | Seeds | Liars | Which did not settle |
|---|---|---|---|---|
| f7e1ea2f | 0 | 900 | yes | seed 1,510 |
| With the four cures | 0 | 900 | no | none |
| The same | 100,000 | 1,500 | yes | none |
| The trial build | 200,000 | 2,000 | yes | 200,720; 200,836; 201,944; 203,702; 203,760 |
| The same | 300,000 | 1,000 | no | 300,676; 300,902; 301,028 |

So the 137 were the unfinished code's. Two stalls were traced, both with two members on separate LANs and a third between them (`sim/tests/lans.rs`):

- 1,510: a node signed a list only once neighbours had seen its uplink. With links on LANs alone, it never told its new address. It now tells what its interface shows.
- 200,720: each of the two had all of its one partner, and so claimed to need no sky. The third took both for its carriers, and passed on no routes. A node whose own neighbours are a quorum is now carried by nobody.

In 300,902 the trial let its anchor become frail and go dark. All who were left were behind NAT, which is a stated limit, so that trial asks too much. It is not yet changed.

Six are untraced. No seed is pinned, since any change of traffic tells another story, and no sweep was run on the final code.

| Seed | What is seen | Without a to d and the two cures |
|---|---|---|
| 201,944 | Every link is up. Two that restarted after full disks are at round 51, and four stay at 50, with the one liar stopped too | Settles |
| 200,836 | On double hops among three liars, one node's observed state is not current until they stop | Settles in 112 s |
| 203,702 | Nobody can prove the roster to one host | Settles |
| 203,760 | One node of 19 is still catching up | Settles, but not with the first cure alone |
| 300,676 | A newcomer has no link, where all but one of 19 have moved | Fails |
| 301,028 | Two nodes have every link and the whole order, and do not vote | Fails |

## Among 120 real processes

One run each, one at a time, release builds. The machine had a load of 100 to 200, and the fleet ran ahead of that work. All are valid, with 12 promises held and every goal met. Goals are in brackets.
A node is looked at every 2 s, so *live* in under two means that it was never seen otherwise.

| Build | Scenario, seed | Whole run's p99 | Seconds |
|---|---|---|---|
| f7e1ea2f | `provider-outage` 1853934790 | 12.3 | A verdict 11.5 (20), live 15.4 (30). Afterwards a verdict 3.4 (20) |
| f7e1ea2f | `cgnat` 2486081400 | 14.2 | p99 3.9 (7.2). While they move, 14.8 |
| Trial | `provider-outage` 3711754134 | 12.9 | 11.0, 13.8; 4.2 |
| Trial | `cgnat` 2983317693 | 15.5 | 3.9 (6.0). While they move, 16.6 |
| Trial | `cgnat-symmetric` 1714739897 | 18.2 | 4.4 (6.1). While they move, 20.9. The busiest sends 1,835 kbit/s, and updates' p99 age stays at 13 |
| Trial | `vessel-alongside` 3053717746 | 5.2 | Live 7.7 (20), final 5.3 (10.4), word 5.3 (9.2), permit 10.3 (20.6) |
| Trial | `fibre` 1151967894 | 5.3 | Live 1.2 (10), final 5.4 (9.8), word 5.6 (10.5), permit 18.2 (20.5) |
| Trial | `two-uplinks` 1819595683 | 4.3 | Live 1.9, and back 2.0 (10) |
| Trial | `new-address` 1695992465 | 5.9 | Live 1.9, and behind NAT 1.7 (10) |
| Trial | `one-uplink-farm` 1386060281 | 4.3 | Live 1.7 (5). p99 4.1 for the eight, and 4.0 for all (6.1) |

A first `provider-outage` (f7e1ea2f, 1424719976) had no such priority. It got 0.01 of a core a node, missed three goals with a p99 of 261 s, and is invalid.

**Why `cgnat` has 15 s over its whole run.** The scenario gives 70 platforms new addresses in one instant, which breaks nearly every link. The proposals of the
next ten seconds wait for the mesh to form again, and they are more than one in a hundred. The *bad calm* of `provider-outage` is mostly the same: a wait belongs to the phase in which it
began, and no lull comes before that fault. Its calm's median among 120 is the usual 3.6 s.

## What an outage costs

`measure --outage --seconds 30` simulates it. At 480 with no telemetry, and handshakes priced only by their packets:

| | Calm | Outage | The provider is back |
|---|---|---|---|
| p99, s | 4.5 | 23.6 | 12.4 |
| Processor, ms a second | 19 | 30 | 33 |
| Mean links; bodies, each at its most | 49; 7 | 68; 61 | 73; 84 |
| The mesh's own kbit/s | 0.1 | 93 | 98 |
| Observed state's messages a second | 4 | 37 | 55 |

We had guessed at handshakes, or the trying of standbys. But links are back in six seconds. What lasts is their wake: each replaced link counted as a lost one, so its lines went to stand-ins,
its loss and return were told to every neighbour, and those moved their feeds. That adds over half to the rounds' work, where the real fleet has a tenth to spare.
In a profile of the invalid run, key exchange and its hashing were about a twentieth.

Five changes were tried, simulated among 200 on one seed. Each p99 is of a hundred proposals, so a second means nothing. Pairs are the outage and the return.

| | p99, s | Processor, ms/s | Mesh, kbit/s | Observed, messages/s |
|---|---|---|---|---|
| None | 12.3, 8.8 | 20.0, 23.5 | 28, 25 | 25, 34 |
| a. A link that is replaced keeps its routes and lines | 13.7, 8.9 | 18.2, 21.6 | 22, 21 | 17, 17 |
| b. No replacement is drawn for a link that is being redialed | 12.7, 6.9 | 19.7, 23.3 | 28, 25 | 25, 34 |
| c. Links move back at a quarter of the pace | 12.3, 5.4 | 20.0, 23.9 | 28, 26 | 25, 33 |
| d. Lists are offered every 1.5 s, not every 0.3 | 13.7, 6.9 | 19.0, 22.6 | 25, 26 | 24, 35 |
| e. A feed's lot counts two thirds while it is the feed (one line, never committed) | 15.0, 9.1 | 19.2, 22.7 | 28, 25 | 18, 26 |
| a to d | 13.4, 6.2 | 17.8, 21.6 | 19, 18 | 16, 17 |
| a to e | 12.3, 6.1 | 17.3, 21.9 | 19, 19 | 13, 11 |

Among 480 real processes on a quiet machine, the trial build had a verdict in **32.8 s**, and in 12.9 once the provider was back, with a p99 of 43. On the same seed, 2687755978, ea129dc7 had taken 53.2 and 36.8, with 85.
That was another machine, and much else had changed, so the gain can't be put down to a to d. The goal of 20 is missed either way, and the fleet was never all live in the outage.

**They were taken out.** Changes a and b alter the traffic of every fleet. With them, `a_saved_update_reaches_a_second_disk_in_half_a_minute_though_decisions_fill_the_link` failed, and
8 seeds of 3,000 did not settle, against 1 of 3,300 before. Neither was traced. Start again from a and c, which show the clearest gains. Not tried: having only one end of each link redial, and
dialing a neighbour's standby first once another has answered at its own.

We later tried c again, among 150 on one seed. Once the provider was back, the p50 and p99 were 6.6 and 8.8 s for 6.2 and 9.6, and a round had at most 12 bodies for 32. That is too little to keep without a real run.
