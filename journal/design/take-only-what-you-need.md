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

## What failed

The first stepping down waited a minute to step up again, and chose a period that filled an eighth of the share. Two fault tests caught that: a node was 5.8 s behind after its fade had ended,
and 47 s behind on a link that had given under 45. It now steps up as soon as the link widens, and fills half.
