# A second reading of the tests that 0.5.0 changed

A second reader, who wrote none of the changes, read every change to an existing test from 21741ac6 to afd697fc, and the new oracles of alarms, the muster and reads.
This was a reading only, and the reader ran no test. [The last section](#what-was-done) says what came of each edit.

Most changes follow an intended change of behaviour. Eight are weaker, and seven are doubtful. Where an edit makes a test fail, the system must be mended.

## Weaker or doubtful

| Test | Verdict | What was lost | The smallest edit |
|---|---|---|---|
| `sim/tests/stories/poor_links.rs:67`, a follower in a backlog | **Weaker** | It failed on rules 9, and was pinned to rules 8 to get its old draw back. That changes its seed. The failing draw is kept as a known bug, which stops at the first late verdict. | Call `follow_a_backlog(tidewatch_fleet::RULES_NEWEST)`, delete the known bug, and mend the late verdict. |
| `tests/cases/stops_console.py:116`, the release of a part | **Weaker** | Cat has a passkey here, so `people/cat.key` does not exist. The command fails before it proposes anything, and any failure passes. | Post `{"kind": "release", "lockout": ID}` to `drafts`, and demand the code `part_in_use`. |
| `observed/tests/replication/standing.rs:459`, a lost disk's gap | **Weaker** | It checked the moment at which the author stops being absent. That moment now falls in an unwatched `run(15.0)`. Before it, absence alone gives a gap. | Loop `for step in 0..450`, begin each step with `network.nodes[0].is_isolated = step < 300`, and delete the `run(15.0)`. |
| `tests/cases/site_changes.py:426`, a former platform's bridge lets go | **Weaker** | The bug retracted a manual report. A proving takes another arm of `is_contradicted`, so the case would pass with the bug. | Before the proving, note `retractions(site)`, give `isolated T042 --after POSITION` at p002, wait 10 s, and demand the same retractions. |
| `alarms/src/annunciator/tests.rs:274`, a report that becomes final, and `tests/outside/sites/control_room.py:59` | **Weaker** | A signature for a pending report used to cover it once ordered. The unit test no longer signs first, and the outside story gained a read that avoids the case. The reference has the second page, and the changelog does not. It errs towards paging. | Call `rig.signs()` while the report is pending, and demand `!needs_acknowledgement` once it is final. Delete `dark.get("/v1/alarms")`. If the second page is meant, assert that page in both tests and put it in the changelog. |
| `sim/tests/stories/isolation_reports.rs:280`, days with a replaced key | **Weaker** | All 12 days moved to rules 8, and none was added on rules 9. The three new days of its sibling can never be safe, so they can't show an old report undoing a retraction. | Add `.chain(27..39)`. On rules 9, send `Site::retract` by hand and have a supervisor answer, as `isolations.rs` does, and demand safe at the end. |
| `observed/tests/replication/rotation.rs:803`, a thief's value | **Weaker** | Node 1 was checked for doubt, and is no longer read. | Add `assert!(matches!(network.shown(1, "p001/r"), Shown::Either(_)));`. |
| `alarms/src/annunciator/tests.rs:202`, a signature for what is still to come | **Weaker** | The deleted test was of `Overdue`. Its successor tries only `VesselDark`. | Loop over `[VesselDark, Overdue, StrayLock]`. |
| `isolation_bridge_settings.py:79`, `:95` and `:110`, `boarding_cases.py:344`, `opcua_isolation.py:227` | Doubtful | Each saw a manual report stop counting when a bridge, broker or server died. None now demands that the turbine was safe first, so the death decides nothing. Lockouts from before rules 9 still depend on it. | Keep them. Also play the former stories, with their wait for a permit, in a fleet on rules 8, wherever a manual report still counts there. |
| `completeness.rs:186` and `:189`, the oracle of reads | Doubtful | A page is judged only for 9 s after the reader's break. Once a reader has restarted, a dark author is excused for the whole story. No story loses a disk. | Bound the excuse to an author that went dark before the reader had caught up. Judge a page against the last break for as long as the author is in reach. |
| `lagging.rs`, deleted | Doubtful | It had a pause of 600 s with unchanged routes, and a cut of 40 s. Drawn faults last under 25 s. | Bring back both stories, with `lacking(…, Need::RecentUrgent)` in place of `lags`. |
| `alarms/tests/paging/main.rs`, `refound` | Doubtful | Every survivor is made current first, so no story has a dark survivor or a report that is left out. | In some stories, leave one survivor cut off through the refounding. |
| `tests/outside/checks/order.py:165`, a repeated key | Doubtful | It accepts 409 `ended` without checking that the protection had ended. | Accept it only if the order has a later entry that ends the first decision. |
| `repeats.rs:1240`, a repeat with no ticket | Doubtful | It still demands the doubled 10. The right value is demanded only by a test that is expected to fail. So are the losses of K12, K13 and K15. These are honest records, and no fixes. | Mend the losses, demand 5, and take off each `should_panic`. |
| `tests/planted/bugs.toml`, `a_reader_lets_an_objection_lapse` | Doubtful | Its anchor moved, and still no test is named as catching it. | Name a test that fails with it in `caught_by`. |

## Sound

| Tests | Verdict |
|---|---|
| Waits of 15 s for a held `true`: `hearing`, `pending_story`, the bridging rig, the healing of boarding stories | They follow the hold. Two also demand that it lasts. |
| A proving in place of a manual report: `isolation_topics`, `plant_words`, `brokers`, `silence_story`, `paid_note_story`, the other cases of `isolation_bridge_settings`; the sites of `isolations.rs` | They follow rules 9, and check the same promises. |
| The muster's stories, `muster_clocks`, `plant/muster.rs`, the ledger's declarations, the check of the gale | They follow the count by what was seen. The deleted tests were of dates. |
| The other tests of the annunciator, the outbox, Alertmanager's route, the horn, members' health, a wrong token | As strict or stricter. |
| A repeat that gets `ended`, inherited bars, a `groups` column, exported sheets, a Bad `false`, an MQTT payload's key, a lock-off after a power cut | They follow changes that the changelog lists. |
| `interests.rs`, `showing.rs`, `history.rs`, `tallies.rs`, the lab's check of a node that ends behind, upgrades, the planted bugs whose anchors moved | As strict. `tallies.rs` waits longer only to set its scene. |
| A neighbour's unreached OPC UA source | It waits for the saved name, which was always its precondition. Its limit and assertion are the same. |
| `open.txt`, `on_request.txt`, `delicate.txt` | Every added line is of a new case. No existing case left CI. |

## What was done

The rows are in the order of the first table. Each test that was edited has been run, and passes.

| Test | What was done |
|---|---|
| `poor_links.rs` | **Nothing.** It stays on rules 8, and the draw of rules 9 stays a known bug. |
| `stops_console.py` | It posts the release, and demands `part_in_use`. |
| `standing.rs` | It watches all 45 s, and so the moment at which the author stops being absent. |
| `site_changes.py` | It gives a manual report before the proving, and demands that no retraction follows. |
| The annunciator's report that becomes final, and `control_room.py` | The second page is the design. Both tests now sign for a pending report and demand that page, and the changelog has it. The read before the cut stays, since without it a race decides which of the two stories is played. The outside story also showed a fault, which is described below. |
| `isolation_reports.rs` | Twelve more days replace the key on rules 9. An operator retracts, a supervisor answers, and each day must end safe. |
| `rotation.rs` | Node 1 must be in doubt again. |
| The annunciator's signature for what is to come | It tries all three kinds. |
| The stories of a bridge, broker or server that dies | **Nothing.** |
| `completeness.rs`, the oracle | **Nothing.** |
| `lagging.rs` | Both stories are back, in `completeness.rs`. The story of the cut now begins 10 s after the start: without that wait it failed, since an author is lacking after a start until it has been heard. The story of the pause asks before a read's wait. |
| `paging/main.rs` | **Nothing.** |
| `order.py` | A 409 `ended` needs a later entry that ends the first decision. The check `refusals_are_true` did not know that code, and failed any run with a register that met it. It now demands that the decision had ended in an order that the node could hold. |
| `repeats.rs` | **Nothing.** The losses stay open. |
| `bugs.toml` | **Nothing.** |

### An acknowledgement that counted at one node only

`tests/outside --seed 5 --nodes 7 --register --faults control_room` stuck, and so did seed 6. The fault was never released, and erred towards paging.

**Cause.** A node saw a NOT isolated report become final, and was killed in a cut before its ledger had saved that. After the start the report was pending there again, and looked like a further one. A signature at that node named the final report and the pending one. No other node ever showed both, so all of them paged on.

**Fix.** An incident's receipt also has the digest without the pending reports, and covers a node that shows just that. Its signer was shown all of it. A pending report that really is a further one still pages everywhere when it arrives.

**Tests.** `an_acknowledgement_counts_elsewhere_though_a_crash_has_made_its_final_report_pending_again`, and the outside story, which is now clean on both seeds.

**What is left.** Such a signature proposes no `close`, so the incident stays unclosed in the ledger, and nodes go by the declaration. The restarted node also pages once more for the report that it takes for a further one, and needs a signature of its own.
