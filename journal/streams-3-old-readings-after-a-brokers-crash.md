# streams-3: old readings after a broker's crash

**How it showed.** Mosquitto crashed, came back with an old queue, and the bridge saved it again: a register went back, and a live
alarm was cleared.

**Cause.** The bridge saved whatever came.

**Fix.** The bridge remembers the last million messages by number and content, and skips those that head a
connection, are marked as sent before, and come in the order in which it saved them. With `--notes`, which the package's unit gives it,
that memory is also in a file: flushed after the node has saved a message, and before it is acknowledged. Source times were no way out: plain messages
and sets have none, and a plant's clock that is put back would freeze its readings.

**Tests.** The cases `old_readings_after_a_broker_crash` and `old_readings_after_a_crash_of_broker_and_bridge`, and the tests in `mqtt/replays.rs`.

**Still open:** messages that the broker had not yet sent when it wrote its queue down, as while the bridge was away, are saved again.
`old_readings_that_queued_while_the_bridge_was_away` shows it, and is expected to fail. No bridge can mend it for messages with no time or count of their own.
Take two histories. In both the bridge is away when the broker writes its queue down, returns, and is sent `remove GAS` as number 1 and `insert GAS`
as number 2. Then the broker crashes.

- In one, `remove GAS` was in the written queue, and comes again.
- In the other it was published just after that was written. After the crash the gas clears, and the plant says `remove GAS` anew. The broker's count has gone back, so that is number 1.

The bridge receives the same bytes in both: number 1, not marked as sent before. The first must be skipped and the second saved. It can't have
put a mark of its own in the queue, since it was away. So it saves, as it does in any doubt. Where a message has a source time, the two would differ, and the bridge does not use that yet.

**Cost.** Up to 8 MB in the bridge and 16 MB on its disk, and a flush for each batch of messages.
