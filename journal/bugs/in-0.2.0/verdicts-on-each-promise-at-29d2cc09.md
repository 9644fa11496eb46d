# The promises at 29d2cc09

An independent tester of the record of requests made these runs, all on real processes and a crowded machine. The ids are those of [the earlier verdicts](verdicts-on-each-promise.md).
*Held* speaks only of these runs. A known bug that has only a simulated test or none was not tried, and is not overruled.

| Run | What it was |
|---|---|
| Record 401 | `tests/record/load.py` over emulated satellite links, with two clocks wrong at a time: 9 nodes, 35 minutes of load, 200 faults, 142,458 calls |
| Record 402 | The same, with only cuts, crashes, forkers, new machines and lost, old or copied disks: 7 nodes, 13 minutes, 73 faults, 51,582 calls |
| Record 403 | The same as 401, with disks that fill and three links of 64 kbit/s: 9 nodes, 18 minutes, 67 faults, 87,013 calls |
| Lives | 72 finished stories of `tests/record/lives.py` and its first draft: swapped volumes and machines, islands, new keys, repeats, interests and wrong clocks |
| Outside | `tests/outside --nodes 9 --register`, seed 997863458, with every fault and site |
| Cases | The 19 of `tests/cases/open.txt` at that commit. Each failed as listed. |

## Each promise

| Promises | Verdict | By |
|---|---|---|
| P1 to P3, P17 | held | Records and lives, with no power cut. But a refounding loses data: see P114. |
| P4 to P7, P9, P10 | held | Records, with eleven forkers |
| P8, P119 | **missed once** | Record 403: a thin vessel was not live 200 s after a cut of 12 s, under load. Every other return took under two minutes. Outside, a guest once failed to have another host in time. |
| P11 to P14 | not examined | No fleet had over ten nodes. |
| P15, P16 | held | Records and lives, but for the bugs in this table |
| P18 to P22, P25, P27, P28, P30 to P36, P38 to P40 | held | Records |
| P23, P45 | **broken** | Known: repeats-1 |
| P24 | **broken** | Known: late-1. Nothing in the records was granted after its expiry. |
| P26 | held | Records. One withdrawal came first and was `too_late`, and its override was then refused as `taken_back`. |
| P37 | **broken** | Known: K63, against the brief. Status, telemetry and NOT isolated were always taken. |
| P41 to P44, P47, P48, P51 to P60, P63 | held | Records |
| P46 | **broken** | Known: annex-4 |
| P49 | **broken** | Known: leads-1 and annex-2. It held in the records. |
| P50 | held in part | `unknown` outlasted a silence in 1 of 324 looks in record 401, and in 25 of 404 in record 403, each of those at or about a thin node. |
| P61 | **broken** | Known: shift-6 |
| P64, P134 | **broken** | Known: leads-27. No honest member was convicted in any other run. |
| P65 to P69 | held | Records |
| P70 | **broken** | Known: logbook-1 |
| P71 to P75, P78, P79, P81, P83, P86, P89 | held | Records and lives |
| P76 | **broken** | [tally-1](tally-1-a-doubt-that-no-write-ends.md). No value was wrong without being in doubt. |
| P85 | held in part | Lives: units and marks. Known: state-4, in exports. |
| P92 | **broken** | [tally-2](tally-2-exports-miss-a-slow-clock.md). Known: vouch-7, annex-3, and logbook-2 to logbook-4. |
| P97, P98, P100, P101, P104 | held | Records, for MQTT |
| P102 | **broken** | Known: owed-4, which retracts too often. Each first `false` in the records retracted. |
| P105 | **broken** | Known: bridges-3 |
| P108, P110 to P112, P130, P131 | held | Records |
| P114 | **broken** | Known: refounding-1 and operator-14 |
| P29, P62, P77, P80, P82, P84, P87, P88, P90, P91, P93 to P96, P99, P103, P106, P107, P109, P113, P115, P122 to P125, P127, P128, P136 to P139, P141 to P150 | held in part | Outside: no check or site that bears on them failed. Their clauses were not gone through one by one. |
| P116 to P118, P120, P121, P126, P129, P132, P133, P135, P140 | not examined | No run had a LAN, NAT, browser, stepping stone or capture. |

`docs/promises.md` restates these. Of its rows, those on paths, the console and generated clients were not examined.

## The checkers' own mistakes

- `tests/outside --faults stolen_key` fails `writes_are_taken`, and the node is right. A copied folder now holds its first write for up to six seconds, in which the thief learns that its key is replaced. So it answers `not_a_member`, as documented.
  The check excuses that only for a removed member, and drops the thief's statuses, so its `not_current` has no excuse either. With a liar's calls left out, as in `nobody_hangs`, the same record passes. The check has not been changed.
- Outside, `merges_are_right` failed on a removed alarm and a deleted note, which were both shown `in_doubt`. They were written just before `replaced_machine` cut that node off, so their removal seems to have come late under a retired key.
  That is a listed cause of doubt, and the check does not look at doubt.
- Outside, the probe of permits failed eight times in comparing two checks of one permit. 3e657d66 has since left a permit's age out of that. At the site `upgrade`, `overrides_saw_every_lock` was `BLIND`.
- `tests/record/check.py` made 95 more complaints in 401 and 403. In 79 a forker that was still signing counted as dead. In 13 a bridge knew of a decision that only a stream had shown.
  One was of adds whose only holder had been cut off again, one of the `taken_back` above, and one of a thin node that needed over two minutes to fetch the order.

## Earlier leads

| Lead | What was seen |
|---|---|
| Values stay in doubt after an old disk | With only `data/` swapped, and no repeats, new keys or wrong clocks, nothing was ever in doubt. After a whole folder, doubt lasts until the next write, or for good: tally-1. |
| A cut-off new disk lacks its own adds | It lacks what only a dark neighbour holds, as every node does. Nobody has claimed those adds, so it can't say `incomplete`. |
| A fast clock extends `board_by` | By 50 s on a clock 50 s fast, with `clock_alarm` raised. On clocks 90 s or an hour wrong it was exact. |
| Exports miss slow-clock writes | tally-2 |
| Memory creeps | Two nodes that were never restarted had 25 and 26 MB after nine minutes, and 33 and 35 MB after 33, still rising. The cause is untraced. |

Two probes found nothing. History and values stayed whole through an only relay whose disk failed or hung, at two hops and at four. A thin vessel stayed live while a client paged 1,760 entries that it lacked,
though in record 403 one was not live for 87 s at such a time.
