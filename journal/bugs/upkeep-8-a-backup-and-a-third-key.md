# upkeep-8: what a backup saved was undone if it got one more key before it had caught up

**How it showed.** A backup saved a batch under its old key and another under the next, and then got a third. The first batch lost to the lost branch's older writes, for good: alarms came back, and adds were missing (B22, O10).
A tester found it, on real processes.

**Cause.** The lost branch was by then a former key's, and such a join did less than the present key's does. It had then heard of this disk's last write, so nothing was carried over it either.

**Fix.** A former key's join also applies the removals, deletions and words of still earlier keys, and the present key then meets it at once (`replica/former.rs`).

**Tests.** `what_a_backup_saved_stands_though_it_gets_a_third_key_before_it_has_caught_up`. The tester's way to show it, a key for every pattern of steps, is now in `replication/patterns.rs`.
Of 1,300 drawn stories of disks and keys, 59 ended wrongly before this and [upkeep-9](upkeep-9-more-wrong-units.md), and 24 do now. No key that was right is now wrong.

**Cost.** None.
