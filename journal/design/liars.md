# What the liars broke

> *Partly superseded.* Its figures, and its defences of how events spread, are from before [sums along a grid](sums-along-a-grid.md).

**The problem.** The safety argument covers the order. It says nothing of whether a fleet with liars
in it gets anything done, and the first node was written for honest losses.

**How we looked.** Each liar is a production node with someone in between it and the world
(`crates/liars`). We considered writing liars as separate programs, but they would have needed their
own DAG, catch-up and mesh just to stay in the fleet. This way a character is a few dozen lines, and
the same lines run in the simulator and as a real process.

No liar ever split the order, stopped an honest node or got one convicted. Four all but stalled the fleet.

## Simulated: 20 of 61 lying, on geo

That leaves exactly a quorum of honest members. Time to final for honest proposals, p50 / p99 s,
one run each: `cargo run --release -p tidewatch-sim --bin liars -- --nodes 61 --liars 20 --seconds 60`.
Between the columns lie the fixes below, and also other work on pacing and repair.

| Character | At first (8a2a07f) | After (293ae19) |
|---|---|---|
| forge | **stalled**: 113 pending a minute later | 4.1 / 13.1 |
| proposal-flood | **stalled**: 91 pending | 19.4 / 25.7 |
| fork-bomb | **68.3 / 91.9**, not all expelled in 60 s | 3.4 / 13.0, all expelled in 14 s |
| censor | **26.6 / 77.3**, 20 pending | 7.7 / 14.1 |
| fork | 17.4 / 42.0, all expelled in 41 s | 3.9 / 23.5, in 26 s |
| connection-flood | 19.8 / 36.9 | 5.1 / 7.3 |
| request-flood | 16.9 / 32.1 | 4.6 / 11.1 |
| withhold | 6.1 / 25.8 | 3.7 / 15.9 |
| delay | 5.4 / 18.5 | 3.9 / 13.2 |
| twin | 4.1 / 12.3 | 3.6 / 4.9 |
| silence | 5.4 / 7.6 | 3.3 / 4.7 |
| garbage | 4.5 / 7.5 | 3.5 / 4.2 |
| straddle | 4.1 / 6.6 | 3.9 / 5.9 |
| false-clock | 3.8 / 5.4 | 3.3 / 4.3 |
| bluff | 3.8 / 4.7 | 3.5 / 4.5 |
| fork-stream | not yet written | 3.5 / 10.2 |
| update-flood | not yet written | 4.3 / 5.2 |

## Real processes: 39 of 120 lying, on geo

Under full load, 90 s each, one run each on an 8-core machine: `scripts/liars`. The target is a p99
under 60 s. This is 13ea120, before the last two fixes for `forge` and `request-flood`.

| Character | p50 / p99 s | All 39 expelled everywhere, s | kbit/s out | MB, busiest |
|---|---|---|---|---|
| silence | 4.7 / 6.0 | | 693 | 48 |
| straddle | 4.4 / 8.0 | | 760 | 48 |
| false-clock | 3.9 / 8.9 | | 786 | 49 |
| garbage | 4.9 / 9.2 | | 1,031 | 53 |
| censor | 8.8 / 14.3 | | 805 | 50 |
| bluff | 4.2 / 15.5 | | 866 | 50 |
| fork-stream | 4.1 / 16.0 | 61 | 872 | 52 |
| withhold | 7.0 / 16.5 | | 811 | 50 |
| twin | 6.7 / 16.6 | | 1,360 | 57 |
| connection-flood | 9.4 / 17.1 | | 1,128 | 52 |
| delay | 7.3 / 18.8 | | 862 | 51 |
| forge | 23.2 / 33.4 | | 1,032 | 48 |
| fork | 8.3 / 37.7 | 56 | 1,051 | 52 |
| fork-bomb | 10.5 / 40.1 | 71 | 1,097 | 55 |
| request-flood | 38.2 / 56.6 | | 3,093 offered | 48 |
| proposal-flood | **no figure** | | | |
| update-flood | **no figure** | | | |

