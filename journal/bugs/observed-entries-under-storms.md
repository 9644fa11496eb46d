# Observed state's entries, attacked on real processes

`tests/cases/entries.py` has a client at each node send batches with tickets, and send a tenth of them again, while nodes are killed, paused, cut off and
given wrong clocks, and two lose `data/` or are put back from a backup. Each batch adds 1 to a key of its own. So the final read says which batches stand, and
replaying those gives every other value, unit, mark, total and element. Streams and history are held to the same. All runs were of dev builds on a loaded machine.

## Found

None is a wrong value that was not shown in doubt.

| | Seen | Cause | Now |
|---|---|---|---|
| entries-1 | A batch that added to 17 counters, repeated with no ticket as a new disk's 81st, counted twice, in doubt. The documents said once. | Past a start's first 64, no receipt listed over 16 adds, however much room there was. | Mended: any receipt lists its adds while the author's facts take under 64 KiB. That can double the 64 kB that receipts took at most. Past it the doubt remains, and `limits.md` says so. |
| entries-2 | A backup from 0.1.0 was put back after the upgrade and took a write in a cut. A counter that its node had added to since the upgrade was right, and in doubt until deleted. | Migrating signs a horizon for all buckets, and whatever that start has not yet heard of is late. | Mended: format 8 has a horizon of its own, with no buckets. It spares an entry that is known to be after all that it held. To spare every entry of format 9 would be wrong, since the old program may have run on the backup and deleted one. |
| entries-3 | One member wrote `fleet/` keys in lots of 5,000 and another deleted each lot. At up to 10,000 a second, the writer got 409 `full` in the 45th lot, in one run of two. | Its room comes back with the sweep, which rests for ten seconds. 0.1.0 has the same rest, and held in its one run. | Still open. A write that has no room is now tried again after a sweep. A sweep looks keys up only in snapshots that have some in that range, so a step covers 10,000 at any size of fleet. Keys that over ten members share still go more slowly, and 24 steps may not reach the deleted ones. The case joined CI on the strength of that, failed there in lot 44, and then in one run of six on a full machine, in lot 39. So it is on request again. Our guess is that the deletions had yet to reach the writer, since the case waits only the other way. |

## Held

- 14 storms of 45 or 90 s, from 9 seeds: 89,898 saved batches that stand, 112 lost or restored disks, and 109 answers of `outcome_unknown`. No batch applied twice, and none was lost that the
  first node had shown. There was doubt only in the five with both a new key and backups from before it: 46 to 220 keys of 11,000 to 19,000.
- With the tickets taken out, a storm reports 32 faults, so the check can fail.
- Two refoundings of seven nodes to four under load, each followed by a lost disk.
- Twins: both say so, their adds all count, and the register is in doubt until it is written after a restart.
- A backup that is copied over the folder's files is noticed.

These held too, and are in the commit before this entry's but not in CI:

- After a lost disk, 250,000 keys came and went, also beside 60,000 that stayed, and so did 50,000 elements in each of two sets.
- 130,000 keys were rewritten and deleted across a new key, and across a disk lost in a cut.
- 60 starts, of which 40 were killed within 0.4 s, and three kills just after `starts.json` was written, cost no ticket.
- Of 17,000 keyed batches the oldest 616 were refused and the next were known, before and after a restart.
- 11 malformed tickets were `invalid_request` and three foreign ones `outcome_unknown`. A lone writer of a `fleet/` register got no 429 in 9,000 writes.

## Faults of the tests

- The first storms lost two disks of five, and the first refounding one of two. That is over a third, so the order stalled, though the storms' digests agreed. They now have seven nodes.
- One put a new key's `data/` into a folder from before that key. The node refused to start, and said why. Storms no longer draw that.
- In two runs the nodes that were paused vanished, in one just as the shell that had started it in the background ended. Both seeds held in the foreground. A storm now prints a dead node's exit code.

Not tried: a power cut that drops unflushed writes, flushes that fail during a storm, slow links, and fleets of over seven.

## entries-3, traced

In each of four failures among twelve runs on a loaded machine, the writer still showed twenty lots or more, and said that it was behind. So the deletions had not come, as guessed. In three it took writes again within 10 s, and in one not within 40.
Why they took so long was not traced. It is now among the limits, with `until_those_deletions_have_come_a_node_shows_the_keys_and_says_that_it_is_full`.
