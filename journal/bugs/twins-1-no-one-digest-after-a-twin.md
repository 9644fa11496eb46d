# twins-1: a twin's write was lost, and its member expelled

**How it showed.** `entries.twins_are_told_and_leave_doubt_until_one_stops` failed now and then. Played on f7e1ea2f with the nodes' states kept, on a loaded machine, 8 of the first 166 runs failed, in three ways.

| Runs | Seen | Cause | Fix |
|---|---|---|---|
| 5 | The copy's value, with no doubt | The copy absorbed the original's branch before the original had named it, and dropped its values as the earlier. That is a wrong answer if the original wrote last. | A branch that was written after it was said to have ended, by the clocks, is left apart for an hour. Absorbing only saves room, so a wrong clock costs nothing else. |
| 2 | No one digest | Not observed state: both signed, and the member was expelled. On fast links a copy is cleared in 0.3 s, just before the original redials. In 3 of 64 short runs it was seen voting then. | A suspect disk abstains for 2 s from its first link. |
| 1 | The copy was never told | Links changed hands every 0.3 s, and fetching a branch takes three exchanges on one link. That is inferred from the logs. | After four brief links in a row, a node waits 1.5 s to dial. |

With all three, 198 of 198 held, on a dev build. They were not measured singly. `replication/twins.rs` draws such stories: 25 of 100 failed before the first fix. Its stories then had one to eleven turns, and
now have at least two, since with one the machines need not overlap. The pause in dialling has no test but the case.

**Not chosen.** Doubt on all that a start in a ring wrote would outlast the twin in every key that is written once, and can't show a value that was dropped. A wait that needs no clock would delay every lost disk.

**What is left.** An original that takes over 2 s to redial can still be expelled with its copy. One that never hears of the copy, or whose clock is behind by more than they overlap, passes for a lost disk.
