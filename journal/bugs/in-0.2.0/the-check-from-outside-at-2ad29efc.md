# The check from outside at 2ad29efc

An independent tester of that check made these runs, on real processes, side by side, under a load of 40 to 180 on 32 cores. Each seed was fresh and played once, with `--register`.
**None of the three seeds was clean in both its parts.** No check found lost data or a wrong value. All were judged to the end, and no check was `BLIND`.

Each seed was two commands, to save time. The first had `--nodes 9 --seconds 985`, every fault, and the sites from `refounding` to `liars`. The second had the other nine sites.
The time ran out after the 33 shuffled faults and one to three of the last ten. None of these runs played `lost_life`, `repeats`, `replaced_value` or `killed_amid_new_key`.

| Seed | Played | Calls of the main fleet | Held | Broken |
|---|---|---|---|---|
| 990655408 | 34 faults, 8 sites | 203,019 | 218 | |
| | 9 sites | | 91 | **The probes `guest` and `progress`**, at `guests` |
| 332658394 | 34 faults, 8 sites | 212,817 | 217 | **`writes_are_taken`** |
| | 9 sites | | 92 | **`same_state`**, at `guests` |
| 565632330 | 36 faults, 8 sites | 209,686 | 217 | **`same_state`** |
| | 9 sites | | 93 | |
| 523652334 | 31 nodes, 10 faults, no site | 163,613 | 56 | |
| 545144047 | 7 nodes, `replaced_machine` six times | 44,678 | 49 | |

The 31 had `stolen_key`, `restart_all`, `split`, `fork`, `lost_disk`, `overtaken`, `withdrawn_in_the_dark`, `replaced_machine`, `lost_together` and `backup`. That is not the largest fleet that the machine holds when it is idle.

## What broke

None of these has been changed, in the product or in the check.

- **survey-2: rounds crawl while the votes of thin guests are needed.** Four of 13 were down, so both vessels on 64 kbit/s had to vote. The fleet made 18 rounds in 140 s, where it had made about one a second.
  The platform that we looked at was not live from about 240 s to 320 s, and nor was one vessel. A lockout was pending after a minute, and there was no permit in the next. The vessels changed hosts again and again.
  `docs/delivery.md` says that such a round takes twice as long. The check itself was never held up. It showed in one seed of three, and has no case. The cause is untraced.
- **`writes_are_taken`: the check is wrong.** A member answered `not_a_member` at 846.33 s, while its removal was pending. That was first seen final at 847.25 s. The documents promise this answer, and `is_shut_out` allows it only once the removal can be final.
  The record should note when the motion is proposed, and the excuse begin there.
- **`same_state`, twice: probably the check.** All nodes had one digest, and then the last reads went from node to node. The first two or three gave that digest, and all the rest one new one, with the same values.
  So some node seems to have signed an update of its own, 10 and 44 s after the last client's write. We did not trace which, and the first nodes were not asked again. The check should read the digests until they agree.

## What broke at 29d2cc09

[That run's](verdicts-on-each-promise-at-29d2cc09.md) record is gone. Someone who did not write these changes to the check has read them.

| Failure | Who was wrong | Now |
|---|---|---|
| `writes_are_taken`, at a thief | The check | Only the thief may answer a batch with `not_a_member`, and a proposal with `not_current`. To leave out every liar's calls would have excused its NOT isolated too. |
| `merges_are_right`, on values in doubt | The check | An alarm or note may show if it is itself in doubt, and its removal was saved in the cut of `replaced_machine` or 4 s before. Seed 545144047 ended with three of each. |
| A guest's change of host | Probably the product: [survey-1](survey-1-a-guest-keeps-a-silent-host.md) | The probe is unchanged, and held in all three seeds. |
| `overrides_saw_every_lock` was `BLIND` at `upgrade` | Probably the check | The load there had only 11, 5 and 3 overrides granted, so it can have none. The story now grants one. |

Each of the two excuses has three forgeries just outside it.
