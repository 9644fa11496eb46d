# The last check of 0.2.0

**It is not clean, not complete, and not of the last commit.** All runs are of real processes on one crowded machine. Each seed was fresh, and played once.

## On f7e1ea2f, in the release profile

| Seed | Played | Held | Outcome |
|---|---|---|---|
| 220322290 | 13 nodes, all 43 faults | 67 | Clean |
| 264471153 | The same with a register, and twelve sites | 244 | **One breach**, and one blind check |
| 332993751, 538787282, 115812605 | The sites `guests`, `interests` and `historian` | 46, 6, 4 | Clean |
| 98268164 | `full_size.py` among 60 | 50 | Clean. The slowest of 124 returns took 18 s. |

The breach is of C5. A node that was put back from a backup answered no observed write for 21 s. Started alone on that folder, its telemetry thread used 12.5 s of processor.
fb7283a7 replays runs many at a time. The check has not tried that cure.

`intruders_hear_nothing` was blind since its forgery took one page of state, whose only write came just after a start. It now takes every page, and is noticed in that record.

## On 86b9766f, in the dev profile

That commit lacks the last changes to observed state, and any later one. Six fleets of 13 each played all 43 faults. The judging of five was stopped, since the machine was needed. No larger fleet was run.

| Seed | Register | Checks held | Broken | Judged |
|---|---|---|---|---|
| 630547809 | no | 27 | 0 | In part, and none of its probes or sites |
| 327450110 | no | 27 | 0 | In part, and none of its probes or sites |
| 807196115 | no | 155 | 1 | Whole, with five sites |
| 193047551 | yes | 20 | 1 | In part, and none of its probes or sites |
| 712559174 | yes | 20 | 1 | In part, and none of its probes or sites |
| 626285921 | yes | 21 | 0 | In part, and none of its probes or sites |

None of the three breaches is traced, so each may be the product's or the check's. None has a test. None granted anything wrongly, or lost what was saved.

- **D7, seed 193047551.** A retraction at p006 was final at position 407. Its repeat, under the same key at 89 s, got no answer in 10 s. It was then ordered at 1086 under the same reason, and not as a renewal. The node had not restarted.
- **D4, seed 712559174.** A handover at p005 was pending for 51 s, and was then refused at 5722 as `signature_used`. The check knows no earlier use or withdrawal of its signatures.
- **O10, seed 807196115.** A batch that was sent to p005 0.4 s after its start had no answer in 10 s. That looks like the slow replay above.

## Changed tests

Those that changed between f7e1ea2f and 8fe8e34c, outside the source files, were read by a model that wrote none of them. All are as strict but one:
the five minutes of a thin link's observed state became twelve. 88dbf2d4 would put the old test back beside the new, and **has not been merged**.
