# Back in ten seconds, nearly

## The problem

The last of a third of the fleet should be `live` within 30 s of a heal, and we aimed for 10. With summed rounds and
[one fetch](one-way-to-fetch.md), a simulated fleet of 120 took 13 to 17 s. We expected the time to be in fetching. Watched second
by second, it was not: links came back in 1 s, the ledger by 4 s, and the rounds by 6 s. The rest was waiting for *evidence*.
A returning voter proved itself current by its own events, which it can sign only once it is level, and which then take four
rounds to be ordered.

## A marker at first contact

A node without a vote already has neighbours carry a marker. Now a voter that has been adrift does so too, from its first link,
so the marker is ordered while it fetches. Stalled nodes no longer offer to carry one (a9329c0).

| Simulated, 37 of 120 back from 25 s, no telemetry | Last live, s, by seed | p99 to final among the rest, s |
|---|---|---|
| Own events | 13, 15, 17 | 17.1, 7.4, 10.8 |
| **A marker** | 10, 10, 15 | 5.9, 7.8, 9.7 |
| Own events, before the link was measured | 15, 13 | 5.6, 6.5 |
| A marker, the same | 16, 10 | 11.2, 6.4 |

So it usually saves 3 s, and once it did not. In the run of 15 s all were level after 8 s, and then none became live for five
seconds. We suppose a close election, and did not confirm it.

With 150 of 480, simulated on two nearby builds, the last was live after 18 s (a cut of 28 s) and 13 s (20 s). In the second, a
sample of nodes asked for a certificate 1 to 2.5 s after the heal, and had its ledger two or three seconds later.

## Three days, on real processes

We ran `three-days-dark` at 40 nodes on a busy machine, cut short to 60 s after the heal and 20 s to settle. Eleven returned, over
a gap of 864,000 decisions, to the thirteenth epoch.

| One run each | Last live | A vessel on 128 kbit/s was behind, p50 / worst | Verdicts that its stream never showed |
|---|---|---|---|
| What a client waits for shares a class with observed state | 11.7 s | 17 / over 59 s | 128 of 800 |
| **Recent entries go ahead of it** | 11.0 s | 28 / 39 s | None |

The first run showed a mistake of ours. The vessel jumped to a checkpoint, and the few entries that it skipped were then fetched
in the same class as three days of telemetry. Its stream of the order, which never skips, stood still until the run ended. The
last 2,048 entries now count as decisions when a client waits for them. Older ones do not, or one client's export would starve telemetry.

The lab called both runs broken, since that vessel was still fetching observed state when they closed. In the second it was also a node whose
values were compared, which counted against saved updates, and for three seconds the busiest downlink was 5 kbit/s over its budget of 1,700.

## What remains

The aim of 10 s is missed, and 480 real processes were not measured here. While a backlog of 480 is ordered and telemetry returns,
the thin vessel is far outside its 15 s.
