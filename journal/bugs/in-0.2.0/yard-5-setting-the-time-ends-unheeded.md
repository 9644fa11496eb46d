# yard-5: setting the time ends `unheeded`

**Found by** an independent tester of the operator's tools.

**The promise.** The alarm stands until the NOT isolated is said again and counts, or for 12 hours.

**How it showed.** A fleet was a day slow. A NOT isolated was refused, and raised the alarm. The stewards set the time, and the alarm was gone within seconds, with the turbine safe to board.

**Cause.** `api/unheeded.rs` counts the 12 hours in agreed time, across the setting.

**Fix.** A node counts what is left of the 12 hours by its uptime. As it starts, it moves each entry's date by the settings of the time that followed it.

**Test.** `kept_through_refounding.unheeded_alarm_when_the_time_is_set`.
