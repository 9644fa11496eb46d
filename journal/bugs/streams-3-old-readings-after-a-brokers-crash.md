# streams-3: old readings after a broker's crash

**How it showed.** Mosquitto crashed, came back with an old queue, and the bridge saved it again: a register went back, and a live
alarm was cleared. The review of d77cf73 found it.

**Cause.** The bridge saved whatever came.

**Fix.** The bridge remembers the last million messages by number and content, and skips those that head a
connection, are marked as sent before, and come in the order in which it saved them. That memory is also in a file, by default under
`~/.local/state`, and a bridge that can't write there does not start. It is flushed after the node has saved a message, and before it is acknowledged. Source times were no way out: plain messages
and sets have none, and a plant's clock that is put back would freeze its readings.

**Tests.** The cases `old_readings_after_a_broker_crash`, `old_readings_after_a_crash_of_broker_and_bridge`, `old_readings_after_a_crash_of_both_with_no_notes_named`,
`old_readings_that_queued_while_the_bridge_was_away`, `what_is_in_doubt_after_a_broker_crash_says_so` and `same_words_said_anew_after_a_broker_crash`, and the tests in `mqtt/replays.rs`.

**Messages in doubt.** Those that the broker had not yet sent when it wrote its queue down, as while the bridge was away, come again with no mark.
No bridge can tell them from news, unless they have a time or count of their own.
Take two histories. In both the bridge is away when the broker writes its queue down, returns, and is sent `remove GAS` as number 1 and `insert GAS`
as number 2. Then the broker crashes.

- In one, `remove GAS` was in the written queue, and comes again.
- In the other it was published just after that was written. After the crash the gas clears, and the plant says `remove GAS` anew. The broker's count has gone back, so that is number 1.

The bridge receives the same bytes in both: number 1, not marked as sent before. The first must be skipped and the second saved. It can't have
put a mark of its own in the queue, since it was away. So it does what is safe in both (`mqtt/doubts.rs`). A message with a source time is old, and is skipped.
Any other reading is saved as `uncertain`, and then the later value again, as `uncertain` too. A `remove` of what the set held is dropped and counted, and an `insert` is saved.
Doubt ends with the first message that is unlike a saved one, or when the broker's queue has run dry.

**A set shows the doubt.** The bridge errs towards the alarm. An old `insert` can raise one again, and in the second history above the alarm stays.
But the set is then [stale until the plant says it whole](../design/an-unbroken-dated-chain.md) (`old_alarm_that_queued_while_the_bridge_was_away`).
The proof holds for it with `insert` and `remove` exchanged: to skip that `insert` would lose a live alarm in the twin history. A [milestone](plant-3-an-old-queue-saved-as-news.md) does not help.
It tells how far the broker went back, which is the same in both, and not what was queued after the bridge had left. Nor does what MQTT 5 adds, by argument. A subscription's identifier is the one that the broker had when it wrote its queue down, in both. A second session, or a later acknowledgement, changes
nothing that was written while the bridge was away. The broker's count of what it has been sent since its start is made equal by one message on another topic. And only a publisher can give a message an expiry, whose remainder would date it.
A plant can avoid it by giving an alarm as a reading with a time.

**Cost.** Up to 8 MB in the bridge and 16 MB on its disk, and a flush for each batch of messages. A reading in doubt is two updates, and is `uncertain` until the plant next speaks.
