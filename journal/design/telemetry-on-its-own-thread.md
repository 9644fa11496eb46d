# Telemetry on its own thread

## The problem

Observed state came "last in each tick", but on the voting thread. A client's batch, a neighbour's runs and a
rebuilt set all ran between two steps of the node. A review saw one client's large set batches delay lockouts by 16 s.
Each cost had a bound of its own, and the ones that nobody had thought of had none.

## The choices

**Turns, and not channels.** The node keeps a *port*, which holds sealed envelopes. Every 120 ms it hands the replica one
briefing, with the mail, the roster and the link's state, and hands it no other until the report is back. So at most one
message is on its way in each direction, and neither thread can block on the other. While the replica is busy, the port keeps
512 kB from each neighbour and drops the rest. We considered a bounded channel for each kind of message and did not build it:
it wakes the thread for every packet, and a dropped change of roster would have been a wrong answer.

**The API's thread too.** It is one thread, and crews use it. So a batch's JSON is parsed, and a page of values is made and
printed, on the replica's thread.

**A report is about the past.** It says which snapshots under retired keys lack a vouch, as of its briefing. If our own vouch
was ordered meanwhile, acting on it would discard the only copy. So the node ignores that part unless the roster and the vouches
are still those of the briefing, and the replica checks again before it discards.

The simulator, the fuzzers and the liars take a turn at once and deliver its report at the next wake, so they stay deterministic.

## Figures

Four real processes on loopback, unoptimised builds, a busy machine, one run each. Clients fill and empty 40 sets of 10,000
elements in batches of 10,000, at the node that takes the lockouts. After is `--bench contention`. Before is the same load from a script,
since the old program can't read today's fleets.

| Median and worst of ten lockouts | No writer | One | Eight |
|---|---|---|---|
| dde0e02 | 0.61, 0.86 s | 0.66, 1.00 s | 1.10, 1.70 s |
| On its own thread | 0.61, 0.77 s | 0.66, 0.79 s | 0.70, 0.86 s |

With eight writers the old node saved 187 batches during its ten lockouts, and the new one 33 during its shorter ten. Its thread
has a lower priority, and the machine was full.

## What went wrong

- **We never reproduced the 16 s.** Our first load, one shared set, showed no delay at all on the old code (0.69 s with eight writers
  and without). Sets twice as large as those above gave 2.1 s at worst. So the test that we keep does not depend on a load:
  `lockouts_go_on_while_telemetry_is_stuck_and_then_it_catches_up` stops the replica altogether.
- **A turn of 120 ms slowed small fleets**, where each round trip grew by two turns, and a test of brief links failed. A turn is now a
  millisecond for each member, from 40 to 120.

## Still open

`/v1/status` and `/metrics` ask the replica for its digest and counts, so they wait for the batch at hand and the one behind it.
