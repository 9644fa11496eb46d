# A price on computing

**The problem.** The simulator's nodes computed for free, and that [misled us](sums-along-a-grid.md): designs that checked more
signatures when the fleet was late looked sound, and collapsed on real processes. A gateway has about 0.06 of a server's core,
on which one check of a sum takes most of a tick.

## The choice

| Option | Why not, or why |
|---|---|
| Time each step on the host's own clock | It would price all logic, but no seed would replay, and the stand-in for BLS costs a thousandth of the real one. Not built. |
| Count instructions | The same for BLS, and it differs between builds. Not built. |
| **Count steps, and give each a price** | It replays exactly, and tells what the time went to. It is blind to logic that has grown slow. |

`Crypto` has a meter, which counts what a real node would do, with its own memory of Ed25519 verdicts and its own failed batches.
A host's packets leave when its share of a core has finished the turn that made them, and it reads nothing until then.
With no share nothing is delayed: 20 seeds with liars have the same fingerprints as before.

At first observed state got only idle time. The rounds of lists leave a starved node none, so at 0.005 of a core digests still differed after two minutes.
A real node's kernel gives that thread a tenth, and now so does this. On so little, a turn that takes over 3 s also passes for a pause, and the node is not live for some 8 s.

## The prices

`cargo bench -p tidewatch-fleet`, on a server whose other cores were about half busy. Its figures differ by a third with what shares the
core, and we took the slower, since the lab fills its machine.

| Measured, µs | | The price comes to |
|---|---|---|
| Sign an attestation; an event | 177; 432 | 165; 445 |
| Check an attestation; an event | 1,300; 1,900 | 1,400; 1,870 |
| Check 480 signers of one body; of 20; of 480 | 2,400; 2,800; 17,800 | 2,300; 3,630; 35,800 |
| Add 22 signatures; 480 | 331; 5,600 to 7,500 | 352; 7,680 |
| Ed25519: sign; check alone; check in a batch | 18; 30; 20 | 25; 45; 25 |

The parts of a check and of a signing were not timed apart, but solved from these. A body has one price though many are cheaper by the dozen, so hundreds cost twice too much.

The rest is fitted, and to one profile of 480 real nodes: 18 ms a second on the voting thread beside BLS, and 11.5 for telemetry beside Ed25519. How that
divides is a guess: 100 µs for a turn, 20 µs for a packet either way, 25 ns for each of its bytes, and 250 ns for each byte that a replica is sent.

## Beside real runs

The rounds of 0.1.0, at 480. The simulation is one seed at fca8180d, with 0.06 of a core and no telemetry. The real figures are from earlier runs with full load, on 32 cores that all shared.

| | Simulated | Real |
|---|---|---|
| Calm, p99 to final, s | 5.1, of 98, whose slowest met the fade. Another seed gave 4.3 at lower prices | 4.2 on a quiet machine, and 6.7 to 9.4 on a full one |
| A third faded, p50 / p99 | 12 / 31, with 443 bodies in a round | 7 / 19 |
| BLS, ms a second | 8.9 calm, and 21 faded | 20, in one profile of a full machine |

It collapses where the real fleet does, and then by half as much again. Hundreds of bodies are overpriced, and a real process may borrow an idle core, but we have not shown that those are why.
In a calm it is too hopeful about a full machine. The same seed with free computing was stopped unfinished, so **how much of that collapse is the price's alone is not measured**.

A simulated second of 480 took about 5 s of one core in the dev profile, and no function had over 4% of that. Founding is not measured, so `measure` does it with free computing.

## The lab's gateways

`--cores` gives each process a control group with a quota for each 20 ms. A node still runs at full speed until that is spent, so work of under a
millisecond is quicker than on a slow core. `--flush-ms` preloads a few lines of C that delay each flush. Throttling the disk would limit a rate and not a wait, and slow all who share its journal.

**What failed.** At first `strace --seccomp-bpf` delayed the flushes (fca8180d), which needed no compiler. On one thread it cost nothing. In a node, threads that
never flush were found stopped by it too, and under a quota each stop is a long wait. Nodes ceased to answer their clients, and six checks broke. We nearly took that for a collapse of the product's.

`smoke` on ten real nodes of the dev profile, one run each:

| Rounds | Held to | Cores used | p99 to final, s | Promises |
|---|---|---|---|---|
| Of 0.1.0 | Nothing | 0.07 to 0.09 | 1.1 | Held |
| Of 0.1.0 | 0.06 | 0.054 to 0.060 | 5.4 | Held |
| Lists | 0.02, and flushes 100 ms slower by `strace` | | Stopped: one node in ten answered, three minutes after the load | |
| Lists, the same seed | The same, by the library | 0.019 to 0.020 | 158 | Held |
