# plant-3: a crashed broker's old queue was still saved as news

**How it showed.** An old reading came back as `good`, and a live alarm was cleared. It took a message that had expired, a queue that had overflowed, or the broker's 16-bit numbers coming round. A tester of the bridges' fixes found it.

**Cause.** Two rules of the fix of [streams-3](streams-3-old-readings-after-a-brokers-crash.md) were too wide. Any gap in the numbers made the bridge forget all that it had saved.
And a message with the number after the last was always new, even in the middle of a queue that was being known again.

**Fix.** It forgets only when the number fails to rise and the broker has not been counting steadily upwards. In the middle of a queue, the next number means news only if the message is marked as sent before, and the one before it was the last to be saved.

**Tests.** The cases `replay_after_a_message_expired`, `replay_after_the_queue_overflowed` and `replay_after_the_numbers_came_round`, and `a_queue_is_known_again_though_numbers_were_skipped_or_have_come_round`.

**Cost.** None.

## A queue that begins with the next number

Once the numbers had come round, an old queue whose first message had the number after the last one saved was still taken for news. Its bytes are those of an ordinary return to a broker
whose plant repeats itself, so the difference must be put in the broker. Four times a lap the bridge now has it retain a random *milestone*, behind its acknowledgements (`mqtt/laps.rs`). When the next
number comes with words that it has had before, the bridge asks for that. If the broker has the last one, the message is news. Otherwise it is in doubt.

**Tests.** `an_old_queue_is_known_again_though_it_begins_with_the_next_number`, and the cases `replay_that_begins_with_the_next_number` and `control_a_lap_later_the_same_words_are_news`.

**Cost.** One retained topic under `tidewatch-probe/`, and one more file in the notes. Where the broker forbids that topic, such a message is in doubt after any reconnection.
