# audit-3: a word for another turbine ends an alarm

**Found by** an independent tester of the core.

**Promise.** `unheeded` stands until that NOT isolated is said again and counts.

**How it showed.** At a node on an empty disk, Ada said that WTG42 is NOT isolated, meaning T042. It was pending, and then refused. She said it of T043 too. That ended the alarm, while T042 was safe to board.

**Cause.** `Repeat::Speaker` in `api/unheeded.rs` takes any later NOT isolated by that token at that node for the correction.

**Fix.** Only a NOT isolated that bars the same turbine ends the alarm. One under a name or an id that means no turbine now stands for its whole 12 hours, even if its speaker has found the right name.

**Test.** `alarms_on_bad_disks.word_for_another_turbine_ends_an_unheeded_alarm`.
