# Cures of observed state that were undone, to see their tests fail

The tests of dcb9cada had never been run without its fixes. We ran them on the source of its parent, with stubs for two new names.

| Bug | Test | Without the fix |
|---|---|---|
| K4 | `a_dark_originals_later_write_is_shown_though_its_clock_is_slow_and_it_never_returns` | Fails |
| K5 | `it_stays_in_doubt_though_the_successor_was_down_or_loses_its_disk` | Fails |
| K21 | `a_repeat_that_its_new_disk_has_forgotten_leaves_its_counters_in_doubt` | Fails |
| K50 | `so_it_is_though_a_hundred_others_are_writing_too` | Fails |
| K61 | `deletions_keep_up_with_the_jobs_that_another_member_adds`, `a_node_that_is_fetching_deletions_does_not_say_that_it_is_full` | Both fail |
| leads-17 | `what_was_removed_comes_back_only_in_doubt_after_a_year_or_among_many_writers` | Fails |
| tallies-1 | `a_liars_tally_of_what_is_yet_to_be_written_leaves_no_later_write_in_doubt` | Fails |
| tickets-1 | `a_ticket_outlasts_starts_that_could_not_be_listed_but_not_another_disk` | Fails |
| K2 | The two of [leads-30](leads-30-vessel-lacks-a-dark-authors-last-write.md) | Both pass there, since their fix is older. Both fail with that undone. |

So dcb9cada changed nothing for K2, and nothing shows that leads-30 was its cause among 480. It is back in the known issues.

The bridges' cures in 567adc35, 9ed06982 and 24bfeba8 were not undone. Two of their cases had been expected failures. The others have cases in `vouching`, which we did not run on older programs.
