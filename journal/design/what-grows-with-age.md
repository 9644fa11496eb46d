# What grows with a node's age

**The problem.** In an hour under load, five nodes' memory rose from 64 to 90 MB, and one node's processor from 0.14 to 0.22 of a core. We took telemetry for the cause.

We ran five real nodes with a register for five minutes, on a busy machine, with each load by itself. One node ran under `heaptrack`, with the system's allocator.

| | First 50 s | Last 50 s |
|---|---|---|
| **20,000 updates a second,** four times the usual: MB | 83 | 99, and 94 in the second 50 s |
| telemetry's threads, ms a second | 168 | 85, with a fifth fewer updates saved |
| **2,400 decisions a minute,** as many as in 49 usual minutes: MB | 66 | 82 |
| the API's thread and its workers, ms a second | 22 | 36 |
| written to disk, kB a second | 314 | 933 |

So telemetry gets cheaper as its keys become known, and the steady growth follows decisions. The traced node ended with 20 MB on its heap. What it held of the past:

| | MB | Its bound |
|---|---|---|
| Copies of the ledger, for checkpoints | 3.5 | That of the ledger |
| Alarms that have ended, and copies of that list | 1.8 | 1,000, for an hour |
| SQLite's caches | 1.7 | Its cache size |
| People's spent signatures, in the ledger | 0.8 | **A day's,** and 256 for each key |
| Claims of judged proposals; idempotency keys; checked signatures | 0.6; 0.3; 0.5 | 2,048; 4,096; 3,500 |

We found no leak. All but the spent signatures fill within an hour. Those take 32 bytes each, so a day of 200 signed decisions a minute is reckoned at 9 MB in the ledger and in each of its copies.
The rest of the rise in resident memory is not on the heap, and we did not trace it.

## The one fault

The lab's load raises many short alarms. The node rewrote all of `alarms.json` at each change, which was half a megabyte once it listed 1,000 ended alarms.
That size is the traced heap's, and we infer that it is what tripled the disk's figure above. At one change a second that is 40 GB a day, on a flash card.

| Option | Verdict |
|---|---|
| Save less often while the list is long | By argument. A crash in a cut would lose an alarm that can't be raised again until the node is live. |
| **Keep closed alarms in a second file, 32 at a time** | Chosen. Every change is still on disk at once. By arithmetic, a change writes about 25 kB in place of 500. |

The node still copies the list twice a second to see whether it has changed. No run of two hours was made, before or after.
