# Kept before it is shown, and ended only as far as it is known

Testers lost saved observed updates in two ways that the manual had excused. A second node showed an update and then forgot it
([leads-15](../bugs/in-0.2.0/leads-15-shown-before-it-was-flushed.md), [leads-13](../bugs/in-0.2.0/leads-13-an-alarm-that-only-an-excerpt-held.md)).
And a backup's write hid its dark original's later one ([leads-14](../bugs/in-0.2.0/leads-14-a-dark-originals-later-write.md)).
No cure could change how a batch applies, since a node of 0.2.0 must come to the same digest. Only the chosen options were built.

## Flushing

| Option | |
|---|---|
| Show only the last flushed state | No more flushes, but every reading is a second older, or ten with interests. A removal would take what its client had not been shown. |
| Flush at every turn | Five flushes a second at 480, on every node, whether anyone reads or not. |
| Flush before showing only while the node is not live | A node is live for 25 s into a cut. |
| **A read has what it shows flushed, and waits** | Chosen. Only readers pay, and a read of one member's keys waits only for that member's. |

Measured once on five real processes, in debug builds on a shared machine. Four wrote ten times a second each, and the fifth was read for 20 s:

| Reads a second | Flushes a second, in 0.2.0 and now | Median read, in ms |
|---|---|---|
| None | 1.0 and 1.0 | |
| 1 | 1.0 and 1.0 | 2.4 and 4.0 |
| 10 | 1.0 and 8.7 | 2.3 and 3.3 |

Each flush a second [writes about 0.35 GB a day](what-wears-the-flash.md). An open stream looks ten times a second. At 480 updates come in only five turns a second, which
should make that 1.4 GB a day more. That was not measured.

A disk that fails or hangs for 5 s makes a plain read `not_current`. `stale=true` still answers, since an alarm is worth seeing even there.
`observed_digest` waits for no flush: status must answer at once.

## Excerpts

| Option | |
|---|---|
| Fetch the whole snapshot after every urgent change | It would undo interests. |
| Take everything live while the node is not live | A vessel whose link comes and goes would never be on its period. |
| Pass excerpts on for an author that is out of reach | Most come under an aggregate signature, which can't be split. No digest covers them, 0.2.0 would not show them, and nobody vouches for them when the lost author is removed. So equal digests would hide unequal states. |
| Log an excerpt when it is read, and fetch its whole in a cut | Built first. No node knows of a cut at once. |
| **The same, and fetch the whole of whatever is read** | Chosen. |

At first a cut meant "not live", which left 25 s open. It now also means that routes by neighbours that answer reach less than a quorum.
That left the seconds until neighbours are missed, and a tester's alarm fell in them. So a read now fetches the whole in any weather. With no bound, an open stream among 480 that change 200 urgent keys a second
would cost more than taking everything live. Readers therefore have an allowance, of five patches a second and an eighth of the downlink. At 500 bytes each that is at most 6.5 GB a month, by arithmetic.

## Backups

These two histories are signed alike. An original writes 90 and dies, its backup writes 0, and the 90 turns up. Or the original has a slow clock, and writes
its 90 afterwards. The finder's cure was to doubt both. But then whatever a restored node deletes before it has caught up would come back, in doubt, after every restore.

So the doubt is narrowed twice. A start that this very folder has listed has ended for a fact, which covers every lost or restored `data/`. And what comes while the node is catching up,
and is the earlier by the clocks, is presumed to be so. Everything else is a rival. The bound is signed with the backup's first write, so readers doubt a rival even if the backup never hears of it.

The second narrowing hid a saved write, and [was taken out again](../bugs/in-0.2.0/leads-14-a-dark-originals-later-write.md).

A new kind of fact would be malformed to 0.2.0. The bounds are therefore horizons under two new hidden keys, which that release folds and never reads.
`showing.the_last_release_has_the_same_digest_of_a_backups_doubts` plays both releases together.
