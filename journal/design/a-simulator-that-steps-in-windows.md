# A simulator that steps in windows, and what it found

`docs/simulator.md` says how to run it. Every figure here is simulated unless it says otherwise.

## One queue of events, or windows

The usual simulator pops one event at a time from one queue. That is exact, and uses one core. A 480-node run
needs about half an hour of one, and we wanted to try something every few minutes.

A packet takes 300 ms to cross a geostationary link, so nothing that a host does in the next 100 ms can reach
another host in that time. Each host therefore runs through such a window by itself, on any thread, and packets
change hands between windows in a fixed order. A test compares a parallel run with a serial one, to the byte
counts. We built only this way. Its price is that faults fall between windows, so a crash can't be aimed at one
instruction. Slow disks make up for that: with flushes of up to 3 s, most crashes land inside one.

Links carry real packets with acknowledgements, where a formula for delay would have been shorter. That way a
short cut, a paused peer and a slow receiver need no cases of their own. It also gave the simulator a bug of its
own: a repeated handshake reset one end of a connection. We first blamed the node, and wrote a fix that fixed
nothing.

How near it comes, for decisions alone on 600 ms links, at early commits that differ a little:

| p50 seconds to final | simulated | real processes |
|---|---|---|
| 48 nodes | 3.6 | 3.5 |
| 480 nodes | 5.7 to 6.3 | 6.1 |

## Can it fail?

The first thousands of seeds found no breach of safety, which might only have meant a blind audit. So we planted
bugs, one at a time, and ran seeds 0 to 299:

| Planted | seeds that failed | as |
|---|---|---|
| Voting before catching up | 114 | a second signature |
| Acknowledging before the flush | 174 | a forgotten proposal |
| Sending an event before its flush | 69 | a second signature (10), or no progress |
| A quorum one short | 9 | two orders |
| An old disk may call the roll | 2 | a second signature |
| Evidence of being current never lapses | 1, and 2 on a later commit | live on old state |
| A marker clears from round H, not H+2 | **0** | |

The last three rows say that 300 seeds are too few, and that the 60 in the test suite are only a smoke test. We think
the last got through because a member that has just been cleared signs at the frontier, which is already past H+2.

## What it found

- **A roll call could take 114 s** in a fleet of 24. Words went out faster than peers would keep them, and a lost one
  was repeated only after 30 s. Calls are now paced, repeated within seconds, and name who need not answer again.
 X
- **A deadlock at a change of key**, 7 seeds in 17,000. The new key could not join without the epoch's closing
  certificate. Its attestations rode in events. Nobody could sign an event after a restart without a roll call, and the
  roll call needed the new key. Words now carry the attestation too.
- **A proposal pending for ever**, one seed in 17,000. Peers replayed it from their logs under its author's retired key,
  and kept carrying that copy, so the author thought its own was on the way. Our first diagnosis was wrong, and the seed
  passed anyway, since any change of code tells a new story. Since then a fix counts only if the seed passes on the commit
  where it failed. Reading that code also showed that a liar could censor a proposal by carrying a forgery of it.
- **Observed state never current** in a fleet of four with one silent liar, or in a fleet shrunk to one.
- **A rejoin stalled the 330.** A late member signed several old rounds at once, its neighbours cited the last, and
  everyone else fetched that chain one round trip at a time, from relays that lacked it too. On 160 nodes, pushing
  such chains and asking neighbours that had moved on took the p99 while rejoining from 25 s to 11.6 s.

One figure misled us for a while: a p99 of 40 s in a whole fleet. Those were proposals that the island had made just
before it was cut off.

## The count so far

47,000 seeds over seven commits, 8,000 of them with liars. That is short of the 100,000 that we aimed for, and only the
last 7,000 ran on 6db6731. No node broke a rule of safety. Four reports of two orders were the audit's own fault: it
had not heard entries that a fleet of one first ordered while replaying its log. Of the other 52 failures, all failures
to settle or panics in the simulator and its liars, these kinds remain:

- A node with an empty disk, in a fleet of four where all three others had changed keys, finds nobody (seed 47714 at
  0741aae). It needs `tidewatch join`, as `docs/membership.md` says. Dialing whoever answers would cure it, and would
  hand the node's traffic to a stranger. The trial still counts it as a failure.
- With a liar that floods updates, about two seeds in 1,000 never show equal observed digests. That liar never stops
  writing, which may be all there is to it. We have not shown that.
- About one seed in 1,000 with liars leaves an honest node dropping in and out of `live` for the whole two minutes, with
  floods or on 1.2 s links at 8% loss (seeds 36611 and 36984 at 70af4ae).
- In a fleet of two, a node whose one neighbour is a liar that never answers does not call its observed state current.

## 106,000 more, at ff7483b

Of 84,000 seeds without liars, 10 failed. Of 22,000 with liars, 49 did. None broke a rule of safety: every
one is a fleet that had not settled 120 s after its faults ended. In 41, all with liars, observed digests
differed. In 7 a node could find nobody to prove the roster to it (seed 3292355). In 9 a node was not live
or not level, and in 2 a proposal had no verdict or no proof. [Why the seeds did not settle](why-the-seeds-did-not-settle.md) goes on from here.
