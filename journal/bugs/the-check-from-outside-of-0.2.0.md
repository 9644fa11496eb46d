# The check from outside, on 0.2.0

Real processes of 632993e7 in the dev profile, on one machine of 32 cores with a load of 15 to 170. Each seed was drawn afresh, and played once.
To save time the 43 faults and the sites were shared out among the runs, so **no run played them all**, and the fleets with and without a register had different ones.

| Seed | Register | Played | Calls at 13 nodes | Held | Broken | Idle |
|---|---|---|---|---|---|---|
| 242902647 | yes | 16 faults, some twice; persons, mqtt, opcua, refounding, upgrade | 169,407 | 136 | 0 | 8 |
| 692452279 | no | 16 others, some twice; retention, office, liars, captured, narrows, demo | 153,519 | 143 | **1** | 7 |
| 588158238 | yes | The other 11 | 86,042 | 52 | **1** | 2 |
| 550386784 | yes | The new sites: worksite, amnesia, clocks | | 17 | 0 | 0 |

Of 927 returns in the fleets of 13, the slowest took 9 s. No answer was wrong, and nothing saved was lost.

## What broke

All three causes are changes that were made on purpose and that the check did not know. Whoever changed the check here also ran it, and nobody else had read those changes when this was written.

**A withdrawal on a full disk** (`writes_are_taken`, one call). p008's disk failed when it was at position 1700. It was then asked to withdraw the decision that had just been
granted at 1701, and said 503 `history_missing`, since a node that can't save calls nothing new final. The check excused only `disk_failed` there. Either way nothing is taken,
and the client is told to ask again. It now excuses that code too, for a withdrawal only, and only while the disk is filled and status says that it has failed. Two near misses hold that.
Judged again, the record no longer has this breach. `disk_failed` would be the clearer answer.

**A thief on an empty disk** (`writes_are_taken`, two calls). `stolen_key` starts a copy of a member's key with no data, and that now refuses a lockout as any lost disk does.
The story did not note the loss. Worse, the probe that the thief is not heard had come to test nothing, since it had signed nothing. The story now notes the loss, and the thief says NOT isolated,
which it must take. The old record lacks that note, so it stays broken.

**One token's streams** (probe `shares`). The check wanted the 129th refused, which is half of the memory. Each token now has [320 KiB beside that](viewers-shut-everyone-out.md), so it is the 131st.

| After the change, seed | Register | Played | Held | Broken |
|---|---|---|---|---|
| 761423566 | no | `stolen_key`, with only the note | 40 | 0 |
| 788377945 | no | `stolen_key`, `remove` | 41 | 0 |
| 966713458 | yes | `stolen_key` | 44 | 0 |
| 588158238 | yes | `greedy_token` | 43 | 0 |
| 370872751 | yes | worksite, with a stricter probe of alarms | 7 | 0 |

After `greedy_token` alone, observed state took 41 s to settle, of the 300 that the check allows. We did not find out why.

## Not examined

B15 to B18, C14, D25, K8 and S7, of 143 promises. Nothing ran at full size, or on slow links. The rules that judge a loaded fleet have not seen a proving or a person's NOT isolated, since the load makes none.
