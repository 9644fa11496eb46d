# outside-24: faults of the outside check itself

**How it showed.** A tester played the check on 98e62e6, at 13 nodes, with seed 976608089 and, with a register, 533829873. Besides outside-20 and outside-23, it reported breaches that were none.
And the threads that give words died two thirds into the run, which the verdict did not report.

| Cause | Fix |
|---|---|
| `rules_hold` did not know the code `repeated`. | It is allowed for a second entry under one key, whose node lost a disk between two requests. |
| `the_latest_word_stands` did not count a removal as a retraction. | The rules now do, and so know when a word is `superseded` and a turbine unsafe. |
| The plant's client knew no platform for a turbine that needs a word only since its platform was out. | It leaves those alone. Any thread that dies fails the run, by `clients_ran`. |

Four other reports were traced, and the check goes on objecting to them:

- Two were 503 `history_missing` at a newcomer. That breaks C5. B21 lets a node wait that is back on a lost disk, and a newcomer is not.
- One was 503 `sent_unsaved`, to a retraction at a platform that had been readmitted half a second before and had yet to hear. That breaks C5 too, on the safe side.
- One repeat got 409 after a lost disk and a new key. Its first had been forwarded and refused, so no key was noted for it. Both answers were true, and D7 allows it. It is a case of [outside-23](outside-23-an-old-repeat-on-a-new-disk.md).

**Tests.** Both records, judged again, show only those. `clients_ran` has its forgery, and `a_first_is_refused_as_repeated` and `a_word_is_superseded_by_nothing` are among the near misses of [outside-25](outside-25-excuses-that-had-grown.md).

**Cost.** None.

## Three more, on bae897f4

| Seed | What it reported | Why that was none | Now |
|---|---|---|---|
| 666868002 | A repeated lockout had two entries, the second `withdrawn`. | A new disk that had yet to fetch the first took it, as D7 allows, and its client withdrew it while it [waited](outside-23-an-old-repeat-on-a-new-disk.md). | Excused for a lockout or a lock, at a node that is still fetching. |
| 666868002 | The MQTT bridge stopped short of the last decision. | The story killed it 30 ms after that, having asked a node that did not have it yet. | It asks both nodes that propose. |
| 205624243, with a register | After a lost disk, a repeated retraction got another id. | [Another had stood for it](outside-16-a-merged-retraction-forgets-its-key.md), so its key was in no entry. D7 allows that. | Excused for such a retraction, across a lost disk only. |

Their near misses are `the_twin_of_a_release_is_withdrawn`, `a_twin_is_taken_after_catching_up_and_withdrawn` and `a_merged_retraction_is_taken_anew_on_the_same_disk`.

Seed 991090057, with a register, stopped the check itself twice. A site's disk was still busy when it was unmounted, which is now done lazily. And the judge of `the_latest_word_stands` could not find the request behind a refused renewal.

## The three old seeds again, on 6321c64d

| Seed | What it reported | Why that was none | Now |
|---|---|---|---|
| 991090057 and 414845220, with a register | At a replaced machine, a repeat got 409. | Its first waited to be forwarded, so its key was in no entry yet, and D7 lets the repeat be judged as new. The 409 was true, and the first was refused too. | Excused only with a new disk and a new key, where the first is not yet ordered and ends refused. |
| 414845220 | `the_latest_word_stands` passed a forged record. | The forgery could not be made, since the last retraction was a renewal. | It takes the last that a client sent. |

That seed also found check-7, whose cure changed only the words of `too_late`. The check now takes that code before its target has an entry, if the target ends as `signature_used`.
The near misses are `a_repeat_is_refused_and_its_first_granted`, `a_repeat_is_judged_anew_after_its_first_was_refused` and `too_late_for_what_is_granted_later`.

Seed 660684567, on 600c916c, reported a withdrawal that was refused as `key_replaced`. It was of a lockout, and was forwarded after its machine was replaced. The ledger refuses that on purpose, or a thief of the old key could
take a lockout back: see `a_thief_neither_silences_the_new_key_nor_withdraws_a_lockout`. The check now allows it for what protects, and `the_withdrawal_of_a_release_is_refused_for_its_key` is its near miss.

## And once more

Seed 991090057, with a register, reported a renewal that nobody had asked for (D6). A client had. In a cut, one held retraction had stood for seven, each with its own key. Ten minutes later the fourth was
repeated, and its node was paused before it answered. The check looked for such a repeat only under the first key. It now looks under each key that was answered with that retraction, and a repeat still accounts for one renewal at most.
The near misses are `a_renewal_for_the_repeat_of_another_retraction` and `two_renewals_for_one_repeat`. The seed was not played again. Its record was judged again, and every check held.
