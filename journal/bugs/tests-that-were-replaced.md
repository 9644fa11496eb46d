# The tests that were replaced for 0.2.0

Behaviour changed on purpose, and tests and checkers with it. A reader who wrote none of those changes compared them with da2b0bd: the names of all tests, the changed lines of the
checkers and cases, the expected failures, the known issues and the planted bugs. No scenario changed, no planted bug was deleted, and no test was newly ignored.
The model of the next voting rule and the new stories of observed state replace nothing, and were not read line by line. Verdicts are from reading, unless a run is named.

## Weaker without good reason

| What | How it was weaker | Now |
|---|---|---|
| `bridges.first_false_lost_before_the_lockout` | Its plant was made to repeat its `false`, which the guide did not ask for. | The old story is back, and **fails**: T043 is safe to board. It is open as **lost-false**. The repeating plant is its control, and the guide asks for that. It is no limit, since da2b0bd passed, by retracting on every gap. It has [since been mended](safe-with-the-source-gone.md#lost-false). |
| `bridges.bridge_stays_dead_and_the_list_of_bridges_is_damaged` | It was deleted with `listeners.json`, but what that held had only moved to the databases. | Two cases damage those. With both damaged and the log sound, an operator's word outlived its dead bridge, and **the turbine stayed safe** though the plant said NOT isolated. It was found and mended separately, and both cases pass: a blank archive beside a log with a past has every word said afresh. |
| The simulator's `Isolations` | Narrowed twice after it failed, until it judged only a lockout whose last word was its platform's `true`. A turbine that was called safe on a `false` would have passed. | It excuses only a lockout that has had no word and needs none, or a liar's own `true`. Both need a fleet with no register. The same seeds pass. |
| `words::with_no_register_…` | The mistyped id was dropped from it. | It asserts what that now does. |
| observed-27 | It left the known issues, and still fails. The limit is about neighbours that all lie, and here two are honest. | Listed again. |
| upkeep-3 and a32 | They were called limits. But the disks are never full at once, and the liar floods nobody. | Listed again. |

## Weaker because the promise changed

The changelog says each. It lacked those marked *, which were added.

- **A gap is `unknown`, and no retraction:** the silence stories, the lost `false`s, a paused node, rubbish on the topic, and an OPC UA server that fails. Each is still unsafe within the same time, and an old word clears nothing.
- **A bridge's values are stale after a gap,** and the plant is asked again. `null` and `nan` are a sensor that is down, and a long unit costs no value.
- **A lost disk takes no proposal:** the stories of stranded lockouts, repeats on new disks and signed lockouts expect 503, and then the first id. `new_machine` counts its two minutes until the node takes a proposal, and no longer until that is final.
- **The outside check's new excuses** are each tied to a lost disk, a start or a handover. Those for `history_missing` and a stall that has just ended*.
- **No recalls*:** a forgotten or mistyped id retracts every lockout of a fleet with no register. After a roll-back that nothing shows, an old repeat of a lockout or a lock can be granted again. One that frees or sends is refused.
- **A repeat with no ticket, a backup under an old key, and a lost folder leave doubt.** Stories with tickets keep their seeds and exact answers. The drawn ones accept a doubt only after a backup was put back, and a unit is then not checked.
- **The simulator's tally** does not count a retired key's adds once a thief's snapshot has been absorbed. The first promise has always left those to the thief. The new key's are still exact.
- **Agreed time may fall once** after `set-time`, and nothing stands still. Stories skip time by that, or by a cold start.
- **Rules 5 and disk formats 3 to 6** are no longer judged or opened. `rules5.rs` and the cases of upgrades pin what is still read.

## As strict, or stricter

- The rules in `crates/checker` and the simulator, which now count a platform's leaving as a retraction, and the outside checks of lock-offs, silence and passkeys. Across an upgrade, only a refusal's wording is not compared.
- `restores.py`: a retraction must be in the order, since silence alone now makes a turbine unsafe. A survivor with a failed disk must vouch for nothing new.
- `disks.nothing_is_acknowledged_in_a_log_whose_name_was_never_flushed`: either log's flush of the folder satisfies it, and either keeps the promise.
- The floods of marks, the dark vessels, `too_old`, the forker in a refounding, the shares of tokens, and history from keepers.
- The expected failures that now pass with their bodies unchanged, and those that became an exact statement of what the user is shown.
- The six cases in `delicate.txt` are unchanged, but are now played on a quiet machine, after they failed on one that plays three times as many at once as before.
- `poor_links::the_slowest_of_a_faded_third_rest_…` failed, at 53 signers in its one reading, where the limit was 51. That reading was wrong to rely on: a scant round calls resting members back by design,
  and da2b0bd passed the limit at some second in 6 of 12 seeds, with much the same mean (simulated). It now judges all forty readings, excuses only those just after a scant round, and holds their mean under 48.

## Changed after that review

These were read by someone else again, who did not run them apart from CI.

| Change | Verdict |
|---|---|
| The drawn refoundings' model lets a doubt stand after an enrolment, unless a void came first | It errs towards protection, and now also demands that a further enrolment frees each hold. |
| The forker's case drafts with `--keep`; the left-out key's case names its lockout by id | The same assertions. |
| The simulator's rule for a retraction by an unknown id | Stricter: it must cover every live lockout, and the later one. |
| The outside check: a withdrawal on a failed disk, the thief's lost disk, a token's floor | Each follows a change that was meant. The thief's probe had come to test nothing, and tests again. |
| The case of mixed clocks takes any refusal of the release | What matters is that it is not granted. |
| The storms of `entries.py` have seven nodes, not five | Judged from their author's account alone: with five they lost over a third of the disks, which stalls the order by design. |

## Changed with hosting, paths and sequels

A reader who wrote none of it compared 2c0da096 with 36ce1a17: every changed line of an existing test, checker, liar, case, scenario and planted bug. No limit or seed was loosened, no planted bug was deleted,
and no test was newly ignored. Their authors had not declared those marked *. Verdicts are from reading, but what was put back was run, in simulation.

| Weaker | How | Now |
|---|---|---|
| A follower's large ledger, and its minute beside misleaders | The vessel is now live, so neither had to go by certificates, which a node with no rounds still does. | Each is also told with the rounds dropped, under the old limits. Both pass. |
| The minute among flooders on 76 kbit/s | It no longer said what kind of node it was testing. | It must be lean. It passes. |
| Two thirds behind symmetric NAT | It failed on the slowest of five, and was landed on the median. | The first form is back beside it, and passes. Nobody mended it: it fails when a bid is lost, so the known issue stays. |
| `bombs::offer`* | Honest events came under the same leave as the forker's. | They come unasked again. |
| `own-farm`* | Its vessels were given a budget, and so few links. Its figures can't be compared with older ones. | The old load is `own-farm-no-budget`, which has not been run. |
| The real cases of a follower's clock and its lockouts, and the rest of the followers' stories | They ask for a lean node, which is now live. | **Left.** No real process is tested on certificates alone, nor is a backlog or a flood. |

| As strict | Why |
|---|---|
| `losing_the_first_three_lists_…` begins with an unpublished round | The old one was wrong: it kept from honest nodes for ever a list that most had cited, and no design outlasts that. The same rounds are judged, and two more, by the same limits. |
| Thin links must be `Live`, where they had to follow or might | Stricter, on the same links, loads and deadlines. The outside check no longer reads with `stale`. |
| Deleted: hearsay at a follower, a narrow link's feeds, the slowest quarter, when following begins* | Their subjects are gone. A liar's routes and replayed signs are still tested at a guest. |
| The call for more listers at 450 ms, and a report of 13 bytes | They pin numbers that were changed on purpose. |
| Either proof against a member that forks beats and bids | The old one was a race. All four tamperings stay, but a run now tries only the kind that it got. |
| `hidden_ending` | Its mask covers two new messages, and its assertions are the same. |
| The simulator's `Sessions`* | It judges each session by the rule that the API shows it by. |
| The flooder asks for a host by its summary* | The want is gone. |
| Eight expected failures | They are now expected to pass, with their bodies unchanged. |
