# A review of the tests that were changed after af10e6cf

An independent tester of the newest fixes, who wrote none of them, read each change up to a120c29a that takes a line out of a test, an audit or a planted bug.
The verdicts are from reading. The planted bugs were not run.

| Test | Change | Verdict |
|---|---|---|
| The audit "a withdrawal that comes first stands" | It takes `DoneOtherwise` for a proving or a word. | **Was weaker** than the ledger: any word that stood excused the refusal. As strict since 6079c62d, which demands a later one. |
| `drawn_stories_hold`: the draw | Seeds of 7 mod 8 get new shapes, and those of 3 mod 16 a long outage. | **Not shown.** 38 of the 200 stories were replaced, not added to. The seeds in `FURTHER` are untouched. Run the planted bugs that name this test. |
| The same: the rule `Running` | A word by hand after the plant's last `false` excuses it. | Narrower, rightly: the plant's next `false` ends the excuse. |
| The same: healing | It waits 10 s after a bridge moves, and gives the word where one stands. | As strict on safety. It no longer demands that a word within those 10 s makes a turbine safe. |
| The same: who hears whom | By any path, not only a link. | As strict: the old shapes have all links, and their cuts are whole. |
| The simulator's host | A founder that first starts under a new key may take its disk for lost. | Narrower, rightly: nothing tells it from a new machine. |
| The trial's last phase | With path faults, the anchor does not go dark. | As strict on safety. A little wider than its reason: it spares the anchor whether or not some host depends on it. |
| `tests/record/check.py` | It skips a bridge's states while a liar runs in its node's place, and 4.5 s more. | Right: no promise covers that. The rest is stricter. |
| `numbered.py` | Two nodes have interests, and open gaps are demanded. | Stricter. Two nodes still take everything. |
| `a_patient_read_gets_its_proof_…` | Its node lacks three links. | As strict. It still asserts that the node is not live. |
| `but_what_is_refused_is_taken_…`, `a_third_branch_is_taken_only_…` | They know a second forker. | As strict. The larger account for one forker has its own test. |
| `lock_off_can_not_be_withdrawn_at_another_node` | It uses `withdraw --lock-off`. | As strict. By id it is still 404, which says that nothing is withdrawn. |
| `other_platforms_plants_push_out_a_persons_unheeded` | The row is removed, not moved. | As strict. |
| `operators_retraction_and_a_proving_from_before_rules_7` | It waits only for rules 7. | Stricter. |
| `says_not_isolated_in_a_cut` | One variant waits for other words. | As strict: the verdict is the same. |
| `a_console_gets_nothing_signed_…`, `the_words_are_part_of_the_rules` | A dispatch is refused too. The words are asked of rules 6. | Stricter, and as strict: the pinned file is the same. |
| `retained_false_that_replaced_an_older_one`, `a_false_with_the_retain_flag_…` | They demand a retraction, and then safe. | Reversed, to the safe side. Nothing now promises that a word outlasts a bridge's restart beside a retained `false`. |
| Two tests in `twins.rs` | They demand doubt, not the backup's value. | As exact, and a control was added. The guide now promises the order of a node's own writes on one machine only. |
| Cases of sets, and the tests in `chain.rs` | The set is first said whole. | As strict. |
| Sparkplug's tests | A birth under the same `bdSeq` is `reborn`. | As exact, but what they now pin leaves open [annex-3](annex-3-an-edge-node-that-loses-power.md). |
| `two_control_rooms_see_the_truth_…` | Three reads became one. | As strict. |
| Tests of premises, lost bars, witnesses, tickets, dials, room and thirds | They follow new signatures, or share a helper. | As strict. |
| Planted bugs | They follow the code. | Each plants the same fault. |
| `on_request.txt` | It gains only new cases. | As strict. |

## What the first two reviews left out

A second reader, a model that wrote none of these, took the changes from a120c29a to 29d2cc09, and those from 938f1048 to af10e6cf, where [the review before](tests-that-were-replaced.md) had stopped. These verdicts are from reading too.
The reverts put the trial's last phase and `a_patient_read_gets_its_proof_…` back as they were.