Every promise that these runs test held. The last two had not settled 100 s after the load ended, and
were stopped before they reported.
The times to expel include restarting each node as a liar. One forker among 480 (afb0b25) was voteless
everywhere in 16.4 s, with p99 to final at 7.5 s.

### Again, at 8acb267

With those two fixes, and with the send budget lowered from 88% of the link to 72%.

| Character | p50 / p99 s | All 39 expelled everywhere, s | p99 age of an update, s | kbit/s out |
|---|---|---|---|---|
| silence | 4.7 / 5.7 |  | 3.3 | 697 |
| false-clock | 3.9 / 6.4 |  | 7.0 | 783 |
| fork-stream | 3.8 / 6.8 | 37 | 16.2 | 840 |
| straddle | 4.5 / 7.2 |  | 6.1 | 768 |
| connection-flood | 4.6 / 7.4 |  | 40.1 | 1161 |
| twin | 4.5 / 9.3 |  | 22.9 | 1249 |
| update-flood | 8.0 / 11.0 |  | 46.4 | 1218 |
| censor | 8.1 / 11.1 |  | 5.0 | 807 |
| garbage | 5.0 / 12.9 |  | 17.5 | 1027 |
| bluff | 4.0 / 13.0 |  | 18.7 | 875 |
| withhold | 7.2 / 18.1 |  | 17.7 | 824 |
| delay | 6.2 / 18.3 |  | 29.1 | 895 |
| request-flood | 6.7 / 20.9 |  | 60.0 | 1649 |
| forge | 23.9 / 34.8 |  | 60.0 | 1038 |
| fork | 6.6 / 42.6 | 64 | 42.9 | 1200 |
| fork-bomb | 9.6 / 43.5 | 66 | 38.0 | 1115 |
| proposal-flood | **missed** | | | |

Every promise held in the runs that finished. An age of 60 s means that the watcher gave up.

`proposal-flood` stalled the fleet, and we stopped the run. [A share for each author](a-share-for-each-author.md)
has the cause and the cure.

### All eighteen, and all in time

At 4cd9dda less the two fixes of 9ca877a, two fleets at a time on 32 cores, one run each. Every run was
valid, every promise held, and no proposal was missed. The figures are for the 90 s of lying.

| Character | p50 / p99 s | All 39 expelled everywhere, s | p99 age of an update, s | kbit/s out | MB, busiest | Seed |
|---|---|---|---|---|---|---|
| silence | 4.5 / 5.5 |  | 3.2 | 646 | 44 | 434799897 |
| false-clock | 3.6 / 6.0 |  | 2.9 | 671 | 40 | 3162099355 |
| straddle | 4.1 / 6.0 |  | 3.7 | 674 | 41 | 165475988 |
| connection-flood | 4.8 / 6.5 |  | 8.7 | 1104 | 44 | 2541672963 |
| fork-stream | 4.0 / 8.3 | 61 | 3.2 | 875 | 43 | 3040172666 |
| garbage | 4.9 / 8.6 |  | 2.9 | 874 | 46 | 993030299 |
| twin | 4.2 / 8.7 |  | 6.7 | 1041 | 43 | 3733951028 |
| proposal-flood | 4.4 / 8.9 |  | 9.7 | 941 | 43 | 2123682121 |
| bluff | 4.7 / 11.6 |  | 2.8 | 848 | 40 | 4271965124 |
| withhold | 6.9 / 12.5 |  | 14.7 | 702 | 45 | 1042777845 |
| censor | 8.3 / 13.7 |  | 2.8 | 713 | 41 | 1514473004 |
| payload-flood | 8.2 / 14.8 |  | 46.2 | 1282 | 80 | 1572295058 |
| update-flood | 9.4 / 15.3 |  | 14.2 | 1101 | 69 | 4111445557 |
| delay | 8.3 / 15.9 |  | 14.7 | 748 | 46 | 2234670184 |
| fork-bomb | 3.9 / 16.4 | 62 | 4.9 | 742 | 43 | 1366082199 |
| fork | 4.3 / 17.3 | 28 | 7.1 | 857 | 43 | 2596353868 |
| forge | 12.3 / 18.6 |  | 16.2 | 1002 | 46 | 790547195 |
| request-flood | 8.3 / 26.0 |  | 16.2 | 1716 | 42 | 2004209182 |

