# Take only what you need

## The problem

Telemetry brought 332 kbit/s into every node at 480, which is over 100 GB a month, and it grows with the fleet. Vessels' plans start at 50.
A period on the feed's cursor cures most of that, but alarms and `fleet/` keys must stay live, and one signature covers all of an author's cells.

## Options

Only the last was built. The others' figures are worked out, for the lab's load.

| | |
|---|---|
| A period for each author, alarms too | The least bytes. An alarm would wait ten minutes. |
| Push the whole change whenever an urgent key changes | No new signature. But 4% of updates are urgent, so an author has one every 2.4 s, and nothing is saved. It is kept as the fallback. |
| Let the relay pick out the urgent cells, unsigned | A relay could raise or clear any alarm. |
| A second root under the snapshot's one signature | It changes every stored snapshot, and each bulletin would carry 32 bytes of the other root. |
| A second stream for urgent keys | Batches would be whole on no node, and every rule for lost disks would have two streams to order. |
| **A signed excerpt of the urgent cells** | Nothing stored changes, it reuses patches, and nobody pays for it until a node asks. |

Who relays was the other choice. Trees among only the interested would need interests in the mesh's routes, where anybody can lie. Serving from a relay's own periodic copy
adds one period to another. So a node takes live what it relays, which on the grid is its own 40 or so neighbours. A vessel relays nothing.

A value's age is its author's signed time, and not when the patch came: a feed could bring an old patch punctually. The price is that an idle author's values look older than they are.

## What it saves

Simulated at 480 by `--bench interests`, with farms of 30 and one fresh seed each, for 40 s. These are telemetry's messages and log records alone, with no headers or file system.
The processor's time was taken on a crowded machine, and leaves out signatures.

| A vessel | Seed | GB a month in, out | GB a day logged | Signatures a second | ms a second | An alarm's p50, p99 in s |
|---|---|---|---|---|---|---|
| Everything | 2371672336 | 137.5, 0.6 | 11.1 | 143 | 13.4 | 2.6, 4.2 |
| Its own farm | 1045407894 | 89.8, 0.9 | 1.6 | 113 | 11.1 | 2.6, 4.4 |
| The same, with 10 urgent updates a second in the fleet, and not 200 | 2453568961 | 12.0, 1.2 | 1.4 | 20 | 4.2 | 1.6, 4.4 |

In that last run a platform, which took everything, received 99.6 GB. Among 24 real processes at 250 updates a second, in farms of three, nothing measurable was saved
(168 and 175 kbit/s in, against 176): decisions are most of that, and a third of the fleet is drafted. 2,000 was not run.

**Under the lab's load the goal of 50 GB in all is missed, by telemetry alone.** By estimate, the farm's 360 updates a second are 7 GB and the period 2. The rest is urgent keys.
To have each within 3 s takes 100 bulletins a second, whose signatures alone are 17 GB, and 26 with their frames. The other 55 are cells, which a bulletin sends whole, with their tombstones.
Urgent updates grow with the fleet, so at 2,000 we expect three to four times the bytes, and not 1.5. The farm and the period stay flat.

Sending a cell's changed entries in its place might bring the 90 to about 50. Below that, authors that chatter would have to wait longer than 3 s between bulletins, which is no longer live.

## What failed

The first stepping down waited a minute to step up again, and chose a period that filled an eighth of the share. Two fault tests caught that: a node was 5.8 s behind after its fade had ended,
and 47 s behind on a link that had given under 45. It now steps up as soon as the link widens, and fills half.
