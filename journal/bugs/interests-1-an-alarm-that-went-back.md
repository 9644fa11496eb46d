# An alarm that went back, and the first outside check of lists and interests

The new rounds and the interests were checked on real processes against [the promises](../../tests/outside/PROMISES.md) and
[interests.md](../../docs/how-to/interests.md). The builds were of the dev profile, on 32 cores at a load of 60 to 420. Each seed was fresh and was played once.

## The runs

The first four are of the source of b47d9f34, on the branch `lists`. The last two have the cures below.

| Run | Seed | Faults | Outcome |
|---|---|---|---|
| 7 nodes with a register, 84,974 calls | 471871938 | 15: kills, pauses, cuts, disks, a restart of all | Clean. The slowest of 112 returns took 9 s |
| 7 nodes, 49,950 calls | 218451425 | 15: clocks, failing and lost disks, backups, repeats | Clean. The slowest of 154 took 6 s |
| 10 nodes, 68,382 calls | 406440337 | 12: a burst, a flood, a fork, 21 changes of roster | **Broke `writes_are_taken` once** (status-voting). The other 51 held |
| The lab, 28 nodes on geo, vessels on a period of 20 s | 1101938194 | Old and empty disks, a cut, a pause, a removal and readmission, a cold start, drawn faults | 13 held and 6 were not tested. p99 to final 7.5 s, slowest return 15 s |
| 13 nodes with a register, 27,227 calls | 418628861 | A stolen key, a restart of all, a storm, a fork | Clean. The slowest of 65 took 6 s |
| The old rounds: 7 nodes with a register, 34,498 calls | 393578134 | A restart of all, a removal, clocks, a storm, a lost disk | Clean. The slowest of 63 took 10 s |

No site was played. Followers, real bridges at a node with interests, stepping down for a thin link, the forecast's ten minutes and the 429 at 1,024 pending were not examined.

Of the six cases of `tests/cases/interests.py`, five held both before and after the cures. With the cures, all six end the same on the old rounds.
There, an alarm that was written under a session stayed good at such a vessel while that was reported, and was stale 18 s after.

## interests-1: an alarm goes back when its author's key is retired

`authors_are_removed_or_given_new_keys` broke. A vessel had shown `p002/alarm` as over 314. For 4.6 s after p002's removal it showed 1, as `good` and with no `delayed`.
Nobody vouches for an excerpt, so it is dropped with its key, and readers fall back on the last whole snapshot. The newer one is shut out until a vouch is final.

The store now remembers a dropped excerpt until its snapshot has come, or the node has been live for two minutes with no claim of it. Meanwhile its keys have `delayed`.
An author whose key was retired keeps that mark for as long. **The alarm still goes back**, so the case is expected to fail, with that fault alone.
Going on showing the excerpt would end that, but it would show what a stolen key signed and nobody vouched for.

## interests-2 and 3: a start forgot what was delayed

A vessel restarted in a cut. With `stale=true` it showed as `good`, with no `delayed`, a reading that its author had replaced with a `bad` one before the cut.
Nothing is taken on a period until a node has caught up, and so nothing was marked. Now all that its interests do not name are marked until then.
Urgent keys are not, though excerpts are never saved, and nor is anything after a step down for the link. That is interests-3, from reading the code. Plain reads wait, and are not affected.

## status-voting: the new epoch with the old vote

n012's rotation was entry 2239, which began epoch 16. From 253.2 s its status had `epoch` 16 and `voting` true, under the replaced key. It restarted itself at about 256 s, and answered one proposal with
503 `not_current`, as a node may after a start. The check had taken that status for the end of the key change, and so excused no later restart.
`epoch` is of the ledger's roster, and `voting` of the agreement's, which lags it as an epoch ends. `voting` now asks both. The check has not been changed.
Test: `no_status_gives_an_epoch_with_the_vote_of_the_one_before`.

## Settings

Of 20 bad or odd settings, 11 were refused with the file and the cause. Five names or prefixes that fit no member were only warned of in the log.
Four passed in silence: a budget of 1e300, `p001/*`, an empty farm, and a bad range in a farm that no interest names. A damaged `traffic.json` is warned of, and the count begins afresh.
The guide's example was refused if appended to `config.toml`, where `monthly_gb` fell under `[history]`. It now says where that goes.
A word of isolation and its retraction both showed at once at a vessel that took their platform hourly.

## Both are mended

**interests-1.** The argument above was wrong: a node that takes an author live also shows what it held at the retirement, before any vouch. So an excerpt that was shown is now *stranded*, and not dropped.
Readers join it with the author's branches, as they would any branch, until a snapshot takes it in. If none has after two minutes of being live, it goes, and the author's urgent keys have `delayed`
while anything is claimed or shut out. A thief's excerpt can therefore show for two minutes after its key is retired. The case holds.

**interests-3.** It was real: after a start the disk has the old alarm. Marking every node's `stale=true` would have changed what nodes without interests answer, and logging excerpts would have doubled a vessel's writes.
The log now has a record of whom it may be behind, which also covers a step down for the link, and interests that were taken out of `config.toml`.

**Stepping down** has now been played on seven real processes (`tests/cases/stepping_down.py`): for a link, through a restart and up again, and for a forecast after its whole ten minutes.
The command, the console and `/metrics` agreed, and the month's count was within 1% of the kernel's. None showed a fault.