`request-flood` is now the slowest, and worse than its 21 s above. Honest nodes still offer their links more
than they carry. With `fork-bomb` and `fork-stream`, half of the expulsions took under 30 s and the last
about 60. We suspect the 40 s for which a node relies on another's accusation, and have not checked.

`membership` at 120 nodes, on the same build, was valid and kept every promise, with p99 at 5.8 s. Three
members were removed under load and found shut out, came back under new keys, and then nothing could be
decided without their votes. A run at c622292 gave 6.3 s.

**Other runs.** While fixing, on a busy machine, all valid, p99 s: `forge` 15.0, `payload-flood` 19.1 and `fork` 40.7
before the wait described below; `fork` 16.3 and `fork-bomb` 19.4 with it; and at c622292, `proposal-flood` 11.5,
`withhold` 12.5 and `request-flood` 24.9. An earlier `payload-flood` run, which we stopped, stood still for
30 s when the liars were killed.

Ten runs at 01ad8e5 were **invalid**, though their promises held: the machine was several times
overloaded, and the lab had put its own clients behind the nodes (fixed in 4cd9dda). Their p99s were `twin` 8.8,
`proposal-flood` 11.9, `withhold` 13.7, `fork-stream` 15.8, `fork-bomb` 20.4, `fork` 20.6, `forge` 23.9,
`request-flood` 55.0, `delay` 56.9 and `payload-flood` **162.9**. That last stall began as the ledger passed 16,384
lockouts, from where each new one made it count them all. It now keeps the counts (ad8f461).

### All nineteen, with bids

At 2fba273, each on an 8-core machine of its own, one run each. Every run was valid, every promise held, and no proposal
was missed. `heckle` is new, and attacks the bids.

| Character | p50 / p99 s | All 39 expelled everywhere, s | p99 age of an update, s | kbit/s out | MB, busiest | Seed |
|---|---|---|---|---|---|---|
| silence | 4.1 / 5.2 |  | 2.9 | 628 | 39 | 1891938813 |
| false-clock | 3.2 / 5.6 |  | 2.9 | 658 | 40 | 3215330406 |
| straddle | 3.5 / 6.8 |  | 2.7 | 655 | 40 | 1641447784 |
| twin | 4.0 / 7.4 |  | 11.5 | 988 | 41 | 3019156698 |
| proposal-flood | 3.8 / 8.1 |  | 6.8 | 848 | 43 | 3331141950 |
| connection-flood | 5.2 / 8.2 |  | 4.0 | 1071 | 42 | 2553862590 |
| fork-stream | 3.4 / 8.6 | 63 | 3.4 | 734 | 42 | 216353855 |
| garbage | 4.4 / 11.0 |  | 3.2 | 862 | 43 | 3485845345 |
| update-flood | 8.9 / 13.4 |  | 8.6 | 1154 | 65 | 550884655 |
| heckle | 6.8 / 14.6 |  | 4.5 | 894 | 43 | 1879945894 |
| delay | 8.4 / 15.9 |  | 10.8 | 685 | 41 | 1466684238 |
| bluff | 4.3 / 16.7 |  | 2.6 | 826 | 40 | 3485706138 |
| censor | 11.3 / 18.6 |  | 2.7 | 693 | 40 | 2437917188 |
| withhold | 8.1 / 18.9 |  | 12.2 | 658 | 41 | 1855837792 |
| fork | 4.3 / 19.3 | 30 | 8.7 | 843 | 43 | 1901847173 |
| forge | 15.3 / 21.7 |  | 22.0 | 895 | 43 | 3901562701 |
| request-flood | 12.6 / 21.8 |  | 20.4 | 1823 | 46 | 2326288107 |
| payload-flood | 14.5 / 24.5 |  | 60.0 | 1074 | 64 | 2393128500 |
| fork-bomb | 5.3 / 31.7 | 63 | 16.2 | 791 | 44 | 2298296921 |

