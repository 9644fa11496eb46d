# Tests that could not fail

Six planted bugs had come to pass the tests that were named for them. We also put back, one part at a time, the faults of wrong clocks,
full disks, greedy clients and root, and six of those parts passed too. In nearly every case a second mechanism had grown up beside the first, and covered for it.

| Bug | Why its test passed | Now |
|---|---|---|
| `unset_clock_uses_a_passing_start` | A live node dates proposals by the fleet's time, so no wrong date was made. | It also proposes in a cut. |
| `dated_ahead_is_always_fresh` | The same. | The author restarts first. |
| `margin_forgets_the_last_epoch` | The node that was watched had a quorum among its own neighbours. | The one with the fewest is watched too. |
| `follower_keeps_a_flooder` | The follower kept its minute anyway. | A story of the hanging up itself. |
| `fork_not_reported` | That forker is convicted in another way as well. | A story of a late fork is named, which catches it. |
| `held_slots_never_asked_for_again` | One of its two tests caught it, and the other node found another way. | Only the first is named. |
| Deleting needs a write, or a start clears no room | A failed write restarts the node, which clears room by a third way. | Each is tried alone, on a disk with no byte left. |
| The node's own history goes first | Nothing asked which went. | A test does. |
| Unread pages or streams are free | 600 pages of 256 kB fit under the test's 250 MB. | Each token must be turned away. |
| Strangers are never evicted | The crew got in, since descriptors had not run out. | Descriptors are counted. |

**A wrong guess.** With the rule for proposals that are dated ahead taken out, twelve simulated bursts settled in about the same time, the worst in 243 s against 214.
So we deleted it as redundant. Within the hour, with other changes merged, the burst in its test no longer settled in two minutes, and the rule came back (2d1895b).
Twelve runs that show no difference do not show that a rule does nothing.
