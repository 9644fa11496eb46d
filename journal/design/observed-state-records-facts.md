# Observed state records facts, and rewrites nothing

**The problem.** Some thirty wrong answers and losses lay where lost disks met repeats, marks, units and new keys, and a whole round of mending did
not shrink that list. They had one cause. An author knew things that readers did not, and rewrote its state to suit: it joined, refolded, carried over
and copied. Each rewrite could itself be lost or restored, so each fix bred cases.

**The design.** Sign what is known, and let one function read it. [Replication](../../docs/design/replication.md#entries) lists the entries. When a story fails,
change the reading function or show doubt. Never add a step that rewrites state. It was first written as a model of 300 lines of Python, which held against
an oracle in 150,000 drawn stories. The oracle now judges the real replicas, in `crates/observed/tests/stories`.

| Option | Verdict |
|---|---|
| Go on mending | Tried for a round. Eleven files of 2,922 lines did nothing else, and the list did not shrink. |
| Seal a lost disk's branch by consensus | Not built. It fails in a cut, and discards a dark vessel's copy. |
| Units that never stick | Not built. It silently takes age limits from clients that give them once. |
| Causal delivery, so that a `fleet/` key never lags | Not built. One withheld author would stall others. |
| **Immutable entries, one join, and doubt** | Chosen. |

## Choices that the model left open

| Question | Not chosen | Chosen |
|---|---|---|
| Old snapshots | A flag in the manifest, and a conversion at the first start | Cells describe themselves, so an old snapshot is a valid new one. Nothing is converted, and nobody fetches anything anew. |
| Where a start's predecessors go | In the version vector | In entries under a hidden key, so the one join merges them and no signed header changes. |
| The order of starts | Its closure: 2 MB for an author with 4,096 starts. Or a search for each pair, which a liar can make quadratic. | Rings are collapsed, and starts laid out in at most 64 chains with a vector clock each. |
| Horizons | One for each bucket, each with a version vector: up to 11 MB | One entry with a mask of buckets. A new one replaces those that keep nothing in doubt. |
| Forgetting at once | A trace, and then an op that drops it | The op says that it leaves none. A removal on a node that has caught up costs what it did. |
| Finding others' insertions | The cached index of every author's cell, 195 lines | Read them at each write. Entries borrow their bytes, and are sorted. |
| The rate of a shared register | Writes a second, which would also slow a sole writer, who costs nothing | Other members' values replaced a second, which is what makes tombstones. |

## Gaps that were found in the model

1. **An emptied set** read as absent, where clients see `[]`. A set has an entry of its own, which also carries its time and session, so elements need none.
2. **Twins name each other.** The model would have hidden both their writes, each as the earlier. Starts in a ring are now in no order, and so in doubt.
3. **A twin's snapshot can supersede the one that our next run follows.** If it is not absorbed, replay finds no base for saved writes. Such a run is logged with its whole snapshot.
4. **Absorbing a retired key's branch hands its thief our room:** keys, streams, one cell, or the hidden keys without which no write can be signed. It may take half of each.
5. **A branch that stays apart** was put in doubt by every later horizon, for good. Horizons now cover it, and no trace is forgotten of a key that it has anything in.
6. **A trace is not free.** On a first start, which looks just like a lost folder, every node would have kept them for 30 days. It now takes evidence of another disk.
7. **Two unordered entries that say the same,** such as one element inserted on two disks, were in doubt for no reason.
8. **A value, its unit and its age limit** need different tombstones. They share a dot, and a tombstone says which of them it takes.
9. **A deletion of a liar's large set** has no room to name each element. It names the last write of each stream, and all before.
10. **Types.** A write that has seen another type from a fast clock leaves a tombstone that takes nothing, and only ranks it.
11. **A receipt's adds** can take 100 kB. Past 16, only a start's first 64 list them. If neither of two receipts does, the counter is in doubt.
12. **A ticket as a count of keys** is given again after a crash, and then vouches for a key that was forgotten. It is numbered within its start. And each token forgets apart, so each has its own floor.
13. **A lost disk's receipts** are pushed out of the ring by the new disk's. They are copied into the node's own memory of keys as they arrive.
14. **A new key's first run follows a snapshot that others may shut out.** They now ask for pages at once.
15. **"Starts that are named but not held"** can't be listed as missing, since a start that wrote nothing is named too. That was left out.

## Wrong guesses

- **64 chains are plenty.** Starts of format 8 name nothing, so each took a chain, and a node with over 64 of them had its next reading ranked by the clock. They now take none.
- **Too many rivals should put the whole key in doubt.** Nine branches of a thief's then did that to its successor's set for good. Only crowded traces do so now.
- **A new key's first snapshot should travel as a patch.** That left a gap in history at every change of key.

## What is left

- A crash between listing a start in `starts.json` and its first flush, some milliseconds, passes for a lost disk. Tickets are then refused, which is safe.

## Figures

The machine was shared and loaded throughout, so bytes are exact and times are good to about a third.

| | Before | After |
|---|---|---|
| `--bench cost`, 480 simulated nodes: bytes an update, on the wire and on disk | 8.31, 9.78 | 8.30, 9.82 |
| A node's CPU in cores, and its memory | 0.0142, 14.7 MB | 0.0132, 14.2 MB |
| After a cut of 90 s | 9 s, 0.8 MB | 9 s, 0.8 MB |
| `--bench alarms`, a shared set with the same codes: a write, and kbit/s | 978 µs, 109 | 819 µs, 109 |
| `--bench ingest`, real, median of three in updates a second: one at a time | 215 | 209 |
| Batches of 100, and of 1,000, scattered | 63,900, 110,500 | 63,800, 111,300 |
| Batches of 1,000 neighbours | 322,000 | 327,000 |
| Lines of the crate's source | 15,501 | 13,576, and 13,872 once copying and expiry had moved into it |

The ingest benchmark was refused before it began, since its 150,000 keys are over one token's share. Both sides were measured with 100,000.
The aim was 12,500 lines, and the estimate 12,000. The estimate left out what the model lacked: the order of starts under a liar's input, the room that a thief
may take, twins, and the rate limit. Reading format 8 takes 693.
A later search for dead and repeated code found only 58 lines, which format 8 now shares with the present one. Every module is used by the program, so the aim takes dropping a feature.

## Against da2b0bd, at the end

| On a loaded machine | da2b0bd | Now |
|---|---|---|
| `--bench cost -- 100`, one run: bytes an update on the wire, and on disk | 7.59, 14.56 | 7.92, 8.57 |
| A node's cores, and its memory | 0.0142, 10.9 MB | 0.0135, 11.0 MB |
| After a cut, and until digests are equal, both coarsely rounded | 7 s, 0.5 MB, 4 s | 8 s, 0.6 MB, 6 s |
| The four loads of `--bench ingest` from one client, on f7e1ea2f: µs of processor an update, median of three | 1,135, 21.1, 10.2, 3.55 | 1,215, 22.1, 10.0, 3.53 |

Another 200,000 stories, from seed 9,000,000, had nothing wrong. That build had the fixes for twins and forks, but not the joined replay. The crate has 17,019 lines, so the aim of 12,500 is missed.
