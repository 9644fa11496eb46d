# check-6: a repeated retraction went unanswered at a change of key (open)

**How it showed.** In the outside check with a register, on seed 306921327, every member got a new key. One repeat of an `isolated: false` was left with no answer after 4.5 s, as its node started itself again (C5, C6, D8).

**Cause**, by reading only. A repeated retraction's answer waits up to 5 s for its renewal to be ordered (`api/decisions.rs`). That wait does not end when the node stops, and so can outlast the API.

**Not mended**, and no fix has been tried. The wait should end when the node is stopping.

**Test.** None yet, but for the check's `nobody_hangs`, which met it by a race.