Several are worse than in the table before, most of all `fork-bomb` (16.4 s there) and `payload-flood` (14.8 s, and its watcher now
gave up on updates). The machines differ as well as the code, and we have not told the two apart. After `update-flood` the
fleet took 137 s to settle. A second run of it, at f33b70b, gave 9.4 / 15.6 s and settled in 140 s.

### All twenty

At 6d2f0a7, on 8-core machines, one run each. Every run was valid, every promise held, and no proposal was missed.
`mislead` is new, and attacks [those who are catching up](a-liar-wastes-only-its-turn.md).

| Character | p50 / p99 s | All 39 expelled everywhere, s | p99 age of an update, s | kbit/s out | MB, busiest | Seed |
|---|---|---|---|---|---|---|
| false-clock | 3.3 / 5.5 |  | 2.8 | 662 | 40 | 251039761 |
| mislead | 3.3 / 5.6 |  | 6.2 | 653 | 40 | 358010970 |
| silence | 4.1 / 5.9 |  | 3.1 | 641 | 40 | 542971812 |
| straddle | 3.7 / 6.5 |  | 3.2 | 653 | 40 | 356957625 |
| garbage | 4.1 / 7.9 |  | 7.0 | 788 | 44 | 755033700 |
| fork-stream | 3.5 / 8.8 | 60 | 3.7 | 759 | 41 | 128158147 |
| proposal-flood | 4.2 / 8.9 |  | 11.3 | 902 | 45 | 122220046 |
| heckle | 6.0 / 10.9 |  | 3.2 | 874 | 45 | 1013191531 |
| connection-flood | 5.7 / 11.6 |  | 4.4 | 999 | 43 | 751770676 |
| update-flood | 7.5 / 11.6 |  | 39.3 | 909 | 59 | 539586873 |
| withhold | 8.6 / 14.7 |  | 16.9 | 638 | 42 | 1004499411 |
| bluff | 3.9 / 15.5 |  | 3.3 | 856 | 41 | 575066177 |
| twin | 4.7 / 15.7 |  | 4.8 | 999 | 43 | 317260355 |
| delay | 8.8 / 17.7 |  | 16.9 | 659 | 42 | 471249573 |
| request-flood | 5.9 / 17.7 |  | 24.0 | 1654 | 45 | 946218351 |
| forge | 12.8 / 19.7 |  | 29.7 | 913 | 42 | 755410424 |
| fork | 5.3 / 27.1 | 40 | 9.3 | 795 | 44 | 214873196 |
| payload-flood | 9.1 / 32.1 |  | 37.3 | 1052 | 72 | 926505343 |
| censor | 13.1 / 34.2 |  | 2.9 | 708 | 41 | 789208048 |
| fork-bomb | 9.9 / 51.6 | 69 | 20.2 | 809 | 45 | 713509320 |

All are under the minute, but **the tail is worse again**: `fork-bomb` was 31.7 s, `censor` 18.6, `payload-flood` 24.5, `fork` 19.3 and
`twin` 7.4. With one run each we can't tell how much of that is chance. After `update-flood` the fleet took 189 s to settle, where it took 137.

The simulator puts most of it down to chance. These are p99s in seconds, for three seeds of a minute each. Only `fork-bomb` is clearly worse.

| Simulated | 8dcad79 | 6d2f0a7 |
|---|---|---|
| `fork-bomb` | 18.4, 18.9, 22.6 | 26.2, 23.1, 22.6 |
| `censor` | 19.8, 24.6, 17.4 | 24.6, 16.0, 19.6 |
| `payload-flood` | 14.1, 18.3, 24.0 | 12.2, 16.1, 13.1 |
| `fork` | 15.6, 13.6, 12.6 | 17.4, 16.4, 12.2 |
| `twin` | 9.2, 10.5, 8.5 | 7.7, 6.8, 7.6 |

