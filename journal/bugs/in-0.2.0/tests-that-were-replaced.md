# Tests that were replaced: are they as strict?

By an independent reviewer, who wrote none of them. It compares 749c493a with 938f1048 by reading alone.
Nothing was run, so the edits below are untried. Later changes are not covered.

## Weaker or doubtful

| Test | Verdict | What would restore it |
|---|---|---|
| `outside.retraction_of_a_pending_lockout` | WEAKER in one respect: a refusal now passes though the node held the lockout. It, and the ledger's `retracted_ids.rs`, accept "refused, yet it bars", though one that counts should never be refused. Its checks of the bar are new. | Put back `is_heard or` in `wrongly`. If the refusal is to stay, assert that its answer tells the speaker that the lockout will be barred. |
| sim `words::a_platform_that_can_save_nothing_…` | WEAKER in timing: three hosts have 30 s more. The old count of one entry was itself wrong (boarding-7). | Before the added `run(seconds(30))`, assert for all four hosts `site.retraction_at(host) > Some(position)`. |
| sim `words::drawn_day` | WEAKER: "an old word undid a retraction" is looked at 2 s later, so a brief "safe" passes. The wait before "safe" is an accepted cost. | Assert unsafe after `settle()`, and again after `await_sign()`. Done. |
| observed `twins::play` | WEAKER: `1..12` for `2..12` changes what the seeds draw, and a twin that does not know its folder to be a copy is no longer played. | Play each seed both ways: as now, and with `2..12` and no `copied_starts`. Done. |
| observed `stories` | Doubtful: a folder put back as a copy now always knows it. | Play the seeds also without the `else if is_copy` arm. Done. |
| `presence/bridges.rs`, unit tests | WEAKER: two have no full heir in `watches/tests.rs`. | Port `a_word_by_hand_counts_before_a_lost_disk_has_caught_up` and `a_report_that_is_too_large_changes_nothing` (too many sessions). Done. |
| sim `rules.rs`, withdrawals | WEAKER: `DoneOtherwise` is excused for every decision that the model has no step for. | `step.is_some_and` for `step.is_none_or`. Excuse only `Enrol` and `EndHold`, by name. |
| planted `bridge_takes_an_old_word_for_a_new_lockout` | WEAKER: the test with a real bridge need no longer catch it. | Add `only_the_latest_word_of_isolation_counts_and_only_for_its_own_lockout` to `caught_by` again. Done, and its plant now repeats that word. The planted run was not repeated. |
| `on_request.txt` | Doubtful: `clients_cases.withdrawal_is_final_though_the_lock_is_off` and `overload_and_access.old_reading_on_a_failed_disk` are left out as races, but are not in `open.txt`, so should always hold. | Delete those two lines. |

## The rest

| Test | Verdict |
|---|---|
| `checker`; the other changes to sim `rules.rs` and outside `rules.py` | Stricter: a person's bar outlasts a proving, and a final retraction must bar something. |
| outside `refusals.py`, `currency.py`, `withdrawals_are_exact` | As strict: each new excuse is checked against the record. |
| ledger `reports`, `proving_dead`; fuzzing `formats`; the trend's CSV | Stricter. |
| ledger `withdrawals`, `staleness`, `restoring`, `limits` | As strict, by the new rules. |
| A false that is now a plant's or a script's: `load.py`, `stuck_story`, api `decisions`, plant `bridge` and `opcua` | As strict. An operator's would now be kept by the ledger, and test no bridge. |
| `suspected_losses.bridge_that_never_reached_its_node` | As strict: the undeclared original is kept, as an open case. |
| `rosters.a_retraction_by_id_stands_…` | As strict: the added wait only secures its set-up. |
| `phone.rs`, `console.py`, membership `changes`, the lab's register | As strict: new wording, and cells that must now be filled. |
| Other unit tests and planted bugs, `RULES_NEWEST`, the runner of cases | As strict: moved or mechanical. Only the new boarding stories waive the audit's rules. |
| Other lines added to `on_request.txt` | As strict: all are new cases. Those that need `EARLIER` guard nothing in a plain run. |

## What was put back

The check of `retraction_of_a_pending_lockout` stands again, as the open case of [bar-1](bar-1-refused-though-it-bars.md). `a_platform_that_can_save_nothing_…` asserts at its first deadline too.
The simulator's model excuses only an enrolment and the end of a hold.
