# audit-2: setting the time ends an alarm

**Found by** an independent tester of the core.

**Promise.** `unheeded` stands until it is said again and counts, or for 12 hours.

**How it showed.** A fleet started on unset clocks after a blackout of 13 hours, and then refused a NOT isolated. The stewards set the time, as the guide says. The alarm, some seconds old, was gone.

**Cause.** Its age goes by agreed time, and the step forward counts as time that has passed.

**Fix.** A node counts what is left of the 12 hours by its uptime. As it starts, it moves each entry's date by the settings of the time that followed it.

**Test.** `alarms_on_bad_disks.setting_the_time_ends_an_unheeded_alarm`.
