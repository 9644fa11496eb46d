# Behind in bad weather

## The problem

A node that returns must have the order within two minutes. On 480 real processes, 7 of 752 returns in `overlapping` and 3 of 1,028 in
[the check from outside](checking-from-outside.md) were late. All were on poor links. Each fetched a checkpoint, was behind again when it
had it, and started over.

## What the traces showed

`returns` is a simulated fleet with a large ledger, which prints what chosen nodes receive in each second. We faded 120 of 480 links to
400-900 kbit/s, with 3% loss and a TCP download, and restarted ten of them. Seventy seconds later, eight were still not live.

We had guessed that ledgers were too large. They were not: a node nearly always replayed a few kilobytes of entries.

1. **Answers waited for credit.** Rounds and headers filled the link, so a twentieth of it was shared among 55 neighbours. A certificate
   of 2.5 kB took ten seconds to come. Its sender had to say that it was waiting, and was then granted two such shares.
2. **A jump threw away every round**, even those above the checkpoint that feeds had just brought. So each attempt began from nothing,
   and had until the next checkpoint.
3. **Lagging rounds were mended as live ones are**, by datagrams: first the authors, then the bodies, then the parents, each with a
   back-off of up to 8 s. One node stood at one round for 25 s while it received 50 to 130 kbit/s of answers.
4. **Under 512 kbit/s it then gave up** and followed for five minutes, and a follower is never live. That alone can outlast a fade.

## Options

| | |
|---|---|
| Send answers with no credit | Not built. A rough round of 30 kB from a clear uplink would overflow a faded modem, and what is sent again waits for credit anyway. |
| Grant the credit with the request | **Kept.** In a story of 20 nodes with telemetry, one on 256 kbit/s is live 10 s after its restart, and 24 s without. |
| Drop the feeds while behind | Not built. What they push is of use once it is kept, and finding them again costs dials. |
| Keep rounds across a jump | **Kept**, both those that were pushed and, if the checkpoint is near, the DAG itself. |
| Fetch each lagging round whole, by [the one fetcher](one-way-to-fetch.md) | **Kept.** It replaces repair's window of rounds in flight. |
| Move live repair onto that fetcher too | Not built, and so not measured. It asks one peer and waits two round trips, where a live round asks up to six and takes the first answer. |
| Certificates every six or eight rounds | Not built. It would take 4 to 5 s off a follower's worst wait, and cost every member more pairings when the processor is what is short. |
| Follow only under 256 kbit/s | **Kept.** Trying the DAG no longer delays certificates. |

Entries are now replayed whenever they are shorter than the pieces that differ. They had had to save 32 kB.

## Figures

One run each, on a busy machine. Seconds.

| Simulated, the fade above, seed 1, 200 updates a second | Before | With the first three cures |
|---|---|---|
| Most nodes over 15 s behind at once, in the first minute | 66 | 13 |
| Nodes over 15 s behind after that minute | 40 | 6 |
| Of the ten, live half a minute after their restart | 0 | 5 |

That second run was stopped there. The five that were left had started behind the download's queue, and were drowning in telemetry,
which is why the others now keep only a tenth of their credit. **We have no whole run at 480 of the design as it now is.**

On 110 real processes a sixth of the links, and eight that were restarted, had 300-600 kbit/s, 3% loss and a download. That build had
neither singles nor the last fix to the count of answers.

| Real, 110 nodes, seed 4711 | Before | After |
|---|---|---|
| Of the eight, live within the 75 s before the next fault | 5 | 8 |
| Those took, p50 / worst | 25 / 64 | 17 / 26 |
| A vessel on 128 kbit/s behind, in the fade, p50 / worst | 5.2 / 7.7 | 4.3 / 11.0 |
| The same after a restart of all | 18 / 33 | 17 / 20 |
| All live after that restart, p50 / worst | 20 / 35 | 20 / 32 |
| To final at the last node, p99 | 15.7 | 19.9 |
| Probes of telemetry not seen in a minute | 3 of 720 | 8 of 691 |

The last two rows are worse. The nodes that came back now count, and a node that is behind gives up its telemetry first.

With 37 of 120 real processes back from a cut of 45 s, on a fresh seed and the same build, they were live after 8.9 s at the median and 13.2 s at worst.
The vessel on 128 kbit/s was 4.0 s behind at the median and 10.6 s at worst. Its own proposals took 12.7 and 16.0 s.
In all three runs its observed state was still behind at the close, which came only 20 or 30 s after the load.

A run of `overlapping` on 480 real processes is void, and was very bad: 570 of 752 returns were late. It had one machine, which was full
before the first fault, where the run that it was to be held against had several. Its faults came up to 17 s late, and decisions took 20 to 60 s.

## The follower, again

The check from outside then ran that design at 480, with liars and changes of roster, and its follower was still 40 to 90 s behind. We had only its
status to go by. Reading the code gave two faults, which matter on a link with three or four neighbours.

- An answer lost its credit once it was late, and its sender is asked nothing more until it has come. So all could be late together, for up to 40 s.
- One stretch of entries that was late from every holder ended the replay. In a story the node then fetched 60 kB of pieces, and now fetches none.

**That these were the check's causes is not shown.** With both mended (921f2ee), we played one seed twice on 110 real processes: the fade above, twice the
decisions, two members removed and readmitted, and the vessel restarted with the eight.

| Seconds | Closed 15 s after the load | 130 s after |
|---|---|---|
| Returns, p50 / worst | 27 / 54 | 22 / 80 |
| The vessel behind, p50 / worst | 21 / 46 | 24 / 52 |
| To final at the last node, p50 / p99 | 22 / 38 | 22 / 45 |

The first close was too early: the vessel lacked the last entry, seven nodes' observed state was behind, and the lab called five promises broken.
At the second, only the vessel's observed state was behind. Deadlines held, but with little to spare, and far from the targets.

At 480 (47d08e0), `overlapping` then had every return in time in both its runs, the slowest in 82 and 113 s. With a third faded, the last node's p99 fell from 59 s to 27 and 28.
The proposers' hardly moved: 18 and 20 s, against 20.

## What remains

- A follower's estimate of an idle link springs back to 2 Mbit/s, and it then tries the DAG again. A change of roster makes it drop the entries that it has replayed.
- **Nobody is live while decisions take over 25 s**, since that is how long evidence lasts. In `overlapping` more than a third of the fleet is at
  times away or behind buffers of three seconds, and then no return can end, however well it fetches.
- **A node that starts behind another's queue can't see it.** One took 670 kbit/s for 1,500, and granted telemetry accordingly.
  So the others keep only a tenth of their credit while it is behind. The estimate itself is still wrong.
- **Beside a download on 128 kbit/s**, a node gives way until it has 30 kbit/s, and falls over a minute behind.
- A follower waits up to twelve rounds for a certificate, and about five seconds more. That misses 15 s whenever rounds are slow.
- After a restart of all, the roll call and the first rounds take some 20 s. We did not trace the minute that was once seen at 480.
