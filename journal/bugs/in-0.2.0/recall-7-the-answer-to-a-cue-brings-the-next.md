# recall-7: a large plant's answer to a cue brings the next cue

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/mqtt.md`: values are stale until said again, so the plant is to repeat everything on any message at `tidewatch-probe/+`. It asks for a queue that fits an outage, and does not say that one answer must fit.

**How it showed.** A plant with 20,000 tags answered each cue at once, through Mosquitto with its default queue of 1,000. With no fault it was cued twenty times in a row, where the case stops. It is a race: with 5,000 tags the cues ended after 1 to 16.

**Cause.** The answer overflows the queue. `save_messages` in `mqtt/inbound.rs` sees the skipped numbers, ends the session and cues again at once.

**Fix.** Cues that follow each other wait 2 s, then twice as long, up to five minutes. The values stay stale until the broker's queue has room for them all.

**Test.** `bridge_history.answer_to_a_cue_brings_the_next`.
