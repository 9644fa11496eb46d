# check-8: planted bugs that no test caught

**How it showed.** A whole run of `tests/planted` at 0e3577cd, with the tests on real processes, caught 188 of 199. None of the other eleven was a bug of the system.

**Cause.** Later fixes had come to make up for each in the test that was named for it.

| Planted bug | What made up for it | Now |
|---|---|---|
| `every_start_is_passing`, `pending_start_is_pushed_out`, `ill_dated_start_is_passing` | The ledger has room for a thousand passing starts, and the stories have forty. An unset clock no longer dates a proposal. | `a_proposal_that_is_held_up_while_forty_later_starts_are_judged_is_still_ordered` also looks at the kind of each start. `a_start_after_many_that_were_dated_ahead_is_remembered_for_good` is new. |
| `dated_ahead_is_always_fresh` | The burst is ordered all the same, 20 s later. | `others_carry_such_a_burst_at_once` |
| `backlog_too_heavy_to_push` | Not traced. | `an_event_takes_no_more_backlog_than_can_be_pushed_but_one_in_any_case`, of that function alone |
| `every_candidate_may_load_up` | Not traced. | `only_the_first_twelve_candidates_may_load_up`, of the rule alone |
| `idempotency_key_kept_once`, `removal_misses_a_branch_that_is_apart`, `request_carries_no_credit` | Not traced. | Other tests caught each already, and are now the ones named. |
| `full_disk_not_cleared_at_a_start` | A start on a full disk gets through without it. | It is planted in the function that was called, which `history_is_given_up_until_a_start_has_room` tests. The call at a start is now `start_makes_no_room`, which `a_start_on_a_full_disk_makes_room_before_it_writes` catches. |
| `opcua_takes_any_answer_for_isolation` | Its test failed with no bug too: the copy of the source lacked `target/tools`. | The copy has a link to it. |

**Test.** `python3 tests/planted` with those names.

**Cost.** None.
