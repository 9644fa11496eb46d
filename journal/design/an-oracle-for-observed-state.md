# An oracle for observed state

## The problem

The old merging logic was tested against a model that shared its ideas, so the two could be wrong together. The new design was
first tried as a Python model against an oracle. That says nothing of the Rust.

## What we built

`crates/observed/tests/stories/oracle.rs` imports nothing of the crate. It knows the true order of all writes and which each node
was given, and no starts, dots or tombstones. Drawn stories drive real replicas through cuts, late delivery, lost data and folders,
backups, unseen roll-backs, new keys, wrong clocks, months of absence and repeats. A read must be exact, or be shown in doubt with
the right answer among those shown. The one other verdict is `Lagging`: a `fleet/` key whose reader lacks a later update
([limits](../../docs/limits.md#observed-state)).

CI tells seeds 0 to 999. `examples/stories.rs` tells any others.

## What it found

In 200,000 fresh stories, from seed 1,000,000, nothing wrong:

| Reads | Exact | In doubt | Lagging | Wrong |
|---|---|---|---|---|
| On the way | 16,456,552 | 164,617 | 4,004 | 0 |
| At the end, and again after every member has a new key | 620,339 | 37,689 | 99 | 0 |

So 5.7% of final reads are in doubt, in stories that average six lost, replaced or restored disks each. Of 708,860 repeats,
177,066 got `outcome_unknown`. 103,871 were applied again and told so, and 4,540 were applied again after a roll-back that nothing showed.

Another 200,000, from seed 7,000,000 at f5436b00, had nothing wrong either. Of their final reads 618,785 were exact, 37,939 in doubt and 82 lagging.

An earlier 30,000 had 79 batches refused for no reason that the oracle knew. Each had a ticket from a first start that the harness
had killed before its first flush, without telling the oracle. The refusal was right. The stories now draw that kill as an event.

Of 28 bugs planted in the merging logic, seeds 0 to 499 caught 23, and the next 500 two more. Another took until seed 1,928, which
CI now tells too. The oracle missed two in many thousand more: `start_does_not_name_those_it_heard_of` and
`repeat_hides_what_came_after_its_first`. Tests in `tests/replication` catch both. Three of the 23 were caught by one story alone,
so a change to how stories are drawn should be followed by a run of `tests/planted`.

## What it does not cover

Liars, history, limits of room and the real disk are left to `tests/replication`, the simulator and `tests/cases`.