| Test | Change | Verdict |
|---|---|---|
| `retraction_after_eight_repeats_on_a_hung_disk` | Its set-up waits up to 30 s for the held fifth repeat. | As strict: the word that is judged still has 15 s. Why that repeat was once over 6 s late is untraced. |
| `replicas_that_stay_starved_agree_within_two_minutes` | It is no longer expected to fail. | Stricter. It does not show K59. |
| The MQTT fuzz target, 70473087 | It takes `Reborn`. | As strict: that is held to the same prefix. |
| The stories of `reach`, b55968d6 | They look 75 times, not 120, with a slower tick and no watch on signatures. One chain has 8 members, not 10. | **Was weaker**, to save time: reach-4 showed in a chain of ten. 75bb3459 put them back. |
| `so_it_is_in_as_many_other_stories`, `rounds_that_come_while_…` | Seed 948, and the whole second test, became expected failures. | Neither is eased, but each is a regression that was listed and not mended. |
| `a_revocation_ends_no_key_…` | It is expected to fail, and plays its control first. | As strict. |
| `an_export_has_each_authors_updates_…` | It exports until no row is missing, and each missing row must lie in a gap at its very time. | As strict on the promise, which allows a gap, and it now checks the gaps. The first export need no longer be whole. |
| `small_fleets` | Two tests went with the cure that was undone. Among three, an old disk must now not vote. | Right for the second, which that covers. **The first should have stayed as an expected failure.** `fleet_of_three_goes_on_after_a_backup_is_put_back` now is one. |
| `volume_is_mounted_again_in_a_fleet_of_three` | Among three, it waits only 30 s for the stand-in to vote. | As strict: one that votes is played as before. It runs only on request. |
| `stolen_links` | A thief that begins at the order may be asked for successions, and only links that last count. Two variants begin at the certificate. | As strict: lasting links were all that it counted before, and the thief must still hear nothing. The two variants are stricter, since they count any word. |
| The API's fuzz seeds | A made-up `next` of history is no longer among the requests that must succeed. | Right: it is now refused by design. It is still a seed, but no seed has a `next` that is taken. |
| The control of clients-7 | A lock is put on, so that its clear can't end the dispatch. | As strict: that only keeps the trigger out. |
| `history_outlasts_disks_that_fill_…` | It fetches the segment back by hand, and is no longer expected to fail. | As strict with `recalls.history_that_its_author_gave_up_…`, where real nodes fetch it, and `so_it_does_though_all_are_full_at_once`. |
| `old_alarm_that_queued_while_the_bridge_was_away` | A cleared alarm may show, if its set is stale. | **Weaker** than it was as an expected failure. It now asks that the set is not called current, and is right once said whole. `docs/mqtt.md` says so. |
| `sound_pending_through_upgrade_roll_back_and_backup` | It demands one gap, where it allowed none. | As exact: the gap must lie where the backup was taken. |
| Two cases of `first_week`, for week-15 and week-19 | They returned at once, since a sentence had left the manual. | **They asserted nothing.** The second reader made them hold the programs to the manual's present words. |

## From 29d2cc09 on

The same reader took every change that removes a line from a test or a check. Those that only end an expected failure, share a set-up or add a variant are left out.

| Test | Change | Verdict |
|---|---|---|
| `controller_dies_behind_a_living_broker`, `broker_falls_silent`, `bridge_hangs` | The plant speaks 12 s more before its silence. | **Was weaker**: a workload was changed after a failure. A plant that dies before its second word takes [25 to 40 s](pace-1-a-case-whose-plant-dies-too-soon.md) to count again, where these allowed 30. That errs towards safety, and the guide says so, and `controller_dies_before_its_pace_is_heard` now plays it, on request. |
| Every case and site whose MQTT plant gives no time | They run with `--direct-plant`. | As strict for that setting. But the default, a dated `true`, is now played by few cases, and not by the check from outside. |
| `a_will_or_a_bad_value_is_silence` | A lone NUL is a `false`. | Reversed, to the safe side, and as exact. |
| `a_signature_serves_once_and_a_revoked_key_signs_no_new_one` | A replay after a revocation is `signature_used`. | As strict: it is still an exact refusal. |
| `a_lost_disk_leaves_a_gap_from_its_last_known_write_…` | Its node is kept from catching up. | As strict, with the new test of one that has caught up. |
| `opcua_clock_that_began_in_1601` | It is broken, and not unplayed, after the same 90 s. | Stricter. |
| The check from outside: `try_permit` | It leaves out the permit's age. | As strict: the time of the grant is still compared. |
| The same: the rules, and `only_what_was_asked` | A person's signed NOT isolated may come from any node. A noted bridge's words need no request. | Right. Each excuse is held to the signature, or to that bridge's node, token and turbines. |
| `stepping_stone.py` | It gives a fresh word before it expects "safe", and goes on to rules 7. | Right: the changelog demands that word. |
| Two planted bugs of the pool | They name new tests. | Stricter: both had escaped. |
| The check from outside: `writes_are_taken`, `merges_are_right` | A thief's node may refuse writes. A removed element may show in doubt, if its removal was stranded under a retired key. | Right by the manual, with a near miss for each condition. Both came after failing runs. At first a set's doubt was read from the wrong field. |
| `a_register_that_all_keep_replacing_…` | Its writers send side by side, and are 28, not 16. | As strict: a harder load, and the same assertions. One serial client had only just reached the rate. Members now borrow, so real processes no longer play a fleet too small for that. |
| `many_fields_fall_due_beside_a_living_sensor` | It is played only on request. A new case counts the reads. | **Weaker**, after two failures: the new case guards the cause, but CI no longer asks that a live sensor stays good. What it showed errs towards stale, and is in the known issues. |
| `a_repeat_counts_at_a_reader_that_has_yet_to_get_its_first_try` | Its first disk's branch is left apart. | Stricter: it had passed without its fix. |
| `a_follower_keeps_its_minute_and_fetches_no_ledger_beside_misleaders` | Its follower must be live at over half of the looks, and no longer at the last. | **Weaker**, after a failure that came with the cures of stalls. Its other checks are unchanged. `a_follower_stays_live_beside_misleaders` asks for more than the old line did, and is expected to fail. |
| The stories of boarding: a change of key | Bridges and the judge are told of each restart, and no longer only of one that changes the key. | Right: it goes by the starts that the host has really made. Four seeds that showed it are pinned, and one that is untraced is expected to fail. |
