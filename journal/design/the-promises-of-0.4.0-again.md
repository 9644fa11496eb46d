# The promises of 0.4.0, checked again

[The first check](the-promises-of-0.4.0.md) never put a stop of work, a group, a lockout with its crew or a boarding under load. A model that wrote none of the product made this second check.
It wrote the new rules from the manual and from `/openapi.json`. It read the product's code only afterwards, to trace findings and planted bugs. Every run is of real processes.

**No check found a turbine wrongly safe, two crews on a lockout, two orders or a lost write.**

## What was added

[The list of promises](../../tests/outside/PROMISES.md) has 165 rows, of which L20 to L24 are new. The site `gale` runs a fleet of any size on emulated satellite links, with 12 turbines in three overlapping strings.
Clients at every node race to lock out, send crews, board, extend, stop, resume, say NOT isolated, acknowledge alarms and sign sightings. Meanwhile the site plays 12 faults, often two at a time.
They include kills, pauses, one-way cuts, a split, lost and old disks, failing flushes, a restart of the whole fleet, and a stop in a cut that is followed by a restart.

| Check | Promises | Forged records that it must reject |
|---|---|---|
| No crew is sent under a stop, no part is released while one is in use, and a stop refuses nothing else. | L17, L20, L21, L23, L24 | 8 |
| Each list has the lockouts, locks, extensions and stops of its position. | L17, L20, L22, L24 | 3 |
| No list, read, permit or boarding is safe under a stop, or unless every part is isolated. | L18, L20, L22 | 10 |
| A node heeds its own pending stop and its own NOT isolated, through restarts. | L20, L22 | 4 |
| A boarding hangs no lock under a stop or before an isolation report. | L18 | 2 |
| A node with a failed disk calls no new crew safe. | K9 | 1 |
| Current alarms name each stop and each barred part with people on it. Only a signature acknowledges an alarm. | L12, T10 | 4 |
| The muster has each lock, and only a sighting accounts for a person. | T11 | 4 |

Every run tries those 36 forgeries, and a check that passes one fails as `BLIND`. The older checks of the order, of being current and of observed state judge the same record.
The site `worksite` also gained a story for L19, in which a plant says `false` and people vouch for the turbine all the same.

The new kinds could have gone into the main fleet's load. But its model also explains every refusal, and would have had to learn when a pending stop may refuse a request. So `gale` has a small model of its own.
The cost is that `gale` checks only one code of refusal, `work_stopped`. A last probe shows that the fleet does call turbines safe again.

## The runs

Every seed is fresh, and c26d06df is the last code. The builds are `release` unless a row says `dev`. These runs and other work kept the machine's 32 cores at a load of 40 to 220.

| Commit | Seed | What was played | Calls | Held | Broken or blind |
|---|---|---|---|---|---|
| 8c5a6d1c | 532362521 | 13 nodes with a register, all 43 faults, all older sites | 350,296 | Not counted | Two checks and two sites, see below |
| 8c5a6d1c | 366370283 | 13 nodes with no register, all 43 faults, their sites | 312,561 | 265 | 1 blind |
| 8c5a6d1c | 546842712 | `gale`, 13 nodes | Not counted | The 7 new checks | The site died of its own error at the end |
| 8c5a6d1c | 133682071 | `gale`, 13 nodes | 93,551 | 46 | 1 broken |
| 38cdeea8 | 253384543 | `gale`, 13 nodes, and `opcua` | 94,472 | 57 | 0 |
| 38cdeea8 | 878877949 | `gale`, 48 nodes | 437,230 | 49 | 0 |
| 3f5dea91 | 789302126 | `gale`, 13 nodes | 96,633 | 49 | 0 |
| 3f5dea91 | 180734983 | 13 nodes with a register, 12 of the faults, `worksite control_room persons` | 136,811 | 84 | 0 |
| 3f5dea91 | 581614135 | `mqtt opcua refounding upgrade` | | 68 | 0 |
| c26d06df, `dev` | 392578811 | `gale`, 13 nodes, and `demo amnesia clocks interests historian` | 97,675 | 73 | 0 |
| c26d06df, `dev` | 922601678 | 13 nodes with a register, 22 of the faults, `persons worksite control_room mqtt opcua retention` | 172,024 | 111 | 0 |
| c26d06df, `dev` | 230930476 | 13 nodes with no register, the other 21 faults, `refounding upgrade office liars captured narrows` | 123,897 | 185 | 0 |
| c26d06df | 474036079 | **80 nodes** with a register, 6 of the faults, on links with no delay | 194,903 | 50 | 0 |
| c26d06df | 819111195 | `guests` with a register | | Not counted | The site died, see below |

Calls are those of the main fleet, or of `gale`.

## What broke