We had blamed the bids for `fork-bomb`, and in the simulator they are not the cause. Two seeds gave 26.5 and 25.1 s. With no bids while a
forker is known they gave 29.6 and 22.7, over the first 45 s. The time goes in the first four rounds, of five seconds each, before any
expulsion can be ordered. In the real run the order all but stood still for 40 s, and for part of that no node said `live`. Under
`payload-flood` the simulated links carry 800 kbit/s of events alone, and a round takes two seconds. We mended neither.

## What was wrong, and what we did

**A forgery was worth more than silence.** Events are relayed before they are checked, on the theory
that a forgery only fails. But a forged event that cited a missing parent looked as if it were about
to be read, so the real one was never asked for. It also used up the slot's one relay, so its feed was
never blamed. Now only a neighbour's first, expected event in a slot is waited on (81f8e0c).

**Asking one neighbour at a time.** With a third lying, a third of tries fail, and a round waits for
the unluckiest of 41 nodes. A retry now goes to three. That commit took `censor` from 77 s to 17.

**Floods of proposals** took two tries. A pace for each author plus a shared one (1d7a441) left
rounds at 3 to 6 s: each node let in a *different* part of the flood, so candidates' events mentioned
160 proposals that nobody held, and everyone fetched them whole. Carrying at most 32 of the surplus,
and not asking wider or sending large events twice when links are full, gave 15.9 / 20.0 (e4ad9f7).

That was not enough at 39 of 120: see [a share for each author](a-share-for-each-author.md).

**One forger made forgers of all its subscribers**, since they passed its events on unchecked. Now nothing
from a discredited neighbour is passed on before it is checked, and repair asks others first (aed91e2).
`forge` went from a p99 of 35 s to between 15 and 19.

**Known forkers were still cited.** With none to spare, the first quorum of a round nearly always
holds some, and each cited branch must be fetched by half of the fleet. A member now waits up to 3 s for
a quorum without them (ceb4c38). `fork` went from 41 s to 16, and `fork-bomb` from 44 to 19.

**Floods of requests** also took two. First a greedy neighbour was only moved to the lowest class
(7ab343a). The simulator gave p99 27 s and we left it. Real QUIC resent all that the liars' full links
dropped, outside our budget, and p99 was 57 s. Now such a neighbour is refused (505f7f5).

**A wrong guess.** Two seeds in 1,500 left honest nodes jumping from checkpoint to checkpoint for
ever. We blamed an eclipse, then a slow ledger download, then our own allowance. The first two look like
real weaknesses, so their fixes stayed (13ea120, bf011b2), but neither cured these seeds. They even
seemed to, because the trial's draws had changed meanwhile; replayed on the old commit, both still
failed. A trace showed the cause: one forging feed cost a lagging node three seconds in each round,
and a node that is behind blames nobody. A neighbour whose event proves forged is no longer waited on
(30f5560), and both original draws pass.

**Found by reading, not by a liar.**

- A returning node took the list of a ledger's pieces on trust, so a liar could feed it 2,048 false ones
  for hours. The checkpoint now commits to the list.
- A node dropped its proof of a fork if an accusation was already pending. A forker could accuse
  itself, and cancel that with a rival proposal. Proofs are now held until the expulsion.
- Under a key of small order one signature fits every message, and gossip tells events apart by their
  signatures. Rosters now refuse such keys.

## The fork across a long cut

One side prunes its branch long before the other returns. Keeping every signed claim would cost
about 47 kB a round at 480, for ever. Having the returning node broadcast its last rounds would cost
everyone 140 kB for each of 150 nodes. We built neither. The side that goes on shelves four rounds
around each absent member's last event, and the returning node sends ten neighbours two salted
bytes for each event, about 3 kB. The test cuts for six minutes, restarts the majority meanwhile, and
fails if the asking is turned off. It is simulated: no test plays this on real processes.

## Fuzzing

That has [a page of its own](fuzzing-past-the-signatures.md).

## A fork across a cut, on real processes

