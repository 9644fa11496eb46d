# History guesses no coverage

**The problem.** Four known issues of 0.3.0 each let history list neither an update nor a gap, and each came from a tolerance.

| Tolerance | What it hid |
|---|---|
| A slow clock signed nothing unless it fell 30 s behind its own last write. | Exports of adjoining spans missed its updates. |
| A wrong clock's gap was listed only if a bridge had written the key last. | An outage lost its gap at a write by hand. |
| Only sixteen quiet devices were checked for an outage at the end of a span. | The seventeenth's outage. |
| A lost disk's successor signed only once it had caught up. | For a moment, readers listed neither its gap nor its absence. |

**The rule.** A batch is never dated before the fleet's time, nor before the last batch, without a signed setback. Whatever may hide a gap is read, or listed as one. The options below were weighed by argument, and none but the chosen was built.

## Dates

`replica/writer/dating.rs` owns them.

| Option | Outcome |
|---|---|
| Always date by the agreed time, if that is later | After a reboot on an unset clock it gives plausible dates that are hours early, with no gap. In a fleet that started a year ahead, it would date telemetry a year ahead after the clocks were put right, and every reader would call it stale. |
| The agreed time alone as the floor | It can lead true clocks by six seconds, and trails by a finality. With both allowed for, a step back of 25 s still misdates by about ten. |
| **The node's steady clock, or the agreed time less its lead, unless the wall clock is far behind and nothing shows which is right** | Chosen. The steady clock follows no step, so a running node dates exactly. Neighbours already tell each other whether their clocks agree with the fleet's. In doubt the author keeps its wall clock's dates and holds a setback open. |

A setback keeps its bytes, so nodes of 0.3.0 fold the same batches. Dates stand still through a step back of up to 30 s, because an author keeps only 64 setbacks.

**The last seconds.** An author that started a few seconds slow can still date a batch just before a span's end. A gap for that would be in every export that ends now, so the export waits instead:
until each author has written past the end, or the fleet's time has passed it. By the constants that is eight seconds and a finality for a quiet author. A key's history and a trend do not wait.

## Outages

Every setback is now a gap in all of its author's keys, since the present state can't say who wrote a key in the past. Every quiet device is read, for up to ten seconds in all, and what is left unread is a gap.
So is an outage that may be hidden by updates which nobody in reach has. Trying other inputs showed one more hole: an outage that an operator ended by writing or deleting the key lost its gap altogether. Such a batch now remarks that the key's session had ended, in a form that 0.3.0 folds to nothing.
A first try went by the bridge's `stale` mark alone, and failed on real processes: a bridge that loses its broker only ends its session.

**Deleted keys.** At first an export found a deleted key's outage only in the six pages that follow its span, since we believed that a deleted key leaves nothing in the present state.
It does: it keeps its slot and the date of its last change. So each folder with a key that was deleted after the span now has its first update read, as a device has.
A join of two disks dropped those slots. It now keeps them, unless either disk has over 10,000 keys or 2 MiB.

**Lost names.** A compaction drops the slots too, after 10,000 deletions or more. We weighed these by argument, and [later built](../bugs/in-0.3.0/an-outage-whose-keys-lost-their-names.md) a blend of the first two:

| Option | Why not |
|---|---|
| Read all that follows the span | Every export of an old span would be as slow as all of history. |
| Sign the date of each compaction, and list a gap for every earlier span | An author whose keys come and go would have no old export without a gap, and real gaps would be lost among those. |
| Ask for the keys' state at the span's end | This is the cure, but it needs a new kind of question to authors. |

## A lost disk

The successor signs at its start, or else when it first meets its old branch. It used to wait so that it could adopt that branch as its own tip. It now joins the branch, as a node with a bridge always did.
A reader takes a member for present only after it has had a route to it for some seconds, so the gap comes first unless the successor's first flush takes longer than that.

**A wrong guess.** We first left out members with former keys, because one of the recorded fleets of disk format 8 lost a value when they signed at their start. We blamed the order in which they meet their branches.
A client's write at such a start then showed the same loss, for members with one key too. The cause was the test's rig: it had the seed of the recordings, so the new start drew the id of a recorded start, and signed a second first batch in that stream.
A real node draws its seed from the kernel. The rig now has a seed of its own, and every member signs at its start. `a_write_on_an_empty_disk_before_it_has_caught_up_is_kept_beside_every_old_value` empties each disk of each settled recording.

## Costs

- An export that ends now waits about ten seconds beside a quiet author, and is slower beside many quiet devices.
- A key that no bridge wrote gets a needless gap for its author's unset clock.
- A node whose clock is over 30 s slow now sees its own readings as dated ahead, as it already saw all others', and calls those with an age limit stale.

**Tests.** `tests/cases/history_coverage.py`, `history_gaps.export_ends_in_the_outage_of_one_of_many_quiet_devices`, and in `crates/observed/tests/replication/standing.rs`,
`what_a_slow_clock_wrote_is_in_its_true_span_or_a_gap_though_it_never_fell_behind_its_last_write` and `a_lost_disks_gap_is_listed_by_when_its_member_is_no_longer_absent`.
