# Four gaps in the cures of the bridges

An independent tester of the new rules of isolation found these in a build of 0.5.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| safe9-4: a manual report gave a permit beside a `false` of bad quality, once the bridge had died. | A bridge that had heard only such messages did not count as having heard its plant, so the report retired it. | It counts. | `manual_report_gives_no_permit_once_the_bridge_that_heard_a_bad_false_has_died` |
| safe9-8: the warning and the alarm of a lost `false` ended when the bridge died. | The platform read warnings only from reports that still counted. | It keeps a proving's warning until a bridge reports that turbine again. | `alarm_of_a_false_that_may_be_lost_outlasts_its_bridge` |
| safe9-9: a manual report just after the plant's `true` had the bridge report NOT isolated. | While the `true` was held, the last `false` still contradicted the report. The hold itself brought this in. | The bridge goes on objecting, but owes a retraction only if a further `false` comes. | `manual_report_just_after_a_plants_true_does_not_bar_the_turbine` |
| safe9-7: a `false` that was lost while a proving waited for its controller gave no warning. | The order has the time at which a proving was granted, and not when it was first signed. | **It is open.** To warn of every gap in the minutes before a proving would raise an alarm whenever a bridge's failure is the reason for the proving. | `false_that_is_lost_while_a_proving_waits_for_its_controller_gives_a_warning`, which is expected to fail |