| Promise | What happened | Verdict |
|---|---|---|
| C5 | 34 s after its disk was damaged, a live node answered one withdrawal with 503 `history_missing`. The target was another node's proposal, 1 s old. The status showed no gap 0.1 s before and just after. That was 1 write of 108,493. | **Open, and not traced.** It is a refusal and no wrong answer. The check was not changed. |
| C9, C16 | With a register, a vessel on 64 kbit/s kept falling back on checkpoints, and twice had no host for a minute. The site `guests` then died. The machine's load was up to 200, and the plants' reports raised the site's decisions to about 360 a minute. On the last code it happened again: one vessel gave no permit within a minute, three times, though both stayed within 26 s of the order. | **Open.** Both records end early, so they were judged only in part. With no register the site held. A scratch copy with a twentieth of the reports, about 100 decisions a minute, got every permit, so the rush is the likely cause. That run had less load too. The site's own load was not changed. |
| C16 | In that scratch run, a vessel had no new host 15 s after its host was cut off. | **Open**, and a known issue already. The run's other 49 checks held. |
| D17 | The story `repeats` began at a node that lacked 10,000 entries after the story before it. That node answered a new idempotency key with 503, as the API's manual says. | The story was wrong. It now waits until that node has the whole order, and its probes are unchanged. |
| B4, O13 | In the end five nodes showed another digest than the first eight, with equal values. The digests had been read one node at a time, over 17 s. All 13 had agreed 15 s earlier. The files' dates show that one node wrote a record at that moment, and that the others took it in within a second. | The check was wrong, since a node writes hidden records of its own. The digests are now read together, and a new forgery covers them. A second model read that change. |
| C5, blind | That change moved the last statuses into the seconds that one forgery uses. | The forgery now comes after the whole record, and the same record rejects it. |

The site `opcua` of the first run did not start, because that build had no bridge.

One oddity broke no promise. In each run of `gale`, three to five requests expired. The one that was looked at had been made before the new fleet had any agreed time, and was dated 1970.

## The planted bugs

The 116 planted bugs of the ledger, of isolation and of the bridges were played at 38cdeea8. **Twelve got past a test that was named for them.** Nine of those tests were `drawn_stories_hold`, whose chosen seeds no longer reach those bugs.

| Bugs | What was done |
|---|---|
| 8 | Another test that exists was shown to fail with the bug, and is now named for it. |
| 3 | No test that was tried failed: a technician's signature counts as an isolation report, an expired report ends a doubt, and a node that starts in a cut hides that a retraction counts for nothing. Each now has a written story, which fails with the bug and passes without it. |
| 1 | `a_reader_lets_an_objection_lapse` is **marked as escaping**. Its own test, eight written stories and 5,000 drawn stories all pass with it. |

A seed is a poor guard, because a change to the drawing silently gives the seed another story. The other 266 planted bugs were not played, and the 116 were not played again on the last code.

## Second readings

| Changed test | Is it as strict as before? |
|---|---|
| `a_patient_read_gets_its_proof…` | It was not: only one node was kept from being live. Now no node is live, and the test asserts that. |
| `reads_of_the_list_of_lockouts_share…` | **No.** The limit on the longest read rose from 7 s to 10 s, and the read takes 8.2 s, simulated. A new limit of 5.5 s holds nine reads in ten. The manual gives the 8 s. The old limit was not restored, since that takes a faster system. |
| The roll call's wait in `control_room.py`, and the muster's wait for the founding | Yes. Each waits a bounded time for a precondition, and keeps its assertions. |
| The site `office`, for a name in a cut | Yes. It follows the manual, and has two more probes. |
| OPC UA: a Bad value in place of a null | Yes. The old case can't be played, since the test's server refuses a Good null for a boolean. |
| OPC UA: a lone source that reads a neighbour's boolean, and a service level of 0 | Yes. The first still forbids a permit, and no longer wants a retraction for a `false` that nobody reads. The second became two cases. |
| `busy_keys.rs`, the upgrade's OPC UA probe, and the muster's rule for a later lock | Yes. The muster's new rule lacked a forgery, and has one now. |
| `a_retraction_stands_until_the_plant_names_it…` | Yes, and stricter. It now counts a bare `false` as the bridge does, where it had passed by a race. |
| The scrape in `monitoring.rs`, and the simulator's restart after a failed log of observed state | Yes, by reading. Neither changes an assertion. |
| The demo's refusal, which may now name either of two locks | Slightly looser, and right: the two locks are ordered either way. |

The reading of `time_step_ms` found nothing. Another reader then found a ratchet of the clock in it, which was mended in 3f5dea91.

## What was not examined

No run examined B15 to B18, D25, C14, N1 to N4, O28, S7 or T12. A promise counts as examined once one check names it, and that check may cover only a part of the promise.
`gale` ran at 48 nodes only before the last code. On the last code each fault was played with a register or without, and not both ways.
`gale` has no liar, no bridge, no proving, no override and no change of the register, so stops and groups were not tried beside those.
