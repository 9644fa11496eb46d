# Planted bugs under the new rounds

The first whole run of `tests/planted` since the rounds of lists, on f7e1ea2f, caught 303 of 311 bugs, in 349 pairs of a bug and a test. No test failed without its bug.
Each cure below was run with and without its bug on that commit. The whole has not been run again, nor has any bug that was planted later.

| Escaped | Why | Now |
|---|---|---|
| `a_pending_retraction_leaves_a_turbine_safe` | At the platform, its own doubt now hides it. | A new story, of a person's retraction at another node. |
| `removed_member_is_hung_up_on_at_once` | A member that keeps up has judged its removal by then. | A new story, which counts links between the verdict and the certificate. |
| `a_guest_keeps_a_host_that_withholds` | Another rule makes it leave: after 8.5 simulated seconds on 64 kbit/s, against 7.2. | The story of a gateway that withholds catches it. |
| `proposal_overtakes_its_withdrawal_after_a_stall` | One of its two tests no longer meets the race. | Only the other is named. |
| `keys_that_cancel_spoil_a_total` | A key of zero no longer fails the pairing, for events or attestations, so the plant did nothing. | It is planted again as the refusal that it stood for, and the same test catches it. |
| `proposal_left_for_an_event_that_never_comes` | The island hears of it some other way. Two new stories, with the bid lost and with every event masked, passed with the bug too, and were dropped. | Caught since. The other way is the author's own push, when its bid fails. A story whose author is on the mainland fails with the bug in three of its four timings. |
| `dated_ahead_is_always_fresh` | Bursts of 600 and 1,000 are ordered in the same time either way, to within 2 s. | A test of the rule itself, `is_fresh`, now catches it. No story shows that a fleet needs the rule. |
| `bridge_takes_a_queued_word_for_a_fresh_one` | Unknown. The test passed four times of four with it. | The bridges' logic has since left their threads, and a test of that logic is named for it. |

The search for a story also showed that a member which is deaf until its removal is final seldom learns of it in the next 20 s: in 4 of 12 simulated fleets.
