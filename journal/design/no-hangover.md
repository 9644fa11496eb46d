# No hangover

[Among 480 real nodes](real-weather-at-480.md), `provider-outage` had a p99 of 31 s, and the fleet was slower after the uplinks returned than during the outage.
[`hangover`](cargo-in-a-storm.md#what-a-sharp-fault-leaves-behind) missed three of its six goals. This entry traces both. Figures are simulated unless they say otherwise, and times are seconds to final at the proposer.

The real fleet is short of processor, so each simulated fleet here is too. These are the commands:

```sh
measure --outage --nodes 160 --rate-percent 58 --cores 0.018 --updates-per-second 1000 --seconds 30 --warm-up 2    # Outage with telemetry
measure --outage --nodes 120 --rate-percent 50 --cores 0.016 --seconds 26 --warm-up 2                              # Outage
measure --squall --nodes 120 --rate-percent 50 --cores 0.018 --decisions-per-minute 400 --seconds 6 --warm-up 2    # Squall
```

[A patch](no-hangover.patch) has most changes below as switches, the probes, and the shorter phases that the tables of outages use. It applies to "Sort the manual into how-tos, reference, design and contributing".
[A second patch](no-hangover-rough-rounds.patch) has the switches of the table of squalls. A phase of 15 s has 50 to 100 proposals, so its p99 is its worst, and moves by 2 or 3 s from one draw to the next.

## Why the return was as bad as the outage

A link moves to another uplink by a new handshake, and a replaced link counted as a lost link for about a second. In that second:

1. The node dialed a stand-in for each line that it took from that neighbour. Among 480, the links of a node rose from 49 to 71, and to 73 again on the return.
2. The node told every neighbour of the loss and then of the return, and each neighbour moved its telemetry feeds twice.
3. A node sheds one link in three seconds, so the extra links lasted a minute. Each shed link changed the node's reach and its surplus, and both changes were told to every neighbour.

Every platform also signed a new list of addresses, which was offered on every link every 0.3 s. Among 480 the mesh sent 75 messages a second after the outage, where a calm has 0.1, and the processor rose from 19 to 29 ms a second.
A real node on one machine with 479 others has less than that to spare.

The table is of *Outage with telemetry*, on seed 11. A calm has 29 links a node, and a p99 of about 6 s. Each row is one run.

| Changes | Most links: outage, return | Mesh messages a second: 15 to 30 s into the outage, into the return | p99: first 15 s of the outage, first 30 s of the return | Worst p99 age of an update |
|---|---|---|---|---|
| None | 42, 42 | 19, 55 | 20.4, 12.4 | 44 |
| a. A replaced link keeps its routes and lines | 36, 35 | 12, 28 | 20.6, 11.2 | 34 |
| b. No replacement is drawn for a link that is being redialed, with d | 41, 42 | 16, 43 | 20.6, 11.4 | 36 |
| c. Links move back at one a second, and by lot | 42, 38 | 21, 49 | 23.8, 10.0 | 52 |
| e. A feed's lot counts half while it is the feed | 43, 42 | 21, 52 | 25.3, 12.2 | 54 |
| a, b, c, d and e | 31, 34 | 2, 20 | 19.2, 9.6 | 27 |
| a, b and s | 32, 35 | 3, 32 | 19.1, 9.7 | 31 |
| a, b, e, s, p and h | 33, 36 | 3, 14 | 19.7, 10.2 | 25 |
| The same with c | 32, 33 | 2, 14 | 17.7, 9.5 | 23 |

- **d** offered lists of addresses every 1.5 s. **p** replaced it: offers have a budget of eight packets a second after a burst of 64, so one member's move spreads as quickly as before. Neither offers a list to a neighbour that has offered it.
- **h** tells a shed link, or a change of surplus, four times less often.
- **s** dialed no stand-in for a silent partner that was being redialed.

We kept a, b, c, p and h. Change b gains only beside a. Changes e and s showed no gain, and were left out. We did not measure p and h apart.
[An earlier try](paths-at-size.md#what-an-outage-costs) of a to d was taken out because it changed the traffic of small fleets. A fleet that is linked all to all has no stand-ins, so a, b, c and h now act only in a fleet of over 25.

## Why the first decisions took 20 s

None of those changes helped the outage's first proposals. We printed, three times a second, how many nodes held each list and payload block. In one run of *Outage*:

| Seconds after the uplinks failed | |
|---|---|
| 1 to 6 | Silence is noticed, and links are made by the second uplinks. |
| 6.3 | The stalled round has a quorum. Nobody can sign the next, since the list that it must cite was pushed into the outage, and only its three authors hold one. |
| 8.4 | The fleet has fetched a list by asking. Meanwhile eleven more members have sent proposal blocks, and none could see the others', since those cited the missing list. |
| 10 to 16 | One round has no candidate, and the next has 18 proposal blocks that each member holds in part. Their elections are close. |
| 17.7 | The backlog is final. |

| *Outage*, seeds 12 and 13 | p99 of the 6 s before the outage | p99 of its first 15 s |
|---|---|---|
| With the changes to the mesh | 19.3, 18.7 | 18.1, 18.2 |
| And R: authors push their lists and payload blocks again as a stall ends | 16.0, 16.0 | 17.4, 15.2 |
| And N: no proposal block in the round after a stall | 16.0, 16.2 | 13.4, 14.2 |

Both were kept. What is left is 6 s to the first quorum, and then six or seven rounds on a short processor.
**Our wrong guess** was that the handshakes or the stand-ins made those first rounds slow.

## Why a squall lasted half a minute

After *Squall*, rounds stayed at 2 s for 25 s on clear links. A slow round gathers 10 to 14 proposal blocks, whose authors can't see each other's in time. Each block that only some members hold splits the next round's bodies, which reached 40 to 60.
Checking those bodies keeps the next round slow. The proposal window did not close, since a crowd is over twelve.

So a member now sends no proposal block while one of the last three rounds had many bodies. That needs no agreement, since members still cite whatever they are sent.

| *Squall*, seeds 31, 32 and 33 | p99 in the first 15 s after it | In the next 15 s | In the 15 s after that |
|---|---|---|---|
| With all the other changes | 20.2, 26.0, 30.2 | 12.5, 14.4, 22.1 | 9.6, 8.5, 9.9 |
| No proposal block while a round takes over 2 s | 19.4, 22.7, 20.2 | 11.4, 12.8, 15.2 | 7.3, 7.7, 8.1 |
| None after a round of 10 bodies | 17.0, 21.8, 22.2 | 11.9, 12.4, 10.6 | 8.2, 7.5, 6.3 |
| **None after a round of 16 bodies**, as it was kept | 17.0, 18.4, 18.7 | 11.9, 10.8, 12.2 | 8.2, 9.3, 6.2 |

A steady storm gains by proposal blocks, as [an earlier try](cargo-in-a-storm.md#what-lost) had shown. In *Tight*, on seeds 41 to 43, the limit of 10 raised the p50 from 9.3, 9.0 and 8.8 to 9.3, 10.2 and 9.5, and the p99 from 15.5, 14.9 and 13.2 to 15.3, 15.0 and 16.0.
The limit of 16 gave 9.7 and 8.8, and 15.0 and 13.2, on the last two of those seeds. We chose 16 on these same seeds. A fleet of 480 has a limit of 20, since its real calm has had up to nine bodies.

A calm of this fleet has a p99 of about 6 s, so **the goal of 1.5 times the calm within 15 s is still missed after a squall**. The squall's own p99 is still about 26 s.

## The proposal window

A first trouble closed the window for 48 rounds: eight in which its witnesses asked for that, and 40 after the last head that asked. In *Squall*, or after a crash of a quarter, that was nearly a minute in which each decision took a round longer.
The window now reopens eight rounds after the last head that asks. A member that sees trouble within 40 rounds of an opening asks for 40 rounds, so liars gain one turn and no more.
Release 0.3.0 always waits 40 rounds, and members must open together, so the shorter wait begins with rules 8.

Of six pairs of runs (seeds 21 to 23, a crash and a squall), two differed, since only those closed the window early. From 30 to 45 s after the fault, their p50 fell from 6.6 to 5.5 s and from 6.3 to 5.1 s. Their p99 fell from 7.5 to 7.3 s and from 7.0 to 6.6 s.

## All the changes together

These are of `measure --nodes 480 --outage --seconds 30 --warm-up 3 --cores 0.04 --seed 11`, with no telemetry. Each is one run. We had read the first run to find the causes, so the seed is not fresh.

| Simulated, 480 nodes | Before (2f9a5322) | After (cc87d3fb) | Calm |
|---|---|---|---|
| p99 in the 8 s before the outage; in the outage; after the return | 18.3; 20.5; 8.0 | **13.0; 14.3; 5.9** | 4.8 |
| Most links of the mean node: outage; return | 71; 73 | 51; 58 | 49 |
| Processor, ms a second: outage; return | 26.1; 28.9 | 21.5; 23.0 | 18.9, and 18.4 after |
| Mesh messages a second: outage; return | 58; 75 | 26; 18 | 0.1 |
| Fewest nodes live | 446 | 480 | |

Forty seconds after the return, the mean node still had 57 links. We did not trace those. A node tries a better uplink with one more link, and that may account for some.

We also played `provider-outage` among 120 real processes, on the fresh seed 97845210. The two runs shared a busy machine at the same time, and both were valid and held 12 promises.

| Real, 120 nodes | Before (2f9a5322) | After (a build of eb6ed023 or shortly after, which has other changes too) |
|---|---|---|
| p99: whole run; in the outage; after the return | 13.0; 15.6; 5.9 | 11.1; 11.1; 5.2 |
| Links, mean and most: outage; return | 31, 39; 32, 37 | 29, 37; 31, 38 |
| Packets that full uplinks dropped | 7,645 | 1,216 |

**Neither scenario has been played again among 480 real processes.** The simulated 480 never became as slow as the real 480, whose p50 after the return was 21.8 s. We take the difference for the real machine's lack of processor, and have not shown that.

## A read that the changes uncovered

Of 546 stories, the changes turned one red: `crews_reads_wake_a_large_idle_fleet_but_one_client_can_not_keep_it_awake`. One read of 35 took 7.6 s, for a limit of 7. Its fleet has no fault, so the changes had only altered the draw.
That client had used up its node's hurries. A spare candidate carried its nonce, but a few members had ended their rest early and did not cite that block. The other round blocks that cited it came with the next round, a whole rest later.

Such a read now wakes the fleet once it has waited 5 s. On seeds 1 to 9 the longest waits were 7.6, 7.2, 5.3, 5.1, 5.4, 5.8, 4.9, 5.0 and 5.3 s, and are now 5.9, 6.4, 5.8, 5.1, 5.9, 5.6, 4.9, 5.0 and 5.3 s. The story's fleet makes as few rounds as before.

## What was not mended

- `members_behind_tcp_flows_stay_in_the_grid_while_a_quorum_needs_them` fails one fresh seed of 16 (701 to 716), with 22.4 s for a limit of 20. It had failed one of eight. The other fifteen took 11.8 to 18.8 s.
- [The floor behind another's queue](a-floor-behind-anothers-queue.patch) was not measured again, and is still out.
- `a_follower_keeps_its_minute_and_fetches_no_ledger_beside_misleaders` passes, and has had no fresh seeds.
