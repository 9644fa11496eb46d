# Real weather at 480

**The question.** The storms had been tuned in the simulator alone. What do they cost 480 real processes on one machine, and which is worst?

Each row is one run on a machine of 32 cores (AMD EPYC) that ran nothing else, so no row meets the three fresh seeds that a goal asks for. The runs of 4959347a (release 0.3.0) and 4e666929 had 16 codegen units.

| Scenario | Seed | Commit | p50, p99 and worst to final, s | Goal for the p99 | Promises |
|---|---|---|---|---|---|
| `fade-third`, in its fade | 1941870043 | 05e4e281 | 6.1, 8.3, 8.9 | 8 | Held |
| `rush`, in its rush | 4138371989 | 05e4e281 | 7.6, 10.3, 12.6 | 8 | Held |
| `minglers`, while they lie | 3760743665 | 05e4e281 | 13.7, 24.6, 25.4 | 20 | Held |
| `provider-outage` | 2462127928 | 05e4e281 | 11.3, 30.5, 31.2 | 15 | Held, but one of the scenario's goals was missed |
| `overlapping` | 3607040426 | 4959347a | 10.0, 74.7, 278 | | Held |
| `overlapping` | 3607040426 | 4e666929 | 7.4, 33.0, 186 | a third of the row above | Held |
| `forkers` | 2821823402 | 4959347a | 214, 290, 362 | | **The fleet did not settle** |
| `forkers`, on a noisy host | 2821823402 | 05e4e281 | 169, 349, 358 | 20 | **The fleet did not settle** |
| `forkers` | 2821823402 | 5bd671ce | 5.3, 22.0, 24.4 | 20 | Held. All were expelled within 28 s. |

## What the runs showed

- **Forkers stalled one machine in both releases.** Our first guess was that the batched checks of 0.4.0 had caused the stall, and the run of 0.3.0 refuted that guess.
  Both runs broke the lab's checks `one order`, `one observed state` and `answers are kept`. The examples that we saw, which are of 0.3.0's run, were of nodes that ended one entry behind and of a proposal that was still pending.
  We did not keep the examples of the other run. [Forkers on a short processor](forkers-on-a-short-processor.md) has a cause. The run of 5bd671ce has that fix and other savings of processor, on another host, so it does not say which of those ended the stall.
- **The end of an outage costs more than the outage.** After `provider-outage` the p50 was 21.8 s, against 11.5 s during the outage, and each node sent 1,353 kbit/s over 60 links. [No hangover](no-hangover.md) later traced that in the simulator.
- **`overlapping` still fills the machine**, at 0.057 of a core for each node. Its slowest return took 65 s, where 0.3.0's took 97.
- In the fade of `fade-third`, the p99 age of an update is still over a minute.
