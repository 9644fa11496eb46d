# field-7: a dead plant's `true` from a second broker made the turbine safe again

Found by an independent tester of plants and gateways in the field.

**How it showed.** When the link between two brokers returned, one queued or retained `true` gave 25 s of safe.

**Cause.** A probe dates a message only from the bridge's own broker.

**Fix.** After a silence a `true` counts only once the plant has gone on, or if what it names is new. Retain flags are asked for as published. See [the design](../../design/what-a-bridge-owes.md), also for what this can't tell.

**Test.** `field_gateways.true_queued_in_a_second_broker`, `true_retained_in_a_second_broker`, and `a_backlog_from_another_broker_is_no_word_and_a_living_plants_next_is`.

**Cost.** One of the plant's periods after a gap. A plant that retains each `true`, against the guide, is `unknown` 50 s after its lockout.

**A backlog in parts.** A second broker sends a window of words and waits a round trip, and that pause passed for a plant's. Now a pause shows nothing after five or more words at once: `brokers.trues_of_a_second_broker_in_parts`. That costs one more period after a backlog.

**A backlog that trickles in.** We had argued that this is the same bytes at the same times as a living plant. But the bridge knows how fast that plant spoke before, and a link that can carry it drains a backlog faster. So after a silence, undated words that come in under three quarters of the plant's period count only once they have gone on for as long as that silence, less 20 s. A plant that was never heard is taken to have the guide's 10 s. Tests: `brokers.trues_of_a_second_broker_one_by_one` and `a_backlog_that_trickles_in_is_no_word`. A plant that comes back at its own pace, or gives a `timestamp`, loses no time. One that comes back faster is `unknown` for up to as long again.

**What no bridge can tell.** A backlog that comes at its plant's own pace, or slower, is that plant's bytes at that plant's times. `nor_is_a_backlog_that_comes_at_the_plants_own_pace` shows that of a `Topic`, and is expected to fail. A bridge also counts a silence only from its own start. These cures were argued, and at first not built:

| Cure | Why not |
|---|---|
| Demand a `timestamp` or a counter after each silence | Every plant that follows the released guide would stay `unknown` after its bridge's first restart. Its operators would then give words by hand, which no silence ends. |
| Retract after each silence, so that the plant must name something new | Each hiccup would raise NOT isolated with a crew aboard, and void provings. |
| Put a nonce in the state's `retraction` | Other systems read that field, and the guide's own example reads it only once. |
| Refuse to start without a statement on the plant | A bridge that does not run loses every NOT isolated. Nor does it know at its start whether the plant gives a `timestamp`. |
| Take an undated `true` while what it names is new | It is sound, but for 50 s. A crew would board, and the turbine would then turn `unknown`. |

**The default now refuses the doubt.** A wrong "safe" under default settings is worse than the first row's cost. So a `true` with no `timestamp` is dropped, logged with its remedy and counted, unless `--direct-plant` says that the plant publishes straight to the bridge's broker. A `false` and a word by hand count as before. Test: `brokers.trues_of_a_second_broker_at_their_plants_own_pace`. The other cases run with the setting, and so still try the rules of the beat.

**Its cost.** A plant that follows the guide of 0.2.0 is `unknown` after the upgrade, until it adds the field or its site gives the setting. Only the bridge's log gives the reason. The node shows `plant_silent`, and points to that log.
