# What keeps a round rough

**Problem.** [Sums](sums-along-a-grid.md) were as quick as the design before them in a calm, and slower through a cut and a rejoin. On 480 real processes
the p99 was 8.0 s after 150 were cut off and 9.6 s while they came back, where the old design had 6.9 and 6.2. Rounds took 2 s for a minute after a heal.

We had blamed the processor, and had tuned *patience*. This time every node logged when it signed, relayed, checked and asked, and we laid the
480 logs side by side, round by round. The simulator, where computing is free, had the same slow rounds. So the processor only made them worse.

**The pattern.** A member that some cite and some don't splits the next round's bodies in two. Eight of those leave no two alike.
Each cause below made a few such members. It did no good to remove one while others remained, so several right changes looked useless when they were made.

## The runs

All are of 480 real processes on one 32-core machine, at full load on geo, one run each: a calm of 20 to 45 s, a cut of 35 s, and 50 to 55 s of
rejoining. The *cut* figure is the worst of some 100 proposals, and turns on where in a round the cut falls. The machine's speed varied by a third
between runs, which the lab's own cores show. It shared its cores with other work in the first two.

| With | Lab's cores | Cut, p99 s | Rejoin, p50 / p99 s |
|---|---|---|---|
| Nothing new | 1.1 | 8.0 | 6.2 / 9.6 |
| A torn round is mended first. Returning members relay, and sign no stale rounds (9a4b350) | 1.1 | 5.6 | 6.2 / 12.0 |
| Stragglers prolong no wait. Fewer carry markers. Short sums go twice (7b49a61) | 1.6 | 6.4 | 6.5 / 10.2 |
| A newcomer's first event is held back. X25519 (f4cd4a5) | 1.5 | 8.4 | 6.6 / 9.9 |
| Partners are let in at once (dc3b43d), with sums sent only once | 1.5 | 7.9 | 6.0 / 9.0 |
| Latecomers are not sent while members sign (0a79469) | 1.5 | 6.1 | **4.5 / 6.2** |
| All that, merged with the work on fades and forkers | 1.0 | 7.0 | **4.2 / 6.1** |

## The causes

- **A timer of our own.** A relay sent its latecomers 0.8 s after they came, if no later sum had taken them. In a round of 1.0 s that is harmless. In one of
  1.4 s they arrive just as members sign, so a round that was a little slow became rough, and then slower. This was the largest cause, and the last that we found.
  They now wait, unless the relay itself sees no quorum or the fleet has hardly a vote to spare. That retired the rule by which a thin line sent them at once.
- **The cap on links.** After a heal, 34 of a node's 38 partners were back in one round, and the last four took 35 s. Links that had stood in for them
  filled every place. A relay that lacks a partner leaves a hole in each sum. Partners now get in whatever the cap. Our first cure pushed out a stand-in instead, and
  left some nodes with too many links a minute later.
- **Markers.** A returning node shows its marker to its three best-ranked neighbours, and we thought that all would choose the same few. But links come up one by one,
  so some 190 members carried one, each in a body of its own. Only a high rank will now do at first, and markers are saved up while bodies are many.
- **Newcomers.** No relay waits for a member that it has not lately heard, so its first event made some sums and not others. It now counts as late everywhere.
- **Waiting for stragglers.** Each straggler restarted a member's wait for the rest. Those who waited were the next round's stragglers.
- **Stale events.** A resting member that was itself 2 s behind took the fleet for stalled, and signed a round that was over.
- **The torn round.** One member in twenty waited to mend the round that a cut tears, and the quorum needed those. Now all wait, and the next round is smooth.
- **P-384.** It was our TLS library's first choice of key exchange, and took a twenty-fifth of the voting thread in a heal.

## Sending a short sum twice

One member in twenty loses a packet in both directions of the grid, waits for it, and signs late. Nearly every line has one, so every relay waits.
A second copy of each sum, a tick later, removes them. One run each, on the machine at its slower speed:

| | Calm round, s | Bodies | kbit/s | Cores |
|---|---|---|---|---|
| Once (43baa0e) | 1.19 | about 30 | 630 | 0.048 |
| Twice (7b49a61) | 1.13 | about 13 | 686 | 0.047 |

We kept it, since time to final is the main job. It takes us further from the goal of 250 kbit/s for decisions alone.

## What did not work

- **Telemetry at the lowest priority.** With the processor full, a write took 10 s to save, and rounds were no smoother.
- **Calling a round torn when eleven were missing.** In a rejoin that many are merely late, and fetching them is what splits the bodies. A round is now torn only
  where neither of a member's lines has reported.
- **More patience.** At its most, rounds stayed rough for 40 s. It is now at most twice, and begins only with the second rough round.
- **Relays that send before they check.** We reckoned on 50 ms a round, and did not build it: relays were no quicker in the simulator, where checks are free.

## What is left

- The first busy rounds after an idle spell are rough, since members learn at different times that there is work. On one machine the first proposals took up to 7 s.
- A rough round still costs 60 µs for each body. Where nodes share processors, that can keep it rough: 1,000 nodes on 112 virtual cores fell from a median of
  4.6 s to 14 s with no fault at all (dc3b43d). On 192 they stayed at 3.8 s (bb6666a).
- Fades keep rounds rough for as long as they last.
