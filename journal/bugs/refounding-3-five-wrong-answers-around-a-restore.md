# refounding-3 to refounding-7: five wrong answers around a restore

**How it showed.** Testers had noted each in passing. Its case showed it on real processes, before the fix.

| | What happened | Cause | Fix | Case |
|---|---|---|---|---|
| 3 | With two crews on a held turbine, alarms named the first. One that was overdue was blamed on the other (L12). | An alarm has one `crew`. | It is raised for each crew that it is about. | `alarms_name_each_crew_of_a_held_turbine` |
| 4 | At a second refounding, `adopt` listed a turbine without those whom it was held for (M13). | It listed the dispatch and the locks. | It lists holds too. | `adopt_lists_the_holds_that_are_left_out` |
| 5 | A repeat got 409 `left_out`, "it has no effect in this fleet", and exit 3. A dark survivor then restored that dispatch as final (D6). | No node can know what a dark survivor has. | It is 410 and exit 1, and says that the decision may come back. | `a_key_that_was_left_out_is_not_told_that_it_has_no_effect_and_then_final` |
| 6 | `motion propose` reported on a restore as if that were its motion (T2). | It took a rival that it could not read for the same motion. | It reads the rival once, and exits 1 if it can't. | `a_motion_is_not_given_the_verdict_of_a_restore_that_could_not_be_read` |
| 7 | In a trial fleet, `isolated ID --no-longer` with the id in upper case exited 0, and left the turbine safe to board. | Nodes take an id in either case, but commands took that for a name. | Commands take either too. | `a_retraction_by_an_id_in_upper_case_counts` |

The console's whereabouts for `end_hold` were right, and now have the case `whereabouts_at_the_end_of_a_hold`.

**Cost.** `left_out` has another status, so `a_repeat_of_a_decision_that_was_left_out_is_told_so_and_does_nothing` now asks for 410. A turbine can have several alarms of one kind.