Four nodes, eight seeds: one member could hear but not be heard while another forked, and was then cut off for a
minute. The forker was killed before the heal. It lost its vote in all eight, and the order stayed one. But that is
the easy case. An honest node held both branches early in the cut, and the rest had stalled and pruned nothing. A
fork that comes to light only after pruning is still tested in the simulator alone.

## The bounds on what they can still do, as they stood at f7e1ea2f

- **Use their own authority badly.** A member may write false readings, to `fleet/` keys too, and say falsely that its own
  turbines are isolated. In a trial fleet it may lock out any free turbine and dispatch any free crew. All of it is signed. The stewards can remove the
  member and override its grants. Nothing here checks that a reading is true.
- **Misuse a touch of an older passkey**, which was made at a console. A captured node can turn it into a lockout, a dispatch, a lock on, a retraction, a revocation or the withdrawal
  of what frees, or end a grant from before rules 6. It can replay a person's retraction once the fleet has forgotten it, about once a day. It can also hold back what was signed at it until that expires, and tell its own clients anything.
- **Slow decisions down**, by several times when they are close to a third. Any member may
  bid in any round, so it needs no high rank to hold the order up with a close election.
  While rounds take over 2.5 s, a proposal that is about to expire does the same.
- **Hold turbines in a refounded fleet**, some 4,000 times among all liars. That stops work there, and frees nothing. It can have a key made void once for each enrolment or removal of its owner that controllers or stewards have signed since about then. It can put each key and row of the register in doubt once, out of the same 4,000, which stops work and no lockout, lock or revocation. If it drafts or extends the refounding, it can add requests that were truly signed and never
  ordered, beyond what any honest survivor has seen. The stewards are shown each.
- **Fill the disk, at a bounded rate.** The order is kept for ever, and a liar can add 2.5 kB of proposals to
  it in each round, or 88 kB when it ranks high, until it is removed. Liars can also use what the honest leave
  of the 8 kB/s at which proposals are spread. Memory is bounded, but not tightly: each liar can make every
  node hold 20 MiB of observed state in each of up to eight streams, and the ledger can be grown to some
  16,000 lockouts. 39 of 120 that fill their events do that in about a minute, at some 400 entries a second.
  Marks of made-up starts and vouches add 11 MB for 159 liars, all of which a node with an empty disk must fetch. While they stay in the fleet they can add 23 kB more
  for each key that is replaced, so after some 800 new keys it takes over two minutes at 2 Mbit/s.
  What they leave in the pools, 8,192 proposals at most, is ordered at some eight a round.
- **Spoil `fleet/` keys.** Any member can overwrite, remove or delete what it has seen there. It can't reach a later write,
  except that once a node has removed 20,480 insertions which it never drops, that node can remove no more of the liar's, and only a few at a time of each other member's. It can still delete the set.
- **Fork a stream unproven**, by signing no place twice, if no node holds the batches between. All nodes still end with the same state.
- **Have events held.** What a neighbour sends that is unchecked or can't be taken may fill some 4 MB, and is then dropped. An event of false evidence can take
  seventeen times its length in every node's memory for as long, which comes to about 1.5 MB for each liar.
- **Waste a neighbour's link.** A member can send as fast as its own link allows, whatever credit it was granted. A lean node hangs up on one that
  pushes to it, but not on one whose flood looks like answers.
- **Outrun a thin link.** It fetches every entry, and 128 kbit/s brings 140 a second at most. Two members that fill
  their events stay under that, and many do not.
- **Keep the honest from agreeing on its own readings**, by never ceasing to write. They fall behind it, now and then by
  over a minute, and a node that starts may hold its reads for two.
- **Hold back new rules**, with over a fifth of the weight, by never announcing them, until the stewards remove them.
  Or announce rules and then fall silent, so that fewer are ready than it seemed: check that the honest have all upgraded.
- **Delay a roll call**, for 20 s by claiming to be ahead, unless the caller's other neighbours are a quorum. If an honest member's clock is over 45 s from its neighbours', then by replaying
  enough of its old words it can keep them from fetching the new ones, so that only those which are pushed get through. That matters only while the whole fleet is stalled after restarts.
