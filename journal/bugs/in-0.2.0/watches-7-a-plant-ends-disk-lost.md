# watches-7. With no register, a plant ends `disk_lost` under a live lockout

**Found by** an independent tester of the watches and the bar.

**How it showed.** An operator's NOT isolated is pending in a cut, and the disk is lost. The plant's unchanged `true` makes the turbine safe again.
0.2.0 has it too.

**Cause.** `Watch::review` takes it that people speak only where there is a register. Under rules 7 an operator is a person everywhere.

**Open.** Shown by `watches_cases.plant_answers_for_a_lost_disk_with_no_register`.
