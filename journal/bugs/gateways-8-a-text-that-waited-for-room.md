# gateways-8: a text that waited for room left the old value good

**How it showed.** A tester filled the bridge's share of the node. A state then changed from `Stopped` to a longer text, which got 409 `full` and waited. The node went on showing `Stopped`, good.

**Cause.** The bridge kept the update, and told the node nothing of it.

**Fix.** The writer that both bridges share marks a key stale when a value of it must wait. A mark of a reading that has a quality needs no room. With `--map`, the messages behind that one are still in the broker, so their keys turn stale only with age, as they do beside a dead bridge.
That is open, and `reading_behind_a_text_that_waits_for_room` is expected to fail. To go on past it, the bridge would have to keep the message on its own disk, which was not tried.

**Test.** The cases `text_that_waits_for_room`, `sparkplug_text_that_waits_for_room` and `opcua_text_that_waits_for_room`.

**Cost.** One more entry in that key's history.
