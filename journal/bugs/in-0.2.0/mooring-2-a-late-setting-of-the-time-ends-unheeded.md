# mooring-2: a late setting of the time ends `unheeded` at a restart

**Found by** an independent tester of decisions, disks and keys.

**The promise.** The alarm stands until the NOT isolated is said again and counts, or for 12 hours.

**How it showed.** A fleet was five minutes fast. A NOT isolated raised the alarm, and a `set-time` that was drafted 13 hours before was then granted. A node restarted, and called its alarms current with none. The others still had it.

**Cause**, from reading the code. `setting` in `api/unheeded.rs` moves earlier entries to the motion's time, which is that of its draft. Agreed time then leaps to the present, so the draft's age counts towards the 12 hours.

**Fix.** Earlier entries move to what the proposer's clock said, if that is later than the draft's time.

**Test.** `old_disks.unheeded_alarm_after_yesterdays_motion_sets_the_time`.

**Cost.** A proposer with a fast clock makes the alarm last longer at a node that restarts.
