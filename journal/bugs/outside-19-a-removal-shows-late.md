# outside-19: others showed a removal on a lost disk before it had taken effect

**How it showed.** In both runs of the case `mix` with seed 303545994, after the fix of outside-8. A node on an old or empty disk saved removals and deletions while it was cut off.
Just after the cut, other nodes showed those batches beside the values that they had removed (B22). In the end every value was right. The outside check found it.

**Cause.** Only the author joins its two branches, and a reader that held both before that merged them as concurrent. It counted a repeated add twice, too.

**Fix.** A node that gets a second branch keeps it and passes it on, but goes on showing the first until the author's join comes. It waits 20 s and the time after which an author is quiet,
or until it has itself caught up after a start. Its own writes meanwhile take away only what it shows. Without that, eight of the model's 200 stories went wrong.

**Tests.** `no_read_shows_a_new_disks_batch_beside_what_it_removed_or_repeated`, `a_second_branch_is_shown_in_the_end_though_its_author_never_joins_it`,
and `a_reader_that_starts_with_both_branches_on_its_disk_waits_for_the_join_too`. The case `mix` found that last one after the first fix, and also [outside-22](outside-22-a-removal-across-a-new-key.md).

**Cost.** The second branch is read that much later. Meanwhile the node's `observed_digest` equals no other's.

**What is left.** If the author is cut off again before its join has left it, readers merge the two as before, until it is back. To hide saved writes for as long would be worse.
`no_read_shows_a_new_disks_batch_beside_what_it_removed_though_its_join_never_comes` is expected to fail. See also [observed-30](observed-30-reads-opened-before-a-join.md).

**No reader can do better.** One empty disk raises an alarm, and another clears it. Either may have come first, with the same clocks, and readers then hold the very same bytes:
`readers_can_hold_the_very_same_bytes_whichever_of_two_disks_came_first`. The alarm is on in one story and off in the other, so any answer is wrong in one, whatever a removal were to leave in its cell. A node must take both writes at once,
and the author may never return. That leaves refusing its keys for ever. Readers show the alarm, which is the safe side.

Testers have since shown the same with [a full disk](upkeep-6-a-full-disk-could-not-join.md), [a slow join](narrow-6-a-slow-join.md) and [a second lost disk](record-4-a-mark-on-an-empty-disk.md).
