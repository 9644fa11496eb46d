# disks-17: an author that came back on another disk had its keepers destroy what it had lost

**How it showed.** An author was put back from a backup, and its next segment replaced the keepers' copy of the one that
it had lost. With `own_days` set, one segment from a new disk with a fast clock made all the earlier copies expire. Who found it was not recorded.

**Cause.** A copy was named and aged by its segment's name alone. A log that is put back is closed under the same name
again, and a new disk takes its first name from its clock.

**Fix.** Only more of the same records takes a copy's place. Anything else is kept beside it as a *twin*, and history
gives what the two have in common once. A copy expires only if the keeper has also had the file for that long. On the
author, a segment that is closed again while it is being sent is sent again before it counts as shared.

**Tests.** `an_author_on_an_old_disk_does_not_replace_the_copy_of_what_it_lost`,
`an_authors_wrong_clock_ages_none_of_its_copies` and
`a_segment_that_is_closed_again_while_it_is_sent_does_not_count_as_shared`.

**Cost.** The author reads each segment once more. Copies that came late, after a cut, stay for longer. Where two lives
of an author interleave in the copies, a query may be given a gap for updates that they hold.
