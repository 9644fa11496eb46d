# starved-1: six digests after two minutes

**How it showed.** One run at 480, on a machine with 30.6 of 32 cores busy, [broke "one observed state"](../design/0.2.0-beside-0.1.0.md). Its record was not kept.

**Likely cause.** Lag. Telemetry gets a tenth of a core that it shares with a voting thread, and voting goes on after the last write. Every starved fleet below lagged, and none diverged.
None took 120 s either, so that run's cause is inferred and not shown.

| Fleet, on a loaded machine and in dev builds | Agreed after the last write |
|---|---|
| Real: `scenarios/bench.toml` with 48 nodes on two cores. Updates were up to 56 s old | In 46 s |
| Real: 40 nodes on one core. After the first phase nearly no write was answered within the client's 15 s | In 39 s |
| Real: 48 on two cores, stopped 12 s after the last write on purpose | Not yet: 48 digests. In the pair that we read, all 4,758 keys that differed were of authors whose last batches had not come |
| Simulated: 100 replicas with half, and with a quarter, of the processor that their load needs, through a cut | Within 20 s, and 50 s |
| Simulated: 12 replicas that stall for up to 20 s, on links that change and narrow, 40 seeds (`replication/starved.rs`) | Within 8 s of the last stall |

**Is it needlessly slow?** Not by much. We guessed that a lagging node takes every author for withheld, and fetches whole pages. It does make a detour or two a second, but fetched no page.
With a quarter of the processor each replica took some 140 patches after the last write, where 99 would do. So nothing in delivery was changed.

**What changed.** The lab now reads the state behind each of five digests. It says which keys differ, whether their writers' heartbeats agree, how long each digest had stood and how many authors
its node was fetching. A state is read in pages, so one that is still changing can show a few keys as differing under one heartbeat.
A node that gave no last status used to pass for one more digest, and is now named as that. It still breaks the check.
