# A third comes back

## The problem

The benchmark's slowest proposals are made while 150 of 480 nodes return from a cut, and the last of those nodes took 23 to 33 s to be live. The goal is 15 s.
A profile had suspected lifelines and checks of many bodies. [A trace of every node](where-the-time-goes.md#why-the-last-ones-were-last) showed three causes:

1. **A returning node did not know that it was behind.** It went by the median of its neighbours, and most of those had been cut off with it. So it fetched two rounds at a time, and sent no marker.
2. **It signed as soon as it was level,** before its feeds brought it every list and bid. Its beats were late, and nearly each had a body of its own. Every node paid for those bodies, and a round of over 24 is checked differently.
3. **It sent its last rounds to ten neighbours in ten seconds,** at 32 kB each. That was 200 kbit/s of an uplink that, on a vessel, has 512. About six of the ten had been in the same cut, and could learn nothing.

The machine was also full, so each of these cost more than its own work.

## What we changed

| | Change | Why it is safe |
|---|---|---|
| A | Once a certificate has proved that the fleet went on without it, a node takes the fleet's round only from neighbours that do not say they are catching up. | It lasts only while a certified ledger is coming, or for 30 s after the jump while rounds keep coming. Claims steer fetching, and never a vote. |
| B | Its last rounds go first to neighbours that stayed, in a thirty-second of the uplink, 1 to 8 s apart. | Ten neighbours are still told, and more of them hold the other branch of a fork. |
| C | It takes no host if its link is sound. | Only the way by which rounds come changes. |
| D | In a fleet of over 25 it *settles*: it signs nothing until four rounds after it was last behind. It is live meanwhile by a marker, and its proposals travel as notes. | It signs once no round has come for 4 s, and at the latest 30 s after its jump. So it can delay a quorum by seconds, and can't withhold one. |
| E | With over 25 links, it does not judge its pushes for 10 s after a jump. | Asking goes on, so only lifelines come later. |

## What each change gained

**Real processes.** Each row is one run of 480 on a virtual machine of 32 cores, with the benchmark shortened to 10 to 15 s of calm, a cut of 45 s and 30 to 36 s after the heal.
The hosts were noisy, and stole 1 to 4 cores. Only rows with the same host can be compared, and a p99 of 100 proposals is their worst.

| Host | Build | Cores stolen | p50 / p99 to final after the heal, s | Half, 90% and the last are live, s | Most bodies that a node saw |
|---|---|---|---|---|---|
| 1 | None of the changes | 12.4 | Invalid | | |
| 1 | A, B | 3.8 | 10.1 / 19.2 | 12.3, 19.3, 42.8 | 86 |
| 2 | None | 1.1 | 17.0 / 31.1 | 16.2, 21.5, 28.7 | 84 |
| 2 | A, B, and a D that had no effect | 3.4 | 10.8 / 17.8 | 12.6, 19.4, 40.1 | 59 |
| 2 | The same with C | 1.8 | 8.9 / 13.9 | 10.4, 16.2, 18.4 | 41 |
| 3 | A, B, C, on a base with [fewer checks](one-check-a-round.md) | 2.8 | 7.5 / 11.8 | 10.5, 14.0, 17.9 | 42 |
| 3 | **With D.** The run is invalid, since the emulator lagged 25 ms at its p99. | 4.0 | 6.3 / 7.5 | 9.6, 14.0, 15.6 | 10 |
| 3 | With D and the three losers below | 2.7 | 5.7 / 7.6 | 9.5, 13.0, 14.8 | 8 |

**Simulated,** with no telemetry: `measure --nodes 160 --cut 50 --rate-percent 58 --cores 0.025 --warm-up 2 --seconds 28`, seeds 1 and 2. The last two rows are on the later base.

| | p99 after the heal, s | The last is live, s | Most bodies |
|---|---|---|---|
| None | 8.8, 12.5 | 12, 24 | 22, 20 |
| A, B (seed 1 only) | 9.9 | 12 | 30 |
| A, B, C | 7.8, 8.5 | 12, 10 | 15, 12 |
| A, B, C | 9.9, 7.1 | 12, 11 | 13, 11 |
| A, B, C, D | 6.8, 7.2 | 11, 10 | 6, 8 |

A and B were never run apart, but their effects show in different figures. With A, half of the returning nodes are within two rounds of the fleet after 5.5 to 6.8 s, and without it after 9.5.
With B a returning node sends at most 81 kbit/s of last rounds, for 205.
E was added last, and has only the full run of the benchmark. No node judged itself unfed there, where 13 to 17 had on host 3. Pleas had taken 18 to 25 kbit/s of every node until each run ended. With E they took 6 kbit/s for ten seconds.

## What lost, and where we guessed wrong

- **A alone made the tail worse.** Nodes that now knew they were behind all took hosts. A guest gives up its feeds, so 150 nodes had to find feeds just as they began to sign, and one round had 83 bodies.
  A dozen whose starved processors made their links look faded stayed guests, and fell behind again. C came from that.
- **The first D counted four rounds from the node's own frontier.** A node fetches many rounds in one step, so it had passed that mark by the time it was level. D counts from the fleet's round.
- **We expected handshakes, `Routes::new` and the 20 extra links to matter.** Routes take 0.6 ms of a node's second in the return. We tried three changes in one run: recomputing routes at most every 10 ms for each link,
  shedding links faster the more there are, and spreading the returning nodes' first beats over 4 to 15 rounds. Returning nodes had 52 links after 30 s, for 73, but sent no fewer packets until then, and the p99 did not move. We kept none.
  [The patch](a-third-comes-back.patch), against f2cc7d5d, has every switch (letters in `TW_K`) and the trace (`TW_PROBE`).
- **Telemetry's catch-up and the cut-off side's proposals are not the tail.** The backlog is ordered 15 to 18 s after the heal, and telemetry leaves a third of a platform's uplink free. We changed neither.
- We did not fold the node's many tests for being behind into one state. This change adds two, `is_returning` and `is_settling`.

## What is left

- **A return on a faded link behind a deep queue is not cured.** The story of [returns-9](../bugs/returns-9-chasing-checkpoints.md) failed on its first seed at 5b3c5b91, and holds again at ad60048c only because other repairs drew its traffic afresh.
  At 5b3c5b91 it fails alike with A or C off. With D off, or confined to sound links, it takes 81 s. We take that for a new draw of the traffic and no cure, and did not keep it: the node that failed never came near enough to settle.
  It had 180 kbit/s, just over the bar for a lean link. So it kept 23 links, and fetched 0.3 rounds a second while the fleet made 1.4. [A node now goes lean](returns-with-no-slack.md) when its pursuit does not gain.
- A quarter of the returning nodes are live only at about 13 s, though they were level at 7. We suppose that their first marker is lost at relays that are themselves behind, and so send it to the wrong carriers. The next marker is drawn 7 s later.
- The certificate comes 2.4 s after the heal and the ledger after 3.7 s, where the round trips allow 1.8 and 2.4.
- Nodes that stayed still send 312 packets a second in the return, for 177 before it. A third of the extra messages are routes, and most of the rest are telemetry.
- A node that has pleaded once goes on pleading until the grid has carried eight of its markers in a row, and it seldom draws one.
