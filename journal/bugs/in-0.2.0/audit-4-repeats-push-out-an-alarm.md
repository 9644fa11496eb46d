# audit-4: repeats push out an alarm

**Found by** an independent tester of the core.

**Promise.** `unheeded` stands until it is said again and counts, or for 12 hours.

**How it showed.** An operator's NOT isolated was refused. A plant's script at that node then repeated a `false` under another wrong id sixteen times. The operator's alarm was gone.

**Cause.** `MISSES_MAX` in `api/unheeded.rs` keeps each member's last sixteen, and each repeat takes a place. The table of alarms states no such limit.

**Fix.** Repeats of one word by one speaker take one place. A member's people have 32 places, and its plants 32 others. Past that the latest alarm says that there are more, and only its time ends it.

**Test.** `alarms_on_bad_disks.repeats_push_out_an_unheeded_alarm`.
