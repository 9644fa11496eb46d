# What telemetry costs a processor

## The problem

Among 480 real nodes on one machine, the telemetry thread took 14.4 ms of each node's second: Ed25519 2.3, allocating 1.7, BLAKE3 1.5, finding keys 1.3, copying 0.7, and the rest spread thin.
Nearly all of it is for each *run*, of which there are 143 a second. A run of 30 updates touches all six of its author's pages, and a node's caches are cold at every turn.
Signatures and hashes alone are 27 µs a run, so the floor is 3.8 ms while every run is opened. Fewer runs would break the five seconds.

## What each change gave

One platform's mail from a simulated fleet of 480 was replayed into real processes, which slept between turns and checked every signature. Each figure is the mean of nine, ±0.2 to 0.4.
The machine was loaded, so only those in one row, which ran side by side, can be compared.

| Change | ms a second before | After |
|---|---|---|
| Bitmaps and vectors for what each turn looked up in maps | 12.4 | 12.0 |
| A bit for each shared slot, and fewer allocations | 12.0 | 11.7 |
| Remembering members' points | 11.7 | 10.6 |
| Half as many turns. We took 200 ms for 120, so less than this | 10.6 | 9.4 |
| The backlog, with no reader and a shared write every 10 s | 11.7 | 9.4 |
| The backlog, and then half as many turns | 9.4 | 8.1 |
| Letting the allocator keep full pages (not taken) | 9.4 | 9.3 |

Three more were already in the first figure, and have only their shares of the real profile: updating the published view in place (0.6 ms), copying bytes whole and not through serde (0.3), and listing the history's folder seldom (not measured).

**The backlog** joins an author's runs while nobody reads or relays it: 68 signatures a second for 140. We had hoped for half of the time, but updates cost the same either way, and every `set` of a shared key opens it all.
**A node whose console or historian follows every key gains nothing by it.** The first read of everything after a quiet spell waits for some 400 runs, or about 40 ms of a server's core.

## Packets

Simulated at 480, seed 12. The floor for 57 kB a second is 51 packets. A *burst* is what one turn sends to one peer, and costs a system call and an acknowledgement.

| | Packets a second | Bursts | An update's p50, p99 in s |
|---|---|---|---|
| Before | 83 | 61 | 3.0, 4.6 |
| Longer turns, larger bursts, and every author along its row first (69f03391) | 73 | 45 | 2.6, 4.8 |
| Without the rows, which is what was kept. Another seed, and with vessels' bulletins, which had made it 88 packets | 85 | 50 | 2.8, 4.6 |

Rows first loaded the busiest relay of 160 with 1.31 times the mean, where a test allows 1.3, so it was taken out. **Packets have hardly fallen.**

## Not built

| | |
|---|---|
| Riding in the rounds' packets | A round's burst would grow from 8 kB to 48, and take 160 ms longer to leave. |
| A whole row pushing at one moment | Full packets and no lingering, but credit is a rate, and would smooth the burst out again. |
| Hashing a run's pages side by side | Up to 1 ms, but BLAKE3's library does not offer it. |
| [The context](bulletins-in-fewer-bytes.md) for tombstones in runs | A tenth of the bytes. Each relay would have to unpack and pack every run. |
