# One function for every read

## The problem

In release 0.4.0, pages, history, exports and the muster each had a test of their own for being behind. Several took a route with no unmet claim for proof that nothing was missing.
In records of nine real fleets, 108 of 10,318 histories, trends and exports lacked saved updates and listed no gap. A raised gas alarm could read `false` and `good` for over a minute.

## The rule

A read is complete for an author only if nothing of that author's is *owed*, and the author's own signature *proves* as much as the read needs. `Replica::completeness` is the one function that applies this.

- A debt begins with a claim, a hint or a head. It ends when the updates come or the author's head refutes it, and never because a link is lost.
- A proof is [a head or a fresh snapshot](ask-the-author.md). Each head also fixes the author's clock, so a snapshot that a fast clock dated, and that was then held back, no longer passes for fresh.

| Read | Needs a proof from |
|---|---|
| A page or a stream | The last start, or the end of the last cut or pause, for about 20 s. Neighbours' claims do the rest. |
| The muster | The last 25 s, and the end of the last cut or pause |
| History, a trend or an export | The moment of the read, or the moment when the span's end was settled, if that is earlier. None is needed if the author has written past the span. |

## Options

| Option | Verdict |
|---|---|
| Reset "level" after every cut or pause, and go on trusting silence | No. It mends neither the slow relay nor the slow disk. |
| A fresh proof for every page | No. A client that polls all keys would cost its node what the muster costs below, all day, and a thin link could never be complete. |
| Mark each `fleet/` value while any author is behind | No. One flooder would spoil them all. The page is marked in their place. |
| A writer that drops a buried entry leaves the remover's place | Not built. It would also close the 4 s before a node counts as behind, but costs an entry in such writes. |
| A new kind of event to say that a stream is incomplete | No. Programs that take any unknown event for a value would break. Events of `fleet/` keys have a field in its place. A subscriber that is sent nothing is not told. |
| A new field in the head for unflushed batches | No. Release 0.4.0 would take us for an author that gives no heads. The last dated place goes into the list that the head has. |

## What it costs

All figures are simulated, among replicas on satellite links with 12 neighbours each.

| Among 60, in bytes a minute summed over every hop | Idle authors | Authors that write every 3 s |
|---|---|---|
| One node reads all keys every 3 s | 0 | 0 |
| One node reads the muster every 3 s | 61,098 | 15,292 |
| One node reads one key's history, up to the present, every 3 s | 5,088 | 5,082 |

| Among 480 idle authors (`measure_what_proofs_cost_among_480`) | At 2 Mbit/s | At 64 kbit/s |
|---|---|---|
| All keys, every 5 s | No bytes, and complete | No bytes, and complete |
| The muster, every 5 s | 3,366 bytes a second. The first answer names 253 members, and later answers none. | 468 bytes a second. Every answer names 363 members or more. |
| A shared key's history up to the present | No gap, after 4.4 s | A gap for 448 authors, after 10 s |

Idle authors are the worst case, since a member that writes proves itself. A thin link in a large idle fleet now says that it can't tell, where it used to guess.

## The oracle

`every_read_during_drawn_faults_has_each_saved_update_or_names_its_author` draws cuts that leave the routes in place, pauses, slow disks, restarts, thin links and interests, and reads during them.
It calls the new function, so it can't be run on release 0.4.0. With that release's rule put back, that reach is proof, it fails 24 stories of 30. On the last code it held on 2,350 fresh stories.

- It found that a node which was paused before it had caught up asked for no proof afterwards. Fresh stories then showed that a node which has just started can catch up without hearing a thin author, and show a value 30 s old. So every contact now needs a proof, the first too.
- Its first form demanded that a node which has started name an author that went dark just then. Pages don't name dark authors after a start, so the oracle now leaves that case out.
- Its first form also demanded completeness 60 s after the faults, which a link of 128 kbit/s can't give after large batches. It now allows five minutes.
- The stories of entries found that a claim of unknown content, whose claimant had gone, stayed owed though its place was held. A debt with no claimant now goes by places alone.

## What is left

- The debts and the proofs are still two tables, in `lag.rs` and `heads.rs`. A start still has its own rule, in `readiness.rs`, which the function consults.
- Neighbours that all lie can still hide a member altogether, and it then looks dark. Pages don't name a dark member, though history and the muster do.
