# Merging telemetry for less

**The problem.** Telemetry took 10 to 17 ms of a node's second among 480 real nodes, and `sessions::listers` 8 more on the API's thread. The aim was to halve a node's processor.

`cargo bench -p tidewatch-observed --bench processor` gives one platform the lab's load among 480, with real signatures and cold caches, and with no disk or threads. It began at 9.0 ms with 68 runs opened in a second, where real nodes had 10.4 and 89.
All figures below are from it, over its first 120 s, on 32 cores with a load average of 70 to 150. Only figures in one row ran side by side, and they vary by about 0.3 ms.

**Our wrong guess** was that signatures and pages, which are paid for each run, were most of it. The backlog had already cut those. Signatures were 14% of the profile, and the fold 46%: most of that for each update, in moving and sorting ops of over 100 bytes.

## What each change gave

| Change | ms a second before | After | Runs |
|---|---|---|---|
| A turn looks only at the authors that have branches aside or dropped, and at clocks only if a date is ahead | 9.0 | 9.3 | 3. **No gain shown.** The second build also had frame pointers and the [groundwork](a-save-waits-for-no-merge.md). We kept it, since those scans grow with the roster and ran after every call. |
| A write to a shared key opens only the waiting runs that change it | 9.3 | 8.5 | 3 |
| A fold sorts numbers and not ops, and unpacks only each key's last number (`state/changeset.rs`) | 8.5 | 7.2 | 3 |
| With a bridge's readings, a cell that stays one reading is rewritten directly (`state/cell/readings.rs`) | 13.3 | 10.1 | 1 |
| **All, with plain readings, in like builds** | **8.7, 9.1, 9.2** | **6.6, 6.9, 7.2** | 3 |

So it is a quarter less, and not half. Two changes are not in that benchmark:

- **`listers`** now reads a set that the published view keeps. Its first form took the API's thread from 10.7 ms to 3.0 among 480 real nodes.
- **A node that is not live keeps its backlog.** It used to open all 145 runs a second just when it was starved. Its authors' neighbours still flush at once. This was not measured by itself.

**The price** is the first read of every key after a quiet spell, which now waits 29 to 33 ms and not 12 to 15: shared writes no longer empty the backlog. With a bridge's readings at every author it waits 45 ms. A gateway is some sixteen times slower.

## Among 480 real nodes there was no gain

One run of each release on one host, with no AVX-512 and some time stolen. These are ms of a node's second, in the replica's and the merging thread together.

| | Steady | Apart | Rejoining |
|---|---|---|---|
| 0.3.0 | 13.4 | 7.5 | 11.1 |
| With these changes and [the two threads](a-save-waits-for-no-merge.md) | 18.2 | 7.9 | 12.7 |

The API's thread fell from 9.5 to 2.2. In the steady phase's profile some 6 ms went on heads, which 0.3.0 does not have, and which [a mend had multiplied](../bugs/in-0.3.0/a-recovering-author-passed-for-whole.md) after a founding. A patch for that is with its account.
The other two phases have no such cause. The replica is no longer starved and takes all its turns, and each turn wakes two threads. We guess that those eat the benchmark's gain, and did not confirm it.
In the return, making patches took 2.8 ms at the priority of decisions, a third of it in spelling new keys. That could be groundwork too.

## What lost, or was only bounded

| Lever | Measured | Why not |
|---|---|---|
| End the backlog's waits once a second, so that signatures are checked 31 at a time | 7.8 ms against 7.5 | Rounding down made the waits one push shorter: 56 runs were opened for 52. All signatures are 16% of what is left, so fuller batches can give 0.3 ms at most. |
| A backlog of 8 pushes, or of 40 | 6.6 and 6.2 ms against 7.1 | The first read waits 38 and 70 ms, and `observed_digest` lags as long as the backlog. |
| Send the state's hash with each run, so that relays check and pass on runs unmerged | At most 1.05 ms: that is what it saves to leave relayed runs unopened **and unchecked** | Their signatures would take a third of that back. It adds 32 bytes to each run, or 37 kbit/s, and a liar's run that checks and does not fold needs new rules. |
| A dictionary that shares its text with the one before | At most 11.6% of the profile, of which the page's hash and the search for each key would stay | It gains nothing once an author's keys are known. Over 420 s, the cost stayed between 5.4 and 7.4 ms with no trend. |
| No allocation in a fold | At most 10% of the profile, and 3% in page faults | It is spread over new pages, new dictionaries and the entries of sets and counters. |
| Fuller packets | Building all pushes is 8% of the profile | Lingering longer makes alarms later, and [packets hardly fell](what-telemetry-costs-a-processor.md#packets) when it was tried. |

## What is left

| Of 7 ms | % | The floor, reckoned, in ms |
|---|---|---|
| Folding 5,000 updates and hashing their pages | 33 | 1.5 |
| Signatures | 16 | 0.8 |
| New keys | 12 | |
| Looking up a shared key in every author, for this node's own writes | 9 | |
| Making pushes and probes | 8 | 0.2 |
| Reading the mail, sorting the backlog, and skimming it for shared keys | 8 | 0.2 |
| Admitting, logging, publishing and the rest | 14 | 0.3 |

The next step with most to give is to merge only when a reader asks, and only the authors of the page that it asks for. That lifts the bound which one whole read puts on the backlog.
