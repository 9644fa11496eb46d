# Floors and lost receipts: two bounds that gave a wrong value with no doubt

Both were known from tests that were expected to fail. The figures here are by arithmetic, and the tests run replicas under virtual time.

## A deleted key came back

A remover that drops a tombstone leaves a [tally](standing-and-coverage.md), so that a reader which lags behind the writer doubts the entry. A tally keeps a deleted key in use.
So a remover that had used a sixteenth of its room left none, and any cell dropped its oldest past 2,048. In both cases the entry came back with no doubt.

| Option | |
|---|---|
| Keep every tally | A node that has deleted 200,000 of others' keys is full for good. |
| One tally for all of a writer's keys, as of now | Whenever the remover's update overtakes the writer's, which is usual, every reader doubts all of that writer's shared keys. |
| Use the place of the writer's own cell for that key | The cell is gone once the writer compacts or joins a branch, and heavy deletion is what makes it compact. |
| **One *floor* for each writer, from a sighting that is at least 15 minutes old** | Chosen. A reader that keeps up has long passed it. We began with ten minutes, but that is the very period on which a node with interests takes 480 authors. |

Floors lie in `fleet/$floors`. A hidden key would have been neater, but an excerpt has no hidden keys, so a reader with interests would have seen the tallies go before the floor came.
A floor is packed as a tombstone that takes nothing, so 0.3.0 folds it to the same digest and shows nothing for it. A writer denies a false floor as it does a false tally, with its next write to each key.

**What it costs.** About 25 bytes for each writer, at a remover that is short of room. A reader that is over 15 minutes behind one writer, and level with such a remover, doubts all of that writer's shared
entries, and not only the deleted ones. That includes a node whose `period_s` is longer. A write that has no room folds young tallies too, and readers may then doubt for a few seconds.
A stream is not sent a key again merely because a floor has put it in doubt, or has been reached.

## A repeat counted twice

A member's signed state has receipts for its last 256 batches that add. After a lost disk, an older batch that is sent again with no ticket
[can't be told from a new one](../bugs/in-0.2.0/K21-K24-what-no-reader-can-tell.md), and its counter was wrong with no doubt.

| Option | |
|---|---|
| Sign a receipt for all 16,384 keys that a disk remembers | At 8 bytes each, an empty disk among 480 would fetch 63 MB more. |
| Refuse the batch | A client that sends no tickets could never add to its counters again. |
| Doubt only for a while after the loss | No wait is safe, since a client's queue may be older. |
| **Apply it, and doubt the counters that it may have added to twice** | Chosen. |

The new disk notes the spans of the lost streams that it has no receipts for. An add with a key and no ticket then signs a retry against the lost disk's total for that counter, which 0.3.0 already reads as a doubt.
So the doubt takes one note for each counter, and ends when the counter is deleted. Adds with a ticket or with no key, counters that the lost disk never added to, and restarts on the same disk raise none.

**What it costs.** A client that sends keys and no tickets has right counters in doubt after a lost disk. If the new disk took such an add before the lost branch came, all the counters that both disks added to are in doubt,
since it does not remember which add had no ticket. Readers that hold both branches show the sum with no doubt until the author has met them.
