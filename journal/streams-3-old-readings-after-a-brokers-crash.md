# streams-3: old readings after a broker's crash

**How it showed.** Mosquitto crashed, came back with an old queue, and the bridge saved it again: a register went back, and a live
alarm was cleared.

**Cause.** The bridge saved whatever came.

**Fix.** In part. A running bridge remembers the last million messages by number and content, and skips those that head a
connection, are marked as sent before, and come in the order in which it saved them. Source times were no way out: plain messages
and sets have none, and a plant's clock that is put back would freeze its readings.

**Tests.** The case `old_readings_after_a_broker_crash`, and the tests in `mqtt/replays.rs`. **Still open:** if the bridge was
restarted too, or was away when the broker wrote its queue, the old messages are saved again.
`old_readings_after_a_crash_of_broker_and_bridge` shows the first, and is expected to fail. It needs that memory on a disk, in
step with the node's.

**Cost.** Up to 8 MB in the bridge.
