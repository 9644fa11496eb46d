# review-1 to review-3: the tests that changed with the rounds

A reader who wrote none of it compared the tests, oracles, liars and planted bugs with those of 0fbc2f04, and read the node against
`docs/safety.md` §4 and §6 to §8. All times are simulated.

It is of the branch `lists`. Only review-3, and the verdicts on the ledger, observed state and their oracles, hold for the old rounds too.

## Faults

**review-1, mended: a copy of a known event was not checked.** A hash does not cover the signature, and `Gossip::open` checked only the
first copy of each hash. A whole copy replaces an abridged one. So any neighbour could have a node take, log and pass on a list or cargo under
a false signature, for which peers distrust it for an hour. A copy whose signature differs is now checked.
Test: `no_copy_with_a_false_signature_is_taken_or_passed_on`. One attempt to halt seven members by it, with a bid, did not.

**review-2, mended: nothing stood behind asking.** Three tests of the slow path had been given milder faults when it went. They are back, with
whole rounds as the one way left, and with the old limits. A false mention stalls a node for 21.6 s and a fork for the rest of the minute, where 20 s are allowed. A needed member that
gets only whole rounds halts the fleet. By reading: `CatchUp::lacking` asks only for rounds that neighbours have left behind, and not for one that has a quorum of signatures and some list.
Now a need that has twice gone unmet also has its whole round asked for, of a neighbour that claims to have passed it. Asking at every third try, of anyone,
cost an island 27 kB in twenty minutes where its test allows 5. All three tests pass with their limits as they were.

**review-3, open: an unset clock lends its weight to a fast one.** It signs the year 2100. Start three of four members cold, with one true clock, one
unset and one liar's: the median is the liar's, and agreed time goes ten years ahead. Counting unset clocks as early would let a liar
pass a stale release instead, so this is the safer fault. A cure would change the rule.

## Verdicts

| Change | Verdict |
|---|---|
| The slow path's three tests | Loosened. See review-2. The milder ones stay too |
| Unit tests of bytes held for a neighbour, piled-up branches, padded answers and unpacking | Deleted while their limits stood. Restored, and they pass |
| `Bluff` sent no markers, `Heckle` bid with no proposal, `Censor` and `Straddle` let whole rounds through | Restored. `liars.rs`, the pinned seeds and the heckling third pass |
| "The liar has struck", read from one round's signing weight | Wrong: it failed when an honest member was missing from that round. It now wants exactly the honest members over two rounds. That is the reviewer's own change |
| Planted `holder_asked_again_for_the_same_body`, `floor_never_asked_for_again`, `bid_wins_unelected` | Gone with their code. No planted bug now shows that the first two's stories can fail |
| observed-27: reads are marked, where they were to stay shut | A weaker promise, and `limits.md` says so. The old test never passed, and contradicts another |
| `busy_keys.py`, 16 of 16 writers for 6 of 200; retries on 429; `TimeWasSet` for `Expired`; resting; waiting for forks; `awaits_later_time` | The behaviour changed on purpose, and the new tests are as strict of it |
| Oracles: `Request.after` is ignored, receipts are kept for each start, the lab's one state | Sound. `after` is outside what people sign |
| The oracle for signing twice | Stricter: every kind of event, on every lane |
| `late_forks`, `halts`, `attacks`, `hidden_ending`, `progress`, `floods`, the memory tests, the model | Ported, with their limits and seeds |
| A want of 896 bytes for 1000; 3 s for a reply to orphans; waiting for epoch 1 before readmitting | They show that the story took place, and bound nothing that is promised |
| `lateness`, `currency.py`, a32, old-gaps, blackout-1, entries-2 | Stricter |

Not compared: `sim/src/adversary`, and the drawn histories of `order/tests` that went with the old rule.

The reading found no way to two orders, to an honest member signing twice, to a stale read called current, or to a stale release.

## Planted bugs

Nine were tried, and each was caught by tests that pass without it: `event_sent_before_its_flush`, `others_cargo_never_logged`,
`votes_before_it_is_cleared`, `own_unknown_event_ignored`, `roll_call_of_beats_only`, `copied_disk_trusted`, `proof_dated_by_its_arrival`,
`proof_ahead_of_the_order` and `falls_silent_at_the_closing_head`. Under the first and third, the oracle did report two lists and two beats.
