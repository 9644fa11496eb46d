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
